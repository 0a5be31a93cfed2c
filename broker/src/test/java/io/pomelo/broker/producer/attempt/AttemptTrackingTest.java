package io.pomelo.broker.producer.attempt;

import static io.pomelo.protocol.producer.AttemptReport.Kind.ACKNOWLEDGING;
import static io.pomelo.protocol.producer.AttemptReport.Kind.SETTLED;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.memory.MemoryUse;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.producer.AcknowledgedAttempt;
import io.pomelo.protocol.producer.AttemptIdentity;
import io.pomelo.protocol.producer.AttemptRecall;
import io.pomelo.protocol.producer.ProduceResponse;
import io.pomelo.protocol.producer.RecallResult;
import io.pomelo.protocol.producer.RecallResult.RelatedTimer;
import io.pomelo.protocol.producer.SendAttempt;
import io.pomelo.protocol.producer.SendAttempt.Timing;
import io.pomelo.protocol.producer.SendAttempt.Tracking;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.transaction.GrantCheckCreditsRequest;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rules of format version 4. */
class AttemptTrackingTest {
  private static final long SENDER_ID = 7;
  private static final long OTHER_SENDER_ID = 8;
  private static final int BATCH_SIZE = 400;
  private static final UUID CALL_ID = new UUID(1, 2);

  private final BrokerFixture fixture = new BrokerFixture();
  private final TopicMetadata topic = fixture.createTopic("orders", 1);
  private final ForwardingNode node = new ForwardingNode(fixture);
  private final long bornAtMs = fixture.getWallTimeMs();
  private final TestMessage timer =
      TestMessage.of(topic, "order-1", "timer").withDeliverAtMs(bornAtMs + 600_000);
  private final TestMessage half =
      TestMessage.of(topic, "order-1", "half").withFlags(MessageRecord.FLAG_TRANSACTIONAL);
  private long lastCallNumber = 1000;

  @AfterEach
  void closeFixture() {
    assertThat(fixture.getBroker().getMemory().listDiscrepancies()).isEmpty();
    fixture.close();
  }

  @Test
  void recallWithdrawsOnlyTheEarlierTimersThatNoClientCanKnow() {
    long unacknowledgedId = storeTimer(identify(1, 1));
    long doubtfulId = storeTimer(identify(1, 2));
    long receivedId = storeTimer(identify(1, 3));
    long laterId = storeTimer(identify(1, 5));
    long otherContentId = storeTimer(identify(2, 1));
    node.reportAttempts(ACKNOWLEDGING, doubtfulId, receivedId);
    node.reportAttempts(SETTLED, receivedId);
    restartFromCheckpoint();

    RecallResult result = recallAttempt(identify(1, 4));
    restartFromCheckpoint();

    assertThat(result.isComplete()).isTrue();
    assertThat(result.timers())
        .containsExactly(describeTimer(unacknowledgedId, false), describeTimer(doubtfulId, true));
    assertThat(recallAttempt(identify(1, 4))).as("repeated recall").isEqualTo(result);
    assertThat(
            node.reportAttempts(
                ACKNOWLEDGING, unacknowledgedId, doubtfulId, laterId, otherContentId))
        .containsExactly(
            ErrorCode.ATTEMPT_WITHDRAWN, ErrorCode.NONE, ErrorCode.NONE, ErrorCode.NONE);
  }

  @Test
  void recallRefusesOnlyEarlierAttemptsAndNotTheOtherSendsOfTheirKey() {
    recallAttempt(identify(1, Integer.MIN_VALUE));
    restartFromCheckpoint();

    ProduceResponse response =
        node.sendAttempts(
            List.of(timer, timer, timer),
            List.of(
                createTimerAttempt(identify(1, Integer.MAX_VALUE), bornAtMs, Tracking.VERIFIED),
                createTimerAttempt(identify(1, Integer.MIN_VALUE + 1), bornAtMs, Tracking.TRACKED),
                createTimerAttempt(
                    identify(1, Integer.MAX_VALUE), bornAtMs + 1, Tracking.VERIFIED)));

    assertThat(listErrorCodes(response)).containsExactly(ErrorCode.ATTEMPT_WITHDRAWN);
    assertThat(response.rejections().getFirst().recordIndex()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"0, 3600000, 1", "3600000, 0, 1", "3600000, 3600000, 0"})
  void timerBelongsToAnEarlierCallOnlyIfTwoClocksShowThat(
      long bornShiftMs, long dueShiftMs, int expectedCount) {
    storeTimer(identify(1, 1));
    AcknowledgedAttempt attempt =
        new AcknowledgedAttempt(identify(1, 2), bornAtMs + bornShiftMs, bornAtMs, KeyHash.NO_KEY);

    assertThat(
            node.recallAttempts(
                    List.of(
                        new AttemptRecall("orders", 0, timer.deliverAtMs() + dueShiftMs, attempt)))
                .getFirst()
                .timers())
        .hasSize(expectedCount);
  }

