package io.pomelo.broker.consumer.delivery;

import static io.pomelo.broker.consumer.TestStream.UNLIMITED_CREDIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.broker.consumer.TestMember;
import io.pomelo.broker.consumer.TestStream;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.consumer.FetchRequest;
import io.pomelo.protocol.consumer.OpenStreamRequest;
import io.pomelo.protocol.consumer.StreamQueue;
import io.pomelo.protocol.consumer.UpdateStreamRequest;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Checks which causes of a stream's lag count as the replica's backlog. */
class DeliveryBacklogTest {
  @AutoClose private final BrokerFixture fixture = new BrokerFixture();
  private final TopicMetadata orders = fixture.createTopic("orders", 1);
  private final TestProducer producer = fixture.newProducer("");

  @Test
  void stalledDiskOfTheBrokerCountsUntilTheMessagesAreSent() {
    sendMessages(1);
    stallColdReads();
    TestStream stream = openStream("stock", UNLIMITED_CREDIT);

    sendMessages(50);
    assertThat(getDelayMs()).isBetween(450L, 510L);

    fixture.executors.coldRead.setPaused(false);
    fixture.advanceMs(20);
    assertThat(stream.takeBodies()).hasSize(51);
    assertThat(getDelayMs()).isZero();
  }

  @Test
  void replayOfOldMessagesDoesNotCount() {
    sendMessages(1);
    fixture.advanceMs(6000);
    stallColdReads();
    openStream("stock", UNLIMITED_CREDIT);

    sendMessages(50);

    assertThat(getDelayMs()).isZero();
  }

  @Test
  void consumerWithoutCreditDoesNotCount() {
    TestStream stream = openStream("stock", 1);

    for (int i = 0; i < 100; i++) {
      sendMessages(3);
      stream.addCredit(1000);
      assertThat(getDelayMs()).isLessThanOrEqualTo(10);
    }
  }

  @Test
  void adapterWithoutCreditCounts() {
    RecordingConnection adapter = new RecordingConnection();
    fixture.executeRequest(
        adapter, FrameType.OPEN_STREAM, new OpenStreamRequest(1, FetchRequest.NO_MEMBERSHIP, 1));
    int queueId = orders.listQueues(BrokerFixture.GROUP_ID).getFirst().queueId();
    fixture.sendRequest(
        adapter,
        FrameType.UPDATE_STREAM,
        new UpdateStreamRequest(1, 0, List.of(), List.of(new StreamQueue(queueId, 0, 0))));

    sendMessages(50);

    assertThat(getDelayMs()).isBetween(450L, 510L);
  }

  @Test
  void reportedPullDelayCountsUntilTheReportsStop() {
    fixture.executeRequest(
        new RecordingConnection(),
        FrameType.REPORT_PULL_DELAY,
        body -> Wire.writeVarInt(body, 400));
    fixture.advanceMs(500);
    assertThat(getDelayMs()).isEqualTo(400);

    fixture.advanceMs(600);
    assertThat(getDelayMs()).isZero();
  }

  @Test
  void stoppedClientsDoNotCount() {
    openStream("stock", UNLIMITED_CREDIT).connection.setWritable(false);
    openStream("audit", UNLIMITED_CREDIT).connection.setWritable(false);

    sendMessages(50);

    assertThat(getDelayMs()).isZero();
  }

  @Test
  void slowConnectionOfOneGroupDoesNotCount() {
    drainSlowly(/* isLeader= */ false, "stock");

    assertThat(getDelayMs()).isZero();
  }

  @Test
  void slowConnectionsOfAllGroupsDoNotCountOnTheLeader() {
    drainSlowly(/* isLeader= */ true, "stock", "audit");

    assertThat(getDelayMs()).isZero();
  }

  @Test
  void slowConnectionsOfAllGroupsCountOnAFollower() {
    drainSlowly(/* isLeader= */ false, "stock", "audit");

    assertThat(getDelayMs()).isGreaterThan(150);
  }

