package io.pomelo.broker.consumer.group;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.BitSet;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The owners of a subscription's queues, by {@linkplain TopicQueues slot}. A queue is unowned,
 * granted, or revoked; a revoked queue keeps its owner until it is released.
 */
final class OwnershipTable implements Encodable {
  private static final long NO_OWNER = 0;

  private final @Nullable Member[] owners;
  private final int[] epochs;
  private final BitSet revokedSlots;

  OwnershipTable(int slotCount) {
    owners = new Member[slotCount];
    epochs = new int[slotCount];
    revokedSlots = new BitSet();
  }

  private OwnershipTable(OwnershipTable original) {
    owners = original.owners.clone();
    epochs = original.epochs.clone();
    revokedSlots = (BitSet) original.revokedSlots.clone();
  }

  static OwnershipTable decode(ByteBuf source, int slotCount, LongFunction<Member> membersById) {
    OwnershipTable table = new OwnershipTable(slotCount);
    for (int slot = 0; slot < slotCount; slot++) {
      long membershipId = Wire.readVarLong(source);
      if (membershipId != NO_OWNER) {
        table.grantQueue(slot, membersById.apply(membershipId), Wire.readVarInt(source));
        table.revokedSlots.set(slot, source.readBoolean());
      }
    }
    return table;
  }

  /** Reads only the immutable id of each owner, so another thread may encode a copy. */
  @Override
  public void encode(ByteBuf target) {
    for (int slot = 0; slot < owners.length; slot++) {
      Member owner = owners[slot];
      Wire.writeVarLong(target, owner == null ? NO_OWNER : owner.getMembershipId());
      if (owner != null) {
        Wire.writeVarInt(target, epochs[slot]);
        target.writeBoolean(isRevoked(slot));
      }
    }
  }

  OwnershipTable createCopy() {
    return new OwnershipTable(this);
  }

  @Nullable Member findOwner(int slot) {
    return owners[slot];
  }

  boolean isOwnedBy(int slot, Member member) {
    return member.equals(owners[slot]);
  }

  int getEpoch(int slot) {
    return epochs[slot];
  }

  boolean isRevoked(int slot) {
    return revokedSlots.get(slot);
  }

  void grantQueue(int slot, Member owner, int epoch) {
    owners[slot] = owner;
    epochs[slot] = epoch;
  }

  void revokeQueue(int slot) {
    revokedSlots.set(slot);
  }

  void releaseQueue(int slot) {
    owners[slot] = null;
    revokedSlots.clear(slot);
  }

  void releaseQueues(Member owner) {
    for (int slot = 0; slot < owners.length; slot++) {
      if (isOwnedBy(slot, owner)) {
        releaseQueue(slot);
      }
    }
  }
}
