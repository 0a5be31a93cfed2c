package io.pomelo.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * The frames of the peer port: {@code i32 length of the rest | u8 type | payload}. The ordinal is
 * the wire value. The node that accepted sends only PLAN_REQUEST, PLAN and REJECTION.
 */
public enum PeerFrameType {
  /** A {@link PeerHello}; always the first frame. */
  HELLO,
  /** A Raft message of the broker group. */
  BROKER_MESSAGE,
  /** A Raft message of the controller. */
  CONTROLLER_MESSAGE,
  /** Empty. Answers HELLO on a node that has no bootstrap plan, or an older topology. */
  PLAN_REQUEST,
  /** The sender's bootstrap plan. */
  PLAN,
  /** A string that says why the connection is about to be closed. */
  REJECTION,
  /** A BROKER_MESSAGE in the format of {@link PeerCompressor}. */
  COMPRESSED_BROKER_MESSAGE,
  /**
   * Follows HELLO with a client's credential, and is answered by an empty one. The connection then
   * carries that client's frames instead of peer frames.
   */
  RELAY;

  static final String FRAME_DECODER_NAME = "peer-frame-decoder";

  private static final List<PeerFrameType> TYPES = List.of(values());
  private static final int HEADER_SIZE = Integer.BYTES + 1;
  static final int MAX_PAYLOAD_BYTES = 16 << 20;

  static PeerFrameType readType(ByteBuf frame) {
    int code = frame.readUnsignedByte();
    if (code >= TYPES.size()) {
      throw Wire.newMalformedException("unknown peer frame type " + code);
    }
    return TYPES.get(code);
  }

  /** Writes and flushes one frame, and takes ownership of {@code payload}, which is not copied. */
  void sendFrame(Channel channel, ByteBuf payload) {
    ByteBuf header =
        channel
            .alloc()
            .directBuffer(HEADER_SIZE)
            .writeInt(payload.readableBytes() + 1)
            .writeByte(TYPES.indexOf(this));
    var _ = channel.write(header, channel.voidPromise());
    var _ = channel.writeAndFlush(payload, channel.voidPromise());
  }

  void sendFrame(Channel channel, Encodable content) {
    ByteBuf payload = channel.alloc().buffer();
    content.encode(payload);
    sendFrame(channel, payload);
  }
}
