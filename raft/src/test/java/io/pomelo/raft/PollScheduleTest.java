package io.pomelo.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.raft.config.RaftTimeouts;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PollScheduleTest extends ThreeNodeTestBase {
  @BeforeEach
  void waitUntilIdle() {
    fixture.setLoadEnabled(false);
    group.runFor(2000);
    assertThat(leader.getReplica().getMaxPollDelayMs())
        .isEqualTo(RaftTimeouts.HEARTBEAT_INTERVAL_MS);
    assertThat(follower.getReplica().getMaxPollDelayMs())
        .isEqualTo(PollSchedule.IDLE_FOLLOWER_DELAY_MS);
  }

  @Test
  void commandEndsTheIdleStateOfAllReplicas() {
    proposeText("first");
    group.runFor(100);

    assertThat(group.getNodes())
        .extracting(node -> node.getReplica().getMaxPollDelayMs())
        .containsOnly(Replica.POLL_INTERVAL_MS);
  }

  @Test
  void followerOfASilentLeaderIsActiveBeforeItsElectionTimeout() {
    leader.setPaused(true);
    group.runFor(RaftTimeouts.MIN_ELECTION_MS - 2 * PollSchedule.IDLE_FOLLOWER_DELAY_MS);

    assertThat(follower.getReplica().getMaxPollDelayMs()).isEqualTo(Replica.POLL_INTERVAL_MS);
  }
}
