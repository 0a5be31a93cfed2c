package io.pomelo.broker.consumer.state;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The owners of a subscription's queues, by {@linkplain TopicQueues slot}. A queue is unowned,
 * granted, or revoked; a revoked queue keeps its owner until it is released.
 */
public final class OwnershipTable implements Encodable {
  private static final long NO_OWNER = 0;

  private @Nullable Member[] owners;
  private int[] epochs;
  private boolean[] revokedSlots;

  /** Copies share the arrays until a write, because ownership rarely changes. */
  private boolean isShared;

  public OwnershipTable(int slotCount) {
    owners = new Member[slotCount];
    epochs = new int[slotCount];
    revokedSlots = new boolean[slotCount];
  }

  private OwnershipTable(OwnershipTable original) {
    owners = original.owners;
    epochs = original.epochs;
    revokedSlots = original.revokedSlots;
    isShared = true;
  }

  static OwnershipTable decode(ByteBuf source, int slotCount, LongFunction<Member> membersById) {
    OwnershipTable table = new OwnershipTable(slotCount);
    for (int slot = 0; slot < slotCount; slot++) {
      long membershipId = Wire.readVarLong(source);
      if (membershipId != NO_OWNER) {
        table.assignQueue(slot, membersById.apply(membershipId), Wire.readVarInt(source));
        table.revokedSlots[slot] = source.readBoolean();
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

  /** See {@link Subscription#remapSlots}. */
  OwnershipTable remapSlots(int[] previousSlots) {
    OwnershipTable table = new OwnershipTable(previousSlots.length);
    for (int slot = 0; slot < previousSlots.length; slot++) {
      int previous = previousSlots[slot];
      if (previous >= 0) {
        table.owners[slot] = owners[previous];
        table.epochs[slot] = epochs[previous];
        table.revokedSlots[slot] = revokedSlots[previous];
      }
    }
    return table;
  }

  OwnershipTable createCopy() {
    isShared = true;
    return new OwnershipTable(this);
  }

  public @Nullable Member findOwner(int slot) {
    return owners[slot];
  }

  public boolean isOwnedBy(int slot, Member member) {
    return member.equals(owners[slot]);
  }

  public int countOwnedQueues() {
    return (int) Arrays.stream(owners).filter(Objects::nonNull).count();
  }

  public int getEpoch(int slot) {
    return epochs[slot];
  }

  public boolean isRevoked(int slot) {
    return revokedSlots[slot];
  }

  void assignQueue(int slot, Member owner, int epoch) {
    prepareWrite();
    owners[slot] = owner;
    epochs[slot] = epoch;
  }

  public void revokeQueue(int slot) {
    prepareWrite();
    revokedSlots[slot] = true;
  }

  void releaseQueue(int slot) {
    prepareWrite();
    owners[slot] = null;
    revokedSlots[slot] = false;
  }

  void releaseQueues(Member owner) {
    for (int slot = 0; slot < owners.length; slot++) {
      if (isOwnedBy(slot, owner)) {
        releaseQueue(slot);
      }
    }
  }

  private void prepareWrite() {
    if (isShared) {
      owners = owners.clone();
      epochs = epochs.clone();
      revokedSlots = revokedSlots.clone();
      isShared = false;
    }
  }
}
