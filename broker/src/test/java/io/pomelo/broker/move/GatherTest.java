package io.pomelo.broker.move;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.TestMessage;
import io.pomelo.broker.consumer.TestMember;
import io.pomelo.broker.core.BrokerOptions;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.consumer.OffsetRange;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.growth.DescribeHandoverRequest;
import io.pomelo.protocol.growth.DescribeHandoverResponse;
import io.pomelo.protocol.growth.GrowthWait;
import io.pomelo.protocol.growth.HandoverState;
import io.pomelo.protocol.inspection.ChangeProgressRequest;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.memory.MemoryUse;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.SealedLayout;
import io.pomelo.protocol.record.GlobalRecordId;
import io.pomelo.protocol.record.MessageRecord;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The gather of journal/seal-migration.md. The topic begins with one queue, 0 of group 0. */
class GatherTest {
  private static final BrokerOptions SMALL_PAGES = new BrokerOptions(1 << 20, 1L << 40);
  private static final long YEAR_MS = Duration.ofDays(365).toMillis();
  private static final String GROUP = "billing";
  private static final String LOWER_KEY = findKey(HashRange.ALL.getPart(0, 2));
  private static final String UPPER_KEY = findKey(HashRange.ALL.getPart(1, 2));

  @AutoClose
  private final MoveCluster cluster = new MoveCluster(1, SMALL_PAGES, /* hasShards= */ false);

  private final MoveClient client = new MoveClient(cluster);

  @ParameterizedTest(name = "group {0}, losing unapplied commands: {1}")
  @CsvSource({"0,false", "0,true", "1,false", "1,true"})
  void gatherSurvivesACrashAtEachStep(int crashedGroupId, boolean losesUnappliedCommands) {
    injectAtEachStep(
        faulty -> {
          if (!losesUnappliedCommands) {
            faulty.groups.get(crashedGroupId).publishCheckpoint();
          }
          faulty.restartGroup(crashedGroupId, losesUnappliedCommands);
        });
  }

  @Test
  void backupAtEachStepHasEachSealedQueueInExactlyOneGroup() {
    injectAtEachStep(
        faulty -> {
          for (int groupId = 0; groupId < MoveCluster.GROUP_COUNT; groupId++) {
            faulty.restoreGroup(groupId, faulty.groups.get(groupId).log.getAppliedPosition());
          }
          faulty.awaitConfirmations();
        });
  }

  private static void injectAtEachStep(Consumer<MoveCluster> fault) {
    boolean hasEnded = false;
    for (int stepCount = 0; !hasEnded; stepCount++) {
      try (MoveCluster faulty = new MoveCluster(1, SMALL_PAGES, /* hasShards= */ false)) {
        MoveHistory history = new MoveHistory(faulty, new SplittableRandom(1), 0);
        runOperations(history, 40);
        faulty.sealQueues(3, 0);
        runOperations(history, 40);
        history.recordSeal();
        faulty.sealQueues(1, 0, 1);
        faulty.enableShards();
        faulty.splitSealedQueues();
        faulty.beginGather();
        IntStream.range(0, stepCount).forEach(_ -> faulty.runStep());
        hasEnded = faulty.getShards().moves().isEmpty();

        fault.accept(faulty);

        runOperations(history, 20);
        faulty.convertQueues();
        history.checkCompleteHistory();
      } catch (AssertionError | RuntimeException failure) {
        throw new AssertionError("the fault came after " + stepCount + " steps", failure);
      }
    }
  }

