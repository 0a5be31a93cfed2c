package io.pomelo.bench.report;

import io.pomelo.bench.checker.LateTimers;
import io.pomelo.bench.checker.PromiseChecker;
import io.pomelo.bench.checker.ViolationLog;
import io.pomelo.bench.report.BenchReport.Counts;
import io.pomelo.bench.report.BenchReport.RunDescription;
import io.pomelo.bench.workload.Workload.Thresholds;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.TimeUnit;

/** Turns a finished run's measurements and history into its report. */
public final class ReportBuilder {
  private ReportBuilder() {}

  /** Call it after the drain, on the thread that collects the samples. */
  public static BenchReport buildReport(
      RunDescription run,
      Thresholds thresholds,
      Measurements measurements,
      PromiseChecker checker) {

    ViolationLog violations = checker.getViolations();
    measurements.collectSamples(violations);
    List<LateTimers> lateTimers = checker.listLateTimers();
    addLatenessViolations(measurements, lateTimers);
    Samples measured = new Samples();
    List<WindowReport> windows = new ArrayList<>();
    for (int index = 0; index < measurements.getTimeline().getWindowCount(); index++) {
      measured.addSamples(measurements.getWindow(index));
      windows.add(buildWindow(measurements, index));
    }
    Samples wholeRun = measurements.getWholeRun();
    List<String> failures =
        LimitsVerdict.findFailures(
            windows, thresholds, wholeRun.getFailedSendCount(), violations.getTotalCount());
    double durationS = windows.getLast().endS();
    return new BenchReport(
        run,
        measurements.getTimeline().getOriginMs(),
        durationS,
        measurements.getRunErrors(),
        failures.isEmpty(),
        failures,
        computeRate(measured, CountMetric.ACKNOWLEDGED, durationS),
        computeRate(measured, CountMetric.DELIVERED, durationS),
        computeRate(measured, CountMetric.ORDER_COMPLETED, durationS),
        measured.getPercentiles(LatencyMetric.SEND_ACK),
        measured.getPercentiles(LatencyMetric.DELIVERY),
        measured.getPercentiles(LatencyMetric.TIMER_LATENESS),
        measured.getPercentiles(LatencyMetric.UNREPORTED_DELIVERY),
        measured.getPercentiles(LatencyMetric.LEDGER_SYNC),
        measured.getPercentiles(LatencyMetric.SCHEDULE_DELAY),
        wholeRun.getFailedSendCount(),
        measurements.getSendErrors(),
        violations.getTotalCount(),
        violations.getCounts(),
        violations.getExamples(),
        lateTimers,
        checker.listOutages(),
        buildCounts(wholeRun, checker.getRedeliveryCount(), checker.countPendingTimers()),
        windows);
  }

  /** Counts each unexcused range in the window in which its first timer was due. */
  private static void addLatenessViolations(
      Measurements measurements, List<LateTimers> lateTimers) {
    Timeline timeline = measurements.getTimeline();
    for (LateTimers timers : lateTimers) {
      if (!timers.excused()) {
        long dueNanos =
            TimeUnit.MILLISECONDS.toNanos(timers.firstDueAtMs() - timeline.getOriginMs());
        measurements
            .getWindow(timeline.getWindowIndex(dueNanos))
            .addCount(CountMetric.VIOLATION, timers.count());
      }
    }
  }

  private static WindowReport buildWindow(Measurements measurements, int index) {
    double startS = measurements.getTimeline().getWindowStartSeconds(index);
    double endS = measurements.getTimeline().getWindowStartSeconds(index + 1);
    Samples samples = measurements.getWindow(index);
    LongSummaryStatistics lags = measurements.getWindowLags(index);
    return new WindowReport(
        startS,
        endS,
        computeRate(samples, CountMetric.ACKNOWLEDGED, endS - startS),
        computeRate(samples, CountMetric.DELIVERED, endS - startS),
        computeRate(samples, CountMetric.ORDER_COMPLETED, endS - startS),
        samples.getFailedSendCount(),
        samples.getCount(CountMetric.VIOLATION),
        lags.getCount() == 0 ? 0 : lags.getMin(),
        Math.max(0, lags.getMax()),
        samples.getPercentiles(LatencyMetric.SEND_ACK),
        samples.getPercentiles(LatencyMetric.DELIVERY),
        samples.getPercentiles(LatencyMetric.TIMER_LATENESS),
        samples.getPercentiles(LatencyMetric.UNREPORTED_DELIVERY),
        samples.getPercentiles(LatencyMetric.SCHEDULE_DELAY));
  }

  private static Counts buildCounts(Samples samples, long redeliveryCount, long pendingTimerCount) {
    return new Counts(
        samples.getCount(CountMetric.ACKNOWLEDGED),
        samples.getCount(CountMetric.REFUSED),
        samples.getCount(CountMetric.UNKNOWN),
        samples.getCount(CountMetric.UNSENT),
        samples.getCount(CountMetric.DELIVERED),
        redeliveryCount,
        samples.getCount(CountMetric.TRANSACTION_COMMITTED),
        samples.getCount(CountMetric.TRANSACTION_ROLLED_BACK),
        samples.getCount(CountMetric.TRANSACTION_UNREPORTED),
        samples.getCount(CountMetric.CHECK_ANSWERED),
        samples.getPercentiles(LatencyMetric.TIMER_LATENESS).count(),
        samples.getCount(CountMetric.TIMER_CANCELLED),
        pendingTimerCount);
  }

  /** Returns events per second, rounded to one decimal. */
  private static double computeRate(Samples samples, CountMetric metric, double seconds) {
    return Math.round(samples.getCount(metric) * 10 / seconds) / 10.0;
  }
}
