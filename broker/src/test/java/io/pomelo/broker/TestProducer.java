package io.pomelo.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.producer.OpenSessionRequest;
import io.pomelo.protocol.producer.OpenSessionResponse;
import io.pomelo.protocol.producer.ProduceBatch;
import io.pomelo.protocol.producer.ProduceResponse;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.transaction.DecideTransactionsRequest;
import io.pomelo.protocol.transaction.DecideTransactionsResponse;
import java.util.List;
import java.util.stream.IntStream;

/** One producer session on its own connection to a broker. */
public final class TestProducer {
  public final RecordingConnection connection = new RecordingConnection();

  private final BrokerEndpoint fixture;
  private final long sessionId;
  private long requiredMetadataVersion;
  private long lastSequence;

  public TestProducer(BrokerEndpoint fixture, String producerGroup) {
    this.fixture = fixture;
    sessionId =
        fixture
            .executeRequest(
                connection,
                FrameType.OPEN_SESSION,
                new OpenSessionRequest(OpenSessionRequest.NEW_SESSION, 0, producerGroup))
            .decodeBody(OpenSessionResponse::decode)
            .sessionId();
  }

  public void setRequiredMetadataVersion(long version) {
    requiredMetadataVersion = version;
  }

  public long getSessionId() {
    return sessionId;
  }

  /** Sends the next batch, expects no rejection and returns its first record's position. */
  public long send(TestMessage... messages) {
    ProduceResponse response = sendBatch(messages);
    assertThat(response.rejections()).isEmpty();
    return response.firstRecordPosition();
  }

  /** Sends the next batch; a refusal of the whole batch is thrown and consumes no sequence. */
  public ProduceResponse sendBatch(TestMessage... messages) {
    ProduceResponse response =
        executeBatch(encodeBatch(0, lastSequence + 1, lastSequence, messages))
            .decodeBody(ProduceResponse::decode);
    lastSequence++;
    return response;
  }

  /** Sends one transaction and returns its position. */
  public long prepare(TestMessage... messages) {
    return send(
        IntStream.range(0, messages.length)
            .mapToObj(
                i ->
                    messages[i].withFlags(
                        MessageRecord.FLAG_TRANSACTIONAL
                            | (i < messages.length - 1
                                ? MessageRecord.FLAG_TRANSACTION_CONTINUES
                                : 0)))
            .toArray(TestMessage[]::new));
  }

  public ErrorCode commit(long position) {
    return decideTransaction(position, true);
  }

  public ErrorCode rollback(long position) {
    return decideTransaction(position, false);
  }

  public Encodable encodeBatch(
      int epoch, long sequence, long acknowledgedSequence, TestMessage... messages) {
    return target -> {
      new ProduceBatch(
              sessionId,
              epoch,
              sequence,
              acknowledgedSequence,
              requiredMetadataVersion,
              messages.length)
          .encode(target);
      for (TestMessage message : messages) {
        message.writeRecord(target, fixture.getWallTimeMs());
      }
      ProduceBatch.validate(target);
    };
  }

  public RecordingConnection.Frame executeBatch(Encodable batch) {
    return fixture.executeRequest(connection, FrameType.PRODUCE, batch);
  }

  private ErrorCode decideTransaction(long position, boolean commit) {
    return fixture
        .executeRequest(
            connection,
            FrameType.DECIDE_TRANSACTIONS,
            new DecideTransactionsRequest(
                List.of(new DecideTransactionsRequest.Decision(position, commit))))
        .decodeBody(DecideTransactionsResponse::decode)
        .results()
        .getFirst();
  }
}
