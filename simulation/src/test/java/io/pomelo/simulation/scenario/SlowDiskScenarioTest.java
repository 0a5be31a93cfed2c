package io.pomelo.simulation.scenario;

import static io.pomelo.simulation.scenario.Scenario.getReplica;
import static io.pomelo.simulation.scenario.ScriptedTopic.listBodies;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.raft.ReplicaStatus;
import io.pomelo.simulation.cluster.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowDiskScenarioTest {
  private static final long UNLIMITED = 1L << 30;

  private final Scenario scenario = new Scenario();
  private final ScriptedTopic topic = new ScriptedTopic(scenario, "scripted", 1);
  private final Machine leader = scenario.awaitLeader();

  @Test
  void acknowledgementsDoNotWaitForTheLeadersDisk() {
    SteadySender sender = new SteadySender(scenario);
    Runnable releaseDisk = leader.getDisk().stallTasks();
    scenario.runForMs(300);
    releaseDisk.run();

    assertThat(sender.stopAndVerify()).isLessThanOrEqualTo(SteadySender.LATENCY_TARGET_MS);
    assertThat(scenario.awaitLeader()).isEqualTo(leader);
    scenario.checkPromises();
  }

  @Test
  void stallOfAllDisksIsLoggedAndTimersArriveAtItsEnd() {
    RecordingConsumer consumer = topic.startConsumer();
    List<String> timers = listBodies(0, 200);
    topic.sendTimers(timers, scenario.kernel.getWallTimeMs() + 1000, 5000);
    List<Runnable> releases =
        scenario.cluster.getMachines().stream()
            .map(machine -> machine.getDisk().stallTasks())
            .toList();
    try (var _ = scenario.beginMajorityOutage()) {
      scenario.runForMs(8000);
    }
    assertThat(scenario.listLogLines("has a stalled disk"))
        .filteredOn(line -> line.contains("Replica broker"))
        .hasSize(3);

    releases.forEach(Runnable::run);
    scenario.runForMs(2000);

    assertThat(consumer.getBodies()).containsExactlyInAnyOrderElementsOf(timers);
    scenario.checkPromises();
  }

  @Test
  void sendsThatTheLeaderNeverSyncedSurvivePowerLossOfAllNodes() {
    topic.sendBodies(listBodies(0, 1));
    Runnable releaseDisk = leader.getDisk().stallTasks();
    topic.sendBodies(listBodies(1, 50));
    ReplicaStatus status = getReplica(leader).getStatus();
    assertThat(status.appliedPosition()).isGreaterThan(status.durablePosition());

    scenario.cluster.getMachines().forEach(Machine::cutPower);
    releaseDisk.run();
    scenario.awaitRecovery();

    assertThat(topic.startConsumer().awaitBodies(50)).isEqualTo(listBodies(0, 50));
    scenario.checkPromises();
  }

  @ParameterizedTest
  @CsvSource({"40,1000000000", "1000000,150000"})
  void slowLeaderHandsOverOnceAndTimersStayOnTime(long operationsPerSecond, long bytesPerSecond) {
    RecordingConsumer consumer = topic.startConsumer();
    List<String> timers = listBodies(0, 200);
    topic.sendTimers(timers, scenario.kernel.getWallTimeMs() + 1000, 20_000);
    SteadySender sender = new SteadySender(scenario);
    long term = getTerm();

    Runnable liftLimit = leader.getDisk().limitThroughput(operationsPerSecond, bytesPerSecond);
    scenario.runForMs(2000);
    assertThat(scenario.awaitLeader()).isNotEqualTo(leader);
    scenario.runForMs(40_000);

    assertThat(getTerm()).isEqualTo(term + 1);
    assertThat(sender.stopAndVerify()).isLessThan(1000);
    consumer.assertTimersArriveOnTime(timers);
    liftLimit.run();
    scenario.checkPromises();
  }

  /** With 40 operations a second, a single write can take over a second on any node. */
  @ParameterizedTest
  @CsvSource({"100,0", "40,3"})
  void leadershipDoesNotRotateWhenAllDisksAreSlow(long operationsPerSecond, int maxTransferCount) {
    SteadySender sender = new SteadySender(scenario);
    long term = getTerm();

    List<Runnable> limits = limitAllDisks(operationsPerSecond);
    scenario.runForMs(40_000);

    assertThat(getTerm()).isLessThanOrEqualTo(term + maxTransferCount);
    limits.forEach(Runnable::run);
    sender.stopAndVerify();
    scenario.checkPromises();
  }

  /** A due timer can need two commits: one in progress, and the one that fires it. */
  @Test
  void backgroundWritesLeaveSaturatedDisksToTheLog() {
    RecordingConsumer consumer = topic.startConsumer();
    List<String> timers = listBodies(0, 200);
    topic.sendTimers(timers, scenario.kernel.getWallTimeMs() + 1000, 35_000);
    SteadySender sender = new SteadySender(scenario);
    List<Runnable> limits = limitAllDisks(40);
    scenario.runForMs(40_000);
    limits.forEach(Runnable::run);

    assertThat(sender.stopAndVerify()).isLessThan(2500);
    consumer.assertTimersArriveOnTime(timers);
    scenario.checkPromises();
  }

  @Test
  void slownessThatFollowsTheLeaderMovesLeadershipOncePerNode() {
    SteadySender sender = new SteadySender(scenario);
    long term = getTerm();

    for (int i = 0; i < 100; i++) {
      Runnable liftLimit = scenario.awaitLeader().getDisk().limitThroughput(100, UNLIMITED);
      scenario.runForMs(90);
      liftLimit.run();
    }

    assertThat(getTerm()).isLessThanOrEqualTo(term + 3);
    sender.stopAndVerify();
    scenario.checkPromises();
  }

  private long getTerm() {
    return getReplica(scenario.awaitLeader()).getStatus().term();
  }

  private List<Runnable> limitAllDisks(long operationsPerSecond) {
    return scenario.cluster.getMachines().stream()
        .map(machine -> machine.getDisk().limitThroughput(operationsPerSecond, UNLIMITED))
        .toList();
  }
}
