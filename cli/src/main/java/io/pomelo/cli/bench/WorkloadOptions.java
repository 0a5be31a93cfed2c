package io.pomelo.cli.bench;

import io.pomelo.bench.checker.BodyKind;
import io.pomelo.bench.generator.RunOptions;
import io.pomelo.bench.workload.WorkloadFiles;
import io.pomelo.cli.common.OutputOption;
import io.pomelo.cli.common.SizeConverter;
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
      names = "--body-kind",
      paramLabel = "KIND",
      description = "random (incompressible) or json (orders).")
  private Optional<BodyKind> bodyKind = Optional.empty();

  @Option(
      names = "--queues",
      paramLabel = "N",
      description = "Queues of each topic in each broker group.")
  private Optional<Integer> queueCount = Optional.empty();

  @Option(
      names = "--clients",
      paramLabel = "N",
      description = "Producer clients, each with its own connections.")
  private Optional<Integer> clientCount = Optional.empty();

  @Option(
      names = "--callers",
      paramLabel = "N",
      description = "Calls that may be in progress, for each broker group.")
  private Optional<Integer> callerCount = Optional.empty();

  @Option(
      names = "--consumer-groups",
      paramLabel = "N",
      description = "Truncate or repeat the workload's consumer groups to N.")
  private Optional<Integer> consumerGroupCount = Optional.empty();

  @Option(names = "--members", paramLabel = "N", description = "Members of each consumer group.")
  private Optional<Integer> memberCount = Optional.empty();

  @Option(
      names = "--timers",
      paramLabel = "N",
      description = "Preloaded timers in total. The burst and the preload time scale with it.")
  private Optional<Long> timerCount = Optional.empty();

  @Option(
      names = "--preload-time",
      paramLabel = "D",
      description = "Period before the warm-up in which the timers must be stored.")
  private Optional<Duration> preloadTime = Optional.empty();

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
    bodyKind.ifPresent(options::bodyKind);
    queueCount.ifPresent(options::queueCount);
    clientCount.ifPresent(options::clientCount);
    callerCount.ifPresent(options::callerCount);
    consumerGroupCount.ifPresent(options::consumerGroupCount);
    memberCount.ifPresent(options::memberCount);
    timerCount.ifPresent(options::timerCount);
    preloadTime.ifPresent(options::preloadTime);
    drainTimeout.ifPresent(options::drainTimeout);
    return options.progressListener(new ProgressPrinter(output.getErr())::printProgress);
  }
}
