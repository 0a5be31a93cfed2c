package io.pomelo.broker.move;

import static io.pomelo.protocol.record.MessageRecord.NOT_DELAYED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.inspection.ChangeProgressRequest;
import io.pomelo.protocol.inspection.CountTimersRequest;
import io.pomelo.protocol.inspection.Cursor;
import io.pomelo.protocol.inspection.Page;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.inspection.TimerCount;
import io.pomelo.protocol.memory.MemoryUse;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.metrics.Metric;
import io.pomelo.protocol.metrics.MetricSample;
import io.pomelo.protocol.move.MoveDecision;
import io.pomelo.protocol.move.MovedShard;
import io.pomelo.protocol.move.OwnerRequest;
import io.pomelo.protocol.move.ReadShardRequest;
import io.pomelo.protocol.producer.ProduceResponse;
import io.pomelo.protocol.record.GlobalRecordId;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.record.RecordContent;
import io.pomelo.protocol.record.RecordOrigin;
import io.pomelo.protocol.security.NamePatterns;
import io.pomelo.protocol.transaction.GrantCheckCreditsRequest;
import io.pomelo.protocol.transaction.TransactionDescription;
import io.pomelo.protocol.transaction.TransactionList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cells of the interaction table in journal/shard-moves.md. Shard 0 has the whole topic. */
class MoveServiceTest {
  private static final long YEAR_MS = Duration.ofDays(365).toMillis();

  private final MoveCluster cluster = new MoveCluster(2);
  private final MoveClient client = new MoveClient(cluster);

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void sendAfterTheHandoverIsToldTheMove() {
    client.sendMessage("a", "before");
    TestMessage late = TestMessage.of(cluster.getTopic(), "a", "late");
    long moveId = beginMoveAndAwaitFreeze();
    cluster.isControllerDown = true;
    cluster.runUntil("the shard is handed over", () -> cluster.getOwnerId("a") == 1);

    ProduceResponse.Rejection rejection =
        client.getProducer(0).sendBatch(late).rejections().getFirst();

    assertThat(rejection.errorCode()).isEqualTo(ErrorCode.QUEUE_SEALED);
    assertThat(MovedShard.findMoveId(rejection.message())).hasValue(moveId);
    client.sendMessage("a", "after");
    assertThat(cluster.readBodies()).containsExactly("before", "after");
  }

  @Test
  void sourceThawsWithinASecondIfTheTargetIsSilent() {
    cluster.isRequestLost = call -> call.type() == FrameType.DECIDE_MOVE;
    beginMoveAndAwaitFreeze();
    long startMs = cluster.getWallTimeMs();

    assertThat(client.sendMessage("a", "waiting").groupId()).isZero();

    assertThat(cluster.getWallTimeMs() - startMs).isBetween(700L, 999L);
    cluster.isRequestLost = _ -> false;
    cluster.awaitMoves();
    assertThat(cluster.readBodies()).containsExactly("waiting");
  }

  @ParameterizedTest(name = "the source has handed over: {0}")
  @ValueSource(booleans = {false, true})
  void timersFireOnceAndInOrderWhileTheTargetAwaitsTheDecision(boolean isHandedOver) {
    List<String> bodies = IntStream.range(0, 10).mapToObj(number -> "timer-" + number).toList();
    long firstDueMs = cluster.getWallTimeMs() + 100;
    IntStream.range(0, 10)
        .forEach(number -> client.sendTimer("a", bodies.get(number), firstDueMs + 1000L * number));
    Predicate<MoveCluster.Call> isDecision = call -> call.type() == FrameType.DECIDE_MOVE;
    cluster.isResponseLost = isDecision;
    cluster.isRequestLost = isDecision.and(_ -> !isHandedOver);
    beginMoveAndAwaitFreeze();
    cluster.isControllerDown = true;

    cluster.runForMs(6000);
    assertThat(cluster.getOwnerId("a")).isEqualTo(isHandedOver ? 1 : 0);
    cluster.isControllerDown = false;
    cluster.isRequestLost = _ -> false;
    cluster.isResponseLost = _ -> false;
    cluster.awaitMoves();
    cluster.runForMs(5000);

    assertThat(cluster.readBodies()).isEqualTo(bodies);
  }

