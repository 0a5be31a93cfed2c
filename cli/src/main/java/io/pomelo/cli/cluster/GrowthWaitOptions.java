package io.pomelo.cli.cluster;

import io.pomelo.cli.common.CommandFailedException;
import io.pomelo.cli.common.OutputOption;
import io.pomelo.client.GrowthAdmin;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Units;
import io.pomelo.protocol.growth.GrowthStatus;
import io.pomelo.protocol.growth.GrowthWait;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import picocli.CommandLine.Option;

/**
 * The options {@code --no-wait} and {@code --wait-timeout}, as a mixin that follows the
 * controller's progress.
 */
final class GrowthWaitOptions {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration PRINT_INTERVAL = Duration.ofSeconds(2);
  private static final int MAX_PRINTED_MOVES = 8;

  @Option(
      names = "--no-wait",
      description = "Return once the operation has begun; 'cluster progress' shows the rest.")
  private boolean noWait;

  @Option(
      names = "--wait-timeout",
      paramLabel = "DURATION",
      description =
          "Stop waiting, with exit code 1, after this long. The operation continues (default: 10m).")
  private Duration timeout = Duration.ofMinutes(10);

  /** Waits until no group has shards to give away. */
  GrowthProgress awaitMoves(GrowthAdmin growth, OutputOption output) throws InterruptedException {
    return new GrowthProgress(
        awaitStatus(
            growth,
            output,
            status -> status.movingGroupIds().isEmpty(),
            wait -> wait.topic().isEmpty()));
  }

  /**
   * Returns the first status that {@code isComplete}, and prints the waits that pass {@code filter}
   * meanwhile.
   */
  GrowthStatus awaitStatus(
      GrowthAdmin growth,
      OutputOption output,
      Predicate<GrowthStatus> isComplete,
      Predicate<GrowthWait> filter)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    Duration nextPrint = PRINT_INTERVAL;
    String printedProgress = "";
    while (true) {
      String progress;
      try {
        GrowthStatus status = growth.describeGrowth();
        if (noWait || isComplete.test(status)) {
          return status;
        }
        progress = describeProgress(status, filter);
      } catch (PomeloException e) {
        if (noWait || e.getErrorCode() != ErrorCode.TIMEOUT) {
          throw e;
        }
        progress = "\n  the controller: " + e.getMessage();
      }
      Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
      if (elapsed.compareTo(timeout) >= 0) {
        throw new CommandFailedException(
            "not complete after "
                + Units.formatDuration(timeout)
                + "; the operation continues (see 'pomelo cluster progress') and waits for:"
                + progress);
      }
      if (elapsed.compareTo(nextPrint) >= 0 && !progress.equals(printedProgress)) {
        output.getErr().println("Waiting for:" + progress);
        printedProgress = progress;
        nextPrint = elapsed.plus(PRINT_INTERVAL);
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private static String describeProgress(GrowthStatus status, Predicate<GrowthWait> filter) {
    List<String> lines = new ArrayList<>();
    status.moves().stream()
        .limit(MAX_PRINTED_MOVES)
        .forEach(move -> lines.add(new GrowthProgress.MoveRow(move).toString()));
    if (!status.movingGroupIds().isEmpty()) {
      lines.add(status.movingGroupIds().size() + " groups to hand over their keys");
    }
    status.waits().stream()
        .filter(filter)
        .forEach(wait -> lines.add(new GrowthProgress.WaitRow(wait).toString()));
    return "\n  "
        + (lines.isEmpty()
            ? "the other groups to learn of the change, which takes a few seconds"
            : String.join("\n  ", lines));
  }
}
