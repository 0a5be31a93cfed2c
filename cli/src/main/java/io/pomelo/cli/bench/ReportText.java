package io.pomelo.cli.bench;

import io.pomelo.bench.chaos.ChaosReport;
import io.pomelo.bench.checker.LateTimers;
import io.pomelo.bench.generator.MaxRateSearch;
import io.pomelo.bench.report.BenchReport;
import io.pomelo.bench.report.Percentiles;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** Formats reports for people. Each section ends with a line break. */
final class ReportText {

  private ReportText() {}

  static String formatReport(BenchReport report) {
    return String.join(
        "\n",
        formatThroughput(report),
        formatLatencies(report),
        formatPromises(report),
        formatSummary(report, List.of()) + formatErrors(report.errors()) + formatVerdict(report));
  }

  static String formatErrors(List<String> errors) {
    return errors.stream().map(error -> "Error: " + error + "\n").collect(Collectors.joining());
  }

  static String formatChaos(ChaosReport report) {
    return String.join(
        "\n",
        formatThroughput(report.load()),
        formatLatencies(report.load()),
        formatFaultKinds(report),
        formatPromises(report.load()),
        formatSummary(report.load(), List.of(summarizeFaults(report)))
            + formatErrors(report.failures())
            + formatErrors(report.load().errors())
            + (report.hasPassed() ? "Passed" : "FAILED")
            + ": "
            + report.faults().size()
            + " faults, storage valid on "
            + report.verifiedNodeCount()
            + " nodes.\n");
  }

  static String formatSearch(MaxRateSearch.Result result) {
    StringBuilder text = new StringBuilder(formatReport(result.report())).append("\nTrials\n");
    for (MaxRateSearch.Trial trial : result.trials()) {
      text.append(
          String.format(
              Locale.ROOT,
              "  %,11d/s  %s%n",
              trial.ratePerS(),
              trial.withinLimits() ? "within limits" : trial.limitFailures().getFirst()));
    }
    return text
        + (result.maxRatePerS() == 0
            ? "The search found no valid rate.\n"
            : String.format(
                Locale.ROOT, "Highest rate within limits: %,d messages/s%n", result.maxRatePerS()));
  }

  static String formatThroughput(BenchReport report) {
    StringBuilder text =
        new StringBuilder(
            String.format(
                Locale.ROOT,
                "%nThroughput over %.0f s, %s to %,d queues%n  %s messages/s acknowledged, %s deliveries/s",
                report.durationS(),
                report.run().hasOfferedRate()
                    ? "at " + formatRate((double) report.run().ratePerS()) + " messages/s offered"
                    : "in a closed loop",
                report.run().queueCount(),
                formatRate(report.acknowledgedPerS()),
                formatRate(report.deliveredPerS())));
    if (report.ordersPerS() > 0) {
      text.append(", ").append(formatRate(report.ordersPerS())).append(" orders/s");
    }
    text.append(String.format(Locale.ROOT, ", %,d failed sends%n", report.failedSendCount()));
    if (report.counts().evictedBytes() > 0) {
      text.append(
          String.format(
              Locale.ROOT,
              "  %,d MiB of files evicted from the page cache%n",
              report.counts().evictedBytes() >> 20));
    } else if (report.timers() != null) {
      text.append("  the generator did not evict the page cache\n");
    }
    report.sendErrors().forEach(error -> text.append("  send error: ").append(error).append('\n'));
    return text.toString();
  }

  static String formatLatencies(BenchReport report) {
    return String.format("%-30s %11s %11s %11s %11s%n", "Latency", "p50", "p99", "p99.9", "max")
        + formatLatencyRow("send to acknowledgement", report.sendAckMs())
        + formatEventRow(report.eventAckMs(), report.sendAckMs())
        + formatLatencyRow("send to handler", report.deliveryMs())
        + formatEventRow(report.eventDeliveryMs(), report.deliveryMs())
        + formatLatencyRow("  in groups that replay", report.replayDeliveryMs())
        + formatLatencyRow("  after a check-back", report.unreportedDeliveryMs())
        + formatLatencyRow("acknowledged to handler", report.ackToDeliveryMs())
        + formatLatencyRow("timer due to handler", report.timerLatenessMs())
        + formatLatencyRow("ledger sync", report.ledgerSyncMs())
        + formatLatencyRow("two bare round trips", report.twoRoundTripsMs())
        + formatLatencyRow("schedule to client call", report.scheduleDelayMs());
  }

  static String formatPromises(BenchReport report) {
    BenchReport.Counts counts = report.counts();
    return "Promises\n"
        + formatPromise(
            report,
            "P1",
            "no acknowledged message lost",
            String.format(Locale.ROOT, "%,d acknowledged", counts.acknowledged()))
        + formatPromise(
            report,
            "P2",
            "each key in order",
            String.format(
                Locale.ROOT,
                "%,d deliveries, %,d redeliveries",
                counts.delivered(),
                counts.redelivered()))
        + formatPromise(
            report,
            "P3",
            "delivered exactly if committed",
            String.format(
                Locale.ROOT,
                "%,d committed, %,d rolled back, %,d checked back",
                counts.committedTransactions(),
                counts.rolledBackTransactions(),
                counts.answeredChecks()))
        + formatPromise(
            report,
            "P4",
            "timers on time",
            String.format(Locale.ROOT, "%,d timer deliveries", counts.deliveredTimers())
                + (report.clockToleranceMs() == 0
                    ? ""
                    : ", with a clock tolerance of " + report.clockToleranceMs() + " ms"))
        + report.violationExamples().stream()
            .map(example -> "  " + example + "\n")
            .collect(Collectors.joining())
        + formatLateTimers(report.lateTimers());
  }

