package io.pomelo.broker.inspection;

import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.history.PageReader;
import io.pomelo.broker.queue.MessageCounter;
import io.pomelo.broker.queue.OffsetSearch;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.consumer.OffsetRange;
import io.pomelo.protocol.history.MessagePage;
import io.pomelo.protocol.inspection.TopicStatistics;
import io.pomelo.protocol.record.RecordOrigin;
import io.pomelo.storage.index.IndexEntries;
import io.pomelo.storage.index.QueueIndexStore;
import io.pomelo.storage.index.ReadMode;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Measures one queue with a bounded number of reads, wherever its messages are stored. A queue that
 * has left the group meanwhile counts as empty.
 */
final class QueueSampler {
  private static final int BATCH_OFFSETS = 512;
  private static final int MAX_COUNTED_OFFSETS = 8192;

  /** After a split, a long run of offsets may hold only the messages of a sibling. */
  private static final int MAX_PAGE_COUNT = 16;

  private final BrokerContext context;
  private final QueueTable queues;
  private final QueueIndexStore indexStore;
  private final PageReader reader;

  QueueSampler(BrokerContext context, QueueTable queues, PageReader reader) {
    this.context = context;
    this.queues = queues;
    this.reader = reader;
    indexStore = queues.getIndexStore();
  }

  /** The result has no lag. */
  CompletableFuture<TopicStatistics> measureQueue(int queueId) {
    return findFirstOffset(queueId)
        .thenCompose(
            firstOffset ->
                countMessages(queueId, firstOffset)
                    .thenCompose(messageCount -> measureSize(queueId, firstOffset, messageCount))
                    .thenCompose(
                        size ->
                            findAgeMs(queueId, firstOffset, MAX_PAGE_COUNT)
                                .thenApply(
                                    ageMs ->
                                        new TopicStatistics(
                                            size.messageCount(), size.byteCount(), ageMs, 0))));
  }

  /** Returns the age of the first unexpired message from {@code offset} on, or 0. */
  CompletableFuture<Long> findAgeMs(int queueId, long offset) {
    return findFirstOffset(queueId)
        .thenCompose(
            firstOffset -> findAgeMs(queueId, Math.max(firstOffset, offset), MAX_PAGE_COUNT));
  }

  /** Returns the age of the message at {@code visiblePosition} of the group's own log. */
  CompletableFuture<Long> findPositionAgeMs(long visiblePosition) {
    CompletableFuture<Long> ageMs = new CompletableFuture<>();
    reader.findVisibleTimes(
        new long[] {visiblePosition}, timesMs -> ageMs.complete(computeAgeMs(timesMs[0])));
    return ageMs;
  }

  private CompletableFuture<Long> findFirstOffset(int queueId) {
    if (queues.findTopic(queueId) == null) {
      return CompletableFuture.completedFuture(Long.MAX_VALUE);
    }
    long expiredPosition = queues.getExpiredPosition(queueId);
    if (expiredPosition == 0) {
      return CompletableFuture.completedFuture(indexStore.getStartOffset(queueId));
    }
    CompletableFuture<Long> offset = new CompletableFuture<>();
    OffsetSearch.findOffset(
        queues, queueId, expiredPosition, offset::complete, offset::completeExceptionally);
    return offset;
  }

  private CompletableFuture<Long> findAgeMs(int queueId, long offset, int remainingPageCount) {
    if (!hasOffset(queueId, offset) || remainingPageCount == 0) {
      return CompletableFuture.completedFuture(0L);
    }
    CompletableFuture<MessagePage> read = new CompletableFuture<>();
    reader.readPage(
        queueId,
        new OffsetRange(offset, Math.min(offset + BATCH_OFFSETS, indexStore.getEndOffset(queueId))),
        queueId,
        /* maxBytes= */ 1,
        new PageReader.Callback() {
          @Override
          public void onPage(MessagePage page) {
            read.complete(page);
          }

          @Override
          public void onFailure(IOException failure) {
            read.completeExceptionally(failure);
          }
        });
    return read.thenCompose(
        page ->
            page.getByteCount() == 0
                ? findAgeMs(queueId, page.endOffset(), remainingPageCount - 1)
                : CompletableFuture.completedFuture(
                    computeAgeMs(
                        Objects.requireNonNull(RecordOrigin.findOrigin(page.messages(), Long.BYTES))
                            .visibleAtMs())));
  }

  /**
   * Only some of the lower offsets of a split or moved queue hold its messages. Their share is
   * extrapolated from the first {@link #MAX_COUNTED_OFFSETS}.
   */
  private CompletableFuture<Long> countMessages(int queueId, long firstOffset) {
    if (!hasOffset(queueId, firstOffset)) {
      return CompletableFuture.completedFuture(0L);
    }
    long denseOffset = Math.max(firstOffset, indexStore.getLayout(queueId).denseStartOffset());
    long denseCount = indexStore.getEndOffset(queueId) - denseOffset;
    long sparseCount = denseOffset - firstOffset;
    if (sparseCount == 0) {
      return CompletableFuture.completedFuture(denseCount);
    }
    long countedOffsets = Math.min(sparseCount, MAX_COUNTED_OFFSETS);
    List<OffsetRange> sample = List.of(new OffsetRange(firstOffset, firstOffset + countedOffsets));
    CompletableFuture<Long> sampleCount = new CompletableFuture<>();
    MessageCounter counter = queues.getCounter();
    counter.loadRanges(
        queueId, sample, () -> sampleCount.complete(counter.countMessages(queueId, sample)));
    return sampleCount.thenApply(count -> denseCount + count * sparseCount / countedOffsets);
  }

  private CompletableFuture<TopicStatistics> measureSize(
      int queueId, long firstOffset, long messageCount) {
    if (!hasOffset(queueId, firstOffset)) {
      return CompletableFuture.completedFuture(TopicStatistics.EMPTY);
    }
    long endOffset = indexStore.getEndOffset(queueId);
    IndexEntries entries = new IndexEntries(BATCH_OFFSETS);
    CompletableFuture<TopicStatistics> result = new CompletableFuture<>();
    indexStore.readEntries(
        queueId,
        Math.max(firstOffset, endOffset - BATCH_OFFSETS),
        BATCH_OFFSETS,
        ReadMode.EXACT,
        entries,
        () ->
            result.complete(
                new TopicStatistics(
                    messageCount, Math.round(messageCount * computeMeanSize(entries)), 0, 0)),
        result::completeExceptionally);
    return result;
  }

  private static double computeMeanSize(IndexEntries entries) {
    return IntStream.range(0, entries.getCount())
        .filter(entries::isPresent)
        .map(entries::getSize)
        .average()
        .orElse(0);
  }

  private boolean hasOffset(int queueId, long offset) {
    return queues.findTopic(queueId) != null && offset < indexStore.getEndOffset(queueId);
  }

  private long computeAgeMs(long timeMs) {
    return Math.max(0, context.clock().getWallTimeMs() - timeMs);
  }
}
