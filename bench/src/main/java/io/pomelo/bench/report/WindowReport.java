package io.pomelo.bench.report;

/**
 * The figures of one 10 s window; the last window may be shorter.
 *
 * @param minLag the lowest of the window's once-a-second {@link Progress#lag} readings
 */
public record WindowReport(
    double startS,
    double endS,
    double acknowledgedPerS,
    double deliveredPerS,
    double ordersPerS,
    long failedSendCount,
    long violationCount,
    long minLag,
    long maxLag,
    Percentiles sendAckMs,
    Percentiles deliveryMs,
    Percentiles eventAckMs,
    Percentiles eventDeliveryMs,
    Percentiles timerLatenessMs,
    Percentiles unreportedDeliveryMs,
    Percentiles scheduleDelayMs) {
  static final int SECONDS = 10;
}