  @Test
  void frozenPartDoesNotGrowWithTheTimers() {
    long dueMs = cluster.getWallTimeMs() + Duration.ofMinutes(30).toMillis();
    sendTimers(100_000, number -> dueMs + 50L * number);
    cluster.beginMove(0, 1);
    cluster.runUntil("the shard is frozen", cluster::isFreezing);
    long position = cluster.groups.get(1).log.getEndPosition();

    cluster.awaitMoves();

    assertThat(cluster.groups.get(1).log.getEndPosition() - position).isLessThan(4096);
    assertThat(cluster.getBroker(1).getTimers().getPendingCount()).isEqualTo(100_000);
  }

  @Test
  void backlogIsNotCopiedBeforeTheOlderTimers() {
    long dueMs = cluster.getWallTimeMs() + Duration.ofMinutes(30).toMillis();
    sendTimers(100_000, number -> dueMs + 50L * number);
    client.sendMessage("a", "backlog");
    cluster.beginMove(0, 1);
    cluster.runUntil(
        "half of the timers are copied",
        () -> cluster.getBroker(1).getTimers().getPendingCount() > 50_000);

    assertThat(
            ReadShardRequest.decode(cluster.sentCalls.getLast().body().duplicate()).nextOffsets())
        .containsOnly(ReadShardRequest.NOT_STARTED);
    cluster.awaitMoves();
    assertThat(cluster.readBodies()).containsExactly("backlog");
  }

  @Test
  void decisionIsSentBeforeTheSourceGivesItsQueuesUp() {
    cluster.isRequestLost = call -> call.type() == FrameType.DECIDE_MOVE;
    cluster.beginMove(0, 1);
    cluster.runUntil(
        "the target is ready", () -> cluster.sentCalls.stream().anyMatch(cluster.isRequestLost));
    MoveDecision proposal = MoveDecision.decode(cluster.sentCalls.getLast().body().duplicate());
    RecordingConnection connection = new RecordingConnection();
    Request request =
        cluster.groups.getFirst().sendRequest(connection, FrameType.DECIDE_MOVE, proposal);
    List<MoveDecision> decisions = new ArrayList<>();
    connection.setFlushListener(
        () -> {
          assertThat(cluster.getOwnerId("a")).isZero();
          decisions.add(
              connection.takeResponse(request).orElseThrow().decodeBody(MoveDecision::decode));
        });

    cluster.runUntil("the shard is handed over", () -> cluster.getOwnerId("a") == 1);

    assertThat(decisions).containsExactly(proposal);
    assertThat(connection.takeResponse(request)).isEmpty();
  }

  @Test
  void targetLetsOneShardFreezeAtATime() {
    cluster.createTopic("other", 2, 2);
    cluster.beginMove(0, 1);
    cluster.beginMove(2, 1);

    cluster.runUntil(
        "both moves have ended",
        () -> {
          assertThat(isFrozen(0) && isFrozen(2)).as("both shards are frozen").isFalse();
          return cluster.getShards().moves().isEmpty();
        });
  }

  @Test
  void silentSourceDoesNotBlockAnotherMoveToItsTarget() {
    cluster.createTopic("other", 2, 2);
    cluster.isRequestLost = call -> call.type() == FrameType.DECIDE_MOVE && call.receiverId() == 0;
    beginMoveAndAwaitFreeze();
    long moveId = cluster.beginMove(2, 1);

    cluster.runUntil(
        "the other move has ended", () -> cluster.getShards().findMove(moveId) == null);

    assertThat(cluster.getShards().getShard(2).groupId()).isEqualTo(1);
  }

  @Test
  void eachTimerCountsOnceDuringAndAfterAMove() {
    long nowMs = cluster.getWallTimeMs();
    sendTimers(20_000, number -> nowMs + 600_000 + 50L * number);
    int shardId = cluster.detachHashesFrom(1L << 31);
    cluster.beginMove(shardId, 1);
    cluster.runUntil(
        "some timers are copied", () -> cluster.getBroker(1).getTimers().getPendingCount() > 0);

    cluster.isRequestLost = call -> call.type() == FrameType.DECIDE_MOVE;
    assertThat(countTimers(1)).isZero();
    cluster.isRequestLost = _ -> false;
    cluster.awaitMoves();
    assertThat(countTimers(1)).isBetween(9000L, 11_000L);
    assertThat(countTimers(0) + countTimers(1)).isEqualTo(20_000);
    cluster.runForMs(10_000);
    assertThat(countTimers(0) + countTimers(1)).isEqualTo(20_000);
    assertThat(cluster.groups)
        .noneMatch(group -> group.getBroker().getTimers().mayCountMovedTimers());
  }

