package io.pomelo.bench.chaos;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.bench.chaos.ChaosReport.FaultReport;
import org.junit.jupiter.api.Test;

class DisruptionMeterTest {
  /** Lasts from 10 s to 14 s, and is observed until 17 s. */
  private static final InjectedFault FAULT =
      new InjectedFault(
          "kill-leader",
          "node 0",
          0,
          MILLISECONDS.toNanos(10_000),
          MILLISECONDS.toNanos(10_020),
          MILLISECONDS.toNanos(14_000),
          MILLISECONDS.toNanos(15_000),
          MILLISECONDS.toNanos(17_000),
          1,
          2);

  private final DisruptionMeter meter = new DisruptionMeter();

  @Test
  void separatesTheInterruptedCallsFromLaterStallsAndFromOtherFaults() {
    recordCall(meter.acknowledgedSends, 2_000, 9_000);
    recordCall(meter.acknowledgedSends, 10_000, 10_300);
    recordCall(meter.acknowledgedSends, 14_000, 14_900);
    recordCall(meter.acknowledgedSends, 18_000, 25_000);
    recordCall(meter.deliveries, 9_980, 10_480);

    FaultReport report = meter.measureFault(FAULT);

    assertThat(report.sendResumeMs()).isEqualTo(300);
    assertThat(report.maxSendMs()).isEqualTo(900);
    assertThat(report.deliveryResumeMs()).isEqualTo(500);
  }

  @Test
  void failedSendsExtendTheInterruptionUntilALaterSendCompletes() {
    recordCall(meter.failedSends, 10_000, 10_001);
    recordCall(meter.failedSends, 14_000, 14_001);
    recordCall(meter.acknowledgedSends, 14_100, 14_150);

    assertThat(meter.measureFault(FAULT).sendResumeMs()).isEqualTo(4_150);
  }

  private static void recordCall(CallLatencies latencies, long startMs, long endMs) {
    latencies.recordCall(MILLISECONDS.toNanos(startMs), MILLISECONDS.toNanos(endMs));
  }
}
