package io.pomelo.protocol;

import java.util.concurrent.atomic.AtomicLong;

/** Counts the bytes that all connections hold for one purpose. Thread-safe. */
public final class ByteBudget {
  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  public ByteBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Adds {@code byteCount}, which is negative for a release. */
  public void addBytes(long byteCount) {
    usedBytes.addAndGet(byteCount);
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  public boolean isEmpty() {
    return usedBytes.get() == 0;
  }

  public boolean isExceeded() {
    return usedBytes.get() > limitBytes;
  }
}