  /** The source of a move pauses its purges for as long as the target reads. */
  @Test
  void timersOfATopicThatIsDeletedAfterAMoveDoNotCount() {
    cluster.createTopic("reminders", 1, 0);
    cluster.synchronizeMetadata();
    client
        .getProducer(0)
        .send(
            TestMessage.of(cluster.getPublishedTopic("reminders"), "a", "timer")
                .withDeliverAtMs(cluster.getWallTimeMs() + 600_000));
    cluster.moveShard(cluster.detachHashesFrom(1L << 31), 1);
    cluster.runForMs(1000);
    assertThat(countTimers(0)).isOne();

    cluster.deleteTopic("reminders");
    cluster.synchronizeMetadata();

    assertThat(countTimers(0)).isZero();
    cluster.runForMs(1000);
    assertThat(readPendingTimers(0)).isZero();
  }

  @Test
  void metricAndEstimatesCountEachTimerOnceDuringAndAfterAMove() {
    long nowMs = cluster.getWallTimeMs();
    sendTimers(20_000, number -> nowMs + 600_000 + 50L * number);
    cluster.isRequestLost = call -> call.type() == FrameType.DECIDE_MOVE;
    cluster.beginMove(cluster.detachHashesFrom(1L << 31), 1);
    cluster.runUntil(
        "the timers are copied", () -> cluster.getBroker(1).getTimers().getPendingCount() > 9000);

    assertThat(List.of(readPendingTimers(0), readPendingTimers(1))).containsExactly(20_000L, 0L);
    cluster.groups.get(1).restart();
    cluster.runForMs(100);
    assertThat(readPendingTimers(1)).as("after a restart").isZero();
    cluster.isRequestLost = _ -> false;
    cluster.runUntil("the target is active", () -> readPendingTimers(1) > 0);
    cluster.runForMs(100);
    assertThat(readPendingTimers(1)).isBetween(9000L, 11_000L);
    assertThat(readPendingTimers(0) + readPendingTimers(1)).isEqualTo(20_000);
  }

  /** Returns the metric, which must equal the sum of the estimates that the console shows. */
  private long readPendingTimers(int groupId) {
    List<MetricSample> samples = new ArrayList<>();
    cluster.getBroker(groupId).collectMetrics(samples);
    long timerCount =
        cluster.getBroker(groupId).getTimers().countTimers(0, Long.MAX_VALUE, 1000).stream()
            .mapToLong(TimerCount::count)
            .sum();
    assertThat(samples).contains(MetricSample.ofCount(Metric.PENDING_TIMERS, timerCount));
    return timerCount;
  }

  @Test
  void timerThatTheFreezeCopiesAgainCountsOnce() {
    long dueMs = cluster.getWallTimeMs() + 1900;
    sendTimers(1000, _ -> dueMs);

    cluster.moveShard(0, 1);

    assertThat(countTimers(0) + countTimers(1)).isEqualTo(1000);
  }

  @Test
  void burstOfDueTimersDelaysTheFreeze() {
    long dueMs = cluster.getWallTimeMs() + 1900;
    sendTimers(40_000, _ -> dueMs);
    cluster.beginMove(0, 1);

    cluster.runUntil("the move waits", () -> cluster.getWaitCause(1).contains("burst"));
    cluster.awaitMoves();

    assertThat(cluster.readBodies()).hasSize(40_000).doesNotHaveDuplicates();
  }

  @Test
  void copyStartsAgainIfTheBucketUnderItsCursorIsSplit() {
    long dueMs = (cluster.getWallTimeMs() / 1_000_000 + 10) * 1_000_000;
    sendTimers(40_000, number -> dueMs + number);
    cluster.beginMove(0, 1);
    cluster.runUntil(
        "some timers are copied", () -> cluster.getBroker(1).getTimers().getPendingCount() > 0);
    cluster.isRequestLost = _ -> true;
    cluster.runForMs(100);
    cluster.restartGroup(0, /* losesUnappliedCommands= */ false);

    cluster.advanceClocksMs(dueMs - 60_000 - cluster.getWallTimeMs());
    cluster.runForMs(1000);
    cluster.isRequestLost = _ -> false;
    cluster.awaitMoves();
    cluster.advanceClocksMs(120_000);
    cluster.runUntil(
        "all timers have fired", () -> cluster.getBroker(1).getTimers().getPendingCount() == 0);

    assertThat(cluster.readBodies()).hasSize(40_000).doesNotHaveDuplicates();
  }

