package io.pomelo.simulation.scenario;

import static io.pomelo.simulation.scenario.Scenario.getReplica;
import static io.pomelo.simulation.scenario.ScriptedTopic.listBodies;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.bench.checker.Outage;
import io.pomelo.client.SendResult;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.simulation.cluster.Machine;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TimerScenarioTest {
  private final Scenario scenario = new Scenario();
  private final ScriptedTopic topic = new ScriptedTopic(scenario, "scripted", 1);
  private final RecordingConsumer consumer = topic.startConsumer();
  private final Machine leader = scenario.awaitLeader();

  /** The start of a bucket that is 3 to 4 s ahead. */
  private final long dueMs = (scenario.kernel.getWallTimeMs() / 1000 + 4) * 1000;

  /**
   * 125,000 timers fall due in one second, among 250,000. On one broker: among 2.5 million, and 3
   * million due. Expected: all within 5 s; sends continue, in the simulation within twice their
   * limit.
   */
  @Test
  void f22BurstAmongPendingTimersArrivesOnTimeAndDelaysNoSend() {
    ScriptedTopic pending = new ScriptedTopic(scenario, "pending", 1);
    pending.sendTimers(listBodies(0, 125_000), dueMs + 120_000, 1_800_000);
    topic.sendTimers(listBodies(0, 125_000), dueMs, 1000);
    SteadySender sender = new SteadySender(scenario);
    assertThat(scenario.kernel.getWallTimeMs()).isLessThan(dueMs);

    consumer.assertTimersArriveOnTime(listBodies(0, 125_000));

    assertThat(sender.stopAndVerify()).isLessThanOrEqualTo(2 * SteadySender.LATENCY_TARGET_MS);
    scenario.awaitResult(pending.sender.client.newAdminClient().deleteTopicAsync("pending"));
    scenario.checkPromises();
  }

  /**
   * One timer is due in each millisecond of two adjacent buckets. Expected: none enters its queue
   * early on any replica.
   */
  @Test
  void f23NoTimerAroundABucketBoundaryIsVisibleEarly() {
    topic.sendTimers(listBodies(0, 2000), dueMs - 1000, 2000);
    scenario.observeBrokers(
        (machine, broker) -> {
          long dueCount = Math.max(0, scenario.kernel.getWallTimeMs() - (dueMs - 1000) + 1);
          assertThat(topic.getEndOffset(broker))
              .as("visible timers on %s", machine)
              .isLessThanOrEqualTo(dueCount);
        });

    consumer.assertTimersArriveOnTime(listBodies(0, 2000));
    scenario.checkPromises();
  }

  /**
   * The leader loses power after firing half of 50,000 timers. Expected: each arrives once, within
   * 5 s.
   */
  @Test
  void f24LeaderKilledHalfwayThroughABucketFiresEachTimerOnce() {
    List<String> bodies = listBodies(0, 50_000);
    topic.sendTimers(bodies, dueMs, 0);
    CompletableFuture<Long> firedCountAtKill = new CompletableFuture<>();
    scenario.observeBrokers(
        (_, broker) -> {
          if (topic.getEndOffset(broker) >= bodies.size() / 2
              && firedCountAtKill.complete(topic.getEndOffset(broker))) {
            // Unlike a kill, this closes no connection, so the election takes longest.
            scenario.kernel.scheduleEvent(0, leader::cutPower);
          }
        });
    Runnable restartLeader = leader.blockRestart();

    consumer.assertTimersArriveOnTime(bodies);

    assertThat(firedCountAtKill.resultNow()).isLessThan(bodies.size() * 3L / 4);
    restartLeader.run();
    scenario.checkPromises();
  }

  /**
   * Two nodes stop 10 ms before timers fall due, for two minutes. Expected: all arrive, within 5 s
   * of the restart.
   */
  @Test
  void f25TimersThatFallDueWithoutAMajorityArriveLateButIntact() {
    topic.sendTimers(listBodies(0, 1000), dueMs, 60_000);
    scenario.runForMs(dueMs - 10 - scenario.kernel.getWallTimeMs());

    List<Runnable> restarts = scenario.listFollowers().stream().map(Scenario::stopNode).toList();
    try (Outage _ = scenario.beginMajorityOutage()) {
      scenario.runForMs(120_000);
    }
    assertThat(consumer.getBodies()).isEmpty();
    restarts.forEach(Runnable::run);

    assertThat(consumer.awaitBodies(1000)).containsExactlyInAnyOrderElementsOf(listBodies(0, 1000));
    assertThat(consumer.getLatenessMs().getMax()).isBetween(119_000L, 125_000L);
    scenario.checkPromises();
  }

  /**
   * An isolated leader appends timers, a successor overwrites them, and the first leads again.
   * Expected: only the committed timers fire, on time.
   */
  @Test
  void f26TruncatedTimersNeverFireWhenTheirLeaderReturns() {
    ScriptedClient isolatedClient = new ScriptedClient(scenario);
    long laterDueMs = dueMs + 10_000;
    scenario.awaitResult(
        isolatedClient.producer.sendAsync(
            topic.createTimer(listBodies(0, 1).getFirst(), laterDueMs)));
    Runnable unblock = Scenario.blockLinks(leader, scenario.listFollowers());
    long startPosition = getReplica(leader).getStatus().endPosition();
    List<CompletableFuture<SendResult>> truncatedSends =
        listBodies(5000, 7000).stream()
            .map(body -> isolatedClient.producer.sendAsync(topic.createTimer(body, laterDueMs)))
            .toList();
    scenario.runForMs(100);
    // The client would otherwise repeat the sends at the next leader.
    isolatedClient.machine.crashProcess();
    long truncatedEndPosition = getReplica(leader).getStatus().endPosition();
    assertThat(truncatedEndPosition - startPosition)
        .isGreaterThan((long) truncatedSends.size() * MessageRecord.HEADER_SIZE);
    scenario.runUntil("the leader steps down", () -> !getReplica(leader).isLeader());
    Machine successor = scenario.awaitLeader();
    topic.sendTimers(listBodies(1, 4000), laterDueMs, 1000);
    assertThat(getReplica(successor).getStatus().commitPosition())
        .isGreaterThan(truncatedEndPosition);

    unblock.run();
    scenario.awaitRecovery();
    CompletableFuture<Boolean> isTransferred = new CompletableFuture<>();
    getReplica(successor).transferLeadership(leader.getConfig().nodeId(), isTransferred::complete);
    assertThat(scenario.awaitResult(isTransferred)).isTrue();
    assertThat(scenario.kernel.getWallTimeMs()).isLessThan(laterDueMs);

    consumer.assertTimersArriveOnTime(listBodies(0, 4000));
    scenario.checkPromises();
  }

  /**
   * The leader's clock steps 10 minutes ahead, is corrected, then steps 10 minutes back. Expected:
   * no timer is early or late; the leader logs both skews.
   */
  @Test
  void f28StepsOfTheLeadersClockFireNoTimerEarlyAndAreReported() {
    String warning = "broker of node " + leader.getConfig().nodeId() + " detects clock skew";
    long stepMs = Duration.ofMinutes(10).toMillis();
    topic.sendTimers(listBodies(0, 100), dueMs, 20_000);
    assertThat(scenario.listLogLines(warning)).isEmpty();

    leader.getClock().stepWallTime(stepMs);
    scenario.runForMs(10_000);
    assertThat(scenario.listLogLines(warning)).anyMatch(line -> line.contains("behind"));
    leader.getClock().stepWallTime(-stepMs);
    topic.sendTimers(listBodies(100, 200), scenario.kernel.getWallTimeMs() + 1000, 15_000);
    scenario.runForMs(3000);
    leader.getClock().stepWallTime(-stepMs);

    consumer.assertTimersArriveOnTime(listBodies(0, 200));
    assertThat(scenario.listLogLines(warning)).hasSize(4).anyMatch(line -> line.contains("ahead"));
    leader.getClock().stepWallTime(stepMs);
    scenario.checkPromises();
  }
}
