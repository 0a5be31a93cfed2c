package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.Consumer;
import io.pomelo.protocol.ExpectedFailure;
import io.pomelo.protocol.TopicNames;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A message and its dead letter are in two groups, whose standbys lag independently. */
class DeadLetterFailoverScenarioTest {
  private static final String NAME = "scripted";

  private final Scenario scenario = RestoreScenarioTest.createIdleScenario(2);
  private final SecondRegion regions = new SecondRegion(scenario);
  private final ScriptedTopic topic = new ScriptedTopic(scenario, NAME, 1);
  private final ScriptedTopic deadLetters =
      new ScriptedTopic(scenario, TopicNames.getDeadLetterTopic(NAME), 2);

  @Test
  void deadLetterThatTheStandbyHasSurvivesAFailover() {
    assertMessageSurvives(/* isCopyShipped= */ true);
  }

  @Test
  @ExpectedFailure(
      bug = "failover-loses-unshipped-dead-letter",
      message = "the message or its dead letter")
  void messageWhoseDeadLetterIsUnshippedSurvivesAFailover() {
    assertMessageSurvives(/* isCopyShipped= */ false);
  }

  private void assertMessageSurvives(boolean isCopyShipped) {
    int copyGroupId = 1 - topic.metadata.queueRanges().getFirst().groupId();
    topic.sendBodies(deadLetters.listKeys().get(copyGroupId), List.of("order"));
    regions.awaitStandby();
    if (!isCopyShipped) {
      SecondRegion.blockLinks(
          SecondRegion.selectGroup(regions.getPrimary(), copyGroupId),
          SecondRegion.selectGroup(regions.getStandby(), copyGroupId));
    }
    Consumer failingConsumer =
        scenario.awaitResult(
            new ScriptedClient(scenario)
                .client
                .newConsumer(NAME)
                .topics(NAME)
                .deadLetterAfter(1)
                .startAsync(
                    _ -> {
                      throw new IOException("injected handler failure");
                    }));
    scenario.runForMs(1500);
    scenario.awaitResult(failingConsumer.closeAsync());

    regions.getPrimary().forEach(Scenario::stopNode);
    regions.startFailover();
    regions.awaitPrimary();

    List<String> bodies = new ArrayList<>();
    for (ScriptedTopic source : List.of(topic, deadLetters)) {
      scenario.awaitResult(
          new ScriptedClient(scenario)
              .client
              .newConsumer(source == topic ? NAME : "reader")
              .topics(source.metadata.name())
              .startAsync(message -> bodies.add(message.getBodyAsString())));
    }
    scenario.runForMs(30_000);
    assertThat(bodies).as("the message or its dead letter").contains("order");
  }
}
