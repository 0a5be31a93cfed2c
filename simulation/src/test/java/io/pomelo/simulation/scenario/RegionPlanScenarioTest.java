package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.region.RegionPlan;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.simulation.cluster.Disk;
import io.pomelo.simulation.cluster.Machine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes the standby region while some nodes lack the region plan, or have yet to follow it. */
class RegionPlanScenarioTest {
  private static final long SEED = Long.getLong("scenario.seed", 1);

  @Test
  void groupAddedAfterAFailoverGetsAStandby() {
    RegionOperator operator = new RegionOperator(SEED, FormatVersion.CURRENT);
    operator.replaceLostPrimary();
    operator.addGroup();
    operator.sendMessages();

    operator.regions.addStandby();

    operator.checkRegions();
  }

  @Test
  void replicaOfAGroupAddedAfterAFailoverFollowsASwitchoverThatItHasMissed() {
    RegionOperator operator = new RegionOperator(SEED, FormatVersion.CURRENT);
    operator.replaceLostPrimary();
    operator.addGroup();
    operator.regions.addStandby();
    operator.sendMessages();

    operator.switchOverWithout(
        SecondRegion.selectGroup(operator.regions.getPrimary(), 1).getFirst());

    operator.checkRegions();
  }

  /** The old primary's disks stand for a backup: they have other directory ids and voters. */
  @Test
  void groupRestoredFromBeforeAFailoverKeepsItsVoters() throws IOException {
    RegionOperator operator = new RegionOperator(SEED, FormatVersion.CURRENT);
    operator.addGroup();
    operator.sendMessages();
    List<Disk.Image> backup = RestoreScenarioTest.createBackup(operator.scenario);
    operator.replaceLostPrimary();
    List<Machine> machines = SecondRegion.selectGroup(operator.regions.getPrimary(), 1);
    List<Runnable> starts = machines.stream().map(Scenario::stopNode).toList();

    // Each node has the region plan before an election or a witness can raise its term.
    List<Machine> others = SecondRegion.selectGroup(operator.regions.getPrimary(), 0);
    Runnable healLinks = SecondRegion.blockLinks(machines, others);
    RegionPlan plan =
        Objects.requireNonNull(operator.regions.fetchReport(others.getFirst()).plan());
    for (int index = 0; index < machines.size(); index++) {
      NodeConfig config = machines.get(index).getConfig();
      Disk disk = machines.get(index).getDisk();
      disk.restoreImage(backup.get(config.nodeId()), /* isInPlace= */ true);
      disk.getFileSystem().deleteRecursively(config.getPlanFile());
      disk.getFileSystem().deleteRecursively(config.dataDirectory().resolve("regions"));
      disk.eraseWitnesses();
      starts.get(index).run();
      operator.scenario.runForMs(100);
      operator.scenario.cluster.offerPlan(1);
      operator.scenario.runForMs(100);
      operator.regions.sendPlan(machines.get(index), plan);
      operator.scenario.runForMs(100);
      assertThat(operator.regions.fetchReport(machines.get(index)).plan()).isNotNull();
      assertThat(Scenario.getReplica(machines.get(index)).getRegion().getEpoch().voters())
          .as("the voters that a failover has imposed")
          .isEmpty();
    }
    healLinks.run();

    operator.checkRegions();
  }

  /** A node of release 0.4.0 would stop the group. */
  @Test
  void groupAddedAfterAFailoverGetsNoPlanBeforeTheUpgradeIsFinalized() {
    RegionOperator operator = new RegionOperator(SEED, FormatVersion.V4);
    operator.replaceLostPrimary();
    operator.addGroup();

    assertThat(operator.regions.tryAddStandby().orElseThrow())
        .contains("group 1", "finalize-upgrade");

    assertThat(SecondRegion.selectGroup(operator.regions.getPrimary(), 1))
        .allMatch(machine -> operator.regions.fetchReport(machine).plan() == null);
  }

  @Test
  void newNodesGetThePlanWithoutAStandby() {
    RegionOperator operator = new RegionOperator(SEED, FormatVersion.CURRENT);
    operator.switchOver();
    operator.removeStandby();
    Machine rebuilt = operator.regions.getPrimary().getFirst();
    Machine added = SecondRegion.selectGroup(operator.regions.getPrimary(), 1).getFirst();

    operator.rebuildNode(rebuilt);
    operator.addGroup();
    operator.scenario.runForMs(3000);

    assertThat(List.of(rebuilt, added))
        .map(machine -> operator.regions.fetchReport(machine).version().epoch())
        .containsOnly(1L);
  }

  /** At format version 4, no node passes the plan on while there is no standby. */
  @ParameterizedTest(name = "format version {0}")
  @ValueSource(ints = {FormatVersion.V4, FormatVersion.CURRENT})
  void rebuiltControllerLeaderAddsAStandby(int formatVersion) {
    RegionOperator operator = new RegionOperator(SEED, formatVersion);
    operator.switchOver();
    operator.removeStandby();
    Machine rebuilt = operator.regions.getPrimary().getFirst();
    operator.rebuildNode(rebuilt);
    operator.regions.transferControllerLeadership(rebuilt);

    operator.regions.addStandby();

    operator.checkRegions();
  }

  @Test
  void removalIsRefusedUntilEachGroupHasSwitchedOver() {
    RegionOperator operator = new RegionOperator(SEED, FormatVersion.CURRENT);
    operator.addGroup();
    operator.sendMessages();

    assertThat(operator.tryRemoveDuringSwitchover(1).orElseThrow())
        .contains("group 1", "pomelo cluster standby failover");

    operator.removeStandby();
    operator.checkRegions();
  }

  @ParameterizedTest(name = "node is fenced before it stops: {0}")
  @ValueSource(booleans = {false, true})
  void nodeThatMissesARejoinAndAFailoverBackRebuilds(boolean isFencedFirst) throws IOException {
    RegionOperator operator = new RegionOperator(SEED, FormatVersion.CURRENT);
    Scenario scenario = operator.scenario;
    SecondRegion regions = operator.regions;
    List<Machine> east = regions.getPrimary();
    List<Machine> west = regions.getStandby();
    ScriptedTopic topic = new ScriptedTopic(scenario, "unshipped", 1);
    regions.awaitStandby();
    Runnable healLinks = SecondRegion.blockLinks(east, west);
    topic.sendBodies(ScriptedTopic.listBodies(0, 20));
    topic.sender.machine.crashProcess();
    scenario.runForMs(2000);
    List<Runnable> starts = new ArrayList<>(east.stream().map(Scenario::stopNode).toList());
    healLinks.run();
    regions.startFailover();
    regions.awaitPrimary();
    operator.sendMessages();
    if (isFencedFirst) {
      starts.get(2).run();
      scenario.runForMs(3000);
      assertThat(regions.fetchReport(east.get(2)).isFenced()).isTrue();
      starts.set(2, Scenario.stopNode(east.get(2)));
    }
    starts.get(0).run();
    starts.get(1).run();
    scenario.runForMs(3000);
    regions.endFence();
    scenario.runForMs(10_000);
    west.forEach(Scenario::stopNode);
    regions.startFailover();
    scenario.runForMs(5000);

    starts.get(2).run();

    regions.awaitPrimary();
    assertThat(east.get(2).getDisk().getFileSystem().listNames(Disk.DATA_DIRECTORY))
        .contains("broker.discarded-1");
    operator.checkRegions();
  }
}
