package io.pomelo.client.consumer.queue;

import io.netty.buffer.ByteBuf;
import io.netty.util.collection.LongObjectHashMap;
import io.pomelo.client.consumer.options.PollDemand;
import io.pomelo.client.consumer.options.SubscribedTopic;
import io.pomelo.protocol.consumer.DeliveryEntries;
import io.pomelo.protocol.consumer.OffsetRange;
import io.pomelo.protocol.consumer.QueueAssignment;
import io.pomelo.protocol.consumer.QueueCommit;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.record.MessageRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One assignment of a queue to this consumer, and the progress made under it. */
public final class OwnedQueue {
  /**
   * A longer range that the assignment acknowledges is skipped by repositioning the delivery
   * stream.
   */
  private static final int MAX_STREAMED_RANGE = 16_384;

  private final OwnedQueues owner;
  private final SubscribedTopic topic;
  private final QueueMetadata metadata;
  private final QueueProgress assignmentProgress;

  // Copied from the assignment and the metadata, which would each cost a message a cache miss.
  private final int queueId;
  private final int queueIndex;
  private final int epoch;
  private final boolean hasAssignmentRanges;
  private final String topicName;
  private final boolean isRetryQueue;
  private final boolean hasSelector;

  /** The offsets below {@link #nextOffset} that still need a successful handler call. */
  private final OffsetSet pendingOffsets = new OffsetSet();

  // Most queues have at most one busy key, which is then found without a cache miss.
  private @Nullable KeyFifo firstFifo;
  private @Nullable LongObjectHashMap<KeyFifo> otherFifos;

  /** Null unless messages must wait for sealed predecessors. */
  private @Nullable Handover handover;

  /** No commit acknowledges this offset or a higher one; see {@link #limitCommits}. */
  private long commitEndOffset = Long.MAX_VALUE;

  /** Null, or the keys whose messages below the watermark of the assignment are delivered too. */
  private @Nullable Set<Integer> replayedKeys;

  private long nextOffset;
  private int assignmentRangeIndex;
  private int runningTaskCount;
  private boolean progressChanged;

  private boolean stopped;
  private boolean removed;
  private @Nullable Revocation revocation;

  /**
   * The end of the highest gap that a refetch has returned; see {@link #acknowledgeExpiredOffsets}.
   */
  private long refetchedGapEndOffset;

  /** Whether the queue is paused or stopped. */
  private volatile boolean halted;

  OwnedQueue(OwnedQueues owner, SubscribedTopic topic, QueueAssignment queueAssignment) {
    this.owner = owner;
    this.topic = topic;
    this.metadata =
        Objects.requireNonNull(
            topic.metadata().findQueue(owner.getGroupId(), queueAssignment.queueId()));
    this.assignmentProgress = queueAssignment.progress();
    this.queueId = queueAssignment.queueId();
    this.queueIndex = metadata.index();
    this.epoch = queueAssignment.epoch();
    this.hasAssignmentRanges = !assignmentProgress.ranges().isEmpty();
    this.topicName = topic.metadata().name();
    this.isRetryQueue = topic.isRetryTopic();
    this.hasSelector = !topic.selector().selectsAll();
    this.nextOffset = queueAssignment.progress().watermark();
  }

  ClusterMetadata getClusterMetadata() {
    return owner.getClusterMetadata();
  }

  public SubscribedTopic getTopic() {
    return topic;
  }

  public String getTopicName() {
    return topicName;
  }

  public boolean isRetryQueue() {
    return isRetryQueue;
  }

  /** Reads the state that a message changes, and returns a meaningless value that depends on it. */
  public int loadIntoCache() {
    return (handover == null ? runningTaskCount : 0)
        + (pendingOffsets.contains(nextOffset) ? 1 : 0);
  }

  int getQueueIndex() {
    return queueIndex;
  }

  /** Returns the queue's metadata as of the assignment. */
  public QueueMetadata getMetadata() {
    return metadata;
  }

  public void setHandover(@Nullable Handover handover) {
    this.handover = handover;
  }

  public @Nullable Handover getHandover() {
    return handover;
  }

  /**
   * Makes an unread queue also deliver the earlier messages of {@code keys}, as low 32 bits of
   * hashes.
   */
  void replayKeys(Set<Integer> keys) {
    if (keys.isEmpty()) {
      return;
    }
    if (replayedKeys == null) {
      replayedKeys = new HashSet<>();
    }
    replayedKeys.addAll(keys);
    nextOffset = 0;
  }

