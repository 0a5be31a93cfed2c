package io.pomelo.storage.schedule;

import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.LongHashSet;

/** A set of log positions, sharded so that millions of them cause no long pause for rehashing. */
final class PositionSet {
  /** A prime, so that positions with a common stride spread over all shards. */
  private static final int SHARD_COUNT = 127;

  private final Int2ObjectHashMap<LongHashSet> shards = new Int2ObjectHashMap<>();

  private long size;

  long getSize() {
    return size;
  }

  void add(long position) {
    LongHashSet shard =
        shards.computeIfAbsent(Math.floorMod(position, SHARD_COUNT), _ -> new LongHashSet());
    if (shard.add(position)) {
      size++;
    }
  }

  boolean contains(long position) {
    LongHashSet shard = shards.get(Math.floorMod(position, SHARD_COUNT));
    return shard != null && shard.contains(position);
  }
}
