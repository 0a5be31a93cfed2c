package io.pomelo.bench.report;

import java.time.Duration;

/**
 * What happened since the previous progress report, about a second ago.
 *
 * @param elapsed the time since the first phase started
 * @param lag acknowledged events that the slowest consumer group has not received
 */
public record Progress(
    Phase phase,
    Duration elapsed,
    Duration interval,
    Samples samples,
    long lag,
    long violationCount) {
  public enum Phase {
    PRELOAD,
    WARM_UP,
    MEASURE,
    DRAIN
  }

  public double getRate(CountMetric metric) {
    return samples.getCount(metric) * 1e9 / interval.toNanos();
  }
}
