package io.pomelo.storage.queue;

import io.pomelo.storage.CorruptionException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The write-back cache of all queues. A tail holds its queue's unwritten entries, preceded by
 * recently written ones, so that a reader who keeps up never needs the disk.
 */
final class WriteBackCache {
  /** The entries of one write, which can be evicted once it is durable. */
  private record WrittenRange(int queueId, long endOffset, long memoryBytes) {}

  private final QueueDirectory directory;
  private final QueueCatalog catalog;
  private final QueueLimits limits;
  private final TailJournal journal;
  private final WriteScheduler scheduler;
  private final ChunkPool pool = new ChunkPool();
  private final EntryBatch scratchEntry = new EntryBatch(1);
  private final ArrayDeque<WrittenRange> evictionQueue = new ArrayDeque<>();
  private @Nullable QueueTail[] tails = new QueueTail[0];
  private long writingBytes;
  private long evictableBytes;

  WriteBackCache(QueueDirectory directory, QueueCatalog catalog, QueueLimits limits) {
    this.directory = directory;
    this.catalog = catalog;
    this.limits = limits;
    journal = new TailJournal(directory, catalog, limits);
    scheduler = new WriteScheduler(limits);
  }

  /** Rebuilds the tails: a queue with n unwritten entries gets its last n from the journal. */
  void recoverTails() throws IOException {
    BitSet incompleteQueueIds = new BitSet();
    for (int queueId = 0; queueId < catalog.getQueueCount(); queueId++) {
      incompleteQueueIds.set(queueId, catalog.getUnwrittenCount(queueId) > 0);
    }
    if (!incompleteQueueIds.isEmpty()
        && !journal.readBackward(
            (entries, index) -> recoverEntry(entries, index, incompleteQueueIds))) {
      throw new CorruptionException(
          directory.getPath(),
          0,
          "the journal lacks entries of queue " + incompleteQueueIds.nextSetBit(0));
    }
  }

  boolean hasCapacity() {
    return pool.getUsedBytes() < limits.memoryBudgetBytes() && journal.hasCapacity();
  }

  long getMemoryBytes() {
    return pool.getUsedBytes();
  }

  boolean isWriting(int queueId) {
    return scheduler.isWriting(queueId);
  }

  long appendEntry(int queueId, long position, int size, int tagHash, int keyHash, long attribute) {
    scratchEntry.reset(0);
    scratchEntry.addEntry(position, size, tagHash, keyHash, attribute);
    scratchEntry.setCrossReference(0, (int) journal.getEndOffset());
    getOrCreateTail(queueId).appendEntry(scratchEntry, 0);
    journal.appendEntry(queueId, scratchEntry, 0);
    long offset = catalog.allocateOffset(queueId);
    if (Long.bitCount(catalog.getUnwrittenCount(queueId)) == 1) {
      updateScheduler(queueId);
    }
    return offset;
  }

  /** Copies {@code count} existing entries, or returns false if the first is not in memory. */
  boolean copyEntries(int queueId, long offset, int count, EntryBatch target) {
    QueueTail tail = findTail(queueId);
    if (tail == null || offset < tail.getStartOffset()) {
      return false;
    }
    tail.copyEntries(offset, count, target);
    return true;
  }

  /** Returns the first unwritten offset with at least {@code attribute}, or else the end offset. */
  long searchAttribute(int queueId, long attribute) {
    long lowOffset = catalog.getUnwrittenOffset(queueId);
    long highOffset = catalog.getEndOffset(queueId);
    // The first probe is the oldest entry, which usually ends the search.
    for (long offset = lowOffset; lowOffset < highOffset; offset = (lowOffset + highOffset) >>> 1) {
      if (loadEntry(queueId, offset).getAttribute(0) < attribute) {
        lowOffset = offset + 1;
      } else {
        highOffset = offset;
      }
    }
    return lowOffset;
  }

  /** Drops the entries below {@code offset} from a queue that has no files. */
  void discardBefore(int queueId, long offset) {
    if (offset > catalog.getUnwrittenOffset(queueId)) {
      advanceUnwrittenOffset(queueId, offset);
    }
    releaseBefore(queueId, offset);
  }

  /** Submits everything that the next catalog snapshot needs, and shortens the journal. */
  void prepareCheckpoint() {
    journal.flushBuffer();
    journal.retireFilesBefore(scheduler.getOldestJournalOffset());
  }

