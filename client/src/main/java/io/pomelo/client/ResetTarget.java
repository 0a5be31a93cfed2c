package io.pomelo.client;

/** Where {@link ConsumerGroupAdmin#planReset} moves each queue's progress. */
public sealed interface ResetTarget {
  /** The oldest retained message. */
  static ResetTarget toEarliest() {
    return new Offset(0);
  }

  /** The end of the queue, which skips the backlog. */
  static ResetTarget toLatest() {
    return new Offset(Long.MAX_VALUE);
  }

  /** An offset, or the nearest one that the queue has. */
  record Offset(long offset) implements ResetTarget {
    public Offset {
      if (offset < 0) {
        throw new IllegalArgumentException("offset is " + offset + ", but must not be negative");
      }
    }
  }

  /** The result of {@link MessageAdmin#findOffsetByTime}. */
  record Time(long timeMs) implements ResetTarget {}
}
