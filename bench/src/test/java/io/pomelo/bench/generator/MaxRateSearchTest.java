package io.pomelo.bench.generator;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.bench.checker.ViolationType;
import io.pomelo.bench.report.BenchReport;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MaxRateSearchTest {
  @ParameterizedTest
  @ValueSource(longs = {1_000, 29_199, 29_200, 213_000})
  void findsCapacityWithinFivePercent(long capacity) throws Exception {
    MaxRateSearch.Result result =
        MaxRateSearch.findMaxRate(
            29_200,
            rate ->
                createReport(
                    rate,
                    rate <= capacity,
                    rate <= capacity ? Map.of() : Map.of(ViolationType.LATE, 1L)));
    assertThat(result.maxRatePerS()).isBetween((long) (capacity / 1.05), capacity);
    assertThat(result.report().acknowledgedPerS()).isEqualTo((double) result.maxRatePerS());
    assertThat(result.trials()).hasSizeLessThan(12);
  }

  @Test
  void reportsZeroIfNoRatePasses() throws Exception {
    MaxRateSearch.Result result =
        MaxRateSearch.findMaxRate(6_400, rate -> createReport(rate, false, Map.of()));
    assertThat(result.maxRatePerS()).isZero();
    assertThat(result.trials().getLast().ratePerS()).isEqualTo(100);
  }

  @Test
  void stopsAtALostMessage() throws Exception {
    MaxRateSearch.Result result =
        MaxRateSearch.findMaxRate(
            100,
            rate ->
                createReport(
                    rate, rate == 100, rate == 100 ? Map.of() : Map.of(ViolationType.LOST, 1L)));
    assertThat(result.maxRatePerS()).isZero();
    assertThat(result.report().violations()).containsKey(ViolationType.LOST);
    assertThat(result.trials()).hasSize(2);
  }

  private static BenchReport createReport(
      long rate, boolean withinLimits, Map<ViolationType, Long> violations) {
    return new BenchReport(
        null,
        0,
        1,
        List.of(),
        withinLimits,
        List.of(),
        (double) rate,
        0,
        0,
        0,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        0,
        List.of(),
        violations.size(),
        violations,
        List.of(),
        List.of(),
        List.of(),
        0,
        null,
        List.of(),
        List.of(),
        List.of());
  }
}
