package io.pomelo.protocol.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * The response to GET_SUBSCRIPTION_CHANGES, which a leader sends to any replica of another broker
 * group. That request's body is an {@code i64}: the last {@code sequence} received, or 0.
 *
 * @param leaderId the leader of the answering group, or -1
 * @param sequence the group's replicated count of changes, as far as this response covers them
 */
public record SubscriptionChanges(
    int leaderId, long metadataVersion, long sequence, List<SubscriptionHistory> histories)
    implements Encodable {
  /** Further changes may follow a response with this many. */
  public static final int MAX_HISTORIES = 256;

  public static SubscriptionChanges decode(ByteBuf source) {
    return new SubscriptionChanges(
        source.readInt(),
        source.readLong(),
        source.readLong(),
        Wire.readList(source, MAX_HISTORIES, SubscriptionHistory::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeInt(leaderId).writeLong(metadataVersion).writeLong(sequence);
    Wire.writeList(target, histories);
  }
}
