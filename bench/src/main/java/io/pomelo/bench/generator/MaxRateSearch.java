package io.pomelo.bench.generator;

import io.pomelo.bench.checker.ViolationType;
import io.pomelo.bench.report.BenchReport;
import io.pomelo.bench.report.Percentiles;
import io.pomelo.bench.workload.Workload;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Searches for the highest rate at which a workload stays within limits. */
public final class MaxRateSearch {
  /** The search ends when the lowest failing rate is at most this factor above a passing one. */
  private static final double RESOLUTION = 1.05;

  /** If no rate passes, the search ends at the initial rate divided by this. */
  private static final int MAX_REDUCTION = 64;

  /** Runs the complete workload at a rate. */
  @FunctionalInterface
  public interface TrialRunner {
    BenchReport runTrial(long rate) throws IOException, InterruptedException;
  }

  /** The summary of one run of the search. */
  public record Trial(
      long ratePerS,
      double acknowledgedPerS,
      Percentiles sendAckMs,
      Percentiles deliveryMs,
      boolean withinLimits,
      List<String> limitFailures) {
    public static Trial fromReport(BenchReport report) {
      return fromReport(report.run().ratePerS(), report);
    }

    private static Trial fromReport(long rate, BenchReport report) {
      return new Trial(
          rate,
          report.acknowledgedPerS(),
          report.sendAckMs(),
          report.deliveryMs(),
          report.withinLimits(),
          report.limitFailures());
    }
  }

  /**
   * The result of a search.
   *
   * @param maxRatePerS the highest rate that passed; 0 if none did or if a promise was broken
   * @param report the run at that rate, or the last run if the rate is 0
   */
  public record Result(long maxRatePerS, List<Trial> trials, BenchReport report) {}

  private MaxRateSearch() {}

  /** Doubles or halves the rate until it has one passing and one failing rate, then bisects. */
  public static Result findMaxRate(long initialRate, TrialRunner runner)
      throws IOException, InterruptedException {
    List<Trial> trials = new ArrayList<>();
    BenchReport best = null;
    long passingRate = 0;
    long failingRate = Workload.MAX_RATE + 1;
    long rate = initialRate;
    while (true) {
      BenchReport report = runner.runTrial(rate);
      trials.add(Trial.fromReport(rate, report));
      if (hasBrokenPromise(report)) {
        return new Result(0, trials, report);
      }
      if (report.withinLimits()) {
        best = report;
        passingRate = rate;
      } else {
        failingRate = rate;
      }
      long midpoint = (passingRate + failingRate) / 2;
      rate = best == null ? midpoint : Math.min(2 * passingRate, midpoint);
      if (rate == passingRate
          || failingRate <= passingRate * RESOLUTION
          || rate < initialRate / MAX_REDUCTION) {
        return new Result(passingRate, trials, best == null ? report : best);
      }
    }
  }

  /** Runs each of at least one rate, in ascending order, and stops only at a broken promise. */
  public static Result runRates(List<Long> rates, TrialRunner runner)
      throws IOException, InterruptedException {
    List<Trial> trials = new ArrayList<>();
    Result result = null;
    for (long rate : rates.stream().sorted().toList()) {
      BenchReport report = runner.runTrial(rate);
      trials.add(Trial.fromReport(rate, report));
      if (hasBrokenPromise(report)) {
        return new Result(0, trials, report);
      }
      if (report.withinLimits() || result == null || result.maxRatePerS() == 0) {
        result = new Result(report.withinLimits() ? rate : 0, trials, report);
      }
    }
    return Objects.requireNonNull(result, "rates is empty");
  }

  /** Overload makes consumers fall behind and timers late; it explains no other violation. */
  private static boolean hasBrokenPromise(BenchReport report) {
    return report.violationCount() > report.violations().getOrDefault(ViolationType.LATE, 0L);
  }
}
