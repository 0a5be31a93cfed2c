package io.pomelo.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.ProducerOptions;
import io.pomelo.client.TransactionState;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ExpectedFailure;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.protocol.node.HealthCause;
import io.pomelo.protocol.node.HealthIssue;
import io.pomelo.server.admin.SurvivorPromotion.Survivor;
import io.pomelo.server.backup.BackupDirectory;
import io.pomelo.server.backup.ClusterBackup;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import io.pomelo.server.layout.ClusterDirectory;
import io.pomelo.server.restore.ClusterRestore;
import io.pomelo.server.support.ConcurrentTasks;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores one broker group while the others keep running. */
class PartialRestoreTest {
  private final InProcessCluster cluster = new InProcessCluster();
  @TempDir private Path directory;
  private int restoreCount;
  private Set<Integer> abandonedGroupIds = Set.of();

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void groupThatTheBackupLacksStopsServing() throws IOException {
    cluster.startCluster(1);
    takeBackup();
    cluster.addGroup();
    InProcessCluster.awaitAssertion(cluster.getNode(3)::fetchMetadata);

    assertThatThrownBy(() -> restoreGroup(0))
        .hasMessageContainingAll("groups [1]", "--abandon-groups");
    restoreWithoutAddedGroup();

    List.of(3, 4, 5).forEach(this::awaitExclusion);
    cluster.createTopic("payments");

    // Without a controller, only the group's own state has the exclusion.
    ConcurrentTasks.runForEach(List.of(0, 1, 2, 3, 4, 5), cluster::stopNode);
    ConcurrentTasks.runForEach(List.of(3, 4), cluster::startNode);
    awaitExclusion(3);
  }

  @Test
  void restoreRefusesAGroupThatHasReceivedAShardSinceTheBackup() throws IOException {
    cluster.startCluster(1);
    cluster.createTopic("orders");
    cluster.addGroup();
    takeBackup();
    try (PomeloClient client = cluster.openClient()) {
      client.newAdminClient().getGrowth().startRebalance();
    }
    InProcessCluster.awaitAssertion(
        () ->
            assertThat(LostMoveCheck.fetchShards(cluster.fetchView(0)).listLaterOwners(0))
                .containsExactly(1));

    assertThatThrownBy(() -> restoreGroup(1))
        .hasMessageContainingAll("Group 1 may lack the moves", "--accept-lost-moves");
  }

  @Test
  void secondRestoreOfAGroupPublishesItsAddresses() throws IOException {
    cluster.startCluster(2);
    takeBackup();

    for (int round = 0; round < 2; round++) {
      for (int nodeId : List.of(3, 4, 5)) {
        cluster.moveNode(nodeId);
      }
      restoreGroup(1);

      InProcessCluster.awaitAssertion(
          () ->
              assertThat(cluster.getNode(0).fetchMetadata().getNodes())
                  .extracting(node -> HostPort.parse(node.clientAddress()))
                  .as("addresses after restore %d", restoreCount)
                  .isEqualTo(cluster.listAddresses()));
      cluster.awaitHealth();
    }
  }

  /** The restored log ends with an entry of the next term, which the controller has had too. */
  @Test
  void restoredMemberRejoinsAControllerThatHasElectedAnotherLeader() throws IOException {
    cluster.startCluster(2);
    takeBackup();
    int leaderId = cluster.awaitHealth().getLeader(ClusterView.CONTROLLER).nodeId();
    cluster.stopNode(leaderId);
    cluster.startNode(leaderId);
    cluster.awaitHealth();
    cluster.createTopic("payments");

    restoreGroup(1);

    InProcessCluster.awaitAssertion(
        () -> assertThat(ClusterHealth.evaluateView(cluster.fetchView(0)).causes()).isEmpty());
  }

