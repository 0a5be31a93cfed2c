package io.pomelo.broker.consumer.delivery;

import static io.pomelo.broker.consumer.TestMember.assertRefused;
import static io.pomelo.broker.consumer.TestStream.UNLIMITED_CREDIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.broker.consumer.TestEntry;
import io.pomelo.broker.consumer.TestMember;
import io.pomelo.broker.consumer.TestStream;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.consumer.CloseStreamRequest;
import io.pomelo.protocol.consumer.FetchRequest;
import io.pomelo.protocol.consumer.OpenStreamRequest;
import io.pomelo.protocol.consumer.StreamQueue;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.TopicMetadata;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class StreamLifecycleTest {
  @AutoClose private final BrokerFixture fixture = new BrokerFixture();
  private final TopicMetadata orders = fixture.createTopic("orders", 1);
  private final TestProducer producer = fixture.newProducer("");
  private final TestMember member = TestMember.joinGroup(fixture, "stock", 1, orders);
  private final TestStream stream = member.openStream(UNLIMITED_CREDIT);

  @Test
  void idleStreamOnAFollowerGetsKeepAlives() {
    fixture.setLeader(false);
    for (int i = 0; i < 10; i++) {
      fixture.advanceMs(OpenStreamRequest.KEEP_ALIVE_INTERVAL_MS);
      assertThat(stream.connection.takePushes(FrameType.DELIVER))
          .map(frame -> frame.body().readableBytes())
          .containsExactly(Integer.BYTES);
    }
  }

  @Test
  void streamThatIsAheadOfTheReplicaStartsWhenItsAssignmentIsApplied() {
    producer.send(TestMessage.of(orders, "a", "created"));
    TestStream early = new TestStream(fixture, member.getMembershipId() + 1, UNLIMITED_CREDIT);
    early.addQueues(new StreamQueue(0, 2, 0));

    TestMember.joinGroup(fixture, "stock", 2, orders);
    assertThat(early.takeBodies()).isEmpty();
    member.leaveGroup();
    assertThat(early.takeBodies()).containsExactly("created");
    fixture.advanceMs(2 * UnappliedAssignments.TIMEOUT_MS);
    assertThat(early.takeCloseCodes()).isEmpty();
  }

  @Test
  void streamIsClosedIfItsMembershipOrAssignmentIsNeverApplied() {
    TestStream unknown = new TestStream(fixture, 99, UNLIMITED_CREDIT);
    stream.addQueues(new StreamQueue(0, 99, 0));

    fixture.advanceMs(UnappliedAssignments.TIMEOUT_MS);

    assertThat(unknown.takeCloseCodes()).containsExactly(ErrorCode.REPLICA_UNAVAILABLE);
    assertThat(stream.takeCloseCodes()).containsExactly(ErrorCode.REPLICA_UNAVAILABLE);
  }

  @Test
  void followerWithoutLeaderContactServesNothing() {
    fixture.setLeader(false);
    fixture.log.setLeaderContact(false);
    fixture.advanceMs(100);

    assertThat(stream.takeCloseCodes()).containsExactly(ErrorCode.REPLICA_UNAVAILABLE);
    assertRefused(ErrorCode.REPLICA_UNAVAILABLE, () -> member.openStream(1));
    assertRefused(
        ErrorCode.REPLICA_UNAVAILABLE,
        () -> TestEntry.fetchEntries(fixture, FetchRequest.withoutGroup(0, 0, 1)));
  }

  @Test
  void followerThatStopsApplyingClosesStreamsHoweverFewBytesItLacks() {
    fixture.setLeader(false);
    fixture.log.setApplyLagBytes(100);
    fixture.advanceMs(700);
    assertThat(stream.takeCloseCodes()).isEmpty();

    fixture.advanceMs(300);
    assertThat(stream.takeCloseCodes()).containsExactly(ErrorCode.REPLICA_UNAVAILABLE);
    assertRefused(ErrorCode.REPLICA_UNAVAILABLE, () -> member.openStream(1));

    fixture.log.setApplyLagBytes(0);
    fixture.advanceMs(100);
    assertThat(member.openStream(1).takeCloseCodes()).isEmpty();
  }

  @Test
  void followerThatIsCatchingUpKeepsItsStreamsAndAcceptsNoNewOne() {
    fixture.setLeader(false);
    fixture.log.setApplyLagBytes(50 << 20);
    fixture.advanceMs(400);

    assertRefused(ErrorCode.REPLICA_UNAVAILABLE, () -> member.openStream(1));
    assertThat(stream.takeCloseCodes()).isEmpty();
  }

  @Test
  void followerThatRegainsLeaderContactAcceptsNoStreamBeforeItHasCaughtUp() {
    fixture.setLeader(false);
    fixture.log.setLeaderContact(false);
    fixture.advanceMs(100);

    fixture.log.setLeaderContact(true);
    fixture.log.setApplyLagBytes(50 << 20);
    assertRefused(ErrorCode.REPLICA_UNAVAILABLE, () -> member.openStream(1));
    fixture.advanceMs(100);
    assertRefused(ErrorCode.REPLICA_UNAVAILABLE, () -> member.openStream(1));

    fixture.log.setApplyLagBytes(0);
    fixture.advanceMs(100);
    fixture.log.setApplyLagBytes(100);
    assertThat(member.openStream(1).takeCloseCodes()).isEmpty();
  }

  @Test
  void newStreamReplacesThePreviousOne() {
    TestStream replacement = member.openStream(UNLIMITED_CREDIT);
    producer.send(TestMessage.of(orders, "a", "created"));
    fixture.closeConnection(stream.connection);
    producer.send(TestMessage.of(orders, "a", "paid"));

    assertThat(stream.takeCloseCodes()).containsExactly(ErrorCode.STREAM_NOT_FOUND);
    assertThat(stream.takeBodies()).isEmpty();
    assertThat(replacement.takeBodies()).containsExactly("created", "paid");
  }

  @Test
  void closedStreamGetsNothingAndCannotBeUpdated() {
    stream.executeRequest(FrameType.CLOSE_STREAM, new CloseStreamRequest(TestStream.STREAM_ID));
    producer.send(TestMessage.of(orders, "a", "created"));
    fixture.advanceMs(1000);

    assertThat(stream.connection.takePushes(FrameType.DELIVER)).isEmpty();
    assertRefused(ErrorCode.STREAM_NOT_FOUND, () -> stream.addCredit(1));
  }

  @Test
  void streamIdInUseIsRefused() {
    assertRefused(
        ErrorCode.INVALID_ARGUMENT,
        () ->
            stream.executeRequest(
                FrameType.OPEN_STREAM, new OpenStreamRequest(TestStream.STREAM_ID, 99, 1)));
  }

  @Test
  void closingTheBrokerRedirectsItsStreams() {
    fixture.restart();

    assertThat(stream.takeCloseCodes()).containsExactly(ErrorCode.REPLICA_UNAVAILABLE);
  }
}
