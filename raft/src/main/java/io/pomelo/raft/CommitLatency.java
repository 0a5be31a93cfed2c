package io.pomelo.raft;

/**
 * The leader's reference for what a slow disk is: the slowest recent commit, sampled one log
 * position at a time. An average would not do, because among slow disks any two are often fast.
 */
final class CommitLatency {
  /** A voter is slow if it needs this many times as long as the majority. */
  private static final int SLOWNESS_FACTOR = 4;

  /** A shorter delay is harmless, and is the noise of a healthy disk. */
  private static final long MIN_SLOW_MS = 20;

  /** The reference falls to about a third in this time. */
  private static final double PEAK_DECAY_MS = 10_000;

  private final RaftNode node;
  private long samplePosition;
  private long sampleTimeMs;
  private boolean isSamplePending;
  private long updateTimeMs;
  private double peakMs;

  CommitLatency(RaftNode node) {
    this.node = node;
    updateTimeMs = node.getTimeMs();
  }

  /** Advances the measurement; call it at each poll. */
  void updateSample() {
    long nowMs = node.getTimeMs();
    peakMs *= Math.max(0, 1 - (double) (nowMs - updateTimeMs) / PEAK_DECAY_MS);
    updateTimeMs = nowMs;
    if (node.getCommitPosition() >= samplePosition) {
      peakMs = Math.max(peakMs, (double) getWaitMs());
      samplePosition = node.log.getEndPosition();
      sampleTimeMs = nowMs;
      isSamplePending = node.getCommitPosition() < samplePosition;
    }
  }

  /** Returns how long the current sample has been waiting for its commit. */
  private long getWaitMs() {
    return isSamplePending ? node.getTimeMs() - sampleTimeMs : 0;
  }

  /** Returns the latency above which a voter is slow. */
  long getSlowLatencyMs() {
    return Math.max(MIN_SLOW_MS, Math.round(SLOWNESS_FACTOR * peakMs));
  }
}
