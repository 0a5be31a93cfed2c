package io.pomelo.simulation.scenario;

import static io.pomelo.simulation.scenario.ScriptedTopic.listBodies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.client.Consumer;
import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.ResetPlan;
import io.pomelo.client.ResetTarget;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.consumer.CommitOffsetsRequest;
import io.pomelo.protocol.consumer.CommitOffsetsRequest.OffsetCommit;
import io.pomelo.protocol.consumer.CommitOffsetsResponse;
import io.pomelo.protocol.consumer.JoinGroupRequest;
import io.pomelo.protocol.consumer.StartPosition;
import io.pomelo.protocol.consumer.TimedJoinRequest;
import io.pomelo.protocol.consumer.TopicSubscription;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.ChangeSubscriptionsRequest;
import io.pomelo.protocol.metadata.ChangeSubscriptionsRequest.Action;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.protocol.metadata.ShardMove;
import io.pomelo.protocol.metadata.StartPolicy;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.fault.UndoList;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.network.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Subscriptions in the controller's metadata, while groups or the controller are unreachable. */
class PartialSubscriptionScenarioTest extends PartialSubscriptionCases {
  PartialSubscriptionScenarioTest() {
    super(FormatVersion.CURRENT);
  }

  @Test
  void firstStartAtTheLatestDeliversDuringAnOutage() {
    String key = topic.listKeys().get(1);
    var _ = stopNodes(2, 3);
    topic.sendBodies(key, listBodies(0, 5));
    scenario.runForMs(3000);

    startConsumer(topic.sender, ConsumerBuilder::startAtLatest);
    topic.sendBodies(key, listBodies(5, 10));
    scenario.runForMs(10_000);

    assertThat(handledBodies).as("handled during the outage").isEqualTo(listBodies(5, 10));
  }

  /** The join of the second topic is sent before the start returns, and arrives after a send. */
  @Test
  void startAtTheLatestCoversATopicWhoseJoinIsDelayed() {
    ScriptedTopic first = new ScriptedTopic(scenario, "first", 1);
    ScriptedTopic second = new ScriptedTopic(scenario, "second", 1);
    assertThat(second.metadata.listGroupIds()).isNotEqualTo(first.metadata.listGroupIds());
    second.sendBodies(List.of("old"));
    Runnable heal =
        new UndoList()
            .blockBothDirections(
                listHosts(second.metadata.listGroupIds().getFirst()),
                List.of(second.sender.machine.getHost()));
    scenario.awaitResult(
        second
            .sender
            .client
            .newConsumer(NAME)
            .topics("first", "second")
            .startAtLatest()
            .startAsync(message -> handledBodies.add(message.getBodyAsString())));
    scenario.awaitResult(first.sender.producer.sendAsync(second.buildMessage("new").build()));

    heal.run();
    scenario.runForMs(15_000);

    assertThat(handledBodies).containsExactly("new");
  }

  @Test
  void resetCoversAGroupThatLacksTheSubscription() {
    sendToEachQueue(listBodies(0, 5));
    List<Host> otherHosts = Stream.concat(listHosts(0).stream(), listHosts(2).stream()).toList();
    Runnable heal = new UndoList().blockBothDirections(listHosts(1), otherHosts);
    // A client's request timeout can be shorter than an election.
    scenario.runUntil(
        "the controller has a leader outside group 1",
        () ->
            scenario
                .cluster
                .getControllerGroup()
                .findLeader()
                .filter(leader -> otherHosts.contains(leader.getHost()))
                .isPresent());
    ScriptedClient client = new ScriptedClient(scenario);
    new UndoList().blockBothDirections(listHosts(1), List.of(client.machine.getHost()));
    scenario.awaitResult(startConsumer(client, ConsumerBuilder::startAtLatest).closeAsync());

    ResetPlan plan =
        scenario.awaitResult(groups.planResetAsync(NAME, NAME, ResetTarget.toEarliest()));
    // The controller reaches group 1 only after the partition.
    CompletableFuture<Void> reset = groups.applyResetAsync(plan);
    scenario.runForMs(1000);
    heal.run();
    scenario.awaitResult(reset);
    startConsumer(new ScriptedClient(scenario), ConsumerBuilder::startAtLatest);

    assertThat(plan.queues()).hasSize(GROUP_COUNT);
    assertEachQueueDelivers(listBodies(0, 5));
  }