  @Test
  void restoredMemberRejoinsAControllerThatWasStoppedDuringTheRestore() throws IOException {
    cluster.startCluster(2);
    takeBackup();
    int leaderId = cluster.awaitHealth().getLeader(ClusterView.CONTROLLER).nodeId();
    cluster.stopNode(leaderId);
    cluster.startNode(leaderId);
    cluster.awaitHealth();
    ConcurrentTasks.runForEach(List.of(0, 1, 2, 3, 4, 5), cluster::stopNode);

    restoreGroup(1);
    ConcurrentTasks.runForEach(List.of(0, 1, 2), cluster::startNode);

    cluster.awaitHealth();
  }

  @Test
  void promotionPrefersTheSurvivorToAnOlderBackup() throws IOException {
    cluster.startCluster(1);
    takeBackup();
    cluster.createTopic("payments");
    InProcessCluster.awaitAssertion(() -> cluster.getNode(2).fetchMetadata().getTopic("payments"));
    ConcurrentTasks.runForEach(List.of(0, 1, 2), cluster::stopNode);
    restoreNodes(List.of(0, 1));
    cluster.startNode(2);

    SurvivorPromotion promotion =
        SurvivorPromotion.preparePromotion(
            cluster.fetchView(2), List.of(0, ClusterView.CONTROLLER), List.of());

    assertThat(promotion.getSurvivors()).extracting(Survivor::nodeId).containsExactly(2, 2);
    promotion.promoteSurvivors(InProcessCluster.TIMEOUT);
    InProcessCluster.awaitAssertion(() -> cluster.getNode(0).fetchMetadata().getTopic("payments"));
    cluster.awaitHealth();
  }

