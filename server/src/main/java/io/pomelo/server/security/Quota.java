package io.pomelo.server.security;

import io.pomelo.protocol.Clock;
import io.pomelo.protocol.security.Quotas;

/**
 * One rate limit of a credential, with bursts of one second's worth. Thread-safe.
 *
 * <p>The part of a charge that exceeds a burst becomes a <i>debt</i>, which is repaid only from
 * tokens that the full bucket would discard. It blocks further such charges and no others, and the
 * average stays within the rate.
 */
final class Quota {
  private final Clock clock;
  private final long ratePerSecond;
  private final boolean isLimited;
  private double tokenCount;
  private double debtCount;
  private long refillMs;

  /** {@code ratePerSecond} may be {@link Quotas#NO_LIMIT}, and no call then takes a lock. */
  Quota(Clock clock, long ratePerSecond) {
    this.clock = clock;
    this.ratePerSecond = ratePerSecond;
    isLimited = ratePerSecond != Quotas.NO_LIMIT;
    tokenCount = (double) ratePerSecond;
    refillMs = clock.getMonotonicMs();
  }

  /** Returns the largest charge that causes no debt. */
  int getBurstCount() {
    return isLimited ? Math.clamp(ratePerSecond, 0, Integer.MAX_VALUE) : Integer.MAX_VALUE;
  }

  boolean allowsCharge(long count) {
    return !isLimited || hasTokensFor(count);
  }

  void takeTokens(long count) {
    if (isLimited) {
      chargeBucket(count);
    }
  }

  private synchronized void refillBucket() {
    long nowMs = clock.getMonotonicMs();
    tokenCount += (double) ratePerSecond * (double) (nowMs - refillMs) / 1000;
    refillMs = nowMs;
    double surplusCount = Math.max(0, tokenCount - (double) ratePerSecond);
    tokenCount -= surplusCount;
    debtCount = Math.max(0, debtCount - surplusCount);
  }

  private synchronized boolean hasTokensFor(long count) {
    refillBucket();
    return tokenCount >= Math.min(1, (double) ratePerSecond)
        && (count <= ratePerSecond || debtCount == 0);
  }

  private synchronized void chargeBucket(long count) {
    refillBucket();
    tokenCount -= (double) Math.min(count, ratePerSecond);
    debtCount += (double) Math.max(0, count - ratePerSecond);
  }
}
