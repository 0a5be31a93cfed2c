package io.pomelo.raft.replication;

import io.pomelo.raft.config.RaftTimeouts;
import io.pomelo.raft.state.LogPositions;
import io.pomelo.raft.state.ReplicaContext;
import io.pomelo.storage.log.CommitLog;

/**
 * Measures, on the leader, for how long one voter's disk has been much slower than the majority's.
 * It follows one log position at a time, until the voter has it.
 */
final class DiskLagMonitor {
  /** Bounds the time for which a voter still counts as slow after its disk has recovered. */
  private static final long MAX_SLOW_TIME_MS = RaftTimeouts.MAX_DISK_WAIT_MS;

  private final ReplicaContext context;
  private final CommitLog log;
  private final LogPositions positions;
  private long samplePosition;
  private long sampleTimeMs;
  private boolean isSamplePending;
  private boolean isSlow;
  private long updateTimeMs;
  private long slowTimeMs;

  DiskLagMonitor(ReplicaContext context, CommitLog log, LogPositions positions) {
    this.context = context;
    this.log = log;
    this.positions = positions;
    updateTimeMs = context.getTimeMs();
  }

  /** Advances the measurement; call it at each poll with the voter's position. */
  void recordPosition(long durablePosition, CommitLatency commitLatency) {
    long nowMs = context.getTimeMs();
    long elapsedMs = nowMs - updateTimeMs;
    updateTimeMs = nowMs;
    slowTimeMs = Math.clamp(slowTimeMs + (isSlow ? elapsedMs : -elapsedMs), 0, MAX_SLOW_TIME_MS);
    boolean isOverdue =
        isSamplePending
            && positions.getCommitPosition() >= samplePosition
            && nowMs - sampleTimeMs > commitLatency.getSlowLatencyMs();
    // Until a sample is decided, the previous one's result holds.
    isSlow |= isOverdue;
    if (durablePosition >= samplePosition) {
      isSlow = isOverdue;
      samplePosition = log.getEndPosition();
      sampleTimeMs = nowMs;
      isSamplePending = durablePosition < samplePosition;
    }
  }

  /** Returns the recent time in which the voter was slow, minus the time in which it was not. */
  long getSlowTimeMs() {
    return slowTimeMs;
  }
}
