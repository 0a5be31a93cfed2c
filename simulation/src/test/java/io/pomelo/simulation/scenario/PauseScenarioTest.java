package io.pomelo.simulation.scenario;

import static io.pomelo.simulation.scenario.SplitTopic.NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.bench.checker.Outage;
import io.pomelo.client.Consumer;
import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.DeadLetterAdmin.Resolution;
import io.pomelo.client.ResetTarget;
import io.pomelo.client.SubscriptionTotals;
import io.pomelo.client.TopicSettings;
import io.pomelo.client.Transaction;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.metadata.BacklogPolicy;
import io.pomelo.simulation.cluster.Disk;
import io.pomelo.simulation.cluster.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No handler call starts while a subscription is paused, and a resumption skips nothing. */
class PauseScenarioTest {
  private Scenario scenario;
  private SplitTopic split;

  @Test
  void pauseStopsOnlyItsGroupAndLosesNoTimerOrTransaction() {
    startPaused(new Scenario(2));
    List<String> otherBodies = new ArrayList<>();
    scenario.awaitResult(
        new ScriptedClient(scenario)
            .client
            .newConsumer("other")
            .topics(NAME)
            .startAsync(message -> otherBodies.add(message.getBodyAsString())));
    Transaction transaction = split.prepareTransaction("committed");
    scenario.awaitResult(transaction.commitAsync());
    split.sendTimer("timer");
    split.startConsumer(ConsumerBuilder::ordered);

    assertThat(split.collectBodies()).isEmpty();
    assertThat(otherBodies).containsExactly("handled", "committed", "timer");
    assertThat(listSubscriptions())
        .containsExactly(new SubscriptionTotals(NAME, NAME, 2, 2, 0, /* paused= */ true));
    setPaused(null, false);
    assertThat(split.collectBodies()).containsExactly("committed", "timer");
    assertThat(listSubscriptions()).noneMatch(SubscriptionTotals::paused);
  }

  @Test
  void runningCallFinishesAndBufferedMessagesWait() {
    start(new Scenario(1));
    split.sendBodies("1", "2", "3", "4");

    scenario.awaitResult(split.runDuringCall(3000, () -> startChange(null, true)));

    assertThat(split.collectBodies()).containsExactly("1", "2");
    setPaused(null, false);
    assertThat(split.collectBodies()).containsExactly("1", "2", "3", "4");
  }

  @Test
  void pauseOfOneTopicLeavesTheOthersRunning() {
    start(new Scenario(2));
    ScriptedTopic other = new ScriptedTopic(scenario, "other", 2);
    split.startHandler(split.newConsumer().topics(NAME, "other"));

    setPaused(NAME, true);
    split.sendBodies("paused");
    other.sendBodies(List.of("running"));

    assertThat(split.collectBodies()).containsExactly("running");
  }

