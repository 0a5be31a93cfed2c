package io.pomelo.protocol.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.metrics.Metric;
import io.pomelo.protocol.metrics.MetricSample;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NodeMessagesTest {
  private static final UUID CLUSTER_ID = new UUID(1, 2);

  @Test
  void decodesAStatusWithAndWithoutItsOptionalFields() {
    BootstrapPlan plan =
        new BootstrapPlan(CLUSTER_ID, List.of(createNode(0, 0), createNode(300, 1)), List.of(300));
    for (NodeStatus status :
        List.of(
            createMinimalStatus(),
            new NodeStatus(
                createNode(300, 1),
                7,
                1_800_000_000_000L,
                "/data",
                "127.0.0.1:7402",
                "127.0.0.1:7403",
                CLUSTER_ID,
                new ReplicaSummary(NodeRole.LEARNER, 3, -1, 4096, 8192),
                new ReplicaSummary(NodeRole.LEADER, 1, 300, 0, 0),
                plan,
                new NodeVersion("0.2.0", 2, 1)))) {
      ByteBuf buffer = Unpooled.buffer();
      status.encode(buffer);

      assertThat(NodeStatus.decode(buffer)).isEqualTo(status);
      assertThat(buffer.isReadable()).isFalse();
    }
  }

  @Test
  void healthForAReaderOfVersion3HasOnlyTheCausesAndMetricsThatItDecodes() {
    NodeHealth health =
        new NodeHealth(
            createMinimalStatus(),
            Stream.of(HealthCause.values()).map(cause -> new HealthIssue(cause, "text")).toList(),
            Stream.of(Metric.values()).map(metric -> MetricSample.ofCount(metric, 1)).toList(),
            "zone-a",
            new DataVolume(1, 2, 3, true));

    NodeHealth restricted = health.restrictToVersion(FormatVersion.V3);

    assertThat(restricted.issues()).isEqualTo(health.issues().subList(0, 16));
    assertThat(restricted.metrics()).isEqualTo(health.metrics().subList(0, 30));
    assertThat(health.restrictToVersion(FormatVersion.CURRENT)).isEqualTo(health);
  }

  @Test
  void rejectsAnInconsistentPlan() {
    assertThatThrownBy(
            () ->
                new BootstrapPlan(
                    CLUSTER_ID, List.of(createNode(0, 0), createNode(0, 0)), List.of(0)))
        .hasMessageContaining("two nodes have node id 0");
    assertThatThrownBy(
            () ->
                new BootstrapPlan(
                    CLUSTER_ID, List.of(createNode(0, 0), createNode(1, 2)), List.of(0)))
        .hasMessageContaining("group 1 has no node");
    assertThatThrownBy(() -> new BootstrapPlan(CLUSTER_ID, List.of(createNode(0, 0)), List.of(5)))
        .hasMessageContaining("controller node ids [5]");
  }

  private static NodeDescriptor createNode(int nodeId, int groupId) {
    return new NodeDescriptor(nodeId, groupId, new UUID(3, nodeId), "localhost:1", "localhost:2");
  }

  @Test
  void followerThatIsFarBehindIsNotReady() {
    assertThat(createHealth(NodeRole.FOLLOWER, 100 << 20).findUnreadyReason())
        .contains("Node 0 is 100 MiB behind its leader");
    assertThat(createHealth(NodeRole.FOLLOWER, 1 << 20).findUnreadyReason()).isEmpty();
    assertThat(createHealth(NodeRole.LEADER, 100 << 20).findUnreadyReason()).isEmpty();
  }

  private static NodeHealth createHealth(NodeRole role, long applyLagBytes) {
    ReplicaSummary broker = new ReplicaSummary(role, 1, role == NodeRole.LEADER ? 0 : 1, 0, 0);
    return new NodeHealth(
        new NodeStatus(
            createNode(0, 0),
            7,
            0,
            "/data",
            "",
            "",
            null,
            broker,
            null,
            null,
            NodeVersion.FIRST_RELEASE),
        List.of(),
        List.of(MetricSample.ofCount(Metric.APPLY_LAG_BYTES, applyLagBytes)),
        "",
        null);
  }

  private static NodeStatus createMinimalStatus() {
    return new NodeStatus(
        createNode(0, 0), 7, 0, "/data", "", "", null, null, null, null, NodeVersion.FIRST_RELEASE);
  }
}
