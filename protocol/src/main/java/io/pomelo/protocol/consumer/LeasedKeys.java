package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.metadata.HashRange;
import java.util.Collections;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The messages of a hash range for which only one member may run handler calls.
 *
 * @param isAll whether that holds for every message. The lists are then empty
 * @param keyHashes the keys of a member that orders by key, ascending
 * @param offsets the messages of an unordered member, ascending
 */
public record LeasedKeys(boolean isAll, List<Long> keyHashes, List<Long> offsets)
    implements Encodable {
  /** A member with more running calls in one hash range keeps {@link #ALL}. */
  public static final int MAX_COUNT = 4096;

  public static final LeasedKeys ALL = new LeasedKeys(true, List.of(), List.of());
  public static final LeasedKeys NONE = new LeasedKeys(false, List.of(), List.of());

  public LeasedKeys {
    isAll |= keyHashes.size() + offsets.size() > MAX_COUNT;
    keyHashes = isAll ? List.of() : List.copyOf(new TreeSet<>(keyHashes));
    offsets = isAll ? List.of() : List.copyOf(new TreeSet<>(offsets));
  }

  public static LeasedKeys decode(ByteBuf source) {
    return new LeasedKeys(
        source.readBoolean(),
        Wire.readList(source, MAX_COUNT, ByteBuf::readLong),
        Wire.readList(source, MAX_COUNT, ByteBuf::readLong));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target.writeBoolean(isAll), keyHashes, ByteBuf::writeLong);
    Wire.writeList(target, offsets, ByteBuf::writeLong);
  }

  public boolean isEmpty() {
    return !isAll && getCount() == 0;
  }

  /** Returns the number of listed keys and offsets. */
  public int getCount() {
    return keyHashes.size() + offsets.size();
  }

  public boolean containsKeyHash(long keyHash) {
    return Collections.binarySearch(keyHashes, keyHash) >= 0;
  }

  public boolean containsOffset(long offset) {
    return Collections.binarySearch(offsets, offset) >= 0;
  }

  /** Omits the keys that belong to another range. Any queue can have messages without a key. */
  public LeasedKeys selectKeysIn(HashRange range) {
    return new LeasedKeys(
        isAll,
        keyHashes.stream()
            .filter(hash -> hash == KeyHash.NO_KEY || range.contains(KeyHash.getRoutingHash(hash)))
            .toList(),
        offsets);
  }

  public LeasedKeys mergeWith(LeasedKeys other) {
    return new LeasedKeys(
        isAll || other.isAll,
        Stream.concat(keyHashes.stream(), other.keyHashes.stream()).toList(),
        Stream.concat(offsets.stream(), other.offsets.stream()).toList());
  }

  public LeasedKeys intersectWith(LeasedKeys other) {
    if (isAll || other.isAll) {
      return isAll ? other : this;
    }
    return new LeasedKeys(
        false,
        keyHashes.stream().filter(other::containsKeyHash).toList(),
        offsets.stream().filter(other::containsOffset).toList());
  }
}
