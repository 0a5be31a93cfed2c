package io.pomelo.broker.retention.measurement;

import io.pomelo.broker.consumer.ConsumerService;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.function.IntToLongFunction;

/** Estimates one topic's {@link HistorySize}, and then where its history has a given size. */
public final class TopicHistory {
  /** The search ends once at most this part of the bytes that may expire would stay. */
  private static final int PRECISION_DIVISOR = 16;

  private final HistoryMeter meter;
  private final QueueTable queues;
  private final ConsumerService consumers;
  private final int topicId;
  private final int[] queueIds;
  private final long oldPosition;
  private final IntToLongFunction maxPositions;

  /** By queue, the size of the messages that follow its history. */
  private final long[] backlogBytes;

  /** By queue, the size of the history that may not expire early. */
  private final long[] keptQueueBytes;

  private int queueIndex;
  private long highestMaxPosition;
  private long retainedBytes;
  private long historyBytes;
  private long keptBytes;

  // The bisection. From lowPosition on, the history has at least the searched size.
  private long lowPosition;
  private long highPosition;
  private long partialBytes;

  /**
   * @param oldPosition a backlog that begins at or above it counts as history, so that a burst is
   *     charged to its own topic
   * @param maxPositions by queue id, the visible position from which nothing may expire early
   */
  public TopicHistory(
      HistoryMeter meter,
      QueueTable queues,
      ConsumerService consumers,
      TopicMetadata topic,
      int groupId,
      long oldPosition,
      IntToLongFunction maxPositions) {
    this.meter = meter;
    this.queues = queues;
    this.consumers = consumers;
    this.oldPosition = oldPosition;
    this.maxPositions = maxPositions;
    topicId = topic.topicId();
    queueIds = TopicMeasurement.listQueueIds(topic, groupId);
    backlogBytes = new long[queueIds.length];
    keptQueueBytes = new long[queueIds.length];
  }

  public int getTopicId() {
    return topicId;
  }

  /** Measures one queue, and returns whether all are measured. */
  public boolean measureNextQueue() {
    if (queueIndex == queueIds.length) {
      queueIndex = 0;
      return true;
    }
    int queueId = queueIds[queueIndex];
    long queueBytes = meter.estimateBytes(queueId, 0, Long.MAX_VALUE);
    if (queueBytes > 0) {
      backlogBytes[queueIndex] = estimateBacklogBytes(queueId, queueBytes);
      retainedBytes += queueBytes;
      historyBytes += estimateHistoryBytes(0);
      long maxPosition = maxPositions.applyAsLong(queueId);
      highestMaxPosition = Math.max(highestMaxPosition, maxPosition);
      keptQueueBytes[queueIndex] = estimateHistoryBytes(maxPosition);
      keptBytes += keptQueueBytes[queueIndex];
      highPosition = Math.max(highPosition, queues.getLastVisiblePosition(queueId) + 1);
    }
    queueIndex++;
    return false;
  }

  public HistorySize getSize() {
    return new HistorySize(retainedBytes, historyBytes, historyBytes - keptBytes);
  }

  /**
   * Visits one queue in the search for the position from which the history has {@code floorBytes},
   * and returns whether {@link #getLimitPosition} has the result.
   */
  public boolean advanceSearch(long floorBytes) {
    if (historyBytes <= Math.max(floorBytes, keptBytes)) {
      return true;
    }
    if (floorBytes <= keptBytes) {
      lowPosition = highestMaxPosition;
      return true;
    }
    long position = (lowPosition + highPosition) >>> 1;
    partialBytes += Math.max(estimateHistoryBytes(position), keptQueueBytes[queueIndex]);
    if (++queueIndex < queueIds.length) {
      return false;
    }
    long surplusBytes = partialBytes - floorBytes;
    queueIndex = 0;
    partialBytes = 0;
    if (surplusBytes >= 0) {
      lowPosition = position;
    } else {
      highPosition = position;
    }
    return highPosition - lowPosition <= 1
        || (surplusBytes >= 0 && surplusBytes <= (historyBytes - floorBytes) / PRECISION_DIVISOR);
  }

  /** Returns the visible position below which the topic's history may expire early. */
  public long getLimitPosition() {
    return lowPosition;
  }

  private long estimateBacklogBytes(int queueId, long queueBytes) {
    long offset = consumers.getLowestUnacknowledgedOffset(queueId);
    if (offset < 0) {
      return queueBytes;
    }
    long byteCount = meter.estimateBytesFromOffset(queueId, offset);
    return byteCount <= meter.estimateBytes(queueId, oldPosition, Long.MAX_VALUE) ? 0 : byteCount;
  }

  /** Returns the current queue's history from {@code position} on. */
  private long estimateHistoryBytes(long position) {
    return Math.max(
        0,
        meter.estimateBytes(queueIds[queueIndex], position, Long.MAX_VALUE)
            - backlogBytes[queueIndex]);
  }
}
