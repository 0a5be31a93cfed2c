package io.pomelo.cli.cluster;

import io.pomelo.cli.common.OutputOption;
import io.pomelo.protocol.Units;
import io.pomelo.protocol.growth.GrowthStatus;
import io.pomelo.protocol.growth.GrowthWait;
import io.pomelo.protocol.growth.MoveProgress;
import io.pomelo.protocol.operation.OperationStatus;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The result of the growth commands: what the controller has yet to finish. */
record GrowthProgress(
    List<Integer> movingGroupIds,
    List<Integer> drainingGroupIds,
    long sealedQueueCount,
    List<MoveRow> moves,
    List<WaitRow> waits,
    List<OperationRow> operations) {

  record OperationRow(
      long operationId,
      String kind,
      String subject,
      int completedCount,
      int totalCount,
      @Nullable String waitsFor) {
    OperationRow(OperationStatus status) {
      this(
          status.operationId(),
          status.kind().name().toLowerCase(Locale.ROOT),
          status.subject(),
          status.completedCount(),
          status.totalCount(),
          status.waitCause().isEmpty() ? null : status.waitCause());
    }
  }

  record MoveRow(
      int shardId,
      @Nullable String topic,
      int fromGroup,
      int toGroup,
      String state,
      long copiedBytes,
      long remainingBytes,
      @Nullable Long remainingMs) {
    MoveRow(MoveProgress move) {
      this(
          move.shardId(),
          move.topic().isEmpty() ? null : move.topic(),
          move.sourceGroupId(),
          move.targetGroupId(),
          move.state().name().toLowerCase(Locale.ROOT),
          move.copiedBytes(),
          move.remainingBytes(),
          move.remainingMs() == MoveProgress.UNKNOWN_TIME ? null : move.remainingMs());
    }

    @Override
    public String toString() {
      return "shard %d, from group %d to group %d: %s%s"
          .formatted(
              shardId,
              fromGroup,
              toGroup,
              state,
              remainingMs == null
                  ? ""
                  : ", about "
                      + Units.formatDuration(Duration.ofSeconds(Math.ceilDiv(remainingMs, 1000)))
                      + " left");
    }
  }

  record WaitRow(int groupId, String cause, @Nullable String topic, String description) {
    WaitRow(GrowthWait wait) {
      this(
          wait.groupId(),
          wait.cause().toString(),
          wait.topic().isEmpty() ? null : wait.topic(),
          wait.description());
    }

    @Override
    public String toString() {
      return "group " + groupId + (topic == null ? "" : ", topic " + topic) + ": " + description;
    }
  }

  private record Summary(
      List<Integer> movingGroupIds, List<Integer> drainingGroupIds, long sealedQueueCount) {}

  GrowthProgress(GrowthStatus status) {
    this(status, List.of());
  }

  GrowthProgress(GrowthStatus status, List<OperationStatus> operations) {
    this(
        status.movingGroupIds(),
        status.drainingGroupIds(),
        status.sealedQueueCount(),
        status.moves().stream().map(MoveRow::new).toList(),
        status.waits().stream().map(WaitRow::new).toList(),
        operations.stream().map(OperationRow::new).toList());
  }

  void printTo(OutputOption output) {
    if (output.isJson()) {
      output.printObject(this);
      return;
    }
    output.printObject(new Summary(movingGroupIds, drainingGroupIds, sealedQueueCount));
    if (!moves.isEmpty()) {
      output.getOut().println();
      output.printRows("moves", moves);
    }
    if (!waits.isEmpty()) {
      output.getOut().println();
      output.printRows("waits", waits);
    }
    if (!operations.isEmpty()) {
      output.getOut().println();
      output.printRows("operations", operations);
    }
  }
}
