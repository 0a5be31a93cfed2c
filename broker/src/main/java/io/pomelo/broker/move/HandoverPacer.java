package io.pomelo.broker.move;

/**
 * Lets one shard at a time freeze for this target, on its leader. A second one would stay frozen
 * while the first is activated and its consumers get their queues, and might time out.
 */
final class HandoverPacer {
  /** Outlasts a freeze, and bounds the delay that an unreachable source causes to other moves. */
  private static final long MAX_HANDOVER_MS = 2000;

  /** The pause after a handover is a millisecond for this many of its queues. */
  private static final int QUEUES_PER_PAUSE_MS = 2;

  private static final long NO_MOVE = 0;

  private long activeMoveId = NO_MOVE;
  private long nextHandoverMs = Long.MIN_VALUE;

  /** Returns whether the move may ask its source to freeze. */
  boolean tryBeginHandover(long moveId, long nowMs) {
    if (nowMs < nextHandoverMs) {
      return false;
    }
    activeMoveId = moveId;
    nextHandoverMs = nowMs + MAX_HANDOVER_MS;
    return true;
  }

  /** Ends the move's attempt, if it has one, which has moved {@code queueCount} queues. */
  void endHandover(long moveId, int queueCount, long nowMs) {
    if (moveId == activeMoveId) {
      activeMoveId = NO_MOVE;
      nextHandoverMs = nowMs + Math.min(MAX_HANDOVER_MS, queueCount / QUEUES_PER_PAUSE_MS);
    }
  }
}
