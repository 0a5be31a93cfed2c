package io.pomelo.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.pomelo.raft.message.AppendResponse;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A follower that is near its disk budget pauses replication. */
class ReplicationPauseTest extends ThreeNodeTestBase {
  @Test
  void followerThatCommitsDependOnDelaysEachByLessThanASecond() {
    otherFollower.kill();

    for (int count = 0; count < 3; count++) {
      follower.getMachine().setNearDiskBudget(true);
      awaitNextCommit();
      awaitNextCommit();
      // Each compaction pass ends the shortage briefly.
      follower.getMachine().setNearDiskBudget(false);
      group.runFor(10);
    }
  }

  @Test
  void pauseContinuesWhileTheGroupCommitsWithoutTheFollower() {
    fixture.setLoadEnabled(false);
    long pausePosition = follower.getStatus().durablePosition();
    follower.getMachine().setNearDiskBudget(true);
    for (int count = 0; count < 10; count++) {
      awaitNextCommit();
      group.runFor(200);
    }

    List<AppendResponse> responses = recordMessages(AppendResponse.class);
    group.runFor(100);

    assertThat(responses).extracting(AppendResponse::durablePosition).contains(pausePosition);
  }

  @Test
  void pauseContinuesInAnIdleGroup() {
    fixture.setLoadEnabled(false);
    group.runFor(100);
    long pausePosition = follower.getStatus().durablePosition();
    follower.getMachine().setNearDiskBudget(true);
    awaitNextCommit();
    group.runFor(2000);

    List<AppendResponse> responses = recordMessages(AppendResponse.class);
    group.runFor(100);

    assertThat(responses).extracting(AppendResponse::durablePosition).contains(pausePosition);
  }

  @Test
  void pausedFollowerReportsNoPositionFromBeforeATruncation() {
    fixture.setLoadEnabled(false);
    group.isolateNode(leader);
    proposeText("x".repeat(20_000));
    fixture.awaitOtherLeader(leader, 2000);
    long truncatedPosition = leader.getStatus().durablePosition();
    // The end of the truncated entry is inside this one.
    group.awaitLeader().getReplica().getLog().propose(1, Unpooled.wrappedBuffer(new byte[40_000]));
    leader.getMachine().setNearDiskBudget(true);
    group.getNetwork().clearFaults();
    List<AppendResponse> responses = recordMessages(AppendResponse.class);

    group.runUntil(
        "the entry is replaced",
        1000,
        () -> leader.getStatus().durablePosition() > truncatedPosition);
    group.runFor(100);

    assertThat(responses)
        .extracting(AppendResponse::durablePosition)
        .doesNotContain(truncatedPosition);
    fixture.assertConvergence();
  }

  private void awaitNextCommit() {
    long position = proposeText("timer");
    group.runUntil(
        "the command is committed", 1000, () -> leader.getStatus().commitPosition() > position);
  }
}
