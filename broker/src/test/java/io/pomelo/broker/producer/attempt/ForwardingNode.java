package io.pomelo.broker.producer.attempt;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.producer.AttemptRecall;
import io.pomelo.protocol.producer.AttemptReport;
import io.pomelo.protocol.producer.LeaderTime;
import io.pomelo.protocol.producer.ProduceBatch;
import io.pomelo.protocol.producer.ProduceResponse;
import io.pomelo.protocol.producer.RecallResult;
import io.pomelo.protocol.producer.SendAttempt;
import java.util.Arrays;
import java.util.List;

/** Makes the requests of a node that forwards a RocketMQ client's sends. */
final class ForwardingNode {
  private final BrokerFixture fixture;
  private final RecordingConnection connection = new RecordingConnection();

  ForwardingNode(BrokerFixture fixture) {
    this.fixture = fixture;
  }

  ProduceResponse sendAttempt(TestMessage message, SendAttempt attempt) {
    return sendAttempts(List.of(message), List.of(attempt));
  }

  /** Uses a new session, as attempts that pass through different nodes do. */
  ProduceResponse sendAttempts(List<TestMessage> messages, List<SendAttempt> attempts) {
    TestProducer producer = fixture.newProducer(messages.getFirst().flags() == 0 ? "" : "shop");
    LeaderTime now =
        fixture
            .executeRequest(producer.connection, FrameType.READ_CLOCK, Encodable.EMPTY)
            .decodeBody(LeaderTime::decode);
    ByteBuf batch = Unpooled.buffer();
    producer.encodeBatch(0, 1, 0, messages.toArray(TestMessage[]::new)).encode(batch);
    return fixture
        .executeRequest(
            producer.connection,
            FrameType.PRODUCE_ATTEMPTS,
            target -> {
              new LeaderTime(now.clockId(), now.nanos() + 1_000_000_000).encode(target);
              SendAttempt.writeTrailer(target.writeBytes(batch), attempts);
              ProduceBatch.validateFrame(FrameType.PRODUCE_ATTEMPTS, target);
            })
        .decodeBody(ProduceResponse::decode);
  }

  List<ErrorCode> reportAttempts(AttemptReport.Kind kind, long... recordIds) {
    List<AttemptReport> reports =
        Arrays.stream(recordIds).mapToObj(id -> new AttemptReport(kind, id)).toList();
    return fixture
        .executeRequest(
            connection, FrameType.REPORT_ATTEMPTS, target -> Wire.writeList(target, reports))
        .decodeBody(body -> Wire.readList(body, Wire::readErrorCode));
  }

  List<RecallResult> recallAttempts(List<AttemptRecall> recalls) {
    return fixture
        .executeRequest(
            connection, FrameType.RECALL_ATTEMPTS, target -> Wire.writeList(target, recalls))
        .decodeBody(body -> Wire.readList(body, RecallResult::decode));
  }
}
