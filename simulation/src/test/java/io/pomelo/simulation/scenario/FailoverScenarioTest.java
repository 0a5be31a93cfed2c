package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.Broker;
import io.pomelo.client.AdminClient;
import io.pomelo.client.CancelResult;
import io.pomelo.client.ResetTarget;
import io.pomelo.client.SendResult;
import io.pomelo.client.Transaction;
import io.pomelo.client.TransactionState;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.fault.UndoList;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Continues in the standby region. The checked workload allows no loss, so it is stopped. */
class FailoverScenarioTest {
  private static final String PROBE = "probe";

  private final Scenario scenario = RestoreScenarioTest.createIdleScenario(2);
  private final SecondRegion regions = new SecondRegion(scenario);
  private final ScriptedTopic topic = new ScriptedTopic(scenario, "scripted", 1);
  private final int sourceGroupId = topic.metadata.queueRanges().getFirst().groupId();
  private boolean isStepReached;

  /** One group's link is cut at the step, so its standby is behind that of the other. */
  @ParameterizedTest(name = "{0}, the source lags: {1}")
  @CsvSource({
    "FIRST_READ,true",
    "FIRST_READ,false",
    "COPY,true",
    "COPY,false",
    "FREEZE,true",
    "FREEZE,false",
    "DECISION,true",
    "DECISION,false",
    "HANDOVER,true",
    "HANDOVER,false",
    "ACTIVATION,true",
    "ACTIVATION,false"
  })
  void shardHasOneCompleteOwnerAfterAFailoverDuringItsMove(
      MoveFaultScenarioTest.Step step, boolean isSourceLagging) {
    RecordingConsumer consumer = topic.startConsumer();
    SendResult timer =
        topic
            .sendMessages(List.of(topic.buildMessage("timeout").delay(Duration.ofDays(1)).build()))
            .getFirst();
    Transaction transaction =
        scenario.awaitResult(
            topic
                .sender
                .newTransactionProducer(_ -> TransactionState.UNKNOWN)
                .prepareAsync(List.of(topic.buildMessage("created").build())));
    topic.sendBodies(List.of("paid"));
    regions.awaitStandby();
    int laggingGroupId = isSourceLagging ? sourceGroupId : 1 - sourceGroupId;
    MoveFaultScenarioTest.observeSteps(
        scenario,
        sourceGroupId,
        reached -> {
          if (reached == step && !isStepReached) {
            isStepReached = true;
            SecondRegion.blockLinks(
                SecondRegion.selectGroup(regions.getPrimary(), laggingGroupId),
                SecondRegion.selectGroup(regions.getStandby(), laggingGroupId));
          }
        });
    var _ =
        topic
            .sender
            .client
            .newAdminClient()
            .getGrowth()
            .setGroupStatusAsync(sourceGroupId, GroupStatus.DRAINING);
    scenario.runUntil("the link is cut", () -> isStepReached);
    scenario.runForMs(500);

    regions.getPrimary().forEach(Scenario::stopNode);
    regions.startFailover();
    topic.sendBodies(List.of("shipped"));

    scenario.awaitResult(transaction.commitAsync());
    assertThat(
            scenario.awaitResult(
                topic.sender.producer.cancelTimerAsync(timer.getTimerHandle().orElseThrow())))
        .isEqualTo(CancelResult.CANCELLED);
    assertThat(consumer.awaitBodies(3)).containsExactly("created", "paid", "shipped");
  }

