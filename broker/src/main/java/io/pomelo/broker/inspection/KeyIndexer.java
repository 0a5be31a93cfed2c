package io.pomelo.broker.inspection;

import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.storage.index.QueueIndexStore;
import io.pomelo.storage.keys.KeyFile;
import io.pomelo.storage.keys.KeyIndexStore;
import io.pomelo.storage.keys.KeySpan;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps this replica's key index complete. Rounds over the queues index new messages while they are
 * in memory. All others are <i>backfilled</i>, one read at a time and newest first. Offsets never
 * change their message, so compaction, uploads, splits and moves invalidate nothing.
 */
final class KeyIndexer {
  private static final long ROUND_INTERVAL_MS = 500;
  private static final long PRUNE_INTERVAL_MS = 10_000;
  private static final long RETRY_INTERVAL_MS = 10_000;
  private static final int MAX_POLL_BYTES = 512 << 10;

  /** The work of one visit to a queue, in bytes of messages. */
  private static final int VISIT_BYTES = 512;

  /** 32 MiB/s. */
  private static final int BACKFILL_BYTES_PER_MS = 32 << 10;

  private static final int DISK_BUDGET_DIVISOR = 8;
  private static final int NO_ROUND = -1;

  private final BrokerContext context;
  private final QueueTable queues;
  private final QueueIndexStore indexStore;
  private final KeyUsageTracker usage;
  private final KeyIndexStore store;
  private final SpanReader reader;
  private final BooleanSupplier isOverloaded;
  private final long maxDiskBytes;

  /** The topics that are indexed although they are not known to have keys. */
  private final IntHashSet requestedTopicIds = new IntHashSet();

  private final SequencedSet<KeySpan> backfillSpans = new LinkedHashSet<>();
  private final Map<KeySpan, Long> retryTimesMs = new HashMap<>();
  private @Nullable KeySpan readingSpan;
  private long nextReadMs = Long.MIN_VALUE;
  private long nextRoundMs = Long.MIN_VALUE;
  private long nextPruneMs = Long.MIN_VALUE;
  private long failedWriteCount;
  private int nextRow = NO_ROUND;

  /** The spans of the queues with higher ids have yet to be checked for expiry. */
  private int prunedQueueId;

  KeyIndexer(
      BrokerContext context,
      QueueTable queues,
      KeyUsageTracker usage,
      KeyIndexStore store,
      BooleanSupplier isOverloaded) {
    this.context = context;
    this.queues = queues;
    this.usage = usage;
    this.store = store;
    this.isOverloaded = isOverloaded;
    indexStore = queues.getIndexStore();
    reader = new SpanReader(context, queues, store);
    maxDiskBytes = context.options().diskBudgetBytes() / DISK_BUDGET_DIVISOR;
  }

  void requestTopic(int topicId) {
    requestedTopicIds.add(topicId);
  }

  /** Returns whether the offsets of {@code file} are still those of its queue. */
  boolean isCurrent(KeyFile file) {
    TopicMetadata topic = queues.findTopic(file.queueId());
    return topic != null
        && topic.topicId() == file.topicId()
        && file.generation() == context.recordIds().getRestoreGeneration();
  }

  void poll() {
    if ((!usage.hasTopicWithKeys() && requestedTopicIds.isEmpty() && store.getDiskBytes() == 0)
        || context.log().getFormatVersion() < FormatVersion.V5
        || !store.isWritable()) {
      return;
    }
    long nowMs = context.clock().getMonotonicMs();
    if (failedWriteCount != store.getFailedWriteCount()) {
      failedWriteCount = store.getFailedWriteCount();
      nextRow = NO_ROUND;
      nextRoundMs = nowMs + RETRY_INTERVAL_MS;
      nextReadMs = nextRoundMs;
    }
    if (nextRow == NO_ROUND && nowMs >= nextRoundMs) {
      nextRow = 0;
      if (nowMs >= nextPruneMs) {
        prunedQueueId = -1;
        nextPruneMs = nowMs + PRUNE_INTERVAL_MS;
      }
      nextRoundMs = nowMs + ROUND_INTERVAL_MS;
      retryTimesMs.values().removeIf(retryTimeMs -> retryTimeMs <= nowMs);
    }
    if (nextRow != NO_ROUND) {
      continueRound();
    }
    if (store.getDiskBytes() > maxDiskBytes) {
      store.evictSpan();
    }
    if (readingSpan == null && nowMs >= nextReadMs && !backfillSpans.isEmpty()) {
      startBackfillRead();
    }
  }

