package io.pomelo.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.broker.consumer.TestMember;
import io.pomelo.broker.consumer.TestStream;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.nio.charset.StandardCharsets;

/**
 * A client with a session, an open transaction, a timer and a stream, which fuzzing must not
 * disturb.
 */
final class WellBehavedClient {
  private static final String NAME = "unfuzzed";
  private static final int TIMER_DELAY_MS = 500;

  private final TopicMetadata topic;
  private final TestProducer producer;
  private final TestMember member;
  private final long transactionPosition;
  private final long timerPosition;
  private TestStream stream;

  WellBehavedClient(FuzzedNode node) {
    topic = node.createTopic(NAME, 1);
    producer = node.broker.newProducer(NAME);
    member = TestMember.joinGroup(node.broker, NAME, 1, topic);
    transactionPosition = producer.prepare(createMessage("created"));
    producer.send(createMessage("paid"));
    timerPosition =
        producer.send(
            createMessage("timer")
                .withDeliverAtMs(node.broker.clock.getWallTimeMs() + TIMER_DELAY_MS));
    reopenStream();
  }

  /** The protocol has no authorization, so a request may change whatever it names. */
  boolean isNamedBy(FrameType type, ByteBuf body) {
    return switch (type) {
      case OPEN_SESSION, CLOSE_SESSION -> containsId(body, producer.getSessionId());
      case PRODUCE, PRODUCE_BEFORE, PRODUCE_ATTEMPTS ->
          containsId(body, producer.getSessionId()) || containsName(body);
      case DECIDE_TRANSACTIONS -> containsId(body, transactionPosition);
      case CANCEL_TIMERS -> containsId(body, timerPosition);
      case COMMIT_PROGRESS, BEGIN_LEAVE, UPDATE_KEY_LEASES, LEAVE_GROUP, OPEN_STREAM ->
          containsId(body, member.getMembershipId());
      default -> containsName(body);
    };
  }

  void sendHeartbeat() {
    member.sendHeartbeat();
  }

  void reopenStream() {
    stream = member.openStream(TestStream.UNLIMITED_CREDIT);
  }

  /** Requires that the timer is due. */
  void assertUnaffected() {
    assertThat(producer.commit(transactionPosition)).isEqualTo(ErrorCode.NONE);
    producer.send(createMessage("shipped"));
    assertThat(
            stream.takeBodies().stream()
                .filter(body -> body.startsWith(NAME))
                .map(body -> body.substring(NAME.length())))
        .containsExactly("timer", "created", "paid", "shipped");
    assertThat(member.commitProgress(member.getQueueIds().getFirst(), 4)).isEmpty();
  }

  private TestMessage createMessage(String event) {
    return TestMessage.of(topic, NAME, NAME + event);
  }

  private static boolean containsId(ByteBuf body, long id) {
    return ByteBufUtil.indexOf(Unpooled.copyLong(id), body) >= 0;
  }

  private static boolean containsName(ByteBuf body) {
    return body.toString(StandardCharsets.ISO_8859_1).contains(NAME);
  }
}
