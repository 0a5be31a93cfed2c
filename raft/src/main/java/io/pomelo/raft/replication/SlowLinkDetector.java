package io.pomelo.raft.replication;

import io.pomelo.raft.state.GroupView;

/**
 * Decides whether a leader's incomplete frame replaces its heartbeats. A leader with a degraded
 * link must be replaced, but if its successor is slow too, further elections would not help.
 */
public final class SlowLinkDetector {
  /** Below this rate, a request of ordinary size outlasts the election timeout. */
  private static final long MIN_BYTES_PER_SECOND = 1 << 20;

  /** For this long after one leader was too slow, another may start frames at any rate. */
  private static final long GRACE_PERIOD_MS = 60_000;

  private int slowLeaderId = GroupView.NO_NODE;
  private long graceDeadlineMs = Long.MIN_VALUE;

  boolean isRateAcceptable(int leaderId, long bytesPerSecond, long transferStartMs) {
    return bytesPerSecond >= MIN_BYTES_PER_SECOND
        || (leaderId != slowLeaderId && transferStartMs < graceDeadlineMs);
  }

  void recordSlowLeader(int leaderId, long nowMs) {
    slowLeaderId = leaderId;
    graceDeadlineMs = nowMs + GRACE_PERIOD_MS;
  }
}
