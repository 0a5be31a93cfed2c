package io.pomelo.protocol;

import java.util.concurrent.TimeUnit;

/**
 * The high bits of a Raft term and of a metadata version. After a restore, both counters skip to a
 * generation that is taken from the clock, so they repeat no value that the lost history had.
 */
public final class RestoreGeneration {
  private static final int SHIFT = 20;

  private RestoreGeneration() {}

  public static long getGeneration(long counter) {
    return counter >>> SHIFT;
  }

  public static long getFirstValue(long generation) {
    return generation << SHIFT;
  }

  /** Returns the time at which {@code generation} began, by the clock of the node that began it. */
  public static long getStartTimeMs(long generation) {
    return TimeUnit.SECONDS.toMillis(generation);
  }

  public static boolean isFirstValue(long counter) {
    return counter == getFirstValue(getGeneration(counter));
  }

  /** Returns the first value of a generation after that of {@code counter}. */
  public static long computeNextValue(long counter, long wallTimeMs) {
    return getFirstValue(
        Math.max(getGeneration(counter) + 1, TimeUnit.MILLISECONDS.toSeconds(wallTimeMs)));
  }
}