  @Test
  void timersWithoutARoutingHashFollowTheirKeys() {
    cluster.groups.getFirst().log.setFormatVersion(FormatVersion.V3);
    long dueMs = cluster.getWallTimeMs() + 60_000;
    List<GlobalRecordId> ids =
        IntStream.range(0, 40)
            .mapToObj(number -> client.sendTimer("key-" + number, "timer-" + number, dueMs))
            .toList();
    cluster.groups.getFirst().log.raiseFormatVersion(cluster.getBroker(0));
    cluster.moveShard(cluster.detachHashesFrom(1L << 30), 1);

    cluster.isRequestLost = call -> call.receiverId() == 1;
    for (int number = 0; number < 10; number++) {
      assertThat(client.cancelTimer(ids.get(number), dueMs))
          .isEqualTo(
              cluster.getOwnerId("key-" + number) == 0
                  ? ErrorCode.NONE
                  : ErrorCode.REPLICA_UNAVAILABLE);
    }
    cluster.isRequestLost = _ -> false;
    ids.subList(0, 20)
        .forEach(id -> assertThat(client.cancelTimer(id, dueMs)).isEqualTo(ErrorCode.NONE));
    cluster.advanceClocksMs(60_000);
    cluster.runForMs(100);

    assertThat(cluster.readBodies())
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(20, 40).mapToObj(number -> "timer-" + number).toList());
  }

  @Test
  void transactionAcrossTheBoundaryDelaysOnlyTheMove() {
    int shardId = cluster.detachHashesFrom(1L << 31);
    cluster.synchronizeMetadata();
    TestMessage moving = findMessage(message -> message.queueId() == 1);
    TestMessage staying = findMessage(message -> message.queueId() == 0);
    long spanningId = client.getProducer(0).prepare(moving, staying);
    cluster.beginMove(shardId, 1);
    cluster.runUntil(
        "the move waits", () -> cluster.getWaitCause(1).contains("inside and outside the shard"));

    int continues = MessageRecord.FLAG_TRANSACTIONAL | MessageRecord.FLAG_TRANSACTION_CONTINUES;
    assertThat(
            client
                .getProducer(0)
                .sendBatch(
                    moving.withFlags(continues),
                    staying.withFlags(MessageRecord.FLAG_TRANSACTIONAL))
                .rejections())
        .extracting(ProduceResponse.Rejection::errorCode)
        .containsOnly(ErrorCode.INVALID_ARGUMENT)
        .hasSize(2);
    long insideId = client.getProducer(0).prepare(moving, moving);
    assertThat(client.getProducer(0).commit(spanningId)).isEqualTo(ErrorCode.NONE);
    cluster.awaitMoves();

    assertThat(client.getProducer(0).commit(insideId)).isEqualTo(ErrorCode.NONE);
    assertThat(cluster.readBodies())
        .containsExactly(staying.body(), moving.body(), moving.body(), moving.body());
  }

  @Test
  void idsOutliveTwoMovesAndTheirGroup() {
    long dueMs = cluster.getWallTimeMs() + YEAR_MS;
    GlobalRecordId cancelled = client.sendTimer("a", "cancelled", dueMs);
    GlobalRecordId timer = client.sendTimer("a", "timer", dueMs);
    GlobalRecordId transaction = client.prepareTransaction("a", "committed", NOT_DELAYED);
    GlobalRecordId waiting = client.sendMessage("a", "waiting");
    cluster.moveShard(0, 1);
    cluster.moveShard(0, 2);
    cluster.isRequestLost = call -> call.receiverId() == 0;

    assertThat(
            sendMoved(
                FrameType.CANCEL_MOVED_TIMERS,
                new OwnerRequest.Item(cancelled.recordId(), dueMs),
                NamePatterns.ALL))
        .isEqualTo(ErrorCode.NONE);
    assertThat(
            sendMoved(
                FrameType.DECIDE_MOVED_TRANSACTIONS,
                OwnerRequest.Item.ofDecision(transaction.recordId(), true),
                NamePatterns.ALL))
        .isEqualTo(ErrorCode.NONE);
    cluster.isRequestLost = _ -> false;
    assertThat(client.decideTransaction(transaction, false))
        .isEqualTo(ErrorCode.TRANSACTION_CONFLICT);
    assertThat(client.cancelTimer(new GlobalRecordId(0, timer.recordId() + 1), dueMs))
        .isEqualTo(ErrorCode.TIMER_NOT_FOUND);
    assertThat(cluster.readDeliveries())
        .extracting(MoveCluster.Delivery::id)
        .containsExactly(transaction, waiting);
    cluster.advanceClocksMs(YEAR_MS);
    cluster.runUntil(
        "the timers are due", () -> cluster.getBroker(2).getTimers().getPendingCount() == 0);
    assertThat(cluster.readDeliveries())
        .extracting(MoveCluster.Delivery::id)
        .endsWith(timer)
        .doesNotContain(cancelled);
  }

  @Test
  void ownerChecksThePermissionOfAForwardedRequest() {
    long dueMs = cluster.getWallTimeMs() + 60_000;
    GlobalRecordId timer = client.sendTimer("a", "timer", dueMs);
    GlobalRecordId transaction = client.prepareTransaction("b", "open", NOT_DELAYED);
    cluster.moveShard(0, 2);
    NamePatterns scope = new NamePatterns(List.of("other"));

    assertThat(
            sendMoved(
                FrameType.CANCEL_MOVED_TIMERS,
                new OwnerRequest.Item(timer.recordId(), dueMs),
                scope))
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
    assertThat(
            sendMoved(
                FrameType.DECIDE_MOVED_TRANSACTIONS,
                OwnerRequest.Item.ofDecision(transaction.recordId(), true),
                scope))
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
    cluster.advanceClocksMs(60_000);
    cluster.runForMs(100);
    assertThat(cluster.readBodies()).containsExactly("timer");
  }

  @ParameterizedTest(name = "the client reads origins: {0}")
  @ValueSource(booleans = {false, true})
  void checkNamesTheOriginalTransactionId(boolean readsOrigins) {
    GlobalRecordId transaction = client.prepareTransaction("a", "open", NOT_DELAYED);
    cluster.moveShard(0, 1);
    List<RecordingConnection> connections =
        List.of(new RecordingConnection(), new RecordingConnection());
    for (int groupId = 0; groupId < 2; groupId++) {
      cluster
          .getEndpoint(groupId)
          .executeRequest(
              connections.get(groupId),
              FrameType.GRANT_CHECK_CREDITS,
              new GrantCheckCreditsRequest("checkout", 1, readsOrigins));
    }

    cluster.runForMs(3500);

    List<GlobalRecordId> checkedIds = new ArrayList<>();
    for (int groupId = 0; groupId < 2; groupId++) {
      for (RecordingConnection.Frame push :
          connections.get(groupId).takePushes(FrameType.CHECK_TRANSACTIONS)) {
        TransactionList checks = push.decodeBody(TransactionList::decode);
        for (TransactionDescription check : checks.transactions()) {
          checkedIds.add(
              readsOrigins
                  ? checks.getTransactionId(groupId, check)
                  : new GlobalRecordId(groupId, check.position()));
        }
      }
    }
    assertThat(checkedIds).containsExactly(transaction);
  }

  @Test
  void cancelledMoveLeavesTheShardAndNoCopy() {
    client.sendTimer("a", "timer", cluster.getWallTimeMs() + 60_000);
    GlobalRecordId transaction = client.prepareTransaction("a", "committed", NOT_DELAYED);
    cluster.isRequestLost = call -> call.type() == FrameType.DECIDE_MOVE;
    cluster.cancelMove(beginMoveAndAwaitFreeze());
    cluster.awaitMoves();

    assertThat(client.decideTransaction(transaction, true)).isEqualTo(ErrorCode.NONE);
    cluster.advanceClocksMs(60_000);
    cluster.runForMs(100);
    assertThat(cluster.getOwnerId("a")).isZero();
    assertThat(cluster.readBodies()).containsExactly("committed", "timer");
    assertThat(cluster.getBroker(1).getMemory().getUsedBytes(MemoryUse.QUEUES)).isZero();
    assertThat(cluster.getBroker(1).getRetainedPosition()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void freezeRejectsOnlyTheSendsOfItsShard() {
    cluster.createTopic("staying", 1, 0);
    long hash = KeyHash.getRoutingHash(KeyHash.hashKey("a".getBytes(UTF_8)));
    int shardId = cluster.detachHashesFrom(hash);
    cluster.synchronizeMetadata();
    client.sendMessage("a", "before");
    cluster.isRequestLost = call -> call.type() == FrameType.DECIDE_MOVE;
    cluster.beginMove(shardId, 1);
    cluster.runUntil(
        "the target is ready", () -> cluster.sentCalls.stream().anyMatch(cluster.isRequestLost));
    TopicMetadata staying = cluster.getBroker(0).getMetadata().getTopic("staying");
    long startMs = cluster.getWallTimeMs();

    ProduceResponse response =
        client
            .getProducer(0)
            .sendBatch(
                TestMessage.of(cluster.getTopic(), "a", "frozen"),
                TestMessage.of(staying, "b", "stored"));

    assertThat(cluster.getWallTimeMs() - startMs).isLessThan(10);
    assertThat(response.rejections())
        .extracting(ProduceResponse.Rejection::errorCode)
        .containsExactly(ErrorCode.QUEUE_SEALED);
    assertThat(
            cluster
                .getBroker(0)
                .getQueues()
                .getIndexStore()
                .getEndOffset(staying.listQueues().getFirst().queueId()))
        .isEqualTo(1);
    cluster.isRequestLost = _ -> false;
    cluster.awaitMoves();
    assertThat(cluster.sentCalls)
        .filteredOn(
            call ->
                call.type() == FrameType.READ_SHARD
                    && ReadShardRequest.decode(call.body().duplicate()).mayFreeze())
        .hasSize(1);
    assertThat(cluster.readBodies()).containsExactly("before");
  }

  @Test
  void topicsMayBeCreatedAndDeletedDuringTheFreeze() {
    cluster.createTopic("deleted", 1, 0);
    cluster.synchronizeMetadata();
    TestMessage doomed =
        TestMessage.of(cluster.getBroker(0).getMetadata().getTopic("deleted"), "a", "doomed");
    client.getProducer(0).prepare(doomed);
    client.getProducer(0).send(doomed, doomed.withDeliverAtMs(cluster.getWallTimeMs() + 5000));
    client.sendMessage("a", "kept");
    cluster.isRequestLost = call -> call.type() == FrameType.DECIDE_MOVE;
    beginMoveAndAwaitFreeze();

    cluster.deleteTopic("deleted");
    cluster.createTopic("created", 1, 0);
    cluster.synchronizeMetadata();
    client
        .getProducer(0)
        .setRequiredMetadataVersion(cluster.getBroker(0).getMetadata().getVersion());
    client
        .getProducer(0)
        .send(TestMessage.of(cluster.getBroker(0).getMetadata().getTopic("created"), "a", "new"));
    cluster.isRequestLost = _ -> false;
    cluster.awaitMoves();

    assertThat(cluster.readBodies()).containsExactly("kept");
    QueueMetadata created =
        cluster.getBroker(1).getMetadata().getTopic("created").listQueues(1).getFirst();
    assertThat(cluster.getBroker(1).getQueues().getIndexStore().getEndOffset(created.queueId()))
        .isEqualTo(1);
    assertThat(cluster.getBroker(1).getTransactions().getOpenCount()).isZero();
  }

  @Test
  void fullDiskInTheTargetDelaysOnlyTheMove() {
    cluster.groups.get(1).storage.setUsableDiskBytes(0);
    cluster.beginMove(0, 1);
    cluster.runUntil("the move waits", () -> cluster.getWaitCause(1).contains("disk"));

    assertThat(client.sendMessage("a", "sent").groupId()).isZero();

    cluster.groups.get(1).storage.setUsableDiskBytes(1L << 40);
    cluster.awaitMoves();
    assertThat(cluster.readBodies()).containsExactly("sent");
  }

  @Test
  void fullTargetDropsCopiesThatWereAcknowledgedSince() {
    client.sendMessage("a", "acknowledged");
    cluster.isRequestLost =
        call ->
            call.type() == FrameType.READ_SHARD
                && ReadShardRequest.decode(call.body().duplicate()).mayFreeze();
    cluster.beginMove(0, 1);
    BooleanSupplier hasCopies =
        () -> cluster.getBroker(1).getQueues().getLowestRecordPosition() != Long.MAX_VALUE;
    cluster.runUntil("the backlog is copied", hasCopies);
    cluster.groups.get(1).storage.setUsableDiskBytes(0);
    cluster.runForMs(5000);
    assertThat(hasCopies.getAsBoolean()).isTrue();

    cluster
        .getEndpoint(0)
        .executeRequest(
            new RecordingConnection(),
            FrameType.CHANGE_PROGRESS,
            new ChangeProgressRequest(
                new SubscriptionId("billing", cluster.getTopic().topicId()),
                /* createsSubscription= */ false,
                ChangeProgressRequest.Action.RESET,
                List.of(
                    new ChangeProgressRequest.QueueOffset(
                        cluster
                            .getTopic()
                            .routeKey(KeyHash.hashKey("a".getBytes(UTF_8)))
                            .getQueueId(KeyHash.hashKey("a".getBytes(UTF_8))),
                        1))));

    cluster.runUntil("the copies are dropped", () -> !hasCopies.getAsBoolean());
    assertThat(cluster.getWaitCause(1)).contains("disk");
    cluster.groups.get(1).storage.setUsableDiskBytes(1L << 40);
    cluster.isRequestLost = _ -> false;
    cluster.awaitMoves();
    assertThat(cluster.readBodies()).containsExactly("acknowledged");
  }

  @Test
  void firedTimerIsNotReportedAsCancelledByASourceWhoseClockIsBehind() {
    long dueMs = cluster.getWallTimeMs() + 100;
    GlobalRecordId timer = client.sendTimer("a", "fired", dueMs);
    cluster.runForMs(1000);
    cluster.advanceClocksMs(Duration.ofHours(3).toMillis());
    client.sendTimer("a", "ends the history", cluster.getWallTimeMs());
    cluster.runForMs(3000);
    cluster.moveShard(0, 1);
    cluster.groups.getFirst().clock.stepWallTimeMs(-Duration.ofHours(4).toMillis());

    assertThat(client.cancelTimer(timer, dueMs)).isEqualTo(ErrorCode.TIMER_NOT_FOUND);
  }

  @Test
  void memoryLimitInTheTargetDelaysOnlyTheMove() {
    cluster.groups.get(1).reportBudget(16 << 20);
    GlobalRecordId transaction = client.prepareTransaction("a", "committed", NOT_DELAYED);
    client.sendBatch(
        "a", topic -> Collections.nCopies(5000, TestMessage.of(topic, "a", "waiting")));
    cluster.beginMove(0, 1);
    cluster.runUntil("the move waits", () -> cluster.getWaitCause(1).contains("memory-budget"));

    assertThat(client.decideTransaction(transaction, true)).isEqualTo(ErrorCode.NONE);

    cluster.awaitMoves();
    assertThat(cluster.readBodies()).hasSize(5001);
  }

  @Test
  void restoredSourceDropsAShardThatHasMovedSinceItsBackup() {
    long dueMs = cluster.getWallTimeMs() + 60_000;
    GlobalRecordId timer = client.sendTimer("a", "cancelled", dueMs);
    client.sendTimer("a", "timer", dueMs);
    GlobalRecordId transaction = client.prepareTransaction("a", "committed", NOT_DELAYED);
    BrokerFixture source = cluster.groups.getFirst();
    source.publishCheckpoint();
    long backupPosition = source.log.getAppliedPosition();
    cluster.moveShard(0, 1);

    cluster.restoreGroup(0, backupPosition);
    cluster.awaitConfirmations();

    assertThat(cluster.getBroker(0).getTransactions().getOpenCount()).isZero();
    assertThat(client.decideTransaction(transaction, true)).isEqualTo(ErrorCode.NONE);
    assertThat(client.cancelTimer(timer, dueMs)).isEqualTo(ErrorCode.NONE);
    cluster.advanceClocksMs(60_000);
    cluster.runForMs(100);
    assertThat(cluster.readBodies()).containsExactly("committed", "timer");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sourceThatIsRestoredToBeforeASplitServesEachChildItsHistory(boolean movesBothChildren) {
    List<String> bodies = IntStream.range(0, 40).mapToObj(index -> "key-" + index).toList();
    bodies.forEach(body -> client.sendMessage(body, body));
    cluster
        .getEndpoint(0)
        .executeRequest(
            new RecordingConnection(),
            FrameType.DELETE_SUBSCRIPTION,
            new SubscriptionId("billing", cluster.getTopic().topicId()));
    BrokerFixture source = cluster.groups.getFirst();
    source.publishCheckpoint();
    long backupPosition = source.log.getAppliedPosition();
    cluster.groups.forEach(group -> group.log.setFollowerBacklogDelayMs(101));
    cluster.moveShard(cluster.detachHashesFrom(1L << 30), 1);
    if (movesBothChildren) {
      cluster.moveShard(0, 2);
    }

    cluster.restoreGroup(0, backupPosition);
    cluster.awaitConfirmations();
    cluster.runForMs(3000);

    assertThat(cluster.readBodies()).containsExactlyInAnyOrderElementsOf(bodies);
    assertThat(cluster.readDeliveries())
        .allMatch(
            delivery ->
                cluster
                    .getTopic()
                    .listQueues()
                    .get(delivery.queueIndex())
                    .hashRange()
                    .contains(
                        KeyHash.getRoutingHash(KeyHash.hashKey(delivery.key().getBytes(UTF_8)))),
            "is in the queue of its key");
    cluster.groups.forEach(group -> group.log.setFollowerBacklogDelayMs(0));
    cluster.runUntil(
        "the history is released",
        () -> cluster.getBroker(0).getQueues().getMoves().getGivenUpQueues().getCount() == 0);
    assertThat(cluster.readBodies()).containsExactlyInAnyOrderElementsOf(bodies);
  }

  @Test
  void restoredSourceLearnsOfAnUnpublishedHandoverBeforeItServes() {
    client.sendMessage("a", "before");
    cluster.beginMove(0, 1);
    cluster.isRequestLost = _ -> true;
    cluster.synchronizeMetadata();
    cluster.groups.getFirst().publishCheckpoint();
    long backupPosition = cluster.groups.getFirst().log.getAppliedPosition();
    cluster.isControllerDown = true;
    cluster.isRequestLost = _ -> false;
    cluster.runUntil(
        "the target is active",
        () -> !cluster.getBroker(1).getMetadata().getAppliedMoveIds().isEmpty());

    cluster.restoreGroup(0, backupPosition);

    assertThat(cluster.getBroker(0).getQueues().getConfirmation().needsProposal()).isFalse();
    cluster.runUntil(
        "the source may serve", cluster.getBroker(0).getQueues().getConfirmation()::needsProposal);
    assertThat(cluster.getBroker(0).getMetadata().getTopic(MoveCluster.TOPIC).listGroupIds())
        .containsExactly(1);
  }

  @Test
  void producerCannotForgeAnOrigin() {
    ByteBuf record = Unpooled.buffer();
    new RecordContent("a", "", Map.of("name", "value"), new byte[1])
        .writeRecord(record, 0, 0, NOT_DELAYED, 0);
    ByteBuf copy = Unpooled.buffer();
    RecordOrigin.appendCopy(copy, record, 0, 0, new RecordOrigin(7, 42, 1));
    ByteBuf imitation = Unpooled.buffer();
    new RecordContent("a", "", Map.of("pomelo.origin", "0".repeat(36)), new byte[1])
        .writeRecord(imitation, 0, 0, NOT_DELAYED, 0);

    assertThat(RecordOrigin.findOrigin(copy, 0)).isEqualTo(new RecordOrigin(7, 42, 1));
    assertThat(MessageRecord.getProperties(copy, 0)).isEqualTo(Map.of("name", "value"));
    assertThatThrownBy(() -> MessageRecord.validate(copy, 0))
        .hasMessageContaining("record flags 4 are invalid");
    assertThat(RecordOrigin.findOrigin(imitation, 0)).isNull();
  }

  private boolean isFrozen(int groupId) {
    return cluster.sentCalls.stream()
            .anyMatch(
                call ->
                    call.receiverId() == groupId
                        && call.type() == FrameType.READ_SHARD
                        && ReadShardRequest.decode(call.body().duplicate()).mayFreeze())
        && cluster.getBroker(groupId).getMetadata().getShards().getShard(groupId).groupId()
            == groupId;
  }

  private long countTimers(int groupId) {
    return cluster
        .getEndpoint(groupId)
        .executeRequest(
            new RecordingConnection(),
            FrameType.COUNT_TIMERS,
            new CountTimersRequest(0, Long.MAX_VALUE, Cursor.START, /* isExact= */ true))
        .decodeBody(body -> Page.decode(body, TimerCount::decode))
        .items()
        .stream()
        .mapToLong(TimerCount::count)
        .sum();
  }

  private long beginMoveAndAwaitFreeze() {
    long moveId = cluster.beginMove(0, 1);
    cluster.runUntil("the shard is frozen", cluster::isFreezing);
    return moveId;
  }

  private void sendTimers(int count, IntToLongFunction dueTimes) {
    TopicMetadata topic = cluster.getTopic();
    for (int first = 0; first < count; first += 1000) {
      client
          .getProducer(0)
          .send(
              IntStream.range(first, first + 1000)
                  .mapToObj(
                      number ->
                          TestMessage.of(topic, "key-" + number, "timer-" + number)
                              .withDeliverAtMs(dueTimes.applyAsLong(number)))
                  .toArray(TestMessage[]::new));
    }
  }

  private TestMessage findMessage(Predicate<TestMessage> condition) {
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> TestMessage.of(cluster.getTopic(), "key-" + number, "body-" + number))
        .filter(condition)
        .findFirst()
        .orElseThrow();
  }

  /** Sends group 1 a request for an id of group 0, as a client does once that group is removed. */
  private ErrorCode sendMoved(FrameType type, OwnerRequest.Item item, NamePatterns scope) {
    return client.executeRequest(1, type, new OwnerRequest(0, List.of(item), scope));
  }
}
