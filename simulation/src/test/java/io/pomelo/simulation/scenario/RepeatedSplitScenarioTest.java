package io.pomelo.simulation.scenario;

import static io.pomelo.simulation.scenario.SplitTopic.NAME;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.Message;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repeated splits in one broker group. */
class RepeatedSplitScenarioTest {
  private final SplitTopic split = new SplitTopic(1);
  private final Scenario scenario = split.scenario;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void openTransactionBlocksOnlyItsKeysAcrossSeveralSplits(boolean isReader) {
    split.raiseQueueCount(2);
    split.prepareMessages(createKeyedMessages(0, 16));
    split.raiseQueueCount(3);
    split.topic.sendMessages(createKeyedMessages(0, 16));
    split.raiseQueueCount(5);
    split.topic.sendMessages(createKeyedMessages(16, 66));

    ConsumerBuilder builder =
        isReader ? split.topic.sender.client.newReader() : split.newConsumer();
    split.startHandler(builder.topics(NAME).orderedByQueue());

    assertThat(split.collectBodies())
        .containsExactlyInAnyOrderElementsOf(ScriptedTopic.listBodies(16, 66));
  }

  @Test
  void keyKeepsItsOrderAcrossManySplits() {
    int generationCount = 30;
    int queueCount = 150;
    for (int generation = 0; generation < generationCount; generation++) {
      split.topic.sendBodies(ScriptedTopic.listBodies(generation, generation + 1));
      split.raiseQueueCount(queueCount + generation);
    }

    split.startConsumer(ConsumerBuilder::orderedByQueue);

    scenario.runUntil(
        "all messages have arrived", () -> split.handledBodies.size() >= generationCount);
    assertThat(split.handledBodies).isEqualTo(ScriptedTopic.listBodies(0, generationCount));
  }

  private List<Message> createKeyedMessages(int start, int end) {
    return ScriptedTopic.listBodies(start, end).stream()
        .map(body -> split.topic.buildMessage(body).key(body).build())
        .toList();
  }
}
