package io.pomelo.broker.consumer;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.consumer.CloseStreamRequest;
import io.pomelo.protocol.consumer.CommitProgressRequest;
import io.pomelo.protocol.consumer.DescribeQueuesRequest;
import io.pomelo.protocol.consumer.FetchRequest;
import io.pomelo.protocol.consumer.HeartbeatRequest;
import io.pomelo.protocol.consumer.JoinGroupRequest;
import io.pomelo.protocol.consumer.LeaveGroupRequest;
import io.pomelo.protocol.consumer.OffsetRange;
import io.pomelo.protocol.consumer.OpenStreamRequest;
import io.pomelo.protocol.consumer.QueueCommit;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.consumer.StartPosition;
import io.pomelo.protocol.consumer.StreamQueue;
import io.pomelo.protocol.consumer.TopicSubscription;
import io.pomelo.protocol.consumer.UpdateStreamRequest;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MalformedRequestTest {
  private static final Map<FrameType, Encodable> VALID_REQUESTS =
      new EnumMap<>(
          Map.of(
              FrameType.JOIN_GROUP,
                  new JoinGroupRequest(
                      "stock",
                      1,
                      0,
                      StartPosition.EARLIEST,
                      List.of(
                          new TopicSubscription(0, List.of()),
                          new TopicSubscription(1, List.of("paid")))),
              FrameType.HEARTBEAT, new HeartbeatRequest(1, 0),
              FrameType.COMMIT_PROGRESS,
                  new CommitProgressRequest(
                      1,
                      List.of(
                          new QueueCommit(
                              0, 1, new QueueProgress(0, List.of(new OffsetRange(1, 2))), true))),
              FrameType.LEAVE_GROUP, new LeaveGroupRequest(2),
              FrameType.OPEN_STREAM, new OpenStreamRequest(1, 1, 1000),
              FrameType.UPDATE_STREAM,
                  new UpdateStreamRequest(1, 1000, List.of(0), List.of(new StreamQueue(0, 1, 0))),
              FrameType.CLOSE_STREAM, new CloseStreamRequest(2),
              FrameType.FETCH, new FetchRequest(1, 1, 0, 0, Long.MAX_VALUE, 0, 1000),
              FrameType.DESCRIBE_QUEUES, new DescribeQueuesRequest(0, 0, "stock")));

  @AutoClose private final BrokerFixture fixture = new BrokerFixture();
  private final TopicMetadata orders = fixture.createTopic("orders", 1);
  private final RecordingConnection connection = new RecordingConnection();

  @Test
  void truncatedRequestIsRefusedWithoutALogWrite() {
    long endPosition = fixture.log.getEndPosition();

    VALID_REQUESTS.forEach(
        (type, request) -> {
          byte[] body = encodeRequest(request);
          for (int length = 0; length < body.length; length++) {
            assertThat(executeRequest(type, Arrays.copyOf(body, length)))
                .as("%s of %d bytes", type, length)
                .isEqualTo(ErrorCode.MALFORMED_FRAME);
          }
        });

    assertThat(fixture.log.getEndPosition()).isEqualTo(endPosition);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void mutatedRequestsLeaveTheLogReplayableAndOtherGroupsUnaffected(long seed) {
    fixture.createTopic("payments", 3);
    fixture
        .newProducer("")
        .send(TestMessage.of(orders, "a", "created"), TestMessage.of(orders, "a", "paid"));
    VALID_REQUESTS.forEach(
        (type, request) ->
            assertThat(executeRequest(type, encodeRequest(request))).isEqualTo(ErrorCode.NONE));
    Random random = new Random(seed);

    for (int round = 0; round < 1000; round++) {
      VALID_REQUESTS.forEach(
          (type, request) -> {
            byte[] body = encodeRequest(request);
            int index = random.nextInt(body.length);
            Arrays.fill(
                body,
                index,
                Math.min(body.length, index + random.nextInt(4)),
                (byte) random.nextInt());
            executeRequest(type, body);
          });
    }
    fixture.restart();
    fixture.publishCheckpoint();
    fixture.restart();

    assertThat(TestMember.joinGroup(fixture, "billing", 1, orders).openStream(1000).takeBodies())
        .containsExactly("created", "paid");
  }

  private ErrorCode executeRequest(FrameType type, byte[] body) {
    return fixture.executeRequest(connection, type, target -> target.writeBytes(body)).errorCode();
  }

  private static byte[] encodeRequest(Encodable request) {
    ByteBuf body = Unpooled.buffer();
    request.encode(body);
    return ByteBufUtil.getBytes(body);
  }
}
