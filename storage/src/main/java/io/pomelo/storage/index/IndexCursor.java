package io.pomelo.storage.index;

import io.pomelo.protocol.metadata.QueueIds;
import io.pomelo.storage.queue.EntryBatch;
import io.pomelo.storage.queue.EntryCursor;
import java.io.IOException;

/** An {@link EntryCursor} over a queue index, whose attribute is the visible position. */
public final class IndexCursor {
  private final QueueIndexStore store;
  private final EntryCursor stored;
  private long baseOffset;

  IndexCursor(QueueIndexStore store, EntryCursor stored) {
    this.store = store;
    this.stored = stored;
  }

  /** See {@link EntryCursor#seekRange}. */
  public void seekRange(int queueId, long offset, long endOffset) {
    baseOffset = store.getBaseOffset(queueId);
    stored.seekRange(
        QueueIds.getRow(queueId),
        baseOffset + offset,
        store.ownsRow(queueId) ? baseOffset + endOffset : 0);
  }

  /** See {@link EntryCursor#tryLoad}. */
  public boolean tryLoad() throws IOException {
    return stored.tryLoad();
  }

  public boolean hasEntry() {
    return stored.hasEntry();
  }

  public void nextEntry() {
    stored.nextEntry();
  }

  public long getOffset() {
    return stored.getOffset() - baseOffset;
  }

  public long getPosition() {
    return stored.getPosition();
  }

  public int getSize() {
    return stored.getSize();
  }

  /** See {@link EntryBatch#getChecksum(int)}. */
  public int getChecksum() {
    return stored.getChecksum();
  }

  /** See {@link EntryBatch#getStoredKeyHash(int)}. */
  public long getStoredKeyHash() {
    return stored.getStoredKeyHash();
  }

  /** See {@link EntryBatch#hasRoutingHash(int)}. */
  public boolean hasRoutingHash() {
    return stored.hasRoutingHash();
  }

  public long getAttribute() {
    return stored.getAttribute();
  }
}