  /** Returns false while the queue is paused or stopped, or a predecessor has a backlog. */
  public boolean isReadable() {
    return !halted && (handover == null || handover.isOpen());
  }

  /** See {@link Handover#deferMessage}. */
  public boolean deferMessage(DeliveryEntries entries, ByteBuf buffer) {
    return handover != null && handover.deferMessage(entries, buffer);
  }

  /**
   * Returns the low 32 bits of the FIFO keys that have an unhandled message below {@code
   * endOffset}.
   */
  Set<Integer> listPendingKeys(long endOffset) {
    Set<Integer> keys = new HashSet<>();
    getFifos().stream()
        .filter(fifo -> fifo.getLowestOffset() < endOffset)
        .forEach(fifo -> keys.add((int) fifo.getKey()));
    if (handover != null) {
      handover.collectDeferredKeys(endOffset, keys);
    }
    return keys;
  }

  public int getQueueId() {
    return queueId;
  }

  public int getEpoch() {
    return epoch;
  }

  /** Returns the first offset that has not been received. */
  public long getNextOffset() {
    return nextOffset;
  }

  String formatMessageId(long position) {
    return owner.formatMessageId(position);
  }

  /**
   * Moves past the current entry if it contains the next offset, and returns whether it is a
   * message for the handler. Any other entry that is passed counts as acknowledged.
   */
  public boolean acceptEntry(DeliveryEntries entries, ByteBuf buffer) {
    long offset = entries.getStartOffset();
    if (stopped || nextOffset < offset || nextOffset >= entries.getEndOffset()) {
      return false;
    }
    nextOffset = entries.getEndOffset();
    if (!entries.isRecord()
        || (hasAssignmentRanges && trySkipAcknowledged(offset))
        || (replayedKeys != null
            && offset < assignmentProgress.watermark()
            && !replayedKeys.contains(
                (int) MessageRecord.getKeyHash(buffer, entries.getRecordIndex())))
        || (hasSelector && !topic.selector().matchesRecord(buffer, entries.getRecordIndex()))) {
      markProgressChanged();
      return false;
    }
    pendingOffsets.add(offset);
    return true;
  }

  /** Returns whether an earlier owner acknowledged {@code offset}. Offsets must not decrease. */
  private boolean trySkipAcknowledged(long offset) {
    List<OffsetRange> ranges = assignmentProgress.ranges();
    while (assignmentRangeIndex < ranges.size()
        && ranges.get(assignmentRangeIndex).endOffset() <= offset) {
      assignmentRangeIndex++;
    }
    if (assignmentRangeIndex == ranges.size()
        || offset < ranges.get(assignmentRangeIndex).startOffset()) {
      return false;
    }
    if (ranges.get(assignmentRangeIndex).endOffset() - offset > MAX_STREAMED_RANGE) {
      nextOffset = ranges.get(assignmentRangeIndex).endOffset();
      owner.repositionQueue(this);
    }
    return true;
  }

  public boolean isAcknowledgedByAssignment(long offset) {
    return replayedKeys == null && assignmentProgress.containsOffset(offset);
  }

  public boolean isPending(long offset) {
    return pendingOffsets.contains(offset);
  }

  public void acknowledgeOffset(long offset) {
    pendingOffsets.remove(offset);
    markProgressChanged();
  }

  /** Notes a gap in a refetch, which stands for the messages of other keys and for expired ones. */
  public void onGapRefetched(long endOffset) {
    refetchedGapEndOffset = Math.max(refetchedGapEndOffset, endOffset);
    markProgressChanged();
  }

  /**
   * Acknowledges the dropped messages that expired before their refetch. Every other pending offset
   * belongs to a FIFO or to the handover, so those below all of them have expired.
   */
  private void acknowledgeExpiredOffsets() {
    // A stopped queue has discarded its FIFOs.
    if (stopped || refetchedGapEndOffset == 0) {
      return;
    }
    long endOffset = refetchedGapEndOffset;
    for (KeyFifo fifo : getFifos()) {
      endOffset = Math.min(endOffset, fifo.getLowestOffset());
    }
    if (handover != null) {
      endOffset = Math.min(endOffset, handover.getLowestDeferredOffset());
    }
    pendingOffsets.removeBefore(endOffset);
    if (endOffset == refetchedGapEndOffset) {
      refetchedGapEndOffset = 0;
    }
  }

