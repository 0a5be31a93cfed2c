package io.pomelo.simulation.scenario;

import static io.pomelo.simulation.scenario.ScriptedTopic.listBodies;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.pomelo.bench.checker.Outage;
import io.pomelo.client.AdminClient;
import io.pomelo.client.CancelResult;
import io.pomelo.client.Consumer;
import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.ResetTarget;
import io.pomelo.client.SendResult;
import io.pomelo.client.TopicLoad;
import io.pomelo.client.TopicSettings;
import io.pomelo.client.Transaction;
import io.pomelo.client.TransactionState;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.growth.RebalancePlan;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.simulation.cluster.ClusterObserver;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.fault.UndoList;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The topic has one queue, which a split divides within its group, and a removal moves to the other
 * group.
 */
class GrowthScenarioTest {
  private static final String NAME = "moving";

  private final Scenario scenario = new Scenario(2);
  private final ScriptedTopic topic = new ScriptedTopic(scenario, NAME, 1);
  private final int sourceGroupId = topic.metadata.queueRanges().getFirst().groupId();
  private final AdminClient admin = new ScriptedClient(scenario).client.newAdminClient();
  private final List<String> bodies = new ArrayList<>();
  private final Set<String> failingBodies = new HashSet<>();

  @BeforeEach
  void expectSplits() {
    scenario.workload.getChecker().expectSplits();
  }

