package io.pomelo.simulation.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.scenario.MoveFaultScenarioTest.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Each attempt of a send that a frozen shard refuses takes space in the source's log. */
class FrozenSendScenarioTest {
  private static final String BODY = "sent during the freeze";

  @Test
  void producerBacksOffWhileAFreezeLastsUntilItsTimeout() {
    SplitTopic split = new SplitTopic(2);
    Scenario scenario = split.scenario;
    split.sendBodies("first");
    List<Machine> source = listMachines(scenario, split.sourceGroupId);
    List<Runnable> unblocks = new ArrayList<>();
    MoveFaultScenarioTest.observeSteps(
        scenario,
        split.sourceGroupId,
        step -> {
          if (step == Step.FREEZE && unblocks.isEmpty()) {
            listMachines(scenario, 1 - split.sourceGroupId)
                .forEach(target -> unblocks.add(Scenario.blockLinks(target, source)));
          }
        });
    AtomicInteger attemptCount = new AtomicInteger();
    scenario.observeRequests(
        FrameType.PRODUCE,
        body -> attemptCount.addAndGet(body.toString(UTF_8).contains(BODY) ? 1 : 0));
    var _ = split.admin.getGrowth().setGroupStatusAsync(split.sourceGroupId, GroupStatus.DRAINING);
    scenario.runUntil("the shard freezes", () -> !unblocks.isEmpty());
    long startMs = scenario.kernel.getWallTimeMs();

    split.sendBodies(BODY);

    assertThat(scenario.kernel.getWallTimeMs() - startMs).as("pause").isBetween(500L, 1000L);
    assertThat(attemptCount.get()).as("attempts").isBetween(2, 50);
  }

  private static List<Machine> listMachines(Scenario scenario, int groupId) {
    return scenario.cluster.getBrokerGroups().get(groupId).getMachines();
  }
}
