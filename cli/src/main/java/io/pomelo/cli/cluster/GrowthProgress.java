package io.pomelo.cli.cluster;

import io.pomelo.cli.common.OutputOption;
import io.pomelo.protocol.growth.GrowthStatus;
import io.pomelo.protocol.growth.GrowthWait;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result of the growth commands: what the controller has yet to finish. */
record GrowthProgress(
    List<Integer> movingGroupIds,
    List<Integer> drainingGroupIds,
    long sealedQueueCount,
    List<WaitRow> waits) {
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
    this(
        status.movingGroupIds(),
        status.drainingGroupIds(),
        status.sealedQueueCount(),
        status.waits().stream().map(WaitRow::new).toList());
  }

  void printTo(OutputOption output) {
    if (output.isJson()) {
      output.printObject(this);
      return;
    }
    output.printObject(new Summary(movingGroupIds, drainingGroupIds, sealedQueueCount));
    if (!waits.isEmpty()) {
      output.getOut().println();
      output.printRows("waits", waits);
    }
  }
}
