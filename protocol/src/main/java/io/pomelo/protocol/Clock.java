package io.pomelo.protocol;

import java.util.concurrent.TimeUnit;

/** The source of time. Core logic reads no other clock, so that a simulation can control it. */
public interface Clock {
  Clock SYSTEM =
      new Clock() {
        @Override
        public long getWallTimeMs() {
          return System.currentTimeMillis();
        }

        @Override
        public long getMonotonicNanos() {
          return System.nanoTime();
        }
      };

  /** Returns milliseconds since the Unix epoch. The value may step in either direction. */
  long getWallTimeMs();

  /** Returns nanoseconds since an arbitrary origin. Only differences are meaningful. */
  long getMonotonicNanos();

  default long getMonotonicMs() {
    return TimeUnit.NANOSECONDS.toMillis(getMonotonicNanos());
  }
}