  /** They wait for a promotion, because only the survivor has the newer messages. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodesThatAreRestoredBesideATwicePromotedSurvivorContinueFromItsLog(boolean isSurvivorRunning)
      throws IOException {
    cluster.startCluster(1);
    takeBackup();
    for (String topic : List.of("first", "second")) {
      cluster.createTopic(topic);
      InProcessCluster.awaitAssertion(() -> cluster.getNode(2).fetchMetadata().getTopic(topic));
      cluster.eraseNodes(0, 1);
      promoteLeaderlessGroups();
    }
    if (!isSurvivorRunning) {
      cluster.stopNode(2);
    }

    restoreNodes(List.of(0, 1));

    if (!isSurvivorRunning) {
      cluster.startNode(2);
    }
    promoteLeaderlessGroups();
    assertThat(cluster.getNode(0).fetchMetadata().findTopic("second")).isNotNull();
  }

  private void promoteLeaderlessGroups() throws IOException {
    InProcessCluster.awaitAssertion(
        () ->
            assertThat(ClusterHealth.evaluateView(cluster.fetchView(2)).causes().toString())
                .contains("promote-survivor --group 0"));
    InProcessCluster.awaitAssertion(
        () ->
            SurvivorPromotion.preparePromotion(cluster.fetchView(2), List.of(), List.of())
                .promoteSurvivors(InProcessCluster.TIMEOUT));
    cluster.awaitHealth();
  }

  @Test
  void oneSurvivingMemberLeadsTheController() throws IOException {
    cluster.startCluster(2);
    takeBackup();
    cluster.createTopic("payments");
    InProcessCluster.awaitAssertion(() -> cluster.getNode(3).fetchMetadata().getTopic("payments"));

    restoreGroup(0);

    cluster.awaitHealth();
    cluster.createTopic("refunds");
    InProcessCluster.awaitAssertion(() -> cluster.getNode(0).fetchMetadata().getTopic("payments"));
  }

  @Test
  void restoredGroupFindsTheControllerThatHasMovedToAnAddedGroup() throws IOException {
    moveControllerAfterBackup();

    ClusterDirectory target = restoreGroup(0);

    assertThat(cluster.fetchView(0).plan().topology().controllerNodeIds()).containsExactly(3, 4, 5);
    assertThat(target.isRemoved(3)).isFalse();
    cluster.createTopic("payments");
    InProcessCluster.awaitAssertion(() -> cluster.getNode(3).fetchMetadata().getTopic("payments"));
  }

  @Test
  void restoreOfOneGroupDoesNotMarkAStoppedAddedGroupAsRemoved() throws IOException {
    cluster.startCluster(2);
    takeBackup();
    cluster.addGroup();
    ConcurrentTasks.runForEach(IntStream.range(0, 9).boxed().toList(), cluster::stopNode);

    abandonedGroupIds = Set.of(2);

    assertThat(restoreGroup(1).isRemoved(6)).isFalse();
  }

  @Test
  void restoreOfOneGroupKeepsTheMarkersOfAGroupThatWasRemovedAfterTheBackup() throws IOException {
    cluster.startCluster(2);
    takeBackup();
    ConcurrentTasks.runForEach(IntStream.range(0, 6).boxed().toList(), cluster::stopNode);

    assertThat(restoreNodes(List.of(0, 1, 2), List.of(3, 4, 5)).isRemoved(3)).isTrue();
  }

  @Test
  void restoreIgnoresANodeThatHasMissedItsRemoval() throws IOException {
    cluster.startCluster(1);
    cluster.addGroup();
    InProcessCluster.awaitAssertion(
        () -> assertThat(cluster.getNode(2).fetchMetadata().getGroups()).hasSize(2));
    cluster.stopNode(2);
    try (PomeloClient client = cluster.openClient()) {
      client.newAdminClient().getGrowth().setGroupStatus(0, GroupStatus.DRAINING);
    }
    InProcessCluster.awaitAssertion(
        () -> assertThat(cluster.getNode(3).fetchMetadata().getGroups()).hasSize(1));
    ConcurrentTasks.runForEach(List.of(0, 1), cluster::stopNode);
    InProcessCluster.awaitAssertion(
        () ->
            new ClusterBackup(cluster.fetchView(3), directory.resolve("backups"), 64 << 20)
                .takeBackup(1));
    cluster.startNode(2);

    restoreGroup(1);

    assertThat(cluster.getNode(3).fetchStatus().plan().topology().groups()).hasSize(1);
    InProcessCluster.awaitAssertion(() -> cluster.fetchView(3).getLeader(ClusterView.CONTROLLER));
  }

  @Test
  void addedGroupWithTheOldControllerFormsNoSecondCluster() throws IOException {
    moveControllerAfterBackup();
    ConcurrentTasks.runForEach(List.of(3, 4, 5), cluster::stopNode);
    restoreWithoutAddedGroup();
    awaitTopic("payments", 0, 1, 2);

    ConcurrentTasks.runForEach(List.of(3, 4, 5), cluster::startNode);

    assertAddedGroupAcknowledgesNothing();

    // The group has kept its data, so a restore of only the other group joins it.
    restoreGroup(0);
    InProcessCluster.awaitAssertion(cluster.getNode(3)::fetchMetadata);
    awaitTopic("refunds", 0, 3);
  }

  @Test
  void restoreRefusesToIgnoreAStoppedGroupThatMayHaveTheController() throws IOException {
    cluster.startCluster(1);
    takeBackup();
    cluster.addGroup();
    ConcurrentTasks.runForEach(List.of(3, 4, 5), cluster::stopNode);

    assertThatThrownBy(() -> restoreGroup(0)).hasMessageContaining("nodes [3, 4, 5]");
  }

  @Test
  void groupThatTheBackupLacksAcknowledgesNothingDuringAnOutageOfTheController()
      throws IOException {
    cluster.startCluster(1);
    takeBackup();
    cluster.addGroup();
    try (PomeloClient client = cluster.openClient()) {
      client.newAdminClient().getGrowth().startRebalance();
    }
    awaitTopic("orders", 3, 4, 5);
    ConcurrentTasks.runForEach(List.of(3, 4, 5), cluster::stopNode);
    restoreWithoutAddedGroup();
    awaitTopic("payments", 0, 1, 2);
    ConcurrentTasks.runForEach(List.of(0, 1), cluster::stopNode);

    ConcurrentTasks.runForEach(List.of(3, 4, 5), cluster::startNode);

    assertAddedGroupAcknowledgesNothing();
  }

  /** The group cannot distinguish this from an outage of the others, during which it must serve. */
  @Test
  @ExpectedFailure(
      bug = "restore-added-group-acknowledges-lost-sends",
      message = "acknowledged by the omitted group")
  void groupThatTheBackupLacksAcknowledgesNothingWithoutARestoredNode() throws IOException {
    cluster.startCluster(1);
    cluster.createTopic("orders");
    takeBackup();
    cluster.addGroup();
    moveControllerToAddedGroup();
    InProcessCluster.awaitAssertion(
        () ->
            assertThat(cluster.getNode(3).fetchMetadata().getTopic("orders").queueRanges())
                .allMatch(range -> range.groupId() == 1));
    ConcurrentTasks.runForEach(List.of(3, 4, 5), cluster::stopNode);
    restoreWithoutAddedGroup();
    awaitTopic("payments", 0, 1, 2);
    ConcurrentTasks.runForEach(List.of(0, 1, 2), cluster::stopNode);

    ConcurrentTasks.runForEach(List.of(3, 4, 5), cluster::startNode);

    try (PomeloClient client =
        PomeloClient.builder().servers(cluster.listAddresses().get(3).toString()).build()) {
      Producer producer =
          client.newProducer(ProducerOptions.DEFAULT.withSendTimeout(InProcessCluster.TIMEOUT));
      assertThat(
              producer
                  .sendAsync(Message.builder("orders").body("new").build())
                  .handle((_, failure) -> failure == null)
                  .join())
          .as("acknowledged by the omitted group")
          .isFalse();
    }
  }

