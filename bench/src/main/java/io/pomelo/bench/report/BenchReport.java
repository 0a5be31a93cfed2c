package io.pomelo.bench.report;

import io.pomelo.bench.checker.LateTimers;
import io.pomelo.bench.checker.OutageInterval;
import io.pomelo.bench.checker.ViolationType;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of a run; docs/contributors/benchmarks.md defines each field. Rates and latencies
 * cover the measured period. Counts cover the whole run, so a failure in the warm-up or the drain
 * is not hidden.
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
    double sustainedPerS,
    double deliveredPerS,
    double ordersPerS,
    Percentiles sendAckMs,
    Percentiles deliveryMs,
    Percentiles eventAckMs,
    Percentiles eventDeliveryMs,
    Percentiles ackToDeliveryMs,
    Percentiles timerLatenessMs,
    Percentiles unreportedDeliveryMs,
    Percentiles replayDeliveryMs,
    Percentiles ledgerSyncMs,
    Percentiles twoRoundTripsMs,
    Percentiles scheduleDelayMs,
    @Nullable PreloadReport timers,
    @Nullable RestartReport producerRestart,
    long failedSendCount,
    List<String> sendErrors,
    long violationCount,
    Map<ViolationType, Long> violations,
    List<String> violationExamples,
    List<LateTimers> lateTimers,
    List<OutageInterval> outages,
    long clockToleranceMs,
    Counts counts,
    List<RunEvent> events,
    List<WindowReport> windows,
    List<SecondReport> seconds) {

  /**
   * What was run. The rate and the queue count are totals over all broker groups.
   *
   * @param ratePerS the offered rate, or 0 for a closed loop
   */
  public record RunDescription(
      String workload,
      long ratePerS,
      double warmUpS,
      long seed,
      int groupCount,
      long queueCount,
      int meanBodyBytes,
      long clientCount,
      int consumerGroupCount,
      double sendAckP99LimitMs,
      double deliveryP99LimitMs) {
    public boolean hasOfferedRate() {
      return ratePerS > 0;
    }
  }

  /**
   * The preloaded timers.
   *
   * @param burstCount the acknowledged timers of the burst
   */
  public record PreloadReport(
      long plannedCount,
      long storedCount,
      double storedPerS,
      long burstCount,
      Percentiles burstLatenessMs) {}

  /**
   * The restart of the transactional producers; see {@link CountMetric}.
   *
   * @param resolutionMs null if a transaction was still open at the end of the run
   */
  public record RestartReport(
      long interruptedCount, long skippedCount, long openCount, @Nullable Double resolutionMs) {}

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
      long pendingTimers,
      long evictedBytes) {}
}
