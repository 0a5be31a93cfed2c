package io.pomelo.simulation.scenario;

import static io.pomelo.simulation.scenario.ScriptedTopic.listBodies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.Broker;
import io.pomelo.client.AdminClient;
import io.pomelo.client.Consumer;
import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.ConsumerGroupAdmin;
import io.pomelo.client.TopicSettings;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.consumer.CommitOffsetsRequest;
import io.pomelo.protocol.consumer.CommitOffsetsRequest.OffsetCommit;
import io.pomelo.protocol.consumer.GetOffsetsRequest;
import io.pomelo.protocol.consumer.GetOffsetsResponse;
import io.pomelo.protocol.consumer.QueueDescription;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.memory.ReportBudgetRequest;
import io.pomelo.protocol.metadata.SubscriptionTable;
import io.pomelo.protocol.node.HealthCause;
import io.pomelo.protocol.node.HealthIssue;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.cluster.ReplicaGroup;
import io.pomelo.simulation.cluster.SingleRequest;
import io.pomelo.simulation.fault.UndoList;
import io.pomelo.simulation.kernel.EventLoop;
import io.pomelo.simulation.network.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Subscriptions whose creation, reset or deletion reaches only some broker groups. These cases hold
 * both before and after the metadata has the subscriptions.
 */
abstract class PartialSubscriptionCases {
  /** The name of the topic and of its consumer group. */
  static final String NAME = "scripted";

  static final int GROUP_COUNT = 3;

  final Scenario scenario;
  final ScriptedTopic topic;
  final AdminClient admin;
  final ConsumerGroupAdmin groups;
  final List<String> handledBodies = new ArrayList<>();

