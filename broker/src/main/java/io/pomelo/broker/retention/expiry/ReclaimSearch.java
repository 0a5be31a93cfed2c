package io.pomelo.broker.retention.expiry;

import io.pomelo.broker.consumer.ConsumerService;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.retention.measurement.IndexWalk;
import io.pomelo.broker.retention.measurement.LiveRecords;
import io.pomelo.broker.retention.space.DiskUsage;
import io.pomelo.protocol.metadata.QueueIds;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.storage.compaction.ReferenceScan;
import io.pomelo.storage.compaction.ScanStatus;
import io.pomelo.storage.index.IndexScan;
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
  private final AgeCutoffs ages;
  private final IndexScan scan;
  private final BitSet rowsWithOlderRecords = new BitSet();

  /** The end of the log at which nothing would have to be freed. */
  private final long allowedEndPosition;

  private @Nullable ReferenceScan hiddenScan;
  private @Nullable ReclaimCutoffs cutoffs;
  private long visibleEndPosition;
  private @Nullable IOException failure;
  private int row = -1;
  private boolean hasNextQueue = true;

  ReclaimSearch(
      LogRetention log,
      QueueTable queues,
      ConsumerService consumers,
      DiskUsage diskUsage,
      LiveRecords liveRecords,
      Long2LongHashMap limitsByTopicId,
      AgeCutoffs ages) {
    this.ages = ages;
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
    scan = queues.getIndexStore().newScan(BATCH_ENTRIES);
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
      ScanStatus status = scan.runStep(/* isLastQueue= */ !hasNextQueue);
      if (failure != null) {
        throw failure;
      } else if (status == ScanStatus.READING) {
        return status;
      } else if (status == ScanStatus.YIELDED) {
        continue;
      }
      if (hasNextQueue) {
        hasNextQueue = addNextQueue();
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
    row = -1;
    hasNextQueue = true;
  }

  private boolean addNextQueue() {
    row = cutoffs == null ? row + 1 : rowsWithOlderRecords.nextSetBit(row + 1);
    if (row < 0 || row >= queues.getRowLimit()) {
      return false;
    }
    int queueId = queues.getQueueId(row);
    TopicMetadata topic = queues.findTopic(queueId);
    if (topic != null && queues.hasRetainedMessages(queueId)) {
      scan.addQueue(
          queueId,
          0,
          queues.getIndexStore().getEndOffset(queueId),
          new QueueSearch(queueId, topic));
    }
    return true;
  }

  private boolean isExpiryStopped(TopicMetadata topic) {
    return queues.isExpiryPaused(topic.topicId())
        || consumers.getHorizon().getUnconfirmedMs(topic) > 0;
  }

  private final class QueueSearch implements IndexScan.Visitor {
    private final int queueId;
    private final long acknowledgedEndOffset;
    private final long limitPosition;

    /** The position that the common cutoff must exceed to expire the queue's visited entries. */
    private long expiryPosition;

    QueueSearch(int queueId, TopicMetadata topic) {
      this.queueId = queueId;
      limitPosition =
          Math.min(
              limitsByTopicId.get(topic.topicId()),
              ages.getMinRetentionPosition(queueId, topic.config()));
      acknowledgedEndOffset =
          isExpiryStopped(topic) ? 0 : consumers.getLowestUnacknowledgedOffset(queueId);
    }

    @Override
    public void onEnd(@Nullable IOException queueFailure) {
      if (queueFailure != null) {
        failure = queueFailure;
      }
    }

    @Override
    public boolean visitMessage(
        long offset, long position, int size, int checksum, long visiblePosition) {
      if (visiblePosition >= visibleEndPosition) {
        return false;
      }
      if (visiblePosition < queues.getExpiredPosition(queueId)) {
        return true;
      }
      boolean isCompacted = position < startPosition;
      expiryPosition =
          offset >= acknowledgedEndOffset || visiblePosition >= limitPosition
              ? Long.MAX_VALUE
              : Math.max(Math.max(expiryPosition, position), isCompacted ? visiblePosition : 0);
      if (cutoffs == null) {
        histogram.addLiveRecord(position, size);
        histogram.addExpiry(expiryPosition, size);
        if (expiryPosition < visiblePosition) {
          rowsWithOlderRecords.set(QueueIds.getRow(queueId));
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
}
