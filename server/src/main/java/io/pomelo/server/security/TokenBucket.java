package io.pomelo.server.security;

import io.pomelo.protocol.Clock;
import io.pomelo.protocol.security.Quotas;

/**
 * Limits a rate, with bursts of one second's worth. A charge may overdraw the bucket, so a batch
 * that is larger than the rate passes too, and delays the next one. Thread-safe.
 */
final class TokenBucket {
  private final Clock clock;
  private final long ratePerSecond;
  private double tokenCount;
  private long lastRefillNanos;

  /** {@code ratePerSecond} may be {@link Quotas#NO_LIMIT}, which makes every call free. */
  TokenBucket(Clock clock, long ratePerSecond) {
    this.clock = clock;
    this.ratePerSecond = ratePerSecond;
    tokenCount = (double) ratePerSecond;
    lastRefillNanos = clock.getMonotonicNanos();
  }

  boolean isExhausted() {
    return ratePerSecond != Quotas.NO_LIMIT && updateTokenCount(0) < 1;
  }

  void takeTokens(long count) {
    if (ratePerSecond != Quotas.NO_LIMIT) {
      updateTokenCount(count);
    }
  }

  private synchronized double updateTokenCount(long takenCount) {
    long nowNanos = clock.getMonotonicNanos();
    double refill = (nowNanos - lastRefillNanos) / 1e9 * ratePerSecond;
    lastRefillNanos = nowNanos;
    tokenCount = Math.min((double) ratePerSecond, tokenCount + refill) - takenCount;
    return tokenCount;
  }
}
