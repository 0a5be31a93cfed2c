package io.pomelo.simulation.scenario;

import static io.pomelo.simulation.scenario.SplitTopic.NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.DeadLetterAdmin.Resolution;
import io.pomelo.client.GrowthAdmin;
import io.pomelo.client.Message;
import io.pomelo.client.ResetPlan;
import io.pomelo.client.ResetTarget;
import io.pomelo.client.Transaction;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.metadata.GroupStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Resets and starts of a subscription whose keys continue from a sealed queue in a successor. */
class SplitResetScenarioTest {
  private final SplitTopic split = new SplitTopic(2);
  private final Scenario scenario = split.scenario;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replayWaitsForTheRunningCallInTheSuccessor(boolean isMove) {
    split.sendBodies("1");
    split.sealQueue(isMove);
    // A split is followed by a move to the other group, which would make the plan stale.
    split.awaitQueueInOtherGroup();
    split.sendBodies("2");
    split.createSubscription();
    ResetPlan plan = split.planReset(ResetTarget.toEarliest());

    assertThat(
            split.runDuringCall(3000, () -> split.admin.getConsumerGroups().applyResetAsync(plan)))
        .isCompleted();

    assertThat(split.handledBodies).containsExactly("1", "2", "1", "2");
  }

  @Test
  void resetChangesNothingIfACallDoesNotReturn() {
    split.sendBodies("1");
    split.raiseQueueCount(2);
    split.sendBodies("2", "3");
    split.createSubscription();
    ResetPlan plan = split.planReset(ResetTarget.toEarliest());

    CompletableFuture<Void> reset =
        split.runDuringCall(35_000, () -> split.admin.getConsumerGroups().applyResetAsync(plan));

    assertThatThrownBy(() -> scenario.awaitResult(reset)).hasMessageContaining("has not released");
    assertThat(split.handledBodies).containsExactly("1", "2", "3");
  }

  @Test
  void redeliveredOriginalWaitsForTheRunningCallInTheSuccessor() {
    split.createSubscription();
    String deadLetterId =
        split.addDeadLetter(scenario.awaitResult(split.topic.startSend("1")).getMessageId());
    split.raiseQueueCount(2);
    split.sendBodies("2");

    assertThat(
            split.runDuringCall(
                3000,
                () ->
                    split
                        .admin
                        .getDeadLetters()
                        .resolveDeadLettersAsync(
                            NAME, List.of(deadLetterId), Resolution.REDELIVER)))
        .isCompleted();

    assertThat(split.handledBodies).containsExactly("2", "1");
  }

