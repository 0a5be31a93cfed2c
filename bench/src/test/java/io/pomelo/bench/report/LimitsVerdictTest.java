package io.pomelo.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.bench.report.BenchReport.PreloadReport;
import io.pomelo.bench.report.BenchReport.RestartReport;
import io.pomelo.bench.workload.Workload.Thresholds;
import io.pomelo.bench.workload.WorkloadFiles;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LimitsVerdictTest {
  private static final WindowReport AT_THE_LIMITS = createWindow(20, 100, 50, 100);

  @Test
  void passesAtTheLimits() {
    assertThat(findFailures(createWindow(20, 100, 50, 600), 0, 0)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "20.1,100,50,0,send_ack_ms p99 is above 20ms in 1 of 3 windows; the worst is 20.1 ms",
    "20,101,50,0,send_ack_ms p999 is above 100ms",
    "20,100,51,0,delivery_ms p99 is above 50ms",
    "20,100,50,601,consumer lag grew from 100 to 601 messages"
  })
  void failsIfOneWindowExceedsALimit(
      double ackP99, double ackP999, double deliveryP99, long minLag, String expected) {
    assertThat(findFailures(createWindow(ackP99, ackP999, deliveryP99, minLag), 0, 0))
        .singleElement()
        .asString()
        .startsWith(expected);
  }

  @Test
  void failsOnViolationsAndFailedSends() {
    assertThat(findFailures(AT_THE_LIMITS, 3, 2))
        .containsExactly("2 promise violations", "3 failed sends");
  }

  @Test
  void appliesTheStormsLimitsOnlyToPlainSends() {
    Thresholds thresholds = WorkloadFiles.loadWorkload("check-back-storm").thresholds();
    assertThat(LimitsVerdict.findFailures(List.of(createWindow(99, 999, 99, 0)), thresholds, 0, 0))
        .hasSize(3)
        .allMatch(failure -> failure.startsWith("event_"));
  }

  @Test
  void limitsTheBurstAndTheResolution() {
    Thresholds thresholds = WorkloadFiles.loadWorkload("timer-burst").thresholds();
    PreloadReport late = new PreloadReport(9, 9, 1, 1, new Percentiles(1, 1, 1, 1, 5_001));
    assertThat(
            LimitsVerdict.findScenarioFailures(
                late, new RestartReport(0, 0, 1, 5_001.0), thresholds))
        .containsExactly(
            "burst_lateness_ms max is 5001.0 ms, above 5s", "resolution_ms is 5001.0 ms, above 5s");
    assertThat(
            LimitsVerdict.findScenarioFailures(null, new RestartReport(0, 0, 1, null), thresholds))
        .singleElement()
        .asString()
        .contains("still open");
    assertThat(
            LimitsVerdict.findScenarioFailures(
                null, new RestartReport(0, 0, 1, 5_000.0), thresholds))
        .isEmpty();
  }

  private static List<String> findFailures(
      WindowReport lastWindow, long failedSendCount, long violationCount) {
    return LimitsVerdict.findFailures(
        List.of(AT_THE_LIMITS, AT_THE_LIMITS, lastWindow),
        WorkloadFiles.loadWorkload("flash-sale").thresholds(),
        failedSendCount,
        violationCount);
  }

  private static WindowReport createWindow(
      double ackP99, double ackP999, double deliveryP99, long minLag) {
    Percentiles unlimited = new Percentiles(1, 4_000, 4_000, 4_000, 4_000);
    return new WindowReport(
        0,
        10,
        10_000,
        0,
        0,
        0,
        0,
        minLag,
        99_999,
        new Percentiles(1, 1, ackP99, ackP999, 900),
        new Percentiles(1, 1, deliveryP99, 900, 900),
        unlimited,
        unlimited,
        unlimited,
        unlimited,
        unlimited);
  }
}
