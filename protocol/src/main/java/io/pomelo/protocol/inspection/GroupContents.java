package io.pomelo.protocol.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.metadata.SubscriptionTable;
import io.pomelo.protocol.metadata.TopicAttributes;
import java.util.List;

/**
 * What an adoption or a rejoin compares of two broker groups.
 *
 * @param prefixes of the queues that a move or a merge has given a prefix
 * @param lastHandoverPosition no record from this log position on has left the group; 0 if none has
 * @param ownershipVersion the record id of the group's last gain or loss of a shard, or 0
 */
public record GroupContents(
    RecordIdRanges recordIds,
    long metadataVersion,
    SubscriptionTable subscriptions,
    List<QueuePrefix> prefixes,
    long lastHandoverPosition,
    long ownershipVersion,
    TopicAttributes attributes)
    implements Encodable {
  /**
   * The offsets of a queue that are not in the order of the group's log.
   *
   * @param remoteEndOffset the lower offsets are stored in group {@code sourceGroupId}; 0 if none
   *     is
   */
  public record QueuePrefix(int queueId, long endOffset, long remoteEndOffset, int sourceGroupId)
      implements Encodable {
    static QueuePrefix decode(ByteBuf source) {
      return new QueuePrefix(
          source.readInt(), source.readLong(), source.readLong(), source.readInt());
    }

    @Override
    public void encode(ByteBuf target) {
      target.writeInt(queueId).writeLong(endOffset).writeLong(remoteEndOffset);
      target.writeInt(sourceGroupId);
    }
  }

  static GroupContents decode(ByteBuf source) {
    return new GroupContents(
        RecordIdRanges.decode(source),
        source.readLong(),
        SubscriptionTable.decode(source),
        Wire.readList(source, QueuePrefix::decode),
        source.readLong(),
        source.readLong(),
        TopicAttributes.decode(source));
  }

  @Override
  public void encode(ByteBuf target) {
    recordIds.encode(target);
    subscriptions.encode(target.writeLong(metadataVersion));
    Wire.writeList(target, prefixes);
    target.writeLong(lastHandoverPosition).writeLong(ownershipVersion);
    attributes.encode(target);
  }
}
