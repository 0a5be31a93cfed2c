package io.pomelo.protocol;

/**
 * Limits a rate. A charge may overdraw the bucket, so work whose size is known only afterward, or
 * exceeds the burst, passes too and delays the next. It starts full. Not thread-safe.
 */
public final class TokenBucket {
  private final long burstMs;
  private long tokensPerSecond;
  private double tokenCount;
  private long refillMs;

  /** The bucket holds the tokens of at most {@code burstMs}. */
  public TokenBucket(long tokensPerSecond, long burstMs, long nowMs) {
    this.tokensPerSecond = tokensPerSecond;
    this.burstMs = burstMs;
    tokenCount = computeTokens(burstMs);
    refillMs = nowMs;
  }

  /** The new rate also applies to the time since the last refill. */
  public void setRate(long newTokensPerSecond) {
    tokensPerSecond = newTokensPerSecond;
  }

  /** Adds the tokens up to {@code nowMs}, and returns the count, which may be negative. */
  public long refillTokens(long nowMs) {
    addTokens(computeTokens(nowMs - refillMs));
    refillMs = nowMs;
    return (long) tokenCount;
  }

  public boolean hasTokens(long nowMs) {
    refillTokens(nowMs);
    return tokenCount >= Math.min(1, computeTokens(burstMs));
  }

  public void addTokens(double count) {
    tokenCount = Math.min(tokenCount + count, computeTokens(burstMs));
  }

  public void removeTokens(long count) {
    tokenCount -= (double) count;
  }

  private double computeTokens(long durationMs) {
    return (double) tokensPerSecond * (double) durationMs / 1000;
  }
}
