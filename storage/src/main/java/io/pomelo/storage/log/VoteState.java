package io.pomelo.storage.log;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/**
 * What a replica must remember besides its log.
 *
 * @param votedFor the node that received this replica's vote in {@code term}, or -1
 * @param attachment bytes that the replication layer defines, such as the committed position last
 *     seen at each peer; not modified after construction
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
public record VoteState(long term, int votedFor, byte[] attachment) implements Encodable {
  public static final VoteState INITIAL = new VoteState(0, -1, new byte[0]);

  static VoteState decode(ByteBuf source) {
    return new VoteState(source.readLong(), source.readInt(), Wire.readBytes(source));
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(term).writeInt(votedFor);
    Wire.writeBytes(target, attachment);
  }
}
