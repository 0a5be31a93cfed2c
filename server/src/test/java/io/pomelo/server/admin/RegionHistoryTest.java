package io.pomelo.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.node.NodeDescriptor;
import io.pomelo.protocol.region.ExchangeRegionsRequest;
import io.pomelo.protocol.region.Region;
import io.pomelo.protocol.region.RegionPlan;
import io.pomelo.protocol.region.RegionReport;
import io.pomelo.server.layout.ClusterLayout;
import io.pomelo.server.layout.FreePorts;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends nodes a region plan that does not continue the history of their data. */
class RegionHistoryTest {
  private static final List<Integer> NODE_IDS = List.of(0, 1, 2);

  private final InProcessCluster cluster = new InProcessCluster();
  private BootstrapPlan bootstrapPlan;
  private Region localRegion;

  @BeforeEach
  void startCluster() throws IOException {
    cluster.startCluster(1);
    bootstrapPlan = cluster.fetchView(0).plan();
    localRegion = new Region(bootstrapPlan.nodes(), NODE_IDS);
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest(name = "the original has failed over: {0}")
  @ValueSource(booleans = {false, true})
  void restoredClusterIgnoresThePlanOfTheOriginal(boolean hasFailedOver) throws IOException {
    beginRestoreGeneration();
    Region original = createStoppedRegion();
    RegionPlan plan =
        hasFailedOver
            ? failOver(createPlan(localRegion, original), /* isSecond= */ true)
            : createPlan(original, localRegion);

    for (int nodeId : NODE_IDS) {
      assertThat(sendPlan(nodeId, plan).plan()).as("the adopted plan").isNull();
    }

    cluster.createTopic("orders");
    for (int nodeId : NODE_IDS) {
      assertThat(fetchReport(nodeId).plan()).isNull();
    }
  }

  @Test
  void restoredClusterGetsAStandbyOfItsOwn() throws IOException {
    beginRestoreGeneration();
    List<InProcessNode> standbyNodes = new ArrayList<>();
    try {
      for (int nodeId : NODE_IDS) {
        standbyNodes.add(
            new InProcessNode(nodeId, FreePorts.findBasePort(ClusterLayout.PORTS_PER_NODE)));
        standbyNodes.getLast().start();
      }
      StandbyAdmin admin = new StandbyAdmin(NodeConnector.UNSECURED, cluster.listAddresses());

      admin.addNodes(standbyNodes.stream().map(node -> node.client.address()).toList());

      admin.awaitCopies(InProcessCluster.TIMEOUT);
      InProcessCluster.awaitAssertion(
          () ->
              assertThat(admin.fetchView().reports().values())
                  .hasSize(2 * NODE_IDS.size())
                  .allMatch(report -> report.plan() != null));
    } finally {
      standbyNodes.forEach(InProcessNode::close);
    }
  }

  @Test
  void regionIsFencedAfterAFailoverToItsSuccessor() throws IOException {
    Region west = createStoppedRegion();
    Region north = createStoppedRegion();
    RegionPlan initial = createPlan(localRegion, west);
    sendPlan(0, initial);
    RegionPlan replaced = failOver(initial, /* isSecond= */ true).revise(west, north, 0, 0);

    RegionReport report = sendPlan(0, failOver(replaced, /* isSecond= */ false));

    assertThat(report.isFenced()).as("the fence").isTrue();
    assertThatThrownBy(cluster.getNode(0)::fetchMetadata).hasMessageContaining("fenced");
    assertThat(cluster.getNode(0).fetchStatus().plan().topology().nodes())
        .as("the nodes to which a command is directed")
        .isEqualTo(north.nodes().stream().map(NodeDescriptor::toMetadata).toList());
  }

  /** Gives the nodes the topology that a restore writes. */
  private void beginRestoreGeneration() throws IOException {
    BootstrapPlan restored = bootstrapPlan.relocateNodes(List.of(), System.currentTimeMillis());
    for (int nodeId : NODE_IDS) {
      cluster.getNode(nodeId).client.sendPlan(restored);
    }
    InProcessCluster.awaitAssertion(
        () ->
            assertThat(cluster.getNode(0).fetchMetadata().getVersion())
                .isGreaterThanOrEqualTo(restored.topology().version()));
  }

  private static RegionPlan createPlan(Region primary, Region standby) {
    return RegionPlan.NONE.revise(primary, standby, 0, System.currentTimeMillis());
  }

  private static RegionPlan failOver(RegionPlan plan, boolean isSecond) {
    return plan.failOverTo(
        isSecond,
        plan.getRegion(isSecond),
        RestoreGeneration.computeNextValue(plan.failoverTerm(), 0),
        List.of());
  }

  private static Region createStoppedRegion() throws IOException {
    List<NodeDescriptor> nodes = new ArrayList<>();
    for (int nodeId : NODE_IDS) {
      int port = FreePorts.findBasePort(ClusterLayout.PORTS_PER_NODE);
      nodes.add(
          new NodeDescriptor(
              nodeId, 0, UUID.randomUUID(), "127.0.0.1:" + port, "127.0.0.1:" + (port + 1)));
    }
    return new Region(nodes, NODE_IDS);
  }

  /** Returns the node's report after it has handled {@code plan}. */
  private RegionReport sendPlan(int nodeId, RegionPlan plan) throws IOException {
    cluster
        .getNode(nodeId)
        .sendRequest(
            FrameType.EXCHANGE_REGIONS,
            new ExchangeRegionsRequest(bootstrapPlan.clusterId(), plan.version(), plan, null));
    return fetchReport(nodeId);
  }

  private RegionReport fetchReport(int nodeId) throws IOException {
    return RegionView.fetchReport(cluster.getNode(nodeId).client);
  }
}
