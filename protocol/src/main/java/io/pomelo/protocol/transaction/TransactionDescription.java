package io.pomelo.protocol.transaction;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/**
 * An open transaction, described by its first message or, in a listing, by the one that blocks the
 * most others.
 *
 * @param topic empty if the topic was deleted
 * @param key empty if the message has none or the record is unreadable
 * @param preparedAtMs the leader's time when it stored the half messages
 * @param checkCount the number of checks that the current leader has sent
 * @param waitingCount the messages behind it in the FIFOs that it heads; 0 in a check
 */
public record TransactionDescription(
    long position,
    String producerGroup,
    String topic,
    String key,
    int messageCount,
    long preparedAtMs,
    int checkCount,
    int waitingCount)
    implements Encodable {
  public static TransactionDescription decode(ByteBuf source) {
    return new TransactionDescription(
        source.readLong(),
        Wire.readString(source),
        Wire.readString(source),
        Wire.readString(source),
        Wire.readVarInt(source),
        source.readLong(),
        Wire.readVarInt(source),
        Wire.readVarInt(source));
  }

  public TransactionDescription withPosition(long newPosition) {
    return new TransactionDescription(
        newPosition,
        producerGroup,
        topic,
        key,
        messageCount,
        preparedAtMs,
        checkCount,
        waitingCount);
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
    Wire.writeVarInt(target, waitingCount);
  }
}
