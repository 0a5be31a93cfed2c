package io.pomelo.storage;

import java.util.Arrays;
import java.util.BitSet;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A hash map of longs for millions of keys. Rehashing and copying happen one small shard at a time,
 * so neither growth nor a snapshot stalls the replica thread.
 */
public final class ShardedLongMap {
  /** What a lookup returns for an absent key. It cannot be stored. */
  public static final long MISSING_VALUE = -1;

  /** A prime, so that keys with a common stride spread over all shards. */
  private static final int SHARD_COUNT = 1021;

  /** A shard never shrinks, so a larger one is dropped when it becomes empty. */
  private static final int MAX_EMPTY_SHARD_CAPACITY = 32;

  private final @Nullable Long2LongHashMap[] shards = new Long2LongHashMap[SHARD_COUNT];

  /** The shards that a snapshot also references, and that a change must therefore copy first. */
  private final BitSet sharedShards = new BitSet();

  private int size;

  public int getSize() {
    return size;
  }

  public long get(long key) {
    Long2LongHashMap shard = size == 0 ? null : shards[Math.floorMod(key, SHARD_COUNT)];
    return shard == null ? MISSING_VALUE : shard.get(key);
  }

  public boolean containsKey(long key) {
    return get(key) != MISSING_VALUE;
  }

  public void put(long key, long value) {
    if (getWritableShard(key).put(key, value) == MISSING_VALUE) {
      size++;
    }
  }

  /** Adds {@code key} with the value 0, for use of the map as a set. */
  public void addKey(long key) {
    put(key, 0);
  }

  /** Removes {@code key}, and returns its value. */
  public long remove(long key) {
    if (!containsKey(key)) {
      return MISSING_VALUE;
    }
    size--;
    Long2LongHashMap shard = getWritableShard(key);
    long value = shard.remove(key);
    if (shard.isEmpty() && shard.capacity() > MAX_EMPTY_SHARD_CAPACITY) {
      shards[Math.floorMod(key, SHARD_COUNT)] = null;
    }
    return value;
  }

  /** Returns a copy in constant time, which another thread may read while this map changes. */
  public ShardedLongMap takeSnapshot() {
    ShardedLongMap snapshot = new ShardedLongMap();
    System.arraycopy(shards, 0, snapshot.shards, 0, SHARD_COUNT);
    snapshot.size = size;
    snapshot.sharedShards.set(0, SHARD_COUNT);
    sharedShards.set(0, SHARD_COUNT);
    return snapshot;
  }

  /** Returns the keys in ascending order, which does not depend on the map's history. */
  public long[] listSortedKeys() {
    LongArrayList keys = new LongArrayList();
    for (Long2LongHashMap shard : shards) {
      if (shard != null) {
        shard.forEachLong((key, _) -> keys.addLong(key));
      }
    }
    long[] sortedKeys = keys.toLongArray();
    Arrays.sort(sortedKeys);
    return sortedKeys;
  }

  private Long2LongHashMap getWritableShard(long key) {
    int index = Math.floorMod(key, SHARD_COUNT);
    Long2LongHashMap shard = shards[index];
    if (shard == null || sharedShards.get(index)) {
      shard = shard == null ? new Long2LongHashMap(MISSING_VALUE) : new Long2LongHashMap(shard);
      shards[index] = shard;
      sharedShards.clear(index);
    }
    return shard;
  }
}
