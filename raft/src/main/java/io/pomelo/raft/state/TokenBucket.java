package io.pomelo.raft.state;

/** Paces a transfer whose chunk sizes are known only after each read. */
public final class TokenBucket {
  /** Longer than the poll interval, so that an otherwise idle replica reaches the full rate. */
  private static final long BURST_MS = 50;

  private final long bytesPerSecond;
  private long availableBytes;
  private long refillTimeMs;

  public TokenBucket(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  public boolean hasTokens(long nowMs) {
    addTokens(Math.min(nowMs - refillTimeMs, 1000) * bytesPerSecond / 1000);
    refillTimeMs = nowMs;
    return availableBytes >= 0;
  }

  public void addTokens(long byteCount) {
    availableBytes = Math.min(availableBytes + byteCount, bytesPerSecond * BURST_MS / 1000);
  }

  /** Removes {@code byteCount} tokens; the balance may become negative. */
  public void removeTokens(long byteCount) {
    availableBytes -= byteCount;
  }
}