  @Test
  void pipelinedSendsNeitherFailNorWaitLongWhileTheirQueueIsSplitAndMoved() {
    SteadySender sender = new SteadySender(scenario);
    int groupId =
        scenario
            .awaitResult(admin.describeClusterAsync())
            .getTopic("steady")
            .listGroupIds()
            .getFirst();

    for (int queueCount : List.of(2, 7)) {
      scenario.awaitResult(admin.getGrowth().raiseQueueCountAsync("steady", queueCount));
      scenario.runForMs(300);
    }
    for (GroupStatus status : List.of(GroupStatus.DRAINING, GroupStatus.ACTIVE)) {
      scenario.awaitResult(admin.getGrowth().setGroupStatusAsync(groupId, status));
      scenario.runForMs(300);
    }

    assertThat(sender.stopAndVerify()).isLessThan(100);
    scenario.checkPromises();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failingKeyBlocksOnlyItselfAfterAMove(boolean isReader) {
    failingBodies.add("a1");
    startConsumer(isReader ? PomeloClient::newReader : client -> client.newConsumer(NAME));
    topic.sendBodies("a", List.of("a1", "a2"));
    topic.sendBodies("b", List.of("b1"));

    moveTopic(GroupStatus.DRAINING);
    topic.sendBodies("a", List.of("a3", "a4"));
    topic.sendBodies("b", List.of("b2"));

    assertThat(awaitBodies(2)).containsExactly("b1", "b2");
    failingBodies.clear();
    assertThat(awaitBodies(6)).containsExactly("b1", "b2", "a1", "a2", "a3", "a4");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void openTransactionBlocksOnlyItsKeyAndNoTimer(boolean isOrderedByQueue) {
    startConsumer(
        client ->
            isOrderedByQueue
                ? client.newConsumer(NAME).orderedByQueue()
                : client.newConsumer(NAME));
    Transaction transaction = prepareTransaction("created");
    topic.sendBodies(List.of("paid"));

    moveTopic(GroupStatus.DRAINING);
    topic.sendBodies(List.of("shipped"));
    topic.sendBodies("other", List.of("other"));
    topic.sendMessages(List.of(topic.buildMessage("timer").delay(Duration.ofSeconds(1)).build()));

    assertThat(awaitBodies(2)).containsExactly("other", "timer");
    scenario.awaitResult(transaction.commitAsync());
    assertThat(awaitBodies(5)).containsExactly("other", "timer", "created", "paid", "shipped");
  }

  @Test
  void groupIsRemovedAtOnceAndItsTransactionsTimersAndBacklogSurvive() {
    Consumer consumer = startConsumer(client -> client.newConsumer(NAME));
    scenario.awaitResult(consumer.closeAsync());
    topic.sendBodies(List.of("backlog"));
    Transaction transaction = prepareTransaction("committed");
    SendResult timer =
        topic
            .sendMessages(List.of(topic.buildMessage("timer").delay(Duration.ofDays(366)).build()))
            .getFirst();

    moveTopic(GroupStatus.DRAINING);
    scenario.runUntil(
        "the group is removed", () -> !scenario.cluster.listRemovedGroupIds().isEmpty());
    scenario.cluster.shutDownGroup(sourceGroupId);

    scenario.awaitResult(transaction.commitAsync());
    startConsumer(client -> client.newConsumer(NAME));

    assertThat(
            scenario.awaitResult(
                topic.sender.producer.cancelTimerAsync(timer.getTimerHandle().orElseThrow())))
        .isEqualTo(CancelResult.CANCELLED);
    topic.sendBodies(List.of("later"));
    assertThat(awaitBodies(3)).containsExactly("backlog", "committed", "later");
    scenario.checkPromises();
  }

  @Test
  void offlineSubscriptionProtectsMessagesInAGroupThatItHasNeverJoined() {
    scenario.awaitResult(
        admin.alterTopicAsync(NAME, TopicSettings.NONE.withRetention(Duration.ofSeconds(1))));
    scenario.awaitResult(
        startConsumer(client -> client.newConsumer(NAME).startAtLatest()).closeAsync());

    moveTopic(GroupStatus.DRAINING);
    topic.sendBodies(List.of("kept"));
    scenario.runForMs(15_000);
    startConsumer(client -> client.newConsumer(NAME).startAtLatest());

    assertThat(awaitBodies(1)).containsExactly("kept");
  }

  @Test
  void idleProducerFindsAQueueWhoseMoveHasEnded() {
    scenario.awaitResult(
        admin.getGrowth().setGroupStatusAsync(sourceGroupId, GroupStatus.DRAINING));
    scenario.runUntil(
        "the move has ended",
        () ->
            scenario.cluster.allBrokersMatch(
                broker ->
                    broker.getMetadata().getShards().moves().isEmpty()
                        && !broker
                            .getMetadata()
                            .getTopic(NAME)
                            .listGroupIds()
                            .contains(sourceGroupId)));

    topic.sendBodies(List.of("first", "second"));

    assertThat(topic.startConsumer().awaitBodies(2)).containsExactly("first", "second");
  }

  @Test
  void idleProducerFindsItsQueueJustAfterItsGroupWasRemoved() {
    topic.sendBodies(List.of("first"));
    moveTopic(GroupStatus.DRAINING);
    scenario.runUntil(
        "the group is removed", () -> !scenario.cluster.listRemovedGroupIds().isEmpty());
    scenario.runForMs(300);

    topic.sendBodies(List.of("second"));

    assertThat(topic.startConsumer().awaitBodies(2)).containsExactly("first", "second");
  }

  @Test
  void laterSubscriptionResetAndReaderKeepTheOrderAcrossAMoveAndASplit() {
    topic.sendBodies(listBodies(0, 300));
    moveTopic(GroupStatus.DRAINING_BY_RETENTION);
    topic.sendBodies(listBodies(300, 310));
    scenario.awaitResult(admin.getGrowth().raiseQueueCountAsync(NAME, 3));
    topic.sendBodies(listBodies(310, 320));
    List<Runnable> replays =
        List.of(
            () -> startConsumer(client -> client.newConsumer(NAME)),
            () ->
                scenario.awaitResult(
                    admin
                        .getConsumerGroups()
                        .planResetAsync(NAME, NAME, ResetTarget.toEarliest())
                        .thenCompose(admin.getConsumerGroups()::applyResetAsync)),
            () -> startConsumer(PomeloClient::newReader));

    for (Runnable replay : replays) {
      bodies.clear();
      // The oldest message is delayed, so that later ones could overtake it.
      failingBodies.addAll(listBodies(0, 1));
      replay.run();
      scenario.runForMs(1000);
      failingBodies.clear();
      assertThat(awaitBodies(320)).isEqualTo(listBodies(0, 320));
    }
  }

  @Test
  void movedQueueNoLongerNeedsItsFormerGroup() {
    Consumer first = startConsumer(client -> client.newConsumer(NAME));
    topic.sendBodies(List.of("before"));
    moveTopic(GroupStatus.DRAINING_BY_RETENTION);
    topic.sendBodies(List.of("after"));
    awaitBodies(2);
    scenario.awaitResult(first.closeAsync());

    scenario.beginMajorityOutage();
    scenario.cluster.getBrokerGroups().get(sourceGroupId).getMachines().forEach(Scenario::stopNode);
    topic.sendBodies(List.of("without"));
    startConsumer(client -> client.newConsumer(NAME));

    assertThat(awaitBodies(3)).containsExactly("before", "after", "without");
  }

  @Test
  void laterSplitDoesNotNeedTheFormerGroup() {
    splitAfterHandoverAndSourceOutage();
    topic.sendBodies(List.of("split"));
    scenario.runForMs(5000);
    assertThat(bodies).containsExactly("before", "after");

    failingBodies.clear();
    scenario.runForMs(5000);

    assertThat(bodies).as("handled bodies").containsExactly("before", "after", "failing", "split");
  }

  /** The queue that is split keeps one failing message. */
  private void splitAfterHandoverAndSourceOutage() {
    startConsumer(client -> client.newConsumer(NAME));
    topic.sendBodies(List.of("before"));
    moveTopic(GroupStatus.DRAINING_BY_RETENTION);
    failingBodies.add("failing");
    topic.sendBodies(List.of("after", "failing"));
    awaitBodies(2);
    // The controller leaves the draining group meanwhile.
    scenario.runForMs(10_000);
    scenario.beginMajorityOutage();
    scenario.cluster.getBrokerGroups().get(sourceGroupId).getMachines().forEach(Scenario::stopNode);
    scenario.awaitResult(admin.getGrowth().raiseQueueCountAsync(NAME, 2));
  }

  @Test
  void regularTopicChangesDoNotPostponeAMove() {
    Scenario larger = new Scenario(3);
    larger.workload.getChecker().expectSplits();
    AdminClient operator = new ScriptedClient(larger).client.newAdminClient();
    int groupId =
        larger.cluster.getControllerGroup().findLeader().orElseThrow().getConfig().groupId() == 0
            ? 1
            : 0;
    List<Machine> source = larger.cluster.getBrokerGroups().get(groupId).getMachines();
    List<Runnable> resumptions = new ArrayList<>();
    larger.observeRequests(
        FrameType.RESERVE_QUEUES,
        _ -> {
          if (resumptions.isEmpty()) {
            source.forEach(
                machine ->
                    resumptions.add(
                        machine.findInstance().orElseThrow().getProcess().pauseThreads()));
          }
        });
    var _ = operator.getGrowth().setGroupStatusAsync(groupId, GroupStatus.DRAINING);
    larger.runUntil("the source is paused", () -> !resumptions.isEmpty());
    // This change precedes the step whose reservation the pause delays.
    var _ = operator.createTopicAsync("first", 1, TopicSettings.NONE);
    larger.runForMs(100);
    resumptions.forEach(Runnable::run);

    for (int index = 0; index < 12; index++) {
      larger.runForMs(250);
      var _ = operator.createTopicAsync("created-" + index, 1, TopicSettings.NONE);
    }

    assertThat(larger.listLogLines("from group " + groupId + " to group")).isNotEmpty();
  }

  @Test
  void moveCompletesWithoutTheControllerOnceItIsPending() {
    scenario.awaitResult(startConsumer(client -> client.newConsumer(NAME)).closeAsync());
    topic.sendBodies(List.of("before"));
    List<Machine> controllerMachines = scenario.cluster.getControllerGroup().getMachines();
    // One controller node of each broker group, so that both groups keep a majority.
    Deque<Machine> victims =
        new ArrayDeque<>(List.of(controllerMachines.getFirst(), controllerMachines.getLast()));
    scenario.beginMajorityOutage();
    scenario.observeBrokers(
        (_, broker) -> {
          while (!broker.getMetadata().getShards().moves().isEmpty() && !victims.isEmpty()) {
            Machine victim = victims.remove();
            scenario.kernel.scheduleEvent(0, () -> Scenario.stopNode(victim));
          }
        });

    var _ = admin.getGrowth().setGroupStatusAsync(sourceGroupId, GroupStatus.DRAINING);
    scenario.runUntil(
        "the source has handed the shard over",
        () ->
            scenario.cluster.getMachines().stream()
                .flatMap(machine -> machine.findReplicas().stream())
                .anyMatch(
                    replicas ->
                        !replicas
                            .getBrokerReplica()
                            .getStateMachine()
                            .getMetadata()
                            .getAppliedMoveIds()
                            .isEmpty()));
    topic.sendBodies(List.of("after"));

    assertThat(controllerMachines.stream().flatMap(machine -> machine.findReplicas().stream()))
        .singleElement()
        .matches(
            replicas ->
                replicas
                    .findControllerReplica()
                    .orElseThrow()
                    .getStateMachine()
                    .getMetadata()
                    .getTopic(NAME)
                    .listGroupIds()
                    .contains(sourceGroupId),
            "has not published the handover");
    assertThat(topic.startConsumer().awaitBodies(2)).containsExactly("before", "after");
  }

  @Test
  void targetAcceptsNoSendWhileTheSourceStillServes() {
    Scenario larger = new Scenario(3);
    larger.workload.getChecker().expectSplits();
    larger.beginMajorityOutage();
    ScriptedTopic wide = new ScriptedTopic(larger, NAME, 3);
    // Draining group 0 or 1 begins with that group's own move.
    int groupId =
        larger.cluster.getControllerGroup().findLeader().orElseThrow().getConfig().groupId() == 0
            ? 1
            : 0;
    String key = wide.listKeys().get(groupId);
    List<Machine> source = larger.cluster.getBrokerGroups().get(groupId).getMachines();
    List<Machine> others =
        larger.cluster.getMachines().stream().filter(machine -> !source.contains(machine)).toList();
    List<Runnable> unblocks = new ArrayList<>();
    // The source is cut off once its move has begun.
    larger.cluster.addObserver(
        new ClusterObserver() {
          @Override
          public void onRequest(Machine receiver, FrameType type, ByteBuf body) {
            if (type == FrameType.READ_SHARD && unblocks.isEmpty()) {
              source.forEach(machine -> unblocks.add(Scenario.blockLinks(machine, others)));
            }
          }
        });
    ScriptedClient informed = new ScriptedClient(larger);
    AdminClient operator = informed.client.newAdminClient();
    larger.awaitResult(operator.getGrowth().setGroupStatusAsync(groupId, GroupStatus.DRAINING));
    larger.runForMs(1000);
    assertThat(larger.awaitResult(operator.describeClusterAsync()).getShards().moves()).hasSize(1);
    larger.awaitResult(informed.producer.sendAsync(wide.buildMessage("first").key(key).build()));
    wide.sendBodies(key, List.of("second"));
    unblocks.forEach(Runnable::run);

    assertThat(wide.startConsumer().awaitBodies(2)).containsExactly("first", "second");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void controllerAcceptsChangesWhileTheSourceOfAMoveIsDown(boolean hasSourceHandedOver) {
    Scenario larger = new Scenario(3);
    larger.workload.getChecker().expectSplits();
    Outage outage = larger.beginMajorityOutage();
    ScriptedTopic wide = new ScriptedTopic(larger, NAME, 3);
    int groupId =
        larger.cluster.getControllerGroup().findLeader().orElseThrow().getConfig().groupId() == 0
            ? 1
            : 0;
    String movingKey = wide.listKeys().get(groupId);
    wide.sendBodies(movingKey, List.of("first"));
    RecordingConsumer consumer = wide.startConsumer();
    List<Machine> source = larger.cluster.getBrokerGroups().get(groupId).getMachines();
    List<Runnable> restarts = new ArrayList<>();
    larger.observeBrokers(
        (machine, broker) -> {
          if (restarts.isEmpty()
              && (hasSourceHandedOver
                  ? source.contains(machine) && !broker.getMetadata().getAppliedMoveIds().isEmpty()
                  : !broker.getMetadata().getShards().moves().isEmpty())) {
            source.forEach(member -> restarts.add(member.blockRestart()));
            larger.kernel.scheduleEvent(0, () -> source.forEach(Machine::killProcess));
          }
        });
    ScriptedClient informed = new ScriptedClient(larger);
    AdminClient operator = informed.client.newAdminClient();
    larger.awaitResult(operator.getGrowth().setGroupStatusAsync(groupId, GroupStatus.DRAINING));
    larger.runUntil("the source is down", () -> !restarts.isEmpty());

    larger.awaitResult(operator.createTopicAsync("created", 3, TopicSettings.NONE));
    String stayingKey = wide.listKeys().get(2);
    larger.awaitResult(
        informed.producer.sendAsync(Message.builder("created").key(stayingKey).build()));

    restarts.forEach(Runnable::run);
    larger.awaitRecovery();
    larger.runForMs(3000);
    larger.awaitResult(
        informed.producer.sendAsync(wide.buildMessage("second").key(movingKey).build()));
    wide.sendBodies(movingKey, List.of("third"));
    larger.runUntil("the last message has arrived", () -> consumer.getBodies().contains("third"));
    assertThat(consumer.getBodies().stream().distinct())
        .containsExactly("first", "second", "third");
    outage.close();
  }

  @Test
  void sendToTheTargetWaitsForAnUnansweredSendToTheSource() {
    topic.sendBodies(List.of("first"));
    Runnable unblock =
        new UndoList()
            .blockBothDirections(
                List.of(topic.sender.machine.getHost()),
                scenario.cluster.getBrokerGroups().get(sourceGroupId).getMachines().stream()
                    .map(Machine::getHost)
                    .toList());
    CompletableFuture<SendResult> unanswered = topic.startSend("second");

    moveTopic(GroupStatus.DRAINING);
    scenario.awaitResult(topic.sender.client.newAdminClient().describeClusterAsync());
    CompletableFuture<SendResult> later = topic.startSend("third");
    scenario.runForMs(200);
    unblock.run();

    scenario.awaitResult(CompletableFuture.allOf(unanswered, later));
    assertThat(topic.startConsumer().awaitBodies(3)).containsExactly("first", "second", "third");
  }

  @Test
  void rebalanceSeparatesTwoBusyOneQueueTopicsAndDescribesTheirLoad() {
    List<ScriptedTopic> busyTopics =
        Stream.of("first", "second", "third", "fourth", "fifth", "sixth", "seventh", "eighth")
            .map(name -> new ScriptedTopic(scenario, name, 1))
            .filter(other -> other.metadata.listGroupIds().contains(sourceGroupId))
            .limit(2)
            .toList();
    assertThat(busyTopics).hasSize(2);
    busyTopics.forEach(busy -> busy.sendBodies("hot", listBodies(0, 3000)));

    RebalancePlan plan = scenario.awaitResult(admin.getGrowth().planRebalanceAsync());
    TopicLoad load =
        scenario.awaitResult(
            admin
                .findReachableGroupsAsync()
                .thenCompose(
                    groups -> groups.describeLoadAsync(busyTopics.getFirst().metadata.name())));
    assertThat(scenario.awaitResult(admin.getGrowth().describeGrowthAsync()).movingGroupIds())
        .isEmpty();
    scenario.awaitResult(admin.getGrowth().startRebalanceAsync());
    scenario.runForMs(5000);

    assertThat(plan.groups()).allMatch(group -> group.plannedLoad() <= 1200);
    assertThat(load.hottestKeys()).extracting(TopicLoad.KeyRate::key).containsExactly("hot");
    assertThat(load.queues()).singleElement().matches(queue -> queue.messagesPerSecond() > 0);
    ClusterMetadata metadata = scenario.awaitResult(admin.describeClusterAsync());
    assertThat(
            busyTopics.stream()
                .flatMap(busy -> metadata.getTopic(busy.metadata.name()).listQueues().stream()))
        .extracting(QueueMetadata::groupId)
        .containsExactlyInAnyOrder(0, 1);
  }

  private void moveTopic(GroupStatus status) {
    scenario.awaitResult(admin.getGrowth().setGroupStatusAsync(sourceGroupId, status));
    scenario.runUntil(
        "the queue has moved",
        () ->
            scenario.cluster.allBrokersMatch(
                broker ->
                    broker.getMetadata().getTopic(NAME).queueRanges().getFirst().groupId()
                        != sourceGroupId));
  }

  private Transaction prepareTransaction(String body) {
    return scenario.awaitResult(
        topic
            .sender
            .newTransactionProducer(_ -> TransactionState.UNKNOWN)
            .prepareAsync(List.of(topic.buildMessage(body).build())));
  }

  private Consumer startConsumer(Function<PomeloClient, ConsumerBuilder> builder) {
    return scenario.awaitResult(
        builder
            .apply(new ScriptedClient(scenario).client)
            .topics(NAME)
            .retryBackoff(Duration.ofMillis(100), Duration.ofMillis(100))
            .startAsync(
                message -> {
                  if (failingBodies.contains(message.getBodyAsString())) {
                    throw new IOException("injected handler failure");
                  }
                  bodies.add(message.getBodyAsString());
                }));
  }

  /** Waits for {@code count} messages, and a further second so that one too many shows. */
  private List<String> awaitBodies(int count) {
    scenario.runUntil(count + " messages have arrived", () -> bodies.size() >= count);
    scenario.runForMs(1000);
    return bodies;
  }
}
