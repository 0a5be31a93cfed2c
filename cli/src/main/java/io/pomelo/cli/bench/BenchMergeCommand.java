package io.pomelo.cli.bench;

import io.pomelo.bench.plot.PlottedRun;
import io.pomelo.bench.report.BenchReport;
import io.pomelo.bench.report.RecordMerger;
import io.pomelo.bench.report.ReportBuilder;
import io.pomelo.bench.report.RunRecord;
import io.pomelo.cli.common.OutputOption;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "merge",
    sortOptions = false,
    description = {
      "Merge the reports of a run's shards into one report.",
      "The exit code is 1 if a promise was violated, or a shard failed or is missing."
    },
    footer = {
      "%nExample:",
      "  pomelo bench merge shard-*.json --report merged.json --html merged.html"
    })
final class BenchMergeCommand implements Callable<Integer> {
  @Parameters(arity = "1..*", paramLabel = "FILE", description = "A report of 'bench run --shard'.")
  private List<Path> files = List.of();

  @Mixin private final ReportOption reportOption = new ReportOption();
  @Mixin private final LimitsOption limitsOption = new LimitsOption();
  @Mixin private final OutputOption output = new OutputOption();

  @Override
  public Integer call() throws IOException {
    List<RunRecord> records = new ArrayList<>();
    for (Path file : files) {
      records.add(ReportFile.readFile(file).toShardRecord());
    }
    BenchReport report;
    try {
      report = ReportBuilder.buildReport(RecordMerger.mergeRecords(records));
    } catch (IllegalArgumentException e) {
      throw new IOException(e.getMessage(), e);
    }
    reportOption.publishResult(
        output,
        report,
        ReportText.formatReport(report),
        new PlottedRun(records.size() + " shards", report));
    return limitsOption.getExitCode(report);
  }
}
