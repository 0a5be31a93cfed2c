package io.pomelo.server.verify;

import io.pomelo.protocol.metadata.QueueIds;
import io.pomelo.storage.queue.EntryBatch;

/**
 * Summarizes a sequence of entries for each queue, so that two indexes can be compared in little
 * memory.
 */
final class IndexDigests {
  private static final long MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

  private final long[] counts;
  private final long[] hashes;

  IndexDigests(int rowCount) {
    counts = new long[rowCount];
    hashes = new long[rowCount];
  }

  void addEntry(int queueId, EntryBatch entries, int index) {
    counts[QueueIds.getRow(queueId)]++;
    addValue(queueId, entries.getFirstOffset() + index);
    addValue(queueId, entries.getPosition(index));
    addValue(queueId, entries.getAttribute(index));
    addValue(queueId, entries.getChecksum(index));
  }

  void clearQueue(int queueId) {
    counts[QueueIds.getRow(queueId)] = 0;
    hashes[QueueIds.getRow(queueId)] = 0;
  }

  long getCount(int queueId) {
    return counts[QueueIds.getRow(queueId)];
  }

  boolean isQueueEqual(int queueId, IndexDigests other) {
    return counts[QueueIds.getRow(queueId)] == other.counts[QueueIds.getRow(queueId)]
        && hashes[QueueIds.getRow(queueId)] == other.hashes[QueueIds.getRow(queueId)];
  }

  private void addValue(int queueId, long value) {
    hashes[QueueIds.getRow(queueId)] =
        Long.rotateLeft((hashes[QueueIds.getRow(queueId)] ^ value) * MULTIPLIER, Integer.SIZE);
  }
}
