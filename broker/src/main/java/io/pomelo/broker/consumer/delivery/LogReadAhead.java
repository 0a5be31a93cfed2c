package io.pomelo.broker.consumer.delivery;

import io.pomelo.storage.log.RecordReader;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Prefetches blocks of the log into the page cache. A stream reads its backlog in log order, so the
 * blocks ahead of it are prefetched. Fetches read one queue after another, so a block is also
 * prefetched once several of them have needed it.
 */
final class LogReadAhead {
  static final int BLOCK_SIZE = 1 << 20;

  /** Beyond the pending reads of a stream that has a quarter of the log's records. */
  static final int LEAD_BLOCK_COUNT = 16;

  /** About as many scattered reads as cost the same as reading one block. */
  private static final int PREFETCH_THRESHOLD = 6;

  /** With this many records from a block, most of it is read anyway. */
  private static final int DENSE_RECORD_COUNT = 12;

  /**
   * Blocks that share a counter reset it. Prefetching for fetches therefore fades out above 4 GiB
   * of backlog, where blocks would leave the page cache before they are used.
   */
  private static final int COUNTER_COUNT = 4096;

  /** A block that is read again after this long may have left the page cache. */
  private static final long COUNTER_LIFETIME_MS = 60_000;

  private static final int MAX_PENDING_PREFETCHES = 3;

  private static final class BlockCounter {
    final long blockNumber;
    final long createdAtMs;
    int accessCount;
    int recordCount;
    boolean isPrefetched;

    BlockCounter(long blockNumber, long createdAtMs) {
      this.blockNumber = blockNumber;
      this.createdAtMs = createdAtMs;
    }
  }

  private final RecordReader recordReader;
  private final @Nullable BlockCounter[] counters = new BlockCounter[COUNTER_COUNT];
  private final LongArrayQueue waitingPositions = new LongArrayQueue();
  private long previousBlockNumber = -1;
  private long pollTimeMs;
  private int pendingCount;

  LogReadAhead(RecordReader recordReader) {
    this.recordReader = recordReader;
  }

  /**
   * Counts a read of the record at {@code position}.
   *
   * @param isDeferred whether a later command published the record, which is then no evidence that
   *     other queues have a backlog in its block
   */
  void countAccess(long position, boolean isDeferred) {
    long blockNumber = position / BLOCK_SIZE;
    BlockCounter block = getCounter(blockNumber);
    if (++block.recordCount == DENSE_RECORD_COUNT
        && blockNumber > 0
        && getCounter(blockNumber - 1).recordCount >= DENSE_RECORD_COUNT) {
      prefetchBlock(getCounter(blockNumber + LEAD_BLOCK_COUNT));
    }
    if (!isDeferred && blockNumber != previousBlockNumber) {
      previousBlockNumber = blockNumber;
      if (++block.accessCount == PREFETCH_THRESHOLD) {
        prefetchBlock(block);
      }
    }
  }

  /** Starts waiting prefetches, few enough to leave cold read threads for other reads. */
  void poll(long nowMs, long appliedPosition) {
    pollTimeMs = nowMs;
    while (pendingCount < MAX_PENDING_PREFETCHES && !waitingPositions.isEmpty()) {
      long position = waitingPositions.pollLong();
      if (position <= appliedPosition) {
        pendingCount++;
        recordReader.prefetchRecords(
            new long[] {position}, new int[] {BLOCK_SIZE}, 1, () -> pendingCount--);
      }
    }
  }

  private void prefetchBlock(BlockCounter block) {
    if (!block.isPrefetched && waitingPositions.size() < COUNTER_COUNT) {
      block.isPrefetched = true;
      waitingPositions.addLong(block.blockNumber * BLOCK_SIZE);
    }
  }

  private BlockCounter getCounter(long blockNumber) {
    int index = (int) (blockNumber % COUNTER_COUNT);
    BlockCounter block = counters[index];
    if (block == null
        || block.blockNumber != blockNumber
        || pollTimeMs - block.createdAtMs > COUNTER_LIFETIME_MS) {
      block = new BlockCounter(blockNumber, pollTimeMs);
      counters[index] = block;
    }
    return block;
  }
}
