package io.pomelo.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.client.Consumer;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.node.NodeHealth;
import io.pomelo.protocol.node.NodeStatus;
import io.pomelo.protocol.node.NodeVersion;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.support.ConcurrentTasks;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class TopologyRecoveryTest {
  private static final NodeVersion PREVIOUS_RELEASE =
      new NodeVersion("0.3.0", FormatVersion.V3, FormatVersion.V3);

  private final InProcessCluster cluster = new InProcessCluster();

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void promotionKeepsGroupThatTheSurvivorHasMissed() throws IOException {
    cluster.startCluster(1);
    cluster.stopNode(2);
    addGroup();
    cluster.eraseNodes(0, 1);
    cluster.startNode(2);

    SurvivorPromotion.preparePromotion(
            ClusterView.fetchView(NodeConnector.UNSECURED, cluster.listAddresses()),
            List.of(0, ClusterView.CONTROLLER),
            List.of())
        .promoteSurvivors(InProcessCluster.TIMEOUT);

    assertThat(awaitRestoredMetadata(2).getGroups()).hasSize(2);
  }

  /** The group's nodes receive the plan only after the controller has lost its majority. */
  @Test
  void promotionKeepsGroupThatHasAppliedNoMetadata() throws IOException {
    cluster.startCluster(1);
    cluster.stopNode(2);
    BootstrapPlan plan = cluster.registerGroup();
    cluster.eraseNodes(0, 1);
    for (int nodeId : List.of(3, 4, 5)) {
      cluster.getNode(nodeId).client.sendPlan(plan);
    }
    cluster.startNode(2);

    SurvivorPromotion.preparePromotion(
            ClusterView.fetchView(NodeConnector.UNSECURED, cluster.listAddresses()),
            List.of(0, ClusterView.CONTROLLER),
            List.of())
        .promoteSurvivors(InProcessCluster.TIMEOUT);

    InProcessCluster.awaitAssertion(
        () -> assertThat(awaitRestoredMetadata(3).getGroups()).hasSize(2));
    assertThat(cluster.awaitHealth().plan().topology().groups()).hasSize(2);
  }

  @Test
  @Timeout(300)
  void promotedClusterContinuesWithoutAGroupWhoseRemovalTheSurvivorHasMissed() throws Exception {
    cluster.startCluster(2);
    cluster.createTopic("orders");
    int survivorId = 0;
    InProcessCluster.awaitAssertion(
        () -> cluster.getNode(survivorId).fetchMetadata().getTopic("orders"));
    cluster.awaitHealth();
    cluster.stopNode(survivorId);
    try (PomeloClient client = cluster.openClient()) {
      client.newAdminClient().getGrowth().setGroupStatus(1, GroupStatus.DRAINING);
    }
    InProcessCluster.awaitAssertion(
        () -> assertThat(cluster.getNode(2).fetchMetadata().getGroups()).hasSize(1));
    ConcurrentTasks.runForEach(List.of(3, 4, 5), cluster::stopNode);
    cluster.eraseNodes(1, 2);
    cluster.startNode(survivorId);
    InProcessCluster.awaitAssertion(
        () ->
            SurvivorPromotion.preparePromotion(
                    cluster.fetchView(survivorId), List.of(0, ClusterView.CONTROLLER), List.of())
                .promoteSurvivors(InProcessCluster.TIMEOUT));

    GroupAbandonment.prepareAbandonment(cluster.fetchView(survivorId), List.of(1)).abandonGroups();

    assertThat(cluster.awaitHealth().plan().topology().groups()).hasSize(1);
    cluster.createTopic("payments");
    Set<String> receivedKeys = ConcurrentHashMap.newKeySet();
    try (PomeloClient client = cluster.openClient();
        Consumer _ =
            client
                .newConsumer("stock")
                .topics("orders")
                .ordered()
                .start(message -> receivedKeys.add(message.getKey()))) {
      Producer producer = client.newProducer();
      for (int i = 0; i < 100; i++) {
        producer.send(Message.builder("orders").key("key-" + i).body("body").build());
      }
      InProcessCluster.awaitAssertion(() -> assertThat(receivedKeys).hasSize(100));
    }
  }

  @Test
  void promotionKeepsAddressThatTheSurvivorHasMissed() throws IOException {
    cluster.startCluster(2);
    cluster.stopNode(2);
    replaceNode(4);
    cluster.stopNode(0);
    HostPort replacement = cluster.moveNode(1);
    cluster.startNode(2);
    InProcessCluster.awaitAssertion(
        () -> assertThat(cluster.fetchView(2).isLeaderKnown(ClusterView.CONTROLLER)).isFalse());

    SurvivorPromotion.preparePromotion(
            cluster.fetchView(2), List.of(0, ClusterView.CONTROLLER), List.of(replacement))
        .promoteSurvivors(InProcessCluster.TIMEOUT);

    assertThat(awaitRestoredMetadata(3).getNodes())
        .extracting(node -> HostPort.parse(node.clientAddress()))
        .isEqualTo(cluster.listAddresses());
  }

  @Test
  void controllerExceedsPlanThatOnlyAGroupWithoutControllerNodesHas() throws IOException {
    cluster.startCluster(1);
    addGroup();
    BootstrapPlan plan =
        cluster.fetchView(0).plan().relocateNodes(List.of(), System.currentTimeMillis());

    for (int nodeId : List.of(3, 4, 5)) {
      cluster.getNode(nodeId).client.sendPlan(plan);
    }

    assertThat(awaitRestoredMetadata(3).getTopology().version())
        .isGreaterThan(plan.topology().version());
  }

  @Test
  void viewIgnoresTheOutdatedPlanOfAReplacedNode() throws IOException {
    cluster.startCluster(1);
    try (InProcessNode replacedNode = cluster.getNode(2)) {
      HostPort address = replaceNode(2);
      replacedNode.start();

      ClusterView view =
          ClusterView.fetchView(NodeConnector.UNSECURED, List.of(replacedNode.client.address()));

      assertThat(view.getNode(2).clientAddress()).isEqualTo(address.toString());
    }
  }

  @Test
  void nodeOfAnEarlierReleaseNeitherJoinsNorBecomesAVoterOfAPromotion() throws IOException {
    cluster.startCluster(1);
    ClusterView view = cluster.awaitHealth();
    NodeStatus oldNode = downgradeStatus(view.reports().get(1).status(), PREVIOUS_RELEASE);
    for (int groupId : List.of(0, ClusterView.CONTROLLER)) {
      InProcessCluster.awaitAssertion(
          () ->
              assertThatThrownBy(() -> cluster.fetchView(0).checkFormatSupport(groupId, oldNode))
                  .hasMessageContaining("which release 0.3.0 of node 1 lacks"));
    }

    cluster.eraseNodes(0, 1);

    InProcessCluster.awaitAssertion(
        () -> {
          Map<Integer, NodeHealth> reports = new HashMap<>(cluster.fetchView(2).reports());
          reports.put(
              1,
              new NodeHealth(
                  downgradeStatus(reports.get(1).status(), PREVIOUS_RELEASE),
                  List.of(),
                  List.of(),
                  "",
                  null));
          ClusterView mixed = new ClusterView(view.connector(), view.plan(), reports);
          assertThatThrownBy(() -> SurvivorPromotion.preparePromotion(mixed, List.of(0), List.of()))
              .hasMessageContaining("which node 1 lacks");
        });
  }

  @Test
  void toolsRefuseAClusterWithANodeBelowFormatVersion3() throws IOException {
    cluster.startCluster(1);
    ClusterView view = cluster.awaitHealth();
    NodeStatus status =
        downgradeStatus(
            view.reports().get(1).status(),
            new NodeVersion("0.2.0", FormatVersion.V2, FormatVersion.V2));
    Map<Integer, NodeHealth> reports =
        Map.of(1, new NodeHealth(status, List.of(), List.of(), "", null));

    assertThatThrownBy(() -> new ClusterView(view.connector(), view.plan(), reports))
        .hasMessageContaining("node 1 runs release 0.2.0")
        .hasMessageContaining("stop all nodes");
  }

  private static NodeStatus downgradeStatus(NodeStatus status, NodeVersion version) {
    return new NodeStatus(
        status.node(),
        status.pid(),
        status.wallTimeMs(),
        status.dataDirectory(),
        status.rocketMqAddress(),
        status.httpAddress(),
        status.clusterId(),
        status.broker(),
        status.controller(),
        status.plan(),
        version);
  }

  private HostPort replaceNode(int nodeId) throws IOException {
    HostPort address = cluster.moveNode(nodeId);
    InProcessCluster.awaitAssertion(
        () ->
            NodeReplacement.prepareReplacement(cluster.fetchView(0), nodeId, address)
                .replaceNode(InProcessCluster.TIMEOUT));
    return address;
  }

  private void addGroup() throws IOException {
    cluster.addGroup();
    InProcessCluster.awaitAssertion(
        () -> assertThat(cluster.getNode(3).fetchMetadata().getGroups()).hasSize(2));
  }

  private ClusterMetadata awaitRestoredMetadata(int nodeId) {
    return Awaitility.await()
        .atMost(InProcessCluster.TIMEOUT)
        .ignoreExceptions()
        .until(
            cluster.getNode(nodeId)::fetchMetadata,
            metadata -> RestoreGeneration.getGeneration(metadata.getVersion()) > 0);
  }
}
