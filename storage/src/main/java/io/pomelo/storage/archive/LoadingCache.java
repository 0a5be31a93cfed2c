package io.pomelo.storage.archive;

import io.pomelo.storage.object.ObjectStoreException;
import java.util.LinkedHashMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The most recently used values up to a total size, for any thread. Concurrent requests for a value
 * share one load. Unlike a library's cache, it evicts deterministically, as the simulator requires.
 */
final class LoadingCache<K, V> {
  /** Blocks. */
  @FunctionalInterface
  interface Loader<V> {
    V loadValue() throws ObjectStoreException;
  }

  private static final int SLOT_BYTES = 200;

  private static final class Slot<V> {
    /** Guarded by the slot. */
    @Nullable V value;

    /** Guarded by the cache. */
    long byteCount = SLOT_BYTES;
  }

  private final long maxBytes;
  private final ToLongFunction<V> sizes;
  private final LinkedHashMap<K, Slot<V>> slots = new LinkedHashMap<>(16, 0.75f, true);
  private long byteCount;

  LoadingCache(long maxBytes, ToLongFunction<V> sizes) {
    this.maxBytes = maxBytes;
    this.sizes = sizes;
  }

  V getValue(K key, Loader<V> loader) throws ObjectStoreException {
    Slot<V> slot = getSlot(key);
    synchronized (slot) {
      V value = slot.value;
      if (value == null) {
        value = loader.loadValue();
        slot.value = value;
        addBytes(key, slot, sizes.applyAsLong(value));
      }
      return value;
    }
  }

  /** Returns whether {@code key} has been requested or marked recently. */
  synchronized boolean containsKey(K key) {
    return slots.containsKey(key);
  }

  /** Makes {@link #containsKey} true without a load. */
  void markKey(K key) {
    getSlot(key);
  }

  synchronized void removeKey(K key) {
    Slot<V> slot = slots.remove(key);
    byteCount -= slot == null ? 0 : slot.byteCount;
  }

  private synchronized Slot<V> getSlot(K key) {
    Slot<V> slot = slots.get(key);
    if (slot == null) {
      slot = new Slot<>();
      slots.put(key, slot);
      byteCount += slot.byteCount;
      evictSlots();
    }
    return slot;
  }

  private synchronized void addBytes(K key, Slot<V> slot, long addedBytes) {
    if (slot.equals(slots.get(key))) {
      slot.byteCount += addedBytes;
      byteCount += addedBytes;
      evictSlots();
    }
  }

  private void evictSlots() {
    while (byteCount > maxBytes && slots.size() > 1) {
      removeKey(slots.sequencedKeySet().getFirst());
    }
  }
}
