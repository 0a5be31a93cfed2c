package io.pomelo.broker.retention.measurement;

import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.storage.compaction.ScanStatus;
import io.pomelo.storage.queue.EntryBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sums the sizes of a topic's unexpired messages in this group, from one offset in each queue. */
final class TopicMeasurement implements IndexWalk {
  private final QueueMeter meter;
  private final IntToLongFunction minOffsets;
  private final IntToLongFunction minPositions;
  private final long oldPosition;
  private final int[] queueIds;
  private final List<MessageSizes.QueuePart> parts = new ArrayList<>();
  private int queueIndex;
  private @Nullable TopicMeasurement sinceMove;
  private @Nullable IOException failure;
  private long totalBytes;
  private long overheadBytes;
  private long messageCount;
  private long indexBytes;
  private long minOffsetSum;
  private long publishedBytes;

  TopicMeasurement(
      TopicMetadata topic,
      int groupId,
      QueueMeter meter,
      IntToLongFunction minOffsets,
      IntToLongFunction minPositions,
      long oldPosition) {
    this.oldPosition = oldPosition;
    this.minPositions = minPositions;
    this.meter = meter;
    this.minOffsets = minOffsets;
    queueIds = listQueueIds(topic, groupId);
  }

  static int[] listQueueIds(TopicMetadata topic, int groupId) {
    return topic.listRanges(groupId).stream()
        .flatMapToInt(range -> IntStream.range(range.firstQueueId(), range.getEndQueueId()))
        .toArray();
  }

  /** Returns a further walk, which measures {@link MessageSizes#bytesSinceMove}. */
  IndexWalk measureSinceMove(
      TopicMetadata topic, int groupId, QueueMeter sinceMoveMeter, long movePosition) {
    sinceMove =
        new TopicMeasurement(
            topic, groupId, sinceMoveMeter, minOffsets, _ -> movePosition, oldPosition);
    return sinceMove;
  }

  @Override
  public ScanStatus runStep() throws IOException {
    boolean hasNextQueue = queueIndex < queueIds.length;
    ScanStatus status = meter.runStep(/* isLastQueue= */ !hasNextQueue);
    if (status == ScanStatus.COMPLETE && hasNextQueue) {
      startMeasurement(queueIds[queueIndex++]);
      return ScanStatus.YIELDED;
    }
    if (status == ScanStatus.COMPLETE && failure != null) {
      throw failure;
    }
    return status;
  }

  private void addQueue(QueueMeter.Measurement queue, @Nullable IOException queueFailure) {
    if (queueFailure != null) {
      failure = queueFailure;
      return;
    }
    parts.add(
        new MessageSizes.QueuePart(
            queue.getQueueId(),
            queue.getFirstOffset(),
            queue.getFirstVisiblePosition(),
            queue.getMeasuredBytes()));
    totalBytes += queue.getMeasuredBytes();
    overheadBytes += queue.getOverheadBytes();
    indexBytes += queue.estimateIndexBytes(oldPosition);
    messageCount += queue.getMeasuredCount();
  }

  private void startMeasurement(int queueId) {
    long minOffset = minOffsets.applyAsLong(queueId);
    minOffsetSum += minOffset;
    publishedBytes += meter.getPublishedBytes(queueId);
    meter.startMeasurement(queueId, minOffset, minPositions.applyAsLong(queueId), this::addQueue);
  }

  /**
   * Returns the result. Its disk size includes each message's index entry, and that entry's copy in
   * the journal, which has at most {@code maxJournalBytes}.
   */
  MessageSizes createSizes(long maxJournalBytes) {
    long journalBytes = Math.min(messageCount * EntryBatch.ENTRY_BYTES, maxJournalBytes);
    return new MessageSizes(
        totalBytes,
        sinceMove == null ? totalBytes : sinceMove.totalBytes,
        totalBytes + indexBytes + journalBytes,
        overheadBytes,
        publishedBytes,
        minOffsetSum,
        parts);
  }
}
