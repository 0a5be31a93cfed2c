package io.pomelo.storage.schedule;

/**
 * Receives the references of timers as they fire. One that was scheduled before format version 4
 * has no checksum, and only the low half of {@code keyHash}.
 */
@FunctionalInterface
public interface TimerSink {
  void publishMessage(
      int queueId, long position, int size, int checksum, int tagHash, long keyHash);

  /**
   * Announces the next {@code count} timers, so that their cache misses can overlap. They include
   * cancelled ones. The arrays are borrowed, and may be overwritten.
   */
  default void prefetchTimers(int[] queueIds, long[] positions, int count) {}

  /** Returns false to drop a timer that is not cancelled, instead of publishing it. */
  default boolean acceptTimer(int queueId, long position, long dueMs) {
    return true;
  }
}
