package io.pomelo.storage.queue;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Iterates over a range of one queue without blocking. Belongs to the replica thread. */
public final class EntryCursor {
  /** Most iterations end early, so reads from memory start small and double. */
  private static final int FIRST_BATCH_ENTRIES = 32;

  private final QueueStore queues;
  private final EntryBatch batch;
  private int queueId;
  private long endOffset;
  private int index;
  private boolean isReading;
  private @Nullable IOException failure;

  /** Reads at most {@code batchEntries} at a time. The cursor starts on an empty range. */
  public EntryCursor(QueueStore queues, int batchEntries) {
    this.queues = queues;
    batch = new EntryBatch(batchEntries);
  }

  /** Selects a range; no read may be running. Entries that the store has discarded are skipped. */
  public void seekRange(int queueId, long offset, long endOffset) {
    this.queueId = queueId;
    this.endOffset = endOffset;
    isReading = false;
    failure = null;
    batch.reset(offset);
    index = 0;
  }

  /**
   * Returns whether {@link #hasEntry} may be called. Otherwise a disk read is running, whose
   * completion causes a poll.
   *
   * @throws IOException if that read has failed
   */
  public boolean tryLoad() throws IOException {
    if (failure != null) {
      throw failure;
    }
    if (!isReading && index == batch.getCount()) {
      long offset = queues.findStoredOffset(queueId, batch.getEndOffset());
      int count = Math.clamp(endOffset - offset, 0, batch.getCapacity());
      int cachedCount = Math.min(count, Math.max(FIRST_BATCH_ENTRIES, 2 * index));
      index = 0;
      if (!queues.readCached(queueId, offset, cachedCount, batch)) {
        isReading = true;
        queues.readEntries(
            queueId, offset, count, batch, () -> isReading = false, cause -> failure = cause);
      }
    }
    return !isReading;
  }

  /** Returns false at the end of the range. */
  public boolean hasEntry() {
    return index < batch.getCount() && getOffset() < endOffset;
  }

  public void nextEntry() {
    index++;
  }

  public long getOffset() {
    return batch.getFirstOffset() + index;
  }

  /** Returns the batch that has the current entry at {@link #getIndex}. */
  public EntryBatch getBatch() {
    return batch;
  }

  public int getIndex() {
    return index;
  }

  public long getPosition() {
    return batch.getPosition(index);
  }

  public int getSize() {
    return batch.getSize(index);
  }

  /** See {@link EntryBatch#getChecksum(int)}. */
  public int getChecksum() {
    return batch.getChecksum(index);
  }

  /** See {@link EntryBatch#getStoredKeyHash(int)}. */
  public long getStoredKeyHash() {
    return batch.getStoredKeyHash(index);
  }

  /** See {@link EntryBatch#hasRoutingHash(int)}. */
  public boolean hasRoutingHash() {
    return batch.hasRoutingHash(index);
  }

  public long getAttribute() {
    return batch.getAttribute(index);
  }
}
