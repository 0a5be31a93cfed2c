package io.pomelo.storage.queue;

import static io.pomelo.storage.queue.QueueFile.JOURNAL_QUEUE_ID;

import io.pomelo.storage.CorruptionException;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One sequential copy of the entries of all queues, in append order. It makes the tails durable, so
 * a checkpoint needs one sync however many queues have changed. Only recovery reads it.
 */
final class TailJournal {

  private final QueueDirectory directory;
  private final QueueCatalog catalog;
  private final QueueLimits limits;
  private final Supplier<EntryFormat> format;
  private EntryBatch buffer;

  /** A written buffer. Reusing it saves a tenth of the node's heap allocation. */
  private @Nullable EntryBatch spareBuffer;

  private long durableOffset;

  TailJournal(
      QueueDirectory directory,
      QueueCatalog catalog,
      QueueLimits limits,
      Supplier<EntryFormat> format) {
    this.format = format;
    this.directory = directory;
    this.catalog = catalog;
    this.limits = limits;
    durableOffset = catalog.getUnwrittenOffset(JOURNAL_QUEUE_ID);
    buffer = new EntryBatch(limits.getMaxWriteEntries());
    buffer.reset(durableOffset);
  }

  long getEndOffset() {
    return buffer.getEndOffset();
  }

  boolean hasCapacity() {
    return getEndOffset() - durableOffset < limits.getMaxJournalBacklogEntries();
  }

  void appendEntry(
      int queueId,
      long position,
      int size,
      int checksum,
      int tagHash,
      long keyHash,
      long attribute) {
    buffer.addEntry(position, size, checksum, tagHash, keyHash, attribute);
    buffer.setCrossReference(buffer.getCount() - 1, queueId);
    if (buffer.isFull()) {
      flushBuffer();
    }
  }

  /**
   * Submits the buffered entries. The catalog includes them at once: the directory runs its changes
   * in order, so they are durable before the barrier of any later checkpoint.
   */
  void flushBuffer() {
    if (buffer.getCount() == 0) {
      return;
    }
    long endOffset = getEndOffset();
    FileAppend append =
        FileAppend.planAppend(
            JOURNAL_QUEUE_ID,
            catalog.getFiles(JOURNAL_QUEUE_ID),
            buffer,
            format.get(),
            limits.getMaxFileBlocks());
    catalog.putLastFile(append.file());
    directory.submitAppends(
        List.of(append),
        () -> {
          durableOffset = endOffset;
          spareBuffer = append.entries();
        });
    buffer = spareBuffer == null ? new EntryBatch(limits.getMaxWriteEntries()) : spareBuffer;
    spareBuffer = null;
    buffer.reset(endOffset);
  }

  /** Retires the files below {@code offset}, except the last, which records the end offset. */
  void retireFilesBefore(long offset) {
    List<QueueFile> files = catalog.getFiles(JOURNAL_QUEUE_ID);
    catalog.retireOldestFiles(
        JOURNAL_QUEUE_ID, file -> file.endOffset() <= offset && !file.equals(files.getLast()));
  }

  /**
   * Gives the file at {@code firstOffset} a successor, so that it can be retired, and returns its
   * end offset.
   */
  long finishFile(long firstOffset) {
    long endOffset = catalog.getFile(JOURNAL_QUEUE_ID, firstOffset).endOffset();
    if (endOffset == catalog.getUnwrittenOffset(JOURNAL_QUEUE_ID)) {
      catalog.putLastFile(
          new QueueFile(JOURNAL_QUEUE_ID, endOffset, endOffset, 0, 0, 0, false, format.get()));
    }
    return endOffset;
  }

  /** Reads from the newest entry to older ones until {@code recovery} has filled every tail. */
  void replayBackward(TailRecovery recovery) throws IOException {
    EntryBatch entries = new EntryBatch(limits.getMaxWriteEntries());
    for (QueueFile file : catalog.getFiles(JOURNAL_QUEUE_ID).reversed()) {
      long offset = file.endOffset();
      while (offset > file.firstOffset() && recovery.getMissingCount() > 0) {
        int count = (int) Math.min(entries.getCapacity(), offset - file.firstOffset());
        offset -= count;
        directory.readEntries(file, offset, count, entries);
        recovery.restoreEntries(entries);
      }
    }
    if (recovery.getMissingCount() > 0) {
      throw new CorruptionException(
          directory.getPath(),
          0,
          "the journal lacks " + recovery.getMissingCount() + " unwritten entries");
    }
  }
}
