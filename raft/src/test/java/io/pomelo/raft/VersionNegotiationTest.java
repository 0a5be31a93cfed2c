package io.pomelo.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.FormatVersion;
import io.pomelo.raft.simulation.SimulatedGroup;
import io.pomelo.raft.simulation.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    nodes.forEach(node -> restartAt(node, FormatVersion.V3));
    for (SimulatedNode<CheckedMachine> node : nodes) {
      fixture.assertConvergence();
      assertVersion(FormatVersion.V3);
      restartAt(node, FormatVersion.V4);
    }
    fixture.assertConvergence();
    assertVersion(FormatVersion.V4);
  }

  @Test
  void memberThatIsDownKeepsTheVersionLow() {
    nodes.forEach(node -> restartAt(node, FormatVersion.V3));
    fixture.assertConvergence();
    nodes.get(2).stop();
    restartAt(nodes.get(0), FormatVersion.V4);
    restartAt(nodes.get(1), FormatVersion.V4);
    group.runFor(3000);
    nodes.get(2).start();
    fixture.assertConvergence();
    assertVersion(FormatVersion.V3);
  }

  @ParameterizedTest
  @ValueSource(ints = {FormatVersion.V1, FormatVersion.V2})
  void oldGroupServesAtVersion3WhileAMemberIsDown(int oldVersion) {
    startGroupAndStopItAt(oldVersion);
    nodes.forEach(node -> node.setMaxFormatVersion(FormatVersion.CURRENT));
    nodes.get(0).start();
    nodes.get(1).start();

    assertThat(group.awaitLeader().getReplica().getFormatVersion()).isEqualTo(FormatVersion.V3);

    nodes.get(2).start();
    fixture.assertConvergence();
    assertVersion(FormatVersion.CURRENT);
  }

  private void startGroupAndStopItAt(int maxFormatVersion) {
    nodes.forEach(node -> restartAt(node, maxFormatVersion));
    fixture.assertConvergence();
    assertVersion(maxFormatVersion);
    nodes.forEach(SimulatedNode::stop);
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
