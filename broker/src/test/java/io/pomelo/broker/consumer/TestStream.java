package io.pomelo.broker.consumer;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.BrokerFixture;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.consumer.OpenStreamRequest;
import io.pomelo.protocol.consumer.StreamClosed;
import io.pomelo.protocol.consumer.StreamQueue;
import io.pomelo.protocol.consumer.UpdateStreamRequest;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A delivery stream on its own connection. It asserts that each queue's entries are contiguous. */
public final class TestStream {
  public static final int STREAM_ID = 7;
  public static final int UNLIMITED_CREDIT = Integer.MAX_VALUE;

  public final RecordingConnection connection = new RecordingConnection();

  private final BrokerFixture fixture;
  private final Map<Integer, Long> expectedOffsets = new HashMap<>();

  public TestStream(BrokerFixture fixture, long membershipId, int creditBytes) {
    this.fixture = fixture;
    executeRequest(
        FrameType.OPEN_STREAM, new OpenStreamRequest(STREAM_ID, membershipId, creditBytes));
  }

  public void addQueues(StreamQueue... queues) {
    Arrays.stream(queues).forEach(queue -> expectedOffsets.put(queue.queueId(), queue.offset()));
    executeRequest(
        FrameType.UPDATE_STREAM, new UpdateStreamRequest(STREAM_ID, 0, List.of(), List.of(queues)));
  }

  public void removeQueue(int queueId) {
    executeRequest(
        FrameType.UPDATE_STREAM,
        new UpdateStreamRequest(STREAM_ID, 0, List.of(queueId), List.of()));
  }

  public void addCredit(int bytes) {
    executeRequest(
        FrameType.UPDATE_STREAM, new UpdateStreamRequest(STREAM_ID, bytes, List.of(), List.of()));
  }

  /** Sends a request whose response is empty, and throws its error if there is one. */
  public void executeRequest(FrameType type, Encodable request) {
    assertThat(fixture.executeRequest(connection, type, request).decodeBody(ByteBuf::readableBytes))
        .isZero();
  }

  /** Removes and returns the entries that have arrived. */
  public List<TestEntry> takeEntries() {
    List<TestEntry> entries = new ArrayList<>();
    for (RecordingConnection.Frame frame : connection.takePushes(FrameType.DELIVER)) {
      assertThat(frame.body().readInt()).isEqualTo(STREAM_ID);
      entries.addAll(TestEntry.decodeEntries(frame.body()));
    }
    for (TestEntry entry : entries) {
      assertThat(entry.startOffset())
          .isEqualTo(expectedOffsets.put(entry.queueId(), entry.endOffset()));
    }
    return entries;
  }

  public List<String> takeBodies() {
    return takeEntries().stream().map(TestEntry::body).filter(Objects::nonNull).toList();
  }

  public List<ErrorCode> takeCloseCodes() {
    return connection.takePushes(FrameType.STREAM_CLOSED).stream()
        .map(frame -> frame.decodeBody(StreamClosed::decode).errorCode())
        .toList();
  }
}