  @Test
  void redeliveryChangesNothingIfACallDoesNotReturn() {
    split.createSubscription();
    String deadLetterId =
        split.addDeadLetter(scenario.awaitResult(split.topic.startSend("1")).getMessageId());
    split.raiseQueueCount(2);
    split.sendBodies("2");

    CompletableFuture<Void> redelivery =
        split.runDuringCall(
            45_000,
            () ->
                split
                    .admin
                    .getDeadLetters()
                    .resolveDeadLettersAsync(NAME, List.of(deadLetterId), Resolution.REDELIVER));

    assertThat(split.handledBodies).containsExactly("2");
    assertThatThrownBy(() -> scenario.awaitResult(redelivery))
        .hasMessageContaining("has not released");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void successorWaitsForTheRunningCallOfASkippedMessage(boolean isReset) {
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
  void forwardResetPassesAHungCallInTheSealedQueue() {
    split.createSubscription();
    split.sendBodies("2", "3");
    split.raiseQueueCount(2);
    split.sendBodies("4");
    ResetPlan plan = split.planReset(new ResetTarget.Offset(1)).selectQueues(Set.of(0));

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

    assertThat(split.handledBodies).hasSize(10).endsWith("2", "1");
  }

  @Test
  void successorWaitsAfterAResetOfOnlyItsPredecessor() {
    split.sendBodies("1");
    split.raiseQueueCount(2);
    split.startConsumer(ConsumerBuilder::ordered);
    assertThat(split.collectBodies()).containsExactly("1");

    split.failingBodies.add("1");
    split.applyReset(split.planReset(ResetTarget.toEarliest()).selectQueues(Set.of(0)));
    split.sendBodies("2");

    assertThat(split.collectBodies()).isEmpty();
    split.failingBodies.clear();
    assertThat(split.collectBodies()).containsExactly("1", "2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resetToTimeReplaysTheMessagesBehindALateCommit(boolean isMove) {
    split.createSubscription();
    Transaction transaction = sendBehindSealedTransaction(isMove);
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
    Transaction transaction = sendBehindSealedTransaction(true);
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
    Transaction transaction = sendBehindSealedTransaction(isMove);

    split.startConsumer(ConsumerBuilder::startAtLatest);

    assertThat(split.collectBodies()).isEmpty();
    assertKeyIsCompleteAfterCommit(transaction);
    // The final checks need every node, so the draining group must not be removed during them.
    scenario.awaitResult(
        split.admin.getGrowth().setGroupStatusAsync(split.sourceGroupId, GroupStatus.ACTIVE));
    scenario.checkPromises();
  }

  /** The start may precede or follow the commit, but must not fall between the two messages. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void subscriptionAtLatestBelowFormatVersion3LeavesNoGap(boolean isMove) {
    SplitTopic released =
        new SplitTopic(Scenario.startAtFormatVersion(FormatVersion.V2, isMove ? 2 : 1));
    Transaction transaction = released.prepareTransaction("created");
    released.sealQueue(isMove);
    released.sendBodies("paid");
    released.scenario.runForMs(3000);

    CompletableFuture<?> start =
        released
            .newConsumer()
            .topics(NAME)
            .startAtLatest()
            .startAsync(message -> released.handledBodies.add(message.getBodyAsString()));
    released.scenario.runForMs(500);
    released.scenario.awaitResult(transaction.commitAsync());
    released.scenario.awaitResult(start);
    released.sendBodies("shipped");

    assertThat(released.collectBodies())
        .isIn(List.of("shipped"), List.of("created", "paid", "shipped"));
  }

  /** The refused start must leave no subscription, whose start would lie between the messages. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusedStartBelowFormatVersion3LeavesNoGap(boolean isMove) {
    SplitTopic released =
        new SplitTopic(Scenario.startAtFormatVersion(FormatVersion.V2, isMove ? 2 : 1));
    Transaction transaction = released.prepareTransaction("created");
    released.sealQueue(isMove);
    released.sendBodies("paid");
    released.scenario.runForMs(3000);

    assertThatThrownBy(() -> released.startConsumer(ConsumerBuilder::startAtLatest))
        .hasMessageContaining("finish the upgrade");
    released.scenario.runForMs(5000);
    released.scenario.awaitResult(transaction.commitAsync());
    released.startConsumer(ConsumerBuilder::startAtLatest);
    released.sendBodies("shipped");

    assertThat(released.collectBodies()).containsExactly("shipped");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyANewSubscriptionBelowFormatVersion3WaitsForATransaction(boolean isMove) {
    SplitTopic released =
        new SplitTopic(Scenario.startAtFormatVersion(FormatVersion.V2, isMove ? 2 : 1));
    released.prepareTransaction("created");
    released.sealQueue(isMove);

    assertThatThrownBy(() -> released.startConsumer(ConsumerBuilder::startAtLatest))
        .hasMessageContaining("finish the upgrade");

    released.createSubscription();
    released.startConsumer(ConsumerBuilder::startAtLatest);
  }

  @Test
  void subscriptionAtLatestKeepsAKeyThatWasHandledDuringAnOutageOfItsSuccessor() {
    Transaction transaction = sendBehindSealedTransaction(true);
    var _ = scenario.beginMajorityOutage();
    List<Runnable> restarts =
        scenario.cluster.getBrokerGroups().get(1 - split.sourceGroupId).getMachines().stream()
            .map(Scenario::stopNode)
            .toList();
    var _ =
        split
            .topic
            .sender
            .client
            .newConsumer(NAME)
            .topics(NAME)
            .startAtLatest()
            .startAsync(message -> split.handledBodies.add(message.getBodyAsString()));
    scenario.runForMs(8000);
    scenario.awaitResult(transaction.commitAsync());
    scenario.runForMs(3000);

    restarts.forEach(Runnable::run);
    scenario.awaitRecovery();
    split.sendBodies("shipped");

    scenario.runUntil("the last message is handled", () -> split.handledBodies.contains("shipped"));
    assertThat(split.handledBodies).containsExactly("created", "paid", "shipped");
  }

  /** Beyond the limit of ranges, the second generation delivers the other key too. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void subscriptionAtLatestLeavesNoGapInAThirdGeneration(boolean isMove) {
    Transaction transaction = split.prepareTransaction("created");
    split.sealQueue(true);
    List<Message> messages = new ArrayList<>();
    for (int index = 0; index < QueueProgress.MAX_RANGE_COUNT + 10; index++) {
      messages.add(split.topic.buildMessage("waiting").build());
      messages.add(split.topic.buildMessage("1").key("other").build());
    }
    split.topic.sendMessages(messages);
    if (isMove) {
      GrowthAdmin growth = split.admin.getGrowth();
      scenario.awaitResult(growth.setGroupStatusAsync(split.sourceGroupId, GroupStatus.ACTIVE));
      scenario.awaitResult(
          growth.setGroupStatusAsync(1 - split.sourceGroupId, GroupStatus.DRAINING_BY_RETENTION));
      scenario.runForMs(5000);
    } else {
      split.raiseQueueCount(2);
    }
    split.topic.sendBodies("other", List.of("2"));
    scenario.runForMs(3000);

    split.startConsumer(ConsumerBuilder::startAtLatest);
    split.topic.sendBodies("other", List.of("3"));

    scenario.runForMs(3000);
    scenario.awaitResult(transaction.commitAsync());

    scenario.runUntil("the last message is handled", () -> split.handledBodies.contains("3"));
    assertThat(split.handledBodies.stream().distinct()).containsSubsequence("1", "2", "3");
  }

  @Test
  void readerAtLatestReceivesTheMessagesBehindATransaction() {
    Transaction transaction = sendBehindSealedTransaction(false);

    split.startHandler(split.topic.sender.client.newReader().topics(NAME).startAtLatest());

    assertThat(split.collectBodies()).isEmpty();
    assertKeyIsCompleteAfterCommit(transaction);
  }

  @Test
  void readerAtLatestKeepsAKeyThatWasHandledDuringAnOutageOfItsSuccessor() {
    Transaction transaction = sendBehindSealedTransaction(true);
    var _ = scenario.beginMajorityOutage();
    List<Runnable> restarts =
        scenario.cluster.getBrokerGroups().get(1 - split.sourceGroupId).getMachines().stream()
            .map(Scenario::stopNode)
            .toList();
    split.startHandler(split.topic.sender.client.newReader().topics(NAME).startAtLatest());
    scenario.awaitResult(transaction.commitAsync());
    assertThat(split.collectBodies()).containsExactly("created");

    restarts.forEach(Runnable::run);
    scenario.awaitRecovery();
    split.sendBodies("shipped");

    assertThat(split.collectBodies()).containsExactly("created", "paid", "shipped");
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 17_000})
  void resetToOffsetLeavesNoGapBetweenGenerations(int sealedCount) {
    split.createSubscription();
    split.topic.sendBodies(ScriptedTopic.listBodies(0, sealedCount));
    split.raiseQueueCount(2);
    split.topic.sendBodies(ScriptedTopic.listBodies(sealedCount, sealedCount + 10));
    split.raiseQueueCount(3);
    split.topic.sendBodies(ScriptedTopic.listBodies(sealedCount + 10, sealedCount + 20));

    split.applyReset(split.planReset(new ResetTarget.Offset(5)));

    split.startConsumer(ConsumerBuilder::ordered);
    assertThat(split.collectBodies().size()).isEqualTo(sealedCount + 15);
    assertThat(split.handledBodies).isEqualTo(ScriptedTopic.listBodies(5, sealedCount + 20));
  }

  /** Leaves "paid" in the successor, between two messages of other keys. */
  private Transaction sendBehindSealedTransaction(boolean isMove) {
    Transaction transaction = split.prepareTransaction("created");
    split.sealQueue(isMove);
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
