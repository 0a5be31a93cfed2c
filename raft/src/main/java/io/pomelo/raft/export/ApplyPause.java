package io.pomelo.raft.export;

import io.pomelo.protocol.Clock;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.PomeloException;
import io.pomelo.raft.machine.ReplicatedLog;
import io.pomelo.raft.state.PersistentState;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a leader from applying entries, and so from acknowledging requests, while a backup reads
 * the positions of all groups. Replication continues. A pause ends with its timeout or its term.
 */
public final class ApplyPause {
  /** Well below a consumer's lease, and below the bound on a timer's lateness. */
  public static final int MAX_TIMEOUT_MS = 1000;

  private final ReplicatedLog log;
  private final PersistentState persistentState;
  private final Clock clock;
  private long pauseId;
  private long term = -1;
  private long deadlineNanos;

  public ApplyPause(ReplicatedLog log, PersistentState persistentState, Clock clock) {
    this.log = log;
    this.persistentState = persistentState;
    this.clock = clock;
  }

  public boolean isActive() {
    return term == persistentState.getTerm() && clock.getMonotonicNanos() - deadlineNanos < 0;
  }

  public void beginPause(long newPauseId, int timeoutMs) {
    Limits.checkLimit("pause timeout", timeoutMs, MAX_TIMEOUT_MS, "ms");
    if (!log.isLeader()) {
      throw new PomeloException(ErrorCode.NOT_LEADER, "only a leader can be paused");
    }
    if (isActive()) {
      throw new PomeloException(ErrorCode.OVERLOADED, "another backup has paused the leader");
    }
    pauseId = newPauseId;
    term = persistentState.getTerm();
    deadlineNanos = clock.getMonotonicNanos() + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
  }

  /** Throws unless the pause {@code expectedPauseId} has lasted until this call. */
  public void endPause(long expectedPauseId) {
    if (!isActive() || pauseId != expectedPauseId) {
      throw new PomeloException(
          ErrorCode.REPLICA_UNAVAILABLE,
          "the leader's pause ended before the positions of all groups were read");
    }
    term = -1;
  }
}