  PartialSubscriptionCases(int formatVersion) {
    scenario = Scenario.startAtFormatVersion(formatVersion, GROUP_COUNT);
    topic = new ScriptedTopic(scenario, NAME, GROUP_COUNT);
    admin = topic.sender.client.newAdminClient();
    groups = admin.getConsumerGroups();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5000})
  void startAtLatestCoversAGroupThatHadNoMajority(int restartDelayMs) {
    sendToEachQueue(List.of("old"));
    Runnable restart = stopNodes(1, 2);
    subscribeBriefly(ConsumerBuilder::startAtLatest);
    restart.run();

    sendToEachQueue(listBodies(0, 50));
    scenario.runForMs(restartDelayMs);
    startConsumer(new ScriptedClient(scenario), ConsumerBuilder::startAtLatest);

    assertEachQueueDelivers(listBodies(0, 50));
    scenario.checkPromises();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void startAtLatestCoversAGroupWhoseClocksAreBehind(int stoppedGroupId) {
    sendToEachQueue(List.of("old"));
    getGroup(stoppedGroupId)
        .getMachines()
        .forEach(machine -> machine.getClock().stepWallTime(-30_000));
    var _ = scenario.beginMajorityOutage();
    // The group's clocks must pass the timestamps of the old messages again.
    scenario.runForMs(35_000);
    Runnable restart = stopNodes(stoppedGroupId, 2);
    subscribeBriefly(ConsumerBuilder::startAtLatest);
    List<Host> otherHosts =
        Stream.concat(listHosts(1 - stoppedGroupId).stream(), listHosts(2).stream()).toList();
    Runnable heal = new UndoList().blockBothDirections(listHosts(stoppedGroupId), otherHosts);
    restart.run();

    sendToEachQueue(listBodies(0, 50));
    heal.run();
    scenario.runForMs(5000);
    startConsumer(new ScriptedClient(scenario), ConsumerBuilder::startAtLatest);

    assertEachQueueDelivers(listBodies(0, 50));
  }

  @Test
  void startAtLatestDeliversNothingThatWasSentJustBefore() {
    for (int round = 0; round < 20; round++) {
      sendToEachQueue(List.of("old"));
      scenario.awaitResult(
          topic
              .sender
              .client
              .newConsumer("latest-" + round)
              .topics(NAME)
              .startAtLatest()
              .startAsync(message -> handledBodies.add(message.getBodyAsString()))
              .thenCompose(Consumer::closeAsync));
      assertThat(getLag("latest-" + round)).isZero();
      scenario.runForMs(37L * round);
    }
    assertThat(handledBodies).isEmpty();
  }

  @Test
  void messagesOfAGroupThatHadNoMajorityCountAsLagAndDoNotExpire() {
    setShortRetention();
    Runnable restart = stopNodes(1, 2);
    subscribeBriefly(builder -> builder);
    restart.run();

    sendToEachQueue(listBodies(0, 50));
    scenario.runForMs(15_000);

    assertThat(getLag(NAME)).isEqualTo(50 * GROUP_COUNT);
    startConsumer(new ScriptedClient(scenario), builder -> builder);
    assertEachQueueDelivers(listBodies(0, 50));
    scenario.checkPromises();
  }

  @Test
  void firstStartAtTheLatestDuringAnOutageDeliversOnlyLaterMessages() {
    String key = topic.listKeys().get(1);
    Runnable restart = stopNodes(2, 3);
    scenario.runForMs(3000);
    topic.sendBodies(key, listBodies(0, 5));
    startConsumer(topic.sender, ConsumerBuilder::startAtLatest);
    topic.sendBodies(key, listBodies(5, 10));

    restart.run();
    scenario.runForMs(10_000);

    assertThat(handledBodies).isEqualTo(listBodies(5, 10));
  }

  /** Group 1 is two copies away from group 0. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void messageDoesNotExpireJustAfterASubscriptionInAnotherGroup(int phase) {
    setShortRetention();
    String key = topic.listKeys().get(1);
    topic.sendBodies(key, listBodies(0, 1));
    scenario.runUntil(
        "an expiry scan ends", () -> !getLeader(1).getQueues().hasRetainedMessages(getQueueId(1)));
    // The next scan is 5 s later, and the message is due for expiry about 50 ms before it.
    scenario.runForMs(3900 - 10L * phase);
    topic.sendBodies(key, listBodies(1, 2));
    scenario.runForMs(850 - 100L * phase);
    OffsetCommit commit = new OffsetCommit(getQueueId(0), 0, 0, false, false);
    callLeader(
        0, FrameType.COMMIT_OFFSETS, new CommitOffsetsRequest(NAME, 0, List.of(commit)), _ -> true);
    scenario.runForMs(3000);

    startConsumer(new ScriptedClient(scenario), builder -> builder);
    scenario.runForMs(3000);

    assertThat(handledBodies).isEqualTo(listBodies(1, 2));
  }

  @Test
  void rocketMqGroupThatNoOtherGroupCouldReportSkipsNothing() {
    var _ = subscribeUnknownToGroupOne(builder -> builder);
    topic.sendBodies(topic.listKeys().get(1), listBodies(0, 5));

    assertThat(readOffset(1)).isZero();
  }

  @Test
  void messagesDoNotExpireBeforeAnUnreachableGroupHasReportedItsSubscriptions() {
    setShortRetention();
    scenario.runForMs(1000);
    Runnable restartOthers = subscribeUnknownToGroupOne(builder -> builder);
    topic.sendBodies(topic.listKeys().get(1), listBodies(0, 50));
    scenario.runForMs(40_000);
    assertThat(listHealthCauses(1)).contains(HealthCause.SUBSCRIPTIONS_NOT_COPIED);

    restartOthers.run();
    scenario.runForMs(10_000);
    startConsumer(new ScriptedClient(scenario), builder -> builder);
    scenario.runForMs(5000);

    assertThat(handledBodies).isEqualTo(listBodies(0, 50));
    assertThat(listHealthCauses(1)).doesNotContain(HealthCause.SUBSCRIPTIONS_NOT_COPIED);
  }

  @Test
  void copyThatALimitRefusesIsReportedAndRetainsItsMessages() {
    scenario.awaitResult(
        admin.alterTopicAsync(NAME, TopicSettings.NONE.withRetention(Duration.ofSeconds(10))));
    sendToEachQueue(listBodies(0, 5));
    reportBudget(2, 8192);
    OffsetCommit commit = new OffsetCommit(getQueueId(0), 0, 0, false, false);
    callLeader(
        0, FrameType.COMMIT_OFFSETS, new CommitOffsetsRequest(NAME, 0, List.of(commit)), _ -> true);
    scenario.runForMs(20_000);
    assertThat(hasSubscription(1)).as("the group that copies from group 2").isTrue();
    assertThat(hasSubscription(2)).isFalse();
    assertThat(listHealthCauses(2)).contains(HealthCause.SUBSCRIPTIONS_NOT_COPIED);

    reportBudget(2, 4L << 30);
    scenario.runForMs(15_000);
    startConsumer(new ScriptedClient(scenario), builder -> builder);

    assertEachQueueDelivers(listBodies(0, 5));
    assertThat(listHealthCauses(2)).doesNotContain(HealthCause.SUBSCRIPTIONS_NOT_COPIED);
  }

  @Test
  void messagesThatPrecedeAnUnknownSubscriptionDoNotExpire() {
    scenario.awaitResult(
        admin.alterTopicAsync(NAME, TopicSettings.NONE.withRetention(Duration.ofSeconds(30))));
    topic.sendBodies(topic.listKeys().get(1), listBodies(0, 5));
    scenario.runForMs(12_000);
    Runnable restartOthers = subscribeUnknownToGroupOne(builder -> builder);
    scenario.runForMs(30_000);

    restartOthers.run();
    scenario.runForMs(10_000);
    startConsumer(new ScriptedClient(scenario), builder -> builder);
    scenario.runForMs(5000);

    assertThat(handledBodies).isEqualTo(listBodies(0, 5));
  }

  @Test
  void rocketMqGroupChoosesItsStartExceptInAGroupThatHasMissedIt() {
    Runnable restart = stopNodes(1, 2);
    OffsetCommit commit = new OffsetCommit(getQueueId(0), 1, 0, false, false);
    callLeader(
        0, FrameType.COMMIT_OFFSETS, new CommitOffsetsRequest(NAME, 0, List.of(commit)), _ -> true);
    scenario.runForMs(5000);
    restart.run();

    assertThat(readOffset(1)).isZero();
    assertThat(hasSubscription(2)).isTrue();
    assertThat(readOffset(2)).isEqualTo(QueueDescription.NO_SUBSCRIPTION);
  }

  @Test
  void rocketMqGroupWhoseChoiceAnOutageHasPreventedSkipsNothing() {
    OffsetCommit commit = new OffsetCommit(getQueueId(0), 1, 0, false, false);
    callLeader(
        0, FrameType.COMMIT_OFFSETS, new CommitOffsetsRequest(NAME, 0, List.of(commit)), _ -> true);
    scenario.runUntil("the subscription is copied", () -> hasSubscription(2));
    Runnable restart = stopNodes(2, 2);
    scenario.runForMs(5000);
    restart.run();
    topic.sendBodies(topic.listKeys().get(2), listBodies(0, 5));
    scenario.runForMs(2000);

    assertThat(readOffset(2)).isZero();
  }

  @Test
  void deletionThatReachesOneGroupReachesAll() {
    subscribeBriefly(builder -> builder);
    deleteInGroup(0);
    scenario.runForMs(3000);

    assertThatThrownBy(() -> getLag(NAME)).hasMessageContaining("does not exist");
    scenario.checkPromises();
  }

  @Test
  void deletionThatAGroupHasMissedDoesNotRemoveALaterSubscription() {
    subscribeBriefly(builder -> builder);
    Runnable restart = stopNodes(1, 2);
    deleteInGroup(0);
    scenario.runForMs(3000);
    subscribeBriefly(builder -> builder);
    restart.run();

    sendToEachQueue(listBodies(0, 5));
    scenario.runForMs(3000);

    assertThat(getLag(NAME)).isEqualTo(5 * GROUP_COUNT);
    startConsumer(topic.sender, builder -> builder);
    scenario.checkPromises();
  }

  ReplicaGroup getGroup(int groupId) {
    return scenario.cluster.getBrokerGroups().get(groupId);
  }

  Broker getLeader(int groupId) {
    return Scenario.getReplica(getGroup(groupId).findLeader().orElseThrow()).getStateMachine();
  }

  SubscriptionTable getTable(int groupId) {
    return getLeader(groupId).getMetadata().getSubscriptions();
  }

  List<HealthCause> listHealthCauses(int groupId) {
    return getLeader(groupId).listHealthIssues().stream().map(HealthIssue::cause).toList();
  }

  /** Uses an id that no node has, because a node would report its own budget again. */
  void reportBudget(int groupId, long budgetBytes) {
    callLeader(
        groupId, FrameType.REPORT_BUDGET, new ReportBudgetRequest(999, budgetBytes), _ -> true);
  }

  void setShortRetention() {
    scenario.awaitResult(
        admin.alterTopicAsync(NAME, TopicSettings.NONE.withRetention(Duration.ofSeconds(1))));
  }

  /** Leaves only group 1 running, and returns the action that restarts the others. */
  Runnable subscribeUnknownToGroupOne(UnaryOperator<ConsumerBuilder> configuration) {
    Runnable restart = stopNodes(1, 3);
    subscribeBriefly(configuration);
    List<Runnable> restarts = List.of(stopNodes(0, 3), stopNodes(2, 3));
    restart.run();
    return () -> restarts.forEach(Runnable::run);
  }

  boolean hasSubscription(int groupId) {
    return getLeader(groupId).getConsumers().getState().findProgress(NAME, getQueueId(groupId))
        != null;
  }

  void deleteInGroup(int groupId) {
    callLeader(
        groupId,
        FrameType.DELETE_SUBSCRIPTION,
        new SubscriptionId(NAME, topic.metadata.topicId()),
        _ -> true);
  }

  /** Tries the group's nodes in quick succession, until one answers without an error. */
  <T> T callLeader(int groupId, FrameType type, Encodable body, Function<ByteBuf, T> decoder) {
    return callLeader(getGroup(groupId), type, body, decoder);
  }

  <T> T callLeader(
      ReplicaGroup group, FrameType type, Encodable body, Function<ByteBuf, T> decoder) {
    List<Machine> machines = group.getMachines();
    for (int attempt = 0; attempt < 10_000; attempt++) {
      CompletableFuture<Optional<T>> response = new CompletableFuture<>();
      SingleRequest.sendRequest(
          topic.sender.machine.getHost(),
          new EventLoop(topic.sender.process.getProcess(), () -> {}),
          machines.get(attempt % machines.size()),
          type,
          body,
          bytes -> response.complete(Optional.of(decoder.apply(bytes))),
          (_, _) -> response.complete(Optional.empty()));
      Optional<T> result = scenario.awaitResult(response);
      if (result.isPresent()) {
        return result.get();
      }
      scenario.runForMs(1);
    }
    throw new AssertionError("no leader has served " + type);
  }

  int getQueueId(int groupId) {
    return topic.metadata.listRanges(groupId).getFirst().firstQueueId();
  }

  long readOffset(int groupId) {
    return callLeader(
            groupId,
            FrameType.GET_OFFSETS,
            new GetOffsetsRequest(NAME, 0, getQueueId(groupId)),
            GetOffsetsResponse::decode)
        .offsets()
        .watermark();
  }

  List<Host> listHosts(int groupId) {
    return getGroup(groupId).getMachines().stream().map(Machine::getHost).toList();
  }

  /** Returns the action that restarts the nodes. */
  Runnable stopNodes(int groupId, int nodeCount) {
    // The workload's timers are excused for the rest of the run.
    var _ = scenario.beginMajorityOutage();
    List<Runnable> restarts =
        getGroup(groupId).getMachines().stream().limit(nodeCount).map(Scenario::stopNode).toList();
    return () -> restarts.forEach(Runnable::run);
  }

  void subscribeBriefly(UnaryOperator<ConsumerBuilder> configuration) {
    scenario.awaitResult(startConsumer(topic.sender, configuration).closeAsync());
  }

  Consumer startConsumer(ScriptedClient host, UnaryOperator<ConsumerBuilder> configuration) {
    return scenario.awaitResult(
        configuration
            .apply(host.client.newConsumer(NAME).topics(NAME))
            .startAsync(message -> handledBodies.add(message.getBodyAsString())));
  }

  void sendToEachQueue(List<String> bodies) {
    topic.listKeys().forEach(key -> topic.sendBodies(key, bodies));
  }

  long getLag(String consumerGroup) {
    return scenario.awaitResult(groups.listSubscriptionsAsync(consumerGroup)).getFirst().lag();
  }

  void assertEachQueueDelivers(List<String> bodies) {
    scenario.runForMs(5000);
    assertThat(handledBodies)
        .containsExactlyInAnyOrderElementsOf(
            Collections.nCopies(GROUP_COUNT, bodies).stream().flatMap(List::stream).toList());
  }
}
