package io.pomelo.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.node.NodeDescriptor;
import io.pomelo.protocol.node.NodeHealth;
import io.pomelo.protocol.node.NodeRole;
import io.pomelo.protocol.node.NodeStatus;
import io.pomelo.protocol.node.NodeVersion;
import io.pomelo.protocol.node.ReplicaSummary;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Node 0 leads group 0 at the current format version, and node 1 is a spare. */
class OutdatedSpareHealthTest {
  private static final UUID CLUSTER_ID = new UUID(1, 2);
  private static final NodeDescriptor MEMBER =
      new NodeDescriptor(0, 0, new UUID(0, 0), "a:1", "a:2");
  private static final NodeDescriptor SPARE =
      new NodeDescriptor(1, NodeMetadata.NO_GROUP, new UUID(0, 1), "b:1", "b:2");

  @Test
  void healthNamesOnlyASpareWithoutTheFormatVersion() {
    assertThat(listOutdatedSpareIds(FormatVersion.V4)).containsExactly(1);
    assertThat(listOutdatedSpareIds(FormatVersion.CURRENT)).isEmpty();
  }

  @Test
  void finalizationNamesASilentSpare() throws IOException {
    assertThat(UpgradeFinalization.prepareFinalization(createView(Map.of())).listSilentSpareIds())
        .containsExactly(1);
  }

  @Test
  void leadershipTransferToASpareNamesTheCause() {
    LeadershipTransfers transfers = new LeadershipTransfers(createView(Map.of()), Duration.ZERO);

    assertThatThrownBy(() -> transfers.transferLeadership(SPARE.groupId(), 1))
        .hasMessageStartingWith("node 1 is a spare");
  }

  private static List<Integer> listOutdatedSpareIds(int spareVersion) {
    ClusterView view = createView(Map.of(1, createReport(SPARE, spareVersion)));
    return ClusterHealth.evaluateView(view).warnings().stream()
        .filter(warning -> warning.warning().equals("spare_outdated"))
        .flatMap(warning -> warning.nodeIds().stream())
        .toList();
  }

  private static ClusterView createView(Map<Integer, NodeHealth> spareReports) {
    Map<Integer, NodeHealth> reports = new HashMap<>(spareReports);
    reports.put(0, createReport(MEMBER, FormatVersion.CURRENT));
    Topology topology =
        Topology.createInitial(List.of(MEMBER.toMetadata(), SPARE.toMetadata()), List.of(0));
    return new ClusterView(
        NodeConnector.UNSECURED,
        new BootstrapPlan(CLUSTER_ID, List.of(MEMBER), List.of(0), topology),
        reports);
  }

  private static NodeHealth createReport(NodeDescriptor node, int formatVersion) {
    NodeStatus status =
        new NodeStatus(
            node,
            /* pid= */ 1,
            /* wallTimeMs= */ 0,
            "/data",
            /* rocketMqAddress= */ "",
            /* httpAddress= */ "",
            CLUSTER_ID,
            node.equals(MEMBER) ? new ReplicaSummary(NodeRole.LEADER, 1, 0, 0, 0) : null,
            /* controller= */ null,
            /* plan= */ null,
            new NodeVersion("test", formatVersion, formatVersion));
    return new NodeHealth(status, List.of(), List.of(), "", null);
  }
}
