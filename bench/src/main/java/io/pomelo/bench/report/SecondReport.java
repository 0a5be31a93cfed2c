package io.pomelo.bench.report;

import java.util.Set;

/** The figures of one second. Its latencies are rounded up, by at most 7%. */
public record SecondReport(
    int startS,
    double acknowledgedPerS,
    double deliveredPerS,
    long failedSendCount,
    long lag,
    Percentiles sendAckMs,
    Percentiles deliveryMs,
    Percentiles timerLatenessMs) {
  /** The only latencies that are kept for each second. */
  static final Set<LatencyMetric> METRICS =
      Set.of(
          LatencyMetric.SEND_ACK,
          LatencyMetric.EVENT_ACK,
          LatencyMetric.DELIVERY,
          LatencyMetric.EVENT_DELIVERY,
          LatencyMetric.TIMER_LATENESS);
}
