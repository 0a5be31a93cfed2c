package io.pomelo.protocol.record;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/** A record id with the broker group that has issued it. It identifies a message in its cluster. */
public record GlobalRecordId(int groupId, long recordId) implements Encodable {
  /**
   * Returns the id that the sender of the whole record at {@code index} has received. {@code
   * groupId} has stored the record under {@code recordId}, which is that id unless it was imported.
   */
  public static GlobalRecordId ofRecord(ByteBuf buffer, int index, int groupId, long recordId) {
    RecordOrigin origin = RecordOrigin.findOrigin(buffer, index);
    return origin == null ? new GlobalRecordId(groupId, recordId) : origin.toGlobalId();
  }

  public static GlobalRecordId decode(ByteBuf source) {
    return new GlobalRecordId(Wire.readVarInt(source), source.readLong());
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target, groupId);
    target.writeLong(recordId);
  }
}
