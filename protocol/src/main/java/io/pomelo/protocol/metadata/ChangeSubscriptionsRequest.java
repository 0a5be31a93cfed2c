package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.Wire;
import java.util.List;
import java.util.UUID;

/**
 * CHANGE_SUBSCRIPTIONS, from the leader of a broker group to the controller. The response is a
 * {@link MetadataChangeResponse}. The controller skips an item whose subject has changed after
 * {@code baseVersion}, so the sender applies the response's version and then decides again.
 */
public record ChangeSubscriptionsRequest(
    UUID clusterId, int groupId, long baseVersion, Action action, List<Item> items)
    implements Encodable {
  /** The order of the constants is part of the format. */
  public enum Action {
    /** Adds the missing items. The {@code startMs} of each is its age, and not a time. */
    CREATE,
    /** Adds subscriptions that the group already has. Of two starts, the earlier one is kept. */
    IMPORT,
    /** Has no items. The table has all subscriptions of the group. */
    FINISH_IMPORT,
    SET_FILTER,
    /** Deletes the subscriptions that still have the items' {@code createdVersion}. */
    DELETE
  }

  /** One subscription, of which each action uses some fields. */
  public record Item(String consumerGroup, int topicId, SubscriptionMetadata subscription)
      implements Encodable {
    public Item {
      Limits.checkName("consumer group", consumerGroup);
    }

    public static Item decode(ByteBuf source) {
      return new Item(
          Wire.readString(source), Wire.readVarInt(source), SubscriptionMetadata.decode(source));
    }

    public long computeSizeBytes() {
      return subscription.computeSizeBytes(consumerGroup);
    }

    @Override
    public void encode(ByteBuf target) {
      Wire.writeString(target, consumerGroup);
      Wire.writeVarInt(target, topicId);
      subscription.encode(target);
    }
  }

  public static ChangeSubscriptionsRequest decode(ByteBuf source) {
    return new ChangeSubscriptionsRequest(
        Wire.readUuid(source),
        Wire.readVarInt(source),
        Wire.readVarLong(source),
        readAction(source),
        Wire.readList(source, Item::decode));
  }

  private static Action readAction(ByteBuf source) {
    int code = source.readUnsignedByte();
    if (code >= Action.values().length) {
      throw Wire.newMalformedException("unknown subscription action " + code);
    }
    return Action.values()[code];
  }

  @Override
  @SuppressWarnings("EnumOrdinal")
  public void encode(ByteBuf target) {
    Wire.writeUuid(target, clusterId);
    Wire.writeVarInt(target, groupId);
    Wire.writeVarLong(target, baseVersion);
    Wire.writeList(target.writeByte(action.ordinal()), items);
  }
}
