package io.pomelo.broker;

import static io.pomelo.broker.consumer.TestMember.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.broker.consumer.TestMember;
import io.pomelo.broker.core.Dispatcher;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.consumer.CommitProgressRequest;
import io.pomelo.protocol.consumer.LeaveGroupRequest;
import io.pomelo.protocol.consumer.QueueCommit;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.consumer.StartPosition;
import io.pomelo.protocol.consumer.TopicSubscription;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.producer.CloseSessionRequest;
import io.pomelo.protocol.producer.ProduceResponse;
import io.pomelo.protocol.transaction.GrantCheckCreditsRequest;
import io.pomelo.raft.machine.Proposer;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Well-formed requests whose size or repetition would exhaust the memory or time of a replica. */
class RequestLimitsTest {
  @AutoClose private final BrokerFixture fixture = new BrokerFixture();
  private final TopicMetadata orders = fixture.createTopic("orders", 1);
  private final RecordingConnection connection = new RecordingConnection();

  @Test
  void requestThatFitsAFrameButNoLogEntryIsRefused() {
    int commitSize = 5;
    long endPosition = fixture.log.getEndPosition();

    assertThat(
            executeRequest(
                FrameType.COMMIT_PROGRESS,
                createCommits((Limits.MAX_FRAME_BYTES - 32) / commitSize)))
        .isEqualTo(ErrorCode.LIMIT_EXCEEDED);
    assertThat(fixture.log.getEndPosition()).isEqualTo(endPosition);
  }

  @Test
  void controlRequestsAreRefusedWhileTheLogIsFarBehind() {
    ByteBuf body = Unpooled.buffer();
    createCommits(2_000_000).encode(body);
    List<Request> requests =
        IntStream.range(0, 16)
            .mapToObj(
                _ ->
                    fixture.sendRequest(
                        connection,
                        FrameType.COMMIT_PROGRESS,
                        target -> target.writeBytes(body.slice())))
            .toList();

    assertThat(
            connection.takeResponse(requests.getLast()).map(RecordingConnection.Frame::errorCode))
        .contains(ErrorCode.OVERLOADED);
    fixture.runUntilIdle();
    assertThat(executeRequest(FrameType.LEAVE_GROUP, new LeaveGroupRequest(1)))
        .isEqualTo(ErrorCode.NONE);
  }

  @Test
  void queueIsMergedOncePerCommitRequest() {
    TestMember member = TestMember.joinGroup(fixture, "stock", 1, orders);
    QueueCommit commit =
        new QueueCommit(0, member.getAssignment(0).epoch(), new QueueProgress(0, List.of()), false);

    assertThat(member.sendCommits(List.of(commit, commit, commit))).containsExactly(0, 0);
  }

  @Test
  void sessionThatNeverAcknowledgesItsRejectionsExpiresAlone() {
    TestProducer bystander = fixture.newProducer("");
    TestProducer offender = fixture.newProducer("");
    assertThat(bystander.sendBatch(createUnroutableMessages(0, 10)).rejections()).hasSize(10);
    offender.executeBatch(offender.encodeBatch(0, 1, 0, createUnroutableMessages(0, 100_000)));
    fixture.publishCheckpoint();
    fixture.restart();

    assertThat(
            offender
                .executeBatch(
                    offender.encodeBatch(0, 2, 0, createUnroutableMessages(100_000, 140_000)))
                .decodeBody(ProduceResponse::decode)
                .rejections())
        .hasSize(40_000);

    assertThat(
            offender
                .executeBatch(offender.encodeBatch(0, 3, 0, TestMessage.of(orders, "a", "refused")))
                .errorCode())
        .isEqualTo(ErrorCode.SESSION_EXPIRED);
    bystander.send(TestMessage.of(orders, "a", "stored"));
    assertThat(fixture.readBodies("orders")).containsExactly("stored");
  }

  @Test
  void sessionKeepsWorkingAfterClosedOnesAreDroppedFromItsConnection() {
    TestProducer longLived = fixture.newProducer("");
    TestMessage message = TestMessage.of(orders, "a", "body");
    for (int sequence = 1; sequence <= 3000; sequence++) {
      TestProducer shortLived = fixture.newProducer("");
      executeRequest(FrameType.PRODUCE, shortLived.encodeBatch(0, 1, 0, message));
      executeRequest(FrameType.CLOSE_SESSION, new CloseSessionRequest(shortLived.getSessionId()));
      executeRequest(FrameType.PRODUCE, longLived.encodeBatch(0, sequence, sequence - 1, message));
    }

    assertThat(fixture.readBodies("orders")).hasSize(6000);
  }

