package io.pomelo.simulation.scenario;

import static io.pomelo.simulation.scenario.SplitTopic.NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.client.Consumer;
import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.DeadLetterAdmin.Resolution;
import io.pomelo.client.Message;
import io.pomelo.client.MessageAdmin;
import io.pomelo.client.MessageDetails;
import io.pomelo.client.MessageQuery;
import io.pomelo.client.TopicSettings;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.BacklogPolicy;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.fault.UndoList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Dead letters, searches and deletions at the limits of a subscription and of its layout. */
class OperatorCommandScenarioTest {
  private final SplitTopic split = new SplitTopic(2);
  private final Scenario scenario = split.scenario;

  @Test
  void refusedDeadLetterStoresNoCopy() {
    String messageId = sendBeyondRangeLimit();
    split.startConsumer(ConsumerBuilder::ordered);
    scenario.runForMs(3000);

    assertThatThrownBy(() -> split.addDeadLetter(messageId)).hasMessageContaining("no space");

    assertThat(
            scenario.awaitResult(
                split.admin.getDeadLetters().listDeadLettersAsync(NAME, MessageQuery.ALL, 10)))
        .isEmpty();
  }

  @Test
  void deadLetterThatIsRefusedAfterItsCheckIsNotListed() {
    String messageId = sendBeyondRangeLimit();
    split.failingBodies.add("valid");
    split.startConsumer(ConsumerBuilder::ordered);
    CompletableFuture<Runnable> partition = new CompletableFuture<>();
    // The command creates the dead-letter topic between its check and its copy.
    scenario.observeRequests(
        FrameType.CREATE_TOPIC,
        _ -> {
          if (!partition.isDone()) {
            partition.complete(
                new UndoList()
                    .blockBothDirections(
                        List.of(split.topic.sender.machine.getHost()),
                        scenario.cluster.getMachines().stream().map(Machine::getHost).toList()));
          }
        });
    // The timeout must outlast the partition.
    CompletableFuture<String> addition =
        split
            .topic
            .sender
            .process
            .createClient(Duration.ofSeconds(5))
            .newAdminClient()
            .getDeadLetters()
            .addDeadLetterAsync(NAME, messageId);
    Runnable unblock = scenario.awaitResult(partition);
    split.failingBodies.remove("valid");
    scenario.runForMs(1500);
    unblock.run();

    assertThatThrownBy(() -> scenario.awaitResult(addition)).hasMessageContaining("no space");

    assertThat(
            scenario.awaitResult(
                split.admin.getDeadLetters().listDeadLettersAsync(NAME, MessageQuery.ALL, 10)))
        .isEmpty();
  }

  @Test
  void letterThatIsNewerThanTheFilterIsRedelivered() {
    split.createSubscription();
    scenario.awaitResult(startFilteredConsumer().closeAsync());
    String deadLetterId =
        split.addDeadLetter(scenario.awaitResult(split.topic.startSend("old")).getMessageId());
    startFilteredConsumer();

    scenario.awaitResult(
        split
            .admin
            .getDeadLetters()
            .resolveDeadLettersAsync(NAME, List.of(deadLetterId), Resolution.REDELIVER));

    assertThat(split.collectBodies()).containsExactly("old");
  }

  @Test
  void redeliveryCopiesOnlyTheLettersWhoseOriginalsAreRefused() {
    List<String> deadLetterIds = addDeadLettersOfTwoTopics();
    split.startHandler(split.newConsumer().topics("plain").filteredTopic(NAME, "TAGS = 'new'"));

    redeliverDeadLetters(deadLetterIds);

    assertThat(split.collectBodies()).containsExactlyInAnyOrder("plain", NAME);
  }

