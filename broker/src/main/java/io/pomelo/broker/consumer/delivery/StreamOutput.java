package io.pomelo.broker.consumer.delivery;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.consumer.StreamClosed;
import io.pomelo.protocol.frame.ClientConnection;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Frames;
import org.jspecify.annotations.Nullable;

/** A stream's frames and credit. */
final class StreamOutput {
  private static final int FRAME_PREFIX_SIZE = Frames.HEADER_SIZE + Integer.BYTES;
  private static final int MIN_FRAME_CAPACITY = 4 << 10;
  private static final int MAX_FRAME_CAPACITY = 128 << 10;

  private final ClientConnection connection;
  private final int streamId;
  private long creditBytes;

  private boolean hasLackedCredit;
  private long idleMs;
  private long blockedAgeMs = Integer.MAX_VALUE;
  private @Nullable ByteBuf openFrame;
  private int nextFrameCapacity = MIN_FRAME_CAPACITY;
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

  /**
   * Returns an unsent DELIVER frame with {@code size} writable bytes. A full frame is sent rather
   * than grown, which would copy its records again.
   */
  ByteBuf reserveFrame(int size) {
    ByteBuf frame = openFrame;
    if (frame == null || frame.writableBytes() < size) {
      flushFrame();
      frame =
          connection.getAllocator().buffer(Math.max(FRAME_PREFIX_SIZE + size, nextFrameCapacity));
      Frames.beginFrame(frame, FrameType.DELIVER, Frames.NO_REQUEST_ID);
      openFrame = frame.writeInt(streamId);
    }
    return frame;
  }

  /** Sends the entries written since the last flush. */
  void flushFrame() {
    ByteBuf frame = openFrame;
    if (frame == null) {
      return;
    }
    openFrame = null;
    if (frame.readableBytes() == FRAME_PREFIX_SIZE) {
      frame.release();
      return;
    }
    nextFrameCapacity =
        Math.clamp(2L * frame.readableBytes(), MIN_FRAME_CAPACITY, MAX_FRAME_CAPACITY);
    hasSentSinceKeepAliveCheck = true;
    Frames.endFrame(frame);
    connection.send(frame);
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
