package io.pomelo.bench.plot;

import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** The available plots, in the order of the HTML page. */
public enum Plot {
  THROUGHPUT,
  THROUGHPUT_BY_GROUPS,
  LATENCY_BY_THROUGHPUT,
  GOODPUT_BY_LOAD,
  TIMER_LATENESS_BY_LOAD,
  LATENCY_OVER_TIME,
  THROUGHPUT_OVER_TIME,
  TIMER_LATENESS;

  /**
   * Returns an SVG document, unless {@code runs}, which must not be empty, lack the data for it.
   */
  public Optional<String> renderSvg(List<PlottedRun> runs) {
    return switch (this) {
      case THROUGHPUT -> ThroughputBars.plotThroughput(runs);
      case THROUGHPUT_BY_GROUPS -> ComparisonPlots.plotThroughputByGroups(runs);
      case LATENCY_BY_THROUGHPUT -> ComparisonPlots.plotLatencyByThroughput(runs);
      case GOODPUT_BY_LOAD -> LoadPlots.plotGoodput(runs);
      case TIMER_LATENESS_BY_LOAD -> LoadPlots.plotTimerLateness(runs);
      case LATENCY_OVER_TIME -> TimePlots.plotLatency(runs);
      case THROUGHPUT_OVER_TIME -> TimePlots.plotThroughput(runs);
      case TIMER_LATENESS -> TimePlots.plotTimerLateness(runs);
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