  /** Includes this queue in the next commit. */
  public void markProgressChanged() {
    if (!progressChanged) {
      progressChanged = true;
      owner.onProgressChanged(this);
    }
  }

  /**
   * Call this before {@link #acceptEntry}. What the filter skips while no poll waits is committed
   * only after the next poll has shown that a client still has that filter.
   */
  public void limitCommits(PollDemand demand) {
    if (hasSelector && commitEndOffset == Long.MAX_VALUE && !demand.isPollWaiting()) {
      commitEndOffset = nextOffset;
      demand.runAtNextPoll(
          () -> {
            commitEndOffset = Long.MAX_VALUE;
            markProgressChanged();
          });
    }
  }

  /** Returns a commit of everything acknowledged so far. */
  public QueueCommit takeCommit() {
    acknowledgeExpiredOffsets();
    progressChanged = false;
    QueueProgress progress = pendingOffsets.getComplement(nextOffset);
    if (commitEndOffset < nextOffset) {
      progress = progress.truncateAt(commitEndOffset);
    }
    if (hasAssignmentRanges) {
      progress = progress.mergeWith(assignmentProgress);
    }
    return new QueueCommit(queueId, epoch, progress, isReleasable());
  }

  /** Returns whether the progress is final: no handler call is running or can start. */
  public boolean isReleasable() {
    return stopped && !hasRunningTasksOfAnyAssignment();
  }

  public boolean hasRunningTasksOfAnyAssignment() {
    return hasRunningTasks() || owner.getStoppingAssignments().containsQueue(getQueueId());
  }

  public @Nullable KeyFifo findFifo(long fifoKey) {
    if (firstFifo != null && firstFifo.getKey() == fifoKey) {
      return firstFifo;
    }
    return otherFifos == null ? null : otherFifos.get(fifoKey);
  }

  public KeyFifo getOrCreateFifo(long fifoKey) {
    KeyFifo fifo = findFifo(fifoKey);
    if (fifo != null) {
      return fifo;
    }
    fifo = new KeyFifo(this, fifoKey);
    if (firstFifo == null) {
      firstFifo = fifo;
    } else {
      if (otherFifos == null) {
        otherFifos = new LongObjectHashMap<>();
      }
      otherFifos.put(fifoKey, fifo);
    }
    return fifo;
  }

  void removeFifo(KeyFifo fifo) {
    if (firstFifo != null && firstFifo.getKey() == fifo.getKey()) {
      firstFifo = null;
    } else if (otherFifos != null
        && otherFifos.remove(fifo.getKey()) != null
        && otherFifos.isEmpty()) {
      otherFifos = null;
    }
  }

  public Collection<KeyFifo> getFifos() {
    List<KeyFifo> fifos =
        otherFifos == null ? new ArrayList<>() : new ArrayList<>(otherFifos.values());
    if (firstFifo != null) {
      fifos.add(firstFifo);
    }
    return fifos;
  }

  /** Prevents further handler calls, permanently. */
  public void markStopped() {
    acknowledgeExpiredOffsets();
    stopped = true;
    setPaused(true);
  }

  /** Prevents or allows further handler calls, unless the queue is stopped. */
  void setPaused(boolean isPaused) {
    halted = isPaused || stopped;
    owner.onHaltChanged();
  }

  /** Returns whether the queue is neither paused nor stopped. Any thread may call this. */
  public boolean isDispatchable() {
    return !halted;
  }

  public boolean isRevoked() {
    return revocation != null;
  }

  public void setRevocation(Revocation revocation) {
    this.revocation = revocation;
  }

  /** Call this before the FIFO of the call advances. */
  public void onCallReturned(long durationNanos) {
    if (revocation != null) {
      revocation.onCallReturned(durationNanos);
    }
  }

  public boolean isStopped() {
    return stopped;
  }

  /** Returns whether the assignment has left its {@link OwnedQueues}. */
  public boolean isRemoved() {
    return removed;
  }

  void markRemoved() {
    removed = true;
  }

  void addRunningTasks(int delta) {
    runningTaskCount += delta;
  }

  public int getRunningTaskCount() {
    return runningTaskCount;
  }

  boolean hasRunningTasks() {
    return runningTaskCount > 0;
  }
}
