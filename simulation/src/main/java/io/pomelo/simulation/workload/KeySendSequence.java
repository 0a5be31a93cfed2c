package io.pomelo.simulation.workload;

import java.util.BitSet;

/**
 * One producer's sends for one topic and key. When a send fails, all later ones that were called
 * before the failure was reported must fail too, or repeating the failed sends would reorder the
 * key.
 */
final class KeySendSequence {
  private final BitSet acknowledgedIndexes = new BitSet();
  private final BitSet indexesAfterFailure = new BitSet();
  private int sendCount;

  /** Returns the index of a send that is about to start. */
  int registerSend() {
    return sendCount++;
  }

  /** Records an outcome, and returns whether the outcomes so far are valid. */
  boolean recordOutcome(int index, boolean isAcknowledged) {
    if (isAcknowledged) {
      acknowledgedIndexes.set(index);
    } else {
      indexesAfterFailure.set(index + 1, sendCount);
    }
    return !acknowledgedIndexes.intersects(indexesAfterFailure);
  }
}
