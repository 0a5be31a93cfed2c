package io.pomelo.storage.index;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Iterates without blocking over the messages of one queue that this replica stores; see {@link
 * ReadMode#ON_DISK}. The attribute of an entry is its visible position.
 */
public final class IndexCursor {
  /** Most iterations end early, so reads from memory start small and double. */
  private static final int FIRST_BATCH_ENTRIES = 32;

  private final QueueIndexStore store;
  private final IndexEntries batch;
  private int queueId;
  private long endOffset;
  private int index;
  private boolean isReading;
  private @Nullable IOException failure;

  IndexCursor(QueueIndexStore store, int batchEntries) {
    this.store = store;
    batch = new IndexEntries(batchEntries);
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
   * Returns whether {@link #hasEntry} may be called. Otherwise a read is running, whose completion
   * causes a poll.
   *
   * @throws IOException if that read has failed
   */
  public boolean tryLoad() throws IOException {
    if (failure != null) {
      throw failure;
    }
    // A run of other queues' entries can be long, so it continues in a later task.
    for (boolean isFirstRead = true; !isReading && !skipAbsentEntries(); isFirstRead = false) {
      long offset = Math.max(batch.getEndOffset(), store.getStartOffset(queueId));
      int count =
          Math.clamp(
              Math.min(endOffset, store.getEndOffset(queueId)) - offset, 0, batch.getCapacity());
      int cachedCount = Math.min(count, Math.max(FIRST_BATCH_ENTRIES, 2 * index));
      index = 0;
      if (count == 0) {
        batch.reset(offset);
        return true;
      }
      if (!isFirstRead
          || !store.readCached(queueId, offset, cachedCount, ReadMode.ON_DISK, batch)) {
        isReading = true;
        store.readEntries(
            queueId,
            offset,
            count,
            ReadMode.ON_DISK,
            batch,
            () -> isReading = false,
            cause -> failure = cause);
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

  public int getQueueId() {
    return queueId;
  }

  public long getOffset() {
    return batch.getFirstOffset() + index;
  }

  public long getPosition() {
    return batch.getPosition(index);
  }

  public int getSize() {
    return batch.getSize(index);
  }

  public int getChecksum() {
    return batch.getChecksum(index);
  }

  /** See {@link IndexEntries#getStoredKeyHash(int)}. */
  public long getStoredKeyHash() {
    return batch.getStoredKeyHash(index);
  }

  /** See {@link IndexEntries#hasRoutingHash(int)}. */
  public boolean hasRoutingHash() {
    return batch.hasRoutingHash(index);
  }

  public long getAttribute() {
    return batch.getAttribute(index);
  }

  /** Returns whether the batch has another message. */
  private boolean skipAbsentEntries() {
    while (index < batch.getCount() && !batch.isPresent(index)) {
      index++;
    }
    return index < batch.getCount();
  }
}
