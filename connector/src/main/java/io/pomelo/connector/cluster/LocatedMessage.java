package io.pomelo.connector.cluster;

import io.netty.buffer.ByteBuf;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.connector.message.EncodedMessage;
import io.pomelo.connector.message.RocketMqMessage;
import io.pomelo.connector.message.StoreLocation;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.consumer.DeliveryEntries;
import io.pomelo.protocol.inspection.MessageFilter;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.security.Principal;
import io.pomelo.protocol.security.Privilege;

/** A message that was read from {@code queue}. */
public record LocatedMessage(
    RocketMqMessage message,
    StoreLocation location,
    long keyHash,
    boolean isTimer,
    MessageId messageId,
    LocalQueue queue) {
  /** Converts the record at {@code index}, which belongs to {@code queue}. */
  public static LocatedMessage fromRecord(
      Gateway gateway, LocalQueue queue, ByteBuf buffer, int index, long offset, long position) {
    MessageId messageId =
        gateway.getMessageId(queue.getGroupId(), position).toOriginalId(buffer, index);
    // A moved queue's history has its original position until it is copied.
    int storeGroupId = messageId.position() == position ? messageId.groupId() : queue.getGroupId();
    long dueAtMs = MessageRecord.getDeliverAtMs(buffer, index);
    return new LocatedMessage(
        RocketMqMessage.fromRecord(
            buffer, index, messageId, TopicNames.isRetryTopic(queue.topic().name())),
        new StoreLocation(
            queue.topic().name(),
            queue.topic().topicId(),
            queue.getNumber(),
            offset,
            position,
            gateway.getStoreHost(storeGroupId),
            dueAtMs > 0 ? dueAtMs : MessageFilter.getTimeMs(buffer, index)),
        MessageRecord.getKeyHash(buffer, index),
        dueAtMs != MessageRecord.NOT_DELAYED,
        messageId,
        queue);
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
