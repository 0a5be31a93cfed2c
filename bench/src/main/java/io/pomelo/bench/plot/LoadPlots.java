package io.pomelo.bench.plot;

import io.pomelo.bench.plot.LineChart.Point;
import io.pomelo.bench.report.BenchReport;
import java.util.List;
import java.util.Optional;
import java.util.function.ToDoubleFunction;

/** Plots against the offered rate, in which each open-loop report is one point. */
final class LoadPlots {
  private static final String LOAD_UNIT = "offered messages per second";
  private static final double MAX_LATENESS_MS = 5000;

  private LoadPlots() {}

  static Optional<String> plotGoodput(List<PlottedRun> runs) {
    return plotByLoad(
        new LineChart("Goodput against offered load", LOAD_UNIT, "messages per second", false),
        runs,
        BenchReport::sustainedPerS);
  }

  static Optional<String> plotTimerLateness(List<PlottedRun> runs) {
    LineChart chart =
        new LineChart(
            "Highest timer lateness against offered load", LOAD_UNIT, "milliseconds", true);
    chart.addLimit("lateness limit", MAX_LATENESS_MS);
    return plotByLoad(
        chart,
        runs.stream().filter(run -> run.report().timerLatenessMs().count() > 0).toList(),
        report -> report.timerLatenessMs().max());
  }

  private static Optional<String> plotByLoad(
      LineChart chart, List<PlottedRun> runs, ToDoubleFunction<BenchReport> figure) {
    List<PlottedRun> openLoopRuns =
        runs.stream().filter(run -> run.report().run().hasOfferedRate()).toList();
    if (openLoopRuns.stream().map(run -> run.report().run().ratePerS()).distinct().count() < 2) {
      return Optional.empty();
    }
    List<List<PlottedRun>> groups = ComparisonPlots.groupByLabel(openLoopRuns);
    for (int index = 0; index < groups.size(); index++) {
      chart.addSeries(
          groups.get(index).getFirst().label(),
          index,
          false,
          groups.get(index).stream()
              .map(PlottedRun::report)
              .map(
                  report ->
                      new Point((double) report.run().ratePerS(), figure.applyAsDouble(report))));
    }
    return chart.renderSvg();
  }
}
