package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.AdminClient;
import io.pomelo.client.Message;
import io.pomelo.client.TopicSettings;
import io.pomelo.protocol.metadata.TopicSelection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Clients of a cluster with so many topics that they hold only their own. */
class PartialMetadataScenarioTest {
  private static final String NAME = "scripted";

  private final Scenario scenario = new Scenario(2);
  private final ScriptedTopic topic = new ScriptedTopic(scenario, NAME, 2);

  @Test
  void producerAndConsumerFollowASplitInOrder() {
    AdminClient admin = topic.sender.client.newAdminClient();
    IntStream.range(0, TopicSelection.MAX_UNSELECTED_TOPIC_COUNT)
        .mapToObj(number -> admin.createTopicAsync("other-" + number, 1, TopicSettings.NONE))
        .toList()
        .forEach(scenario::awaitResult);
    ScriptedClient application = new ScriptedClient(scenario);
    List<String> handledBodies = new ArrayList<>();
    scenario.awaitResult(
        application
            .client
            .newConsumer(NAME)
            .topics(NAME)
            .startAsync(message -> handledBodies.add(message.getBodyAsString())));

    List<String> bodies = ScriptedTopic.listBodies(0, 200);
    CompletableFuture<?> split = admin.getGrowth().raiseQueueCountAsync(NAME, 8);
    for (int index = 0; index < bodies.size(); index++) {
      var _ = application.producer.sendAsync(topic.buildMessage(bodies.get(index)).build());
      // Each further topic replaces the client's copy while the split is under way.
      var _ = application.producer.sendAsync(Message.builder("other-" + index).build());
      scenario.runForMs(2);
    }
    scenario.awaitResult(split);
    scenario.runUntil("all messages are handled", () -> handledBodies.size() >= bodies.size());

    assertThat(handledBodies).isEqualTo(bodies);
    scenario.checkPromises();
  }
}
