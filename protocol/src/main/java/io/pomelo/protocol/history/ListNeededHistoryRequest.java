package io.pomelo.protocol.history;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/**
 * LIST_NEEDED_HISTORY: asks a group which history of group {@code sourceGroupId} it still reads.
 * The response is a list of {@link NeededHistory}.
 *
 * @param metadataVersion one in which the moves are published that the sender asks about
 * @param awaitsStandby whether the response waits until the group's standby needs no more either.
 *     Release 0.4.0 omits it, which means true
 */
public record ListNeededHistoryRequest(
    int sourceGroupId, long metadataVersion, boolean awaitsStandby) implements Encodable {
  /** The history from {@code startOffset} on is needed. */
  public record NeededHistory(HistoryId id, long startOffset) implements Encodable {
    public static NeededHistory decode(ByteBuf source) {
      return new NeededHistory(HistoryId.decode(source), Wire.readVarLong(source));
    }

    @Override
    public void encode(ByteBuf target) {
      id.encode(target);
      Wire.writeVarLong(target, startOffset);
    }
  }

  public static ListNeededHistoryRequest decode(ByteBuf source) {
    return new ListNeededHistoryRequest(
        Wire.readVarInt(source),
        Wire.readVarLong(source),
        !source.isReadable() || source.readBoolean());
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target, sourceGroupId);
    Wire.writeVarLong(target, metadataVersion);
    target.writeBoolean(awaitsStandby);
  }
}
