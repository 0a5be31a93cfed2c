package io.pomelo.broker.retention.measurement;

/** Measures the rate at which the log grows, as an exponential moving average. */
public final class LogGrowthMeter {
  private static final long SAMPLE_INTERVAL_MS = 1000;
  private static final double TIME_CONSTANT_MS = 10_000;

  private long samplePosition;
  private long sampleMs;
  private double bytesPerSecond;

  public LogGrowthMeter(long endPosition, long nowMs) {
    samplePosition = endPosition;
    sampleMs = nowMs;
  }

  public void recordEndPosition(long endPosition, long nowMs) {
    long elapsedMs = nowMs - sampleMs;
    if (elapsedMs < SAMPLE_INTERVAL_MS) {
      return;
    }
    // A truncation moves the end backward.
    double sample =
        1000.0 * (double) Math.max(0, endPosition - samplePosition) / (double) elapsedMs;
    bytesPerSecond -=
        Math.expm1((double) -elapsedMs / TIME_CONSTANT_MS) * (sample - bytesPerSecond);
    samplePosition = endPosition;
    sampleMs = nowMs;
  }

  public double getBytesPerSecond() {
    return bytesPerSecond;
  }
}
