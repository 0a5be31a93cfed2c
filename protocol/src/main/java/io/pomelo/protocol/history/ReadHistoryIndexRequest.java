package io.pomelo.protocol.history;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/**
 * READ_HISTORY_INDEX: reads index entries of a queue that the group has handed over. The response
 * is a {@link HistoryIndex}.
 *
 * @param needsRoutingHashes whether entries from before format version 4 get their whole key hash
 */
public record ReadHistoryIndexRequest(
    HistorySource source, long offset, int maxCount, boolean needsRoutingHashes)
    implements Encodable {
  public static ReadHistoryIndexRequest decode(ByteBuf source) {
    return new ReadHistoryIndexRequest(
        HistorySource.decode(source),
        Wire.readVarLong(source),
        Wire.readVarInt(source),
        source.readBoolean());
  }

  @Override
  public void encode(ByteBuf target) {
    source.encode(target);
    Wire.writeVarLong(target, offset);
    Wire.writeVarInt(target, maxCount);
    target.writeBoolean(needsRoutingHashes);
  }
}