  static String formatVerdict(BenchReport report) {
    return report.withinLimits()
        ? "Within limits.\n"
        : "Not within limits:\n  " + String.join("\n  ", report.limitFailures()) + "\n";
  }

  static String formatRate(double rate) {
    return String.format(Locale.ROOT, "%,.0f", rate);
  }

  static String formatLatency(Percentiles percentiles, ToDoubleFunction<Percentiles> statistic) {
    double latencyMs = statistic.applyAsDouble(percentiles);
    return percentiles.count() == 0
        ? "-"
        : String.format(Locale.ROOT, latencyMs < 2 ? "%.2f ms" : "%.1f ms", latencyMs);
  }

  /** Returns the main figures on one line, which scripts find by its prefix. */
  private static String formatSummary(BenchReport report, List<String> furtherParts) {
    List<String> parts = new ArrayList<>();
    parts.add(
        String.format(
            Locale.ROOT,
            "%s messages/s; ack p50 %s, p99 %s, p99.9 %s, worst window p99 %.1f ms; delivery p50 %s, p99 %s; %,d failed sends; %,d violations",
            formatRate(report.sustainedPerS()),
            formatLatency(report.sendAckMs(), Percentiles::p50),
            formatLatency(report.sendAckMs(), Percentiles::p99),
            formatLatency(report.sendAckMs(), Percentiles::p999),
            report.windows().stream()
                .mapToDouble(window -> window.sendAckMs().p99())
                .max()
                .orElse(0),
            formatLatency(report.deliveryMs(), Percentiles::p50),
            formatLatency(report.deliveryMs(), Percentiles::p99),
            report.failedSendCount(),
            report.violationCount()));
    BenchReport.PreloadReport timers = report.timers();
    if (timers != null) {
      parts.add(
          String.format(
              Locale.ROOT,
              "%,d timers stored at %s/s",
              timers.storedCount(),
              formatRate(timers.storedPerS())));
      if (timers.burstCount() > 0) {
        parts.add(
            String.format(
                Locale.ROOT,
                "%,d of %,d burst timers handled, at most %s late",
                timers.burstLatenessMs().count(),
                timers.burstCount(),
                formatLatency(timers.burstLatenessMs(), Percentiles::max)));
      }
    }
    BenchReport.RestartReport restart = report.producerRestart();
    if (restart != null) {
      parts.add(
          String.format(
              Locale.ROOT,
              "%,d open transactions %s; plain ack p99 %s",
              restart.openCount(),
              restart.resolutionMs() == null
                  ? "not all resolved"
                  : "resolved " + formatRate(restart.resolutionMs()) + " ms after the return",
              formatLatency(report.eventAckMs(), Percentiles::p99)));
    }
    parts.addAll(furtherParts);
    return "Summary: " + String.join("; ", parts) + "\n";
  }

  private static String summarizeFaults(ChaosReport report) {
    return String.format(
        Locale.ROOT,
        "sends resumed within %,d ms, deliveries within %,d ms; the longest took %,d and %,d ms",
        report.faults().stream().mapToLong(ChaosReport.FaultReport::sendResumeMs).max().orElse(0),
        report.faults().stream()
            .mapToLong(ChaosReport.FaultReport::deliveryResumeMs)
            .max()
            .orElse(0),
        report.faults().stream().mapToLong(ChaosReport.FaultReport::maxSendMs).max().orElse(0),
        report.faults().stream().mapToLong(ChaosReport.FaultReport::maxDeliveryMs).max().orElse(0));
  }

  private static String formatEventRow(Percentiles events, Percentiles all) {
    return events.count() < all.count() ? formatLatencyRow("  plain sends only", events) : "";
  }

  private static String formatLateTimers(List<LateTimers> ranges) {
    long excusedCount =
        ranges.stream().filter(LateTimers::excused).mapToLong(LateTimers::count).sum();
    return ranges.stream()
            .filter(timers -> !timers.excused())
            .map(timers -> "  not excused: " + timers.formatDescription() + "\n")
            .collect(Collectors.joining())
        + (excusedCount == 0
            ? ""
            : String.format(
                Locale.ROOT, "  %,d late timer deliveries are excused by outages%n", excusedCount));
  }

  private static String formatFaultKinds(ChaosReport report) {
    String rowFormat = "%-34s %5s %13s %13s %18s %10s%n";
    StringBuilder text =
        new StringBuilder(
            String.format(
                rowFormat,
                "Faults (worst times)",
                "count",
                "failed sends",
                "sends resume",
                "deliveries resume",
                "recovery"));
    for (ChaosReport.KindReport kind : report.summarizeKinds()) {
      text.append(
          String.format(
              rowFormat,
              "  " + kind.kind(),
              kind.count(),
              kind.failedSendCount(),
              kind.sendResumeMs().max() + " ms",
              kind.deliveryResumeMs().max() + " ms",
              kind.recoveryMs().max() + " ms"));
    }
    return text.toString();
  }

  private static String formatLatencyRow(String label, Percentiles percentiles) {
    if (percentiles.count() == 0) {
      return "";
    }
    return String.format(
        "  %-28s %11s %11s %11s %11s%n",
        label,
        formatLatency(percentiles, Percentiles::p50),
        formatLatency(percentiles, Percentiles::p99),
        formatLatency(percentiles, Percentiles::p999),
        formatLatency(percentiles, Percentiles::max));
  }

  private static String formatPromise(
      BenchReport report, String promise, String title, String evidence) {
    boolean violated =
        report.violations().keySet().stream().anyMatch(type -> type.getPromise().equals(promise));
    return String.format(
        "  %s %-31s %-9s %s%n", promise, title, violated ? "VIOLATED" : "held", evidence);
  }
}
