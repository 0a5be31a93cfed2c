package io.pomelo.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.node.HealthCause;
import io.pomelo.protocol.node.HealthIssue;
import io.pomelo.raft.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicaDiagnosisTest extends ThreeNodeTestBase {
  @Test
  void leaderReportsASilentFollowerUntilItHasCaughtUp() {
    group.runFor(1000);
    assertThat(listCauses(leader)).isEmpty();
    assertThat(listCauses(follower)).isEmpty();

    follower.setPaused(true);
    group.runFor(1000);
    assertThat(listCauses(leader)).containsExactly(HealthCause.REPLICA_LAGGING);

    follower.setPaused(false);
    group.runUntil("a healthy leader", 10_000, () -> listCauses(leader).isEmpty());
  }

  @Test
  void leaderReportsClockSkewUntilItIsCorrected() {
    follower.setClockOffsetMs(60_000);
    group.runFor(4000);
    assertThat(listCauses(leader)).containsExactly(HealthCause.CLOCK_SKEW);

    follower.setClockOffsetMs(0);
    group.runFor(200);
    assertThat(listCauses(leader)).isEmpty();
  }

  @Test
  void followerReportsItsStalledDisk() {
    group.runUntil("a healthy follower", 10_000, () -> listCauses(follower).isEmpty());
    fixture.setLoadEnabled(false);
    follower.setDiskStalled(true);
    proposeText("unsynced");
    group.runFor(1500);

    assertThat(listCauses(follower)).contains(HealthCause.DISK_STALLED);
  }

  private static List<HealthCause> listCauses(SimulatedNode<CheckedMachine> node) {
    List<HealthIssue> issues = new ArrayList<>();
    node.getReplica().collectHealthIssues(issues);
    return issues.stream().map(HealthIssue::cause).toList();
  }
}
