package io.pomelo.server.verify;

import io.pomelo.storage.queue.EntryBatch;

/**
 * Summarizes a sequence of entries for each queue, so that two indexes can be compared in little
 * memory.
 */
final class IndexDigests {
  private static final long MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

  private final long[] counts;
  private final long[] hashes;

  IndexDigests(int queueCount) {
    counts = new long[queueCount];
    hashes = new long[queueCount];
  }

  void addEntry(int queueId, EntryBatch entries, int index) {
    counts[queueId]++;
    addValue(queueId, entries.getFirstOffset() + index);
    addValue(queueId, entries.getPosition(index));
    addValue(queueId, entries.getAttribute(index));
  }

  void clearQueue(int queueId) {
    counts[queueId] = 0;
    hashes[queueId] = 0;
  }

  long getCount(int queueId) {
    return counts[queueId];
  }

  boolean isQueueEqual(int queueId, IndexDigests other) {
    return counts[queueId] == other.counts[queueId] && hashes[queueId] == other.hashes[queueId];
  }

  private void addValue(int queueId, long value) {
    hashes[queueId] = Long.rotateLeft((hashes[queueId] ^ value) * MULTIPLIER, Integer.SIZE);
  }
}
