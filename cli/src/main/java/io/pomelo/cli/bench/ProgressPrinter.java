package io.pomelo.cli.bench;

import io.pomelo.bench.report.CountMetric;
import io.pomelo.bench.report.LatencyMetric;
import io.pomelo.bench.report.Percentiles;
import io.pomelo.bench.report.Progress;
import io.pomelo.bench.report.Samples;
import java.io.PrintWriter;
import java.util.Locale;

/** Prints one table row for each second of a run. */
final class ProgressPrinter {
  private static final String ROW_FORMAT = "%6s  %-8s %10s %12s %10s %13s %10s %8s %7s %11s%n";
  private static final int ROWS_PER_HEADER = 40;

  private final PrintWriter writer;
  private long rowCount;

  ProgressPrinter(PrintWriter writer) {
    this.writer = writer;
  }

  void printProgress(Progress progress) {
    if (rowCount++ % ROWS_PER_HEADER == 0) {
      writer.printf(
          ROW_FORMAT,
          "time",
          "phase",
          "acked/s",
          "delivered/s",
          "ack p99",
          "delivery p99",
          "timer max",
          "lag",
          "failed",
          "violations");
    }
    Samples samples = progress.samples();
    Percentiles ack = samples.getPercentiles(LatencyMetric.SEND_ACK);
    Percentiles delivery = samples.getPercentiles(LatencyMetric.DELIVERY);
    Percentiles timer = samples.getPercentiles(LatencyMetric.TIMER_LATENESS);
    Percentiles burst = samples.getPercentiles(LatencyMetric.BURST_LATENESS);
    writer.printf(
        ROW_FORMAT,
        progress.elapsed().toSeconds() + "s",
        progress.phase().name().toLowerCase(Locale.ROOT).replace('_', '-'),
        ReportText.formatRate(
            progress.getRate(CountMetric.ACKNOWLEDGED)
                + progress.getRate(CountMetric.TIMER_PRELOADED)),
        ReportText.formatRate(progress.getRate(CountMetric.DELIVERED)),
        ReportText.formatLatency(ack, Percentiles::p99),
        ReportText.formatLatency(delivery, Percentiles::p99),
        ReportText.formatLatency(burst.max() > timer.max() ? burst : timer, Percentiles::max),
        progress.lag(),
        samples.getFailedSendCount(),
        progress.violationCount());
  }
}
