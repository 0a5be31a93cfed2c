package io.pomelo.simulation.scenario;

import static io.pomelo.simulation.scenario.SplitTopic.NAME;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.DeadLetterAdmin.Resolution;
import io.pomelo.client.Message;
import io.pomelo.client.ResetPlan;
import io.pomelo.client.ResetTarget;
import io.pomelo.client.Transaction;
import io.pomelo.protocol.consumer.QueueProgress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Resets and starts of a subscription whose queue has been split or moved. */
class SplitResetScenarioTest {
  private final SplitTopic split = new SplitTopic(2);
  private final Scenario scenario = split.scenario;

  @ParameterizedTest
  @CsvSource({"false, 3000", "true, 3000", "false, 35000"})
  void replayWaitsForTheRunningCall(boolean isMove, long callMs) {
    split.createSubscription();
    split.sendBodies("1");
    split.splitOrMove(isMove);
    split.sendBodies("2");
    ResetPlan plan = split.planReset(ResetTarget.toEarliest());

    assertThat(
            split.runDuringCall(
                callMs, () -> split.admin.getConsumerGroups().applyResetAsync(plan)))
        .isCompleted();

    assertThat(split.handledBodies).containsExactly("1", "2", "1", "2");
  }

  /** A redelivery restarts the queue from its committed progress, which lacks the running call. */
  @ParameterizedTest
  @ValueSource(longs = {3000, 45_000})
  void redeliveredOriginalWaitsForTheRunningCall(long callMs) {
    split.createSubscription();
    String deadLetterId =
        split.addDeadLetter(scenario.awaitResult(split.topic.startSend("1")).getMessageId());
    split.raiseQueueCount(2);
    split.sendBodies("2");

    assertThat(
            split.runDuringCall(
                callMs,
                () ->
                    split
                        .admin
                        .getDeadLetters()
                        .resolveDeadLettersAsync(
                            NAME, List.of(deadLetterId), Resolution.REDELIVER)))
        .isCompleted();

    assertThat(split.handledBodies).containsExactly("2", "1", "2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keyWaitsForTheRunningCallOfASkippedMessage(boolean isReset) {
    split.createSubscription();
    String messageId = scenario.awaitResult(split.topic.startSend("2")).getMessageId();
    split.raiseQueueCount(2);
    ResetPlan plan = split.planReset(ResetTarget.toLatest());
    split.sendBodies("3");

    assertThat(
            split.runDuringCall(
                4000,
                () ->
                    isReset
                        ? split.admin.getConsumerGroups().applyResetAsync(plan)
                        : split
                            .admin
                            .getDeadLetters()
                            .addDeadLetterAsync(NAME, messageId)
                            .thenAccept(_ -> {})))
        .isCompleted();

    assertThat(split.handledBodies).containsExactly("2", "3");
  }

  @Test
  void forwardResetPassesAHungCall() {
    split.createSubscription();
    split.sendBodies("2", "3");
    split.raiseQueueCount(2);
    split.sendBodies("4");
    ResetPlan plan =
        split
            .planReset(new ResetTarget.Offset(1))
            .selectQueues(Set.of(split.findQueueIndex("order")));

    assertThat(
            split.runDuringCall(
                10_000, () -> split.admin.getConsumerGroups().applyResetAsync(plan)))
        .isCompleted();

    // The simulated call ignores its interrupt.
    assertThat(split.handledBodies).containsExactly("3", "4", "2");
  }

  @Test
  void redeliveryBehindAHungCallDelaysNoTimerOfAnotherKey() {
    split.createSubscription();
    String deadLetterId =
        split.addDeadLetter(scenario.awaitResult(split.topic.startSend("1")).getMessageId());
    split.raiseQueueCount(4);
    split.sendBodies("2");
    split.topic.sendMessages(
        IntStream.range(0, 8)
            .mapToObj(
                index ->
                    split
                        .topic
                        .buildMessage("timer")
                        .key("timer-" + index)
                        .delay(Duration.ofSeconds(1))
                        .build())
            .toList());

    assertThat(
            split.runDuringCall(
                5000,
                () ->
                    split
                        .admin
                        .getDeadLetters()
                        .resolveDeadLettersAsync(
                            NAME, List.of(deadLetterId), Resolution.REDELIVER)))
        .isCompleted();

    assertThat(split.handledBodies).hasSize(11).endsWith("2", "1", "2");
  }

  @Test
  void resetOfOneChildReplaysItsInheritedMessages() {
    split.sendBodies("1");
    split.raiseQueueCount(2);
    split.startConsumer(ConsumerBuilder::ordered);
    assertThat(split.collectBodies()).containsExactly("1");

    split.failingBodies.add("1");
    split.applyReset(
        split
            .planReset(ResetTarget.toEarliest())
            .selectQueues(Set.of(split.findQueueIndex("order"))));
    split.sendBodies("2");

    assertThat(split.collectBodies()).isEmpty();
    split.failingBodies.clear();
    assertThat(split.collectBodies()).containsExactly("1", "2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resetToTimeReplaysTheMessagesBehindALateCommit(boolean isMove) {
    split.createSubscription();
    Transaction transaction = sendBehindTransaction(isMove);
    long commitMs = scenario.kernel.getWallTimeMs();
    scenario.awaitResult(transaction.commitAsync());
    split.sendBodies("shipped");

    split.applyReset(split.planReset(new ResetTarget.Time(commitMs)));

    split.startConsumer(ConsumerBuilder::ordered);
    assertThat(split.collectBodies()).containsExactly("created", "paid", "shipped");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resetToLatestKeepsTheMessagesBehindATransaction(boolean commitsAfterPlanning) {
    split.createSubscription();
    Transaction transaction = sendBehindTransaction(true);
    ResetPlan plan = split.planReset(ResetTarget.toLatest());
    if (commitsAfterPlanning) {
      scenario.awaitResult(transaction.commitAsync());
    }

    split.applyReset(plan);

    split.startConsumer(ConsumerBuilder::ordered);
    assertKeyIsCompleteAfterCommit(transaction);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void subscriptionAtLatestKeepsTheMessagesBehindATransaction(boolean isMove) {
    Transaction transaction = sendBehindTransaction(isMove);

    split.startConsumer(ConsumerBuilder::startAtLatest);

    assertThat(split.collectBodies()).isEmpty();
    assertKeyIsCompleteAfterCommit(transaction);

    if (isMove) {
      split.shutDownSource();
    }
    scenario.checkPromises();
  }

  /** More messages wait, between those of another key, than a queue has acknowledged ranges. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void subscriptionAtLatestKeepsExactlyTheWaitingMessages(boolean isMove) {
    Transaction transaction = split.prepareTransaction("created");
    split.splitOrMove(isMove);
    List<Message> messages = new ArrayList<>();
    for (int index = 0; index < QueueProgress.MAX_RANGE_COUNT + 10; index++) {
      messages.add(split.topic.buildMessage("waiting").build());
      messages.add(split.topic.buildMessage("1").key("other").build());
    }
    split.topic.sendMessages(messages);
    split.raiseQueueCount(3);
    split.topic.sendBodies("other", List.of("2"));
    scenario.runForMs(3000);

    split.startConsumer(ConsumerBuilder::startAtLatest);
    split.topic.sendBodies("other", List.of("3"));
    assertThat(split.collectBodies()).containsExactly("3");
    scenario.awaitResult(transaction.commitAsync());

    assertThat(split.collectBodies()).startsWith("3", "created").hasSize(2 + messages.size() / 2);
  }

  @Test
  void readerAtLatestReceivesTheMessagesBehindATransaction() {
    Transaction transaction = sendBehindTransaction(false);

    split.startHandler(split.topic.sender.client.newReader().topics(NAME).startAtLatest());

    assertThat(split.collectBodies()).isEmpty();
    assertKeyIsCompleteAfterCommit(transaction);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startAtLatestKeepsAKeyThatIsCommittedDuringAnOutageOfItsNewGroup(boolean isReader) {
    Transaction transaction = sendBehindTransaction(true);
    split.shutDownSource();
    var client = split.topic.sender.client;
    split.startHandler(
        (isReader ? client.newReader() : client.newConsumer(NAME)).topics(NAME).startAtLatest());
    assertThat(split.collectBodies()).isEmpty();
    var _ = scenario.beginMajorityOutage();
    List<Runnable> restarts =
        scenario.cluster.getBrokerGroups().get(1 - split.sourceGroupId).getMachines().stream()
            .map(Scenario::stopNode)
            .toList();
    // This call can reach its request timeout, so it is repeated after the outage.
    var _ = transaction.commitAsync();
    scenario.runForMs(3000);

    restarts.forEach(Runnable::run);
    scenario.awaitRecovery();
    scenario.awaitResult(transaction.commitAsync());
    split.sendBodies("shipped");

    scenario.runUntil("the last message is handled", () -> split.handledBodies.contains("shipped"));
    assertThat(split.handledBodies).containsExactly("created", "paid", "shipped");
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 17_000})
  void resetToOffsetLeavesNoGapAcrossSplits(int inheritedCount) {
    split.createSubscription();
    split.topic.sendBodies(ScriptedTopic.listBodies(0, inheritedCount));
    split.raiseQueueCount(2);
    split.topic.sendBodies(ScriptedTopic.listBodies(inheritedCount, inheritedCount + 10));
    split.raiseQueueCount(3);
    split.topic.sendBodies(ScriptedTopic.listBodies(inheritedCount + 10, inheritedCount + 20));

    split.applyReset(split.planReset(new ResetTarget.Offset(5)));

    split.startConsumer(ConsumerBuilder::ordered);
    assertThat(split.collectBodies().size()).isEqualTo(inheritedCount + 15);
    assertThat(split.handledBodies).isEqualTo(ScriptedTopic.listBodies(5, inheritedCount + 20));
  }

  /** Sends "paid" after the split or move, between two messages of other keys. */
  private Transaction sendBehindTransaction(boolean isMove) {
    Transaction transaction = split.prepareTransaction("created");
    split.splitOrMove(isMove);
    split.topic.sendBodies("first", List.of("skipped"));
    split.sendBodies("paid");
    split.topic.sendBodies("last", List.of("skipped"));
    scenario.runForMs(3000);
    return transaction;
  }

  private void assertKeyIsCompleteAfterCommit(Transaction transaction) {
    scenario.awaitResult(transaction.commitAsync());
    split.sendBodies("shipped");
    assertThat(split.collectBodies()).containsExactly("created", "paid", "shipped");
  }
}
