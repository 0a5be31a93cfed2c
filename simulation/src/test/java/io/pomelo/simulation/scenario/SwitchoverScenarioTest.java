package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.bench.checker.Outage;
import io.pomelo.broker.Broker;
import io.pomelo.client.CancelResult;
import io.pomelo.client.SendResult;
import io.pomelo.client.Transaction;
import io.pomelo.client.TransactionState;
import io.pomelo.controller.Controller;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.raft.Replica;
import io.pomelo.raft.Role;
import io.pomelo.server.NodeReplicas;
import io.pomelo.simulation.cluster.ClusterObserver;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.kernel.Kernel;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Exchanges the roles of two regions under the checked workload. */
class SwitchoverScenarioTest {
  /** Each is reached at the first poll of a node after which its condition holds. */
  enum Step {
    REQUESTED,
    CONTROLLER_HANDED_OVER,
    GROUP_HANDED_OVER,
    GROUP_JOINED_RAFT,
    GROUP_LEADS,
    PUBLISHED
  }

  enum Victim {
    THAT_NODE,
    OLD_REGION,
    NEW_REGION,
    LINK
  }

  private final Scenario scenario = new Scenario(2);
  private final SecondRegion regions = new SecondRegion(scenario);
  private boolean hasCrashed;

  @Test
  void tenSwitchoversKeepAllPromises() {
    ScriptedTopic topic = new ScriptedTopic(scenario, "scripted", 2);
    for (int i = 0; i < 10; i++) {
      regions.decideSwitchover();
      long startMs = scenario.kernel.getWallTimeMs();
      regions.awaitPrimary();
      topic.listKeys().forEach(key -> topic.sendBodies(key, List.of("after")));
      assertThat(scenario.kernel.getWallTimeMs() - startMs).isLessThan(5000);
      regions.awaitStandby();
    }
    assertThat(Scenario.getReplica(scenario.awaitLeader()).getLog().getRestoreGeneration())
        .isZero();
    scenario.checkPromises();
  }

  @Test
  void transactionsAndTimersOfOneRegionAreResolvedInTheOther() {
    ScriptedTopic topic = new ScriptedTopic(scenario, "scripted", 1);
    RecordingConsumer consumer = topic.startConsumer();
    AtomicReference<TransactionState> state = new AtomicReference<>(TransactionState.UNKNOWN);
    Transaction transaction =
        scenario.awaitResult(
            topic
                .sender
                .newTransactionProducer(_ -> state.get())
                .prepareAsync(List.of(topic.buildMessage("created").build())));
    topic.sendBodies(List.of("paid"));
    SendResult timer =
        topic
            .sendMessages(List.of(topic.buildMessage("timeout").delay(Duration.ofHours(1)).build()))
            .getFirst();

    regions.decideSwitchover();
    regions.awaitPrimary();
    assertThat(consumer.getBodies()).as("before %s is resolved", transaction.getId()).isEmpty();
    state.set(TransactionState.COMMITTED);

    assertThat(consumer.awaitBodies(2)).containsExactly("created", "paid");
    assertThat(
            scenario.awaitResult(
                topic.sender.producer.cancelTimerAsync(timer.getTimerHandle().orElseThrow())))
        .isEqualTo(CancelResult.CANCELLED);
    scenario.checkPromises();
  }

  static Stream<Arguments> listCrashes() {
    return Stream.of(Step.values())
        .flatMap(step -> Stream.of(Victim.values()).map(victim -> Arguments.of(step, victim)));
  }

  @ParameterizedTest(name = "{0}, {1}")
  @MethodSource("listCrashes")
  void switchoverFinishesAfterAFaultAtEachStep(Step step, Victim victim) {
    List<Machine> oldRegion = regions.getPrimary();
    List<Machine> newRegion = regions.getStandby();
    scenario.cluster.addObserver(
        new ClusterObserver() {
          @Override
          public void onPolled(Machine machine, NodeReplicas replicas) {
            if (!hasCrashed && hasReached(step, newRegion.contains(machine), machine, replicas)) {
              hasCrashed = true;
              scenario.kernel.scheduleEvent(
                  0, () -> injectFault(victim, machine, oldRegion, newRegion));
            }
          }
        });

    try (Outage _ = scenario.beginMajorityOutage()) {
      regions.decideSwitchover();
      regions.awaitStandby();
      scenario.runUntil("sends succeed", scenario.workload.expectAcknowledgements());
      scenario.runForMs(5000);
    }

    assertThat(hasCrashed).isTrue();
    assertThat(Scenario.getReplica(scenario.awaitLeader()).getLog().getRestoreGeneration())
        .isZero();
    scenario.checkPromises();
  }

  private static boolean hasReached(
      Step step, boolean isInNewRegion, Machine machine, NodeReplicas replicas) {
    Replica<Broker> broker = replicas.getBrokerReplica();
    Optional<Replica<Controller>> controller = replicas.findControllerReplica();
    return switch (step) {
      case REQUESTED ->
          !isInNewRegion
              && controller
                  .filter(replica -> replica.getStatus().role() == Role.CANDIDATE)
                  .isPresent();
      case CONTROLLER_HANDED_OVER ->
          controller.filter(replica -> replica.getRegion().getEpoch().number() == 1).isPresent();
      case GROUP_HANDED_OVER -> broker.getRegion().getEpoch().number() == 1;
      case GROUP_JOINED_RAFT -> isInNewRegion && broker.getRegion().isActive();
      case GROUP_LEADS -> isInNewRegion && broker.isLeader();
      case PUBLISHED ->
          isInNewRegion
              && broker.getStateMachine().getMetadata().getNodes().stream()
                  .anyMatch(node -> node.clientAddress().startsWith(machine + ":"));
    };
  }

  private void injectFault(
      Victim victim, Machine machine, List<Machine> oldRegion, List<Machine> newRegion) {
    switch (victim) {
      case THAT_NODE -> machine.cutPower();
      case OLD_REGION -> oldRegion.forEach(Machine::cutPower);
      case NEW_REGION -> newRegion.forEach(Machine::cutPower);
      case LINK ->
          scenario.kernel.scheduleEvent(
              3 * Kernel.SECOND, SecondRegion.blockLinks(oldRegion, newRegion));
    }
  }

  @Test
  void moveContinuesThroughSwitchovers() {
    scenario.workload.getChecker().expectSplits();
    ScriptedClient operator = new ScriptedClient(scenario);
    scenario.observeRequests(FrameType.READ_SHARD, _ -> hasCrashed = true);
    var _ =
        operator.client.newAdminClient().getGrowth().setGroupStatusAsync(1, GroupStatus.DRAINING);
    scenario.runUntil("the copy has begun", () -> hasCrashed);

    regions.decideSwitchover();

    scenario.runUntil(
        "the group is removed", () -> !scenario.cluster.listRemovedGroupIds().isEmpty());
    scenario.cluster.shutDownGroup(1);
    scenario.checkPromises();
  }

  @Test
  void absentStandbyDelaysNoSendAndCatchesUp() {
    List<Runnable> starts = regions.getStandby().stream().map(Scenario::stopNode).toList();
    scenario.runForMs(20_000);
    assertThat(Scenario.getReplica(scenario.awaitLeader()).getLog().getStandbyLagMs())
        .isGreaterThan(19_000);

    starts.forEach(Runnable::run);
    regions.awaitStandby();
    regions.decideSwitchover();
    regions.awaitPrimary();
    scenario.checkPromises();
  }
}