  /** Starts only as many writes as the limits require, so syncs are paced by the append rate. */
  void startWrites() {
    while (true) {
      boolean needsMemory =
          pool.getUsedBytes() - evictableBytes - writingBytes > limits.getWriteThresholdBytes();
      int queueId = scheduler.startWrite(journal.getEndOffset(), needsMemory);
      if (queueId == WriteScheduler.NO_QUEUE) {
        return;
      }
      writeTail(queueId);
    }
  }

  private void writeTail(int queueId) {
    int count = (int) Math.min(catalog.getUnwrittenCount(queueId), limits.getMaxWriteEntries());
    EntryBatch entries = new EntryBatch(count);
    getOrCreateTail(queueId).copyEntries(catalog.getUnwrittenOffset(queueId), count, entries);
    FileAppend append =
        FileAppend.planAppend(
            queueId, catalog.getFiles(queueId), entries, limits.getMaxFileBlocks());
    long memoryBytes =
        QueueTail.countChunks(entries.getFirstOffset(), entries.getEndOffset())
            * ChunkPool.CHUNK_BYTES;
    WrittenRange range = new WrittenRange(queueId, entries.getEndOffset(), memoryBytes);
    writingBytes += memoryBytes;
    directory.submitAppend(append, () -> finishWrite(append, range));
  }

  private void finishWrite(FileAppend append, WrittenRange range) {
    int queueId = range.queueId();
    scheduler.finishWrite(queueId);
    writingBytes -= range.memoryBytes();
    boolean wasQueueCleared = catalog.getUnwrittenOffset(queueId) >= range.endOffset();
    if (!wasQueueCleared) {
      catalog.putLastFile(append.file());
      advanceUnwrittenOffset(queueId, range.endOffset());
      addEvictableRange(range);
    } else if (append.createsFile()) {
      catalog.addRetiredFile(append.file());
    }
  }

  private void addEvictableRange(WrittenRange range) {
    evictionQueue.add(range);
    evictableBytes += range.memoryBytes();
    while (evictableBytes > limits.getWrittenCacheBytes()) {
      WrittenRange oldest = evictionQueue.remove();
      evictableBytes -= oldest.memoryBytes();
      releaseBefore(oldest.queueId(), oldest.endOffset());
    }
  }

  private void advanceUnwrittenOffset(int queueId, long offset) {
    catalog.setUnwrittenOffset(queueId, offset);
    updateScheduler(queueId);
  }

  private void updateScheduler(int queueId) {
    long unwrittenCount = catalog.getUnwrittenCount(queueId);
    if (unwrittenCount == 0) {
      scheduler.markClean(queueId);
      return;
    }
    // The journal is far shorter than 2^31 entries, so the low 32 bits identify an offset.
    int age =
        (int) journal.getEndOffset()
            - loadEntry(queueId, catalog.getUnwrittenOffset(queueId)).getCrossReference(0);
    scheduler.markDirty(queueId, unwrittenCount, journal.getEndOffset() - age);
  }

  private boolean recoverEntry(EntryBatch entries, int index, BitSet incompleteQueueIds) {
    int queueId = entries.getCrossReference(index);
    if (incompleteQueueIds.get(queueId)) {
      QueueTail tail = getOrCreateTail(queueId);
      entries.setCrossReference(index, (int) (entries.getFirstOffset() + index));
      tail.prependEntry(entries, index);
      if (tail.getStartOffset() == catalog.getUnwrittenOffset(queueId)) {
        incompleteQueueIds.clear(queueId);
        updateScheduler(queueId);
      }
    }
    return !incompleteQueueIds.isEmpty();
  }

  /** Returns a batch of one cached entry, which is valid until the next call on this cache. */
  private EntryBatch loadEntry(int queueId, long offset) {
    getOrCreateTail(queueId).copyEntries(offset, 1, scratchEntry);
    return scratchEntry;
  }

  private void releaseBefore(int queueId, long offset) {
    QueueTail tail = findTail(queueId);
    if (tail != null) {
      tail.releaseBefore(offset);
      if (tail.isEmpty()) {
        tails[queueId] = null;
      }
    }
  }

  private @Nullable QueueTail findTail(int queueId) {
    return queueId < tails.length ? tails[queueId] : null;
  }

  private QueueTail getOrCreateTail(int queueId) {
    QueueTail tail = findTail(queueId);
    if (tail == null) {
      if (queueId >= tails.length) {
        tails = Arrays.copyOf(tails, Math.max(queueId + 1, 2 * tails.length));
      }
      tail = new QueueTail(pool, catalog.getEndOffset(queueId));
      tails[queueId] = tail;
    }
    return tail;
  }
}
