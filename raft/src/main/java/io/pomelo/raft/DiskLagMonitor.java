package io.pomelo.raft;

/**
 * Measures, on the leader, for how long one voter's disk has been much slower than the majority's.
 * It follows one log position at a time, and compares the time until that is committed with the
 * time until the voter has it. The comparison is relative, so it flags no voter when all are slow.
 */
final class DiskLagMonitor {
  /** A voter is slow if it needs this many times as long as the majority. */
  private static final int SLOWNESS_FACTOR = 4;

  /** A shorter delay is harmless, and is the noise of a healthy disk. */
  private static final long MIN_SLOW_MS = 20;

  /** Bounds the time for which a voter still counts as slow after its disk has recovered. */
  private static final long MAX_SLOW_TIME_MS = 3000;

  private static final long UNCOMMITTED = -1;

  private final RaftNode node;
  private long samplePosition;
  private long sampleTimeMs;
  private long commitLatencyMs = UNCOMMITTED;
  private boolean isSlow;
  private long updateTimeMs;
  private long slowTimeMs;

  DiskLagMonitor(RaftNode node) {
    this.node = node;
    updateTimeMs = node.getTimeMs();
    sampleTimeMs = updateTimeMs;
  }

  /** Advances the measurement; call it at each poll with the voter's position. */
  void recordPosition(long durablePosition) {
    long nowMs = node.getTimeMs();
    long elapsedMs = nowMs - updateTimeMs;
    updateTimeMs = nowMs;
    slowTimeMs = Math.clamp(slowTimeMs + (isSlow ? elapsedMs : -elapsedMs), 0, MAX_SLOW_TIME_MS);
    long ageMs = nowMs - sampleTimeMs;
    if (commitLatencyMs == UNCOMMITTED && node.getCommitPosition() >= samplePosition) {
      commitLatencyMs = ageMs;
    }
    boolean isOverdue =
        commitLatencyMs != UNCOMMITTED
            && ageMs > Math.max(MIN_SLOW_MS, SLOWNESS_FACTOR * commitLatencyMs);
    // Until a sample is decided, the previous one's result holds.
    isSlow |= isOverdue;
    if (durablePosition >= samplePosition) {
      isSlow = isOverdue;
      samplePosition = node.log.getEndPosition();
      sampleTimeMs = nowMs;
      commitLatencyMs = UNCOMMITTED;
    }
  }

  /** Returns the recent time in which the voter was slow, minus the time in which it was not. */
  long getSlowTimeMs() {
    return slowTimeMs;
  }
}