  @Test
  void onlyCreationAndDeletionNeedTheController() {
    subscribeBriefly(builder -> builder);
    Runnable restart = stopController();
    sendToEachQueue(listBodies(0, 5));

    assertThatThrownBy(() -> subscribeGroup("other"))
        .hasMessageContaining("can only be created by the controller");
    assertThatThrownBy(() -> scenario.awaitResult(groups.deleteSubscriptionAsync(NAME, NAME)))
        .hasMessageContaining("controller");
    startConsumer(new ScriptedClient(scenario), builder -> builder);
    assertEachQueueDelivers(listBodies(0, 5));

    restart.run();
    scenario.runForMs(5000);
    assertThat(getTable(0).getTopic(topic.metadata.topicId()).byConsumerGroup())
        .containsOnlyKeys(NAME);
    scenario.checkPromises();
  }

  @Test
  void rocketMqCommitToAnExistingSubscriptionContinuesWithoutTheController() {
    int otherQueueId =
        new ScriptedTopic(scenario, "other", GROUP_COUNT)
            .metadata
            .listRanges(0)
            .getFirst()
            .firstQueueId();
    subscribeBriefly(builder -> builder);
    sendToEachQueue(listBodies(0, 5));
    var _ = stopController();

    CommitOffsetsResponse response =
        callLeader(
            0,
            FrameType.COMMIT_OFFSETS,
            new CommitOffsetsRequest(
                NAME,
                0,
                List.of(
                    new OffsetCommit(getQueueId(0), 0, 3, false, false),
                    new OffsetCommit(otherQueueId, 0, 0, false, false))),
            CommitOffsetsResponse::decode);

    assertThat(response.ignoredIndexes()).containsExactly(1);
    assertThat(readOffset(0)).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expiryContinuesWithoutEitherTheControllerOrAnotherGroup(boolean stopsController) {
    setShortRetention();
    scenario.runForMs(1000);
    var _ = stopsController ? stopController() : stopNodes(0, 3);

    topic.sendBodies(topic.listKeys().get(1), listBodies(0, 5));
    scenario.runForMs(12_000);

    assertThat(getLeader(1).getQueues().hasRetainedMessages(getQueueId(1))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expiryResumesWhenEitherTheControllerOrTheOtherGroupReturns(boolean restartsController) {
    setShortRetention();
    scenario.runForMs(1000);
    Runnable restartControllerNode = stopNodes(2, 1);
    Runnable restartGroup = stopNodes(0, 3);
    topic.sendBodies(topic.listKeys().get(1), listBodies(0, 5));
    scenario.runForMs(12_000);
    assertThat(getLeader(1).getQueues().hasRetainedMessages(getQueueId(1))).isTrue();

    // The group returns without its controller node.
    var _ = stopNodes(0, 1);
    (restartsController ? restartControllerNode : restartGroup).run();
    scenario.runForMs(15_000);

    assertThat(getLeader(1).getQueues().hasRetainedMessages(getQueueId(1))).isFalse();
  }

  /** The isolated group serves producers, but has not applied the subscription. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void isolatedGroupNeitherExpiresNorSkipsNorReplays(boolean startsAtLatest) {
    setShortRetention();
    sendToEachQueue(startsAtLatest ? List.of("old") : List.of());
    var _ = scenario.beginMajorityOutage();
    Runnable heal = isolateGroup(1);
    subscribeBriefly(builder -> startsAtLatest ? builder.startAtLatest() : builder);
    sendToEachQueue(listBodies(0, 5));
    scenario.runForMs(20_000);
    assertThat(hasSubscription(1)).isFalse();

    heal.run();
    startConsumer(new ScriptedClient(scenario), ConsumerBuilder::startAtLatest);

    assertEachQueueDelivers(listBodies(0, 5));
    scenario.checkPromises();
  }

  @Test
  void startInAGroupThatHasMissedTheCreationFailsAndLaterKeepsTheOrder() {
    String key = topic.listKeys().get(1);
    topic.sendBodies(key, listBodies(0, 5));
    scenario.runForMs(12_000);
    Runnable restartOthers = subscribeUnknownToGroupOne(builder -> builder);

    assertThatThrownBy(() -> startConsumer(topic.sender, ConsumerBuilder::startAtLatest))
        .hasMessageContaining("can only be created by the controller");
    topic.sendBodies(key, listBodies(5, 10));
    restartOthers.run();
    scenario.awaitRecovery();
    startConsumer(new ScriptedClient(scenario), ConsumerBuilder::startAtLatest);
    scenario.runForMs(5000);

    assertThat(handledBodies).isEqualTo(listBodies(0, 10));
  }

  /** All clocks of group 1 are behind when the messages arrive, and it cannot ask anyone then. */
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, false"})
  void startAtLatestCoversAGroupWhoseClocksChangeDuringItsIsolation(
      boolean stepsBeforeIsolation, boolean isCorrected) {
    var _ = scenario.beginMajorityOutage();
    stepClocks(1, stepsBeforeIsolation ? -30_000 : 0);
    scenario.runForMs(35_000);
    Runnable heal = isolateGroup(1);
    stepClocks(1, stepsBeforeIsolation ? 0 : -30_000);
    scenario.runForMs(35_000);
    subscribeBriefly(ConsumerBuilder::startAtLatest);
    sendToEachQueue(listBodies(0, 50));
    stepClocks(1, isCorrected ? 30_000 : 0);
    stopNodes(1, 3).run();
    scenario.runForMs(5000);

    heal.run();
    scenario.runForMs(5000);
    startConsumer(new ScriptedClient(scenario), ConsumerBuilder::startAtLatest);

    assertEachQueueDelivers(listBodies(0, 50));
  }

  @ParameterizedTest
  @ValueSource(ints = {-30_000, 30_000})
  void startAtLatestIsExactInAGroupWithSkewedClocks(int stepMs) {
    // The workload's timers would fire early.
    scenario.workload.stopSending();
    scenario.runForMs(60_000);
    var _ = scenario.beginMajorityOutage();
    stepClocks(1, stepMs);
    scenario.runForMs(35_000);
    sendToEachQueue(List.of("old"));

    startConsumer(topic.sender, ConsumerBuilder::startAtLatest);
    sendToEachQueue(listBodies(0, 5));

    assertEachQueueDelivers(listBodies(0, 5));
  }

  @Test
  void startAtATimeSkipsNothingInAnyGroup() {
    var _ = scenario.beginMajorityOutage();
    stepClocks(1, -30_000);
    scenario.runForMs(35_000);
    sendToEachQueue(List.of("old"));
    scenario.runForMs(3000);
    long startNanos = scenario.kernel.getTimeNanos();
    sendToEachQueue(listBodies(0, 5));
    scenario.runForMs(5000);
    JoinGroupRequest join =
        new JoinGroupRequest(
            NAME,
            1,
            topic.metadata.version(),
            StartPosition.LATEST,
            List.of(new TopicSubscription(topic.metadata.topicId(), List.of())));
    long ageMs = (scenario.kernel.getTimeNanos() - startNanos) / Kernel.MILLISECOND;

    callLeader(0, FrameType.JOIN_GROUP, new TimedJoinRequest(join, ageMs), _ -> true);
    scenario.runForMs(1000);

    assertThat(IntStream.range(0, GROUP_COUNT).mapToObj(this::readOffset)).containsOnly(1L);
  }

  @Test
  void groupThatHasMissedADeletionAndARecreationDiscardsTheOldProgress() {
    recreateSubscriptionDuringOutage(() -> stopNodes(1, 3));
  }

  @Test
  void leaderThatHasLoggedAJoinWithoutItsMajorityDiscardsTheOldProgress() {
    recreateSubscriptionDuringOutage(
        () -> {
          var _ = scenario.beginMajorityOutage();
          List<Machine> followers =
              getGroup(1).getMachines().stream()
                  .filter(machine -> !Scenario.getReplica(machine).isLeader())
                  .toList();
          List<Runnable> restarts = followers.stream().map(Scenario::stopNode).toList();
          return () -> restarts.forEach(Runnable::run);
        });
  }

  /** {@code outage} takes the majority from group 1, and returns what restores it. */
  private void recreateSubscriptionDuringOutage(Supplier<Runnable> outage) {
    sendToEachQueue(listBodies(0, 5));
    subscribeBriefly(ConsumerBuilder::startAtLatest);
    Runnable restart = outage.get();
    deleteInGroup(0);
    subscribeBriefly(builder -> builder);
    restart.run();
    scenario.runForMs(5000);

    startConsumer(new ScriptedClient(scenario), ConsumerBuilder::startAtLatest);

    assertEachQueueDelivers(listBodies(0, 5));
    scenario.checkPromises();
  }

  @Test
  void runningMemberOfAnIsolatedGroupRestartsWithTheNewSubscription() {
    startMemberPastOldMessages(1);
    var _ = scenario.beginMajorityOutage();
    Runnable heal = isolateGroup(1);
    deleteInGroup(0);
    commitOffset(NAME, 0);

    heal.run();

    assertMemberHandlesOldMessages();
  }

  @Test
  void creationThatPrecedesTheImportOfASurvivingSubscriptionRestartsIt() {
    startMemberPastOldMessages(1);

    // The import, which keeps the start at the latest, can win the race.
    for (int attempt = 0; findStartPolicy() == StartPolicy.LATEST; attempt++) {
      assertThat(attempt).as("attempts").isLessThan(20);
      deleteInGroup(0);
      commitOffset(NAME, 0);
      scenario.runForMs(1010);
    }

    assertMemberHandlesOldMessages();
  }

  @Test
  void moveFromAGroupThatHasMissedARecreationDiscardsTheOldProgress() {
    startMemberPastOldMessages(2);
    var _ = scenario.beginMajorityOutage();
    scenario.workload.getChecker().expectSplits();
    Machine controller = selectControllerLeaderThatLeadsNoGroup();
    var _ = admin.getGrowth().setGroupStatusAsync(2, GroupStatus.DRAINING);
    for (int elapsedMs = 0;
        getLeader(2).getMetadata().getShards().moves().stream().noneMatch(ShardMove::isPending);
        elapsedMs++) {
      assertThat(elapsedMs).isLessThan(10_000);
      scenario.runForMs(1);
    }
    Runnable healController =
        new UndoList().blockBothDirections(listHosts(2), List.of(controller.getHost()));
    Runnable healOthers = isolateGroup(2);
    deleteInGroup(0);
    commitOffset(NAME, 0);

    healOthers.run();
    scenario.runForMs(10_000);
    healController.run();
    scenario.runUntil(
        "the topic has left group 2",
        () -> getLeader(0).getMetadata().getTopic(NAME).listRanges(2).isEmpty());
    startConsumer(new ScriptedClient(scenario), ConsumerBuilder::startAtLatest);

    scenario.runForMs(10_000);
    assertThat(handledBodies).containsAll(listBodies(0, 5));
  }

  @Test
  void importOfAnotherGroupRestartsNoMember() {
    ScriptedClient client = new ScriptedClient(scenario);
    new UndoList().blockBothDirections(listHosts(0), List.of(client.machine.getHost()));
    startConsumer(client, builder -> builder);
    topic.sendBodies(topic.listKeys().get(1), listBodies(0, 5));
    var _ = scenario.beginMajorityOutage();
    Runnable heal = isolateGroup(1);
    deleteInGroup(0);
    scenario.runForMs(1000);

    heal.run();
    scenario.runForMs(10_000);

    assertThat(handledBodies).isEqualTo(listBodies(0, 5));
  }

  /** The member reaches only that group, which alone has messages. */
  private void startMemberPastOldMessages(int groupId) {
    topic.sendBodies(topic.listKeys().get(groupId), listBodies(0, 5));
    scenario.runForMs(3000);
    ScriptedClient client = new ScriptedClient(scenario);
    new UndoList().blockBothDirections(listOtherHosts(groupId), List.of(client.machine.getHost()));
    startConsumer(client, ConsumerBuilder::startAtLatest);
    scenario.runForMs(3000);
    assertThat(handledBodies).isEmpty();
  }

  private void assertMemberHandlesOldMessages() {
    scenario.runForMs(10_000);
    assertThat(handledBodies).containsExactlyElementsOf(listBodies(0, 5));
  }

  private StartPolicy findStartPolicy() {
    return getTable(0).findSubscription(NAME, topic.metadata.topicId()).start();
  }

  /** Restarts the controller's leader until it is a follower of group 0 or 1. */
  private Machine selectControllerLeaderThatLeadsNoGroup() {
    for (int attempt = 0; ; attempt++) {
      assertThat(attempt).as("elections").isLessThan(20);
      Machine leader = scenario.cluster.getControllerGroup().findLeader().orElseThrow();
      if (leader.getConfig().groupId() != 2 && !Scenario.getReplica(leader).isLeader()) {
        return leader;
      }
      Runnable restart = Scenario.stopNode(leader);
      scenario.runForMs(3000);
      restart.run();
      scenario.runForMs(5000);
    }
  }

  @Test
  void subscriptionWithAMemberInAnotherGroupSurvivesItsDeletion() {
    setShortRetention();
    ScriptedClient client = new ScriptedClient(scenario);
    new UndoList().blockBothDirections(listHosts(0), List.of(client.machine.getHost()));
    startConsumer(client, builder -> builder);

    deleteInGroup(0);
    scenario.runForMs(1000);
    sendToEachQueue(listBodies(0, 5));
    scenario.runForMs(12_000);

    assertThat(handledBodies).hasSize(5 * (GROUP_COUNT - 1));
    assertThat(getLag(NAME)).isEqualTo(5);
  }

  @Test
  void delayedRequestsToTheControllerUndoNoLaterChange() {
    List<ChangeSubscriptionsRequest> requests = new ArrayList<>();
    scenario.observeRequests(
        FrameType.CHANGE_SUBSCRIPTIONS,
        body -> requests.add(ChangeSubscriptionsRequest.decode(body.slice())));
    subscribeBriefly(builder -> builder);
    scenario.awaitResult(groups.deleteSubscriptionAsync(NAME, NAME));
    List<ChangeSubscriptionsRequest> delayed = List.copyOf(requests);
    assertThat(delayed)
        .extracting(ChangeSubscriptionsRequest::action)
        .contains(Action.CREATE, Action.DELETE);

    repeatRequests(delayed, Action.CREATE);
    assertThat(hasSubscription(0)).isFalse();
    subscribeBriefly(builder -> builder);
    repeatRequests(delayed, Action.DELETE);
    assertThat(hasSubscription(0)).isTrue();
  }

  @Test
  void filterReachesAGroupWithoutMembersAndCanChangeWithoutTheController() {
    ScriptedClient client = new ScriptedClient(scenario);
    new UndoList().blockBothDirections(listHosts(1), List.of(client.machine.getHost()));
    Function<String, Consumer> starter =
        tag ->
            scenario.awaitResult(
                client.client.newConsumer(NAME).topic(NAME, tag).startAsync(_ -> {}));
    scenario.awaitResult(starter.apply("created").closeAsync());
    assertThat(listTags(1)).containsExactly("created");

    var _ = scenario.beginMajorityOutage();
    Runnable restart = stopController();
    scenario.runForMs(3000);
    var _ = starter.apply("paid");
    restart.run();
    scenario.runForMs(4000);

    assertThat(listTags(1)).containsExactly("paid");
  }

  @Test
  void splitDuringTheIsolationOfAGroupKeepsTheStart() {
    sendToEachQueue(List.of("old"));
    Runnable heal = isolateGroup(1);
    subscribeBriefly(ConsumerBuilder::startAtLatest);
    sendToEachQueue(listBodies(0, 5));
    heal.run();
    scenario.workload.getChecker().expectSplits();
    scenario.awaitResult(admin.getGrowth().raiseQueueCountAsync(NAME, 4 * GROUP_COUNT));

    startConsumer(new ScriptedClient(scenario), ConsumerBuilder::startAtLatest);

    assertEachQueueDelivers(listBodies(0, 5));
  }

  /** The source cannot create the subscription, so the targets start the moved queues. */
  @Test
  void moveFromAGroupThatLacksTheSubscriptionKeepsTheStart() {
    sendToEachQueue(List.of("old"));
    scenario.runForMs(1000);
    reportBudget(2, 4L << 20);
    for (int index = 0; index < 300; index++) {
      commitOffset("filler-" + index, 0);
    }
    ScriptedClient client = new ScriptedClient(scenario);
    new UndoList().blockBothDirections(listHosts(2), List.of(client.machine.getHost()));
    scenario.awaitResult(startConsumer(client, ConsumerBuilder::startAtLatest).closeAsync());
    sendToEachQueue(listBodies(0, 5));
    assertThat(hasSubscription(2)).isFalse();

    scenario.workload.getChecker().expectSplits();
    scenario.awaitResult(admin.getGrowth().setGroupStatusAsync(2, GroupStatus.DRAINING));
    scenario.runUntil(
        "the topic has left group 2",
        () -> getLeader(0).getMetadata().getTopic(NAME).listRanges(2).isEmpty());
    startConsumer(new ScriptedClient(scenario), ConsumerBuilder::startAtLatest);

    assertEachQueueDelivers(listBodies(0, 5));
  }

  @Test
  void deletedTopicLeavesNoSubscriptionToItsSuccessor() {
    subscribeBriefly(builder -> builder);
    long sizeBytes = getTable(0).sizeBytes();
    Runnable restart = stopNodes(1, 2);

    assertThatThrownBy(() -> scenario.awaitResult(admin.deleteTopicAsync(NAME)))
        .hasMessageContaining("is stored, but broker groups [1] have not applied it");
    restart.run();
    int topicId = new ScriptedTopic(scenario, NAME, GROUP_COUNT).metadata.topicId();
    scenario.awaitRecovery();
    scenario.runForMs(3000);

    assertThat(getTable(1)).isEqualTo(getTable(0));
    assertThat(getTable(1).byTopicId()).doesNotContainKeys(topicId, topic.metadata.topicId());
    assertThat(getTable(1).sizeBytes()).isLessThan(sizeBytes);
  }

  /** Leaves each group its majority. Returns the action that restarts the nodes. */
  private Runnable stopController() {
    List<Runnable> restarts = List.of(stopNodes(0, 1), stopNodes(2, 1));
    return () -> restarts.forEach(Runnable::run);
  }

  /** Blocks the links to all other nodes, until the result is run. Clients still reach it. */
  private Runnable isolateGroup(int groupId) {
    Runnable heal = new UndoList().blockBothDirections(listHosts(groupId), listOtherHosts(groupId));
    // The controller may have to elect another leader.
    scenario.runForMs(4000);
    return heal;
  }

  private List<Host> listOtherHosts(int groupId) {
    return IntStream.range(0, GROUP_COUNT)
        .filter(otherId -> otherId != groupId)
        .boxed()
        .flatMap(otherId -> listHosts(otherId).stream())
        .toList();
  }

  private void stepClocks(int groupId, long stepMs) {
    getGroup(groupId).getMachines().forEach(machine -> machine.getClock().stepWallTime(stepMs));
  }

  private void subscribeGroup(String name) {
    scenario.awaitResult(
        topic
            .sender
            .client
            .newConsumer(name)
            .topics(NAME)
            .startAsync(_ -> {})
            .thenCompose(Consumer::closeAsync));
  }

  private void commitOffset(String consumerGroup, int groupId) {
    OffsetCommit commit = new OffsetCommit(getQueueId(groupId), 0, 0, false, false);
    callLeader(
        groupId,
        FrameType.COMMIT_OFFSETS,
        new CommitOffsetsRequest(consumerGroup, 0, List.of(commit)),
        _ -> true);
  }

  private void repeatRequests(List<ChangeSubscriptionsRequest> requests, Action action) {
    requests.stream()
        .filter(request -> request.action() == action)
        .forEach(
            request ->
                callLeader(
                    scenario.cluster.getControllerGroup(),
                    FrameType.CHANGE_SUBSCRIPTIONS,
                    request,
                    _ -> true));
    scenario.runForMs(1000);
  }

  private List<String> listTags(int groupId) {
    return getLeader(groupId)
        .getConsumers()
        .getState()
        .getDirectory()
        .findSubscription(new SubscriptionId(NAME, topic.metadata.topicId()))
        .getTagFilter()
        .getTags();
  }
}
