package io.pomelo.broker.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.record.GlobalRecordId;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The target of a move has a standby that fails, or a replica that is being rebuilt. */
class MoveRecoveryTest {
  private static final long DAY_MS = 86_400_000;

  private final MoveCluster cluster = new MoveCluster(1);
  private final MoveClient client = new MoveClient(cluster);
  private final BrokerFixture target = cluster.groups.get(1);

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void standbyOutageDuringAFreezeLeavesNoImportUndecided() {
    long dueMs = cluster.getWallTimeMs() + DAY_MS;
    cluster.moveShard(0, 2);
    GlobalRecordId timerId = client.sendTimer("a", "timer", dueMs);
    GlobalRecordId messageId = client.sendMessage("a", "first");
    cluster.moveShard(0, 0);
    cluster.beginMove(0, 1);
    cluster.runUntil("the shard freezes", cluster::isFreezing);

    target.log.setStandbyPosition(target.log.getAppliedPosition());
    target.log.setStandbyLagMs(DAY_MS / 24);
    cluster.runForMs(3000);

    assertThat(client.cancelTimer(messageId, dueMs))
        .as("the cancellation of a timer that no group has")
        .isEqualTo(ErrorCode.TIMER_NOT_FOUND);
    client.sendMessage("a", "second");
    target.log.setStandbyPosition(Long.MAX_VALUE);
    target.log.setStandbyLagMs(0);
    cluster.awaitMoves();
    assertThat(cluster.getOwnerId("a")).isEqualTo(1);
    assertThat(cluster.readBodies()).containsExactly("first", "second");
    assertThat(client.cancelTimer(timerId, dueMs)).isEqualTo(ErrorCode.NONE);
  }

  @Test
  void snapshotKeepsTheIndexFilesOfImportedMessages() {
    for (int batch = 0; batch < 100; batch++) {
      client.sendBatch("a", topic -> Collections.nCopies(500, TestMessage.of(topic, "a", "body")));
    }
    cluster.moveShard(0, 1);
    publishCheckpoints();
    List<Path> files = listImportedFiles();

    target.getBroker().onSnapshotRead();
    cluster.deleteTopic(MoveCluster.TOPIC);
    cluster.synchronizeMetadata();
    publishCheckpoints();

    assertThat(listImportedFiles()).as("the files of the snapshot").containsAll(files);
    cluster.advanceClocksMs(60_000);
    publishCheckpoints();
    assertThat(files)
        .as("the files after the snapshot")
        .anyMatch(file -> !target.fileSystem.exists(file));
  }

  private void publishCheckpoints() {
    for (int count = 0; count < 3; count++) {
      target.publishCheckpoint();
      cluster.runForMs(100);
    }
  }

  private List<Path> listImportedFiles() {
    return target.fileSystem.listFilesRecursively(Path.of("/")).stream()
        .filter(file -> file.getParent().endsWith("imported"))
        .toList();
  }
}
