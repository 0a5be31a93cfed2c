package io.pomelo.server;

import static io.pomelo.protocol.metadata.NodeMetadata.NO_GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.node.NodeDescriptor;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StableAddressGroupsTest {
  private static final BootstrapPlan FOUNDING_PLAN =
      new BootstrapPlan(
          new UUID(1, 1),
          IntStream.range(0, 6)
              .mapToObj(
                  nodeId ->
                      new NodeDescriptor(
                          nodeId,
                          nodeId / 3,
                          new UUID(2, nodeId),
                          "host-" + nodeId + ":7400",
                          "host-" + nodeId + ":7401"))
              .toList(),
          List.of(0, 1, 2));

  private final StableAddressGroups memberOfGroup0 = new StableAddressGroups(0);
  private final StableAddressGroups memberOfGroup1 = new StableAddressGroups(4);

  @Test
  void addressOfAReplacedFounderStaysWithItsGroupAfterARestart() {
    assertServingGroup(3, createPlan(0, 0, 0, NO_GROUP, 1, 1, 1), 1);
  }

  @Test
  void addressFollowsItsNodeAndStaysWithTheLastGroup() {
    assertServingGroup(3, createPlan(0, 0, NO_GROUP, 0, 1, 1, 1), 0);
    assertServingGroup(3, createPlan(0, 0, 0, NO_GROUP, 1, 1, 1), 0);
  }

  @Test
  void addressOutlastsTheRemovalOfAReplacedSpare() {
    assertServingGroup(6, createPlan(0, 0, 0, 1, 1, 1, NO_GROUP), NO_GROUP);
    assertServingGroup(6, createPlan(0, 0, 0, NO_GROUP, 1, 1, 1), 1);
    assertServingGroup(6, createPlan(0, 0, 0, 1, 1, 1), 1);
  }

  @Test
  void removedGroupServesOnlyItsOwnAddresses() {
    assertServingGroup(6, createPlan(0, 0, 0, 1, 1, 1, 0), 0);

    BootstrapPlan withoutGroup1AndNode6 = createPlan(0, 0, 0);

    assertServingGroup(3, withoutGroup1AndNode6, 1);
    assertServingGroup(4, withoutGroup1AndNode6, 1);
    assertServingGroup(6, withoutGroup1AndNode6, 0);
  }

  private void assertServingGroup(int ownerNodeId, BootstrapPlan plan, int expectedGroupId) {
    assertThat(memberOfGroup0.isServedLocally(ownerNodeId, plan)).isEqualTo(expectedGroupId == 0);
    assertThat(memberOfGroup1.isServedLocally(ownerNodeId, plan)).isEqualTo(expectedGroupId == 1);
  }

  /** {@code groupIds} is indexed by node id. */
  private static BootstrapPlan createPlan(int... groupIds) {
    Topology founding = FOUNDING_PLAN.topology();
    return FOUNDING_PLAN.mergeTopology(
        new Topology(
            founding.version() + 1,
            IntStream.range(0, groupIds.length)
                .mapToObj(
                    nodeId ->
                        new NodeMetadata(
                            nodeId,
                            groupIds[nodeId],
                            "host-" + nodeId + ":7400",
                            "host-" + nodeId + ":7401"))
                .toList(),
            founding.groups(),
            founding.controllerNodeIds()));
  }
}
