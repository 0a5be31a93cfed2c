package io.pomelo.broker.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.storage.ManualExecutors.TaskQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A move ends although its source cannot read a full page within any request's timeout. */
class SlowDiskMoveTest {
  private static final int MESSAGE_COUNT = 2000;
  private static final long READ_LATENCY_MS = 30;
  private static final long MAX_DURATION_MS = 600_000;

  private final MoveCluster cluster = new MoveCluster(1);
  private final MoveClient client = new MoveClient(cluster);
  private final List<String> bodies = new ArrayList<>();

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void backlogWhoseTimesNeedHeaderReadsMovesWithoutATimeout() {
    sendMessages(200, MessageRecord.NOT_DELAYED);

    cluster.beginMove(0, 1);
    List<String> waitCauses = new ArrayList<>();
    runWithSlowDisk(
        0,
        () -> {
          waitCauses.add(cluster.getWaitCause(1));
          return hasMoveEnded();
        });

    assertThat(waitCauses.stream().distinct())
        .noneMatch(cause -> cause.contains(FrameType.READ_SHARD.name()));
    assertThat(cluster.readBodies()).isEqualTo(bodies);
  }

  @Test
  void historyWhoseTimesNeedHeaderReadsIsCopied() {
    sendMessages(200, MessageRecord.NOT_DELAYED);
    cluster.acknowledgeMessages(MoveCluster.TOPIC);

    cluster.beginMove(0, 1);
    runWithSlowDisk(0, () -> hasMoveEnded() && hasHistory(1));

    assertThat(cluster.readBodies()).isEqualTo(bodies);
  }

  @Test
  void backlogOfScatteredRecordsMoves() {
    sendMessages(MESSAGE_COUNT, MessageRecord.NOT_DELAYED);
    // The times of imported messages need no header reads.
    cluster.moveShard(0, 1);
    cluster.groups.get(1).storage.enableTaskPerRecord();

    cluster.beginMove(0, 2);
    runWithSlowDisk(1, this::hasMoveEnded);

    assertThat(cluster.readBodies()).isEqualTo(bodies);
  }

  @Test
  void historyOfScatteredRecordsIsCopied() {
    sendMessages(MESSAGE_COUNT, MessageRecord.NOT_DELAYED);
    cluster.moveShard(0, 1);
    cluster.acknowledgeMessages(MoveCluster.TOPIC);
    cluster.groups.get(1).storage.enableTaskPerRecord();

    cluster.beginMove(0, 2);
    runWithSlowDisk(1, () -> hasMoveEnded() && hasHistory(2));

    assertThat(cluster.readBodies()).isEqualTo(bodies);
  }

  @Test
  void scatteredTimersMove() {
    sendMessages(MESSAGE_COUNT, cluster.getWallTimeMs() + 2 * MAX_DURATION_MS);
    cluster.groups.getFirst().storage.enableTaskPerRecord();

    cluster.beginMove(0, 1);
    runWithSlowDisk(0, this::hasMoveEnded);

    assertThat(cluster.getBroker(1).getTimers().getPendingCount()).isEqualTo(MESSAGE_COUNT);
  }

  private void sendMessages(int count, long dueMs) {
    IntStream.range(0, count).forEach(number -> bodies.add("m" + number));
    client.sendBatch(
        "a",
        topic ->
            bodies.stream()
                .map(body -> TestMessage.of(topic, "a", body).withDeliverAtMs(dueMs))
                .toList());
  }

  private boolean hasMoveEnded() {
    return cluster.getShards().moves().isEmpty();
  }

  private boolean hasHistory(int groupId) {
    return cluster.getBroker(groupId).getQueues().getIndexStore().listRemoteQueueIds().isEmpty();
  }

  /** Runs one cold read of group {@code groupId} in each {@link #READ_LATENCY_MS}. */
  private void runWithSlowDisk(int groupId, BooleanSupplier condition) {
    BrokerFixture group = cluster.groups.get(groupId);
    TaskQueue reads = group.executors.coldRead;
    long deadlineMs = cluster.getWallTimeMs() + MAX_DURATION_MS;
    while (!condition.getAsBoolean()) {
      assertThat(cluster.getWallTimeMs()).as("the copy has ended").isLessThan(deadlineMs);
      reads.setPaused(true);
      cluster.runForMs(2);
      cluster.advanceClocksMs(READ_LATENCY_MS - 2);
      reads.setPaused(false);
      reads.runNext();
    }
    cluster.awaitMoves();
  }
}
