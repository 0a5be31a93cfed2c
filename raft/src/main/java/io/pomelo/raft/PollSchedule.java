package io.pomelo.raft;

import io.pomelo.raft.config.RaftTimeouts;
import io.pomelo.raft.replication.Follower;
import io.pomelo.raft.replication.Leader;
import io.pomelo.raft.state.ReplicaContext;
import io.pomelo.raft.state.RoleTransitions;
import io.pomelo.storage.log.CommitLog;
import java.util.concurrent.TimeUnit;

/**
 * Decides how long a replica may go without a poll. Thread wake-ups are most of an idle node's CPU
 * time, so a settled replica whose log does not grow wakes only for heartbeats.
 */
final class PollSchedule {
  /** Above the heartbeat interval, so that the next heartbeat normally ends a follower's wait. */
  static final long IDLE_FOLLOWER_DELAY_MS = RaftTimeouts.HEARTBEAT_INTERVAL_MS * 3 / 2;

  private static final long IDLE_AFTER_MS = 1000;

  private final ReplicaContext context;
  private final CommitLog log;
  private final RoleTransitions roles;
  private long appliedPosition;
  private long activityTimeMs;

  PollSchedule(ReplicaContext context, CommitLog log, RoleTransitions roles) {
    this.context = context;
    this.log = log;
    this.roles = roles;
  }

  void recordPoll(long newAppliedPosition) {
    if (newAppliedPosition != appliedPosition || newAppliedPosition != log.getEndPosition()) {
      appliedPosition = newAppliedPosition;
      activityTimeMs = context.getTimeMs();
    }
  }

  long getMaxDelayMs() {
    long pacingDelayNanos =
        roles.getRoleState() instanceof Leader leader ? leader.getPacingDelayNanos() : 0;
    if (pacingDelayNanos > 0) {
      return Math.ceilDiv(pacingDelayNanos, TimeUnit.MILLISECONDS.toNanos(1));
    }
    if (context.getTimeMs() - activityTimeMs < IDLE_AFTER_MS) {
      return Replica.POLL_INTERVAL_MS;
    }
    return switch (roles.getRoleState()) {
      case Leader _ -> RaftTimeouts.HEARTBEAT_INTERVAL_MS;
      // Election timeouts keep their precision: they are longer than this state lasts.
      case Follower follower when follower.isRefusingPreVotes() -> IDLE_FOLLOWER_DELAY_MS;
      default -> Replica.POLL_INTERVAL_MS;
    };
  }
}
