package io.pomelo.connector.cluster;

import io.netty.buffer.ByteBuf;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.client.consumer.origin.MessageOrigin;
import io.pomelo.connector.message.DeliveryOrigin;
import io.pomelo.connector.message.EncodedMessage;
import io.pomelo.connector.message.HostAddress;
import io.pomelo.connector.message.RocketMqMessage;
import io.pomelo.connector.message.StoreLocation;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.consumer.DeliveryEntries;
import io.pomelo.protocol.inspection.MessageFilter;
import io.pomelo.protocol.record.AddressedCopy;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.security.Principal;
import io.pomelo.protocol.security.Privilege;
import org.jspecify.annotations.Nullable;

/**
 * A message that was read from {@code queue}.
 *
 * @param recordId the id of the record in the log of the owner
 * @param address null unless the record is an {@link AddressedCopy}
 */
public record LocatedMessage(
    RocketMqMessage message,
    StoreLocation location,
    long keyHash,
    boolean isTimer,
    MessageId messageId,
    LocalQueue queue,
    long recordId,
    @Nullable Address address) {
  /** The consumer group of a copy, and the native id of its original, which may be empty. */
  public record Address(String consumerGroup, String originalId) {}

  /** Converts the record at {@code index}, which belongs to {@code queue}. */
  public static LocatedMessage fromRecord(
      Gateway gateway, LocalQueue queue, ByteBuf buffer, int index, long offset, long position) {
    MessageId messageId =
        gateway.getMessageId(queue.getGroupId(), position).toOriginalId(buffer, index);
    // Only the group that has stored a message first can follow it across several moves. A moved
    // queue's history has no other position until it is copied.
    boolean namesOrigin =
        messageId.position() == position
            || (messageId.belongsTo(gateway.getMetadata())
                && !gateway.getStoreHost(messageId.groupId()).equals(HostAddress.UNKNOWN));
    String addressee = AddressedCopy.findAddressee(buffer, index);
    long dueAtMs = MessageRecord.getDeliverAtMs(buffer, index);
    return new LocatedMessage(
        RocketMqMessage.fromRecord(
            buffer, index, messageId, TopicNames.isRetryTopic(queue.topic().name())),
        new StoreLocation(
            queue.topic().name(),
            queue.topic().topicId(),
            queue.getNumber(),
            offset,
            namesOrigin ? messageId.position() : position,
            gateway.getStoreHost(namesOrigin ? messageId.groupId() : queue.getGroupId()),
            dueAtMs > 0 ? dueAtMs : MessageFilter.getTimeMs(buffer, index)),
        MessageRecord.getKeyHash(buffer, index),
        dueAtMs != MessageRecord.NOT_DELAYED,
        messageId,
        queue,
        position,
        addressee == null
            ? null
            : new Address(
                addressee,
                MessageRecord.getProperties(buffer, index)
                    .getOrDefault(MessageOrigin.MESSAGE_ID, "")));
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

  /** Encodes the message for a lookup or a transaction's check. */
  public EncodedMessage encodeMessage() {
    return new EncodedMessage(message, location, recordId, keyHash, null, null);
  }

  /** Encodes the message for a consumer. */
  public EncodedMessage encodeDelivery() {
    return new EncodedMessage(
        message,
        location,
        recordId,
        keyHash,
        TopicNames.isRetryTopic(location.topic()) ? DeliveryOrigin.ofRetry(message) : getOrigin(),
        address == null ? null : address.consumerGroup());
  }

  /** Returns the origin of a message that is not a retry of the group that receives it. */
  public DeliveryOrigin getOrigin() {
    return new DeliveryOrigin(
        location.topic(),
        location.topicId(),
        queue.metadata().index(),
        address == null ? messageId.toString() : address.originalId());
  }

  /** Returns this message, or throws PERMISSION_DENIED. */
  public LocatedMessage checkReadableBy(Principal principal) {
    principal.checkPermission(Privilege.CONSUME, location.topic());
    return this;
  }
}
