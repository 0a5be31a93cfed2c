package io.pomelo.client;

import io.pomelo.protocol.Units;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** The default and the valid range of configurable timeouts. */
final class Timeouts {
  /** Outlasts a leader election and the restart of a whole group. */
  static final Duration DEFAULT = Duration.ofSeconds(10);

  private static final Duration MAX = Duration.ofDays(1);

  private Timeouts() {}

  static void checkTimeout(String name, Duration timeout) {
    if (timeout.isNegative() || timeout.isZero() || timeout.compareTo(MAX) > 0) {
      throw new IllegalArgumentException(
          name
              + " is "
              + TimeUnit.MILLISECONDS.convert(timeout)
              + " ms, but must be positive and at most "
              + Units.formatDuration(MAX));
    }
  }
}
