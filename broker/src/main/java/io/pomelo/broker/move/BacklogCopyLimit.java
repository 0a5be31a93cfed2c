package io.pomelo.broker.move;

/**
 * Bounds what the target stores of a shard's traffic while the move waits for its freeze. Nothing
 * in a hidden queue expires, so the copy of the backlog pauses until the obstacle is gone, and the
 * copies of acknowledged messages are discarded. The state belongs to one term of leadership.
 */
final class BacklogCopyLimit {
  /** What a request does with the backlog. Timers and held messages are copied regardless. */
  enum Action {
    COPY,
    /** Omits the backlog, and only learns whether the shard could freeze. */
    PROBE,
    /** Empties the queues whose copies have all been acknowledged. */
    RECLAIM,
    /** Does the same, and lets the empty queues skip what was acknowledged during the pause. */
    RESUME,
    /** Empties all queues. */
    RESTART
  }

  /** A waiting copy pauses after this fraction of the disk. A brief obstacle thus costs nothing. */
  private static final int PAUSE_DIVISOR = 32;

  /**
   * If the pauses are shorter than the consumers' lag, no queue's copies are all acknowledged. The
   * copy then restarts after this fraction of the disk, or the size of the backlog if that is more.
   */
  private static final int RESTART_DIVISOR = 8;

  private static final long NOT_CAUGHT_UP = Long.MAX_VALUE;

  private Action nextAction = Action.COPY;

  // Values of ShardImport.getCopiedBytes: at the last restart, when the copy first caught up after
  // that, and when it first caught up after the last pause.
  private long restartBytes;
  private long caughtUpBytes = NOT_CAUGHT_UP;
  private long resumedBytes = NOT_CAUGHT_UP;

  Action getNextAction() {
    return nextAction;
  }

  /** Records a page of {@link Action#COPY} that has reached the end of the backlog. */
  void recordCatchUp(long copiedBytes, long capacityBytes, boolean isBlocked) {
    // The counter returns to 0 when the source's export starts again.
    restartBytes = Math.min(restartBytes, copiedBytes);
    caughtUpBytes = Math.min(caughtUpBytes, copiedBytes);
    resumedBytes = Math.min(resumedBytes, copiedBytes);
    if (!isBlocked) {
      return;
    }
    if (copiedBytes - caughtUpBytes
        > Math.max(capacityBytes / RESTART_DIVISOR, caughtUpBytes - restartBytes)) {
      nextAction = Action.RESTART;
    } else if (copiedBytes - resumedBytes > capacityBytes / PAUSE_DIVISOR) {
      nextAction = Action.PROBE;
    }
  }

  /** Records a page of {@link Action#RESTART}. */
  void recordRestart(long copiedBytes) {
    restartBytes = copiedBytes;
    caughtUpBytes = NOT_CAUGHT_UP;
    nextAction = Action.PROBE;
  }

  /** Records that a probe has found no obstacle. */
  void requestResumption() {
    nextAction = Action.RESUME;
  }

  void endPause() {
    resumedBytes = NOT_CAUGHT_UP;
    nextAction = Action.COPY;
  }
}
