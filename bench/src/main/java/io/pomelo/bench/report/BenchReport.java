package io.pomelo.bench.report;

import io.pomelo.bench.checker.LateTimers;
import io.pomelo.bench.checker.OutageInterval;
import io.pomelo.bench.checker.ViolationType;
import java.util.List;
import java.util.Map;

/**
 * The result of a run; docs/benchmark.md defines each field. Rates and latencies cover the measured
 * period. Counts cover the whole run, so a failure in the warm-up or the drain is not hidden.
 *
 * @param errors failures of the run other than failed sends and violations
 * @param limitFailures the reasons why the run is not within limits
 */
public record BenchReport(
    RunDescription run,
    long measuredFromMs,
    double durationS,
    List<String> errors,
    boolean withinLimits,
    List<String> limitFailures,
    double acknowledgedPerS,
    double deliveredPerS,
    double ordersPerS,
    Percentiles sendAckMs,
    Percentiles deliveryMs,
    Percentiles timerLatenessMs,
    Percentiles unreportedDeliveryMs,
    Percentiles ledgerSyncMs,
    Percentiles scheduleDelayMs,
    long failedSendCount,
    List<String> sendErrors,
    long violationCount,
    Map<ViolationType, Long> violations,
    List<String> violationExamples,
    List<LateTimers> lateTimers,
    List<OutageInterval> outages,
    Counts counts,
    List<WindowReport> windows) {

  /** What was run. The rate and the queue count are totals over all broker groups. */
  public record RunDescription(
      String workload,
      long ratePerS,
      double warmUpS,
      long seed,
      int groupCount,
      long queueCount,
      int meanBodyBytes) {}

  /** Totals over the whole run; see {@link CountMetric}. */
  public record Counts(
      long acknowledged,
      long refused,
      long unknown,
      long unsent,
      long delivered,
      long redelivered,
      long committedTransactions,
      long rolledBackTransactions,
      long unreportedTransactions,
      long answeredChecks,
      long deliveredTimers,
      long cancelledTimers,
      long pendingTimers) {}
}
