package io.pomelo.grpc.session;

import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.Callback;
import io.pomelo.client.runtime.PeriodicTask;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.grpc.transport.GrpcConnection;
import io.pomelo.grpc.transport.GrpcConnections;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.node.NodeRole;
import io.pomelo.protocol.node.NodeStatus;
import io.pomelo.protocol.node.NodeStatusRequest;
import io.pomelo.protocol.node.ReplicaSummary;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * Sends clients to their next address while this node reaches no broker group's leader. A client
 * moves only if its connection ends and the next one is refused. The cause may also be an outage of
 * all majorities, so the refusals are short: longer ones would raise the clients' reconnection
 * backoff.
 */
public final class IsolationMonitor {
  private static final Call<NodeStatus> STATUS_QUERY =
      new Call<>(FrameType.GET_NODE_STATUS, new NodeStatusRequest(false), NodeStatus::decode);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

  /** Outlasts an election. Checks are counted, so that a pause of this process counts once. */
  private static final int CHECKS_BEFORE_REFUSAL = 8;

  /**
   * A simple consumer has no other node, so its timers wait until it moves. It is sent away
   * earlier, but only if this node's replica confirms that it has no leader.
   */
  private static final int CHECKS_BEFORE_EARLY_REFUSAL = 3;

  /** Covers the second after which a client reopens its telemetry stream. */
  private static final int CHECKS_DURING_REFUSAL = 2;

  private final Gateway gateway;
  private final GrpcConnections connections;
  private final PeriodicTask check;
  private final Set<Integer> probedNodeIds = new HashSet<>();
  private int checkCountWithoutLeader;

  /** The check count at which this cycle's early refusal ends; 0 before it has begun. */
  private int earlyRefusalEnd;

  public IsolationMonitor(Gateway gateway, GrpcConnections connections) {
    this.gateway = gateway;
    this.connections = connections;
    check = new PeriodicTask(gateway.getRuntime(), CHECK_INTERVAL, this::checkLeaders);
  }

  /** Returns false if a new connection must be refused. */
  public boolean admitConnection() {
    check.ensureScheduled();
    return !isRefusing();
  }

  private boolean isRefusing() {
    return checkCountWithoutLeader >= CHECKS_BEFORE_REFUSAL
        || checkCountWithoutLeader < earlyRefusalEnd;
  }

  private boolean checkLeaders() {
    if (connections.isEmpty() && !isRefusing()) {
      resetCheckCount();
      return false;
    }
    if (++checkCountWithoutLeader == CHECKS_BEFORE_REFUSAL + CHECKS_DURING_REFUSAL) {
      resetCheckCount();
    } else if (checkCountWithoutLeader >= CHECKS_BEFORE_REFUSAL) {
      connections.closeConnections(_ -> true);
    }
    var _ = gateway.loadMetadata().thenAccept(this::probeNodes);
    return true;
  }

  private void resetCheckCount() {
    checkCountWithoutLeader = 0;
    earlyRefusalEnd = 0;
  }

  /** Asks the other groups' nodes only after this node's own group has shown no leader. */
  private void probeNodes(ClusterMetadata metadata) {
    metadata.getGroups().stream()
        .filter(group -> checkCountWithoutLeader > 1 || group.groupId() == gateway.getGroupId())
        .flatMap(group -> metadata.listGroupNodes(group.groupId()).stream())
        .forEach(this::probeNode);
  }

  private void recordStatus(int nodeId, ReplicaSummary replica) {
    if (replica.role() == NodeRole.LEADER) {
      resetCheckCount();
    } else if (nodeId == gateway.getNodeId()
        && replica.leaderId() < 0
        && checkCountWithoutLeader >= CHECKS_BEFORE_EARLY_REFUSAL
        && earlyRefusalEnd == 0
        && connections.closeConnections(GrpcConnection::hasSimpleConsumer)) {
      earlyRefusalEnd = checkCountWithoutLeader + CHECKS_DURING_REFUSAL;
    }
  }

  private void probeNode(NodeMetadata node) {
    if (!probedNodeIds.add(node.nodeId())) {
      return;
    }
    gateway
        .getCluster()
        .getConnections()
        .sendRequest(
            node.nodeId(),
            STATUS_QUERY,
            PROBE_TIMEOUT,
            Callback.of(
                status -> {
                  probedNodeIds.remove(node.nodeId());
                  ReplicaSummary replica = status.broker();
                  if (replica != null) {
                    recordStatus(node.nodeId(), replica);
                  }
                },
                _ -> probedNodeIds.remove(node.nodeId())));
  }
}