  @Test
  void followerClosesTheOnlyStreamThatFallsBehindOnAFullConnection() {
    TestStream slow = openStream("stock", UNLIMITED_CREDIT);
    TestStream fast = openStream("audit", UNLIMITED_CREDIT);

    growLogPastConnection(slow, /* isLeader= */ false, /* drainIntervalMs= */ 160);

    assertThat(slow.takeCloseCodes()).containsExactly(ErrorCode.REPLICA_UNAVAILABLE);
    assertThat(fast.takeCloseCodes()).isEmpty();
  }

  @Test
  void followerClosesAStreamWhoseConnectionDrainsInLargeSteps() {
    TestStream slow = openStream("stock", UNLIMITED_CREDIT);

    growLogPastConnection(slow, /* isLeader= */ false, /* drainIntervalMs= */ 800);

    assertThat(slow.takeCloseCodes()).containsExactly(ErrorCode.REPLICA_UNAVAILABLE);
  }

  @Test
  void followerKeepsTheStreamsOfAStoppedClientAndOfASlowHandler() {
    TestStream stopped = openStream("stock", UNLIMITED_CREDIT);
    TestStream withoutCredit = openStream("audit", 1);

    growLogPastConnection(stopped, /* isLeader= */ false, /* drainIntervalMs= */ 10_000);
    withoutCredit.addCredit(100_000);
    fixture.advanceMs(20);

    assertThat(stopped.takeCloseCodes()).isEmpty();
    assertThat(withoutCredit.takeCloseCodes()).isEmpty();
  }

  @Test
  void leaderKeepsAStreamThatFallsBehindOnAFullConnection() {
    TestStream slow = openStream("stock", UNLIMITED_CREDIT);

    growLogPastConnection(slow, /* isLeader= */ true, /* drainIntervalMs= */ 160);

    assertThat(slow.takeCloseCodes()).isEmpty();
  }

  /** Appends 5 MB/s for 2 s, while the connection accepts one turn in each interval. */
  private void growLogPastConnection(TestStream stream, boolean isLeader, int drainIntervalMs) {
    for (int elapsedMs = 0; elapsedMs < 2000; elapsedMs += 20) {
      stream.connection.acceptFrames(elapsedMs % drainIntervalMs == 0 ? 1 : 0);
      // The fixture's log grows only through its own proposals.
      fixture.setLeader(true);
      producer.send(TestMessage.of(orders, "k", "x".repeat(100_000)));
      fixture.setLeader(isLeader);
      fixture.advanceMs(20);
      assertThat(getDelayMs()).as("delay that throttles sends").isLessThanOrEqualTo(20);
    }
  }

  /** Lets each connection accept one turn of its stream every 50 ms. */
  private void drainSlowly(boolean isLeader, String... groups) {
    List<TestStream> streams =
        Stream.of(groups).map(group -> openStream(group, UNLIMITED_CREDIT)).toList();
    streams.forEach(stream -> stream.connection.setWritable(false));
    for (int i = 0; i < 30; i++) {
      producer.send(TestMessage.of(orders, "k", "x".repeat(100_000)));
    }
    fixture.setLeader(isLeader);
    for (int round = 0; round < 6; round++) {
      streams.forEach(stream -> stream.connection.acceptFrames(1));
      fixture.advanceMs(50);
    }
  }

  private void stallColdReads() {
    fixture.storage.evictCache();
    fixture.executors.coldRead.setPaused(true);
  }

  private TestStream openStream(String group, int creditBytes) {
    return TestMember.joinGroup(fixture, group, 1, orders).openStream(creditBytes);
  }

  private void sendMessages(int count) {
    for (int i = 0; i < count; i++) {
      producer.send(TestMessage.of(orders, "k", "x".repeat(1000)));
      fixture.advanceMs(10);
    }
  }

  private long getDelayMs() {
    return fixture.getBroker().getBacklogDelayMs();
  }
}
