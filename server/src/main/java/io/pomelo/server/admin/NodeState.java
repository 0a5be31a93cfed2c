package io.pomelo.server.admin;

import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.node.NodeDescriptor;
import io.pomelo.protocol.node.NodeRole;
import io.pomelo.protocol.node.NodeStatus;
import io.pomelo.server.config.HostPort;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One row of {@code pomelo cluster status}.
 *
 * @param pid null if no process is known
 * @param rocketmqAddress null for a remote node that is down, or if the port is turned off
 * @param httpAddress null in the same cases
 * @param dataDirectory null for a remote node that is down
 * @param controllerRole null unless the node answers and hosts a controller replica
 * @param version the node's release; null if it is down
 * @param formatVersion the version that its broker group uses; null if the node is down
 */
public record NodeState(
    int nodeId,
    int groupId,
    NodeRole role,
    @Nullable Long pid,
    String address,
    @Nullable String rocketmqAddress,
    @Nullable String httpAddress,
    @Nullable String dataDirectory,
    @Nullable NodeRole controllerRole,
    @Nullable String version,
    @Nullable Integer formatVersion) {

  /** Returns the state of every node of the cluster that one of {@code servers} belongs to. */
  public static List<NodeState> fetchAll(NodeConnector connector, Collection<HostPort> servers)
      throws IOException {
    BootstrapPlan plan = connector.fetchPlan(servers, NodeClient.STATUS_TIMEOUT);
    Map<HostPort, NodeStatus> statuses =
        connector.fetchStatuses(
            plan.topology().nodes().stream()
                .map(node -> HostPort.parse(node.clientAddress()))
                .toList());
    List<NodeState> states = new ArrayList<>();
    for (NodeMetadata node : plan.topology().nodes()) {
      NodeStatus status = statuses.get(HostPort.parse(node.clientAddress()));
      states.add(
          status != null
                  && (status.clusterId() == null || plan.clusterId().equals(status.clusterId()))
              ? fromStatus(status)
              : createDown(
                  node.nodeId(), node.groupId(), null, node.clientAddress(), null, null, null));
    }
    return states;
  }

  public static NodeState fromStatus(NodeStatus status) {
    NodeDescriptor node = status.node();
    return new NodeState(
        node.nodeId(),
        node.groupId(),
        status.broker() == null ? NodeRole.LEARNER : status.broker().role(),
        status.pid(),
        node.clientAddress(),
        status.rocketMqAddress().isEmpty() ? null : status.rocketMqAddress(),
        status.httpAddress().isEmpty() ? null : status.httpAddress(),
        status.dataDirectory(),
        status.controller() == null ? null : status.controller().role(),
        status.version().release(),
        status.version().groupFormatVersion());
  }

  public static NodeState createDown(
      int nodeId,
      int groupId,
      @Nullable Long pid,
      String address,
      @Nullable String rocketmqAddress,
      @Nullable String httpAddress,
      @Nullable String dataDirectory) {
    return new NodeState(
        nodeId,
        groupId,
        NodeRole.DOWN,
        pid,
        address,
        rocketmqAddress,
        httpAddress,
        dataDirectory,
        null,
        null,
        null);
  }
}
