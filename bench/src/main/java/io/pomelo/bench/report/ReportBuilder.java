package io.pomelo.bench.report;

import io.pomelo.bench.report.BenchReport.Counts;
import io.pomelo.bench.report.BenchReport.PreloadReport;
import io.pomelo.bench.report.BenchReport.RestartReport;
import io.pomelo.bench.workload.Workload.Thresholds;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns the record of a finished run into its report. */
public final class ReportBuilder {
  private ReportBuilder() {}

  public static BenchReport buildReport(RunRecord run) {
    Samples measured = Samples.sumSamples(run.windows());
    Samples wholeRun = run.wholeRun();
    List<WindowReport> windows =
        IntStream.range(0, run.windows().size())
            .mapToObj(index -> buildWindow(run, index))
            .toList();
    List<SecondReport> seconds =
        IntStream.range(0, run.seconds().size())
            .mapToObj(index -> buildSecond(run, index))
            .toList();
    PreloadReport preload = buildPreload(run);
    RestartReport restart = buildRestart(run);
    List<String> failures =
        new ArrayList<>(
            run.run().hasOfferedRate()
                ? LimitsVerdict.findFailures(
                    windows, run.thresholds(), wholeRun.getFailedSendCount(), run.violationCount())
                : LimitsVerdict.findOutcomeFailures(
                    windows, wholeRun.getFailedSendCount(), run.violationCount()));
    failures.addAll(LimitsVerdict.findScenarioFailures(preload, restart, run.thresholds()));
    return new BenchReport(
        run.run(),
        run.measuredFromMs(),
        run.durationS(),
        run.errors(),
        failures.isEmpty(),
        failures,
        computeRate(measured.getCount(CountMetric.ACKNOWLEDGED), run.durationS()),
        computeRate(countSustainedMessages(measured, seconds), run.durationS()),
        computeRate(measured.getCount(CountMetric.DELIVERED), run.durationS()),
        computeRate(measured.getCount(CountMetric.ORDER_COMPLETED), run.durationS()),
        measured.getPercentiles(LatencyMetric.SEND_ACK),
        measured.getPercentiles(LatencyMetric.DELIVERY),
        measured.getPercentiles(LatencyMetric.EVENT_ACK),
        measured.getPercentiles(LatencyMetric.EVENT_DELIVERY),
        measured.getPercentiles(LatencyMetric.ACK_TO_DELIVERY),
        measured.getPercentiles(LatencyMetric.TIMER_LATENESS),
        measured.getPercentiles(LatencyMetric.UNREPORTED_DELIVERY),
        measured.getPercentiles(LatencyMetric.REPLAY_DELIVERY),
        measured.getPercentiles(LatencyMetric.LEDGER_SYNC),
        measured.getPercentiles(LatencyMetric.TWO_ROUND_TRIPS),
        measured.getPercentiles(LatencyMetric.SCHEDULE_DELAY),
        preload,
        restart,
        wholeRun.getFailedSendCount(),
        run.sendErrors(),
        run.violationCount(),
        run.violations(),
        run.violationExamples(),
        run.lateTimers(),
        run.outages(),
        run.clockToleranceMs(),
        buildCounts(wholeRun),
        run.events(),
        windows,
        seconds);
  }

  /** Messages that only increased the consumers' lag were not sustained. */
  private static long countSustainedMessages(Samples measured, List<SecondReport> seconds) {
    long acknowledgedCount = measured.getCount(CountMetric.ACKNOWLEDGED);
    return acknowledgedCount
        - Math.clamp(seconds.getLast().lag() - seconds.getFirst().lag(), 0, acknowledgedCount);
  }

  private static WindowReport buildWindow(RunRecord run, int index) {
    int startS = index * WindowReport.SECONDS;
    double endS = Math.min(run.durationS(), startS + WindowReport.SECONDS);
    Samples samples = run.windows().get(index);
    LongSummaryStatistics lags =
        run.seconds().subList(startS, (int) Math.ceil(endS)).stream()
            .mapToLong(second -> second.getCount(CountMetric.LAG))
            .summaryStatistics();
    return new WindowReport(
        startS,
        endS,
        computeRate(samples.getCount(CountMetric.ACKNOWLEDGED), endS - startS),
        computeRate(samples.getCount(CountMetric.DELIVERED), endS - startS),
        computeRate(samples.getCount(CountMetric.ORDER_COMPLETED), endS - startS),
        samples.getFailedSendCount(),
        samples.getCount(CountMetric.VIOLATION),
        lags.getMin(),
        lags.getMax(),
        samples.getPercentiles(LatencyMetric.SEND_ACK),
        samples.getPercentiles(LatencyMetric.DELIVERY),
        samples.getPercentiles(LatencyMetric.EVENT_ACK),
        samples.getPercentiles(LatencyMetric.EVENT_DELIVERY),
        samples.getPercentiles(LatencyMetric.TIMER_LATENESS),
        samples.getPercentiles(LatencyMetric.UNREPORTED_DELIVERY),
        samples.getPercentiles(LatencyMetric.SCHEDULE_DELAY));
  }

