package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Wire;

/**
 * STREAM_CLOSED: the last push of a stream that the broker ends. After UNKNOWN_MEMBER, join again.
 * After any other code (REPLICA_UNAVAILABLE, STORAGE_FAILURE, or STREAM_NOT_FOUND for a replaced
 * stream), open a stream on another replica, at each queue's next expected offset.
 */
public record StreamClosed(int streamId, ErrorCode errorCode, String message) implements Encodable {
  @Override
  public void encode(ByteBuf target) {
    target.writeInt(streamId);
    Wire.writeErrorCode(target, errorCode);
    Wire.writeString(target, message);
  }

  public static StreamClosed decode(ByteBuf source) {
    return new StreamClosed(source.readInt(), Wire.readErrorCode(source), Wire.readString(source));
  }
}
