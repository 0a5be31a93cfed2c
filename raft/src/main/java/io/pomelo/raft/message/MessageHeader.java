package io.pomelo.raft.message;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.UUID;

/**
 * Starts every peer message, and describes its sender.
 *
 * @param restoreId {@link #NOT_RESTORED}, or a random number that identifies this run of a sender
 *     whose data directory is an old copy
 */
public record MessageHeader(
    MessageType type, UUID clusterId, int nodeId, UUID directoryId, long restoreId, long term)
    implements Encodable {
  public static final long NOT_RESTORED = 0;

  private static final int VERSION = 1;

  @Override
  public void encode(ByteBuf target) {
    Wire.writeUuid(target.writeByte(VERSION).writeByte(type.getCode()), clusterId);
    Wire.writeUuid(target.writeInt(nodeId), directoryId);
    target.writeLong(restoreId).writeLong(term);
  }

  public static MessageHeader decode(ByteBuf source) {
    int version = source.readUnsignedByte();
    if (version != VERSION) {
      throw Wire.newMalformedException(
          "peer message version is " + version + ", expected " + VERSION);
    }
    return new MessageHeader(
        MessageType.fromCode(source.readUnsignedByte()),
        Wire.readUuid(source),
        source.readInt(),
        Wire.readUuid(source),
        source.readLong(),
        source.readLong());
  }
}