  /** A second's latencies are those of the messages that the thresholds apply to. */
  private static SecondReport buildSecond(RunRecord run, int index) {
    Samples samples = run.seconds().get(index);
    double lengthS = Math.min(1, run.durationS() - index);
    boolean eventsOnly = run.thresholds().scope() == Thresholds.Scope.EVENTS;
    return new SecondReport(
        index,
        computeRate(samples.getCount(CountMetric.ACKNOWLEDGED), lengthS),
        computeRate(samples.getCount(CountMetric.DELIVERED), lengthS),
        samples.getFailedSendCount(),
        samples.getCount(CountMetric.LAG),
        samples.getPercentiles(eventsOnly ? LatencyMetric.EVENT_ACK : LatencyMetric.SEND_ACK),
        samples.getPercentiles(eventsOnly ? LatencyMetric.EVENT_DELIVERY : LatencyMetric.DELIVERY),
        samples.getPercentiles(LatencyMetric.TIMER_LATENESS));
  }

  private static @Nullable PreloadReport buildPreload(RunRecord run) {
    Optional<RunEvent> start = run.findEvent(RunEvent.PRELOAD_START);
    if (start.isEmpty()) {
      return null;
    }
    Samples samples = run.wholeRun();
    long storedCount = samples.getCount(CountMetric.TIMER_PRELOADED);
    return new PreloadReport(
        samples.getCount(CountMetric.TIMER_PLANNED),
        storedCount,
        computeRate(
            storedCount,
            run.findEvent(RunEvent.PRELOAD_END).orElse(start.get()).atS() - start.get().atS()),
        samples.getCount(CountMetric.BURST_TIMER_PRELOADED),
        samples.getPercentiles(LatencyMetric.BURST_LATENESS));
  }

  private static @Nullable RestartReport buildRestart(RunRecord run) {
    if (run.findEvent(RunEvent.PRODUCERS_KILLED).isEmpty()) {
      return null;
    }
    Samples samples = run.wholeRun();
    long openCount = samples.getCount(CountMetric.TRANSACTION_OPEN_AT_RETURN);
    Percentiles resolution = samples.getPercentiles(LatencyMetric.RESOLUTION);
    boolean resolved =
        resolution.count() > 0 && samples.getCount(CountMetric.TRANSACTION_RESOLVED) == openCount;
    return new RestartReport(
        samples.getCount(CountMetric.TRANSACTION_INTERRUPTED),
        samples.getCount(CountMetric.TRANSACTION_SKIPPED),
        openCount,
        resolved ? resolution.max() : null);
  }

  private static Counts buildCounts(Samples samples) {
    return new Counts(
        samples.getCount(CountMetric.ACKNOWLEDGED),
        samples.getCount(CountMetric.REFUSED),
        samples.getCount(CountMetric.UNKNOWN),
        samples.getCount(CountMetric.UNSENT),
        samples.getCount(CountMetric.DELIVERED),
        samples.getCount(CountMetric.REDELIVERED),
        samples.getCount(CountMetric.TRANSACTION_COMMITTED),
        samples.getCount(CountMetric.TRANSACTION_ROLLED_BACK),
        samples.getCount(CountMetric.TRANSACTION_UNREPORTED),
        samples.getCount(CountMetric.CHECK_ANSWERED),
        samples.getPercentiles(LatencyMetric.TIMER_LATENESS).count()
            + samples.getPercentiles(LatencyMetric.BURST_LATENESS).count(),
        samples.getCount(CountMetric.TIMER_CANCELLED),
        samples.getCount(CountMetric.TIMER_PENDING),
        samples.getCount(CountMetric.BYTE_EVICTED));
  }

  /** Returns events per second, rounded to one decimal; 0 for an empty period. */
  private static double computeRate(long count, double seconds) {
    return seconds == 0 ? 0 : Math.round(count * 10 / seconds) / 10.0;
  }
}
