package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.frame.FrameType;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Requests whose number would grow with the square of the group count. */
class ManyGroupsScenarioTest {
  private static final int GROUP_COUNT = 50;

  private final Scenario scenario = new Scenario(GROUP_COUNT);

  @Test
  void leadersAskAllOtherGroupsOnlyOnceTheControllerHasBeenSilentForLonger() {
    AtomicInteger queryCount = new AtomicInteger();
    scenario.runForMs(2000);
    scenario.observeRequests(FrameType.GET_SUBSCRIPTION_VERSION, _ -> queryCount.incrementAndGet());

    scenario.cluster.getControllerGroup().getMachines().forEach(Scenario::stopNode);
    scenario.runForMs(6000);

    int queriesPerRound = GROUP_COUNT * (GROUP_COUNT - 1);
    assertThat(queryCount.get()).isBetween(queriesPerRound, 4 * queriesPerRound);
  }
}
