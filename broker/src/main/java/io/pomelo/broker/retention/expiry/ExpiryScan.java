package io.pomelo.broker.retention.expiry;

import io.pomelo.broker.consumer.ConsumerService;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.retention.measurement.HistoryMeter;
import io.pomelo.broker.retention.policy.QuotaPolicy;
import io.pomelo.protocol.metadata.BacklogPolicy;
import io.pomelo.protocol.metadata.QueueIds;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.storage.index.IndexEntries;
import io.pomelo.storage.index.PrefixScale;
import io.pomelo.storage.index.QueueIndexStore;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.agrona.collections.Long2LongHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One pass of the leader over all queues, which finds how far each may expire. A message expires by
 * its topic's age or size limit, or at any age if the disk needs space and the topic has a
 * subscription. Unless the topic's policy is to drop, expiry stops at the first unacknowledged
 * message. So it does in a successor whose keys may wait for a predecessor's transaction. No
 * message expires before its topic's {@code min-retention}.
 *
 * <p>The pass spans many polls. A topic's result stays valid until it is altered or a subscription
 * is created or moved back: progress otherwise only advances, and new messages become visible above
 * every cutoff.
 */
final class ExpiryScan {
  private static final Logger LOGGER = LoggerFactory.getLogger(ExpiryScan.class);
  private static final int QUEUES_PER_POLL = 2048;

  /** Limits the queues whose progress is looked up, which misses the processor's cache. */
  private static final int LOOKUPS_PER_POLL = 128;

  private static final int MAX_READS_IN_FLIGHT = 8;

  /**
   * Visible positions by topic id; the missing value is 0.
   *
   * @param all below these, messages exceed a size limit of their topic
   * @param acknowledged below these, acknowledged messages make space during an outage
   * @param byQueueId like {@code all}, for queues that have a limit separately since a move
   */
  record SizeCutoffs(
      Long2LongHashMap all, Long2LongHashMap acknowledged, Long2LongHashMap byQueueId) {
    SizeCutoffs() {
      this(new Long2LongHashMap(0), new Long2LongHashMap(0), new Long2LongHashMap(0));
    }

    boolean isEmpty() {
      return all.isEmpty() && acknowledged.isEmpty() && byQueueId.isEmpty();
    }

    long getLimitCutoff(int queueId, int topicId) {
      return Math.max(all.get(topicId), byQueueId.get(queueId));
    }
  }

  private final QueueTable queues;
  private final ConsumerService consumers;
  private final HistoryMeter historyMeter;
  private final AgeCutoffs ages;
  private final ReclaimCutoffs reclaimCutoffs;
  private final SizeCutoffs sizeCutoffs;
  private final long[] positions;
  private final long[] acknowledgedPositions;
  private final Long2LongHashMap earlyBytesByTopicId = new Long2LongHashMap(0);
  private final IndexEntries entries = new IndexEntries(1);
  private int nextRow;
  private int lookupCount;
  private int readsInFlight;

  /** The rows whose queues hold messages, and would advance. */
  private final BitSet advancingRows = new BitSet();

  /**
   * The cutoffs are visible positions. Acknowledged messages below {@code reclaimCutoffs} expire at
   * any age.
   *
   * @param acknowledgedPositions by row, a visible position below which all subscriptions have
   *     acknowledged all messages. The scan raises these for later ones
   */
  ExpiryScan(
      QueueTable queues,
      ConsumerService consumers,
      HistoryMeter historyMeter,
      AgeCutoffs ages,
      ReclaimCutoffs reclaimCutoffs,
      SizeCutoffs sizeCutoffs,
      long[] acknowledgedPositions) {
    this.acknowledgedPositions = acknowledgedPositions;
    this.queues = queues;
    this.consumers = consumers;
    this.historyMeter = historyMeter;
    this.ages = ages;
    this.reclaimCutoffs = reclaimCutoffs;
    this.sizeCutoffs = sizeCutoffs;
    positions = new long[queues.getRowLimit()];
  }