  /** Only the target's link is cut, so the source's standby gets every release of the history. */
  @Test
  void historyOfAMovedShardSurvivesAFailoverBeforeTheStandbyHasItsCopy() {
    List<String> bodies = ScriptedTopic.listBodies(0, 20);
    topic.sendBodies(bodies);
    RecordingConsumer consumer = topic.startConsumer();
    consumer.awaitBodies(bodies.size());
    scenario.awaitResult(consumer.consumer.closeAsync());
    regions.awaitStandby();
    List<Machine> targets = SecondRegion.selectGroup(regions.getPrimary(), 1 - sourceGroupId);
    scenario.observeBrokers(
        (machine, broker) -> {
          if (!isStepReached && targets.contains(machine) && hasRemoteHistory(broker)) {
            isStepReached = true;
            SecondRegion.blockLinks(
                targets, SecondRegion.selectGroup(regions.getStandby(), 1 - sourceGroupId));
          }
        });
    AdminClient admin = topic.sender.client.newAdminClient();
    var _ = admin.getGrowth().setGroupStatusAsync(sourceGroupId, GroupStatus.DRAINING);
    scenario.runUntil(
        "the target has copied the history",
        () ->
            isStepReached
                && targets.stream()
                    .noneMatch(
                        machine ->
                            hasRemoteHistory(Scenario.getReplica(machine).getStateMachine())));
    scenario.runForMs(10_000);

    regions.getPrimary().forEach(Scenario::stopNode);
    regions.startFailover();
    awaitNewSession(topic.sender);
    topic.sendBodies(List.of("after"));
    String name = topic.metadata.name();
    scenario.awaitResult(
        admin
            .getConsumerGroups()
            .planResetAsync(name, name, new ResetTarget.Time(0))
            .thenCompose(admin.getConsumerGroups()::applyResetAsync));

    assertThat(consumeBodies(1)).containsSequence(bodies);
    scenario.runUntil(
        "the source is removed", () -> !scenario.cluster.listRemovedGroupIds().isEmpty());
  }

  private boolean hasRemoteHistory(Broker broker) {
    return broker.getQueues().getIndexStore().listRemoteQueueIds().stream()
        .map(broker.getQueues()::findTopic)
        .anyMatch(owner -> owner != null && owner.topicId() == topic.metadata.topicId());
  }

  @Test
  void failoverServesWithinTenSecondsOfASilentLossAndRepeatsNoId() {
    topic.sendBodies(List.of("shipped"));
    regions.awaitStandby();
    SecondRegion.blockLinks(regions.getPrimary(), regions.getStandby());
    List<String> lostIds = sendForIds(topic, ScriptedTopic.listBodies(0, 50));
    for (Machine machine : regions.getPrimary()) {
      machine.blockRestart();
      machine.cutPower();
    }

    regions.startFailover();
    long startMs = scenario.kernel.getWallTimeMs();
    awaitNewSession(topic.sender);
    List<String> newIds = sendForIds(topic, ScriptedTopic.listBodies(50, 100));

    assertThat(scenario.kernel.getWallTimeMs() - startMs).isLessThan(10_000);
    assertThat(newIds).doesNotContainAnyElementsOf(lostIds);
    assertThat(consumeBodies(51)).hasSize(51).startsWith("shipped", "message-50");
  }

  private static List<String> sendForIds(ScriptedTopic topic, List<String> bodies) {
    return topic
        .sendMessages(bodies.stream().map(body -> topic.buildMessage(body).build()).toList())
        .stream()
        .map(SendResult::getMessageId)
        .toList();
  }

  @Test
  void clientsOnBothSidesOfAPartitionEndInTheNewEpoch() {
    ScriptedClient other = new ScriptedClient(scenario);
    scenario.awaitResult(other.producer.sendAsync(topic.buildMessage("shared").build()));
    regions.awaitStandby();
    List<Machine> oldRegion = regions.getPrimary();
    List<Machine> newRegion = regions.getStandby();
    Runnable healRegions = SecondRegion.blockLinks(oldRegion, newRegion);
    Runnable healOldSide = blockClient(topic.sender, newRegion);
    Runnable healNewSide = blockClient(other, oldRegion);
    regions.startFailover();
    topic.sendBodies(List.of("old side"));
    awaitNewSession(other);
    scenario.awaitResult(other.producer.sendAsync(topic.buildMessage("new side").build()));

    // The client of the new epoch reaches only the old region, which has not been fenced yet.
    healNewSide.run();
    Runnable healClient = blockClient(other, newRegion);
    CompletableFuture<SendResult> delayed =
        other.producer.sendAsync(topic.buildMessage("not to the old epoch").build());
    scenario.runForMs(30_000);
    assertThat(delayed).isNotDone();
    healClient.run();
    scenario.awaitResult(delayed);

    healRegions.run();
    healOldSide.run();
    scenario.runUntil(
        "the old region is fenced",
        () ->
            oldRegion.stream().allMatch(node -> Scenario.getReplica(node).getRegion().isFenced()));
    awaitNewSession(topic.sender);
    topic.sendBodies(List.of("healed"));
    assertThat(consumeBodies(4))
        .containsExactly("shared", "new side", "not to the old epoch", "healed");
    // The old region also has the probe if that was still in flight when the partition ended.
    Machine holder = SecondRegion.selectGroup(oldRegion, sourceGroupId).getFirst();
    assertThat(topic.getEndOffset(Scenario.getReplica(holder).getStateMachine())).isBetween(2L, 3L);
  }

