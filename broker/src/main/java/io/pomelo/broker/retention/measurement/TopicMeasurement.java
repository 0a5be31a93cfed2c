package io.pomelo.broker.retention.measurement;

import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.storage.compaction.ScanStatus;
import io.pomelo.storage.queue.EntryBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Sums the sizes of a topic's unexpired messages in this group, from one offset in each queue. */
final class TopicMeasurement implements IndexWalk {
  private final QueueMeter meter;
  private final IntToLongFunction minOffsets;
  private final long minPosition;
  private final long oldPosition;
  private final int[] queueIds;
  private final List<MessageSizes.QueuePart> parts = new ArrayList<>();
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
    queueIds = listQueueIds(topic, groupId);
  }

  static int[] listQueueIds(TopicMetadata topic, int groupId) {
    return topic.listRanges(groupId).stream()
        .flatMapToInt(range -> IntStream.range(range.firstQueueId(), range.getEndQueueId()))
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
          new MessageSizes.QueuePart(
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

  /**
   * Returns the result. Its disk size includes each message's index entry, and that entry's copy in
   * the journal, which has at most {@code maxJournalBytes}.
   */
  MessageSizes createSizes(long maxJournalBytes) {
    long journalBytes = Math.min(messageCount * EntryBatch.ENTRY_BYTES, maxJournalBytes);
    return new MessageSizes(
        totalBytes, totalBytes + indexBytes + journalBytes, publishedBytes, minOffsetSum, parts);
  }
}
