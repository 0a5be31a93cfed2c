package io.pomelo.broker.transaction;

/**
 * A counting Bloom filter of order keys, with one hash function. Every plain message asks whether
 * its key has a FIFO, and almost none has. The bits answer that from the processor's cache, which a
 * hash table of the keys does not fit.
 */
final class OrderKeyFilter {
  /** With 6,000 keys, one lookup in eleven is a false positive. */
  private static final int SLOT_COUNT = 1 << 16;

  private final int[] keyCounts = new int[SLOT_COUNT];

  /** Has a set bit for each slot whose count is not 0. */
  private final long[] occupiedSlots = new long[SLOT_COUNT / Long.SIZE];

  boolean mayContainKey(long orderKey) {
    int slot = getSlot(orderKey);
    return (occupiedSlots[slot / Long.SIZE] & (1L << slot)) != 0;
  }

  void addKey(long orderKey) {
    int slot = getSlot(orderKey);
    keyCounts[slot]++;
    occupiedSlots[slot / Long.SIZE] |= 1L << slot;
  }

  /** Removes a key that was added. */
  void removeKey(long orderKey) {
    int slot = getSlot(orderKey);
    if (--keyCounts[slot] == 0) {
      occupiedSlots[slot / Long.SIZE] &= ~(1L << slot);
    }
  }

  /** An order key is a hash already. */
  private static int getSlot(long orderKey) {
    return (int) orderKey & (SLOT_COUNT - 1);
  }
}