  /** Each batch stands for 10 ms. Receipts follow 200 ms after their acknowledgements. */
  @Test
  void recallFindsItsCopyAfterFiveSecondsOf40000TimersASecond() {
    long copyId = storeTimer(identify(1, 1));
    ArrayDeque<long[]> acknowledgedBatches = new ArrayDeque<>();
    for (int batch = 0; batch < 500; batch++) {
      acknowledgedBatches.add(storeOtherTimers(SENDER_ID));
      assertThat(node.reportAttempts(ACKNOWLEDGING, acknowledgedBatches.getLast()))
          .containsOnly(ErrorCode.NONE);
      if (acknowledgedBatches.size() > 20) {
        node.reportAttempts(SETTLED, acknowledgedBatches.remove());
      }
    }

    assertThat(recallAttempt(identify(1, 2)))
        .isEqualTo(new RecallResult(List.of(describeTimer(copyId, false)), true, List.of()));
  }

  @Test
  void clientThatConfirmsNothingMakesOnlyItsOwnRecallsIncomplete() {
    long copyId = storeTimer(identify(1, 1));
    long limitBytes = fixture.getBroker().getMemory().getLimitBytes(MemoryUse.SEND_ATTEMPTS);
    for (long count = 0; count < limitBytes / 256; count += BATCH_SIZE) {
      storeOtherTimers(OTHER_SENDER_ID);
    }
    restartFromCheckpoint();

    assertThat(fixture.getBroker().getMemory().getUsedBytes(MemoryUse.SEND_ATTEMPTS))
        .isLessThanOrEqualTo(limitBytes / 2);
    assertThat(recallAttempt(identify(1, 2)))
        .isEqualTo(new RecallResult(List.of(describeTimer(copyId, false)), true, List.of()));
    assertThat(recallAttempt(new AttemptIdentity(new UUID(0, 2), OTHER_SENDER_ID, 0)).isComplete())
        .isFalse();
  }

  @Test
  void deletedTopicKeepsNoAttemptsOrFences() {
    storeTimer(identify(1, 1));
    recallAttempt(identify(2, 1));

    fixture.deleteTopic("orders");

    assertThat(fixture.getBroker().getMemory().getUsedBytes(MemoryUse.SEND_ATTEMPTS)).isZero();
  }

  @Test
  void attemptThatAnEvictedFenceMayCoverNeedsAProbe() {
    long limitBytes = fixture.getBroker().getMemory().getLimitBytes(MemoryUse.SEND_ATTEMPTS);
    recallAttempt(identify(1, 2));
    for (long count = 0; count < limitBytes / 2 / 192; count += BATCH_SIZE) {
      node.recallAttempts(
          Stream.generate(() -> createRecall(identify(++lastCallNumber, 0)))
              .limit(BATCH_SIZE)
              .toList());
    }
    restartFromCheckpoint();

    assertThat(
            listErrorCodes(
                node.sendAttempt(
                    timer, createTimerAttempt(identify(1, 1), bornAtMs, Tracking.TRACKED))))
        .containsExactly(ErrorCode.ATTEMPT_OVERTAKEN);
    assertThat(
            node.sendAttempt(timer, createTimerAttempt(identify(1, 1), bornAtMs, Tracking.VERIFIED))
                .rejections())
        .isEmpty();
  }

  /** The client's clock may have been set back before the recalled attempt. */
  @Test
  void earlierRequestWithALaterBornTimeThanARecalledOneNeedsAProbe() {
    recallAttempt(identify(1, 2));
    long laterMs = bornAtMs + 60_000;

    assertThat(
            listErrorCodes(
                node.sendAttempt(
                    timer, createTimerAttempt(identify(1, 1), laterMs, Tracking.TRACKED))))
        .containsExactly(ErrorCode.ATTEMPT_OVERTAKEN);
    assertThat(
            node.sendAttempt(timer, createTimerAttempt(identify(1, 1), laterMs, Tracking.VERIFIED))
                .rejections())
        .isEmpty();
  }

