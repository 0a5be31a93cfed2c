package io.pomelo.simulation.scenario;

import static io.pomelo.simulation.scenario.SplitTopic.NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.broker.core.BrokerOptions;
import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.DeadLetterAdmin.Resolution;
import io.pomelo.client.MessageQuery;
import io.pomelo.client.TopicSettings;
import io.pomelo.client.Transaction;
import io.pomelo.protocol.metadata.BacklogPolicy;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
  void ageOfAMessageThatWaitsAcrossASealCountsFromTheDecision(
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
  void redeliveryKeepsItsLetterUntilAConsumerCanReadACopy() {
    alterTopic(DROP.withBacklogQuotaBytes(2 << 20));
    split.createSubscription();
    String letterId =
        split.addDeadLetter(scenario.awaitResult(split.topic.startSend("invalid")).getMessageId());
    var consumer = split.startConsumer(ConsumerBuilder::ordered);
    sendLargeBodies(48);
    assertThat(split.collectBodies()).hasSize(48);
    scenario.awaitResult(consumer.closeAsync());
    split.handledBodies.clear();

    assertThatThrownBy(() -> redeliverLetter(letterId)).hasMessageContaining("still listed");
    assertThat(
            scenario.awaitResult(
                split.admin.getDeadLetters().listDeadLettersAsync(NAME, MessageQuery.ALL, 10)))
        .hasSize(1);
    split.startConsumer(ConsumerBuilder::ordered);
    redeliverLetter(letterId);
    assertThat(split.collectBodies()).containsExactly("invalid");
  }

  private void redeliverLetter(String letterId) {
    scenario.awaitResult(
        split
            .admin
            .getDeadLetters()
            .resolveDeadLettersAsync(NAME, List.of(letterId), Resolution.REDELIVER));
  }

  private Transaction sendBehindTransaction(boolean isMove) {
    Transaction transaction = split.prepareTransaction("created");
    split.sealQueue(isMove);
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
