package io.pomelo.raft.election;

/**
 * Doubles a candidate's timeouts after each election that it gives up. A vote needs several syncs,
 * and a new term discards it, so with fixed timeouts a slow disk would prevent every election.
 */
public final class ElectionBackoff {
  private static final int MAX_FACTOR = 1 << 10;

  private int roundFactor = 1;

  /** Is separate, so that the first split vote after long rounds is still retried quickly. */
  private int refusalFactor = 1;

  long scaleRoundMs(long timeoutMs) {
    return roundFactor * timeoutMs;
  }

  /** Scales the wait for the other votes after one has been refused. */
  long scaleRefusalMs(long timeoutMs) {
    return refusalFactor * timeoutMs;
  }

  void recordTimeout(boolean wasRefused) {
    roundFactor = Math.min(2 * roundFactor, MAX_FACTOR);
    if (wasRefused) {
      refusalFactor = Math.min(2 * refusalFactor, MAX_FACTOR);
    }
  }

  public void resetTimeouts() {
    roundFactor = 1;
    refusalFactor = 1;
  }
}
