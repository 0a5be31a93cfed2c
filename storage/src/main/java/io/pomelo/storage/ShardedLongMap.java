package io.pomelo.storage;

import java.util.Arrays;
import org.agrona.collections.Hashing;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;

/**
 * A hash map of longs for millions of keys. Rehashing and copying happen one small shard at a time,
 * so neither growth nor a snapshot stalls the replica thread.
 *
 * <p>A full shard splits in two (extendible hashing). A small map thus has few shards, which stay
 * in the processor's cache, so a lookup misses it once at most.
 */
public final class ShardedLongMap {
  /** What a lookup returns for an absent key. It cannot be stored. */
  public static final long MISSING_VALUE = -1;

  /** Just below the size at which a table of 64 KiB would grow. */
  private static final int MAX_SHARD_SIZE = 2560;

  /** Bounds the directory if many keys share their hash. Shards then grow instead. */
  private static final int MAX_DEPTH = 14;

  /** A shard never shrinks, so a larger one is replaced when it becomes empty. */
  private static final int MAX_EMPTY_SHARD_CAPACITY = 256;

  /**
   * The keys whose hashes agree in their lowest {@code depth} bits. A shard of an earlier {@code
   * generation} than the map's is shared with a snapshot.
   */
  private record Shard(Long2LongHashMap entries, int depth, long generation) {}

  /** Indexed by the low bits of a key's hash. A shard occupies every index with its bits. */
  private Shard[] directory = {new Shard(new Long2LongHashMap(MISSING_VALUE), 0, 0)};

  private long generation;
  private int size;

  public int getSize() {
    return size;
  }

  public long get(long key) {
    return size == 0 ? MISSING_VALUE : getShard(key).entries().get(key);
  }

  public boolean containsKey(long key) {
    return get(key) != MISSING_VALUE;
  }

  public void put(long key, long value) {
    Shard shard = getWritableShard(key);
    if (shard.entries().put(key, value) == MISSING_VALUE) {
      size++;
      if (shard.entries().size() >= MAX_SHARD_SIZE && shard.depth() < MAX_DEPTH) {
        splitShard(shard, hashKey(key));
      }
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
    Shard shard = getWritableShard(key);
    long value = shard.entries().remove(key);
    if (size == 0 && shard.depth() > 0) {
      directory = new Shard[] {createShard(0, 0)};
    } else if (shard.entries().isEmpty() && shard.entries().capacity() > MAX_EMPTY_SHARD_CAPACITY) {
      installShard(createShard(shard.depth(), 0), hashKey(key));
    }
    return value;
  }

  /**
   * Returns a copy that shares the shards, which another thread may read while this map changes.
   */
  public ShardedLongMap takeSnapshot() {
    ShardedLongMap snapshot = new ShardedLongMap();
    snapshot.directory = directory.clone();
    snapshot.size = size;
    snapshot.generation = ++generation;
    return snapshot;
  }

  /** Returns the keys in ascending order, which does not depend on the map's history. */
  public long[] listSortedKeys() {
    LongArrayList keys = new LongArrayList();
    for (int index = 0; index < directory.length; index++) {
      if (index < 1 << directory[index].depth()) {
        directory[index].entries().forEachLong((key, _) -> keys.addLong(key));
      }
    }
    long[] sortedKeys = keys.toLongArray();
    Arrays.sort(sortedKeys);
    return sortedKeys;
  }

  private Shard getShard(long key) {
    return directory[hashKey(key) & (directory.length - 1)];
  }

  private Shard getWritableShard(long key) {
    Shard shard = getShard(key);
    if (shard.generation() != generation) {
      shard = new Shard(new Long2LongHashMap(shard.entries()), shard.depth(), generation);
      installShard(shard, hashKey(key));
    }
    return shard;
  }

  private void splitShard(Shard shard, int hash) {
    int splitBit = 1 << shard.depth();
    if (directory.length == splitBit) {
      directory = Arrays.copyOf(directory, 2 * splitBit);
      System.arraycopy(directory, 0, directory, splitBit, splitBit);
    }
    installShard(createShard(shard.depth() + 1, MAX_SHARD_SIZE / 2), hash);
    installShard(createShard(shard.depth() + 1, MAX_SHARD_SIZE / 2), hash ^ splitBit);
    shard.entries().forEachLong((key, value) -> getShard(key).entries().put(key, value));
  }

  private Shard createShard(int depth, int capacity) {
    return new Shard(
        new Long2LongHashMap(capacity, Hashing.DEFAULT_LOAD_FACTOR, MISSING_VALUE),
        depth,
        generation);
  }

  private void installShard(Shard shard, int hash) {
    int stride = 1 << shard.depth();
    for (int index = hash & (stride - 1); index < directory.length; index += stride) {
      directory[index] = shard;
    }
  }

  /** Is independent of the hash within a shard. */
  private static int hashKey(long key) {
    return Integer.reverse((int) ((key * 0x9e3779b97f4a7c15L) >>> Integer.SIZE));
  }
}
