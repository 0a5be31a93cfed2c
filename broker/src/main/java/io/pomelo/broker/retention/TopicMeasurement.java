package io.pomelo.broker.retention;

import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.storage.compaction.ScanStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Sums the sizes of a topic's unexpired messages in this group, from one offset in each queue. */
final class TopicMeasurement implements IndexWalk {
  /** The messages that one queue contributes. */
  record QueuePart(int queueId, long firstOffset, long firstVisiblePosition, long byteCount) {}

  private final QueueMeter meter;
  private final IntToLongFunction minOffsets;
  private final long minPosition;
  private final long oldPosition;
  private final int[] queueIds;
  private final List<QueuePart> parts = new ArrayList<>();
  private int queueIndex;
  private boolean isMeasuring;
  private long totalBytes;
  private long messageCount;
  private long indexBytes;
  private long minOffsetSum;
  private long publishedBytes;

  TopicMeasurement(
      TopicMetadata topic,
      int groupId,
      QueueMeter meter,
      IntToLongFunction minOffsets,
      long minPosition,
      long oldPosition) {
    this.oldPosition = oldPosition;
    this.minPosition = minPosition;
    this.meter = meter;
    this.minOffsets = minOffsets;
    queueIds =
        topic.listRanges(groupId).stream()
            .flatMapToInt(
                range ->
                    IntStream.range(
                        range.firstQueueId(), range.firstQueueId() + range.queueCount()))
            .toArray();
  }

  @Override
  public ScanStatus runStep() throws IOException {
    if (queueIndex == queueIds.length) {
      return ScanStatus.COMPLETE;
    }
    int queueId = queueIds[queueIndex];
    if (isMeasuring || startMeasurement(queueId)) {
      ScanStatus status = meter.runStep();
      isMeasuring = status != ScanStatus.COMPLETE;
      if (isMeasuring) {
        return status;
      }
      parts.add(
          new QueuePart(
              queueId,
              meter.getFirstOffset(),
              meter.getFirstVisiblePosition(),
              meter.getMeasuredBytes()));
      totalBytes += meter.getMeasuredBytes();
      indexBytes += meter.estimateIndexBytes(oldPosition);
      messageCount += meter.getMeasuredCount();
    }
    queueIndex++;
    return ScanStatus.YIELDED;
  }

  private boolean startMeasurement(int queueId) {
    long minOffset = minOffsets.applyAsLong(queueId);
    minOffsetSum += minOffset;
    publishedBytes += meter.getPublishedBytes(queueId);
    return meter.startMeasurement(queueId, minOffset, minPosition);
  }

  /** Returns the sum of the offsets from which the queues were measured, expired or not. */
  long getMinOffsetSum() {
    return minOffsetSum;
  }

  /** Returns the sum, which is a lower bound if a step has failed. */
  long getTotalBytes() {
    return totalBytes;
  }

  /**
   * Returns a counter of the bytes that the topic has received. Only differences have a meaning.
   */
  long getPublishedBytes() {
    return publishedBytes;
  }

  /** See {@link QueueMeter#estimateIndexBytes}. */
  long getIndexBytes() {
    return indexBytes;
  }

  long getMessageCount() {
    return messageCount;
  }

  List<QueuePart> getParts() {
    return parts;
  }
}
