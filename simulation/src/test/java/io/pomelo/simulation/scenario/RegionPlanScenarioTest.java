package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.ExpectedFailure;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.simulation.cluster.Machine;
import org.junit.jupiter.api.Test;

/** Changes the standby region while some nodes lack the region plan, or have yet to follow it. */
class RegionPlanScenarioTest {
  private static final long SEED = Long.getLong("scenario.seed", 1);

  @Test
  @ExpectedFailure(bug = "region-add-stops-group-added-after-failover", message = "caught up|serves")
  void groupAddedAfterAFailoverGetsAStandby() {
    RegionOperator operator = new RegionOperator(SEED, FormatVersion.CURRENT);
    operator.replaceLostPrimary();
    operator.addGroup();
    operator.sendMessages();

    operator.regions.addStandby();

    operator.checkRegions();
  }

  @Test
  @ExpectedFailure(bug = "region-add-on-rebuilt-node-swaps-regions", message = "caught up|serves")
  void rebuiltControllerLeaderAddsAStandby() {
    RegionOperator operator = new RegionOperator(SEED, FormatVersion.V4);
    operator.switchOver();
    operator.removeStandby();
    Machine rebuilt = operator.regions.getPrimary().getFirst();
    operator.rebuildNode(rebuilt);
    operator.regions.transferControllerLeadership(rebuilt);

    operator.regions.addStandby();

    operator.checkRegions();
  }

  @Test
  @ExpectedFailure(bug = "region-remove-strands-switching-group", message = "epoch 1 serves")
  void removalIsRefusedUntilEachGroupHasSwitchedOver() {
    RegionOperator operator = new RegionOperator(SEED, FormatVersion.CURRENT);
    operator.addGroup();
    operator.sendMessages();

    assertThat(operator.tryRemoveDuringSwitchover(1).orElseThrow())
        .contains("group 1", "pomelo cluster standby failover");

    operator.removeStandby();
    operator.checkRegions();
  }
}