  @Test
  void pauseOutlastsAFailoverAndARestartOfAllNodes() {
    startPaused(new Scenario(1));
    scenario.replaceLeader();
    split.sendBodies("waiting");
    try (Outage _ = scenario.beginMajorityOutage()) {
      scenario.cluster.getMachines().forEach(Machine::killProcess);
      scenario.awaitRecovery();
    }

    assertDeliveredOnlyAfterResumption("waiting");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pauseFollowsASplitOrMove(boolean isMove) {
    startPaused(new Scenario(2));
    split.sendBodies("before");

    split.splitOrMove(isMove);
    split.sendBodies("after");

    assertDeliveredOnlyAfterResumption("before", "after");
  }

  @Test
  void resetAndChangeOfTheFilterKeepThePause() {
    Consumer consumer = startPaused(new Scenario(1));

    split.applyReset(split.planReset(ResetTarget.toEarliest()));
    assertThat(split.collectBodies()).isEmpty();
    scenario.awaitResult(consumer.closeAsync());
    split.startHandler(split.newConsumer().filteredTopic(NAME, "TAGS IS NULL OR TAGS = 'new'"));

    assertDeliveredOnlyAfterResumption("handled");
  }

  @Test
  void pauseOutlastsASwitchoverAndAFailoverOfTheRegion() {
    startPaused(RestoreScenarioTest.createIdleScenario(1));
    split.sendBodies("waiting");
    SecondRegion regions = new SecondRegion(scenario);
    regions.decideSwitchover();
    regions.awaitStandby();
    assertThat(split.collectBodies()).isEmpty();

    regions.getPrimary().forEach(Scenario::stopNode);
    regions.startFailover();
    regions.awaitPrimary();

    assertDeliveredOnlyAfterResumption("waiting");
  }

  /** The controller, or else the group that was not restored, still has the pause. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void restoredGroupAdoptsAPauseFromAfterItsBackup(int groupId) {
    start(RestoreScenarioTest.createIdleScenario(2));
    split.createSubscription();
    split.sendBodies("waiting");
    scenario.runForMs(1000);
    List<Disk.Image> backup = RestoreScenarioTest.createBackup(scenario);
    setPaused(null, true);

    List<Runnable> starts =
        scenario.cluster.getMachines().stream().map(Scenario::stopNode).toList();
    for (Machine machine : scenario.cluster.getBrokerGroups().get(groupId).getMachines()) {
      machine
          .getDisk()
          .restoreImage(backup.get(machine.getConfig().nodeId()), /* isInPlace= */ false);
    }
    scenario.cluster.forgetHistory();
    starts.forEach(Runnable::run);
    scenario.runForMs(20_000);
    split.startConsumer(ConsumerBuilder::ordered);

    assertDeliveredOnlyAfterResumption("waiting");
  }

  @Test
  void deletionEndsThePause() {
    Consumer consumer = startPaused(new Scenario(2));
    scenario.awaitResult(consumer.closeAsync());

    scenario.awaitResult(split.admin.getConsumerGroups().deleteSubscriptionAsync(NAME, NAME));
    consumer = split.startConsumer(ConsumerBuilder::ordered);
    assertThat(split.collectBodies()).containsExactly("handled");

    setPaused(null, true);
    scenario.awaitResult(split.admin.deleteTopicAsync(NAME));
    scenario.awaitResult(consumer.closeAsync());
    ScriptedTopic successor = new ScriptedTopic(scenario, NAME, 1);
    successor.sendBodies(List.of("new"));
    assertThat(successor.startConsumer().awaitBodies(1)).containsExactly("new");
  }

  @Test
  void pauseReturnsOnlyWhenAnOutdatedMemberHasLostItsQueue() {
    start(new Scenario(1));
    split.createSubscription();
    split.joinAsOutdatedMember(split.topic.metadata);

    setPaused(null, true);

    assertThat(listSubscriptions())
        .containsExactly(new SubscriptionTotals(NAME, NAME, 0, 0, 0, /* paused= */ true));
  }

  @Test
  void groupThatWasDownAppliesThePauseWhenItReturns() {
    start(RestoreScenarioTest.createIdleScenario(3));
    split.createSubscription();
    List<Runnable> restarts =
        scenario.cluster.getBrokerGroups().get(split.sourceGroupId).getMachines().stream()
            .map(Scenario::stopNode)
            .toList();

    assertThatThrownBy(() -> setPaused(null, true))
        .hasMessageEndingWith("it takes effect without a repetition");

    restarts.forEach(Runnable::run);
    scenario.awaitRecovery();
    split.startConsumer(ConsumerBuilder::ordered);
    split.sendBodies("waiting");
    assertDeliveredOnlyAfterResumption("waiting");
  }

  /** The topic could drop the message before the resumption. */
  @Test
  void redeliveryInADropTopicIsRefusedDuringAPause() {
    startPaused(new Scenario(1));
    scenario.awaitResult(
        split.admin.alterTopicAsync(
            NAME, TopicSettings.NONE.withBacklogPolicy(BacklogPolicy.DROP)));
    List<String> deadLetterIds =
        List.of(
            split.addDeadLetter(scenario.awaitResult(split.topic.startSend("1")).getMessageId()));

    assertThatThrownBy(
            () ->
                scenario.awaitResult(
                    split
                        .admin
                        .getDeadLetters()
                        .resolveDeadLettersAsync(NAME, deadLetterIds, Resolution.REDELIVER)))
        .hasMessageContainingAll("backlog-policy drop", "still listed");
  }

  @Test
  void unknownGroupOrTopicIsRefused() {
    start(new Scenario(1));

    assertThatThrownBy(() -> setPaused(null, true))
        .hasMessageEndingWith("consumer group 'split' has no subscription");
    split.createSubscription();
    assertThatThrownBy(() -> setPaused("missing", true)).hasMessageContaining("'missing'");
    assertThatThrownBy(() -> setPaused("", true)).hasMessageContaining("topic");
    assertThat(listSubscriptions()).noneMatch(SubscriptionTotals::paused);
  }

  @Test
  void pauseIsRefusedBeforeTheUpgradeIsFinalized() {
    start(Scenario.startAtFormatVersion(FormatVersion.V3, 1));
    split.createSubscription();

    assertThatThrownBy(() -> setPaused(null, true)).hasMessageContaining("finalize-upgrade");
    assertThat(listSubscriptions()).hasSize(1).noneMatch(SubscriptionTotals::paused);
  }

  /** A group's first failure creates its retry topic, which can be during the pause. */
  @Test
  void retryTopicIsPausedWhileAllOtherTopicsAre() {
    startPaused(new Scenario(2));
    ScriptedTopic retries = new ScriptedTopic(scenario, TopicNames.getRetryTopic(NAME), 1);
    split.startHandler(split.newConsumer().topics(NAME, retries.metadata.name()));
    retries.sendBodies(List.of("first retry"));
    assertDeliveredOnlyAfterResumption("first retry");

    setPaused(NAME, true);
    retries.sendBodies(List.of("second retry"));
    assertThat(split.collectBodies()).containsExactly("first retry");
    setPaused(NAME, false);
    assertThat(split.collectBodies()).containsExactly("first retry", "second retry");

    new ScriptedTopic(scenario, "other", 1);
    split.startHandler(split.newConsumer().topics("other"));
    setPaused(NAME, true);
    assertThat(listSubscriptions())
        .filteredOn(SubscriptionTotals::paused)
        .extracting(SubscriptionTotals::topic)
        .containsExactly(NAME);
  }

  private void start(Scenario newScenario) {
    scenario = newScenario;
    split = new SplitTopic(scenario);
  }

  /** Returns a running consumer that has handled one message. */
  private Consumer startPaused(Scenario newScenario) {
    start(newScenario);
    Consumer consumer = split.startConsumer(ConsumerBuilder::ordered);
    split.sendBodies("handled");
    assertThat(split.collectBodies()).containsExactly("handled");
    setPaused(null, true);
    split.handledBodies.clear();
    return consumer;
  }

  private void assertDeliveredOnlyAfterResumption(String... bodies) {
    scenario.runForMs(10_000);
    assertThat(split.handledBodies).isEmpty();
    setPaused(null, false);
    assertThat(split.collectBodies()).containsExactly(bodies);
  }

  private void setPaused(@Nullable String topic, boolean isPaused) {
    scenario.awaitResult(startChange(topic, isPaused));
  }

  private CompletableFuture<Void> startChange(@Nullable String topic, boolean isPaused) {
    return split.admin.getConsumerGroups().setPausedAsync(NAME, topic, isPaused);
  }

  private List<SubscriptionTotals> listSubscriptions() {
    return scenario.awaitResult(split.admin.getConsumerGroups().listSubscriptionsAsync(NAME));
  }
}