  @Test
  void backupNamesTheRemovalOfAGroupAsItsCause() throws IOException {
    cluster.startCluster(2);
    ClusterBackup backup =
        new ClusterBackup(cluster.awaitHealth(), directory.resolve("backups"), 64 << 20);
    try (PomeloClient client = cluster.openClient()) {
      client.newAdminClient().getGrowth().setGroupStatus(1, GroupStatus.DRAINING);
    }
    InProcessCluster.awaitAssertion(
        () -> assertThat(cluster.getNode(0).fetchMetadata().getGroups()).hasSize(1));

    assertThatThrownBy(() -> backup.takeBackup(1))
        .hasMessageContaining("removed during the backup");
  }

  @Test
  void backupFollowsAControllerThatMovesAfterItsStart() throws IOException {
    cluster.startCluster(1);
    createImmovableTopic();
    cluster.addGroup();
    ClusterBackup backup =
        new ClusterBackup(cluster.awaitHealth(), directory.resolve("backups"), 64 << 20);
    moveControllerToAddedGroup();
    cluster.createTopic("payments");

    backup.takeBackup(1);

    restoreWithoutAddedGroup();
    awaitTopic("refunds", 0, 3);
    assertThat(cluster.getNode(3).fetchMetadata().findTopic("payments")).isNotNull();
  }

  private void moveControllerAfterBackup() throws IOException {
    cluster.startCluster(1);
    createImmovableTopic();
    takeBackup();
    cluster.addGroup();
    moveControllerToAddedGroup();
  }

  /** A transaction that spans two shards keeps both in group 0, and that group in the cluster. */
  private void createImmovableTopic() {
    cluster.createTopic("orders");
    try (PomeloClient client = cluster.openClient()) {
      client
          .newTransactionProducer("checkout", _ -> TransactionState.UNKNOWN)
          .prepare(
              IntStream.range(0, 32)
                  .mapToObj(index -> Message.builder("orders").key("open-" + index).build())
                  .toList());
    }
  }

  private void moveControllerToAddedGroup() {
    try (PomeloClient client = cluster.openClient()) {
      client.newAdminClient().getGrowth().startRebalance();
      InProcessCluster.awaitAssertion(
          () -> assertThat(cluster.getNode(0).fetchMetadata().getShards().shards()).hasSize(2));
      client.newAdminClient().getGrowth().setGroupStatus(0, GroupStatus.DRAINING);
    }
    InProcessCluster.awaitAssertion(
        () ->
            assertThat(cluster.getNode(3).fetchMetadata().getControllerNodeIds())
                .containsExactly(3, 4, 5));
  }

