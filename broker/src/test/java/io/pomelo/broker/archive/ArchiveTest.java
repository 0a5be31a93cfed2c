package io.pomelo.broker.archive;

import static io.pomelo.broker.archive.ArchiveFixture.DISK_BYTES;
import static io.pomelo.broker.archive.ArchiveFixture.DISK_MESSAGES;
import static io.pomelo.broker.archive.ArchiveFixture.HOUR_MS;
import static io.pomelo.broker.archive.ArchiveFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerCluster;
import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.LocalLogStorage;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.broker.consumer.TestEntry;
import io.pomelo.broker.queue.QueueReads;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.consumer.DeliveryEntries;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.history.PinArchiveRequest;
import io.pomelo.protocol.inspection.Cursor;
import io.pomelo.protocol.inspection.FindMessagesRequest;
import io.pomelo.protocol.inspection.FoundMessage;
import io.pomelo.protocol.inspection.LocateMessageRequest;
import io.pomelo.protocol.inspection.MessageFilter;
import io.pomelo.protocol.inspection.MessageLocation;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.metadata.TransactionOrder;
import io.pomelo.raft.machine.LocalReplicatedLog;
import io.pomelo.storage.archive.Manifest;
import io.pomelo.storage.object.MemoryObjectStore.Fault;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What clients see of archived messages, and when their objects go. */
class ArchiveTest {
  private static final long HALF = KeyHash.ROUTING_HASH_COUNT / 2;

  private final ArchiveFixture fixture = new ArchiveFixture();
  private final BrokerCluster cluster = fixture.cluster;

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @Test
  void backlogOfFiveDisksKeepsItsOffsetsAndIds() {
    fixture.createTopic();
    fixture.sendMessages(5 * DISK_MESSAGES);

    LocalLogStorage log = fixture.getGroup().storage;
    assertThat(log.getEndPosition() - log.getStartPosition()).isLessThan(DISK_BYTES / 2);
    List<TestEntry> records = fixture.reads.fetchRecords(fixture.getQueue(0));
    assertThat(records.stream().map(TestEntry::startOffset))
        .isEqualTo(LongStream.range(0, 5 * DISK_MESSAGES).boxed().toList());
    FindMessagesRequest find =
        FindMessagesRequest.ofFirstMessageSince(fixture.getQueue(0).queueId(), 0)
            .withPage(Cursor.START, 500);
    assertThat(
            fixture.reads.findMessages(0, find, Integer.MAX_VALUE).stream()
                .map(FoundMessage::position))
        .isEqualTo(fixture.recordIds);
    assertThat(fixture.reads.getLag(0, "billing")).isEqualTo(5 * DISK_MESSAGES);
    fixture.assertAllReadableAcrossRestarts();
  }

  @Test
  void manifestInTheCheckpointStaysSmall() {
    fixture.createTopic();
    fixture.sendMessages(8 * DISK_MESSAGES);

    Manifest manifest = fixture.getGroup().getBroker().getArchive().getManifest();
    assertThat(manifest.countSegments()).isGreaterThan(100);
    // Pages have 4 entries here, so there are 4 levels.
    assertThat(manifest.entries()).hasSizeLessThanOrEqualTo(4 * 3);
    fixture.assertReadableFrom(0);
  }

  @Test
  void acknowledgedHistoryDoesNotExpireForSpace() {
    fixture.createTopic();
    for (int step = 1; step <= 12; step++) {
      fixture.sendMessages(DISK_MESSAGES / 4);
      fixture.resetProgress(fixture.sent.size());
      // The disk fills beyond the share at which history would expire.
      fixture.store.setFaults(step == 2 || step == 3 ? () -> Fault.UNAVAILABLE : () -> Fault.NONE);
      fixture.advanceMs(6000);
    }
    fixture.assertReadableFrom(0);
  }

