package io.pomelo.connector.cluster;

import io.netty.buffer.ByteBuf;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.connector.message.EncodedMessage;
import io.pomelo.connector.message.RocketMqMessage;
import io.pomelo.connector.message.StoreLocation;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.consumer.DeliveryEntries;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.security.Principal;
import io.pomelo.protocol.security.Privilege;

/** A message that was read from this node's broker group. */
public record LocatedMessage(
    RocketMqMessage message,
    StoreLocation location,
    long keyHash,
    boolean isTimer,
    MessageId messageId) {
  /** Converts the record at {@code index}, which belongs to {@code queue}. */
  public static LocatedMessage fromRecord(
      Gateway gateway, LocalQueue queue, ByteBuf buffer, int index, long offset, long position) {
    MessageId messageId = gateway.getMessageId(position).toOriginalId(buffer, index);
    return new LocatedMessage(
        RocketMqMessage.fromRecord(
            buffer, index, messageId, TopicNames.isRetryTopic(queue.topic().name())),
        queue.locateRecord(buffer, index, offset, position, gateway.getStoreHost()),
        MessageRecord.getKeyHash(buffer, index),
        MessageRecord.getDeliverAtMs(buffer, index) != MessageRecord.NOT_DELAYED,
        messageId);
  }

  /** Converts the current record of {@code entries}, which iterates over {@code buffer}. */
  public static LocatedMessage fromEntry(
      Gateway gateway, LocalQueue queue, ByteBuf buffer, DeliveryEntries entries) {
    return fromRecord(
        gateway,
        queue,
        buffer,
        entries.getRecordIndex(),
        entries.getStartOffset(),
        entries.getPosition());
  }

  public EncodedMessage encodeMessage() {
    return new EncodedMessage(message, location, keyHash);
  }

  /** Returns this message, or throws PERMISSION_DENIED. */
  public LocatedMessage checkReadableBy(Principal principal) {
    principal.checkPermission(Privilege.CONSUME, location.topic());
    return this;
  }
}
