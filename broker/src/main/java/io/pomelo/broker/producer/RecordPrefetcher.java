package io.pomelo.broker.producer;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.record.MessageRecord;
import java.nio.ByteBuffer;

/**
 * Loads records and the state of their queues into the processor's cache. Routing a record takes
 * too many instructions for the cache misses of two records to overlap, and the loops here are
 * short enough. journal/apply-cost.md has the gain of each.
 */
final class RecordPrefetcher {
  private static final int CACHE_LINE_BYTES = 64;
  private static final int WINDOW_BYTES = 32 << 10;

  /** Above this mean size, loading a record's body costs more than one miss for its header. */
  private static final int MAX_SCANNED_RECORD_BYTES = 1024;

  private final QueueTable queues;

  /** Java has no prefetch instruction. This keeps the compiler from removing the loads. */
  @SuppressWarnings("UnusedVariable")
  private long loadedSum;

  RecordPrefetcher(QueueTable queues) {
    this.queues = queues;
  }

  /**
   * Prefetches for some of the {@code recordCount} readable records, from index {@code start} on,
   * and returns the index after them.
   */
  int prefetchRecords(ByteBuf records, int start, int recordCount) {
    int end = Math.min(start + WINDOW_BYTES, records.writerIndex());
    long sum = 0;
    // Each header is found through the previous one, so only a scan can load several at once.
    if (records.readableBytes() <= (long) recordCount * MAX_SCANNED_RECORD_BYTES) {
      ByteBuffer window = records.nioBuffer(start, end - start);
      for (int index = window.position(); index < window.limit(); index += CACHE_LINE_BYTES) {
        sum += window.get(index);
      }
    }
    int index = start;
    while (index < end) {
      // The tag hash is at the header's end, which may be in the next cache line.
      sum +=
          queues.prefetchQueue(MessageRecord.getQueueId(records, index))
              + MessageRecord.getTagHash(records, index);
      index += MessageRecord.getSize(records, index);
    }
    loadedSum += sum;
    return index;
  }
}
