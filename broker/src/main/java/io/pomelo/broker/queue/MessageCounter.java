package io.pomelo.broker.queue;

import io.pomelo.protocol.Clock;
import io.pomelo.protocol.consumer.OffsetRange;
import io.pomelo.storage.index.IndexEntries;
import io.pomelo.storage.index.KeyFilter;
import io.pomelo.storage.index.QueueIndexStore;
import io.pomelo.storage.index.QueueLayout;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Counts a queue's messages in ranges of offsets. Below a split or a move, some offsets hold none,
 * and only the index tells which. What it has told is cached in <i>chunks</i>, which are local.
 */
public final class MessageCounter {
  private static final int CHUNK_OFFSETS = 8192;

  /** About 5 MiB, for 33 million offsets. */
  private static final int MAX_CACHED_CHUNKS = 4096;

  /** A load that takes longer ends early. Later ones read the rest. */
  private static final long MAX_LOAD_MS = 1000;

  /**
   * A split or a new import of the queue changes the key.
   *
   * @param denseStartOffset see {@link QueueLayout}
   */
  private record ChunkKey(
      int queueId,
      long openedPosition,
      @Nullable KeyFilter filter,
      long denseStartOffset,
      long number) {}

  private record Load(int queueId, List<OffsetRange> ranges, long deadlineMs, Runnable onLoaded) {}

  private final Clock clock;
  private final QueueTable queues;
  private final QueueIndexStore indexStore;

  /** The offsets with a message, by chunk; the least recently used first. */
  private final SequencedMap<ChunkKey, BitSet> chunks = new LinkedHashMap<>(16, 0.75f, true);

  /** Only the first reads, so that loads share chunks and take one cold reader. */
  private final Deque<Load> waitingLoads = new ArrayDeque<>();

  private boolean isReading;

  MessageCounter(Clock clock, QueueTable queues, QueueIndexStore indexStore) {
    this.clock = clock;
    this.queues = queues;
    this.indexStore = indexStore;
  }

  /** Returns whether {@link #countMessages} estimates nothing. {@code ranges} ascend. */
  public boolean isExact(int queueId, List<OffsetRange> ranges) {
    return findUnknownChunk(queueId, ranges) == null;
  }

  /**
   * Reads the index for {@link #countMessages}, and then runs {@code onLoaded}, possibly before
   * this returns. It gives up on a slow or failed read.
   */
  public void loadRanges(int queueId, List<OffsetRange> ranges, Runnable onLoaded) {
    waitingLoads.add(new Load(queueId, ranges, clock.getMonotonicMs() + MAX_LOAD_MS, onLoaded));
    advanceLoads();
  }

  /**
   * Counts the messages in {@code ranges}. It estimates what is not cached from the hash ranges. A
   * range may start at -1, as for a queue whose move has not started.
   */
  public long countMessages(int queueId, List<OffsetRange> ranges) {
    QueueLayout layout = indexStore.getLayout(queueId);
    double count = 0;
    for (OffsetRange range : ranges) {
      long sparseEnd = Math.min(range.endOffset(), layout.denseStartOffset());
      count += (double) (range.endOffset() - Math.max(range.startOffset(), sparseEnd));
      for (long offset = range.startOffset(); offset < sparseEnd; ) {
        ChunkKey key = createKey(queueId, offset);
        long chunkStart = key.number() * CHUNK_OFFSETS;
        long end = Math.min(sparseEnd, chunkStart + CHUNK_OFFSETS);
        BitSet chunk = chunks.get(key);
        count +=
            chunk == null
                ? (double) (end - offset) * layout.estimateDensity(offset)
                : chunk
                    .get((int) Math.max(0, offset - chunkStart), (int) (end - chunkStart))
                    .cardinality();
        offset = end;
      }
    }
    return (long) Math.ceil(count);
  }

