package io.pomelo.bench.workload;

import java.time.Duration;

/**
 * Timers that are stored before the warm-up, in a topic of their own with one consumer group.
 *
 * @param count all timers, those of the burst included
 * @param time the period before the warm-up in which they must be stored
 * @param farPeriod when the timers outside the burst are due
 */
public record TimerPreload(
    long count,
    long burstCount,
    Duration time,
    int bodyBytes,
    int queueCount,
    int clientCount,
    int memberCount,
    DuePeriod farPeriod,
    DuePeriod burstPeriod) {
  public static final long MAX_COUNT = 2_000_000_000;

  /** Allows for connection set-up and a cold JIT compiler, however few the timers are. */
  private static final Duration MIN_SCALED_TIME = Duration.ofSeconds(5);

  /** Uniformly distributed due times; {@code start} counts from the end of the warm-up. */
  public record DuePeriod(Duration start, Duration spread) {}

  /**
   * Returns a preload of {@code newCount} timers with the same time and the same burst fraction.
   */
  public TimerPreload withCount(long newCount) {
    return new TimerPreload(
        newCount,
        Math.ceilDiv(burstCount * newCount, count),
        time,
        bodyBytes,
        queueCount,
        clientCount,
        memberCount,
        farPeriod,
        burstPeriod);
  }

  /** Returns the time in which {@code newCount} timers are stored at this preload's rate. */
  public Duration scaleTime(long newCount) {
    return newCount == count
        ? time
        : Duration.ofMillis(
            Math.max(
                MIN_SCALED_TIME.toMillis(),
                Math.round((double) time.toMillis() * newCount / count)));
  }
}
