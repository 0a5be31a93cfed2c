package io.pomelo.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.PomeloClient;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.node.NodeStatus;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.config.Setting;
import io.pomelo.server.layout.ClusterLayout;
import io.pomelo.server.layout.FreePorts;
import io.pomelo.server.support.ConcurrentTasks;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;

/** {@link InProcessNode}s with ids from 0, and the operator's commands on them. */
public final class InProcessCluster implements AutoCloseable {
  public static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final List<InProcessNode> nodes = new ArrayList<>();

  /** Starts and bootstraps {@code groupCount} groups. */
  public void startCluster(int groupCount) throws IOException {
    ClusterBootstrap.bootstrapCluster(NodeConnector.UNSECURED, startGroups(groupCount));
    awaitHealth();
  }

  /** Adds a group that owns no keys. */
  void addGroup() throws IOException {
    ClusterBootstrap.addGroups(NodeConnector.UNSECURED, listAddresses(), startGroups(1));
  }

  /** Adds a group in the controller only, and returns the plan that its nodes still lack. */
  BootstrapPlan registerGroup() throws IOException {
    List<NodeStatus> statuses = new ArrayList<>();
    for (HostPort address : startGroups(1)) {
      statuses.add(NodeConnector.UNSECURED.createClient(address).fetchStatus(false));
    }
    return NodeRegistration.registerNodes(NodeConnector.UNSECURED, fetchView(0).plan(), statuses);
  }

  /** Adds a spare. It does not restart when it gets a group, and so opens no replica. */
  void addSpare() throws IOException {
    InProcessNode spare = createNode(nodes.size());
    spare.settings.set(Setting.GROUP_ID, NodeConfig.formatGroupId(NodeMetadata.NO_GROUP));
    spare.start();
    nodes.add(spare);
    NodeRegistration.registerNodes(
        NodeConnector.UNSECURED, fetchView(0).plan(), List.of(spare.fetchStatus()));
  }

  private List<HostPort> startGroups(int groupCount) throws IOException {
    int firstNodeId = nodes.size();
    while (nodes.size() < firstNodeId + groupCount * NodeConfig.NODES_PER_GROUP) {
      nodes.add(createNode(nodes.size()));
      nodes.getLast().start();
    }
    return listAddresses().subList(firstNodeId, nodes.size());
  }

  private static InProcessNode createNode(int nodeId) throws IOException {
    return new InProcessNode(nodeId, FreePorts.findBasePort(ClusterLayout.PORTS_PER_NODE));
  }

  InProcessNode getNode(int nodeId) {
    return nodes.get(nodeId);
  }

  public List<HostPort> listAddresses() {
    return nodes.stream().map(node -> node.client.address()).toList();
  }

  public void startNode(int nodeId) throws IOException {
    nodes.get(nodeId).start();
  }

  public void stopNode(int nodeId) {
    nodes.get(nodeId).close();
  }

  /** Stops all of the nodes, and then starts them on empty data directories. */
  public void eraseNodes(int... nodeIds) throws IOException {
    Arrays.stream(nodeIds).forEach(this::stopNode);
    for (int nodeId : nodeIds) {
      nodes.get(nodeId).fileSystem.deleteRecursively(InProcessNode.DATA_DIRECTORY);
      startNode(nodeId);
    }
  }

  /** Replaces a node by an empty one on other ports, and returns its client address. */
  HostPort moveNode(int nodeId) throws IOException {
    nodes.set(nodeId, createNode(nodeId)).close();
    startNode(nodeId);
    return listAddresses().get(nodeId);
  }

  /** Returns the view of a command that is given the address of {@code nodeId} only. */
  public ClusterView fetchView(int nodeId) throws IOException {
    return ClusterView.fetchView(NodeConnector.UNSECURED, List.of(listAddresses().get(nodeId)));
  }

  public PomeloClient openClient() {
    return PomeloClient.builder()
        .servers(listAddresses().stream().map(HostPort::toString).toArray(String[]::new))
        .build();
  }

  public void createTopic(String name) {
    try (PomeloClient client = openClient()) {
      client.newAdminClient().createTopic(name);
    }
  }

  /** Returns the first view that is healthy. */
  public ClusterView awaitHealth() {
    return Awaitility.await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(() -> fetchView(0), view -> ClusterHealth.evaluateView(view).healthy());
  }

  static void awaitAssertion(ThrowingRunnable assertion) {
    Awaitility.await().atMost(TIMEOUT).ignoreExceptions().untilAsserted(assertion);
  }

  @Override
  public void close() throws IOException {
    ConcurrentTasks.runForEach(nodes, InProcessNode::close);
    assertThat(nodes).flatExtracting(node -> node.failures).isEmpty();
  }
}