  @Test
  void attemptIsNotStoredBehindASendOfAnEvictedOrderScope() {
    TestMessage message = TestMessage.of(topic, "order-1", "plain");
    node.sendAttempt(message, createScopedAttempt(1, 2, 10_500, Tracking.TRACKED));
    for (int batch = 0; batch < 16_384 / BATCH_SIZE + 1; batch++) {
      node.sendAttempts(
          Collections.nCopies(BATCH_SIZE, message),
          Stream.generate(() -> createScopedAttempt(++lastCallNumber, 2, 10_600, Tracking.TRACKED))
              .limit(BATCH_SIZE)
              .toList());
    }
    restartFromCheckpoint();

    assertThat(
            listErrorCodes(
                node.sendAttempt(message, createScopedAttempt(1, 1, 10_000, Tracking.TRACKED))))
        .containsExactly(ErrorCode.ATTEMPT_OVERTAKEN);
    assertThat(
            node.sendAttempt(message, createScopedAttempt(1, 1, 10_000, Tracking.VERIFIED))
                .rejections())
        .isEmpty();
  }

  @Test
  void attemptThatIsPipelinedBehindAnOvertakenOneIsRefusedUntilThatIsStored() {
    TestMessage message = TestMessage.of(topic, "order-1", "plain");
    SendAttempt pipelined = createScopedAttempt(100, 1, 10_600, Tracking.PIPELINED);
    node.sendAttempt(message, createScopedAttempt(100, 2, 10_500, Tracking.TRACKED));
    node.sendAttempt(message, createScopedAttempt(100, 1, 10_000, Tracking.TRACKED));
    restartFromCheckpoint();

    assertThat(listErrorCodes(node.sendAttempt(message, pipelined)))
        .containsExactly(ErrorCode.ATTEMPT_OVERTAKEN);
    assertThat(
            node.sendAttempts(
                    Collections.nCopies(4, message),
                    List.of(
                        createScopedAttempt(200, 1, 10_550, Tracking.PIPELINED),
                        createScopedAttempt(100, 2, 10_550, Tracking.PIPELINED),
                        createScopedAttempt(100, 1, 10_000, Tracking.VERIFIED),
                        pipelined))
                .rejections())
        .as("another scope, another connection, the verified attempt and its successor")
        .isEmpty();
  }

  @Test
  void halfMessageIsRolledBackOnlyIfItIsNeverAcknowledged() {
    long abandonedId = prepareAttempt(10, false, Tracking.TRACKED).firstRecordPosition();
    long retryId = prepareAttempt(20, false, Tracking.TRACKED).firstRecordPosition();
    node.reportAttempts(ACKNOWLEDGING, retryId);
    restartFromCheckpoint();
    fixture.advanceMs(4000);

    assertThat(node.reportAttempts(ACKNOWLEDGING, abandonedId, retryId))
        .containsExactly(ErrorCode.ATTEMPT_WITHDRAWN, ErrorCode.NONE);
    assertThat(List.of(abandonedId, retryId))
        .map(fixture.newProducer("shop")::commit)
        .containsExactly(ErrorCode.TRANSACTION_CONFLICT, ErrorCode.NONE);
    assertThat(fixture.readBodies("orders")).containsExactly("half");
  }

  /** A new leader checks old transactions at once. */
  @Test
  void halfMessageIsCheckedOnlyAfterItsAcknowledgement() {
    long transactionId = prepareAttempt(10, false, Tracking.TRACKED).firstRecordPosition();
    fixture.publishCheckpoint();
    fixture.setLeader(false);
    fixture.advanceMs(10_000);
    fixture.restart();
    fixture.setLeader(true);
    RecordingConnection checker = new RecordingConnection();
    fixture.executeRequest(
        checker, FrameType.GRANT_CHECK_CREDITS, new GrantCheckCreditsRequest("shop", 1));
    fixture.advanceMs(500);
    assertThat(checker.takePushes(FrameType.CHECK_TRANSACTIONS)).isEmpty();

    node.reportAttempts(ACKNOWLEDGING, transactionId);
    fixture.advanceMs(4000);

    assertThat(checker.takePushes(FrameType.CHECK_TRANSACTIONS)).hasSize(1);
  }

  @Test
  void restoreMakesEveryAttemptPossiblyAcknowledged() {
    long timerId = storeTimer(identify(1, 1));
    long transactionId = prepareAttempt(10, false, Tracking.TRACKED).firstRecordPosition();
    fixture.setLeader(false);
    fixture.log.setRestoreGeneration(1);
    fixture.setLeader(true);
    fixture.runUntilIdle();
    fixture.getBroker().getQueues().getConfirmation().proposeConfirmation();
    fixture.advanceMs(4000);

    assertThat(fixture.getBroker().getTransactions().isOpen(fixture.toPosition(transactionId)))
        .isTrue();
    assertThat(recallAttempt(identify(1, 2)).timers())
        .containsExactly(describeTimer(timerId, true));
  }

