package io.pomelo.cli.bench;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.pomelo.bench.chaos.CrashableDriver;
import io.pomelo.bench.driver.BrokerDriver;
import io.pomelo.bench.driver.PomeloDriver;
import io.pomelo.bench.generator.BenchRun;
import io.pomelo.bench.generator.MaxRateSearch;
import io.pomelo.bench.generator.RunOptions;
import io.pomelo.bench.plot.PlottedRun;
import io.pomelo.bench.report.BenchReport;
import io.pomelo.bench.report.RunRecord;
import io.pomelo.bench.report.Shard;
import io.pomelo.cli.common.OutputOption;
import io.pomelo.cli.common.ServerOption;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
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
      "  pomelo bench run plain --body-size 128B --queues 30000 --duration 30s --saturate",
      "  pomelo bench run timer-burst --timers 6000000 --html report.html"
    })
public class BenchRunCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec command;
  @Mixin private final ServerOption server = new ServerOption();
  @Mixin private final OutputOption output = new OutputOption();

  @Parameters(
      paramLabel = "WORKLOAD",
      description =
          "flash-sale, order-pipeline, plain, check-back-storm, timer-burst, or the path of a workload file.")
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

  @Option(
      names = "--evict-directory",
      paramLabel = "DIRECTORY",
      description =
          "A directory to evict from the page cache if the workload asks for that; repeatable (default: those of the local nodes).")
  private List<Path> evictionDirectories = List.of();

  @Option(
      names = "--shard",
      paramLabel = "I/N",
      description = "Generate part I, from 0, of a run that N processes share. Needs --start-at.")
  private Optional<String> shard = Optional.empty();

  @Option(
      names = "--start-at",
      paramLabel = "UNIX_MS",
      description =
          "When the load starts, after the set-up. It identifies the run of several shards.")
  private Optional<Long> startAtMs = Optional.empty();

  @Mixin private final ReportOption reportOption = new ReportOption();

  @Option(
      names = "--find-max-rate",
      description = "Repeat the run, starting at --rate, to find the highest rate within limits.")
  private boolean findMaxRate;

  @Option(
      names = "--rates",
      split = ",",
      paramLabel = "N",
      description = "Repeat the run at each of these rates.")
  private List<Long> rates = List.of();

  @Option(
      names = "--saturate",
      description = "Send in a closed loop, as fast as the broker and the consumers allow.")
  private boolean saturate;

  @Mixin private final LimitsOption limitsOption = new LimitsOption();

  @Option(names = "--compression", description = "Compress the frames of Pomelo clients with LZ4.")
  private boolean compression;

  @Option(
      names = "--read-from-leader",
      description = "Make Pomelo consumers read from leaders instead of followers.")
  private boolean readFromLeader;

  @Override
  public Integer call() throws IOException, InterruptedException {
    RunOptions options = createOptions();
    reportOption.checkWritable();
    BenchReport report;
    try (ShutdownGuard _ = new ShutdownGuard();
        BrokerDriver driver = enableCrashes(openDriver(server.getServers()), options)) {
      report = isRepeated() ? runSearch(driver, options) : runOnce(driver, options);
    }
    return findMaxRate && !report.withinLimits()
        ? ExitCode.SOFTWARE
        : limitsOption.getExitCode(report);
  }

  /** Connects to {@code servers}, the value of {@code --server}. */
  protected BrokerDriver openDriver(String servers) {
    return new PomeloDriver(servers, server.findCredentials())
        .withHandlerCarriers()
        .withClientOptions(client -> client.compression(compression))
        .withConsumerOptions(consumer -> readFromLeader ? consumer.readFromLeader() : consumer);
  }

  /** Adds the search's fields to those of an ordinary report, so that one script reads both. */
  record SearchReport(
      long maxRatePerS, List<MaxRateSearch.Trial> trials, @JsonUnwrapped BenchReport report) {}

  /** Adds the data that {@code bench merge} needs to the fields of an ordinary report. */
  record ShardReport(@JsonUnwrapped BenchReport report, RunRecord shardRecord) {}

  /** Other workloads use the client without the wrapper that can kill it. */
  private static BrokerDriver enableCrashes(BrokerDriver driver, RunOptions options) {
    return options.getWorkload().producerRestart() != null && driver instanceof PomeloDriver pomelo
        ? new CrashableDriver(pomelo)
        : driver;
  }

  private boolean isRepeated() {
    return findMaxRate || !rates.isEmpty();
  }

  private void checkModes() {
    if (Stream.of(findMaxRate || rate.isPresent(), !rates.isEmpty(), saturate)
            .filter(selected -> selected)
            .count()
        > 1) {
      throw new IllegalArgumentException(
          "--rates and --saturate exclude each other, --rate and --find-max-rate");
    }
    if (shard.isPresent() && startAtMs.isEmpty()) {
      throw new IllegalArgumentException(
          "--shard needs --start-at, with the same value in all shards");
    }
    if (startAtMs.isPresent() && isRepeated()) {
      throw new IllegalArgumentException(
          "--start-at applies to a single run, not to --rates or --find-max-rate");
    }
    if (startAtMs.isPresent() && startAtMs.get() < System.currentTimeMillis()) {
      throw new IllegalArgumentException(
          "--start-at "
              + startAtMs.get()
              + " is in the past; the time is "
              + System.currentTimeMillis()
              + " in Unix milliseconds");
    }
  }

  private RunOptions createOptions() {
    try {
      checkModes();
      RunOptions options = workloadOptions.createOptions(workload, output);
      // Validates every rate of the list before the first of them runs.
      rates.forEach(options::rate);
      rate.ifPresent(options::rate);
      duration.ifPresent(options::duration);
      warmUp.ifPresent(options::warmUp);
      ledgerDirectory.ifPresent(options::ledgerDirectory);
      outageFile.ifPresent(options::outageFile);
      shard.map(Shard::parse).ifPresent(options::shard);
      startAtMs.ifPresent(options::startAtMs);
      options.saturate(saturate).evictionDirectories(evictionDirectories).checkDuration();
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
      reportOption.publishResult(
          output,
          shard.isPresent() ? new ShardReport(report, run.getRecord()) : report,
          ReportText.formatReport(report),
          new PlottedRun(workload, report));
      return report;
    }
  }

  private BenchReport runSearch(BrokerDriver driver, RunOptions options)
      throws IOException, InterruptedException {
    MaxRateSearch.TrialRunner runner = trialRate -> runTrial(driver, options.rate(trialRate));
    MaxRateSearch.Result result =
        findMaxRate
            ? MaxRateSearch.findMaxRate(options.getRate(driver.getGroupCount()), runner)
            : MaxRateSearch.runRates(rates, runner);
    reportOption.publishResult(
        output,
        new SearchReport(result.maxRatePerS(), result.trials(), result.report()),
        ReportText.formatSearch(result),
        new PlottedRun(workload, result.report(), result.trials()));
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
            "Creating topics and clients for %s %s...%n",
            workload,
            saturate
                ? "in a closed loop"
                : String.format(
                    Locale.ROOT, "at %,d messages/s", options.getRate(driver.getGroupCount())));
  }
}
