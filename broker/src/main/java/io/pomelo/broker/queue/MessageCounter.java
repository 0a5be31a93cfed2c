package io.pomelo.broker.queue;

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
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Counts a queue's messages in ranges of offsets. Below a split or a move, some offsets hold none,
 * and only the index tells which. What it has told is cached in <i>chunks</i>, which are local.
 */
public final class MessageCounter {
  private static final int CHUNK_OFFSETS = 8192;

  /** About 5 MiB, for 33 million offsets. */
  private static final int MAX_CACHED_CHUNKS = 4096;

  /** Keeps one count below a second or so. It estimates the rest, which later counts read. */
  private static final int MAX_READ_CHUNKS = 128;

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

  private final QueueTable queues;
  private final QueueIndexStore indexStore;

  /** The offsets with a message, by chunk; the least recently used first. */
  private final SequencedMap<ChunkKey, BitSet> chunks = new LinkedHashMap<>(16, 0.75f, true);

  /** Only the first reads, so that counts share chunks and take one cold reader. */
  private final Deque<Count> waitingCounts = new ArrayDeque<>();

  private boolean isAdvancing;

  MessageCounter(QueueTable queues, QueueIndexStore indexStore) {
    this.queues = queues;
    this.indexStore = indexStore;
  }

  /** Returns whether each offset of the queue from {@code offset} on holds one of its messages. */
  public boolean isDense(int queueId, long offset) {
    return offset >= indexStore.getLayout(queueId).denseStartOffset();
  }

  /**
   * Counts the unexpired messages in {@code ranges}, which ascend, and calls {@code resultHandler},
   * possibly before this returns. Offsets that are unreadable at present are estimated.
   */
  public void countMessages(int queueId, List<OffsetRange> ranges, LongConsumer resultHandler) {
    if (findUnknownChunk(queueId, ranges) == null) {
      resultHandler.accept(estimateCount(queueId, ranges));
      return;
    }
    waitingCounts.add(new Count(queueId, ranges, resultHandler));
    advanceCounts();
  }

  /** Like {@link #countMessages}, but estimates all that is not cached from the hash ranges. */
  public long estimateCount(int queueId, List<OffsetRange> ranges) {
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
                : chunk.get((int) (offset - chunkStart), (int) (end - chunkStart)).cardinality();
        offset = end;
      }
    }
    return (long) Math.ceil(count);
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

  private void advanceCounts() {
    while (!isAdvancing && !waitingCounts.isEmpty()) {
      Count count = waitingCounts.element();
      ChunkKey key =
          count.remainingChunkCount-- > 0 ? findUnknownChunk(count.queueId, count.ranges) : null;
      if (key == null) {
        waitingCounts.remove();
        count.resultHandler.accept(estimateCount(count.queueId, count.ranges));
      } else {
        isAdvancing = true;
        new ChunkRead(count, key).readFrom(key.number() * CHUNK_OFFSETS);
      }
    }
  }

  private static final class Count {
    final int queueId;
    final List<OffsetRange> ranges;
    final LongConsumer resultHandler;
    int remainingChunkCount = MAX_READ_CHUNKS;

    Count(int queueId, List<OffsetRange> ranges, LongConsumer resultHandler) {
      this.queueId = queueId;
      this.ranges = ranges;
      this.resultHandler = resultHandler;
    }
  }

  private final class ChunkRead implements QueueIndexStore.ReadCallback {
    private final Count count;
    private final ChunkKey key;
    private final long startOffset;
    private final long endOffset;
    private final BitSet presentOffsets = new BitSet();

    ChunkRead(Count count, ChunkKey key) {
      this.count = count;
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
      count.remainingChunkCount = 0;
      finishRead();
    }

    private void finishRead() {
      isAdvancing = false;
      advanceCounts();
    }
  }
}
