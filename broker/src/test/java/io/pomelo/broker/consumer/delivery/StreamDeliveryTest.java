package io.pomelo.broker.consumer.delivery;

import static io.pomelo.broker.consumer.TestStream.UNLIMITED_CREDIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.broker.consumer.TestEntry;
import io.pomelo.broker.consumer.TestMember;
import io.pomelo.broker.consumer.TestStream;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.consumer.DeliveryEntries;
import io.pomelo.protocol.consumer.FetchRequest;
import io.pomelo.protocol.consumer.StartPosition;
import io.pomelo.protocol.consumer.StreamQueue;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.record.MessageRecord;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class StreamDeliveryTest {
  /** Where the records are when a stream reads them. */
  enum Source {
    CACHE,
    DISK
  }

  @AutoClose private final BrokerFixture fixture = new BrokerFixture();
  private final TopicMetadata orders = fixture.createTopic("orders", 16);
  private final TestProducer producer = fixture.newProducer("");
  private final TestMember member = TestMember.joinGroup(fixture, "stock", 1, orders);

  @Test
  void newMessagesOfManyQueuesReachEachGroupInOneFrame() {
    List<TestStream> streams =
        List.of(
            member.openStream(UNLIMITED_CREDIT),
            TestMember.joinGroup(fixture, "audit", 1, orders).openStream(UNLIMITED_CREDIT));

    producer.send(newMessage(3, "a"), newMessage(9, "b"), newMessage(3, "c"));

    for (TestStream stream : streams) {
      List<RecordingConnection.Frame> frames = stream.connection.takePushes(FrameType.DELIVER);
      assertThat(frames).hasSize(1);
      assertThat(TestEntry.decodeEntries(frames.getFirst().body().skipBytes(Integer.BYTES)))
          .containsExactly(
              TestEntry.ofRecord(3, 0, "a"),
              TestEntry.ofRecord(9, 0, "b"),
              TestEntry.ofRecord(3, 1, "c"));
    }
  }

  @ParameterizedTest
  @EnumSource
  void entryCarriesThePositionThatTheProducerReceived(Source source) {
    long position = producer.send(newMessage(0, "created"));
    TestStream stream = openStream(member, source, 1);

    ByteBuf body = stream.connection.takePushes(FrameType.DELIVER).getFirst().body();
    DeliveryEntries entries = new DeliveryEntries(body.skipBytes(Integer.BYTES));
    assertThat(entries.readNext()).isTrue();
    assertThat(entries.getPosition()).isEqualTo(position);
  }

  @ParameterizedTest
  @EnumSource
  void deliveryStopsWhenCreditIsExhausted(Source source) {
    producer.send(newMessage(0, "1"), newMessage(0, "2"), newMessage(0, "3"), newMessage(0, "4"));
    int recordSize = MessageRecord.HEADER_SIZE + 2;
    TestStream stream = openStream(member, source, 1);
    assertThat(stream.takeBodies()).containsExactly("1");

    stream.addCredit(recordSize - 1);
    assertThat(stream.takeBodies()).isEmpty();
    stream.addCredit(2 * recordSize);
    assertThat(stream.takeBodies()).containsExactly("2", "3");
  }

  @ParameterizedTest
  @EnumSource
  void largestRecordIsDeliveredWithAnyPositiveCredit(Source source) {
    String body = "x".repeat(Limits.MAX_BODY_BYTES);
    producer.send(newMessage(0, "small"), newMessage(0, body));

    assertThat(openStream(member, source, 100).takeBodies())
        .map(String::length)
        .containsExactly(5, body.length());
  }

  @ParameterizedTest
  @EnumSource
  void onlyLargeRecordsWaitForDeliveryMemory(Source source) {
    TestStream stream = member.openStream(UNLIMITED_CREDIT);
    stream.connection.setDeliveryMemory(false);
    producer.send(newMessage(0, "small"));
    assertThat(stream.takeBodies()).containsExactly("small");
    stream.connection.setWritable(false);
    producer.send(newMessage(0, "x".repeat(100_000)), newMessage(0, "last"));
    if (source == Source.DISK) {
      fixture.storage.evictCache();
    }
    stream.connection.setWritable(true);
    fixture.advanceMs(100);
    assertThat(stream.takeBodies()).map(String::length).isEmpty();

    stream.connection.setDeliveryMemory(true);
    fixture.advanceMs(100);

    assertThat(stream.takeBodies()).map(String::length).containsExactly(100_000, 4);
  }

  @Test
  void smallRecordOnDiskNeedsNoDeliveryMemory() {
    producer.send(newMessage(0, "small"), newMessage(0, "x".repeat(100_000)));
    fixture.storage.evictCache();
    TestStream stream = new TestStream(fixture, member.getMembershipId(), UNLIMITED_CREDIT);

    stream.connection.setDeliveryMemory(false);
    stream.addQueues(new StreamQueue(0, member.getAssignment(0).epoch(), 0));
    fixture.advanceMs(100);

    assertThat(stream.takeBodies()).map(String::length).containsExactly(5);
  }

  @Test
  void backlogOnDiskIsDeliveredInLogOrder() {
    List<Integer> queueIds = List.of(2, 2, 0, 5, 2, 0, 0, 7, 5);
    queueIds.forEach(queueId -> sendBacklog(queueId, 1, 300_000));

    assertThat(openStream(member, Source.DISK, UNLIMITED_CREDIT).takeEntries())
        .map(TestEntry::queueId)
        .isEqualTo(queueIds);
  }

  @Test
  void firedTimerOnDiskDoesNotWaitForTheBacklogOfAnotherQueue() {
    sendBacklog(0, 20, 100_000);
    producer.send(
        newMessage(1, "x".repeat(100_000)).withDeliverAtMs(fixture.getWallTimeMs() + 1000));
    TestStream stream = openStream(member, Source.DISK, 1);
    fixture.advanceMs(1100);

    stream.addCredit(200_000);

    assertThat(stream.takeEntries()).map(TestEntry::queueId).contains(1).hasSizeLessThan(10);
  }

  @Test
  void cachedBacklogIsServedOldestFirstWhenCreditAdmitsOneRecordAtATime() {
    TestStream stream = openStream(member, Source.CACHE, 1);
    List<Integer> queueIds = List.of(2, 2, 2, 0, 2, 2, 1, 0, 2, 2, 1, 2);
    queueIds.forEach(queueId -> sendBacklog(queueId, 1, 100_000));

    for (int queueId : queueIds) {
      assertThat(stream.takeEntries()).map(TestEntry::queueId).containsExactly(queueId);
      stream.addCredit(100_000 + 60);
    }
  }

  @ParameterizedTest
  @EnumSource
  void filteredMessagesBecomeGaps(Source source) {
    TestMember filtered =
        TestMember.joinGroup(
            fixture,
            TestMember.newJoinRequest(
                "billing", 1, StartPosition.EARLIEST, List.of("paid", "refunded"), orders));
    for (String tag : List.of("", "created", "paid", "refunded", "shipped")) {
      producer.send(newMessage(0, tag).withTag(tag));
    }

    assertThat(openStream(filtered, source, UNLIMITED_CREDIT).takeEntries())
        .containsExactly(
            TestEntry.ofGap(0, 0, 2),
            TestEntry.ofRecord(0, 2, "paid"),
            TestEntry.ofRecord(0, 3, "refunded"),
            TestEntry.ofGap(0, 4, 5));
  }

  @ParameterizedTest
  @EnumSource
  void expiredMessagesBecomeAGap(Source source) {
    producer.send(newMessage(0, "old"), newMessage(0, "old"));
    fixture.getBroker().getQueues().expireMessages(new long[] {fixture.log.getEndPosition()});
    producer.send(newMessage(0, "new"));
    fixture.publishCheckpoint();

    assertThat(openStream(member, source, UNLIMITED_CREDIT).takeEntries())
        .containsExactly(TestEntry.ofGap(0, 0, 2), TestEntry.ofRecord(0, 2, "new"));
  }

  @ParameterizedTest
  @EnumSource
  void unwritableConnectionGetsNothingAndDelaysNoOtherStream(Source source) {
    sendBacklog(0, 100, 100_000);
    TestStream slow = openStream(member, source, 0);
    slow.connection.setWritable(false);
    slow.addCredit(UNLIMITED_CREDIT);

    assertThat(
            TestMember.joinGroup(fixture, "audit", 1, orders)
                .openStream(UNLIMITED_CREDIT)
                .takeBodies())
        .hasSize(100);
    fixture.advanceMs(1000);
    assertThat(slow.connection.takePushes(FrameType.DELIVER)).isEmpty();

    slow.connection.setWritable(true);
    fixture.runUntilIdle();
    assertThat(slow.takeBodies()).hasSize(100);
  }

  @Test
  void stalledDiskHoldsBoundedReadsAndDelaysNoLiveQueue() {
    IntStream.range(0, 10).forEach(queueId -> sendBacklog(queueId, 600, 1000));
    fixture.executors.coldRead.setPaused(true);
    TestStream stream = openStream(member, Source.DISK, UNLIMITED_CREDIT);

    producer.send(newMessage(0, "behind the backlog"), newMessage(15, "live"));

    assertThat(stream.takeBodies()).containsExactly("live");
    assertThat(fixture.executors.coldRead.getTaskCount())
        .isBetween(1, ReadPipeline.MAX_PENDING_READS);
    resumeColdReads();
    assertThat(stream.takeBodies()).hasSize(6001);
  }

  @Test
  void firedTimersWithEvictedBodiesAreDelivered() {
    TestStream stream = member.openStream(UNLIMITED_CREDIT);
    long dueMs = fixture.clock.getWallTimeMs() + 1000;
    IntStream.range(0, 16)
        .forEach(queueId -> producer.send(newMessage(queueId, "timeout").withDeliverAtMs(dueMs)));
    fixture.storage.evictCache();

    fixture.advanceMs(999);
    assertThat(stream.takeBodies()).isEmpty();
    fixture.advanceMs(500);
    assertThat(stream.takeBodies()).hasSize(16);
  }

  @Test
  void coldRecordsOfManyQueuesShareOneRead() {
    IntStream.range(0, 16).forEach(queueId -> producer.send(newMessage(queueId, "cold")));
    fixture.executors.coldRead.setPaused(true);

    openStream(member, Source.DISK, UNLIMITED_CREDIT);

    assertThat(fixture.executors.coldRead.getTaskCount()).isEqualTo(1);
  }

  @Test
  void fetchesOfManyQueuesPrefetchEachLogBlockOnce() {
    int recordsPerBlock = 64;
    for (int i = 0; i < 3 * recordsPerBlock; i++) {
      sendBacklog(i % 16, 1, LogReadAhead.BLOCK_SIZE / recordsPerBlock);
    }
    TestEntry.fetchEntries(fixture, FetchRequest.withoutGroup(0, 0, BatchRead.MAX_BYTES));
    assertThat(fixture.storage.getPrefetchedPositions()).isEmpty();

    for (int queueId = 1; queueId < 16; queueId++) {
      TestEntry.fetchEntries(fixture, FetchRequest.withoutGroup(queueId, 0, BatchRead.MAX_BYTES));
    }

    assertThat(fixture.storage.getPrefetchedPositions())
        .map(position -> position / LogReadAhead.BLOCK_SIZE)
        .containsExactly(0L, 1L, 2L);
  }

  @Test
  void backlogOnDiskPrefetchesTheBlocksAheadOfTheStream() {
    int recordsPerBlock = 32;
    sendBacklog(
        0,
        (LogReadAhead.LEAD_BLOCK_COUNT + 4) * recordsPerBlock,
        LogReadAhead.BLOCK_SIZE / recordsPerBlock);

    openStream(member, Source.DISK, 3 * LogReadAhead.BLOCK_SIZE);

    assertThat(fixture.storage.getPrefetchedPositions())
        .map(position -> position / LogReadAhead.BLOCK_SIZE - LogReadAhead.LEAD_BLOCK_COUNT)
        .containsExactly(1L, 2L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100_000})
  void unreadableRecordStallsOnlyItsQueue(int bodySize) {
    producer.send(newMessage(0, "damaged"));
    fixture.storage.damageStoredRecords();
    for (int index = 0; index < 30; index++) {
      sendBacklog(index % 3, 1, bodySize);
    }

    TestStream stream = openStream(member, Source.DISK, UNLIMITED_CREDIT);

    List<TestEntry> entries = stream.takeEntries();
    assertThat(entries).map(TestEntry::queueId).hasSize(20).containsOnly(1, 2);
    assertThat(entries)
        .filteredOn(entry -> entry.queueId() == 1)
        .map(TestEntry::startOffset)
        .hasSize(10)
        .doesNotHaveDuplicates()
        .isSorted();
    assertThat(stream.takeCloseCodes()).containsExactly(ErrorCode.STORAGE_FAILURE);
  }

  @Test
  void unreadableRecordClosesTheStreamAndIsNotSkipped() {
    producer.send(newMessage(0, "damaged"));
    fixture.storage.evictCache();
    fixture.storage.setDamaged(true);
    producer.send(newMessage(0, "cached"));

    // More failures than there are concurrent reads, so that a leaked read would show.
    for (int attempt = 0; attempt < 5; attempt++) {
      TestStream stream = member.openStream(UNLIMITED_CREDIT);
      assertThat(stream.takeEntries()).isEmpty();
      assertThat(stream.takeCloseCodes()).containsExactly(ErrorCode.STORAGE_FAILURE);
    }

    fixture.storage.setDamaged(false);
    assertThat(member.openStream(UNLIMITED_CREDIT).takeBodies())
        .containsExactly("damaged", "cached");
  }

  @Test
  void successorOfAClosedConsumerReceivesTheUnacknowledgedMessagesFirst() {
    List<String> bodies = IntStream.range(0, 20).mapToObj(Integer::toString).toList();
    TestStream stream = member.openStream(UNLIMITED_CREDIT);
    bodies.subList(0, 10).forEach(body -> producer.send(newMessage(15, body)));
    assertThat(stream.takeBodies()).hasSize(10);
    TestMember successor = TestMember.joinGroup(fixture, "stock", 2, orders);
    bodies.subList(10, 20).forEach(body -> producer.send(newMessage(15, body)));

    member.leaveGroup();
    successor.sendHeartbeat();

    assertThat(successor.openStream(UNLIMITED_CREDIT).takeBodies()).isEqualTo(bodies);
  }

  @Test
  void readThatCompletesAfterAReleaseDeliversOnlyTheRemainingQueues() {
    producer.send(newMessage(15, "released"), newMessage(0, "kept"));
    fixture.storage.evictCache();
    fixture.executors.coldRead.setPaused(true);
    int epoch = member.getAssignment(0).epoch();
    TestStream stream = new TestStream(fixture, member.getMembershipId(), UNLIMITED_CREDIT);
    stream.addQueues(new StreamQueue(15, epoch, 0), new StreamQueue(0, epoch, 0));

    TestMember.joinGroup(fixture, "stock", 2, orders);
    member.releaseRevokedQueues();
    resumeColdReads();
    stream.addQueues(new StreamQueue(15, epoch, 0));
    producer.send(newMessage(15, "released"));

    assertThat(stream.takeBodies()).containsExactly("kept");
  }

  @Test
  void queueCanBePausedAndRepositioned() {
    TestStream stream = member.openStream(UNLIMITED_CREDIT);
    int epoch = member.getAssignment(0).epoch();
    stream.removeQueue(0);
    producer.send(newMessage(0, "0"), newMessage(0, "1"));
    stream.addQueues(new StreamQueue(0, epoch, 3));
    producer.send(newMessage(0, "2"));
    assertThat(stream.takeEntries()).isEmpty();

    producer.send(newMessage(0, "3"));
    assertThat(stream.takeBodies()).containsExactly("3");
    stream.addQueues(new StreamQueue(0, epoch, 1));
    assertThat(stream.takeBodies()).containsExactly("1", "2", "3");
  }

  private TestStream openStream(TestMember owner, Source source, int creditBytes) {
    if (source == Source.DISK) {
      fixture.storage.evictCache();
    }
    return owner.openStream(creditBytes);
  }

  private void resumeColdReads() {
    fixture.executors.coldRead.setPaused(false);
    fixture.runUntilIdle();
  }

  private void sendBacklog(int queueId, int count, int bodySize) {
    for (int i = 0; i < count; i++) {
      producer.send(newMessage(queueId, "x".repeat(bodySize)));
    }
  }

  private TestMessage newMessage(int queueId, String body) {
    return TestMessage.of(orders, "k", body).withQueueId(queueId);
  }
}
