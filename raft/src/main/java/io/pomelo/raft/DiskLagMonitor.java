package io.pomelo.raft;

/**
 * Measures, on the leader, for how long one voter's disk has been much slower than the majority's.
 * It follows one log position at a time, and compares the time until that is committed with the
 * time until the voter has it. The reference is the slowest recent commit, because among slow disks
 * any two are sometimes fast.
 */
final class DiskLagMonitor {
  /** A voter is slow if it needs this many times as long as the majority. */
  private static final int SLOWNESS_FACTOR = 4;

  /** A shorter delay is harmless, and is the noise of a healthy disk. */
  private static final long MIN_SLOW_MS = 20;

  /** Bounds the time for which a voter still counts as slow after its disk has recovered. */
  private static final long MAX_SLOW_TIME_MS = Timeouts.MAX_DISK_WAIT_MS;

  /** The reference falls to about a third in this time. */
  private static final double PEAK_DECAY_MS = 10_000;

  private final RaftNode node;
  private long samplePosition;
  private long sampleTimeMs;
  private boolean isSampleCommitted;
  private double peakCommitLatencyMs;
  private boolean isSamplePending;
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
    peakCommitLatencyMs *= Math.max(0, 1 - (double) elapsedMs / PEAK_DECAY_MS);
    if (!isSampleCommitted && node.getCommitPosition() >= samplePosition) {
      isSampleCommitted = true;
      // A sample that needed no write has waited only for this poll.
      peakCommitLatencyMs = Math.max(peakCommitLatencyMs, isSamplePending ? (double) ageMs : 0);
    }
    boolean isOverdue = isSampleCommitted && isSamplePending && ageMs > getSlowLatencyMs();
    // Until a sample is decided, the previous one's result holds.
    isSlow |= isOverdue;
    if (durablePosition >= samplePosition) {
      isSlow = isOverdue;
      samplePosition = node.log.getEndPosition();
      sampleTimeMs = nowMs;
      isSampleCommitted = false;
      isSamplePending = durablePosition < samplePosition;
    }
  }

  /** Returns the latency above which a voter is slow. */
  long getSlowLatencyMs() {
    return Math.max(MIN_SLOW_MS, Math.round(SLOWNESS_FACTOR * peakCommitLatencyMs));
  }

  /** Returns the recent time in which the voter was slow, minus the time in which it was not. */
  long getSlowTimeMs() {
    return slowTimeMs;
  }
}