  /**
   * Returns the first offset of {@code range} that may hold a message, or its end. Where that is
   * not cached, it starts a load, after which a later call returns more.
   */
  public long skipAbsentOffsets(int queueId, OffsetRange range) {
    long sparseEnd = Math.min(range.endOffset(), indexStore.getLayout(queueId).denseStartOffset());
    long offset = range.startOffset();
    while (offset < sparseEnd) {
      ChunkKey key = createKey(queueId, offset);
      if (!chunks.containsKey(key) && waitingLoads.isEmpty()) {
        loadRanges(queueId, List.of(new OffsetRange(offset, offset + 1)), () -> {});
      }
      BitSet chunk = chunks.get(key);
      if (chunk == null) {
        return offset;
      }
      long chunkStart = key.number() * CHUNK_OFFSETS;
      int index = chunk.nextSetBit((int) (offset - chunkStart));
      if (index >= 0) {
        return Math.min(sparseEnd, chunkStart + index);
      }
      offset = Math.min(sparseEnd, chunkStart + CHUNK_OFFSETS);
    }
    return offset;
  }

  private ChunkKey createKey(int queueId, long offset) {
    QueueLayout layout = indexStore.getLayout(queueId);
    return new ChunkKey(
        queueId,
        queues.getOpenedPosition(queueId),
        layout.filter(),
        layout.denseStartOffset(),
        offset / CHUNK_OFFSETS);
  }

  private @Nullable ChunkKey findUnknownChunk(int queueId, List<OffsetRange> ranges) {
    long denseStartOffset = indexStore.getLayout(queueId).denseStartOffset();
    for (OffsetRange range : ranges) {
      for (long offset = range.startOffset();
          offset < Math.min(range.endOffset(), denseStartOffset);
          offset = (offset / CHUNK_OFFSETS + 1) * CHUNK_OFFSETS) {
        ChunkKey key = createKey(queueId, offset);
        if (!chunks.containsKey(key)) {
          return key;
        }
      }
    }
    return null;
  }

  private void advanceLoads() {
    while (!isReading && !waitingLoads.isEmpty()) {
      Load load = waitingLoads.element();
      ChunkKey key =
          clock.getMonotonicMs() < load.deadlineMs()
              ? findUnknownChunk(load.queueId(), load.ranges())
              : null;
      if (key == null) {
        waitingLoads.remove().onLoaded().run();
      } else {
        isReading = true;
        new ChunkRead(key).readFrom(key.number() * CHUNK_OFFSETS);
      }
    }
  }

  private final class ChunkRead implements QueueIndexStore.ReadCallback {
    private final ChunkKey key;
    private final long startOffset;
    private final long endOffset;
    private final BitSet presentOffsets = new BitSet();

    ChunkRead(ChunkKey key) {
      this.key = key;
      startOffset = key.number() * CHUNK_OFFSETS;
      endOffset = Math.min(startOffset + CHUNK_OFFSETS, key.denseStartOffset());
    }

    void readFrom(long offset) {
      indexStore.readEntries(key.queueId(), offset, (int) (endOffset - offset), this);
    }

    @Override
    public void onEntries(IndexEntries entries) {
      for (int index = 0; index < entries.getCount(); index++) {
        long offset = entries.getFirstOffset() + index;
        if (offset < endOffset && entries.isPresent(index)) {
          presentOffsets.set((int) (offset - startOffset));
        }
      }
      if (entries.getCount() > 0 && entries.getEndOffset() < endOffset) {
        readFrom(entries.getEndOffset());
        return;
      }
      chunks.put(key, presentOffsets);
      if (chunks.size() > MAX_CACHED_CHUNKS) {
        chunks.pollFirstEntry();
      }
      finishRead();
    }

    @Override
    public void onFailure(IOException failure) {
      waitingLoads.remove().onLoaded().run();
      finishRead();
    }

    private void finishRead() {
      isReading = false;
      advanceLoads();
    }
  }
}
