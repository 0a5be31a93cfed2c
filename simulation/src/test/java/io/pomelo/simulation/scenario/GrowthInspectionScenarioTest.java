package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.AdminClient;
import io.pomelo.client.DeadLetterAdmin;
import io.pomelo.client.Message;
import io.pomelo.client.MessageDetails;
import io.pomelo.client.MessageQuery;
import io.pomelo.client.MessageSearch;
import io.pomelo.client.SendResult;
import io.pomelo.client.TopicSettings;
import io.pomelo.protocol.TopicNames;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Searches and dead letters across splits and moves. */
class GrowthInspectionScenarioTest {
  private static final int MESSAGE_COUNT = 300;

  private final Scenario scenario = new Scenario(2);
  private final SplitTopic split = new SplitTopic(scenario);
  private final ScriptedTopic topic = split.topic;
  private final AdminClient admin = topic.sender.client.newAdminClient();

  @ParameterizedTest(name = "split: {0}, move: {1}")
  @CsvSource({"true,false", "false,true", "true,true"})
  void searchThatALayoutChangeOvertakesReturnsEachMessageOnce(boolean isSplit, boolean isMove) {
    scenario.workload.getChecker().expectSplits();
    split.createSubscription();
    List<String> bodies = ScriptedTopic.listBodies(0, 2 * MESSAGE_COUNT);
    List<String> ids = new ArrayList<>();
    topic
        .sendMessages(
            bodies.subList(0, MESSAGE_COUNT).stream()
                .map(body -> topic.buildMessage(body).key(body).build())
                .toList())
        .forEach(result -> ids.add(result.getMessageId()));
    topic
        .sendTimers(
            bodies.subList(MESSAGE_COUNT, bodies.size()),
            scenario.kernel.getWallTimeMs() + 3_600_000,
            10)
        .forEach(result -> ids.add(result.getMessageId()));
    MessageQuery query = MessageQuery.ALL.withTopic(SplitTopic.NAME);
    MessageSearch inQueues = admin.getMessages().findMessages(query);
    MessageSearch inTimers = admin.getMessages().findTimers(query);
    List<MessageDetails> messages =
        new ArrayList<>(scenario.awaitResult(inQueues.readPageAsync(10)));
    List<MessageDetails> timers = new ArrayList<>(scenario.awaitResult(inTimers.readPageAsync(10)));

    if (isSplit) {
      split.raiseQueueCount(4);
    }
    if (isMove) {
      split.startMove();
      split.shutDownSource();
    }
    messages.addAll(scenario.awaitResult(inQueues.readPageAsync(bodies.size())));
    timers.addAll(scenario.awaitResult(inTimers.readPageAsync(bodies.size())));

    assertThat(messages)
        .extracting(MessageDetails::messageId)
        .containsExactlyInAnyOrderElementsOf(ids);
    assertThat(timers)
        .extracting(MessageDetails::messageId)
        .containsExactlyInAnyOrderElementsOf(ids.subList(MESSAGE_COUNT, ids.size()));
  }

  /** Each child has more separate letters than a queue has acknowledged ranges. */
  @Test
  void allLettersOfASplitDeadLetterQueueCanBeResolvedAndThenExpire() {
    split.createSubscription();
    String name = TopicNames.getDeadLetterTopic(SplitTopic.NAME);
    scenario.awaitResult(
        admin.createTopicAsync(name, 1, TopicSettings.NONE.withRetention(Duration.ofSeconds(1))));
    List<String> ids =
        topic
            .sendMessages(
                ScriptedTopic.listBodies(0, 6000).stream()
                    .map(body -> Message.builder(name).key(body).body(body).build())
                    .toList())
            .stream()
            .map(SendResult::getMessageId)
            .toList();
    String unresolvedId =
        topic
            .sendMessages(List.of(Message.builder(name).key("last").build()))
            .getFirst()
            .getMessageId();
    scenario.awaitResult(admin.getGrowth().raiseQueueCountAsync(name, 2));
    scenario.runForMs(3000);

    scenario.awaitResult(
        admin
            .getDeadLetters()
            .resolveDeadLettersAsync(SplitTopic.NAME, ids, DeadLetterAdmin.Resolution.DISCARD));
    scenario.runForMs(15_000);

    assertThat(
            scenario.awaitResult(
                admin
                    .getMessages()
                    .findMessages(MessageQuery.ALL.withTopic(name))
                    .readPageAsync(ids.size())))
        .extracting(MessageDetails::messageId)
        .containsExactly(unresolvedId);
  }
}
