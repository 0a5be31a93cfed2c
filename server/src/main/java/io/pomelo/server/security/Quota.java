package io.pomelo.server.security;

import io.pomelo.protocol.Clock;
import io.pomelo.protocol.TokenBucket;
import io.pomelo.protocol.security.Quotas;

/** One rate limit of a credential, with bursts of one second's worth. Thread-safe. */
final class Quota {
  private final Clock clock;
  private final boolean isLimited;
  private final TokenBucket bucket;

  /** {@code ratePerSecond} may be {@link Quotas#NO_LIMIT}, and no call then takes a lock. */
  Quota(Clock clock, long ratePerSecond) {
    this.clock = clock;
    isLimited = ratePerSecond != Quotas.NO_LIMIT;
    bucket = new TokenBucket(ratePerSecond, /* burstMs= */ 1000, clock.getMonotonicMs());
  }

  boolean isExhausted() {
    return isLimited && !chargeBucket(0);
  }

  void takeTokens(long count) {
    if (isLimited) {
      chargeBucket(count);
    }
  }

  /** Returns whether the bucket had tokens before the charge. */
  private synchronized boolean chargeBucket(long count) {
    boolean hadTokens = bucket.hasTokens(clock.getMonotonicMs());
    bucket.removeTokens(count);
    return hadTokens;
  }
}
