package io.pomelo.protocol.producer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;

/**
 * The state of a session. Sequences continue across epochs.
 *
 * @param lastAppliedSequence 0 in a new session. Resending a batch up to this sequence with the new
 *     epoch returns its original response.
 */
public record OpenSessionResponse(long sessionId, int epoch, long lastAppliedSequence)
    implements Encodable {
  public static OpenSessionResponse decode(ByteBuf source) {
    return new OpenSessionResponse(source.readLong(), source.readInt(), source.readLong());
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(sessionId).writeInt(epoch).writeLong(lastAppliedSequence);
  }
}
