package io.pomelo.broker.retention.expiry;

import io.pomelo.broker.consumer.ConsumerService;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.retention.measurement.IndexWalk;
import io.pomelo.broker.retention.measurement.LiveRecords;
import io.pomelo.broker.retention.space.DiskUsage;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.storage.compaction.ReferenceScan;
import io.pomelo.storage.compaction.ScanStatus;
import io.pomelo.storage.index.IndexCursor;
import io.pomelo.storage.log.LogRetention;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds how far acknowledged messages must expire to free the disk's excess, when some of the
 * oldest records stay live or are compacted. It spans many polls: it counts all references, selects
 * a cutoff, and then raises that for the queues that begin with older records of the log.
 *
 * <p>Such a record is a fired timer or a late commit. It expires with the log around it, which
 * saves its copy, unless a message that must stay precedes it in its queue.
 */
final class ReclaimSearch implements IndexWalk {
  private static final int BATCH_ENTRIES = 4096;
  private static final int REGIONS_PER_SEGMENT = 2;

  /** The cost of looking up a queue's progress, in references. */
  private static final int SEEK_COST = 128;

  private final QueueTable queues;
  private final ConsumerService consumers;
  private final LogRetention log;
  private final long startPosition;
  private final ReclaimHistogram histogram;
  private final Long2LongHashMap limitsByTopicId;
  private final IndexCursor cursor;
  private final BitSet rowsWithOlderRecords = new BitSet();

  /** The end of the log at which nothing would have to be freed. */
  private final long allowedEndPosition;

  private @Nullable ReferenceScan hiddenScan;
  private @Nullable ReclaimCutoffs cutoffs;
  private long visibleEndPosition;

  // The queue under the cursor.
  private int row = -1;
  private int queueId;
  private long acknowledgedEndOffset;
  private long limitPosition;

  /** The position that the common cutoff must exceed to expire the queue's visited entries. */
  private long expiryPosition;

  ReclaimSearch(
      LogRetention log,
      QueueTable queues,
      ConsumerService consumers,
      DiskUsage diskUsage,
      LiveRecords liveRecords,
      Long2LongHashMap limitsByTopicId) {
    this.limitsByTopicId = limitsByTopicId;
    this.log = log;
    this.queues = queues;
    this.consumers = consumers;
    startPosition = diskUsage.getMeter().getRetainedStartPosition();
    long endPosition = Math.max(startPosition, diskUsage.getSearchEndPosition());
    // Space is freed in whole segments.
    allowedEndPosition = log.getEndPosition() - diskUsage.getExcessBytes() - log.getSegmentSize();
    histogram =
        new ReclaimHistogram(
            liveRecords.getCompactedStore().listRecordBytes(),
            startPosition,
            endPosition,
            log.getSegmentSize() / REGIONS_PER_SEGMENT);
    hiddenScan =
        ReferenceScan.concatenateScans(
            List.of(
                () -> liveRecords.scanHiddenReferences(endPosition),
                queues.getMoves()::scanUnexpirableMessages));
    visibleEndPosition = queues.getTimeline().findPositionByRecord(endPosition);
    cursor = queues.getIndexStore().newCursor(BATCH_ENTRIES);
  }

  @Override
  public ScanStatus runStep() throws IOException {
    if (hiddenScan != null) {
      ScanStatus status =
          hiddenScan.advanceScan((position, size, _) -> histogram.addLiveRecord(position, size));
      if (status != ScanStatus.COMPLETE) {
        return status;
      }
      hiddenScan = null;
    }
    int cost = 0;
    while (cost++ < ReferenceScan.STEP_REFERENCES) {
      if (!cursor.tryLoad()) {
        return ScanStatus.READING;
      }
      if (cursor.hasEntry() && cursor.getAttribute() < visibleEndPosition && visitEntry()) {
        cursor.nextEntry();
      } else if (seekNextQueue()) {
        cost += SEEK_COST;
      } else if (cutoffs == null) {
        selectCutoff();
      } else {
        return ScanStatus.COMPLETE;
      }
    }
    return ScanStatus.YIELDED;
  }

  /** Returns the result of the completed search. */
  ReclaimCutoffs getCutoffs() {
    return Objects.requireNonNull(cutoffs);
  }

  private void selectCutoff() {
    long cutoff = histogram.findCutoff(log.getEndPosition() - allowedEndPosition);
    visibleEndPosition = queues.getTimeline().findPositionByRecord(cutoff);
    cutoffs = new ReclaimCutoffs(Math.min(cutoff, visibleEndPosition), limitsByTopicId);
    cursor.seekRange(queueId, 0, 0);
    row = -1;
  }

  private boolean seekNextQueue() {
    row = cutoffs == null ? row + 1 : rowsWithOlderRecords.nextSetBit(row + 1);
    if (row < 0 || row >= queues.getRowLimit()) {
      return false;
    }
    queueId = queues.getQueueId(row);
    expiryPosition = 0;
    TopicMetadata topic = queues.findTopic(queueId);
    long endOffset = 0;
    if (topic != null && queues.hasRetainedMessages(queueId)) {
      endOffset = queues.getIndexStore().getEndOffset(queueId);
      limitPosition = limitsByTopicId.get(topic.topicId());
      acknowledgedEndOffset =
          isExpiryStopped(topic) ? 0 : consumers.getLowestUnacknowledgedOffset(queueId);
    }
    cursor.seekRange(queueId, 0, endOffset);
    return true;
  }

  private boolean isExpiryStopped(TopicMetadata topic) {
    return queues.isExpiryPaused(topic.topicId())
        || consumers.getHorizon().getUnconfirmedMs(topic) > 0;
  }

  /** Returns whether the queue's next entry matters. */
  private boolean visitEntry() {
    long visiblePosition = cursor.getAttribute();
    if (visiblePosition < queues.getExpiredPosition(queueId)) {
      return true;
    }
    boolean isCompacted = cursor.getPosition() < startPosition;
    expiryPosition =
        cursor.getOffset() >= acknowledgedEndOffset || visiblePosition >= limitPosition
            ? Long.MAX_VALUE
            : Math.max(
                Math.max(expiryPosition, cursor.getPosition()), isCompacted ? visiblePosition : 0);
    if (cutoffs == null) {
      histogram.addLiveRecord(cursor.getPosition(), cursor.getSize());
      histogram.addExpiry(expiryPosition, cursor.getSize());
      if (expiryPosition < visiblePosition) {
        rowsWithOlderRecords.set(row);
      }
      return true;
    }
    // A message that stays also keeps its predecessors with the same visible position.
    boolean isExpiring = expiryPosition < cutoffs.commonCutoff();
    if (visiblePosition >= Math.max(1, cutoffs.commonCutoff())) {
      cutoffs.cutoffsByQueueId().put(queueId, isExpiring ? visiblePosition + 1 : visiblePosition);
    }
    return isExpiring;
  }
}
