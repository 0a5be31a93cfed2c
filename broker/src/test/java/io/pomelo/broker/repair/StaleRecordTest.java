package io.pomelo.broker.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.broker.Broker;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.consumer.TestEntry;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.consumer.FetchRequest;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.inspection.LocateMessageRequest;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.record.RecordContent;
import io.pomelo.protocol.security.NamePatterns;
import io.pomelo.protocol.timer.CancelTimersRequest;
import io.pomelo.raft.config.ScrubOptions;
import io.pomelo.raft.simulation.SimulatedNode;
import io.pomelo.storage.file.FileHandle;
import io.pomelo.storage.file.OpenMode;
import io.pomelo.storage.file.StaleBlocks;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A replica's files hold other intact records of the same sizes, and no scrub finds them. */
class StaleRecordTest {
  private final RepairFixture fixture = new RepairFixture(new ScrubOptions(1, 3_600_000));

  /** The compacted files hold the half message and the timers. */
  @ParameterizedTest
  @EnumSource(names = {"OLD_SEGMENT", "COMPACTED_FILE", "LINKED_SEGMENT"})
  void fetchFailsUntilAPeerHasSuppliedTheRecords(StoredFile kind) throws IOException {
    SimulatedNode<Broker> node = fixture.brokers.findFollower();
    replaceRecords(node, kind);
    fixture.releaseHeldMessages();
    fixture.group.runFor(500);

    List<String> bodies = new ArrayList<>();
    int failureCount = 0;
    while (bodies.size() < fixture.sentBodies.size()) {
      RecordingConnection.Frame response =
          fixture.brokers.executeOnNode(
              node,
              new RecordingConnection(),
              FrameType.FETCH,
              FetchRequest.withoutGroup(fixture.orders.topicId(), bodies.size(), 1 << 20));
      if (response.errorCode() == ErrorCode.STORAGE_FAILURE) {
        assertThat(++failureCount).isLessThan(100);
        fixture.group.runFor(500);
      } else {
        response.decodeBody(TestEntry::decodeEntries).stream()
            .map(TestEntry::body)
            .map(Objects::requireNonNull)
            .forEach(bodies::add);
      }
    }

    assertThat(bodies).isEqualTo(fixture.sentBodies);
    assertThat(failureCount).isPositive();
  }

  @Test
  void compactionCopiesNoStaleRecord() throws IOException {
    SimulatedNode<Broker> node = fixture.brokers.findFollower();
    replaceRecords(node, StoredFile.OLD_SEGMENT);
    Path segment = fixture.listFiles(node, StoredFile.OLD_SEGMENT).getFirst();

    fixture.brokers.sendTraffic(1.5);

    assertThat(node.getFileSystem().exists(segment)).isFalse();
    fixture.brokers.assertBodies(fixture.orders, fixture.sentBodies);
  }

  @Test
  void zeroedHeaderIsNotReportedAsAMissingMessage() throws IOException {
    long recordId = fixture.brokers.producer.send(TestMessage.of(fixture.orders, "k", "located"));
    long position = fixture.brokers.getBroker().getRecordIds().toPosition(recordId);
    evictRecords();
    assertThat(locateMessage(recordId).name())
        .withFailMessage("the intact record was not located")
        .isEqualTo("NONE");
    overwriteOnLeader(position, ByteBuffer.allocate(MessageRecord.HEADER_SIZE));

    assertThat(locateMessage(recordId)).isIn(ErrorCode.NONE, ErrorCode.STORAGE_FAILURE);
    fixture.group.runFor(5_000);
    assertThat(locateMessage(recordId)).as("after the repair").isEqualTo(ErrorCode.NONE);
  }

  @Test
  void staleHeaderOfAPermittedTopicAuthorizesNoCancellation() throws IOException {
    long deliverAtMs = fixture.brokers.getWallTimeMs() + Duration.ofDays(1).toMillis();
    long recordId =
        fixture.brokers.producer.send(
            TestMessage.of(fixture.orders, "k", "timer").withDeliverAtMs(deliverAtMs));
    evictRecords();
    TopicMetadata permitted = fixture.brokers.traffic;
    ByteBuf staleRecord = Unpooled.buffer();
    int queueId = TestMessage.of(permitted, "k", "").queueId();
    new RecordContent("k", "", Map.of(), new byte[1]).writeRecord(staleRecord, 0, 0, 0, 0);
    MessageRecord.setQueueId(staleRecord, 0, queueId);
    overwriteOnLeader(
        fixture.brokers.getBroker().getRecordIds().toPosition(recordId), staleRecord.nioBuffer());

    RecordingConnection.Frame response =
        fixture.brokers.executeRequest(
            new RecordingConnection(),
            FrameType.CANCEL_TIMERS,
            new CancelTimersRequest(
                List.of(new CancelTimersRequest.Timer(recordId, deliverAtMs)),
                new NamePatterns(List.of(permitted.name()))));

    assertThat(response.errorCode()).isEqualTo(ErrorCode.STORAGE_FAILURE);
  }

  /** Restarts all nodes, which then neither replay the earlier records nor cache them. */
  private void evictRecords() throws IOException {
    fixture.brokers.sendTraffic(0.1);
    fixture.group.runFor(30_000);
    fixture.group.getNodes().forEach(SimulatedNode::kill);
    fixture.awaitRepair();
  }

  private void overwriteOnLeader(long position, ByteBuffer content) throws IOException {
    try (FileHandle handle =
        fixture
            .group
            .awaitLeader()
            .getFileSystem()
            .open(RepairFixture.resolveSegment(position), OpenMode.WRITE)) {
      handle.writeFully(content, position % RepairFixture.SEGMENT_BYTES);
    }
  }

  private ErrorCode locateMessage(long recordId) {
    return fixture
        .brokers
        .executeRequest(
            new RecordingConnection(), FrameType.LOCATE_MESSAGE, new LocateMessageRequest(recordId))
        .errorCode();
  }

  private void replaceRecords(SimulatedNode<Broker> node, StoredFile kind) throws IOException {
    node.kill();
    for (Path file : fixture.listFiles(node, kind)) {
      try (FileHandle handle = node.getFileSystem().open(file, OpenMode.WRITE)) {
        ByteBuffer content = ByteBuffer.allocate((int) handle.getSize());
        handle.readFully(content, 0);
        assertThat(StaleBlocks.replaceRecords(Unpooled.wrappedBuffer(content.flip()))).isTrue();
        handle.writeFully(content, 0);
        handle.sync();
      }
    }
    node.start();
    fixture.brokers.awaitRecovery(node);
  }
}