  static LongStream listSeeds() {
    return LongStream.range(Long.getLong("gather.firstSeed", 0), Long.getLong("gather.seeds", 20));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void randomLineagesAndCrashesKeepAllPromises(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    MoveHistory history = new MoveHistory(cluster, random, 0);
    for (int generation = random.nextInt(1, 4); generation > 0; generation--) {
      runOperations(history, 50);
      history.recordSeal();
      cluster.sealQueues(
          random.nextInt(1, 4),
          random.ints(random.nextInt(1, 4), 0, MoveCluster.GROUP_COUNT).toArray());
    }
    cluster.enableShards();
    cluster.splitSealedQueues();
    // A restarted fixture loses its first request, so endless crashes would starve the gather.
    int remainingCrashCount = 8;
    while (!cluster.getShards().moves().isEmpty() || !SealedLayout.isGathered(cluster.getTopic())) {
      if (cluster.getShards().moves().isEmpty()) {
        cluster.beginGather();
      }
      history.runOperation();
      IntStream.range(0, random.nextInt(12)).forEach(_ -> cluster.runStep());
      int groupId = random.nextInt(MoveCluster.GROUP_COUNT);
      switch (random.nextInt(30)) {
        case 0 -> {
          if (remainingCrashCount-- > 0) {
            cluster.restartGroup(groupId, random.nextBoolean());
          }
        }
        case 1, 2 -> cluster.groups.get(groupId).publishCheckpoint();
        default -> {}
      }
    }
    runOperations(history, 20);
    cluster.convertQueues();
    history.checkCompleteHistory();
  }

  @Test
  void groupThatIsRestoredToBeforeTheConversionMergesItsOwnKeys() {
    long dueMs = cluster.getWallTimeMs() + YEAR_MS;
    sendToBothHalves("1");
    client.sendTimer(LOWER_KEY, "timer", dueMs);
    client.sendTimer(UPPER_KEY, "timer", dueMs);
    GlobalRecordId cancelled = client.sendTimer(UPPER_KEY, "cancelled", dueMs);
    List<GlobalRecordId> transactions =
        List.of(
            client.prepareTransaction(LOWER_KEY, "half", MessageRecord.NOT_DELAYED),
            client.prepareTransaction(UPPER_KEY, "half", MessageRecord.NOT_DELAYED));
    cluster.sealQueues(2, 0, 1);
    sendToBothHalves("2");
    long backupPosition = cluster.groups.getFirst().log.getAppliedPosition();
    beginConversion();
    cluster.convertQueues();

    cluster.restoreGroup(0, backupPosition);
    cluster.awaitConfirmations();
    sendToBothHalves("3");
    transactions.forEach(
        id -> assertThat(client.decideTransaction(id, true)).isEqualTo(ErrorCode.NONE));
    assertThat(client.cancelTimer(cancelled, dueMs)).isEqualTo(ErrorCode.NONE);
    cluster.advanceClocksMs(YEAR_MS);
    cluster.runUntil(
        "the timers have fired",
        () ->
            cluster.groups.stream()
                .allMatch(group -> group.getBroker().getTimers().getPendingCount() == 0));

    assertThat(cluster.readBodies())
        .containsExactly("1", "half", "2", "3", "timer", "1", "half", "2", "3", "timer");
  }

  @Test
  void bothPartsOfASplitQueueKeepProgressAndHistory() {
    List.of("1", "2", "3").forEach(body -> sendToBothHalves(body));
    TestMember member = joinGroup(0);
    member.commitProgress(0, 2, new OffsetRange(4, 6));
    member.leaveGroup();
    cluster.sealQueues(1, 0, 1);

    beginConversion();
    cluster.gatherQueues();

    for (QueueRange range : cluster.getTopic().sealedRanges()) {
      assertThat(
              cluster
                  .getBroker(range.groupId())
                  .getConsumers()
                  .getState()
                  .findProgress(GROUP, range.firstQueueId()))
          .isEqualTo(new QueueProgress(2, List.of(new OffsetRange(4, 6))));
    }
    assertThat(cluster.getTopic().sealedRanges())
        .extracting(QueueRange::groupId)
        .containsExactly(0, 1);
    cluster.runUntil(
        "the history is copied",
        () -> cluster.getBroker(0).createReport().givenUpQueueCount() == 0);
    assertThat(cluster.readBodies()).containsExactly("1", "2", "3", "1", "2", "3");
  }

  @Test
  void sourceKeepsNothingAndHandlesReachTheGatheredTimers() {
    long dueMs = cluster.getWallTimeMs() + YEAR_MS;
    GlobalRecordId cancelled = client.sendTimer(UPPER_KEY, "cancelled", dueMs);
    client.sendTimer(LOWER_KEY, "fired", dueMs);
    cluster.sealQueues(1, 1, 2);

    beginConversion();
    cluster.gatherQueues();

    assertThat(cluster.getTopic().listRanges(0)).isEmpty();
    assertThat(cluster.getShards().listLaterOwners(0)).containsExactly(1, 2);
    assertThat(client.cancelTimer(cancelled, dueMs)).isEqualTo(ErrorCode.NONE);
    cluster.advanceClocksMs(YEAR_MS);
    cluster.runUntil(
        "the timer has fired", () -> cluster.getBroker(1).getTimers().getPendingCount() == 0);
    assertThat(cluster.readBodies()).containsExactly("fired");
  }

  @Test
  void timersKeepTheirOrderWhileTheHistoryOfASealedQueueIsCopied() {
    client.sendMessage(LOWER_KEY, "history");
    cluster.acknowledgeMessages(MoveCluster.TOPIC);
    long dueMs = cluster.getWallTimeMs() + 10_000;
    client.sendTimer(LOWER_KEY, "later", dueMs + 1000);
    cluster.sealQueues(1, 1);
    client.sendTimer(LOWER_KEY, "earlier", dueMs);
    cluster.isRequestLost = call -> call.type().name().startsWith("READ_HISTORY");
    cluster.enableShards();
    cluster.gatherQueues();
    cluster.runUntil("the timers have fired", () -> cluster.getWallTimeMs() > dueMs + 2000);

    cluster.isRequestLost = _ -> false;
    cluster.convertQueues();

    assertThat(cluster.readBodies()).containsExactly("history", "earlier", "later");
  }

  @Test
  void transactionWithKeysOfTwoGroupsDelaysTheGatherUntilItsDecision() {
    GlobalRecordId transaction =
        client.sendBatch(
            LOWER_KEY,
            topic ->
                List.of(
                    TestMessage.of(topic, LOWER_KEY, "lower")
                        .withFlags(
                            MessageRecord.FLAG_TRANSACTIONAL
                                | MessageRecord.FLAG_TRANSACTION_CONTINUES),
                    TestMessage.of(topic, UPPER_KEY, "upper")
                        .withFlags(MessageRecord.FLAG_TRANSACTIONAL)));
    cluster.sealQueues(1, 0, 1);
    beginConversion();
    cluster.beginGather();

    cluster.runUntil(
        "the target names the cause", () -> cluster.getWaitCause(1).contains("open transaction"));
    assertThat(client.decideTransaction(transaction, true)).isEqualTo(ErrorCode.NONE);
    cluster.gatherQueues();

    assertThat(cluster.readBodies()).containsExactly("lower", "upper");
  }

  @Test
  void childOfASplitQueueReportsItsOwnKeysAndOnlyToTheCurrentLayout() {
    client.sendMessage(LOWER_KEY, "visible");
    GlobalRecordId transaction =
        client.prepareTransaction(UPPER_KEY, "half", MessageRecord.NOT_DELAYED);
    cluster.sealQueues(1, 0, 1);
    long oldVersion = cluster.getTopic().layoutVersion();
    beginConversion();
    long version = cluster.getTopic().layoutVersion();
    int childId = cluster.getTopic().sealedRanges().getLast().firstQueueId();
    List<Integer> upperKeys = List.of((int) KeyHash.hashKey(UPPER_KEY.getBytes(UTF_8)));

    assertThat(describeQueue(0, oldVersion).errorCode()).isEqualTo(ErrorCode.METADATA_STALE);
    assertThat(readHandover(childId, version))
        .isEqualTo(new HandoverState(1, false, List.of(), upperKeys));
    assertThat(client.decideTransaction(transaction, true)).isEqualTo(ErrorCode.NONE);
    assertThat(readHandover(childId, version))
        .isEqualTo(new HandoverState(2, false, upperKeys, List.of()));

    cluster.gatherQueues();
    assertThat(describeQueue(childId, cluster.getTopic().layoutVersion()).errorCode())
        .isEqualTo(ErrorCode.METADATA_STALE);
  }

  @Test
  void resetThatDoesNotKnowTheChildOfASealedQueueIsRefused() {
    sendToBothHalves("1");
    cluster.sealQueues(1, 0, 1);
    ChangeProgressRequest reset =
        new ChangeProgressRequest(
                new SubscriptionId(GROUP, cluster.getTopic().topicId()),
                false,
                ChangeProgressRequest.Action.RESET,
                List.of(new ChangeProgressRequest.QueueOffset(0, 0)))
            .withLayoutVersion(cluster.getTopic().layoutVersion());

    beginConversion();

    assertThat(
            cluster
                .getEndpoint(0)
                .executeRequest(new RecordingConnection(), FrameType.CHANGE_PROGRESS, reset)
                .errorCode())
        .isEqualTo(ErrorCode.QUEUE_SEALED);
  }

  @Test
  void oldMemberOwnsASuccessorOnlyOnceItsPredecessorsAreFinished() {
    sendToBothHalves("1");
    cluster.sealQueues(1, 0, 1);
    TestMember inSource = joinGroup(0);
    TestMember inTarget = joinGroup(1);
    assertThat(inTarget.getQueueIds()).containsExactly(0);

    cluster.enableShards();
    cluster.runForMs(300);
    assertThat(cluster.getBroker(1).createReport().waits())
        .extracting(GrowthWait::cause)
        .containsExactly(GrowthWait.Cause.SEALED_QUEUES);
    inTarget.releaseRevokedQueues();
    inSource.sendHeartbeat();
    cluster.runForMs(300);
    inTarget.sendHeartbeat();
    assertThat(inTarget.getQueueIds()).isEmpty();
    assertThat(cluster.getBroker(1).createReport().waits()).isEmpty();

    inSource.commitProgress(0, 2);
    cluster.runForMs(500);
    inTarget.sendHeartbeat();
    assertThat(inTarget.getAssignment(0).isHandoverComplete()).isTrue();
  }

  @Test
  void oldReaderDelaysTheGatherUntilItIsSilent() {
    sendToBothHalves("1");
    cluster.sealQueues(1, 1);
    cluster.enableShards();
    cluster.runForMs(4000);
    assertThat(cluster.getBroker(0).createReport().waits()).isEmpty();

    cluster
        .getEndpoint(0)
        .executeRequest(
            new RecordingConnection(),
            FrameType.DESCRIBE_HANDOVER,
            new DescribeHandoverRequest(cluster.getTopic().layoutVersion(), "", List.of(0)));

    assertThat(cluster.getBroker(0).createReport().waits())
        .extracting(GrowthWait::cause)
        .containsExactly(GrowthWait.Cause.SEALED_QUEUES);
    cluster.runForMs(31_000);
    assertThat(cluster.getBroker(0).createReport().waits()).isEmpty();
  }

  @Test
  void deletedTopicLeavesNoQueueOfARunningGather() {
    sendToBothHalves("1");
    cluster.sealQueues(1, 1);
    beginConversion();
    cluster.beginGather();
    cluster.synchronizeMetadata();

    cluster.deleteTopic(MoveCluster.TOPIC);
    cluster.awaitMoves();

    assertThat(cluster.groups)
        .allSatisfy(
            group ->
                assertThat(group.getBroker().getQueues().getMemory().getUsedBytes(MemoryUse.QUEUES))
                    .isZero());
  }

  private void beginConversion() {
    cluster.enableShards();
    cluster.splitSealedQueues();
    cluster.synchronizeMetadata();
  }

  private TestMember joinGroup(int groupId) {
    return TestMember.joinGroup(cluster.groups.get(groupId), GROUP, 1, cluster.getTopic());
  }

  private void sendToBothHalves(String body) {
    client.sendMessage(LOWER_KEY, body);
    client.sendMessage(UPPER_KEY, body);
  }

  private HandoverState readHandover(int queueId, long layoutVersion) {
    return describeQueue(queueId, layoutVersion)
        .decodeBody(DescribeHandoverResponse::decode)
        .queues()
        .getFirst();
  }

  private RecordingConnection.Frame describeQueue(int queueId, long layoutVersion) {
    return cluster
        .getEndpoint(0)
        .executeRequest(
            new RecordingConnection(),
            FrameType.DESCRIBE_HANDOVER,
            new DescribeHandoverRequest(layoutVersion, GROUP, List.of(queueId)));
  }

  private static void runOperations(MoveHistory history, int count) {
    IntStream.range(0, count).forEach(_ -> history.runOperation());
  }

  private static String findKey(HashRange hashes) {
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> "key-" + number)
        .filter(
            key -> hashes.contains(KeyHash.getRoutingHash(KeyHash.hashKey(key.getBytes(UTF_8)))))
        .findFirst()
        .orElseThrow();
  }
}