  private void continueRound() {
    int byteCount = 0;
    while (prunedQueueId < Integer.MAX_VALUE && byteCount < MAX_POLL_BYTES) {
      prunedQueueId =
          Objects.requireNonNullElse(store.findNextQueueId(prunedQueueId), Integer.MAX_VALUE);
      pruneSpans(prunedQueueId);
      byteCount += VISIT_BYTES;
    }
    while (nextRow < queues.getRowLimit() && byteCount < MAX_POLL_BYTES && store.isWritable()) {
      int queueId = queues.getQueueId(nextRow);
      TopicMetadata topic = queues.findTopic(queueId);
      boolean isIndexed =
          topic != null
              && (usage.hasKeys(topic.topicId()) || requestedTopicIds.contains(topic.topicId()))
              && !queues.getMoves().isHidden(queueId);
      int readBytes = topic != null && isIndexed ? advanceQueue(topic.topicId(), queueId) : 0;
      byteCount += readBytes + (isIndexed ? VISIT_BYTES : VISIT_BYTES / 16);
      nextRow += readBytes == 0 ? 1 : 0;
    }
    if (byteCount < MAX_POLL_BYTES && nextRow >= queues.getRowLimit()) {
      nextRow = NO_ROUND;
    } else {
      context.requestPoll();
    }
  }

  private void pruneSpans(int queueId) {
    for (KeySpan span : List.copyOf(store.getSpans(queueId).values())) {
      KeyFile file = span.getFile();
      if (!isCurrent(file)
          || Math.min(file.getEndOffset(), indexStore.getEndOffset(queueId))
              <= indexStore.getStartOffset(queueId)) {
        store.removeSpan(span);
      } else if (!usage.hasKeys(file.topicId())) {
        requestedTopicIds.add(file.topicId());
      }
    }
  }

  /**
   * Indexes a batch of the queue from memory and returns its bytes, or schedules the backfill of
   * the queue's newest incomplete spans and returns 0.
   */
  private int advanceQueue(int topicId, int queueId) {
    long startOffset = indexStore.getStartOffset(queueId);
    long endOffset = indexStore.getEndOffset(queueId);
    int incompleteCount = 0;
    for (long offset = endOffset; offset > startOffset && incompleteCount < 2; ) {
      boolean isLast = offset == endOffset;
      offset = (offset - 1) & -KeyFile.OFFSET_COUNT;
      KeySpan span = store.getSpans(queueId).get(offset);
      if (span == null) {
        // An evicted span must not be rebuilt at the expense of another.
        if (!isLast && store.getDiskBytes() > maxDiskBytes / 8 * 7) {
          break;
        }
        long generation = context.recordIds().getRestoreGeneration();
        span = store.addSpan(new KeyFile(generation, topicId, queueId, offset));
      }
      if (reader.countPendingOffsets(span) == 0 || !isCurrent(span.getFile())) {
        continue;
      }
      incompleteCount++;
      if (span.equals(readingSpan) || retryTimesMs.containsKey(span)) {
        continue;
      }
      store.advanceSpan(span, startOffset);
      int readBytes = reader.readCached(span);
      if (readBytes > 0) {
        return readBytes;
      }
      if (isLast && !backfillSpans.contains(span)) {
        backfillSpans.addFirst(span);
      } else if (mayRead(span)) {
        backfillSpans.add(span);
      }
    }
    return 0;
  }

  /** Only the leader, which serves the searches, reads the archive and other groups. */
  private boolean mayRead(KeySpan span) {
    return reader.countPendingOffsets(span) > 0
        && isCurrent(span.getFile())
        && (context.log().isLeader()
            || !indexStore.isRemote(span.getFile().queueId(), span.getNextOffset()));
  }

  private void startBackfillRead() {
    if (isOverloaded.getAsBoolean()) {
      return;
    }
    KeySpan span = backfillSpans.getFirst();
    if (!mayRead(span)) {
      backfillSpans.remove(span);
      context.requestPoll();
      return;
    }
    readingSpan = span;
    reader.readStored(
        span,
        byteCount -> {
          readingSpan = null;
          nextReadMs = context.clock().getMonotonicMs() + byteCount / BACKFILL_BYTES_PER_MS;
        },
        _ -> {
          // The reader has reported any damage, and a search scans these offsets meanwhile.
          readingSpan = null;
          backfillSpans.remove(span);
          retryTimesMs.put(span, context.clock().getMonotonicMs() + RETRY_INTERVAL_MS);
          nextReadMs = context.clock().getMonotonicMs() + ROUND_INTERVAL_MS;
        });
  }
}
