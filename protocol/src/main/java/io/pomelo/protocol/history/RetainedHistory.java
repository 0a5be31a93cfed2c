package io.pomelo.protocol.history;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/** The offsets of a moved queue that its source still stores. */
public record RetainedHistory(HistorySource source, long startOffset, long endOffset)
    implements Encodable {
  /**
   * LIST_RETAINED_HISTORY: asks a group which history it stores for group {@code ownerGroupId},
   * which has lost moves. The response is a list of {@link RetainedHistory}.
   *
   * @param metadataVersion one in which those moves are published
   */
  public record Query(int ownerGroupId, long metadataVersion) implements Encodable {
    public static Query decode(ByteBuf source) {
      return new Query(Wire.readVarInt(source), Wire.readVarLong(source));
    }

    @Override
    public void encode(ByteBuf target) {
      Wire.writeVarInt(target, ownerGroupId);
      Wire.writeVarLong(target, metadataVersion);
    }
  }

  public static RetainedHistory decode(ByteBuf source) {
    return new RetainedHistory(
        HistorySource.decode(source), Wire.readVarLong(source), Wire.readVarLong(source));
  }

  @Override
  public void encode(ByteBuf target) {
    source.encode(target);
    Wire.writeVarLong(target, startOffset);
    Wire.writeVarLong(target, endOffset);
  }
}
