package io.pomelo.broker.consumer.delivery;

import io.pomelo.broker.consumer.state.TagFilter;
import io.pomelo.protocol.KeyHash;
import io.pomelo.storage.index.IndexEntries;

/**
 * A reader's position in one queue, and the filter that divides its entries into records and gaps.
 */
sealed class QueueCursor permits StreamCursor {
  /** Receives a queue's entries in offset order. */
  interface EntryVisitor {
    /** Returns false to end the scan before this record. */
    boolean visitRecord(long offset, long position, int size, int checksum, long visiblePosition);

    void visitGap(int queueId, long startOffset, long endOffset);
  }

  private final int queueId;
  private final long endOffset;
  private final TagFilter tagFilter;
  private final long keyHash;
  private long offset;
  private boolean isClosed;

  QueueCursor(int queueId, long offset, long endOffset, TagFilter tagFilter, long keyHash) {
    this.queueId = queueId;
    this.offset = offset;
    this.endOffset = endOffset;
    this.tagFilter = tagFilter;
    this.keyHash = keyHash;
  }

  final int getQueueId() {
    return queueId;
  }

  /** Returns the first offset that has not been sent. */
  final long getOffset() {
    return offset;
  }

  final void setOffset(long offset) {
    this.offset = offset;
  }

  /** Returns whether the reader has lost the queue, after which nothing may be sent for it. */
  final boolean isClosed() {
    return isClosed;
  }

  final void close() {
    isClosed = true;
  }

  /**
   * Visits {@code entries}, without moving the cursor, and returns the offset that follows the last
   * visited one. The entries start at the cursor, or above it if retention has removed those
   * between.
   */
  final long scanEntries(IndexEntries entries, long expiredPosition, EntryVisitor visitor) {
    return scanEntries(entries, offset, entries.getEndOffset(), expiredPosition, visitor);
  }

  /** As the other overload, for the entries from {@code startOffset} up to {@code limitOffset}. */
  final long scanEntries(
      IndexEntries entries,
      long startOffset,
      long limitOffset,
      long expiredPosition,
      EntryVisitor visitor) {
    long scanEndOffset = Math.min(limitOffset, endOffset);
    long visitedOffset = startOffset;
    for (int i = (int) Math.max(0, startOffset - entries.getFirstOffset());
        entries.getFirstOffset() + i < scanEndOffset;
        i++) {
      if (entries.getVisiblePosition(i) < expiredPosition || !matchesFilter(entries, i)) {
        continue;
      }
      long recordOffset = entries.getFirstOffset() + i;
      if (visitedOffset < recordOffset) {
        visitor.visitGap(queueId, visitedOffset, recordOffset);
      }
      if (!visitor.visitRecord(
          recordOffset,
          entries.getPosition(i),
          entries.getSize(i),
          entries.getChecksum(i),
          entries.getVisiblePosition(i))) {
        return recordOffset;
      }
      visitedOffset = recordOffset + 1;
    }
    if (visitedOffset < scanEndOffset) {
      visitor.visitGap(queueId, visitedOffset, scanEndOffset);
    }
    return scanEndOffset;
  }

  final boolean hasTagFilter() {
    return !tagFilter.selectsAllTags();
  }

  final boolean matchesTag(int tagHash) {
    return tagFilter.matchesHash(tagHash);
  }

  private boolean matchesFilter(IndexEntries entries, int index) {
    return entries.isPresent(index)
        && matchesTag(entries.getTagHash(index))
        && (keyHash == KeyHash.NO_KEY || (int) keyHash == entries.getLowKeyHash(index));
  }

  TagFilter getTagFilter() {
    return tagFilter;
  }
}
