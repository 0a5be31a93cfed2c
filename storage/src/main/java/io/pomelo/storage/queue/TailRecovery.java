package io.pomelo.storage.queue;

/**
 * Refills the tails at startup: a queue with n unwritten entries gets its last n in the journal.
 */
final class TailRecovery {
  private final ChunkPool pool;

  // Indexed by queue id. A new pool allocates in order, so each tail has consecutive addresses.
  private final int[] firstAddresses;
  private final int[] missingCounts;
  private long totalMissingCount;

  /** Allocates every tail from {@code pool}, which must be unused. */
  TailRecovery(QueueCatalog catalog, QueueTails tails, ChunkPool pool) {
    this.pool = pool;
    firstAddresses = new int[catalog.getQueueCount()];
    missingCounts = new int[catalog.getQueueCount()];
    for (int queueId = 0; queueId < catalog.getQueueCount(); queueId++) {
      int count = Math.toIntExact(catalog.getUnwrittenCount(queueId));
      if (count > 0) {
        firstAddresses[queueId] =
            allocateTail(tails, queueId, catalog.getUnwrittenOffset(queueId), count);
        missingCounts[queueId] = count;
        totalMissingCount += count;
      }
    }
  }

  long getMissingCount() {
    return totalMissingCount;
  }

  /** Takes the next older batch of journal entries. */
  void restoreEntries(EntryBatch entries) {
    for (int i = entries.getCount() - 1; i >= 0; i--) {
      int queueId = entries.getCrossReference(i);
      // An invalid queue id leaves an entry missing, which the journal then reports.
      if (queueId >= 0 && queueId < missingCounts.length && missingCounts[queueId] > 0) {
        missingCounts[queueId]--;
        totalMissingCount--;
        entries.setCrossReference(i, (int) (entries.getFirstOffset() + i));
        pool.storeEntry(firstAddresses[queueId] + missingCounts[queueId], entries, i);
      }
    }
  }

  private static int allocateTail(QueueTails tails, int queueId, long firstOffset, int count) {
    int firstAddress = tails.extendTail(queueId, firstOffset);
    for (int i = 1; i < count; i++) {
      tails.extendTail(queueId, firstOffset + i);
    }
    return firstAddress;
  }
}
