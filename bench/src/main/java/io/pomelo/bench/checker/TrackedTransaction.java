package io.pomelo.bench.checker;

import java.util.ArrayList;
import java.util.List;

/** The checker's record of one transaction. One thread reports its progress; any may read it. */
public final class TrackedTransaction {
  enum State {
    OPEN,
    /** The ledger may already have answered a check with a commit that its caller has not seen. */
    COMMITTING,
    COMMITTED,
    ROLLED_BACK
  }

  final List<TrackedMessage> messages = new ArrayList<>(2);
  volatile State state = State.OPEN;

  /** The time of the first proof that the broker holds the commit. */
  private volatile long confirmedAtMs = TrackedMessage.NEVER;

  /** Returns whether an acknowledgement or a delivery has shown that the broker has the commit. */
  public boolean isCommitConfirmed() {
    return confirmedAtMs != TrackedMessage.NEVER;
  }

  synchronized void confirmCommit(long nowMs) {
    confirmedAtMs = Math.min(confirmedAtMs, nowMs);
  }

  long getConfirmedAtMs() {
    return confirmedAtMs;
  }
}
