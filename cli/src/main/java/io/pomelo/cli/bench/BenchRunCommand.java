package io.pomelo.cli.bench;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.pomelo.bench.driver.BrokerDriver;
import io.pomelo.bench.driver.PomeloDriver;
import io.pomelo.bench.generator.BenchRun;
import io.pomelo.bench.generator.MaxRateSearch;
import io.pomelo.bench.generator.RunOptions;
import io.pomelo.bench.report.BenchReport;
import io.pomelo.cli.OutputOption;
import io.pomelo.cli.ServerOption;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Runs a workload. A subclass measures another broker by overriding {@link #openDriver}. */
@Command(
    name = "run",
    sortOptions = false,
    description = {
      "Run a workload against a cluster, checking every message.",
      "The exit code is 1 if a promise was violated."
    },
    footer = {
      "%nExamples:",
      "  pomelo bench run flash-sale --rate 50000 --report report.json",
      "  pomelo bench run plain --body-size 128B --queues 30000 --duration 30s --find-max-rate"
    })
public class BenchRunCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec command;
  @Mixin private final ServerOption server = new ServerOption();
  @Mixin private final OutputOption output = new OutputOption();

  @Parameters(
      paramLabel = "WORKLOAD",
      description = "flash-sale, order-pipeline, plain, or the path of a workload file.")
  private String workload = "";

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Messages per second in total (default: the workload's rate for each group).")
  private Optional<Long> rate = Optional.empty();

  @Option(names = "--duration", paramLabel = "D", description = "Length of the measured period.")
  private Optional<Duration> duration = Optional.empty();

  @Option(
      names = "--warm-up",
      paramLabel = "D",
      description = "Length of the checked but unmeasured period before it.")
  private Optional<Duration> warmUp = Optional.empty();

  @Mixin private final WorkloadOptions workloadOptions = new WorkloadOptions();

  @Option(
      names = "--ledger-directory",
      paramLabel = "DIRECTORY",
      description = "Directory of the transaction ledger (default: the temporary directory).")
  private Optional<Path> ledgerDirectory = Optional.empty();

  @Option(
      names = "--outage-file",
      paramLabel = "FILE",
      description =
          "File of 'START_MS END_MS' lines: intervals without a majority, which excuse late timers. It is reread until the run ends.")
  private Optional<Path> outageFile = Optional.empty();

  @Mixin private final ReportOption reportOption = new ReportOption();

  @Option(
      names = "--find-max-rate",
      description = "Repeat the run, starting at --rate, to find the highest rate within limits.")
  private boolean findMaxRate;

  @Option(
      names = "--require-limits",
      description = "Also exit with 1 if the run is not within limits.")
  private boolean requireLimits;

  @Override
  public Integer call() throws IOException, InterruptedException {
    RunOptions options = createOptions();
    reportOption.checkWritable();
    BenchReport report;
    try (ShutdownGuard _ = new ShutdownGuard();
        BrokerDriver driver = openDriver(server.getServers())) {
      report = findMaxRate ? runSearch(driver, options) : runOnce(driver, options);
    }
    boolean failed =
        report.violationCount() > 0
            || !report.errors().isEmpty()
            || ((requireLimits || findMaxRate) && !report.withinLimits());
    return failed ? ExitCode.SOFTWARE : ExitCode.OK;
  }

  /** Connects to {@code servers}, the value of {@code --server}. */
  protected BrokerDriver openDriver(String servers) {
    return new PomeloDriver(servers);
  }

  /** Adds the search's fields to those of an ordinary report, so that one script reads both. */
  record SearchReport(
      long maxRatePerS, List<MaxRateSearch.Trial> trials, @JsonUnwrapped BenchReport report) {}

  private RunOptions createOptions() {
    try {
      RunOptions options = workloadOptions.createOptions(workload, output);
      rate.ifPresent(options::rate);
      duration.ifPresent(options::duration);
      warmUp.ifPresent(options::warmUp);
      ledgerDirectory.ifPresent(options::ledgerDirectory);
      outageFile.ifPresent(options::outageFile);
      return options;
    } catch (IllegalArgumentException e) {
      throw new ParameterException(
          Objects.requireNonNull(command).commandLine(), e.getMessage(), e);
    }
  }

  private BenchReport runOnce(BrokerDriver driver, RunOptions options)
      throws IOException, InterruptedException {
    printSetUp(driver, options);
    try (BenchRun run = BenchRun.start(driver, options)) {
      BenchReport report = run.awaitReportOrAbort();
      // Before the clean-up, which is slow on an unavailable cluster.
      reportOption.publishResult(output, report, ReportText.formatReport(report));
      return report;
    }
  }

  private BenchReport runSearch(BrokerDriver driver, RunOptions options)
      throws IOException, InterruptedException {
    MaxRateSearch.Result result =
        MaxRateSearch.findMaxRate(
            options.getRate(driver.getGroupCount()),
            trialRate -> runTrial(driver, options.rate(trialRate)));
    reportOption.publishResult(
        output,
        new SearchReport(result.maxRatePerS(), result.trials(), result.report()),
        ReportText.formatSearch(result));
    return result.report();
  }

  private BenchReport runTrial(BrokerDriver driver, RunOptions options)
      throws IOException, InterruptedException {
    printSetUp(driver, options);
    BenchReport report = BenchRun.runWorkload(driver, options);
    output.getErr().println(ReportText.formatVerdict(report));
    return report;
  }

  private void printSetUp(BrokerDriver driver, RunOptions options) {
    output
        .getErr()
        .printf(
            Locale.ROOT,
            "Creating topics and clients for %s at %,d messages/s...%n",
            workload,
            options.getRate(driver.getGroupCount()));
  }
}
