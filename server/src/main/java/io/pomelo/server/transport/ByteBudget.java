package io.pomelo.server.transport;

import java.util.concurrent.atomic.AtomicLong;

/** Counts the bytes that all connections hold for one purpose. Thread-safe. */
final class ByteBudget {
  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  ByteBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Adds {@code byteCount}, which is negative for a release. */
  void addBytes(long byteCount) {
    usedBytes.addAndGet(byteCount);
  }

  boolean isExceeded() {
    return usedBytes.get() > limitBytes;
  }
}
