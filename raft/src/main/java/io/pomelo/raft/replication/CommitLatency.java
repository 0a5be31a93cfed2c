package io.pomelo.raft.replication;

import io.pomelo.raft.state.LogPositions;
import io.pomelo.raft.state.ReplicaContext;
import io.pomelo.storage.log.CommitLog;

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

  private final ReplicaContext context;
  private final CommitLog log;
  private final LogPositions positions;
  private long samplePosition;
  private long sampleTimeMs;
  private boolean isSamplePending;
  private long updateTimeMs;
  private double peakMs;

  CommitLatency(ReplicaContext context, CommitLog log, LogPositions positions) {
    this.context = context;
    this.log = log;
    this.positions = positions;
    updateTimeMs = context.getTimeMs();
  }

  /** Advances the measurement; call it at each poll. */
  void updateSample() {
    long nowMs = context.getTimeMs();
    peakMs *= Math.max(0, 1 - (double) (nowMs - updateTimeMs) / PEAK_DECAY_MS);
    updateTimeMs = nowMs;
    if (positions.getCommitPosition() >= samplePosition) {
      peakMs = Math.max(peakMs, (double) getWaitMs());
      samplePosition = log.getEndPosition();
      sampleTimeMs = nowMs;
      isSamplePending = positions.getCommitPosition() < samplePosition;
    }
  }

  /** Returns how long the current sample has been waiting for its commit. */
  private long getWaitMs() {
    return isSamplePending ? context.getTimeMs() - sampleTimeMs : 0;
  }

  /** Returns the latency above which a voter is slow. */
  long getSlowLatencyMs() {
    return Math.max(MIN_SLOW_MS, Math.round(SLOWNESS_FACTOR * peakMs));
  }
}