  /** Scans a bounded number of queues, and returns whether the pass is complete. */
  boolean advance(Runnable pollRequest) {
    int end = Math.min(positions.length, nextRow + QUEUES_PER_POLL);
    lookupCount = 0;
    for (;
        nextRow < end && lookupCount < LOOKUPS_PER_POLL && readsInFlight < MAX_READS_IN_FLIGHT;
        nextRow++) {
      int queueId = queues.getQueueId(nextRow);
      TopicMetadata topic = queues.findTopic(queueId);
      if (topic != null && !queues.isExpiryPaused(topic.topicId())) {
        scanQueue(queueId, topic);
      }
    }
    if (nextRow < positions.length && readsInFlight < MAX_READS_IN_FLIGHT) {
      pollRequest.run();
    }
    return nextRow == positions.length && readsInFlight == 0;
  }

  /** Returns whether a queue that holds messages would advance. */
  boolean hasResult() {
    return !advancingRows.isEmpty();
  }

  /** Returns the expired positions by row. */
  long[] getPositions() {
    return positions;
  }

  /** Returns an estimate of what expires only because of the reclaim cutoffs. */
  Long2LongHashMap getEarlyBytesByTopicId() {
    return earlyBytesByTopicId;
  }

  /** Keeps the messages that an unknown subscription to a matching topic would protect. */
  void excludeTopics(Predicate<TopicMetadata> mayHaveUnknownSubscription) {
    Map<Integer, Boolean> matchesByTopicId = new HashMap<>();
    for (int row = 0; row < positions.length; row++) {
      int queueId = queues.getQueueId(row);
      TopicMetadata topic = queues.findTopic(queueId);
      if (topic != null
          && matchesByTopicId.computeIfAbsent(
              topic.topicId(), _ -> mayHaveUnknownSubscription.test(topic))) {
        earlyBytesByTopicId.remove(topic.topicId());
        positions[row] =
            dropsBacklog(topic) ? Math.min(positions[row], getTopicCutoff(queueId, topic)) : 0;
        if (positions[row] <= queues.getExpiredPosition(queueId)) {
          advancingRows.clear(row);
        }
      }
    }
  }

  private void scanQueue(int queueId, TopicMetadata topic) {
    long cutoff =
        Math.max(
            getTopicCutoff(queueId, topic), reclaimCutoffs.getCutoff(queueId, topic.topicId()));
    if (!queues.hasRetainedMessages(queueId)) {
      // An empty queue advances too, or its next message would retain the log from long ago.
      positions[QueueIds.getRow(queueId)] = Math.max(cutoff, reclaimCutoffs.commonCutoff());
      return;
    }
    if (cutoff <= queues.getExpiredPosition(queueId)) {
      positions[QueueIds.getRow(queueId)] = cutoff;
      return;
    }
    // A message that waited for a predecessor's transaction must not expire before that one.
    if (consumers.getHoldMonitor().getReleaseAgeMs(topic, queueId) <= topic.config().retentionMs()
        || awaitsPredecessorExpiry(queueId, topic)) {
      cutoff =
          Math.max(
              getSizeCutoff(queueId, topic), reclaimCutoffs.getCutoff(queueId, topic.topicId()));
    }
    int row = QueueIds.getRow(queueId);
    if (cutoff <= acknowledgedPositions[row]) {
      raisePosition(queueId, cutoff);
      return;
    }
    lookupCount++;
    QueueIndexStore indexStore = queues.getIndexStore();
    long offset = consumers.getLowestUnacknowledgedOffset(queueId);
    if (offset < 0 || dropsBacklog(topic)) {
      raisePosition(queueId, getBacklogCutoff(queueId, topic));
    }
    if (offset < 0) {
      return;
    }
    PrefixScale prefix = indexStore.getLayout(queueId).prefix();
    if (offset >= indexStore.getEndOffset(queueId)) {
      acknowledgedPositions[row] = queues.getLastVisiblePosition(queueId) + 1;
      raisePosition(queueId, cutoff);
    } else if (prefix != null && offset >= prefix.startOffset() && offset < prefix.endOffset()) {
      raisePosition(queueId, Math.min(cutoff, prefix.toPosition(offset)));
    } else if (indexStore.readCached(queueId, offset, 1, entries)) {
      raisePositionUpTo(queueId, cutoff, entries);
    } else {
      readUnacknowledgedEntry(queueId, offset, cutoff);
    }
  }

