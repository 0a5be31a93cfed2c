package io.pomelo.simulation.scenario;

import static io.pomelo.simulation.scenario.Scenario.blockLinks;
import static io.pomelo.simulation.scenario.Scenario.getReplica;
import static io.pomelo.simulation.scenario.Scenario.stopNode;
import static io.pomelo.simulation.scenario.ScriptedTopic.listBodies;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.bench.checker.Outage;
import io.pomelo.client.CancelResult;
import io.pomelo.client.SendResult;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.raft.Role;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.kernel.SeededRandom;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ReplicationScenarioTest {
  private final Scenario scenario = new Scenario();
  private final ScriptedTopic topic = new ScriptedTopic(scenario, "scripted", 1);
  private final Machine leader = scenario.awaitLeader();
  private final Machine follower = scenario.listFollowers().getFirst();
  private final Machine otherFollower = scenario.listFollowers().getLast();

  /**
   * All nodes lose power at the instant of an acknowledgement, ten times. Expected: every
   * acknowledged message is delivered.
   */
  @Test
  void f01PowerLossOfAllReplicasLosesNoAcknowledgedSend() {
    SteadySender sender = new SteadySender(scenario);
    for (int round = 0; round < 10; round++) {
      scenario.runForMs(500);
      // The power fails at the instant of an acknowledgement.
      scenario.awaitResult(
          topic
              .startSend(listBodies(0, 10).get(round))
              .thenRun(
                  () ->
                      scenario.kernel.scheduleEvent(
                          0, () -> scenario.cluster.getMachines().forEach(Machine::cutPower))));
      scenario.awaitRecovery();
    }

    assertThat(topic.startConsumer().awaitBodies(10)).isEqualTo(listBodies(0, 10));
    sender.stopAndVerify();
    scenario.checkPromises();
  }

  /**
   * A follower syncs an entry and loses power; the leader dies before it has announced the commit.
   * Expected: that follower is elected, and the message is delivered.
   */
  @Test
  void f02EntrySurvivesFollowerRestartAndLeaderKillBeforeItsCommitIsAnnounced() {
    topic.sendBodies(List.of("earlier"));
    Runnable restartOtherFollower = stopNode(otherFollower);
    Runnable releaseDisk = follower.getDisk().stallTasks();
    CompletableFuture<SendResult> send = topic.startSend("confirmed");
    scenario.runForMs(50);
    Runnable unblockLeader = leader.getHost().blockTarget(follower.getHost());
    releaseDisk.run();
    long position = MessageId.tryParse(scenario.awaitResult(send).getMessageId()).position();
    assertThat(getReplica(follower).getStatus().commitPosition()).isLessThan(position);

    follower.cutPower();
    Runnable restartLeader = stopNode(leader);
    restartOtherFollower.run();

    assertThat(scenario.awaitLeader()).isEqualTo(follower);
    assertThat(topic.startConsumer().awaitBodies(2)).containsExactly("earlier", "confirmed");
    unblockLeader.run();
    restartLeader.run();
    scenario.checkPromises();
  }

  /**
   * Nodes are paused and killed at random while a producer pipelines one key. Expected: each
   * message is stored once, at one offset.
   */
  @Test
  void f03RetriesUnderPausesAndKillsStoreOneCopyAtOneOffset() {
    SteadySender sender = new SteadySender(scenario);
    SeededRandom random = scenario.kernel.getRandom();
    for (int round = 0; round < 16; round++) {
      Machine target =
          round % 2 == 0
              ? scenario.awaitLeader()
              : random.chooseElement(scenario.cluster.getMachines());
      Runnable resume =
          random.nextBoolean()
              ? stopNode(target)
              : target.findInstance().orElseThrow().getProcess().pauseThreads();
      scenario.runForMs(random.nextLong(100, 2500));
      resume.run();
      scenario.awaitRecovery();
    }

    assertThat(sender.stopAndVerify()).as("latency of a retried send").isGreaterThan(500);
    scenario.checkPromises();
  }

  /**
   * The link between the leader and one follower is blocked for 20 s. Expected: the term does not
   * change; sends stay within their limit.
   */
  @Test
  void f04BlockedLinkToOneFollowerChangesNeitherLeaderNorLatency() {
    long term = getReplica(leader).getStatus().term();
    SteadySender sender = new SteadySender(scenario);

    Runnable unblock = blockLinks(leader, List.of(follower));
    scenario.runForMs(20_000);
    unblock.run();
    scenario.awaitRecovery();

    assertThat(scenario.cluster.getMachines())
        .allMatch(machine -> getReplica(machine).getStatus().term() == term);
    assertThat(sender.stopAndVerify()).isLessThanOrEqualTo(SteadySender.LATENCY_TARGET_MS);
    scenario.checkPromises();
  }

  /**
   * The leader's disk stalls for 60 s; a timer is cancelled meanwhile. Expected: sends resume
   * within 2 s. Timers fire once and on time, the cancelled one never. No consumer loses its
   * membership.
   */
  @Test
  void f05LeaderWithAStalledDiskFiresNoTimerAndRevokesNoConsumer() {
    RecordingConsumer consumer = topic.startConsumer();
    SteadySender sender = new SteadySender(scenario);
    long startMs = scenario.kernel.getWallTimeMs();
    topic.sendTimers(listBodies(0, 70), startMs + 500, 70_000);
    String handle =
        topic
            .sendTimers(List.of("cancelled during the stall"), startMs + 30_000, 0)
            .getFirst()
            .getTimerHandle()
            .orElseThrow();
    AtomicInteger joinCount = new AtomicInteger();
    scenario.observeRequests(FrameType.JOIN_GROUP, _ -> joinCount.incrementAndGet());

    Runnable releaseDisk = leader.getDisk().stallTasks();
    scenario.runForMs(10_000);
    assertThat(scenario.awaitResult(topic.sender.producer.cancelTimerAsync(handle)))
        .isEqualTo(CancelResult.CANCELLED);
    scenario.runForMs(50_000);
    releaseDisk.run();

    consumer.assertTimersArriveOnTime(listBodies(0, 70));
    assertThat(scenario.awaitLeader()).isNotEqualTo(leader);
    assertThat(joinCount).as("joins of consumers that lost their membership").hasValue(0);
    assertThat(sender.stopAndVerify()).isLessThan(2000);
    scenario.checkPromises();
  }

  /**
   * Of the two nodes with an entry, one is erased and one stops. Expected: no leader until the
   * stopped node returns; the erased one is then rebuilt and votes.
   */
  @Test
  void f06ErasedReplicaHelpsElectNoLeaderAndIsRebuilt() {
    Runnable restartOtherFollower = stopNode(otherFollower);
    topic.sendBodies(listBodies(0, 100));
    Outage outage = scenario.beginMajorityOutage();
    Runnable restartFollower = stopNode(follower);
    follower.getDisk().eraseFiles();
    Runnable restartLeader = stopNode(leader);
    Set<Machine> leaders = new HashSet<>();
    scenario.observeBrokers(
        (machine, _) -> {
          if (getReplica(machine).isLeader()) {
            leaders.add(machine);
          }
        });

    restartFollower.run();
    restartOtherFollower.run();
    scenario.runForMs(15_000);
    assertThat(leaders).isEmpty();
    assertThat(getReplica(follower).getStatus().role()).isEqualTo(Role.LEARNER);
    restartLeader.run();
    outage.close();
    scenario.awaitRecovery();

    assertThat(getReplica(follower).getStatus().role()).isEqualTo(Role.FOLLOWER);
    restartLeader = stopNode(leader);
    assertThat(topic.startConsumer().awaitBodies(100)).isEqualTo(listBodies(0, 100));
    restartLeader.run();
    scenario.checkPromises();
  }

  /**
   * Leadership is transferred to a follower that lags by more than the replication window.
   * Expected: the transfer fails; sends stay within their limit.
   */
  @Test
  void f07TransferToALaggingFollowerIsRefusedWhileSendsContinue() {
    Runnable restoreDisk = follower.getDisk().delayTasks(4 * Kernel.SECOND);
    topic.sendBodies(Collections.nCopies(48, "x".repeat(1 << 20)));
    scenario.runForMs(1000);
    SteadySender sender = new SteadySender(scenario);

    CompletableFuture<Boolean> isTransferred = new CompletableFuture<>();
    getReplica(leader).transferLeadership(follower.getConfig().nodeId(), isTransferred::complete);

    assertThat(scenario.awaitResult(isTransferred)).isFalse();
    assertThat(getReplica(follower).getLog().getApplyLagBytes()).isGreaterThan(8 << 20);
    assertThat(sender.stopAndVerify()).isLessThanOrEqualTo(SteadySender.LATENCY_TARGET_MS);
    assertThat(scenario.awaitLeader()).isEqualTo(leader);
    restoreDisk.run();
    scenario.checkPromises();
  }
}
