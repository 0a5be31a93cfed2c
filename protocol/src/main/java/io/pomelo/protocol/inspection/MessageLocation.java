package io.pomelo.protocol.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;

/**
 * The header fields at a log position. They are unverified, because the position may not be a
 * record's: only FIND_MESSAGES shows that the message exists.
 */
public record MessageLocation(int queueId, long deliverAtMs) implements Encodable {
  public static MessageLocation decode(ByteBuf source) {
    return new MessageLocation(source.readInt(), source.readLong());
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeInt(queueId).writeLong(deliverAtMs);
  }
}