  /**
   * One unacknowledged message retains the later ones of its sealed queue, whose replay would have
   * a gap if the successors expired first.
   */
  private boolean awaitsPredecessorExpiry(int queueId, TopicMetadata topic) {
    return !dropsBacklog(topic)
        && consumers.getHoldMonitor().hasRetainedPredecessor(topic, queueId)
        && consumers.getLowestUnacknowledgedOffset(queueId) >= 0;
  }

  private void readUnacknowledgedEntry(int queueId, long offset, long cutoff) {
    readsInFlight++;
    queues
        .getIndexStore()
        .readEntries(
            queueId,
            offset,
            1,
            new QueueIndexStore.ReadCallback() {
              @Override
              public void onEntries(IndexEntries unacknowledged) {
                readsInFlight--;
                raisePositionUpTo(queueId, cutoff, unacknowledged);
              }

              @Override
              public void onFailure(IOException failure) {
                readsInFlight--;
                LOGGER.warn(
                    "Queue {} is not expired, because offset {} is unreadable: {}",
                    queueId,
                    offset,
                    failure.getMessage());
              }
            });
  }

  private void raisePositionUpTo(int queueId, long cutoff, IndexEntries unacknowledged) {
    if (unacknowledged.getCount() > 0) {
      acknowledgedPositions[QueueIds.getRow(queueId)] = unacknowledged.getVisiblePosition(0);
      raisePosition(queueId, Math.min(cutoff, unacknowledged.getVisiblePosition(0)));
    }
  }

  private void raisePosition(int queueId, long cutoff) {
    TopicMetadata topic = queues.findTopic(queueId);
    if (topic == null) {
      return;
    }
    int row = QueueIds.getRow(queueId);
    long position = Math.min(cutoff, ages.getMinRetentionPosition(queueId, topic.config()));
    long earlyBytes =
        historyMeter.estimateBytes(
            queueId, Math.max(positions[row], getTopicCutoff(queueId, topic)), position);
    if (earlyBytes > 0) {
      earlyBytesByTopicId.put(
          topic.topicId(), earlyBytesByTopicId.get(topic.topicId()) + earlyBytes);
    }
    positions[row] = Math.max(positions[row], position);
    if (position > queues.getExpiredPosition(queueId)) {
      advancingRows.set(row);
    }
  }

  private static boolean dropsBacklog(TopicMetadata topic) {
    return topic.config().backlogPolicy() == BacklogPolicy.DROP;
  }

  private long getTopicCutoff(int queueId, TopicMetadata topic) {
    return Math.max(
        ages.getRetentionCutoff(queueId, topic.config()), getSizeCutoff(queueId, topic));
  }

  private long getSizeCutoff(int queueId, TopicMetadata topic) {
    return Math.max(
        sizeCutoffs.getLimitCutoff(queueId, topic.topicId()),
        sizeCutoffs.acknowledged().get(topic.topicId()));
  }

  /** Returns the cutoff for messages that no subscription, or not every one, has acknowledged. */
  private long getBacklogCutoff(int queueId, TopicMetadata topic) {
    if (consumers.hasRecentRedelivery(topic.topicId())) {
      return 0;
    }
    long retentionMs = topic.config().retentionMs();
    long releaseAgeMs = consumers.getHoldMonitor().getReleaseAgeMs(topic, queueId);
    return Math.max(
        releaseAgeMs > retentionMs ? ages.getRetentionCutoff(queueId, topic.config()) : 0,
        releaseAgeMs > QuotaPolicy.RELEASE_GRACE_MS
            ? sizeCutoffs.getLimitCutoff(queueId, topic.topicId())
            : 0);
  }
}