  @Test
  void searchesAndIdsFindArchivedMessages() {
    fixture.createTopic();
    // The fixture's log has no entry headers, so only a span of the timeline has an exact time.
    TestMessage filler =
        TestMessage.of(cluster.createTopic("filler", TopicConfig.DEFAULT), "a", " ".repeat(20_000));
    List<Long> timesMs = new ArrayList<>();
    for (int step = 0; step < 4; step++) {
      fixture.getGroup().newProducer("").send(filler);
      cluster.jumpMs(HOUR_MS);
      timesMs.add(fixture.getGroup().getWallTimeMs() - 5000);
      fixture.sendMessages(1000);
    }
    QueueMetadata queue = fixture.getQueue(0);
    QueueReads reads = fixture.reads;

    assertThat(timesMs.stream().map(timeMs -> reads.findOffsetByTime(queue, timeMs)))
        .containsExactly(0L, 1000L, 2000L, 3000L);
    assertThat(reads.searchBodies(queue, "", timesMs.get(1), timesMs.get(2)))
        .isEqualTo(fixture.selectBodies(queue).subList(1000, 2000));
    assertThat(ArchiveFixture.toNumbers(reads.searchBodies(queue, "key-5", 0, Long.MAX_VALUE)))
        .isEqualTo(IntStream.range(0, 4000).filter(number -> number % 31 == 5).boxed().toList());
    for (int number : List.of(0, 777, 2500)) {
      assertThat(findOffsetById(fixture.recordIds.get(number))).isEqualTo(number);
    }
    assertThat(locateMessage(fixture.recordIds.get(5) + 1).errorCode())
        .isEqualTo(ErrorCode.MESSAGE_NOT_FOUND);
  }

  @Test
  void pendingTimerAndOpenTransactionStayLocalAndAreArchivedOnceVisible() {
    fixture.createTopic();
    TopicMetadata other = cluster.createTopic("timeouts", TopicConfig.DEFAULT);
    BrokerFixture group = fixture.getGroup();
    long timerId =
        group
            .newProducer("")
            .send(
                TestMessage.of(other, "a", "timer")
                    .withDeliverAtMs(group.getWallTimeMs() + HOUR_MS));
    TestProducer producer = group.newProducer("checkout");
    long transactionId = producer.prepare(TestMessage.of(other, "b", "half"));
    fixture.sendMessages(2 * DISK_MESSAGES);

    fixture.store.setFaults(() -> Fault.UNAVAILABLE);
    producer.commit(transactionId);
    cluster.jumpMs(HOUR_MS);
    fixture.advanceMs(1000);
    assertThat(fixture.reads.fetchBodies(other.listQueues().getFirst()))
        .containsExactly("half", "timer");

    fixture.store.setFaults(() -> Fault.NONE);
    fixture.advanceMs(2000);
    fixture.sendMessages(2 * DISK_MESSAGES);
    assertThat(
            group
                .getBroker()
                .getQueues()
                .getIndexStore()
                .isRemote(other.listQueues().getFirst().queueId(), 1))
        .isTrue();
    assertThat(fixture.reads.fetchBodies(other.listQueues().getFirst()))
        .containsExactly("half", "timer");
    assertThat(findOffsetById(timerId)).isEqualTo(1);
  }

  @Test
  void childrenOfASplitReadTheirKeysFromTheArchive() {
    fixture.createTopic();
    fixture.sendMessages(DISK_MESSAGES);
    cluster.splitQueues(TOPIC, HALF);
    fixture.assertAllReadableAcrossRestarts();

    fixture.sendMessages(2 * DISK_MESSAGES);
    fixture.assertAllReadableAcrossRestarts();
  }

