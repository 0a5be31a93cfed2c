package io.pomelo.simulation.scenario;

import static io.pomelo.simulation.scenario.SplitTopic.NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.bench.checker.Outage;
import io.pomelo.broker.core.BrokerOptions;
import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.DeadLetterAdmin.Resolution;
import io.pomelo.client.MessageQuery;
import io.pomelo.client.ResetTarget;
import io.pomelo.client.TopicSettings;
import io.pomelo.client.Transaction;
import io.pomelo.protocol.metadata.BacklogPolicy;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.simulation.cluster.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A topic's limits must not delete a message that its consumers had no chance to handle. */
class DropPolicyScenarioTest {
  private static final TopicSettings DROP =
      TopicSettings.NONE.withBacklogPolicy(BacklogPolicy.DROP);
  private static final String LARGE_BODY = "x".repeat(64 << 10);

  private final Scenario scenario =
      new Scenario(2, new BrokerOptions(64 << 20, 48 << 20), Scenario.REPLICA_OPTIONS);
  private final SplitTopic split = new SplitTopic(scenario);

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void ageOfAMessageThatWaitsAcrossASplitOrMoveCountsFromTheDecision(
      boolean isMove, boolean hasSubscription) {
    alterTopic((hasSubscription ? DROP : TopicSettings.NONE).withRetention(Duration.ofSeconds(20)));
    if (hasSubscription) {
      split.createSubscription();
    }
    Transaction transaction = sendBehindTransaction(isMove);
    scenario.runForMs(40_000);
    scenario.awaitResult(transaction.commitAsync());
    scenario.runForMs(10_000);

    split.startConsumer(ConsumerBuilder::ordered);
    assertThat(split.collectBodies()).containsExactly("created", "paid");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ageOfAnAcknowledgedMessageThatWaitedCountsFromTheDecision(boolean isMove) {
    alterTopic(TopicSettings.NONE.withRetention(Duration.ofSeconds(30)));
    split.startConsumer(ConsumerBuilder::ordered);
    Transaction transaction = sendBehindTransaction(isMove);
    scenario.runForMs(40_000);
    scenario.awaitResult(transaction.commitAsync());
    split.sendBodies("shipped");
    scenario.runForMs(15_000);

    split.applyReset(split.planReset(ResetTarget.toEarliest()));

    assertThat(split.collectBodies()).containsExactly("created", "paid", "shipped");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replayOfARetainedQueueHasNoGap(boolean isMove) {
    alterTopic(TopicSettings.NONE.withRetention(Duration.ofSeconds(10)));

    assertThat(replayRetainedQueue(isMove, /* fillerCount= */ 0))
        .containsExactly("created", "paid", "shipped");
  }

  @Test
  void replayOfARetainedQueueHasNoGapAtTheSizeLimit() {
    alterTopic(TopicSettings.NONE.withRetentionBytes(256 << 10));

    assertThat(replayRetainedQueue(/* isMove= */ true, /* fillerCount= */ 32))
        .as("replayed bodies")
        .doesNotContainSequence("created", "shipped");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pendingTimerRetainsNoMessageAfterASplitOrMove(boolean isMove) {
    alterTopic(TopicSettings.NONE.withRetention(Duration.ofSeconds(10)));
    split.startConsumer(ConsumerBuilder::ordered);
    split.topic.sendMessages(
        List.of(split.topic.buildMessage("timer").delay(Duration.ofHours(1)).build()));
    split.sendBodies("created");
    split.splitOrMove(isMove);
    split.sendBodies("paid");
    split.raiseQueueCount(4);
    split.sendBodies("shipped");
    scenario.runForMs(40_000);
    split.sendBodies("delivered");

    split.applyReset(split.planReset(ResetTarget.toEarliest()));

    assertThat(split.collectBodies()).containsExactly("delivered");
  }

  @Test
  void openTransactionOfAnotherTopicRetainsNoMessage() {
    ScriptedTopic otherTopic = new ScriptedTopic(scenario, "other", 2);
    split.prepareMessages(List.of(otherTopic.buildMessage("open").build()));
    scenario.awaitResult(split.admin.getGrowth().raiseQueueCountAsync("other", 8));

    pendingTimerRetainsNoMessageAfterASplitOrMove(/* isMove= */ false);
  }

  @Test
  void messagesOfManySplitsExpireTogether() {
    alterTopic(TopicSettings.NONE.withRetention(Duration.ofSeconds(10)));
    split.startConsumer(ConsumerBuilder::ordered);
    for (int queueCount = 2; queueCount < 32; queueCount++) {
      split.sendBodies("old");
      split.raiseQueueCount(queueCount);
    }
    scenario.runForMs(40_000);
    split.sendBodies("recent");

    split.applyReset(split.planReset(ResetTarget.toEarliest()));

    assertThat(split.collectBodies()).containsExactly("recent");
  }

  /** Another key's unacknowledged message retains the queue. */
  private List<String> replayRetainedQueue(boolean isMove, int fillerCount) {
    split.failingBodies.add("failing");
    split.startConsumer(ConsumerBuilder::ordered);
    split.topic.sendBodies(SplitTopic.findKeyNear("order"), List.of("failing"));
    split.sendBodies("created");
    split.splitOrMove(isMove);
    split.sendBodies("paid");
    for (int count = 0; count < fillerCount; count++) {
      split.sendBodies(LARGE_BODY);
    }
    scenario.runForMs(30_000);
    split.sendBodies("shipped");
    assertThat(collectSmallBodies()).containsExactly("created", "paid", "shipped");
    split.applyReset(split.planReset(ResetTarget.toEarliest()));
    return collectSmallBodies();
  }

  private List<String> collectSmallBodies() {
    return split.collectBodies().stream().filter(body -> !body.equals(LARGE_BODY)).toList();
  }

  @Test
  void restartAfterTheDecisionExpiresNoReleasedMessage() {
    alterTopic(TopicSettings.NONE.withRetention(Duration.ofSeconds(30)));
    Transaction transaction = sendBehindTransaction(/* isMove= */ true);
    scenario.runForMs(40_000);
    scenario.awaitResult(transaction.commitAsync());
    split.shutDownSource();
    try (Outage _ = scenario.beginMajorityOutage()) {
      scenario.cluster.getMachines().forEach(Machine::killProcess);
      scenario.awaitRecovery();
    }
    scenario.runForMs(12_000);

    split.startConsumer(ConsumerBuilder::ordered);
    assertThat(split.collectBodies()).containsExactly("created", "paid");
  }

  @Test
  void pendingTimersOfAnotherTopicDoNotMakeADropTopicRefuse() {
    alterTopic(DROP);
    split.createSubscription();
    // With a queue in each group, half of its messages reach the group of the other topic.
    ScriptedTopic timers = new ScriptedTopic(scenario, "reminders", 2);
    for (int count = 0; count < 200; count++) {
      timers.sendMessages(
          timers.listKeys().stream()
              .map(
                  key ->
                      timers.buildMessage(LARGE_BODY).key(key).delay(Duration.ofHours(1)).build())
              .toList());
      scenario.runForMs(40);
    }
    scenario.runForMs(15_000);

    assertThatCode(() -> sendLargeBodies(500)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @EnumSource(BacklogPolicy.class)
  void redeliveryOverlapsNoCallOfItsKey(BacklogPolicy policy) {
    alterTopic(TopicSettings.NONE.withBacklogPolicy(policy));

    assertThat(redeliverDuringCall()).containsExactly("2", "1", "2");
  }

  @Test
  void redeliveredCopyOverlapsNoCallOfItsKey() {
    alterTopic(TopicSettings.NONE.withRetention(Duration.ofSeconds(1)));

    assertThat(redeliverDuringCall()).as("end of the calls").containsExactly("2", "1");
  }

  @Test
  void laterMessageWaitsForTheCallOfARedeliveredCopy() {
    assertThat(listKeysThatOverlapACopy(1)).isEmpty();
  }

  @Test
  void redeliveredCopyOverlapsNoCallOfAnotherMember() {
    assertThat(listKeysThatOverlapACopy(2)).as("keys with overlapping calls").isEmpty();
  }

  @Test
  void redeliveryToAStoppedGroupWithARetryTopicOverlapsNoCallOfAnotherMember() {
    checkRedeliveryToAStoppedGroup(TopicSettings.NONE);
  }

  @Test
  void redeliveryToAStoppedGroupInADropTopicOverlapsNoCallOfAnotherMember() {
    checkRedeliveryToAStoppedGroup(DROP);
  }

  @Test
  void unorderedRedeliveryToAStoppedGroupInADropTopicUsesTheRetryTopic() {
    alterTopic(DROP);
    scenario.awaitResult(split.admin.createTopicAsync("%RETRY%" + NAME, 1, TopicSettings.NONE));
    split.createSubscription();
    String deadLetterId =
        split.addDeadLetter(scenario.awaitResult(split.topic.startSend("1")).getMessageId());

    scenario.awaitResult(startRedelivery(deadLetterId, Resolution.REDELIVER_UNORDERED));

    split.startConsumer(ConsumerBuilder::unordered);
    assertThat(split.collectBodies()).containsExactly("1");
  }

  /** Like one of release 0.3, the member never declares that it obeys key leases. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expiredOriginalIsRedeliveredToAnOutdatedMemberOnlyIfUnordered(boolean isRunning) {
    alterTopic(TopicSettings.NONE.withRetention(Duration.ofSeconds(1)));
    TopicMetadata retryTopic =
        scenario.awaitResult(split.admin.createTopicAsync("%RETRY%" + NAME, 1, TopicSettings.NONE));
    split.createSubscription();
    String deadLetterId =
        split.addDeadLetter(scenario.awaitResult(split.topic.startSend("1")).getMessageId());
    scenario.runForMs(10_000);
    for (TopicMetadata topic : List.of(split.topic.metadata, retryTopic)) {
      split.joinAsOutdatedMember(topic);
    }
    scenario.runForMs(isRunning ? 0 : 5000);

    assertRedeliveryIsRefused(deadLetterId, "--unordered");

    scenario.awaitResult(startRedelivery(deadLetterId, Resolution.REDELIVER_UNORDERED));
    scenario.runForMs(5000);
    split.startConsumer(ConsumerBuilder::unordered);
    assertThat(split.collectBodies()).containsExactly("1");
  }

  private void assertRedeliveryIsRefused(String deadLetterId, String cause) {
    assertThatThrownBy(() -> redeliverDeadLetter(deadLetterId))
        .hasMessageContainingAll(cause, "still listed");
    assertThat(
            scenario.awaitResult(
                split.admin.getDeadLetters().listDeadLettersAsync(NAME, MessageQuery.ALL, 100)))
        .anyMatch(deadLetter -> deadLetter.copy().messageId().equals(deadLetterId));
  }

  private void checkRedeliveryToAStoppedGroup(TopicSettings settings) {
    scenario.awaitResult(split.admin.createTopicAsync("%RETRY%" + NAME, 1, TopicSettings.NONE));
    // Whichever member owns the retry queue, the other owns some of the keys.
    ScriptedTopic topic = new ScriptedTopic(scenario, "stopped", 4);
    if (!settings.equals(TopicSettings.NONE)) {
      scenario.awaitResult(split.admin.alterTopicAsync("stopped", settings));
    }
    var firstMember = split.startHandler(split.newConsumer().topics("stopped"));
    scenario.runForMs(12_000);
    scenario.awaitResult(firstMember.closeAsync());
    List<String> keys = ScriptedTopic.listBodies(0, 16);
    List<String> refusedIds = new ArrayList<>();
    for (String key : keys) {
      String messageId =
          topic
              .sendMessages(List.of(topic.buildMessage("letter").key(key).build()))
              .getFirst()
              .getMessageId();
      String deadLetterId = split.addDeadLetter(messageId);
      if (settings.equals(DROP)) {
        assertRedeliveryIsRefused(deadLetterId, "backlog-policy drop");
        refusedIds.add(deadLetterId);
      } else {
        redeliverDeadLetter(deadLetterId);
      }
    }
    Set<String> runningKeys = new HashSet<>();
    List<String> overlappingKeys = new ArrayList<>();
    AtomicBoolean areQueuesShared = new AtomicBoolean();

    for (int member = 0; member < 2; member++) {
      var _ =
          split
              .newConsumer()
              .topics("stopped")
              .startAsync(
                  message -> {
                    if (!areQueuesShared.get()) {
                      throw new IllegalStateException("the other member may have no queue yet");
                    }
                    if (!runningKeys.add(message.getKey())) {
                      overlappingKeys.add(message.getKey());
                    }
                    if (message.getBodyAsString().equals("letter")) {
                      var _ =
                          topic.sender.producer.sendAsync(
                              topic.buildMessage("later").key(message.getKey()).build());
                      scenario.runForMs(200);
                    }
                    runningKeys.remove(message.getKey());
                    split.handledBodies.add(message.getBodyAsString());
                  });
    }
    scenario.runForMs(2000);
    areQueuesShared.set(true);
    refusedIds.forEach(this::redeliverDeadLetter);
    scenario.runForMs(20_000);

    assertThat(split.handledBodies).hasSize(2 * keys.size());
    assertThat(overlappingKeys).as("keys with overlapping calls").isEmpty();
  }

  @Test
  void successorDropsBySizeOnlyAfterTheDecision() {
    alterTopic(DROP.withRetentionBytes(1 << 20));
    var consumer = split.startConsumer(ConsumerBuilder::ordered);
    Transaction transaction = sendBehindTransaction(/* isMove= */ true);
    sendLargeBodies(48);
    scenario.runForMs(10_000);
    scenario.awaitResult(transaction.commitAsync());
    assertThat(split.collectBodies()).startsWith("created", "paid");

    scenario.awaitResult(consumer.closeAsync());
    split.handledBodies.clear();
    split.sendBodies("dropped");
    sendLargeBodies(48);
    scenario.runForMs(45_000);
    split.startConsumer(ConsumerBuilder::ordered);
    assertThat(split.collectBodies()).isNotEmpty().doesNotContain("dropped");
  }

  @Test
  void successorThatCannotDropRefusesSendsBeforeTheDiskIsFull() {
    alterTopic(DROP);
    split.startConsumer(ConsumerBuilder::ordered);
    Transaction transaction = sendBehindTransaction(/* isMove= */ true);

    assertThatThrownBy(() -> sendLargeBodies(768)).hasMessageContaining("backlog-quota");
    scenario.awaitResult(transaction.commitAsync());
    assertThat(split.collectBodies()).startsWith("created", "paid");
  }

  @Test
  void redeliveryKeepsItsLetterUntilAConsumerRuns() {
    alterTopic(DROP.withBacklogQuotaBytes(2 << 20));
    split.createSubscription();
    String deadLetterId =
        split.addDeadLetter(scenario.awaitResult(split.topic.startSend("invalid")).getMessageId());
    var consumer = split.startConsumer(ConsumerBuilder::ordered);
    sendLargeBodies(48);
    assertThat(split.collectBodies()).hasSize(48);
    scenario.awaitResult(consumer.closeAsync());
    split.handledBodies.clear();

    assertThatThrownBy(() -> redeliverDeadLetter(deadLetterId))
        .hasMessageContaining("still listed");
    assertThat(
            scenario.awaitResult(
                split.admin.getDeadLetters().listDeadLettersAsync(NAME, MessageQuery.ALL, 10)))
        .hasSize(1);
    split.startConsumer(ConsumerBuilder::ordered);
    redeliverDeadLetter(deadLetterId);
    assertThat(split.collectBodies()).containsExactly("invalid");
  }

  /** Redelivers "1" inside the call for "2", and returns the bodies in the order of their ends. */
  private List<String> redeliverDuringCall() {
    split.createSubscription();
    String deadLetterId =
        split.addDeadLetter(scenario.awaitResult(split.topic.startSend("1")).getMessageId());
    scenario.runForMs(10_000);
    alterTopic(TopicSettings.NONE.withRetention(Duration.ofDays(1)));
    split.sendBodies("2");
    scenario.awaitResult(split.runDuringCall(14_000, () -> startRedelivery(deadLetterId)));
    return split.collectBodies();
  }

  /**
   * For each of 16 keys, sends a message during the call of a copy, which the SQL filter requires.
   */
  private List<String> listKeysThatOverlapACopy(int memberCount) {
    ScriptedTopic topic = new ScriptedTopic(scenario, "filtered", 1);
    scenario.awaitResult(split.startHandler(split.newConsumer().topics("filtered")).closeAsync());
    List<String> deadLetterIds =
        topic
            .sendMessages(
                ScriptedTopic.listBodies(0, 16).stream()
                    .map(key -> topic.buildMessage("letter").key(key).build())
                    .toList())
            .stream()
            .map(result -> split.addDeadLetter(result.getMessageId()))
            .toList();
    Set<String> runningKeys = new HashSet<>();
    List<String> overlappingKeys = new ArrayList<>();
    for (int member = 0; member < memberCount; member++) {
      var _ =
          split
              .newConsumer()
              .filteredTopic("filtered", "TAGS = 'new'")
              .startAsync(
                  message -> {
                    if (!runningKeys.add(message.getKey())) {
                      overlappingKeys.add(message.getKey());
                    }
                    if (message.getBodyAsString().equals("letter")) {
                      var _ =
                          topic.sender.producer.sendAsync(
                              topic.buildMessage("later").key(message.getKey()).tag("new").build());
                      scenario.runForMs(200);
                    }
                    runningKeys.remove(message.getKey());
                    split.handledBodies.add(message.getBodyAsString());
                  });
    }
    scenario.runForMs(2000);
    for (String deadLetterId : deadLetterIds) {
      var _ = startRedelivery(deadLetterId);
      // The members find the new retry topic within 10 s.
      scenario.runForMs(split.handledBodies.isEmpty() ? 12_000 : 500);
    }
    assertThat(split.handledBodies).hasSize(2 * deadLetterIds.size());
    return overlappingKeys;
  }

  private void redeliverDeadLetter(String deadLetterId) {
    scenario.awaitResult(startRedelivery(deadLetterId));
  }

  private CompletableFuture<Void> startRedelivery(String deadLetterId) {
    return startRedelivery(deadLetterId, Resolution.REDELIVER);
  }

  private CompletableFuture<Void> startRedelivery(String deadLetterId, Resolution resolution) {
    return split
        .admin
        .getDeadLetters()
        .resolveDeadLettersAsync(NAME, List.of(deadLetterId), resolution);
  }

  private Transaction sendBehindTransaction(boolean isMove) {
    Transaction transaction = split.prepareTransaction("created");
    split.splitOrMove(isMove);
    split.sendBodies("paid");
    return transaction;
  }

  private void sendLargeBodies(int count) {
    for (String body : Collections.nCopies(count, LARGE_BODY)) {
      split.sendBodies(body);
      scenario.runForMs(40);
    }
  }

  private void alterTopic(TopicSettings settings) {
    scenario.awaitResult(split.admin.alterTopicAsync(NAME, settings));
  }
}
