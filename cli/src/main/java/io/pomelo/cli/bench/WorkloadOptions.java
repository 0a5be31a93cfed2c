package io.pomelo.cli.bench;

import io.pomelo.bench.generator.RunOptions;
import io.pomelo.bench.workload.WorkloadFiles;
import io.pomelo.cli.OutputOption;
import io.pomelo.cli.SizeConverter;
import io.pomelo.protocol.Units;
import java.time.Duration;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The overrides of a workload that have the same defaults in all benchmark commands. */
final class WorkloadOptions {
  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Seed of all random choices (default: the workload's).")
  private Optional<Long> seed = Optional.empty();

  @Option(
      names = "--body-size",
      paramLabel = "SIZE",
      converter = SizeConverter.class,
      description = "Mean body size.")
  private Optional<Long> bodySize = Optional.empty();

  @Option(
      names = "--queues",
      paramLabel = "N",
      description = "Queues of each topic in each broker group.")
  private Optional<Integer> queueCount = Optional.empty();

  @Option(
      names = "--drain-timeout",
      paramLabel = "D",
      description = "Time without a delivery after which missing messages are lost (default: 60s).")
  private Optional<Duration> drainTimeout = Optional.empty();

  /** Throws {@link IllegalArgumentException} for an invalid workload or option. */
  RunOptions createOptions(String workload, OutputOption output) {
    RunOptions options = new RunOptions(WorkloadFiles.loadWorkload(workload));
    seed.ifPresent(options::seed);
    bodySize.ifPresent(options::bodySize);
    queueCount.ifPresent(options::queueCount);
    drainTimeout.ifPresent(options::drainTimeout);
    return options.progressListener(new ProgressPrinter(output.getErr())::printProgress);
  }

  /** Returns the arguments that repeat these options, apart from the seed, each after a space. */
  String formatArguments() {
    return bodySize.map(size -> " --body-size " + Units.formatSize(size)).orElse("")
        + queueCount.map(count -> " --queues " + count).orElse("")
        + drainTimeout
            .map(timeout -> " --drain-timeout " + Units.formatDuration(timeout))
            .orElse("");
  }
}