  @Test
  void childOfASplitPassesManyBlocksOfItsSiblingsInOneFetch() {
    fixture.createTopic();
    fixture.sendMessages(2 * DISK_MESSAGES);
    // No key has the routing hash 0.
    cluster.splitQueues(TOPIC, 1L);

    DeliveryEntries entries = new DeliveryEntries(fixture.fetchOnce(0).body());

    assertThat(entries.readNext()).isTrue();
    assertThat(entries.isRecord()).isFalse();
    // Each block of this fixture has one message.
    assertThat(entries.getEndOffset()).isEqualTo(16);
    fixture.assertReadableFrom(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void movedQueueKeepsArchivedMessages(boolean areAcknowledged) {
    fixture.createTopic();
    fixture.sendMessages(3 * DISK_MESSAGES);
    if (areAcknowledged) {
      fixture.resetProgress(fixture.sent.size());
    }
    long moveId = cluster.beginMove(TOPIC, fixture.getQueue(0), 1);
    for (int step = 0; step < 100; step++) {
      fixture.advanceMs(100);
    }
    cluster.finishMove(moveId);
    fixture.assertAllReadableAcrossRestarts();
    fixture.advanceMs(10_000);
    // Only a backlog is copied.
    assertThat(cluster.getGroup(1).log.getEndPosition() < DISK_BYTES / 8)
        .isEqualTo(areAcknowledged);

    fixture.sendMessages(DISK_MESSAGES);
    fixture.assertAllReadableAcrossRestarts();
    fixture.resetProgress(fixture.sent.size());
    cluster.jumpMs(11 * HOUR_MS);
    fixture.awaitDeletions();
    fixture.awaitDeletions();
    assertThat(fixture.getObjects(0)).isEmpty();
    assertThat(fixture.getObjects(1)).isEmpty();
  }

  /**
   * The archive omits the offsets of a sibling, which a search by time must not take for expired.
   */
  @Test
  void importedBacklogOfASplitQueueDoesNotExpireBeforeItsAge() {
    fixture.createTopic();
    fixture.sendMessages(DISK_MESSAGES);
    cluster.splitQueues(TOPIC, HALF);
    long moveId = cluster.beginMove(TOPIC, fixture.getQueue(0), 1);
    for (int step = 0; step < 100; step++) {
      fixture.advanceMs(100);
    }
    cluster.finishMove(moveId);
    fixture.sendMessages(DISK_MESSAGES);
    fixture.resetProgress(DISK_MESSAGES);
    fixture.advanceMs(20_000);

    fixture.assertReadableFrom(0);
  }

  @Test
  void removalOfTheSourceCopiesItsHistoryAndWaitsForTheDeletionOfItsObjects() {
    fixture.createTopic();
    fixture.sendMessages(2 * DISK_MESSAGES);
    fixture.resetProgress(fixture.sent.size());
    cluster.moveQueue(TOPIC, fixture.getQueue(0), 1);
    ClusterMetadata metadata = cluster.getMetadata();
    List<GroupMetadata> groups = new ArrayList<>(metadata.getGroups());
    groups.set(
        0,
        new GroupMetadata(
            0, groups.getFirst().hashRange(), GroupStatus.DRAINING_BY_RETENTION, List.of()));
    cluster.publishMetadata(
        metadata.changeTopology(metadata.getNodes(), groups, metadata.getControllerNodeIds()));

    // A block has one message here, and the copy takes one for each step of the clock.
    for (int step = 0;
        step < 5000 && fixture.getGroup().getBroker().createReport().givenUpQueueCount() > 0;
        step++) {
      fixture.advanceMs(100);
    }
    assertThat(fixture.getObjects(0).keySet()).isEmpty();
    cluster.setReachable(0, false);
    fixture.assertAllReadableAcrossRestarts();
    MessageLocation location =
        cluster
            .executeRequest(
                1, FrameType.LOCATE_MESSAGE, new LocateMessageRequest(fixture.recordIds.get(9), 0))
            .decodeBody(MessageLocation::decode);
    assertThat(
            findOffset(
                1, location.queueId(), ((MessageLocation.Imported) location.move()).recordId()))
        .isEqualTo(9);
  }

  @Test
  void retentionDeletesObjectsUpToTheFirstUnacknowledgedMessage() {
    fixture.createTopic();
    fixture.sendMessages(4 * DISK_MESSAGES);
    long initialBytes = fixture.countStoredBytes(0);
    fixture.resetProgress(2 * DISK_MESSAGES);
    cluster.jumpMs(11 * HOUR_MS);
    fixture.awaitDeletions();

    fixture.assertReadableFrom(2 * DISK_MESSAGES);
    assertThat(fixture.countStoredBytes(0)).isBetween(initialBytes / 3, initialBytes / 2);
    assertThat(
            fixture
                .getGroup()
                .getBroker()
                .getQueues()
                .getIndexStore()
                .getStartOffset(fixture.getQueue(0).queueId()))
        .isBetween(2L * DISK_MESSAGES - 1, 2L * DISK_MESSAGES);
    fixture.assertNoOrphans();

    fixture.resetProgress(4 * DISK_MESSAGES);
    fixture.awaitDeletions();
    assertThat(fixture.getObjects(0)).isEmpty();
  }

  @Test
  void oneOldMessageKeepsOnlyItsSegment() {
    fixture.createTopic();
    TopicMetadata other =
        cluster.createTopic("refunds", new TopicConfig(1000 * HOUR_MS, TransactionOrder.PREPARE));
    fixture.sendMessages(DISK_MESSAGES);
    fixture.getGroup().newProducer("").send(TestMessage.of(other, "a", "refund"));
    fixture.sendMessages(2 * DISK_MESSAGES);

    cluster.publishMetadata(cluster.getMetadata().deleteTopic(TOPIC));
    fixture.awaitDeletions();

    assertThat(fixture.getGroup().getBroker().getArchive().getManifest().countSegments()).isOne();
    fixture.assertNoOrphans();
    assertThat(fixture.reads.fetchBodies(other.listQueues().getFirst())).containsExactly("refund");
  }

  @Test
  void topicThatReusesARowSeesNothingOfTheDeletedOne() {
    fixture.createTopic();
    fixture.sendMessages(DISK_MESSAGES);
    cluster.publishMetadata(cluster.getMetadata().deleteTopic(TOPIC));
    fixture.sent.clear();
    cluster.setNextQueueId(0, 1 << 21);
    fixture.createTopic();
    fixture.assertReadableFrom(0);

    fixture.sendMessages(DISK_MESSAGES);
    fixture.assertAllReadableAcrossRestarts();
  }

  @Test
  void retentionSizeCountsArchivedMessages() {
    cluster.createTopic(TOPIC, TopicConfig.DEFAULT.withRetentionBytes(2 * DISK_BYTES));
    fixture.sendMessages(4 * DISK_MESSAGES);
    fixture.awaitDeletions();

    int count = fixture.reads.fetchBodies(fixture.getQueue(0)).size();
    // A segment, which is a sixteenth of the disk, expires whole.
    assertThat((long) count * ArchiveFixture.BODY_BYTES)
        .isBetween(DISK_BYTES * 15 / 8, DISK_BYTES * 17 / 8);
    fixture.assertReadableFrom(4 * DISK_MESSAGES - count);
    fixture.assertNoOrphans();
  }

  @Test
  void pinKeepsExpiredObjectsUntilItsEnd() {
    fixture.createTopic();
    fixture.sendMessages(2 * DISK_MESSAGES);
    fixture.advanceMs(1000);
    Set<String> keys = Set.copyOf(fixture.getObjects(0).keySet());
    assertThat(
            pinArchive(fixture.getGroup().log.getAppliedPosition())
                .decodeBody(Manifest::decode)
                .entries())
        .isNotEmpty();
    fixture.sendMessages(DISK_MESSAGES);

    cluster.publishMetadata(cluster.getMetadata().deleteTopic(TOPIC));
    fixture.getGroup().restart();
    fixture.advanceMs(120_000);
    assertThat(fixture.getObjects(0).keySet()).isEqualTo(keys);

    cluster.jumpMs(HOUR_MS);
    fixture.awaitDeletions();
    assertThat(fixture.getObjects(0)).isEmpty();
  }

  @Test
  void objectsStayUntilTheStandbyHasTheirRemoval() {
    fixture.createTopic();
    fixture.sendMessages(2 * DISK_MESSAGES);
    fixture.advanceMs(120_000);
    Set<String> keys = Set.copyOf(fixture.getObjects(0).keySet());
    LocalReplicatedLog log = fixture.getGroup().log;
    log.setStandbyPosition(log.getAppliedPosition());

    cluster.publishMetadata(cluster.getMetadata().deleteTopic(TOPIC));
    fixture.advanceMs(120_000);
    assertThat(fixture.getObjects(0).keySet()).isNotEmpty().containsAll(keys);

    log.setStandbyPosition(Long.MAX_VALUE);
    fixture.awaitDeletions();
    assertThat(fixture.getObjects(0)).isEmpty();
  }

  @Test
  void pinOfAPositionBeforeARemovalIsRefusedAndPausesRemovals() {
    fixture.createTopic();
    fixture.sendMessages(2 * DISK_MESSAGES);
    long position = fixture.getGroup().log.getAppliedPosition();
    fixture.resetProgress(DISK_MESSAGES);
    cluster.jumpMs(11 * HOUR_MS);
    fixture.awaitDeletions();

    assertThat(pinArchive(position).errorCode()).isEqualTo(ErrorCode.METADATA_STALE);
    position = fixture.getGroup().log.getAppliedPosition();
    fixture.resetProgress(2 * DISK_MESSAGES);
    fixture.awaitDeletions();
    assertThat(pinArchive(position).decodeBody(Manifest::decode).entries()).isNotEmpty();
  }

  private RecordingConnection.Frame pinArchive(long position) {
    return cluster.executeRequest(
        0, FrameType.PIN_ARCHIVE, new PinArchiveRequest(position, HOUR_MS));
  }

  private RecordingConnection.Frame locateMessage(long recordId) {
    return cluster.executeRequest(
        0, FrameType.LOCATE_MESSAGE, new LocateMessageRequest(recordId, 0));
  }

  private long findOffsetById(long recordId) {
    return findOffset(
        0, locateMessage(recordId).decodeBody(MessageLocation::decode).queueId(), recordId);
  }

  private long findOffset(int groupId, int queueId, long recordId) {
    MessageFilter filter =
        new MessageFilter(MessageFilter.ANY, KeyHash.NO_KEY, recordId, 0, Long.MAX_VALUE);
    return fixture
        .reads
        .findMessages(
            groupId,
            new FindMessagesRequest(
                FindMessagesRequest.Source.QUEUE, queueId, filter, Cursor.START, 1, 100),
            1)
        .getFirst()
        .offset();
  }
}
