package io.pomelo.broker.inspection;

import io.pomelo.broker.core.BrokerComponent;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.consumer.KeyCandidates;
import io.pomelo.protocol.consumer.NarrowKeySearchRequest;
import io.pomelo.protocol.consumer.OffsetRange;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.storage.keys.KeyIndexStore;
import io.pomelo.storage.keys.KeySpan;
import io.pomelo.storage.queue.QueueStoreContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Owns this replica's index of lookup keys, and serves NARROW_KEY_SEARCH on the leader. */
public final class KeyIndexService implements BrokerComponent {
  /** The files that one request reads: a million offsets, and typically 8 to 12 MiB. */
  private static final int MAX_PAGE_SPANS = 16;

  /** Leaves cold readers to the consumers. */
  private static final int MAX_ACTIVE_REQUESTS = 16;

  private static final int MEMORY_BUDGET_DIVISOR = 128;

  private final QueueTable queues;
  private final KeyUsageTracker usage;
  private final KeyIndexStore store;
  private final KeyIndexer indexer;
  private int activeRequestCount;

  /** Only messages in memory are indexed while {@code isOverloaded}. */
  public KeyIndexService(
      BrokerContext context,
      QueueTable queues,
      KeyUsageTracker usage,
      BooleanSupplier isOverloaded) {
    this.queues = queues;
    this.usage = usage;
    store =
        new KeyIndexStore(
            new QueueStoreContext(context.fileSystem(), context.executors(), context.directory()),
            context.options().memoryBudgetBytes() / MEMORY_BUDGET_DIVISOR);
    indexer = new KeyIndexer(context, queues, usage, store, isOverloaded);
    context
        .dispatcher()
        .registerLeaderHandler(
            FrameType.NARROW_KEY_SEARCH, NarrowKeySearchRequest::decode, this::handleSearch);
  }

  public long getDiskBytes() {
    return store.getDiskBytes();
  }

  @Override
  public void poll() {
    indexer.poll();
  }

  @Override
  public void close() {
    store.close();
  }

  private void handleSearch(Request request, NarrowKeySearchRequest search) {
    TopicMetadata topic = queues.findTopic(search.queueId());
    if (topic == null || queues.getMoves().isHidden(search.queueId())) {
      throw new PomeloException(
          ErrorCode.TOPIC_NOT_FOUND, "this broker group has no queue " + search.queueId());
    }
    if (search.startOffset() < 0 || search.startOffset() > search.endOffset()) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT,
          "startOffset %d must be between 0 and endOffset %d"
              .formatted(search.startOffset(), search.endOffset()));
    }
    if (!usage.hasKeys(topic.topicId())) {
      // The unique key of a native retry is the id of its original.
      if (!usage.isUntracked(topic.topicId()) && !TopicNames.isRetryTopic(topic.name())) {
        request.sendResponse(
            new KeyCandidates(/* hasOnlyOrderKeys= */ true, search.startOffset(), List.of()));
        return;
      }
      indexer.requestTopic(topic.topicId());
    }
    if (activeRequestCount == MAX_ACTIVE_REQUESTS) {
      throw new PomeloException(
          ErrorCode.OVERLOADED,
          "the leader has reached the limit of "
              + MAX_ACTIVE_REQUESTS
              + " concurrent key searches");
    }
    List<KeySpan> spans =
        store
            .getSpans(search.queueId())
            .headMap(search.endOffset(), false)
            .reversed()
            .values()
            .stream()
            .takeWhile(span -> span.getFile().getEndOffset() > search.startOffset())
            .filter(span -> indexer.isCurrent(span.getFile()))
            .limit(MAX_PAGE_SPANS)
            .toList();
    long startOffset =
        spans.size() < MAX_PAGE_SPANS
            ? search.startOffset()
            : Math.max(search.startOffset(), spans.getLast().getFile().startOffset());
    activeRequestCount++;
    store.findExcludedRanges(
        spans,
        search.wordHash(),
        excluded -> {
          activeRequestCount--;
          request.sendResponse(
              new KeyCandidates(
                  /* hasOnlyOrderKeys= */ false,
                  startOffset,
                  subtractRanges(startOffset, search.endOffset(), excluded)));
        });
  }

  private static List<OffsetRange> subtractRanges(
      long startOffset, long endOffset, List<OffsetRange> excluded) {
    List<OffsetRange> ranges = new ArrayList<>();
    long nextOffset = startOffset;
    for (OffsetRange range : excluded) {
      if (nextOffset < Math.min(range.startOffset(), endOffset)) {
        ranges.add(new OffsetRange(nextOffset, Math.min(range.startOffset(), endOffset)));
      }
      nextOffset = Math.max(nextOffset, range.endOffset());
    }
    if (nextOffset < endOffset) {
      ranges.add(new OffsetRange(nextOffset, endOffset));
    }
    return ranges;
  }
}
