package io.pomelo.broker.consumer.progress;

import io.pomelo.broker.queue.OffsetSearch;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The first unexpired offsets of queues, which only a search of the index can tell. This is local
 * state, which is refreshed when it is read.
 */
public final class ExpiredOffsets {
  private static final Logger LOGGER = LoggerFactory.getLogger(ExpiredOffsets.class);
  private static final int MAX_ACTIVE_SEARCHES = 16;

  /** The messages below {@code offset} had expired when the queue had {@code expiredPosition}. */
  private record ExpiredPrefix(int topicId, long expiredPosition, long offset) {}

  private final QueueTable queueTable;
  private final Map<Integer, ExpiredPrefix> prefixesByQueueId = new HashMap<>();
  private final List<Runnable> waitingActions = new ArrayList<>();
  private int activeSearchCount;

  public ExpiredOffsets(QueueTable queueTable) {
    this.queueTable = queueTable;
  }

  public void removeDeletedQueues() {
    prefixesByQueueId
        .entrySet()
        .removeIf(
            entry -> {
              TopicMetadata topic = queueTable.findTopic(entry.getKey());
              return topic == null || topic.topicId() != entry.getValue().topicId();
            });
  }

  /** Returns a lower bound of the first unexpired offset, which is exact soon after a call. */
  public long getExpiredOffset(int queueId) {
    if (!queueTable.hasRetainedMessages(queueId)) {
      prefixesByQueueId.remove(queueId);
      return queueTable.getIndexStore().getEndOffset(queueId);
    }
    int topicId = Objects.requireNonNull(queueTable.findTopic(queueId)).topicId();
    long expiredPosition = queueTable.getExpiredPosition(queueId);
    ExpiredPrefix known = prefixesByQueueId.getOrDefault(queueId, new ExpiredPrefix(topicId, 0, 0));
    if (known.expiredPosition() < expiredPosition && activeSearchCount < MAX_ACTIVE_SEARCHES) {
      activeSearchCount++;
      ExpiredPrefix pending = new ExpiredPrefix(topicId, expiredPosition, known.offset());
      prefixesByQueueId.put(queueId, pending);
      OffsetSearch.findOffset(
          queueTable,
          queueId,
          expiredPosition,
          offset ->
              finishSearch(queueId, pending, new ExpiredPrefix(topicId, expiredPosition, offset)),
          failure -> {
            LOGGER.debug("The index of queue {} is unreadable", queueId, failure);
            finishSearch(queueId, pending, known);
          });
    }
    return Math.max(
        prefixesByQueueId.getOrDefault(queueId, known).offset(),
        queueTable.getIndexStore().getStartOffset(queueId));
  }

  public boolean isSearching() {
    return activeSearchCount > 0;
  }

  /** Runs {@code action} once no search is active. At least one must be active now. */
  public void runAfterSearches(Runnable action) {
    waitingActions.add(action);
  }

  private void finishSearch(int queueId, ExpiredPrefix pending, ExpiredPrefix result) {
    prefixesByQueueId.replace(queueId, pending, result);
    if (--activeSearchCount == 0) {
      List<Runnable> actions = List.copyOf(waitingActions);
      waitingActions.clear();
      actions.forEach(Runnable::run);
    }
  }
}
