package io.pomelo.bench.plot;

import io.pomelo.bench.generator.MaxRateSearch.Trial;
import io.pomelo.bench.report.BenchReport;
import java.util.List;

/**
 * A report under a label. Runs with the same label are the points of one series.
 *
 * @param trials all runs of a search or a list of rates, or else the summary of {@code report}
 */
public record PlottedRun(String label, BenchReport report, List<Trial> trials) {
  public PlottedRun(String label, BenchReport report) {
    this(label, report, List.of(Trial.fromReport(report)));
  }
}
