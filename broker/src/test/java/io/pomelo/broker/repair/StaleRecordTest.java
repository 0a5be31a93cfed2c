package io.pomelo.broker.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.pomelo.broker.Broker;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.consumer.TestEntry;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.consumer.FetchRequest;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.inspection.LocateMessageRequest;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.raft.config.ScrubOptions;
import io.pomelo.raft.simulation.SimulatedNode;
import io.pomelo.storage.file.FileHandle;
import io.pomelo.storage.file.OpenMode;
import io.pomelo.storage.file.StaleBlocks;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A replica's files hold other intact records of the same sizes, and no scrub finds them. */
class StaleRecordTest {
  private final RepairFixture fixture = new RepairFixture(new ScrubOptions(1, 3_600_000));

  /** The compacted files hold the half message and the timers. */
  @ParameterizedTest
  @EnumSource(names = {"OLD_SEGMENT", "COMPACTED_FILE"})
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
    // A restart then neither replays the record nor caches it.
    fixture.brokers.sendTraffic(0.1);
    fixture.group.runFor(30_000);
    fixture.group.getNodes().forEach(SimulatedNode::kill);
    fixture.awaitRepair();
    assertThat(locateMessage(recordId).name())
        .withFailMessage("the intact record was not located")
        .isEqualTo("NONE");
    try (FileHandle handle =
        fixture
            .group
            .awaitLeader()
            .getFileSystem()
            .open(RepairFixture.resolveSegment(position), OpenMode.WRITE)) {
      handle.writeFully(
          ByteBuffer.allocate(MessageRecord.HEADER_SIZE), position % RepairFixture.SEGMENT_BYTES);
    }

    assertThat(locateMessage(recordId)).isIn(ErrorCode.NONE, ErrorCode.STORAGE_FAILURE);
    fixture.group.runFor(5_000);
    assertThat(locateMessage(recordId)).as("after the repair").isEqualTo(ErrorCode.NONE);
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
