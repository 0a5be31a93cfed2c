package io.pomelo.raft;

import java.util.concurrent.TimeUnit;

/**
 * Decides how long a replica may go without a poll. Thread wake-ups are most of an idle node's CPU
 * time, so a settled replica whose log does not grow wakes only for heartbeats.
 */
final class PollSchedule {
  /** Above the heartbeat interval, so that the next heartbeat normally ends a follower's wait. */
  static final long IDLE_FOLLOWER_DELAY_MS = Timeouts.HEARTBEAT_INTERVAL_MS * 3 / 2;

  private static final long IDLE_AFTER_MS = 1000;

  private final RaftNode node;
  private long appliedPosition;
  private long activityTimeMs;

  PollSchedule(RaftNode node) {
    this.node = node;
  }

  void recordPoll(long newAppliedPosition) {
    if (newAppliedPosition != appliedPosition || newAppliedPosition != node.log.getEndPosition()) {
      appliedPosition = newAppliedPosition;
      activityTimeMs = node.getTimeMs();
    }
  }

  long getMaxDelayMs() {
    long pacingDelayNanos =
        node.getRoleState() instanceof Leader leader ? leader.getPacingDelayNanos() : 0;
    if (pacingDelayNanos > 0) {
      return Math.ceilDiv(pacingDelayNanos, TimeUnit.MILLISECONDS.toNanos(1));
    }
    if (node.getTimeMs() - activityTimeMs < IDLE_AFTER_MS) {
      return Replica.POLL_INTERVAL_MS;
    }
    return switch (node.getRoleState()) {
      case Leader _ -> Timeouts.HEARTBEAT_INTERVAL_MS;
      // Election timeouts keep their precision: they are longer than this state lasts.
      case Follower follower when follower.isRefusingPreVotes() -> IDLE_FOLLOWER_DELAY_MS;
      default -> Replica.POLL_INTERVAL_MS;
    };
  }
}
