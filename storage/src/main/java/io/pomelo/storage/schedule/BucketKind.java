package io.pomelo.storage.schedule;

/** How a bucket's range is chosen, and how its timers fire. The order is that of their codes. */
enum BucketKind {
  /** One second. */
  FINE(1000),

  /** Is split into fine buckets as it approaches. */
  COARSE(1_000_000),

  /** A range of past due times between other buckets, which fires without a split. */
  OVERDUE(1_000_000_000),

  /** A range of distant due times between other buckets, which is split into coarse ones. */
  WIDE(256_000_000);

  private final int maxWidthMs;

  BucketKind(int maxWidthMs) {
    this.maxWidthMs = maxWidthMs;
  }

  int getMaxWidthMs() {
    return maxWidthMs;
  }

  /** Rounds {@code dueMs} down to a multiple of the maximum width, which no bucket crosses. */
  long alignTime(long dueMs) {
    return dueMs - Math.floorMod(dueMs, maxWidthMs);
  }

  boolean hasVariableWidth() {
    return this == OVERDUE || this == WIDE;
  }

  boolean needsSplit() {
    return this == COARSE || this == WIDE;
  }
}
