package io.pomelo.broker.consumer.subscription;

import io.pomelo.broker.consumer.subscription.SubscriptionMerger.Effect;
import io.pomelo.broker.consumer.subscription.SubscriptionMerger.Plan;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.LogTimeSearch;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.inspection.ChangeProgressRequest.QueueOffset;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.storage.index.PrefixScale;
import io.pomelo.storage.index.RemoteIndex;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.PrimitiveIterator;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the offsets for the creation or the rewind of a subscription, over several polls. */
public final class StartOffsetSearch {
  private static final Logger LOGGER = LoggerFactory.getLogger(StartOffsetSearch.class);
  private static final int QUEUES_PER_POLL = 1024;
  private static final int MAX_ACTIVE_SEARCHES = 8;
  private static final long RETRY_INTERVAL_MS = 200;

  private final BrokerContext context;
  private final QueueTable queueTable;
  private final Plan plan;
  private final long startMs;
  private final PrimitiveIterator.OfInt queueIds;
  private final List<QueueOffset> offsets = new ArrayList<>();

  /** Negative until it is known. */
  private long startPosition = -1;

  /** The queues whose remote prefix was unavailable. */
  private final Deque<Integer> failedQueueIds = new ArrayDeque<>();

  private long retryAtMs;
  private int activeSearchCount;

  /** Finds the first messages that became visible since {@code startMs}; 0 selects all. */
  public StartOffsetSearch(BrokerContext context, QueueTable queueTable, Plan plan, long startMs) {
    this.context = context;
    this.queueTable = queueTable;
    this.plan = plan;
    this.startMs = startMs;
    queueIds =
        Objects.requireNonNull(queueTable.findTopicById(plan.merged().id().topicId()))
            .listQueues(context.groupId())
            .stream()
            .mapToInt(QueueMetadata::queueId)
            .iterator();
    if (startMs == 0) {
      startPosition = 0;
    } else {
      new LogTimeSearch(queueTable.getTimeline(), context.recordReader())
          .findPosition(startMs, position -> startPosition = position);
    }
  }

  /** Returns whether any offset has to be searched for {@code plan}. */
  public static boolean isNeeded(Plan plan) {
    return plan.effect() == Effect.REWIND
        || (plan.effect() == Effect.CREATE && plan.getStartMs() > 0);
  }

  /** Does a bounded amount of work, and returns whether the search is complete. */
  public boolean advanceSearch() {
    for (int count = 0;
        startPosition >= 0 && queueIds.hasNext() && activeSearchCount < MAX_ACTIVE_SEARCHES;
        count++) {
      if (count == QUEUES_PER_POLL) {
        context.requestPoll();
        break;
      }
      searchQueue(queueIds.nextInt());
    }
    while (!failedQueueIds.isEmpty()
        && activeSearchCount < MAX_ACTIVE_SEARCHES
        && context.clock().getMonotonicMs() >= retryAtMs) {
      searchQueue(failedQueueIds.remove());
    }
    return startPosition >= 0
        && !queueIds.hasNext()
        && failedQueueIds.isEmpty()
        && activeSearchCount == 0;
  }

  public Plan getPlan() {
    return plan;
  }

  public long getStartPosition() {
    return startPosition;
  }

  public List<QueueOffset> getOffsets() {
    return offsets;
  }

  private void searchQueue(int queueId) {
    findOffset(
        queueId,
        startMs,
        startPosition,
        offset -> {
          PrefixScale prefix = queueTable.getIndexStore().getLayout(queueId).prefix();
          // This group does not know what the subscription has skipped before a move.
          if (plan.effect() == Effect.CREATE || (prefix != null && offset < prefix.endOffset())) {
            offsets.add(new QueueOffset(queueId, offset));
          } else {
            findOffset(
                queueId,
                Long.MAX_VALUE,
                plan.localStartPosition(),
                localOffset -> {
                  // A queue that has skipped nothing is not replayed.
                  if (offset < localOffset) {
                    offsets.add(new QueueOffset(queueId, offset));
                  }
                });
          }
        });
  }

  /** {@code timeMs} applies to the prefix of a moved queue, and the position to the rest. */
  private void findOffset(
      int queueId, long timeMs, long visiblePosition, LongConsumer resultHandler) {
    if (queueTable.findTopic(queueId) == null) {
      return;
    }
    activeSearchCount++;
    queueTable
        .getTimeSearch()
        .findOffset(
            queueId,
            timeMs,
            Math.max(visiblePosition, queueTable.getExpiredPosition(queueId)),
            offset -> {
              activeSearchCount--;
              resultHandler.accept(offset);
            },
            failure -> {
              activeSearchCount--;
              if (failure instanceof RemoteIndex.UnavailableException) {
                failedQueueIds.add(queueId);
                retryAtMs = context.clock().getMonotonicMs() + RETRY_INTERVAL_MS;
                return;
              }
              offsets.add(new QueueOffset(queueId, 0));
              LOGGER.warn(
                  "Consumer group {} starts at the earliest message of queue {}, whose index is unreadable: {}",
                  plan.merged().id().consumerGroup(),
                  queueId,
                  failure.getMessage());
            });
  }
}
