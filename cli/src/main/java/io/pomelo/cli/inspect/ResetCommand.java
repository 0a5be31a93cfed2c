package io.pomelo.cli.inspect;

import io.pomelo.cli.common.ClientOptions;
import io.pomelo.cli.common.Converters;
import io.pomelo.cli.common.ForceOption;
import io.pomelo.cli.common.OutputOption;
import io.pomelo.cli.common.TimeConverter;
import io.pomelo.client.ConsumerGroupAdmin;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.ResetPlan;
import io.pomelo.client.ResetPlan.QueueReset;
import io.pomelo.client.ResetTarget;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pomelo consumer-group reset}. */
@Command(
    name = "reset",
    description =
        "Replay or skip messages by moving a subscription's offsets. Its consumers may keep running.")
final class ResetCommand implements Callable<Integer> {
  static final class TargetOptions {
    @Option(names = "--to-earliest", description = "Replay all retained messages.")
    boolean isEarliest;

    @Option(names = "--to-latest", description = "Skip all visible messages.")
    boolean isLatest;

    @Option(
        names = "--to-offset",
        paramLabel = "N",
        description = "Continue at this offset, or at the nearest one that a queue has.")
    @Nullable Long offset;

    @Option(
        names = "--to-time",
        paramLabel = "TIME",
        converter = TimeConverter.class,
        description = "Continue at the first message since TIME: " + TimeConverter.FORMS + ".")
    @Nullable Long timeMs;

    ResetTarget toTarget() {
      if (timeMs != null) {
        return new ResetTarget.Time(timeMs);
      }
      if (offset != null) {
        return new ResetTarget.Offset(offset);
      }
      return isLatest ? ResetTarget.toLatest() : ResetTarget.toEarliest();
    }
  }

  record Summary(
      String consumerGroup, String topic, int queueCount, long replayedCount, long skippedCount) {
    /** {@code firstOffsets} has the first unexpired offset by queue index, if it is known. */
    static Summary summarizePlan(ResetPlan plan, Map<Integer, Long> firstOffsets) {
      long replayedCount = 0;
      long skippedCount = 0;
      for (QueueReset queue : plan.queues()) {
        long firstOffset = firstOffsets.getOrDefault(queue.queue(), 0L);
        long distance =
            Math.max(firstOffset, queue.newOffset())
                - Math.max(firstOffset, queue.committedOffset());
        replayedCount += Math.max(0, -distance);
        skippedCount += Math.max(0, distance);
      }
      return new Summary(
          plan.consumerGroup(),
          plan.topic().name(),
          plan.queues().size(),
          replayedCount,
          skippedCount);
    }
  }

  @Parameters(paramLabel = "GROUP")
  private String consumerGroup = "";

  @Option(
      names = "--topic",
      required = true,
      paramLabel = "NAME",
      description = "The topic of the subscription.")
  private String topic = "";

  @Option(
      names = "--queue",
      paramLabel = "N",
      split = Converters.LIST_SEPARATOR,
      splitSynopsisLabel = ",",
      description = "Only these queues (default: all).")
  private Set<Integer> queueIndexes = new TreeSet<>();

  @ArgGroup(multiplicity = "1")
  private @Nullable TargetOptions target;

  @Option(names = "--dry-run", description = "Show each queue's new offset, and change nothing.")
  private boolean isDryRun;

  @Mixin private final ForceOption force = new ForceOption();
  @Mixin private final ClientOptions clientOptions = new ClientOptions();
  @Mixin private final OutputOption output = new OutputOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (PomeloClient client = clientOptions.openClient()) {
      ConsumerGroupAdmin groups = client.newAdminClient().getConsumerGroups();
      ResetPlan plan =
          output.awaitResult(
              "Finding the new offsets",
              groups.planResetAsync(
                  consumerGroup, topic, Objects.requireNonNull(target).toTarget()));
      if (!queueIndexes.isEmpty()) {
        plan = plan.selectQueues(queueIndexes);
      }
      if (isDryRun) {
        output.printRows("queues", plan.queues());
        return ExitCode.OK;
      }
      Summary summary =
          Summary.summarizePlan(
              plan, output.awaitResult("Finding the oldest messages", findFirstOffsets(groups)));
      force.requireConfirmation(
          "Reset '%s' in %d queues of '%s', replaying %d messages and skipping %d?"
              .formatted(
                  consumerGroup,
                  summary.queueCount(),
                  topic,
                  summary.replayedCount(),
                  summary.skippedCount()));
      output.printObject(
          output.awaitResult(
              "Committing the new offsets", groups.applyResetAsync(plan).thenApply(_ -> summary)));
      return ExitCode.OK;
    }
  }

  /**
   * A queue's start offset can precede expired messages. An unreadable record must not prevent the
   * reset that skips it, so the counts are upper bounds if the search fails.
   */
  private CompletableFuture<Map<Integer, Long>> findFirstOffsets(ConsumerGroupAdmin groups) {
    return groups
        .planResetAsync(consumerGroup, topic, new ResetTarget.Time(0))
        .thenApply(
            plan ->
                plan.queues().stream()
                    .collect(Collectors.toMap(QueueReset::queue, QueueReset::newOffset)))
        .exceptionally(_ -> Map.of());
  }
}
