package io.pomelo.broker.transaction;

import java.util.BitSet;
import org.agrona.collections.Hashing;

/**
 * Rules out most keys that have no FIFO. Every message asks, and these 4 KiB of bits stay in the
 * processor's cache, while a lookup in the map of FIFOs misses it several times.
 */
final class OrderKeyFilter {
  private static final int SLOT_COUNT = 1 << 15;

  private final BitSet usedSlots = new BitSet(SLOT_COUNT);
  private final int[] keyCounts = new int[SLOT_COUNT];

  boolean mayContainKey(long orderKey) {
    return usedSlots.get(getSlot(orderKey));
  }

  void addKey(long orderKey) {
    int slot = getSlot(orderKey);
    keyCounts[slot]++;
    usedSlots.set(slot);
  }

  /** {@code orderKey} must have been added. */
  void removeKey(long orderKey) {
    int slot = getSlot(orderKey);
    if (--keyCounts[slot] == 0) {
      usedSlots.clear(slot);
    }
  }

  private static int getSlot(long orderKey) {
    return Hashing.hash(orderKey, SLOT_COUNT - 1);
  }
}
