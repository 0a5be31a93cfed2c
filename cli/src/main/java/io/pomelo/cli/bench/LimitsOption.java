package io.pomelo.cli.bench;

import io.pomelo.bench.report.BenchReport;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** The {@code --require-limits} option. */
final class LimitsOption {
  @Option(
      names = "--require-limits",
      description = "Also exit with 1 if the run is not within limits.")
  private boolean requireLimits;

  int getExitCode(BenchReport report) {
    boolean failed =
        report.violationCount() > 0
            || !report.errors().isEmpty()
            || (requireLimits && !report.withinLimits());
    return failed ? ExitCode.SOFTWARE : ExitCode.OK;
  }
}
