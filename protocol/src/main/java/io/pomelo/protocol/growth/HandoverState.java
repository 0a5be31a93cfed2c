package io.pomelo.protocol.growth;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.Wire;
import java.util.List;
import java.util.stream.Stream;

/**
 * The keys for which the successors of one sealed queue must wait. A key is given as the low 32
 * bits of its hash.
 *
 * @param handoverOffset the end of the messages that precede the successors'; only timers follow it
 * @param hasBacklog whether too many of those are unacknowledged to list their keys, or there is no
 *     subscription
 * @param unacknowledgedKeys the keys of those messages, unless {@code hasBacklog}
 * @param heldKeys the keys with messages that wait for the decision of a transaction
 */
public record HandoverState(
    long handoverOffset,
    boolean hasBacklog,
    List<Integer> unacknowledgedKeys,
    List<Integer> heldKeys)
    implements Encodable {
  /** The state of a queue that has been removed. */
  public static final HandoverState COMPLETE = new HandoverState(0, false, List.of(), List.of());

  public static HandoverState decode(ByteBuf source) {
    return new HandoverState(
        Wire.readVarLong(source),
        source.readBoolean(),
        Wire.readList(source, ByteBuf::readInt),
        Wire.readList(source, ByteBuf::readInt));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarLong(target, handoverOffset);
    Wire.writeList(target.writeBoolean(hasBacklog), unacknowledgedKeys, ByteBuf::writeInt);
    Wire.writeList(target, heldKeys, ByteBuf::writeInt);
  }

  /** Returns the listed keys that have yet to be handled. Messages without a key have no order. */
  public List<Integer> listPendingKeys() {
    return Stream.concat(unacknowledgedKeys.stream(), heldKeys.stream())
        .filter(key -> key != KeyHash.NO_KEY)
        .toList();
  }

  /** Returns whether no key has to wait, which stays so unless the subscription is reset. */
  public boolean isComplete() {
    return !hasBacklog && unacknowledgedKeys.isEmpty() && heldKeys.isEmpty();
  }
}
