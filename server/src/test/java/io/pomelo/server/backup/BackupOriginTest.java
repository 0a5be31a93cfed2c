package io.pomelo.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.node.NodeDescriptor;
import io.pomelo.protocol.region.Region;
import io.pomelo.protocol.region.RegionPlan;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BackupOriginTest {
  private static final long RESTORE = 100;
  private static final long FAILOVER = 200;
  private static final Region EAST = createRegion("a", "b", "c");
  private static final Region WEST = createRegion("d", "e", "f");
  private static final Region TRIAL = createRegion("g", "h", "i");
  private static final RegionPlan PAIR = RegionPlan.NONE.revise(EAST, WEST, 0, 0);
  private static final RegionPlan FENCED =
      PAIR.failOverTo(true, WEST, RestoreGeneration.getFirstValue(FAILOVER), List.of());

  @Test
  void clusterThatWasNeverRestoredMayReplaceAllNodes() {
    assertThat(createOrigin(0, WEST).isContinuationOf(createOrigin(0, EAST))).isTrue();
  }

  @Test
  void switchoverContinuesARestoredCluster() {
    BackupOrigin switched = createOrigin(RESTORE, WEST, PAIR.raiseEpoch(1));

    assertThat(switched.isContinuationOf(createOrigin(RESTORE, EAST))).isTrue();
    assertThat(switched.isContinuationOf(createOrigin(RESTORE, TRIAL))).isFalse();
    assertThat(switched.isContinuationOf(createOrigin(0, EAST, PAIR))).isFalse();
  }

  @Test
  void restoredCopyAndOriginalDoNotContinueEachOther() {
    BackupOrigin original = createOrigin(0, EAST, PAIR);

    for (Region nodes : List.of(EAST, WEST, TRIAL)) {
      assertThat(createOrigin(RESTORE, nodes).isContinuationOf(original)).isFalse();
      assertThat(original.isContinuationOf(createOrigin(RESTORE, nodes))).isFalse();
    }
  }

  @Test
  void failoverContinuesOnlyTheOldPrimary() {
    BackupOrigin oldPrimary = createOrigin(0, EAST, PAIR);
    BackupOrigin fenced = createOrigin(FAILOVER, WEST, FENCED);
    BackupOrigin alone = createOrigin(FAILOVER, WEST, FENCED.revise(WEST, Region.EMPTY, 0, 0));

    assertThat(List.of(fenced, alone))
        .allMatch(origin -> origin.isContinuationOf(oldPrimary))
        .noneMatch(oldPrimary::isContinuationOf)
        .noneMatch(origin -> origin.isContinuationOf(createOrigin(RESTORE, TRIAL)));
    assertThat(fenced.mayLackDataOf(oldPrimary)).isTrue();
    assertThat(fenced.mayLackDataOf(fenced)).isFalse();
    assertThat(alone.mayLackDataOf(oldPrimary)).isFalse();
  }

  @Test
  void lineageFollowsTheReplacementOfNodesBetweenBackups() {
    BackupLineage lineage = new BackupLineage(createOrigin(RESTORE, WEST));
    assertThat(lineage.tryAddOrigin(createOrigin(RESTORE, EAST))).isFalse();

    assertThat(lineage.tryAddOrigin(createOrigin(RESTORE, createRegion("a", "e", "f")))).isTrue();

    assertThat(lineage.tryAddOrigin(createOrigin(RESTORE, EAST))).isTrue();
    assertThat(lineage.tryAddOrigin(createOrigin(RESTORE, TRIAL))).isFalse();
  }

  private static BackupOrigin createOrigin(long generation, Region primary) {
    return createOrigin(generation, primary, RegionPlan.NONE);
  }

  private static BackupOrigin createOrigin(long generation, Region primary, RegionPlan regions) {
    Topology initial =
        new BootstrapPlan(new UUID(0, 1), primary.nodes(), primary.controllerNodeIds()).topology();
    return new BackupOrigin(
        new Topology(
            RestoreGeneration.getFirstValue(generation) + 1,
            initial.nodes(),
            initial.groups(),
            initial.controllerNodeIds()),
        regions);
  }

  private static Region createRegion(String... hosts) {
    return new Region(
        IntStream.range(0, hosts.length)
            .mapToObj(
                nodeId ->
                    new NodeDescriptor(
                        nodeId, 0, new UUID(0, nodeId), hosts[nodeId] + ":1", hosts[nodeId] + ":2"))
            .toList(),
        List.of(0, 1, 2));
  }
}
