package io.pomelo.bench.plot;

import io.pomelo.bench.generator.MaxRateSearch.Trial;
import io.pomelo.bench.plot.LineChart.Point;
import io.pomelo.bench.report.Percentiles;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Plots in which each run or trial is one point or bar. */
final class ComparisonPlots {
  private ComparisonPlots() {}

  static Optional<String> plotLatencyByThroughput(List<PlottedRun> runs) {
    if (runs.stream().mapToInt(run -> run.trials().size()).sum() < 2) {
      return Optional.empty();
    }
    LineChart chart =
        new LineChart(
            "Latency against throughput", "acknowledged messages per second", "milliseconds", true);
    addLimits(chart, runs.getFirst());
    List<List<PlottedRun>> groups = groupByLabel(runs);
    for (int index = 0; index < groups.size(); index++) {
      List<PlottedRun> group = groups.get(index);
      String prefix = groups.size() == 1 ? "" : group.getFirst().label() + ": ";
      chart.addSeries(
          prefix + "acknowledgement p99", index, false, streamTrials(group, Trial::sendAckMs));
      chart.addSeries(prefix + "delivery p99", index, true, streamTrials(group, Trial::deliveryMs));
    }
    return chart.renderSvg();
  }

  static Optional<String> plotThroughputByGroups(List<PlottedRun> runs) {
    if (streamGroupCounts(runs).map(Point::x).distinct().count() < 2) {
      return Optional.empty();
    }
    LineChart chart =
        new LineChart(
            "Throughput against group count", "broker groups", "messages per second", false);
    List<List<PlottedRun>> groups = groupByLabel(runs);
    for (int index = 0; index < groups.size(); index++) {
      List<PlottedRun> group = groups.get(index);
      Point base = streamGroupCounts(group).min(Comparator.comparingDouble(Point::x)).orElseThrow();
      chart.addSeries(group.getFirst().label(), index, false, streamGroupCounts(group));
      chart.addSeries(
          "linear scaling",
          index,
          true,
          streamGroupCounts(group)
              .map(point -> new Point(point.x(), base.y() * point.x() / base.x())));
    }
    return chart.renderSvg();
  }

  static void addLimits(LineChart chart, PlottedRun run) {
    chart.addLimit("acknowledgement limit", run.report().run().sendAckP99LimitMs());
    chart.addLimit("delivery limit", run.report().run().deliveryP99LimitMs());
  }

  /** Returns the runs of each label, in the order of their first occurrence. */
  static List<List<PlottedRun>> groupByLabel(List<PlottedRun> runs) {
    return List.copyOf(
        runs.stream()
            .collect(
                Collectors.groupingBy(PlottedRun::label, LinkedHashMap::new, Collectors.toList()))
            .values());
  }

  private static Stream<Point> streamTrials(
      List<PlottedRun> runs, Function<Trial, Percentiles> latency) {
    return runs.stream()
        .flatMap(run -> run.trials().stream())
        .map(trial -> new Point(trial.acknowledgedPerS(), latency.apply(trial).p99()));
  }

  private static Stream<Point> streamGroupCounts(List<PlottedRun> runs) {
    return runs.stream()
        .map(run -> new Point(run.report().run().groupCount(), run.report().sustainedPerS()));
  }
}
