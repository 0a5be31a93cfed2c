package io.pomelo.broker.move;

import static io.pomelo.protocol.record.MessageRecord.NOT_DELAYED;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.core.BrokerOptions;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.record.GlobalRecordId;
import io.pomelo.storage.object.MemoryObjectStore;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void targetThatHasLostTheMoveReadsTheHistoryOfTheSource() {
    sendMessages(0, 40);
    List<MoveCluster.Delivery> expected = cluster.readDeliveries();
    long backupPosition = createBackup(1);
    cluster.moveShard(0, 1);
    cluster.runForMs(2000);

    restoreGroup(1, backupPosition);
    cluster.groups.get(1).publishCheckpoint();
    cluster.restartGroup(1, /* losesUnappliedCommands= */ false);
    cluster.runForMs(10);

    assertThat(cluster.readDeliveries()).containsExactlyElementsOf(expected);
    client.sendMessage("key-0", "later");
    assertThat(cluster.readDeliveries()).containsAll(expected).hasSize(expected.size() + 1);
  }

  @Test
  void targetWhoseBackupEndsAtAnyStepOfTheMoveHasEveryMessage() {
    boolean hasEnded = false;
    for (int stepCount = 0; !hasEnded; stepCount++) {
      cluster.close();
      startCluster();
      sendMessages(0, 10);
      cluster.beginMove(0, 1);
      IntStream.range(0, stepCount).forEach(_ -> cluster.runStep());
      hasEnded = cluster.getShards().moves().isEmpty();
      long backupPosition = createBackup(1);
      sendMessages(10, 20);
      cluster.awaitMoves();
      // The target has stored the others itself, after its backup.
      List<MoveCluster.Delivery> expected =
          cluster.readDeliveries().stream().filter(message -> message.id().groupId() == 0).toList();

      restoreGroup(1, backupPosition);

      assertThat(cluster.readDeliveries()).as("step %d", stepCount).isEqualTo(expected);
    }
  }

  @Test
  void targetThatHasAlsoLostASplitGivesEachMessageToOneChild() {
    sendMessages(0, 40);
    IntStream.range(0, 4).forEach(number -> client.sendMessage("", "keyless-" + number));
    long backupPosition = createBackup(1);
    cluster.moveShard(0, 1);
    cluster.detachHashesFrom(1L << 30);
    cluster.detachHashesFrom(3L << 30);
    cluster.synchronizeMetadata();
    List<MoveCluster.Delivery> expected = cluster.readDeliveries();

    restoreGroup(1, backupPosition);

    assertThat(cluster.readDeliveries()).hasSize(44).isEqualTo(expected);
  }

  @Test
  void targetOfTheSecondMoveReadsThroughBothSources() {
    sendMessages(0, 20);
    long backupPosition = createBackup(2);
    cluster.moveShard(0, 1);
    sendMessages(20, 40);
    cluster.moveShard(0, 2);
    List<MoveCluster.Delivery> expected = cluster.readDeliveries();

    restoreGroup(2, backupPosition);

    assertThat(cluster.readDeliveries()).hasSize(40).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void groupThatHasLostTheArrivalAndTheDepartureRelaysTheHistory(int lastOwnerId) {
    List<String> first = sendMessages(0, 20);
    long backupPosition = createBackup(1);
    cluster.moveShard(0, 1);
    sendMessages(20, 40);
    cluster.moveShard(0, lastOwnerId);
    List<String> last = sendMessages(40, 60);

    restoreGroup(1, backupPosition);
    cluster.groups.get(1).publishCheckpoint();
    cluster.restartGroup(1, /* losesUnappliedCommands= */ false);
    cluster.runForMs(10_000);

    assertThat(cluster.readBodies()).containsAll(first).containsAll(last).hasSize(40);
    assertThat(cluster.groups)
        .allMatch(
            group -> group.getBroker().getQueues().getMoves().getGivenUpQueues().getCount() == 0);
  }

  @Test
  void targetThatIsConfirmedBeforeTheHandoverIsPublishedHasEveryMessage() {
    List<String> bodies = sendMessages(0, 20);
    cluster.beginMove(0, 1);
    cluster.isRequestLost = _ -> true;
    cluster.synchronizeMetadata();
    long backupPosition = createBackup(1);
    cluster.isControllerDown = true;
    cluster.isRequestLost = _ -> false;
    cluster.runUntil("the shard is handed over", () -> cluster.getOwnerId("a") == 1);
    cluster.restoreGroup(1, backupPosition);
    cluster.getBroker(1).getQueues().getConfirmation().proposeConfirmation();
    cluster.awaitConfirmations();

    cluster.isControllerDown = false;
    cluster.awaitMoves();
    cluster.runForMs(3000);

    assertThat(cluster.readBodies()).containsExactlyInAnyOrderElementsOf(bodies);
  }

  @Test
  void targetServesNoClientUntilTheSourceHasAnswered() {
    List<String> bodies = sendMessages(0, 20);
    long backupPosition = createBackup(1);
    cluster.moveShard(0, 1);
    cluster.isRequestLost = call -> call.type() == FrameType.LIST_RETAINED_HISTORY;

    cluster.restoreGroup(1, backupPosition);
    cluster.runForMs(5000);

    assertThat(cluster.getBroker(1).getQueues().getConfirmation().isPending()).isTrue();
    cluster.isRequestLost = _ -> false;
    cluster.awaitConfirmations();
    assertThat(cluster.readBodies()).containsExactlyInAnyOrderElementsOf(bodies);
  }

  @Test
  void groupsThatHaveLostMovesToEachOtherDoNotDeadlock() {
    int shardId = cluster.detachHashesFrom(1L << 30);
    cluster.moveShard(shardId, 1);
    List<String> bodies = sendMessages(0, 40);
    long firstPosition = createBackup(0);
    long secondPosition = createBackup(1);
    cluster.moveShard(0, 1);
    cluster.moveShard(shardId, 0);

    cluster.restoreGroup(0, firstPosition);
    restoreGroup(1, secondPosition);

    assertThat(cluster.readBodies()).containsExactlyInAnyOrderElementsOf(bodies);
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
