package io.pomelo.raft;

/** Paces a transfer whose chunk sizes are known only after each read. */
final class TokenBucket {
  /** Longer than the poll interval, so that an otherwise idle replica reaches the full rate. */
  private static final long BURST_MS = 50;

  private final long bytesPerSecond;
  private long availableBytes;
  private long refillTimeMs;

  TokenBucket(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  boolean hasTokens(long nowMs) {
    addTokens(Math.min(nowMs - refillTimeMs, 1000) * bytesPerSecond / 1000);
    refillTimeMs = nowMs;
    return availableBytes >= 0;
  }

  void addTokens(long byteCount) {
    availableBytes = Math.min(availableBytes + byteCount, bytesPerSecond * BURST_MS / 1000);
  }

  /** Removes {@code byteCount} tokens; the balance may become negative. */
  void removeTokens(long byteCount) {
    availableBytes -= byteCount;
  }
}
