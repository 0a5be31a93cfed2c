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
  private final ScriptedClient consumerClient = new ScriptedClient(scenario);
  private final List<String> failedBodies = new ArrayList<>();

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

  @Test
  void failoverDuringAShortLagOfTheCopysStandbyKeepsTheMessage() {
    sendMessage(/* isCopyShipped= */ false);
    startFailingConsumer();
    scenario.runForMs(1500);
    regions.getPrimary().forEach(Scenario::stopNode);
    consumerClient.machine.crashProcess();

    assertThat(failedBodies).containsExactly("order");
    regions.startFailover();
    regions.awaitPrimary();
    // No consumer can join until the lease of the crashed one has ended.
    scenario.runForMs(30_000);
    assertMessageIsDelivered();
  }

  @Test
  void absentStandbyDoesNotStopAFailingKey() {
    topic.sendBodies(ScriptedTopic.listBodies(0, 20));
    regions.awaitStandby();
    SecondRegion.blockLinks(regions.getPrimary(), regions.getStandby());
    startFailingConsumer();

    scenario.runForMs(5000);

    assertThat(failedBodies).isEqualTo(ScriptedTopic.listBodies(0, 20));
  }

  @Test
  void currentStandbyConfirmsCopiesBeforeTheTimeout() {
    topic.sendBodies(ScriptedTopic.listBodies(0, 5));
    startFailingConsumer();

    scenario.runForMs(1900);

    assertThat(failedBodies).isEqualTo(ScriptedTopic.listBodies(0, 5));
  }

  /** The consumer's close outlasts its wait for the standby. */
  private void assertMessageSurvives(boolean isCopyShipped) {
    sendMessage(isCopyShipped);
    Consumer failingConsumer = startFailingConsumer();
    scenario.runForMs(1500);
    scenario.awaitResult(failingConsumer.closeAsync());

    regions.getPrimary().forEach(Scenario::stopNode);
    regions.startFailover();
    regions.awaitPrimary();
    assertMessageIsDelivered();
  }

  private void sendMessage(boolean isCopyShipped) {
    int copyGroupId = 1 - topic.metadata.queueRanges().getFirst().groupId();
    topic.sendBodies(deadLetters.listKeys().get(copyGroupId), List.of("order"));
    regions.awaitStandby();
    if (!isCopyShipped) {
      SecondRegion.blockLinks(
          SecondRegion.selectGroup(regions.getPrimary(), copyGroupId),
          SecondRegion.selectGroup(regions.getStandby(), copyGroupId));
    }
  }

  private Consumer startFailingConsumer() {
    return scenario.awaitResult(
        consumerClient
            .client
            .newConsumer(NAME)
            .topics(NAME)
            .deadLetterAfter(1)
            .startAsync(
                message -> {
                  failedBodies.add(message.getBodyAsString());
                  throw new IOException("injected handler failure");
                }));
  }

  private void assertMessageIsDelivered() {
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
