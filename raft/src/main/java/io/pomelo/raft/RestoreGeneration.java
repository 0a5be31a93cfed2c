package io.pomelo.raft;

import java.util.concurrent.TimeUnit;

/**
 * The high bits of a term. An election that only unanimity can win may follow a loss of committed
 * entries, so it skips to a generation taken from the clock. Its term then exceeds those that were
 * lost, whoever remembers them, and state machines can tell that the group was restored.
 */
final class RestoreGeneration {
  private static final int SHIFT = 20;

  private RestoreGeneration() {}

  static long getGeneration(long term) {
    return term >>> SHIFT;
  }

  static boolean isFirstTerm(long term) {
    return term == getGeneration(term) << SHIFT;
  }

  /** Returns the first term of a generation after that of {@code term}. */
  static long computeNextTerm(long term, long wallTimeMs) {
    return Math.max(getGeneration(term) + 1, TimeUnit.MILLISECONDS.toSeconds(wallTimeMs)) << SHIFT;
  }
}
