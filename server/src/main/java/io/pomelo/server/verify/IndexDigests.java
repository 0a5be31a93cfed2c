package io.pomelo.server.verify;

import io.pomelo.storage.queue.EntryBatch;

/**
 * Summarizes a sequence of entries for each stored row, so that two indexes can be compared in
 * little memory.
 */
final class IndexDigests {
  private static final long MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

  private final long[] counts;
  private final long[] hashes;

  IndexDigests(int rowCount) {
    counts = new long[rowCount];
    hashes = new long[rowCount];
  }

  void addEntry(int row, EntryBatch entries, int index) {
    counts[row]++;
    addValue(row, entries.getFirstOffset() + index);
    addValue(row, entries.getPosition(index));
    addValue(row, entries.getAttribute(index));
    addValue(row, entries.getChecksum(index));
  }

  void clearRow(int row) {
    counts[row] = 0;
    hashes[row] = 0;
  }

  long getCount(int row) {
    return counts[row];
  }

  boolean isRowEqual(int row, IndexDigests other) {
    return counts[row] == other.counts[row] && hashes[row] == other.hashes[row];
  }

  private void addValue(int row, long value) {
    hashes[row] = Long.rotateLeft((hashes[row] ^ value) * MULTIPLIER, Integer.SIZE);
  }
}
