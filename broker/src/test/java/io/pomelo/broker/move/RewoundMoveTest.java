package io.pomelo.broker.move;

import static io.pomelo.protocol.record.MessageRecord.NOT_DELAYED;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.core.BrokerOptions;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.ExpectedFailure;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.record.GlobalRecordId;
import io.pomelo.storage.object.MemoryObjectStore;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** One or both groups of a move lose the end of their log. History stays in its source. */
class RewoundMoveTest {
  private static final BrokerOptions SMALL_PAGES = new BrokerOptions(1 << 20, 1L << 40);

  private MoveCluster cluster;
  private MoveClient client;

  RewoundMoveTest() {
    startCluster();
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  @ExpectedFailure(
      bug = "archive-promoted-target-deletes-source-history",
      message = "could not find")
  void targetThatHasLostTheMoveReadsTheHistoryOfTheSource() {
    sendMessages(0, 40);
    List<MoveCluster.Delivery> expected = cluster.readDeliveries();
    long backupPosition = createBackup(1);
    cluster.moveShard(0, 1);
    cluster.runForMs(2000);

    restoreGroup(1, backupPosition);
    cluster.groups.get(1).publishCheckpoint();
    cluster.restartGroup(1, /* losesUnappliedCommands= */ false);

    assertThat(cluster.readDeliveries()).containsExactlyElementsOf(expected);
    client.sendMessage("key-0", "later");
    assertThat(cluster.readDeliveries()).containsAll(expected).hasSize(expected.size() + 1);
  }

  @Test
  void sourceForwardsTheDecisionOfATransactionThatItHasLost() {
    long backupPosition = createBackup(0);
    GlobalRecordId transaction = client.prepareTransaction("a", "committed", NOT_DELAYED);
    cluster.moveShard(0, 1);

    restoreGroup(0, backupPosition);

    assertThat(client.decideTransaction(transaction, true)).isEqualTo(ErrorCode.NONE);
    assertThat(cluster.readBodies()).containsExactly("committed");
  }

  @Test
  void sourceForwardsTheCancellationOfATimerThatItHasLost() {
    long backupPosition = createBackup(0);
    long dueMs = cluster.getWallTimeMs() + 60_000;
    GlobalRecordId timer = client.sendTimer("a", "cancelled", dueMs);
    client.sendTimer("a", "fired", dueMs);
    cluster.moveShard(0, 1);

    restoreGroup(0, backupPosition);

    assertThat(client.cancelTimer(timer, dueMs)).isEqualTo(ErrorCode.NONE);
    cluster.advanceClocksMs(60_000);
    cluster.runForMs(100);
    assertThat(cluster.readBodies()).containsExactly("fired");
  }

  @Test
  void historyWhoseEndTheSourceHasLostBecomesAGap() {
    List<String> retained = sendMessages(0, 20);
    long backupPosition = createBackup(0);
    sendMessages(20, 40);
    cluster.moveShard(0, 1);
    List<String> later = sendMessages(40, 60);

    restoreGroup(0, backupPosition);
    cluster.runForMs(7000);

    assertThat(cluster.readBodies()).containsAll(retained).containsAll(later).hasSize(40);
  }

  private void startCluster() {
    cluster = new MoveCluster(2, SMALL_PAGES, /* hasShards= */ true, new MemoryObjectStore());
    client = new MoveClient(cluster);
    cluster
        .getEndpoint(0)
        .executeRequest(
            new RecordingConnection(),
            FrameType.DELETE_SUBSCRIPTION,
            new SubscriptionId("billing", cluster.getTopic().topicId()));
    cluster.runForMs(100);
  }

  private List<String> sendMessages(int firstNumber, int endNumber) {
    List<String> bodies =
        IntStream.range(firstNumber, endNumber).mapToObj(number -> "key-" + number).toList();
    bodies.forEach(body -> client.sendMessage(body, body));
    return bodies;
  }

  /** Returns the log position at which the backup ends. */
  private long createBackup(int groupId) {
    BrokerFixture group = cluster.groups.get(groupId);
    group.publishCheckpoint();
    return group.log.getAppliedPosition();
  }

  /** Also runs several of the source's rounds of releases. */
  private void restoreGroup(int groupId, long position) {
    cluster.restoreGroup(groupId, position);
    cluster.awaitConfirmations();
    cluster.runForMs(3000);
  }
}
