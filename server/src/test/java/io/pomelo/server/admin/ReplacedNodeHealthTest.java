package io.pomelo.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.node.HealthCause;
import io.pomelo.protocol.node.HealthIssue;
import io.pomelo.protocol.node.NodeDescriptor;
import io.pomelo.protocol.node.NodeHealth;
import io.pomelo.protocol.node.NodeRole;
import io.pomelo.protocol.node.NodeStatus;
import io.pomelo.protocol.node.NodeVersion;
import io.pomelo.protocol.node.ReplicaSummary;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Node 1 has no group in a topology of group 0, and still runs a replica. */
class ReplacedNodeHealthTest {
  private static final UUID CLUSTER_ID = new UUID(1, 2);

  @Test
  void divergedLogIsTheOnlyCauseOfAReplacedNode() {
    ClusterHealth health =
        evaluateHealth(/* groupId= */ 0, HealthCause.REPLICA_RECOVERING, HealthCause.LOG_DIVERGED);

    assertThat(health.causes())
        .filteredOn(cause -> Integer.valueOf(1).equals(cause.nodeId()))
        .extracting(ClusterHealth.Cause::cause)
        .containsExactly(HealthCause.LOG_DIVERGED);
    assertThat(health.warnings())
        .noneMatch(warning -> warning.warning().equals("replica_orphaned"));
  }

  @Test
  void replicaOfAnAbandonedGroupIsNamed() {
    assertThat(evaluateHealth(/* groupId= */ 7).warnings())
        .filteredOn(warning -> warning.warning().equals("replica_orphaned"))
        .extracting(ClusterHealth.Warning::message)
        .singleElement()
        .asString()
        .startsWith("Node 1 was replaced, and keeps a replica of group 7");
  }

  private static ClusterHealth evaluateHealth(int groupId, HealthCause... causes) {
    NodeDescriptor member = new NodeDescriptor(0, 0, new UUID(0, 0), "a:1", "a:2");
    NodeDescriptor replaced = new NodeDescriptor(1, groupId, new UUID(0, 1), "b:1", "b:2");
    Topology topology =
        Topology.createInitial(
            List.of(member.toMetadata(), replaced.toMetadata().withGroupId(NodeMetadata.NO_GROUP)),
            List.of(0));
    NodeStatus status =
        new NodeStatus(
            replaced,
            /* pid= */ 1,
            /* wallTimeMs= */ 0,
            "/data",
            /* rocketMqAddress= */ "",
            /* httpAddress= */ "",
            CLUSTER_ID,
            new ReplicaSummary(NodeRole.CANDIDATE, 1, -1, 0, 0),
            /* controller= */ null,
            /* plan= */ null,
            new NodeVersion("test", FormatVersion.CURRENT, FormatVersion.CURRENT));
    List<HealthIssue> issues =
        List.of(causes).stream().map(cause -> new HealthIssue(cause, "message")).toList();
    return ClusterHealth.evaluateView(
        new ClusterView(
            NodeConnector.UNSECURED,
            new BootstrapPlan(CLUSTER_ID, List.of(member), List.of(0), topology),
            Map.of(1, new NodeHealth(status, issues, List.of(), "", null))));
  }
}