  @Test
  void oldPrimaryAcknowledgesNothingWhenItStartsAgain() {
    topic.sendBodies(List.of("shipped"));
    regions.awaitStandby();
    List<Machine> oldRegion = regions.getPrimary();
    blockClient(topic.sender, regions.getStandby());
    List<Runnable> starts = oldRegion.stream().map(Scenario::stopNode).toList();
    regions.startFailover();
    regions.awaitPrimary();

    CompletableFuture<SendResult> send = topic.startSend("late");
    starts.forEach(Runnable::run);
    scenario.runForMs(20_000);

    assertThat(send).isNotDone();
  }

  /** Some groups have handed over when the region is lost, and others have not. */
  @ParameterizedTest(name = "after {0} ms, the old primary is lost: {1}")
  @CsvSource({"0,true", "0,false", "20,true", "20,false", "100,true", "100,false"})
  void failoverEndsASwitchoverThatHasLostARegion(int delayMs, boolean isOldPrimaryLost) {
    topic.sendBodies(List.of("shipped"));
    regions.awaitStandby();
    regions.decideSwitchover();
    scenario.runForMs(delayMs);
    List<Machine> survivors = isOldPrimaryLost ? regions.getPrimary() : regions.getStandby();
    (isOldPrimaryLost ? regions.getStandby() : regions.getPrimary()).forEach(Scenario::stopNode);
    scenario.runForMs(3000);

    regions.startFailover(survivors);
    regions.awaitPrimary();
    awaitNewSession(topic.sender);
    topic.sendBodies(List.of("after"));

    assertThat(consumeBodies(2)).containsExactly("shipped", "after");
  }

  @Test
  void fencedRegionTakesOverAgainWithWhatItDidNotShip() {
    topic.sendBodies(List.of("shipped"));
    regions.awaitStandby();
    List<Machine> first = regions.getPrimary();
    Runnable heal = SecondRegion.blockLinks(first, regions.getStandby());
    topic.sendBodies(List.of("unshipped"));
    regions.startFailover();
    regions.awaitPrimary();
    heal.run();
    scenario.runUntil(
        "the old region is fenced",
        () -> first.stream().allMatch(node -> Scenario.getReplica(node).getRegion().isFenced()));
    regions.getPrimary().forEach(Scenario::stopNode);

    regions.startFailover();
    regions.awaitPrimary();
    awaitNewSession(topic.sender);
    topic.sendBodies(List.of("after"));

    assertThat(consumeBodies(3)).containsExactly("shipped", "unshipped", "after");
  }

  /** A failover ends all sessions, so a send that has been transmitted has an unknown outcome. */
  private void awaitNewSession(ScriptedClient client) {
    scenario.awaitResult(
        client
            .producer
            .sendAsync(topic.buildMessage(PROBE).build())
            .handle((_, failure) -> failure));
  }

  private List<String> consumeBodies(int count) {
    return topic.startConsumer().awaitBodies(count).stream()
        .filter(body -> !body.equals(PROBE))
        .toList();
  }

  private static Runnable blockClient(ScriptedClient client, List<Machine> machines) {
    return new UndoList()
        .blockBothDirections(List.of(client.machine.getHost()), SecondRegion.listHosts(machines));
  }
}
