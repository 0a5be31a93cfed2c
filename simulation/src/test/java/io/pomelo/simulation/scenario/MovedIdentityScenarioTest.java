package io.pomelo.simulation.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.ConsumerGroupDescription.BlockedKey;
import io.pomelo.client.MessageDetails;
import io.pomelo.client.MessageQuery;
import io.pomelo.client.Transaction;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Reports show the id and the time that a record had before its move. */
class MovedIdentityScenarioTest {
  private static final MessageQuery QUERY = MessageQuery.ALL.withTopic(SplitTopic.NAME);

  private final Scenario scenario = new Scenario(2);
  private final SplitTopic split = new SplitTopic(scenario);

  @Test
  void searchBySendTimeFindsMessagesThatMovedInAnOpenTransaction() {
    split.createSubscription();
    Transaction transaction = split.prepareTransaction("half");
    split.sendBodies("waiting");
    long toMs = scenario.kernel.getWallTimeMs() + 2000;
    ScriptedTopic traffic = new ScriptedTopic(scenario, "traffic", 4);
    scenario.runForMs(65_000);
    for (int round = 0; round < 4; round++) {
      traffic.listKeys().forEach(key -> traffic.sendBodies(key, List.of("x".repeat(20_000))));
    }
    split.splitOrMove(/* isMove= */ true);
    scenario.awaitResult(transaction.commitAsync());

    assertThat(findMessages(QUERY.withTimeRange(toMs - 10_000, toMs)))
        .extracting(message -> new String(message.body(), UTF_8))
        .containsExactly("half", "waiting");
  }

  @Test
  void heldMessagesNameTheTransactionThatTheProducerPrepared() {
    split.createSubscription();
    Transaction transaction = split.prepareTransaction("first", "second");
    split.sendBodies("waiting before the move");
    split.splitOrMove(/* isMove= */ true);
    split.sendBodies("waiting after the move");

    assertThat(findMessages(QUERY))
        .extracting(MessageDetails::transactionId)
        .hasSize(4)
        .containsOnly(transaction.getId());
  }

  @Test
  void blockedKeyHasTheIdThatTheProducerReceived() {
    split.createSubscription();
    String messageId =
        split
            .topic
            .sendMessages(List.of(split.topic.buildMessage("failing").build()))
            .getFirst()
            .getMessageId();
    split.failingBodies.add("failing");
    split.splitOrMove(/* isMove= */ true);
    split.startConsumer(ConsumerBuilder::ordered);
    scenario.runForMs(5000);

    assertThat(
            scenario
                .awaitResult(split.admin.getConsumerGroups().describeGroupAsync(SplitTopic.NAME))
                .blockedKeys())
        .extracting(BlockedKey::messageId)
        .containsExactly(messageId);
  }

  private List<MessageDetails> findMessages(MessageQuery query) {
    return scenario.awaitResult(split.admin.getMessages().findMessages(query).readPageAsync(100));
  }
}
