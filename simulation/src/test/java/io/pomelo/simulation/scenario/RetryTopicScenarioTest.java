package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.pomelo.client.AdminClient;
import io.pomelo.client.Consumer;
import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.DeadLetter;
import io.pomelo.client.DeadLetterAdmin;
import io.pomelo.client.DeadLetterAdmin.Resolution;
import io.pomelo.client.Message;
import io.pomelo.client.MessageQuery;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.client.TopicSettings;
import io.pomelo.protocol.TopicNames;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.fault.UndoList;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An operator's changes to a consumer group's retry topic and to the messages in it. */
class RetryTopicScenarioTest {
  /** The name of the topic and of its consumer group. */
  private static final String NAME = "scripted";

  private final Scenario scenario = new Scenario();
  private final ScriptedTopic topic = new ScriptedTopic(scenario, NAME, 1);
  private final ScriptedClient consumerClient = new ScriptedClient(scenario);
  private final AdminClient admin = topic.sender.client.newAdminClient();
  private final DeadLetterAdmin deadLetters = admin.getDeadLetters();
  private final List<ReceivedMessage> handledMessages = new ArrayList<>();
  private int failureCount;
  private boolean isFailing = true;

  @ParameterizedTest
  @CsvSource({"REDELIVER, false", "REDELIVER, true", "REPUBLISH, false", "REPUBLISH, true"})
  void deadLetterOfABlockedRetryStandsForItsOriginal(Resolution resolution, boolean isPassedOn) {
    Consumer unordered = startConsumer(ConsumerBuilder::unordered);
    String originalId = scenario.awaitResult(topic.startSend("invalid")).getMessageId();
    scenario.runUntil("the handler has failed", () -> failureCount > 0);
    scenario.awaitResult(unordered.closeAsync());
    if (isPassedOn) {
      passOnRetries();
    }
    startConsumer(ConsumerBuilder::ordered);
    scenario.runForMs(20_000);
    String blockingId =
        scenario
            .awaitResult(admin.getConsumerGroups().describeGroupAsync(NAME))
            .blockedKeys()
            .getFirst()
            .messageId();

    String deadLetterId = scenario.awaitResult(deadLetters.addDeadLetterAsync(NAME, blockingId));
    scenario.runForMs(2000);
    List<DeadLetter> letters =
        scenario.awaitResult(deadLetters.listDeadLettersAsync(NAME, MessageQuery.ALL, 10));
    isFailing = false;
    scenario.awaitResult(
        deadLetters.resolveDeadLettersAsync(NAME, List.of(deadLetterId), resolution));
    scenario.runForMs(2000);

    assertThat(handledMessages)
        .extracting(
            ReceivedMessage::getTopic, ReceivedMessage::getKey, ReceivedMessage::getBodyAsString)
        .containsExactly(tuple(NAME, "order", "invalid"));
    assertThat(letters)
        .extracting(DeadLetter::topic, DeadLetter::originalMessageId)
        .containsExactly(tuple(NAME, originalId));
  }

  @Test
  void memberThatStartsAtLatestReadsARecreatedRetryTopicFromItsStart() {
    startConsumer(builder -> builder.unordered().startAtLatest());
    String retryTopic = TopicNames.getRetryTopic(NAME);
    scenario.awaitResult(admin.deleteTopicAsync(retryTopic));
    scenario.runForMs(1000);
    isFailing = false;

    Runnable heal =
        new UndoList()
            .blockBothDirections(
                List.of(consumerClient.machine.getHost()),
                scenario.cluster.getBrokerGroups().getFirst().getMachines().stream()
                    .map(Machine::getHost)
                    .toList());
    scenario.awaitResult(admin.createTopicAsync(retryTopic, 1, TopicSettings.NONE));
    topic.sendMessages(List.of(Message.builder(retryTopic).body("retry").build()));
    heal.run();
    scenario.runForMs(15_000);

    assertThat(handledMessages).map(ReceivedMessage::getBodyAsString).containsExactly("retry");
  }

  /** Runs a member that reads another topic, and so stores the retries again without their keys. */
  private void passOnRetries() {
    scenario.awaitResult(admin.createTopicAsync("other", 1, TopicSettings.NONE));
    Consumer member =
        scenario.awaitResult(
            topic.sender.client.newConsumer(NAME).topics("other").startAsync(handledMessages::add));
    scenario.runForMs(4000);
    scenario.awaitResult(member.closeAsync());
  }

  private Consumer startConsumer(UnaryOperator<ConsumerBuilder> configuration) {
    return scenario.awaitResult(
        configuration
            .apply(consumerClient.client.newConsumer(NAME).topics(NAME))
            .retryBackoff(Duration.ofSeconds(2), Duration.ofSeconds(2))
            .startAsync(
                message -> {
                  if (isFailing) {
                    failureCount++;
                    throw new IOException("the database is down");
                  }
                  handledMessages.add(message);
                }));
  }
}