  @Test
  void failedRedeliveryListsOnlyTheLettersThatItDidNotDeliver() {
    scenario.awaitResult(
        split.admin.alterTopicAsync(
            NAME, TopicSettings.NONE.withBacklogPolicy(BacklogPolicy.DROP)));
    List<String> deadLetterIds = addDeadLettersOfTwoTopics();

    assertThatThrownBy(() -> redeliverDeadLetters(deadLetterIds))
        .hasMessageContaining("still listed");
    split.startHandler(split.newConsumer().topics("plain", NAME));
    scenario.runForMs(3000);
    redeliverDeadLetters(
        scenario
            .awaitResult(
                split.admin.getDeadLetters().listDeadLettersAsync(NAME, MessageQuery.ALL, 10))
            .stream()
            .map(deadLetter -> deadLetter.copy().messageId())
            .toList());

    assertThat(split.collectBodies()).containsExactlyInAnyOrder("plain", NAME);
  }

  @Test
  void deadLetterLeavesTheHandoverComplete() {
    split.failingBodies.add("invalid");
    Consumer consumer = split.startConsumer(ConsumerBuilder::ordered);
    split.sendBodies("before");
    split.splitOrMove(true);
    String messageId = scenario.awaitResult(split.topic.startSend("invalid")).getMessageId();
    scenario.runForMs(2000);
    split.addDeadLetter(messageId);
    scenario.runForMs(2000);
    scenario.awaitResult(consumer.closeAsync());

    scenario.beginMajorityOutage();
    scenario
        .cluster
        .getBrokerGroups()
        .get(split.sourceGroupId)
        .getMachines()
        .forEach(Scenario::stopNode);
    split.sendBodies("after");
    split.startConsumer(ConsumerBuilder::ordered);

    assertThat(split.collectBodies()).containsExactly("before", "after");
  }

  @Test
  void overdueTimerIsFoundByItsSendTimeAndById() {
    long nowMs = scenario.kernel.getWallTimeMs();
    String messageId =
        split.topic.sendTimers(List.of("overdue"), nowMs - 600_000, 0).getFirst().getMessageId();
    scenario.runForMs(2000);
    MessageAdmin messages = split.admin.getMessages();
    MessageQuery query =
        MessageQuery.ALL.withTopic(NAME).withTimeRange(nowMs - 60_000, nowMs + 60_000);

    assertThat(scenario.awaitResult(messages.findMessages(query).readPageAsync(10)))
        .map(MessageDetails::messageId)
        .containsExactly(messageId);
    assertThat(scenario.awaitResult(messages.getMessageAsync(messageId)).getTimeMs())
        .isBetween(query.fromMs(), query.toMs());
  }

  /** Returns the ids of two letters, each of which has its topic's name as its body. */
  private List<String> addDeadLettersOfTwoTopics() {
    ScriptedTopic plain = new ScriptedTopic(scenario, "plain", 1);
    scenario.awaitResult(
        split.startHandler(split.newConsumer().topics("plain", NAME)).closeAsync());
    return Stream.of(plain, split.topic)
        .map(topic -> scenario.awaitResult(topic.startSend(topic.metadata.name())).getMessageId())
        .map(split::addDeadLetter)
        .toList();
  }

  private void redeliverDeadLetters(List<String> deadLetterIds) {
    scenario.awaitResult(
        split
            .admin
            .getDeadLetters()
            .resolveDeadLettersAsync(NAME, deadLetterIds, Resolution.REDELIVER));
  }

  private Consumer startFilteredConsumer() {
    return split.startHandler(split.newConsumer().filteredTopic(NAME, "TAGS = 'new'"));
  }

  /** Returns the id of a failing message that follows the last range that a commit can hold. */
  private String sendBeyondRangeLimit() {
    split.failingBodies.add("invalid");
    List<Message> messages = new ArrayList<>();
    for (int index = 0; index < QueueProgress.MAX_RANGE_COUNT + 10; index++) {
      messages.add(split.topic.buildMessage("valid").key("healthy").build());
      messages.add(split.topic.buildMessage("invalid").build());
    }
    return split.topic.sendMessages(messages).getLast().getMessageId();
  }
}
