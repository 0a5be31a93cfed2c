package io.pomelo.storage.queue;

/**
 * Entries that have their offsets, and are not in their tails yet.
 *
 * <p>With many queues, nearly every append misses the processor's cache, and the code between two
 * messages is too long for those misses to overlap. Here each step is a short loop over all pending
 * entries, whose iterations are independent. See journal/apply-cost.md.
 */
final class PendingAppends {
  private static final int CAPACITY = 256;

  private final QueueCatalog catalog;
  private final QueueTails tails;
  private final ChunkPool pool;
  private final WriteScheduler scheduler;

  /** Its offsets are those of the journal. */
  private final EntryBatch entries = new EntryBatch(CAPACITY);

  private final int[] queueIds = new int[CAPACITY];
  private final long[] offsets = new long[CAPACITY];
  private final long[] unwrittenCounts = new long[CAPACITY];
  private final int[] addresses = new int[CAPACITY];

  PendingAppends(
      QueueCatalog catalog,
      QueueTails tails,
      ChunkPool pool,
      WriteScheduler scheduler,
      long journalOffset) {
    this.catalog = catalog;
    this.tails = tails;
    this.pool = pool;
    this.scheduler = scheduler;
    entries.reset(journalOffset);
  }

  /** Adds the entry that was last appended to the journal. */
  void addEntry(
      int queueId,
      long offset,
      long position,
      int size,
      int checksum,
      int tagHash,
      long keyHash,
      long attribute) {
    int index = entries.getCount();
    queueIds[index] = queueId;
    offsets[index] = offset;
    entries.addEntry(position, size, checksum, tagHash, keyHash, attribute);
    entries.setCrossReference(index, (int) (entries.getFirstOffset() + index));
    if (entries.isFull()) {
      storeEntries();
    }
  }

  /** Moves all entries to their tails. It must precede each use of the tails or the scheduler. */
  void storeEntries() {
    int count = entries.getCount();
    for (int i = 0; i < count; i++) {
      unwrittenCounts[i] = offsets[i] + 1 - catalog.getUnwrittenOffset(queueIds[i]);
    }
    for (int i = 0; i < count; i++) {
      addresses[i] = tails.extendTail(queueIds[i], offsets[i]);
    }
    pool.storeEntries(addresses, entries);
    for (int i = 0; i < count; i++) {
      if (unwrittenCounts[i] == 1) {
        scheduler.markDirty(queueIds[i], 1, entries.getFirstOffset() + i);
      } else if (Long.bitCount(unwrittenCounts[i]) == 1) {
        scheduler.setUnwrittenCount(queueIds[i], unwrittenCounts[i]);
      }
    }
    entries.reset(entries.getEndOffset());
  }
}
