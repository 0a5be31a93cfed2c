package io.pomelo.protocol.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * The response to GET_SUBSCRIPTION_CHANGES, which a leader sends to any replica of another broker
 * group. That request's body is an {@code i64}: the last {@code sequence} received, or 0.
 *
 * @param leaderId the answering node if it leads its group, or -1
 * @param sequence the group's replicated count of changes, as far as this response covers them
 * @param unconfirmedGroups the groups whose changes that leader cannot pass on
 * @param timeMs the group's current time, or 0 if it is unknown, as from version 0.2
 */
public record SubscriptionChanges(
    int leaderId,
    long metadataVersion,
    long sequence,
    List<SubscriptionHistory> histories,
    List<UnconfirmedGroup> unconfirmedGroups,
    long timeMs)
    implements Encodable {
  /** Further changes may follow a response with this many. */
  public static final int MAX_HISTORIES = 256;

  /** A broker group whose subscriptions are known only up to the time {@code confirmedMs}. */
  public record UnconfirmedGroup(int groupId, long confirmedMs) implements Encodable {
    public static UnconfirmedGroup decode(ByteBuf source) {
      return new UnconfirmedGroup(source.readInt(), source.readLong());
    }

    @Override
    public void encode(ByteBuf target) {
      target.writeInt(groupId).writeLong(confirmedMs);
    }
  }

  public static SubscriptionChanges decode(ByteBuf source) {
    return new SubscriptionChanges(
        source.readInt(),
        source.readLong(),
        source.readLong(),
        Wire.readList(source, MAX_HISTORIES, SubscriptionHistory::decode),
        Wire.readList(source, UnconfirmedGroup::decode),
        source.isReadable() ? source.readLong() : 0);
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeInt(leaderId).writeLong(metadataVersion).writeLong(sequence);
    Wire.writeList(target, histories);
    Wire.writeList(target, unconfirmedGroups);
    target.writeLong(timeMs);
  }
}
