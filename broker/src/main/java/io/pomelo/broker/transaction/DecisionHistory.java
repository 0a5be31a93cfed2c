package io.pomelo.broker.transaction;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The most recent decisions, to answer repeated and conflicting ones. Lookups are rare, so there is
 * no hash table: full chunks are sorted once and then immutable, which lets a checkpoint encode
 * them off the replica thread. An entry is the transaction's position times two, plus one if it
 * committed.
 */
final class DecisionHistory {
  /** A decision is remembered until at least this many later ones exist. */
  static final int WINDOW_SIZE = 1 << 20;

  private static final int CHUNK_SIZE = 1 << 12;

  private final ArrayDeque<long[]> fullChunks = new ArrayDeque<>();
  private long[] openChunk = new long[CHUNK_SIZE];
  private int openCount;

  void addDecision(long position, boolean commit) {
    addEntry(toEntry(position, commit));
  }

  /** Returns whether the transaction at {@code position} is remembered with this decision. */
  boolean containsDecision(long position, boolean commit) {
    if (position < 0) {
      return false;
    }
    long entry = toEntry(position, commit);
    for (int i = openCount - 1; i >= 0; i--) {
      if (openChunk[i] == entry) {
        return true;
      }
    }
    for (long[] chunk : fullChunks) {
      if (entry >= chunk[0]
          && entry <= chunk[CHUNK_SIZE - 1]
          && Arrays.binarySearch(chunk, entry) >= 0) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the position of the last remembered transaction from {@code minPosition} to {@code
   * position} if it was rolled back, and otherwise -1.
   */
  long findNearestRollback(long minPosition, long position) {
    long minEntry = toEntry(minPosition, false);
    long maxEntry = toEntry(position, true);
    long nearest = Long.MIN_VALUE;
    for (int i = 0; i < openCount; i++) {
      if (openChunk[i] <= maxEntry) {
        nearest = Math.max(nearest, openChunk[i]);
      }
    }
    for (long[] chunk : fullChunks) {
      if (chunk[0] <= maxEntry && chunk[CHUNK_SIZE - 1] >= minEntry) {
        int index = Arrays.binarySearch(chunk, maxEntry);
        nearest = Math.max(nearest, chunk[index >= 0 ? index : -index - 2]);
      }
    }
    return nearest >= minEntry && nearest % 2 == 0 ? nearest / 2 : -1;
  }

  /** Returns the current state, which any thread may encode later. */
  Encodable captureState() {
    List<long[]> chunks = new ArrayList<>(fullChunks);
    chunks.add(Arrays.copyOf(openChunk, openCount));
    return target -> Wire.writeList(target, chunks, DecisionHistory::encodeChunk);
  }

  void restore(ByteBuf source) {
    for (int chunkCount = Wire.readCount(source); chunkCount > 0; chunkCount--) {
      long entry = 0;
      for (int entryCount = Wire.readCount(source); entryCount > 0; entryCount--) {
        entry += Wire.readVarLong(source);
        addEntry(entry);
      }
    }
  }

  private static void encodeChunk(ByteBuf target, long[] chunk) {
    Wire.writeVarInt(target, chunk.length);
    long previous = 0;
    for (long entry : chunk) {
      Wire.writeVarLong(target, entry - previous);
      previous = entry;
    }
  }

  private void addEntry(long entry) {
    openChunk[openCount++] = entry;
    if (openCount == CHUNK_SIZE) {
      Arrays.sort(openChunk);
      fullChunks.add(openChunk);
      if (fullChunks.size() > WINDOW_SIZE / CHUNK_SIZE) {
        fullChunks.remove();
      }
      openChunk = new long[CHUNK_SIZE];
      openCount = 0;
    }
  }

  private static long toEntry(long position, boolean commit) {
    return position * 2 + (commit ? 1 : 0);
  }
}
