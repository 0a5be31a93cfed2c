package io.pomelo.broker.consumer.delivery;

import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.consumer.StreamClosed;
import io.pomelo.protocol.frame.ClientConnection;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Frames;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** A stream's frames and credit. */
final class StreamOutput {
  /** A frame ends with the entry that reaches this size. */
  private static final int MAX_FRAME_BYTES = 128 << 10;

  private final ClientConnection connection;
  private final int streamId;
  private final Queue<EntryList> spareLists = new ConcurrentLinkedQueue<>();
  private long creditBytes;

  private boolean hasLackedCredit;
  private long idleMs;
  private long blockedAgeMs = Integer.MAX_VALUE;
  private @Nullable EntryList openFrame;

  private boolean hasSentSinceKeepAliveCheck;

  StreamOutput(ClientConnection connection, int streamId, int creditBytes) {
    this.connection = connection;
    this.streamId = streamId;
    this.creditBytes = creditBytes;
  }

  ClientConnection getConnection() {
    return connection;
  }

  int getStreamId() {
    return streamId;
  }

  long getCreditBytes() {
    return creditBytes;
  }

  void addCredit(int bytes) {
    hasLackedCredit |= creditBytes <= 0;
    creditBytes += bytes;
  }

  void consumeCredit(int bytes) {
    creditBytes -= bytes;
    idleMs = 0;
  }

  /** Advances the two ages below by {@code elapsedMs}, and samples the connection's state. */
  void sampleActivity(long elapsedMs) {
    idleMs += elapsedMs;
    blockedAgeMs = connection.isWritable() ? blockedAgeMs + elapsedMs : 0;
  }

  /** Returns the time since a record was sent. */
  long getIdleMs() {
    return idleMs;
  }

  /** Returns the time since the connection was found unwritable. */
  long getBlockedAgeMs() {
    return blockedAgeMs;
  }

  /** Returns whether the credit has been exhausted at any time since the previous call. */
  boolean takeCreditShortage() {
    boolean hadShortage = hasLackedCredit || creditBytes <= 0;
    hasLackedCredit = false;
    return hadShortage;
  }

  /** Returns the entries of an unsent DELIVER frame, to which the caller adds its own at once. */
  EntryList reserveFrame() {
    EntryList frame = openFrame;
    if (frame == null || frame.getEncodedSize() >= MAX_FRAME_BYTES) {
      flushFrame();
      frame = Objects.requireNonNullElseGet(spareLists.poll(), EntryList::new);
      openFrame = frame;
    }
    return frame;
  }

  /** Sends the entries added since the last flush. */
  void flushFrame() {
    EntryList frame = openFrame;
    openFrame = null;
    if (frame != null && frame.getEncodedSize() > 0) {
      hasSentSinceKeepAliveCheck = true;
      connection.sendDeferred(new DeliverFrame(streamId, frame, spareLists));
    }
  }

  /** Sends a frame without entries, unless a frame was sent since the previous call. */
  void sendKeepAliveIfIdle() {
    boolean isDue = !hasSentSinceKeepAliveCheck && connection.isWritable();
    hasSentSinceKeepAliveCheck = isDue;
    if (isDue) {
      sendPush(FrameType.DELIVER, body -> body.writeInt(streamId));
    }
  }

  void sendClosed(ErrorCode errorCode, String message) {
    sendPush(FrameType.STREAM_CLOSED, new StreamClosed(streamId, errorCode, message));
  }

  private void sendPush(FrameType type, Encodable body) {
    connection.send(
        Frames.encodeFrame(connection.getAllocator(), type, Frames.NO_REQUEST_ID, body));
  }
}
