package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/**
 * NARROW_KEY_SEARCH: asks which offsets of a queue may have a lookup key. The response is {@link
 * KeyCandidates}.
 *
 * @param wordHash the hash of one word of the key
 */
public record NarrowKeySearchRequest(int queueId, long wordHash, long startOffset, long endOffset)
    implements Encodable {
  public static NarrowKeySearchRequest decode(ByteBuf source) {
    return new NarrowKeySearchRequest(
        Wire.readVarInt(source),
        source.readLong(),
        Wire.readVarLong(source),
        Wire.readVarLong(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target, queueId);
    target.writeLong(wordHash);
    Wire.writeVarLong(target, startOffset);
    Wire.writeVarLong(target, endOffset);
  }
}
