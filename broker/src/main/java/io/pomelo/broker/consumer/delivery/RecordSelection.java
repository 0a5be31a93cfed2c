package io.pomelo.broker.consumer.delivery;

import io.pomelo.protocol.consumer.DeliveryEntries;
import io.pomelo.storage.log.ReadCallback;
import io.pomelo.storage.log.RecordReader;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/** Collects the log positions of visited records until their sizes reach a limit. */
final class RecordSelection implements QueueCursor.EntryVisitor {
  private final int maxBytes;
  private final LogReadAhead readAhead;
  private final LongArrayList positions = new LongArrayList();
  private final IntArrayList sizes = new IntArrayList();
  private int recordBytes;
  private int gapCount;

  RecordSelection(int maxBytes, LogReadAhead readAhead) {
    this.maxBytes = maxBytes;
    this.readAhead = readAhead;
  }

  @Override
  public boolean visitRecord(long offset, long position, int size, long visiblePosition) {
    if (recordBytes >= maxBytes) {
      return false;
    }
    // A record that a later command published, as with a timer, is not evidence of a backlog.
    if (visiblePosition <= position) {
      readAhead.countAccess(position);
    }
    positions.addLong(position);
    sizes.addInt(size);
    recordBytes += size;
    return true;
  }

  @Override
  public void visitGap(int queueId, long startOffset, long endOffset) {
    gapCount++;
  }

  int getRecordBytes() {
    return recordBytes;
  }

  /** Returns the size of the visited records and gaps as {@link DeliveryEntries}. */
  int getEncodedSize() {
    return recordBytes
        + positions.size() * DeliveryEntries.RECORD_PREFIX_SIZE
        + gapCount * DeliveryEntries.GAP_SIZE;
  }

  void readRecords(RecordReader reader, ReadCallback callback) {
    reader.readRecords(positions.toLongArray(), sizes.toIntArray(), positions.size(), callback);
  }
}
