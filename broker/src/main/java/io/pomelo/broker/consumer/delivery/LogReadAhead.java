package io.pomelo.broker.consumer.delivery;

import io.pomelo.storage.log.RecordReader;
import org.agrona.collections.LongArrayQueue;

/**
 * Prefetches a block of the log once several batch reads have needed records from it. A consumer
 * that catches up reads one queue after another, so with many queues it would load every page of
 * its backlog with a separate disk read.
 */
final class LogReadAhead {
  static final int BLOCK_SIZE = 1 << 20;

  /** About as many scattered reads as cost the same as reading one block. */
  private static final int PREFETCH_THRESHOLD = 6;

  /**
   * Blocks that share a counter reset it. Prefetching therefore fades out above 4 GiB of backlog,
   * where blocks would leave the page cache before they are used.
   */
  private static final int COUNTER_COUNT = 4096;

  private static final int MAX_PENDING_PREFETCHES = 2;

  private final RecordReader recordReader;
  private final long[] blockNumbers = new long[COUNTER_COUNT];
  private final int[] accessCounts = new int[COUNTER_COUNT];
  private final LongArrayQueue waitingPositions = new LongArrayQueue();
  private long previousBlockNumber = -1;
  private int pendingCount;

  LogReadAhead(RecordReader recordReader) {
    this.recordReader = recordReader;
  }

  /** Counts a read of the record at {@code position}. Consecutive reads in one block count once. */
  void countAccess(long position) {
    long blockNumber = position / BLOCK_SIZE;
    if (blockNumber == previousBlockNumber) {
      return;
    }
    previousBlockNumber = blockNumber;
    int counter = (int) (blockNumber % COUNTER_COUNT);
    if (blockNumbers[counter] != blockNumber) {
      blockNumbers[counter] = blockNumber;
      accessCounts[counter] = 0;
    }
    if (++accessCounts[counter] == PREFETCH_THRESHOLD && waitingPositions.size() < COUNTER_COUNT) {
      waitingPositions.addLong(blockNumber * BLOCK_SIZE);
    }
  }

  /** Starts waiting prefetches, few enough to leave cold read threads for other reads. */
  void poll() {
    while (pendingCount < MAX_PENDING_PREFETCHES && !waitingPositions.isEmpty()) {
      pendingCount++;
      recordReader.prefetchRecords(
          new long[] {waitingPositions.pollLong()},
          new int[] {BLOCK_SIZE},
          1,
          () -> pendingCount--);
    }
  }
}