  /** Creates a topic, and waits until {@code nodeIds} have applied that. */
  private void awaitTopic(String name, int... nodeIds) {
    cluster.createTopic(name);
    for (int nodeId : nodeIds) {
      InProcessCluster.awaitAssertion(() -> cluster.getNode(nodeId).fetchMetadata().getTopic(name));
    }
  }

  private void assertAddedGroupAcknowledgesNothing() {
    List<String> messageIds = new CopyOnWriteArrayList<>();
    try (PomeloClient client =
        PomeloClient.builder().servers(cluster.listAddresses().get(3).toString()).build()) {
      Producer producer =
          client.newProducer(ProducerOptions.DEFAULT.withSendTimeout(Duration.ofSeconds(5)));
      CompletableFuture<?>[] sends =
          IntStream.range(0, 20)
              .mapToObj(index -> Message.builder("orders").key("key-" + index).body("new").build())
              .map(producer::sendAsync)
              .map(send -> send.thenAccept(result -> messageIds.add(result.getMessageId())))
              .toArray(CompletableFuture[]::new);
      CompletableFuture.allOf(sends).exceptionally(_ -> null).join();
    }
    assertThat(messageIds).as("acknowledged by group 1").noneMatch(id -> id.contains("-1-"));
    List.of(3, 4, 5).forEach(this::awaitExclusion);
  }

  private void awaitExclusion(int nodeId) {
    InProcessNode node = cluster.getNode(nodeId);
    InProcessCluster.awaitAssertion(
        () ->
            assertThat(node.client.fetchHealth().issues())
                .extracting(HealthIssue::cause)
                .contains(HealthCause.DATA_LOST));
    assertThatThrownBy(node::fetchMetadata).hasMessageContaining("lacks group 1");
    assertThatThrownBy(() -> node.sendRequest(FrameType.OPEN_SESSION, Encodable.EMPTY))
        .hasMessageContaining("lacks group 1");
  }

  private void takeBackup() throws IOException {
    new ClusterBackup(cluster.awaitHealth(), directory.resolve("backups"), 64 << 20).takeBackup(1);
  }

  private void restoreWithoutAddedGroup() throws IOException {
    abandonedGroupIds = Set.of(1);
    restoreGroup(0);
  }

  private ClusterDirectory restoreGroup(int groupId) throws IOException {
    int firstNodeId = groupId * NodeConfig.NODES_PER_GROUP;
    return restoreNodes(List.of(firstNodeId, firstNodeId + 1, firstNodeId + 2));
  }

  private ClusterDirectory restoreNodes(List<Integer> nodeIds) throws IOException {
    return restoreNodes(nodeIds, List.of());
  }

  private ClusterDirectory restoreNodes(List<Integer> nodeIds, List<Integer> removedNodeIds)
      throws IOException {
    ClusterDirectory target = new ClusterDirectory(directory.resolve("restore-" + ++restoreCount));
    List<Settings> settings = new ArrayList<>();
    for (int nodeId = 0; nodeId < cluster.listAddresses().size(); nodeId++) {
      Settings node = new Settings();
      node.setAll(cluster.getNode(nodeId).settings);
      settings.add(
          node.set(Setting.DATA_DIRECTORY, target.getNodeDirectory(nodeId).resolve("data")));
      if (nodeIds.contains(nodeId)) {
        cluster.stopNode(nodeId);
      }
    }
    target.writeSettings(settings);
    for (int nodeId : removedNodeIds) {
      target.markRemoved(nodeId);
    }
    for (NodeConfig config :
        ClusterRestore.verifyBackup(new BackupDirectory(directory.resolve("backups")), null)
            .restoreNodes(target, node -> nodeIds.contains(node.nodeId()), abandonedGroupIds)) {
      cluster.getNode(config.nodeId()).startOnLocalDisk(config);
    }
    return target;
  }
}
