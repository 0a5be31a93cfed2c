package io.pomelo.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.metadata.SettingTable;
import io.pomelo.protocol.node.NodeDescriptor;
import io.pomelo.protocol.region.Region;
import io.pomelo.protocol.region.RegionPlan;
import io.pomelo.protocol.region.RegionReport;
import io.pomelo.protocol.region.RegionVersion;
import io.pomelo.protocol.region.ReplicaReport;
import io.pomelo.protocol.region.ReplicaReport.State;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RegionViewTest {
  private static final int NODES_PER_GROUP = 3;

  /** The leader of an added group reports LEADING until it has copied the metadata. */
  @Test
  void addedGroupWithoutMetadataIsNotASwitchover() {
    assertThat(createViewWithLeadingGroup(/* standbyGroupCount= */ 1).isSwitching()).isFalse();
  }

  @Test
  void groupWhoseMetadataNamesTheOtherRegionIsASwitchover() {
    assertThat(createViewWithLeadingGroup(/* standbyGroupCount= */ 2).isSwitching()).isTrue();
  }

  /** Group 0 and the controller serve in the primary region, and group 1 only has a leader. */
  private static RegionView createViewWithLeadingGroup(int standbyGroupCount) {
    UUID clusterId = UUID.randomUUID();
    Region primary = createRegion("east", 2);
    Region standby = createRegion("west", standbyGroupCount);
    RegionPlan plan = new RegionPlan(new RegionVersion(0, 0, 1), 0, 0, List.of(), primary, standby);
    Map<String, RegionReport> reports = new HashMap<>();
    for (int groupId = 0; groupId < 2; groupId++) {
      NodeDescriptor leader = primary.listMembers(groupId).getFirst();
      ReplicaReport replica =
          new ReplicaReport(groupId == 0 ? State.SERVING : State.LEADING, 0, 1, 0, 0, 0, 0, -1, -1);
      reports.put(
          leader.clientAddress(),
          new RegionReport(
              leader,
              clusterId,
              plan.version(),
              /* isFenced= */ false,
              replica,
              groupId == 0 ? replica : null,
              plan,
              /* topology= */ null,
              /* storeFailure= */ "",
              SettingTable.EMPTY));
    }
    return new RegionView(NodeConnector.UNSECURED, clusterId, plan, reports);
  }

  private static Region createRegion(String name, int groupCount) {
    return new Region(
        IntStream.range(0, groupCount * NODES_PER_GROUP)
            .mapToObj(
                nodeId ->
                    new NodeDescriptor(
                        nodeId,
                        nodeId / NODES_PER_GROUP,
                        UUID.randomUUID(),
                        name + nodeId + ":7400",
                        name + nodeId + ":7401"))
            .toList(),
        List.of(0, 1, 2));
  }
}
