package io.pomelo.simulation.scenario;

import static io.pomelo.simulation.scenario.ScriptedTopic.listBodies;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.ExpectedFailure;
import io.pomelo.simulation.cluster.Machine;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A member falls silent without closing its connections, and then the leader fails. */
class ConsumerFailoverScenarioTest {
  private final Scenario scenario = new Scenario();
  private final ScriptedTopic topic = new ScriptedTopic(scenario, "scripted", 4);
  private final RecordingConsumer silentMember = topic.startConsumer();
  private final RecordingConsumer survivor = topic.startConsumer();

  @Test
  void electionDoesNotRestartTheLeaseOfASilentMember() {
    assertTimersOnTime(3000, Machine::killProcess);
  }

  @Test
  @ExpectedFailure(bug = "broker-election-restarts-silent-lease", message = "timer lateness")
  void timersAreOnTimeIfTheLeaderFailsBeforeItNoticesTheSilence() {
    assertTimersOnTime(500, Machine::cutPower);
  }

  @Test
  void timersAreOnTimeIfTheLeaderFails700MsAfterTheSilence() {
    assertTimersOnTime(700, Machine::cutPower);
  }

  private void assertTimersOnTime(long leaderFaultDelayMs, Consumer<Machine> leaderFault) {
    scenario.runForMs(1000);
    List<String> bodies = listBodies(0, 200);
    var _ = silentMember.host.machine.pauseProcess();
    topic.sendTimers(bodies, scenario.kernel.getWallTimeMs(), 1000);
    scenario.runForMs(leaderFaultDelayMs);
    Machine leader = scenario.awaitLeader();
    leaderFault.accept(leader);
    Runnable restart = leader.blockRestart();

    assertThat(survivor.awaitBodies(bodies.size())).containsExactlyInAnyOrderElementsOf(bodies);

    assertThat(survivor.getLatenessMs().getMax()).as("timer lateness").isLessThanOrEqualTo(5000);
    restart.run();
    scenario.checkPromises();
  }
}