  @Test
  void producerGroupsOfOneConnectionAreLimited() {
    for (int i = 0; i < 1024; i++) {
      assertThat(grantCredits("group-" + i, 1)).isEqualTo(ErrorCode.NONE);
    }

    assertThat(grantCredits("another", 1)).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
    assertThat(grantCredits("group-0", 2)).isEqualTo(ErrorCode.NONE);
    assertThat(grantCredits("group-0", 0)).isEqualTo(ErrorCode.NONE);
    assertThat(grantCredits("another", 1)).isEqualTo(ErrorCode.NONE);
  }

  @Test
  void tagsOfAllSubscriptionsAreLimited() {
    TopicMetadata[] topics =
        IntStream.range(0, 64)
            .mapToObj(i -> fixture.createTopic("topic-" + i, 1))
            .toArray(TopicMetadata[]::new);
    List<String> tags =
        IntStream.range(0, TopicSubscription.MAX_TAG_COUNT).mapToObj(i -> "tag-" + i).toList();
    for (int i = 0; i < 64; i++) {
      joinGroup("group-" + i, tags, topics);
    }

    assertRefused(ErrorCode.LIMIT_EXCEEDED, () -> joinGroup("another", List.of("paid"), orders));
    assertThat(joinGroup("another", List.of(), orders).getQueueIds()).hasSize(1);
    joinGroup("group-0", tags, topics).leaveGroup();
    assertThat(joinGroup("group-0", tags, topics).getQueueIds()).hasSize(64);
  }

  @Test
  void longOverdueTimersCannotCreateBucketsWithoutBound() {
    TestProducer producer = fixture.newProducer("");
    TestMessage message = TestMessage.of(orders, "", "timer");

    ProduceResponse response =
        producer.sendBatch(
            LongStream.rangeClosed(1, 20_000)
                .mapToObj(second -> message.withDeliverAtMs(1000 * second))
                .toArray(TestMessage[]::new));
    producer.send(message.withDeliverAtMs(fixture.clock.getWallTimeMs()));
    fixture.advanceMs(5000);

    assertThat(response.rejections())
        .hasSize(20_000 - 16_384)
        .allMatch(rejection -> rejection.errorCode() == ErrorCode.LIMIT_EXCEEDED);
    assertThat(fixture.readBodies("orders")).hasSize(16_384 + 1);
  }

  @Test
  void indexErrorOfAHandlerIsNotReportedAsBadInput() {
    Dispatcher dispatcher = new Dispatcher(fixture.log, new Proposer(fixture.log));
    dispatcher.registerRequestHandler(
        FrameType.HEARTBEAT, ByteBuf::readInt, (_, index) -> Objects.checkIndex(index, 1));
    Request request = connection.newRequest(FrameType.HEARTBEAT);

    assertRefused(
        ErrorCode.MALFORMED_FRAME, () -> dispatcher.handleRequest(request, Unpooled.copyShort(7)));
    assertThatThrownBy(() -> dispatcher.handleRequest(request, Unpooled.copyInt(7)))
        .isInstanceOf(IndexOutOfBoundsException.class);
  }

  private static CommitProgressRequest createCommits(int count) {
    return new CommitProgressRequest(
        1,
        Collections.nCopies(count, new QueueCommit(0, 1, new QueueProgress(0, List.of()), false)));
  }

  private TestMessage[] createUnroutableMessages(int firstKey, int endKey) {
    return IntStream.range(firstKey, endKey)
        .mapToObj(key -> TestMessage.of(orders, "key-" + key, "").withQueueId(99))
        .toArray(TestMessage[]::new);
  }

  private TestMember joinGroup(String group, List<String> tags, TopicMetadata... topics) {
    return TestMember.joinGroup(
        fixture, TestMember.newJoinRequest(group, 1, StartPosition.EARLIEST, tags, topics));
  }

  private ErrorCode grantCredits(String producerGroup, int credits) {
    return executeRequest(
        FrameType.GRANT_CHECK_CREDITS, new GrantCheckCreditsRequest(producerGroup, credits));
  }

  private ErrorCode executeRequest(FrameType type, Encodable body) {
    return fixture.executeRequest(connection, type, body).errorCode();
  }
}
