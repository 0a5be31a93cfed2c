package io.pomelo.broker.producer.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.producer.ProduceResponse;
import io.pomelo.protocol.producer.SendAttempt;
import io.pomelo.protocol.producer.StoredAttempt;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.transaction.ListTransactionsRequest;
import io.pomelo.protocol.transaction.TransactionDescription;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Each attempt uses a session of its own, as one that passes through another node does. */
class SendAttemptTest {
  private static final UUID CALL_ID = new UUID(1, 2);

  private final BrokerFixture fixture = new BrokerFixture();
  private final TopicMetadata topic = fixture.createTopic("orders", 1);

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @Test
  void retryAfterARestartGetsTheFirstTimer() {
    long dueTimeMs = fixture.getWallTimeMs() + 1000;
    ProduceResponse first =
        sendAttempt(
            createMessage("timer").withDeliverAtMs(dueTimeMs), new SendAttempt(CALL_ID, 1, null));
    fixture.publishCheckpoint();
    fixture.restart();
    ProduceResponse retry =
        sendAttempt(
            createMessage("timer").withDeliverAtMs(dueTimeMs + 5),
            new SendAttempt(CALL_ID, 6, null));
    fixture.advanceMs(3000);

    assertThat(fixture.readBodies("orders")).containsExactly("timer");
    assertThat(StoredAttempt.fromRejection(retry.rejections().getFirst()))
        .isEqualTo(new StoredAttempt(first.firstRecordPosition(), dueTimeMs));
  }

  @Test
  void attemptsShareOneTransaction() {
    long transactionId = prepareAttempt(10);
    assertThat(prepareAttempt(20)).isEqualTo(transactionId);
    fixture.newProducer("shop").commit(transactionId);

    assertThat(prepareAttempt(5)).isEqualTo(transactionId);
    assertThat(fixture.readBodies("orders")).containsExactly("half");
  }

  @Test
  void ageOfASharedTransactionCountsFromItsRetry() {
    long transactionId = prepareAttempt(10);
    fixture.advanceMs(3000);
    long retryTimeMs = fixture.getWallTimeMs();
    assertThat(prepareAttempt(3010)).isEqualTo(transactionId);

    List<TransactionDescription> open =
        fixture
            .executeRequest(
                new RecordingConnection(),
                FrameType.LIST_TRANSACTIONS,
                new ListTransactionsRequest(-1))
            .decodeBody(source -> Wire.readList(source, TransactionDescription::decode));
    assertThat(open.getFirst().preparedAtMs()).isGreaterThanOrEqualTo(retryTimeMs);
  }

  @Test
  void attemptOfAnEarlierBuildDecodes() {
    ByteBuf trailer =
        Unpooled.buffer().writeByte(1).writeBoolean(false).writeLong(7).writeBoolean(false);
    trailer.writeInt(trailer.readableBytes() + Integer.BYTES);

    assertThat(SendAttempt.readTrailer(trailer)).containsExactly(new SendAttempt(null, 7, null));
  }

  @Test
  void retryNeverJoinsATransactionThatACheckCanRollBack() {
    long rolledBackId = prepareAttempt(10);
    fixture.newProducer("shop").rollback(rolledBackId);
    long openId = prepareAttempt(20);
    fixture.advanceMs(6000);

    assertThat(List.of(rolledBackId, openId, prepareAttempt(6020))).doesNotHaveDuplicates();
  }

  @Test
  void lateRetryRollsBackItsFirstTransactionOnlyIfNoOtherCallCanHaveItsId() {
    long otherCallId = prepareAttempt(10);
    fixture.advanceMs(6000);
    long abandonedId = prepareAttempt(6010);
    fixture.advanceMs(6000);
    long retryId =
        sendAttempt(
                createMessage("half").withFlags(MessageRecord.FLAG_TRANSACTIONAL),
                new SendAttempt(CALL_ID, 12_010, null, true, SendAttempt.Tracking.NONE, null))
            .firstRecordPosition();

    assertThat(List.of(otherCallId, abandonedId, retryId))
        .map(fixture.newProducer("shop")::commit)
        .containsExactly(ErrorCode.NONE, ErrorCode.TRANSACTION_CONFLICT, ErrorCode.NONE);
    assertThat(fixture.readBodies("orders")).containsExactly("half", "half");
  }

