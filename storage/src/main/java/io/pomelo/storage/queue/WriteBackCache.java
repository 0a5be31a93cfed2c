package io.pomelo.storage.queue;

import io.pomelo.storage.log.ReferenceChecksum;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * The write-back cache of all queues. A tail holds its queue's unwritten entries, preceded by
 * recently written ones, so that a reader who keeps up never needs the disk.
 */
final class WriteBackCache {
  /** The entries of one write, which can be evicted once it is durable. */
  private record WrittenRange(int queueId, long endOffset, long memoryBytes) {
    static WrittenRange of(FileAppend append) {
      EntryBatch entries = append.entries();
      long chunkCount = QueueTails.countChunks(entries.getFirstOffset(), entries.getEndOffset());
      return new WrittenRange(
          append.file().queueId(), entries.getEndOffset(), chunkCount * ChunkPool.CHUNK_BYTES);
    }
  }

  // Enough to keep the background executor busy, and few enough not to delay a checkpoint.
  private static final int MAX_WRITING_BATCHES = 2;
  private static final int MAX_BATCH_FILES = 32;

  /** Bounds the copying in one poll. A batch ends with the file that reaches this count. */
  private static final int MAX_BATCH_ENTRIES = 16_384;

  private final QueueDirectory directory;
  private final QueueCatalog catalog;
  private final QueueLimits limits;
  private final Supplier<EntryFormat> format;
  private final TailJournal journal;
  private final WriteScheduler scheduler;
  private final ChunkPool pool;
  private final EntryBatch scratchEntry = new EntryBatch(1);
  private final ArrayDeque<WrittenRange> evictionQueue = new ArrayDeque<>();
  private final QueueTails tails;
  private final PendingAppends pending;
  private int writingBatchCount;
  private long writingBytes;
  private long evictableBytes;

  WriteBackCache(
      QueueDirectory directory,
      QueueCatalog catalog,
      QueueLimits limits,
      Supplier<EntryFormat> format) {
    this.format = format;
    this.directory = directory;
    this.catalog = catalog;
    this.limits = limits;
    journal = new TailJournal(directory, catalog, limits, format);
    scheduler = new WriteScheduler(limits);
    pool = new ChunkPool(limits.memoryBudgetBytes());
    tails = new QueueTails(catalog, pool);
    pending = new PendingAppends(catalog, tails, pool, scheduler, journal.getEndOffset());
  }

  /** Rebuilds the tails from the journal. This call blocks. */
  void recoverTails() throws IOException {
    TailRecovery recovery = new TailRecovery(catalog, tails, pool);
    journal.replayBackward(recovery);
    for (int queueId = 0; queueId < catalog.getQueueCount(); queueId++) {
      updateScheduler(queueId);
    }
  }

  boolean hasCapacity() {
    return pool.getUsedBytes() < limits.memoryBudgetBytes() && journal.hasCapacity();
  }

  long getMemoryBytes() {
    pending.storeEntries();
    return pool.getUsedBytes();
  }

  boolean isWriting(int queueId) {
    return scheduler.isWriting(queueId);
  }

  long appendEntry(
      int queueId,
      long position,
      int size,
      int checksum,
      int tagHash,
      long keyHash,
      long attribute) {
    if (format.get() == EntryFormat.NARROW) {
      // Otherwise an entry would depend on whether its replica has restarted since.
      checksum = ReferenceChecksum.NONE;
      keyHash = Integer.toUnsignedLong((int) keyHash);
    }
    long offset = catalog.allocateOffset(queueId);
    journal.appendEntry(queueId, position, size, checksum, tagHash, keyHash, attribute);
    pending.addEntry(queueId, offset, position, size, checksum, tagHash, keyHash, attribute);
    return offset;
  }

  /** Copies {@code count} existing entries, or returns false if the first is not in memory. */
  boolean copyEntries(int queueId, long offset, int count, EntryBatch target) {
    pending.storeEntries();
    if (!tails.containsOffset(queueId, offset)) {
      return false;
    }
    tails.copyEntries(queueId, offset, count, target);
    return true;
  }

