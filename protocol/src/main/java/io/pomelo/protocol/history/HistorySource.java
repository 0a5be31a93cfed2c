package io.pomelo.protocol.history;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.metadata.HashRange;

/**
 * Where the remote prefix of a queue is stored.
 *
 * @param metadataVersion a version in which group {@code groupId} had the queue. A replica with an
 *     older one cannot tell that the history is gone
 * @param hashRange that of the queue when it moved. A restored group may have only its ancestor
 */
public record HistorySource(int groupId, long metadataVersion, HistoryId id, HashRange hashRange)
    implements Encodable {
  public static HistorySource decode(ByteBuf source) {
    return new HistorySource(
        Wire.readVarInt(source),
        Wire.readVarLong(source),
        HistoryId.decode(source),
        HashRange.decode(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target, groupId);
    Wire.writeVarLong(target, metadataVersion);
    id.encode(target);
    hashRange.encode(target);
  }
}
