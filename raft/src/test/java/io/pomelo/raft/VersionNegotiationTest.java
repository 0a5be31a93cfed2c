package io.pomelo.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.FormatVersion;
import io.pomelo.raft.simulation.SimulatedGroup;
import io.pomelo.raft.simulation.SimulatedNode;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class VersionNegotiationTest {
  private final GroupFixture fixture = new GroupFixture(1, 3);
  private final SimulatedGroup<CheckedMachine> group = fixture.group;
  private final List<SimulatedNode<CheckedMachine>> nodes = group.getNodes();

  @Test
  void newGroupServesItsFirstRequestAtTheCurrentVersion() {
    assertThat(group.awaitLeader().getReplica().getFormatVersion())
        .isEqualTo(FormatVersion.CURRENT);
  }

  @Test
  void versionRisesOnlyWhenTheLastMemberIsUpgraded() {
    nodes.forEach(node -> restartAt(node, FormatVersion.V1));
    for (SimulatedNode<CheckedMachine> node : nodes) {
      fixture.assertConvergence();
      assertVersion(FormatVersion.V1);
      restartAt(node, FormatVersion.V2);
    }
    fixture.assertConvergence();
    assertVersion(FormatVersion.V2);
  }

  @Test
  void memberThatIsDownKeepsTheVersionLow() {
    nodes.forEach(node -> restartAt(node, FormatVersion.V1));
    fixture.assertConvergence();
    nodes.get(2).stop();
    restartAt(nodes.get(0), FormatVersion.V2);
    restartAt(nodes.get(1), FormatVersion.V2);
    group.runFor(3000);
    nodes.get(2).start();
    fixture.assertConvergence();
    assertVersion(FormatVersion.V1);
  }

  @Test
  void versionRisesWithoutAnAbandonedMemberOnlyWhileItIsDown() {
    nodes.forEach(node -> restartAt(node, FormatVersion.V2));
    fixture.assertConvergence();
    restartAt(nodes.get(0), FormatVersion.V3);
    restartAt(nodes.get(1), FormatVersion.V3);
    fixture.assertConvergence();
    assertThat(negotiateVersionWithout(2)).isEqualTo(FormatVersion.V2);

    nodes.get(2).stop();
    group.runFor(3000);

    assertThat(negotiateVersionWithout(1)).isEqualTo(FormatVersion.V2);
    assertThat(negotiateVersionWithout(2)).isEqualTo(FormatVersion.V3);
  }

  private int negotiateVersionWithout(int nodeId) {
    group.awaitLeader().getReplica().negotiateVersionWithout(Set.of(nodeId));
    group.runFor(3000);
    return group.awaitLeader().getReplica().getFormatVersion();
  }

  @Test
  void versionSurvivesDeletionOfItsCommandRestartsAndSnapshots() {
    SimulatedNode<CheckedMachine> leader = group.awaitLeader();
    group.runUntil(
        "the log prefix is deleted", 30_000, () -> leader.getStatus().startPosition() > 0);
    nodes.forEach(node -> restartAt(node, FormatVersion.CURRENT));
    assertVersion(FormatVersion.CURRENT);
    nodes.get(0).stop();
    nodes.get(0).eraseDisk();
    nodes.get(0).start();
    fixture.assertConvergence();
    assertVersion(FormatVersion.CURRENT);
  }

  private static void restartAt(SimulatedNode<CheckedMachine> node, int maxFormatVersion) {
    node.stop();
    node.setMaxFormatVersion(maxFormatVersion);
    node.start();
  }

  private void assertVersion(int expectedVersion) {
    assertThat(nodes)
        .extracting(node -> node.getReplica().getFormatVersion())
        .containsOnly(expectedVersion);
  }
}
