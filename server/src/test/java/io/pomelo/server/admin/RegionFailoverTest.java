package io.pomelo.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.metadata.SettingTable;
import io.pomelo.protocol.node.NodeDescriptor;
import io.pomelo.protocol.region.Region;
import io.pomelo.protocol.region.RegionPlan;
import io.pomelo.protocol.region.RegionReport;
import io.pomelo.protocol.region.RegionVersion;
import io.pomelo.protocol.region.ReplicaReport;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RegionFailoverTest {
  private static final Instant FAILOVER_TIME = Instant.parse("2027-01-01T00:00:00Z");

  private final UUID clusterId = UUID.randomUUID();
  private final Region first = createRegion("east");
  private final Region second = createRegion("west");
  private final RegionPlan plan =
      new RegionPlan(new RegionVersion(0, 0, 1), 0, 0, List.of(), first, second)
          .failOverTo(
              /* isSecond= */ true,
              second,
              RestoreGeneration.computeNextValue(0, FAILOVER_TIME.toEpochMilli()),
              List.of());
  private final Map<String, RegionReport> reports = new HashMap<>();

  @Test
  void fencedRegionHasTheDataOnlyUntilTheFailoverThatFencedIt() {
    addReports(first, ReplicaReport.State.MEMBER);

    assertThat(prepareFailover().listCopies())
        .map(RegionFailover.Copy::dataUntil)
        .containsExactly(FAILOVER_TIME.toString(), FAILOVER_TIME.toString());
  }

  @ParameterizedTest
  @EnumSource(names = {"STANDBY", "LEADING"})
  void repeatedFailoverSelectsTheRegionThatIsTakingOver(ReplicaReport.State state) {
    addReports(first, ReplicaReport.State.MEMBER);
    addReports(second, state);

    assertThat(prepareFailover().listAddresses()).isEqualTo(RegionView.listAddresses(second));
  }

  @Test
  void repeatedFailoverIsRefusedWhileTheNewPrimaryElects() {
    addReports(first, ReplicaReport.State.MEMBER);
    addReports(second, ReplicaReport.State.MEMBER);

    assertThatThrownBy(this::prepareFailover).hasMessageContaining("stop the primary's nodes");
  }

  private RegionFailover prepareFailover() {
    return RegionFailover.prepareFailover(
        new RegionView(NodeConnector.UNSECURED, clusterId, plan, reports));
  }

  private void addReports(Region region, ReplicaReport.State state) {
    long lastEntryTimeMs = FAILOVER_TIME.plusSeconds(3600).toEpochMilli();
    ReplicaReport replica = new ReplicaReport(state, 0, 2, 4096, lastEntryTimeMs, 0, 0, 4096, 4096);
    for (NodeDescriptor node : region.nodes()) {
      reports.put(
          node.clientAddress(),
          new RegionReport(
              node,
              clusterId,
              plan.version(),
              /* isFenced= */ region.equals(first),
              replica,
              replica,
              plan,
              /* topology= */ null,
              /* storeFailure= */ "",
              SettingTable.EMPTY));
    }
  }

  private static Region createRegion(String name) {
    return new Region(
        IntStream.range(0, 3)
            .mapToObj(
                nodeId ->
                    new NodeDescriptor(
                        nodeId,
                        0,
                        UUID.randomUUID(),
                        name + nodeId + ":7400",
                        name + nodeId + ":7401"))
            .toList(),
        List.of(0, 1, 2));
  }
}