  @Test
  void expiredAttemptIsNotStoredBehindALaterSend() {
    sendTimedAttempt("later", 2, Integer.MIN_VALUE, 13_000);
    fixture.publishCheckpoint();
    fixture.restart();
    sendTimedAttempt("concurrent", 3, Integer.MAX_VALUE, 12_000);
    sendTimedAttempt("expired", 1, Integer.MAX_VALUE - 1, 10_000);

    assertThat(fixture.readBodies("orders")).containsExactly("later", "concurrent");
  }

  @Test
  void clientCanSetItsClockBack() {
    sendTimedAttempt("first", 1, 0, 900_000);
    sendTimedAttempt("same connection", 1, 0, 600_000);
    sendTimedAttempt("next connection", 2, 0, 600_001);
    sendTimedAttempt("higher request id", 3, 1, 300_000);

    assertThat(fixture.readBodies("orders")).hasSize(4);
  }

  @Test
  void attemptIsNotStoredBehindALaterSendOfItsOrderScope() {
    sendScopedAttempt("later", 2, 9, 10_500, 1);
    fixture.publishCheckpoint();
    fixture.restart();
    sendScopedAttempt("overtaken", 1, 8, 10_000, 1);
    sendScopedAttempt("other scope", 1, 8, 10_000, 2);
    sendScopedAttempt("same connection", 2, 8, 10_000, 1);
    sendScopedAttempt("concurrent", 1, 8, 10_450, 1);

    assertThat(fixture.readBodies("orders"))
        .containsExactly("later", "other scope", "same connection", "concurrent");
  }

  @Test
  void restoredTableEvictsTheSameCalls() {
    StoredCalls calls = new StoredCalls();
    StoredCalls.Entry entry = new StoredCalls.Entry(1, 2, 3, 4, 5);
    for (int i = 0; i < StoredCalls.MAX_CALLS + 5; i++) {
      calls.addCall(new UUID(i, i), entry);
    }
    ByteBuf state = Unpooled.buffer();
    calls.captureState().encode(state);
    calls.captureRoutingKeys().encode(state);
    StoredCalls restored = new StoredCalls();
    restored.restoreState(state);
    restored.restoreRoutingKeys(state);

    for (StoredCalls table : List.of(calls, restored)) {
      table.addCall(new UUID(-1, 0), entry);
      assertThat(table.findCall(new UUID(-1, 0))).isEqualTo(entry);
      assertThat(table.findCall(new UUID(5, 5))).isNull();
      assertThat(table.findCall(new UUID(6, 6))).isEqualTo(entry);
      assertThat(table.findCall(new UUID(6, 7))).isNull();
    }
  }

  private TestMessage createMessage(String body) {
    return TestMessage.of(topic, "order-1", body);
  }

  private void sendTimedAttempt(String body, int connectionId, int requestId, long bornAtMs) {
    sendAttempt(
        createMessage(body),
        new SendAttempt(null, bornAtMs, new SendAttempt.Timing(7, connectionId, requestId, 2500)));
  }

  private void sendScopedAttempt(
      String body, int connectionId, int requestId, long bornAtMs, long orderScopeId) {
    sendAttempt(
        createMessage(body),
        new SendAttempt(
            null,
            bornAtMs,
            new SendAttempt.Timing(7, connectionId, requestId, 2500, orderScopeId)));
  }

  private long prepareAttempt(long bornAtMs) {
    ProduceResponse response =
        sendAttempt(
            createMessage("half").withFlags(MessageRecord.FLAG_TRANSACTIONAL),
            new SendAttempt(CALL_ID, bornAtMs, null));
    return response.rejections().isEmpty()
        ? response.firstRecordPosition()
        : StoredAttempt.fromRejection(response.rejections().getFirst()).recordId();
  }

  private ProduceResponse sendAttempt(TestMessage message, SendAttempt attempt) {
    return new ForwardingNode(fixture).sendAttempt(message, attempt);
  }
}
