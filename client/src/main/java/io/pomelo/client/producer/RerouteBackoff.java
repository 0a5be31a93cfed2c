package io.pomelo.client.producer;

import java.time.Duration;

/**
 * Spaces the attempts of sends that a frozen shard refuses, each of which the broker stores in its
 * log. The delay holds back the session's other keys too, so it is a fraction of the freeze so far.
 */
final class RerouteBackoff {
  private static final long MAX_DELAY_MS = 32;
  private static final int DELAY_DIVISOR = 4;

  /** A refusal that follows the previous one later than this belongs to another freeze. */
  private static final long MAX_GAP_MS = 200;

  private long firstRefusalMs;
  private long seriesEndMs = Long.MIN_VALUE;

  /** Records a refusal, and returns the delay before the next attempt. */
  Duration recordRefusal(long nowMs) {
    if (nowMs > seriesEndMs) {
      firstRefusalMs = nowMs;
    }
    seriesEndMs = nowMs + MAX_GAP_MS;
    return Duration.ofMillis(Math.min(MAX_DELAY_MS, (nowMs - firstRefusalMs) / DELAY_DIVISOR));
  }
}