  /** Returns the first unwritten offset with at least {@code attribute}, or else the end offset. */
  long searchAttribute(int queueId, long attribute) {
    pending.storeEntries();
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
    pending.storeEntries();
    if (offset > catalog.getUnwrittenOffset(queueId)) {
      advanceUnwrittenOffset(queueId, offset);
    }
    tails.releaseBefore(queueId, offset);
  }

  void releaseQueues(int queueIdLimit) {
    pending.storeEntries();
    tails.releaseQueues(queueIdLimit);
    scheduler.releaseCleanQueues();
  }

  void flushJournal() {
    journal.flushBuffer();
  }

  /**
   * Writes every tail that needs the journal's {@code file}, so that a checkpoint can retire it.
   */
  void replaceJournalFile(QueueFile file) {
    pending.storeEntries();
    scheduler.forceWritesBefore(journal.finishFile(file.firstOffset()));
  }

  boolean isReplacingJournal() {
    return scheduler.hasForcedWrites();
  }

  /** Returns whether the next checkpoint will stop referencing about a full file or more. */
  boolean hasObsoleteFiles() {
    pending.storeEntries();
    List<QueueFile> journalFiles = catalog.getFiles(QueueFile.JOURNAL_QUEUE_ID);
    return (journalFiles.size() > 1
            && journalFiles.getFirst().endOffset() <= scheduler.getOldestJournalOffset())
        || catalog.getRetiredFiles().stream().mapToLong(QueueFile::blockCount).sum()
            >= limits.getMaxFileBlocks();
  }

  /** Submits everything that the next catalog snapshot needs, and shortens the journal. */
  void prepareCheckpoint() {
    pending.storeEntries();
    journal.flushBuffer();
    journal.retireFilesBefore(scheduler.getOldestJournalOffset());
  }

  /** Starts only as many writes as the limits require, so syncs are paced by the append rate. */
  void startWrites() {
    pending.storeEntries();
    if (writingBatchCount == MAX_WRITING_BATCHES) {
      return;
    }
    List<FileAppend> batch = new ArrayList<>();
    int entryCount = 0;
    while (batch.size() < MAX_BATCH_FILES && entryCount < MAX_BATCH_ENTRIES) {
      boolean needsMemory =
          pool.getUsedBytes() - evictableBytes - writingBytes > limits.getWriteThresholdBytes();
      int queueId = scheduler.startWrite(journal.getEndOffset(), needsMemory);
      if (queueId == WriteScheduler.NO_QUEUE) {
        break;
      }
      FileAppend append = planWrite(queueId);
      writingBytes += WrittenRange.of(append).memoryBytes();
      entryCount += append.entries().getCount();
      batch.add(append);
    }
    if (!batch.isEmpty()) {
      writingBatchCount++;
      directory.submitAppends(
          batch,
          () -> {
            writingBatchCount--;
            batch.forEach(this::finishWrite);
          });
    }
  }

  private FileAppend planWrite(int queueId) {
    int count = (int) Math.min(catalog.getUnwrittenCount(queueId), limits.getMaxWriteEntries());
    EntryBatch entries = new EntryBatch(count);
    tails.copyEntries(queueId, catalog.getUnwrittenOffset(queueId), count, entries);
    return FileAppend.planAppend(
        queueId, catalog.getFiles(queueId), entries, format.get(), limits.getMaxFileBlocks());
  }

  private void finishWrite(FileAppend append) {
    pending.storeEntries();
    WrittenRange range = WrittenRange.of(append);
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
      tails.releaseBefore(oldest.queueId(), oldest.endOffset());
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

  /** Returns a batch of one cached entry, which is valid until the next call on this cache. */
  private EntryBatch loadEntry(int queueId, long offset) {
    tails.copyEntries(queueId, offset, 1, scratchEntry);
    return scratchEntry;
  }
}
