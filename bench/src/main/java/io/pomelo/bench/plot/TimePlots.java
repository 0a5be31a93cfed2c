package io.pomelo.bench.plot;

import io.pomelo.bench.plot.LineChart.Point;
import io.pomelo.bench.report.BenchReport;
import io.pomelo.bench.report.Percentiles;
import io.pomelo.bench.report.SecondReport;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * Plots of each measured second. They show the last run of each label, and the first one's events.
 */
final class TimePlots {
  private TimePlots() {}

  static Optional<String> plotLatency(List<PlottedRun> runs) {
    List<PlottedRun> shown = selectRuns(runs);
    LineChart chart = createChart("Latency over time", "milliseconds", true, shown);
    ComparisonPlots.addLimits(chart, shown.getFirst());
    if (shown.size() == 1) {
      PlottedRun run = shown.getFirst();
      chart.addSeries(
          "acknowledgement p99",
          0,
          false,
          streamLatency(run, SecondReport::sendAckMs, Percentiles::p99));
      chart.addSeries(
          "p50", 0, true, streamLatency(run, SecondReport::sendAckMs, Percentiles::p50));
      chart.addSeries(
          "delivery p99", 1, false, streamLatency(run, SecondReport::deliveryMs, Percentiles::p99));
      chart.addSeries(
          "p50", 1, true, streamLatency(run, SecondReport::deliveryMs, Percentiles::p50));
    } else {
      addForEachRun(
          chart,
          shown,
          "acknowledgement p99",
          false,
          run -> streamLatency(run, SecondReport::sendAckMs, Percentiles::p99));
      addForEachRun(
          chart,
          shown,
          "delivery p99",
          true,
          run -> streamLatency(run, SecondReport::deliveryMs, Percentiles::p99));
    }
    return chart.renderSvg();
  }

  static Optional<String> plotThroughput(List<PlottedRun> runs) {
    List<PlottedRun> shown = selectRuns(runs);
    LineChart chart = createChart("Throughput over time", "per second", false, shown);
    addForEachRun(
        chart,
        shown,
        "acknowledged",
        false,
        run -> streamValues(run, SecondReport::acknowledgedPerS));
    addForEachRun(
        chart, shown, "delivered", true, run -> streamValues(run, SecondReport::deliveredPerS));
    return chart.renderSvg();
  }

  static Optional<String> plotTimerLateness(List<PlottedRun> runs) {
    List<PlottedRun> shown = selectRuns(runs);
    LineChart chart =
        createChart("Lateness of the flows' timers, by due time", "milliseconds", true, shown);
    addForEachRun(
        chart,
        shown,
        "maximum",
        false,
        run -> streamLatency(run, SecondReport::timerLatenessMs, Percentiles::max));
    addForEachRun(
        chart,
        shown,
        "p50",
        true,
        run -> streamLatency(run, SecondReport::timerLatenessMs, Percentiles::p50));
    return chart.renderSvg();
  }

  private static List<PlottedRun> selectRuns(List<PlottedRun> runs) {
    return ComparisonPlots.groupByLabel(runs).stream().map(List::getLast).toList();
  }

  private static LineChart createChart(
      String title, String unit, boolean logarithmic, List<PlottedRun> runs) {
    LineChart chart = new LineChart(title, "seconds after the warm-up", unit, logarithmic);
    BenchReport report = runs.getFirst().report();
    report.events().stream()
        .filter(event -> event.atS() >= 0 && event.atS() <= report.durationS())
        .forEach(event -> chart.addMarker(event.name(), event.atS()));
    return chart;
  }

  private static void addForEachRun(
      LineChart chart,
      List<PlottedRun> runs,
      String name,
      boolean dashed,
      Function<PlottedRun, Stream<Point>> points) {
    for (int index = 0; index < runs.size(); index++) {
      PlottedRun run = runs.get(index);
      chart.addSeries(
          runs.size() == 1 ? name : run.label() + ": " + name, index, dashed, points.apply(run));
    }
  }

  private static Stream<Point> streamValues(PlottedRun run, ToDoubleFunction<SecondReport> value) {
    return streamWholeSeconds(run).map(second -> createPoint(second, value.applyAsDouble(second)));
  }

  private static Stream<Point> streamLatency(
      PlottedRun run,
      Function<SecondReport, Percentiles> latency,
      ToDoubleFunction<Percentiles> statistic) {
    return streamWholeSeconds(run)
        .filter(second -> latency.apply(second).count() > 0)
        .map(second -> createPoint(second, statistic.applyAsDouble(latency.apply(second))));
  }

  private static Stream<SecondReport> streamWholeSeconds(PlottedRun run) {
    return run.report().seconds().stream().limit((long) run.report().durationS());
  }

  private static Point createPoint(SecondReport second, double value) {
    return new Point(second.startS() + 0.5, value);
  }
}
