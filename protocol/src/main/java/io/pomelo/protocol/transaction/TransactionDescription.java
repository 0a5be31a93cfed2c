package io.pomelo.protocol.transaction;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/**
 * An open transaction.
 *
 * @param topic the topic of its first message; empty if that topic was deleted
 * @param key the key of its first message; empty if it has none or the record is unreadable
 * @param preparedAtMs the leader's time when it stored the half messages
 * @param checkCount the number of checks that the current leader has sent
 */
public record TransactionDescription(
    long position,
    String producerGroup,
    String topic,
    String key,
    int messageCount,
    long preparedAtMs,
    int checkCount)
    implements Encodable {
  public static TransactionDescription decode(ByteBuf source) {
    return new TransactionDescription(
        source.readLong(),
        Wire.readString(source),
        Wire.readString(source),
        Wire.readString(source),
        Wire.readVarInt(source),
        source.readLong(),
        Wire.readVarInt(source));
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(position);
    Wire.writeString(target, producerGroup);
    Wire.writeString(target, topic);
    Wire.writeString(target, key);
    Wire.writeVarInt(target, messageCount);
    target.writeLong(preparedAtMs);
    Wire.writeVarInt(target, checkCount);
  }
}