  @Test
  void callsWithOneAssignableIdNeverShareATransaction() {
    prepareAttempt(10, false, Tracking.TRACKED);

    assertThat(prepareAttempt(20, false, Tracking.TRACKED).rejections()).isEmpty();
    assertThat(listErrorCodes(prepareAttempt(20, false, Tracking.TRACKED)))
        .containsExactly(ErrorCode.ATTEMPT_OVERTAKEN);
    assertThat(prepareAttempt(20, false, Tracking.VERIFIED).rejections()).isEmpty();
    assertThat(fixture.getBroker().getTransactions().getOpenCount()).isEqualTo(3);
  }

  /** The retry's node has yet to learn of the group's new format version. */
  @Test
  void halfMessageThatAnUntrackedRetrySharesDoesNotExpire() {
    long transactionId = prepareAttempt(10, true, Tracking.TRACKED).firstRecordPosition();

    assertThat(listErrorCodes(prepareAttempt(20, true, Tracking.NONE)))
        .containsExactly(ErrorCode.ALREADY_STORED);
    fixture.advanceMs(4000);

    assertThat(fixture.newProducer("shop").commit(transactionId)).isEqualTo(ErrorCode.NONE);
  }

  @Test
  void lateAttemptDoesNotRollBackTheTransactionThatALaterOneShares() {
    long transactionId = prepareAttempt(10, true, Tracking.NONE).firstRecordPosition();
    assertThat(listErrorCodes(prepareAttempt(30, true, Tracking.NONE)))
        .containsExactly(ErrorCode.ALREADY_STORED);
    fixture.advanceMs(SendAttempt.MAX_SHARED_TRANSACTION_AGE_MS + 1);

    assertThat(listErrorCodes(prepareAttempt(20, true, Tracking.TRACKED)))
        .containsExactly(ErrorCode.ALREADY_STORED);

    assertThat(fixture.newProducer("shop").commit(transactionId)).isEqualTo(ErrorCode.NONE);
  }

  private void restartFromCheckpoint() {
    fixture.publishCheckpoint();
    fixture.restart();
  }

  private static AttemptIdentity identify(long callNumber, int requestId) {
    return new AttemptIdentity(new UUID(0, callNumber), SENDER_ID, requestId);
  }

  private static SendAttempt createTimerAttempt(
      AttemptIdentity identity, long attemptBornAtMs, Tracking tracking) {
    return new SendAttempt(null, attemptBornAtMs, null, false, tracking, identity);
  }

  private static SendAttempt createScopedAttempt(
      long scopeId, int connectionId, long attemptBornAtMs, Tracking tracking) {
    return new SendAttempt(
        null,
        attemptBornAtMs,
        new Timing(SENDER_ID, connectionId, 0, 2500, scopeId),
        false,
        tracking,
        null);
  }

  private long storeTimer(AttemptIdentity identity) {
    return node.sendAttempt(timer, createTimerAttempt(identity, bornAtMs, Tracking.TRACKED))
        .firstRecordPosition();
  }

  /** Returns the record ids of a batch of distinct calls. */
  private long[] storeOtherTimers(long senderId) {
    List<SendAttempt> attempts =
        Stream.generate(() -> new AttemptIdentity(new UUID(0, ++lastCallNumber), senderId, 0))
            .map(identity -> createTimerAttempt(identity, bornAtMs, Tracking.TRACKED))
            .limit(BATCH_SIZE)
            .toList();
    ProduceResponse response = node.sendAttempts(Collections.nCopies(BATCH_SIZE, timer), attempts);
    assertThat(response.rejections()).isEmpty();
    long recordSize = (long) MessageRecord.HEADER_SIZE + "order-1".length() + "timer".length();
    return LongStream.range(0, BATCH_SIZE)
        .map(index -> response.firstRecordPosition() + index * recordSize)
        .toArray();
  }

  private ProduceResponse prepareAttempt(
      long attemptBornAtMs, boolean hasGeneratedId, Tracking tracking) {
    return node.sendAttempt(
        half, new SendAttempt(CALL_ID, attemptBornAtMs, null, hasGeneratedId, tracking, null));
  }

  private AttemptRecall createRecall(AttemptIdentity identity) {
    return new AttemptRecall(
        "orders",
        Long.MAX_VALUE,
        timer.deliverAtMs(),
        new AcknowledgedAttempt(identity, bornAtMs, bornAtMs, KeyHash.NO_KEY));
  }

  private RecallResult recallAttempt(AttemptIdentity identity) {
    return node.recallAttempts(List.of(createRecall(identity))).getFirst();
  }

  private RelatedTimer describeTimer(long recordId, boolean mayBeAcknowledged) {
    return new RelatedTimer(0, recordId, timer.deliverAtMs(), mayBeAcknowledged);
  }

  private static List<ErrorCode> listErrorCodes(ProduceResponse response) {
    return response.rejections().stream().map(ProduceResponse.Rejection::errorCode).toList();
  }
}
