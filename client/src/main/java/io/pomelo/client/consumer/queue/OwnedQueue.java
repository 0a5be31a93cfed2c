package io.pomelo.client.consumer.queue;

import io.netty.buffer.ByteBuf;
import io.netty.util.collection.LongObjectHashMap;
import io.pomelo.client.consumer.options.Ordering;
import io.pomelo.client.consumer.options.PollDemand;
import io.pomelo.client.consumer.options.SubscribedTopic;
import io.pomelo.protocol.consumer.AssignmentId;
import io.pomelo.protocol.consumer.DeliveryEntries;
import io.pomelo.protocol.consumer.LeasedKeys;
import io.pomelo.protocol.consumer.OffsetRange;
import io.pomelo.protocol.consumer.QueueAssignment;
import io.pomelo.protocol.consumer.QueueCommit;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.QueueMetadata;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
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
  private final AssignmentId assignmentId;

  /** What other members have acknowledged. */
  private QueueProgress assignmentProgress;

  // Copied from the assignment and the metadata, which would each cost a message a cache miss.
  private final int queueId;
  private final int queueIndex;
  private final int epoch;
  private boolean hasAssignmentRanges;
  private final String topicName;
  private final boolean isRetryQueue;
  private final boolean hasSelector;

  /** The offsets below {@link #nextOffset} that still need a successful handler call. */
  private final OffsetSet pendingOffsets = new OffsetSet();

  // Most queues have at most one busy key, which is then found without a cache miss.
  private @Nullable KeyFifo firstFifo;
  private @Nullable LongObjectHashMap<KeyFifo> otherFifos;

  /** The messages that another member may still be handling. */
  private LeasedKeys restrictedKeys = LeasedKeys.NONE;

  /** Whether the restriction leaves no message to handle. */
  private boolean isWithheld;

  /** The queue from which a reader has continued here, after a split or a move. */
  private @Nullable OwnedQueue origin;

  /** No commit acknowledges this offset or a higher one; see {@link #limitCommits}. */
  private long commitEndOffset = Long.MAX_VALUE;

  private long nextOffset;
  private int assignmentRangeIndex;
  private int runningTaskCount;
  private boolean progressChanged;

  private boolean stopped;
  private boolean removed;
  private @Nullable Revocation revocation;
  private @Nullable KeyLeaseHolder keyLeaseHolder;

  /**
   * The end of the highest gap that a refetch has returned; see {@link #acknowledgeExpiredOffsets}.
   */
  private long refetchedGapEndOffset;

  /** Whether the queue is paused or stopped, for the handler threads. */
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
    this.assignmentId =
        new AssignmentId(owner.getGroupId(), owner.getMembershipId(), queueId, epoch);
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

  public int getTopicId() {
    return topic.metadata().topicId();
  }

  public AssignmentId getAssignmentId() {
    return assignmentId;
  }

  public HashRange getHashRange() {
    return metadata.hashRange();
  }

  /** Skips what the stopped {@code previous} has handled, or will have when its calls return. */
  public void continueFrom(OwnedQueue previous) {
    origin = previous;
    hasAssignmentRanges = true;
    if (previous.origin != null && nextOffset >= previous.origin.nextOffset) {
      previous.origin = null;
    }
  }

  private boolean wasHandledInOrigin(long offset) {
    return origin != null
        && ((offset < origin.nextOffset && !origin.isPending(offset))
            || origin.wasHandledInOrigin(offset));
  }

  public String getTopicName() {
    return topicName;
  }

  public boolean isRetryQueue() {
    return isRetryQueue;
  }

  /** Reads the state that a message changes, and returns a meaningless value that depends on it. */
  public int loadIntoCache() {
    return runningTaskCount + (pendingOffsets.contains(nextOffset) ? 1 : 0);
  }

  int getQueueIndex() {
    return queueIndex;
  }

  /** Returns the queue's metadata as of the assignment. */
  public QueueMetadata getMetadata() {
    return metadata;
  }

  /** Returns false while the queue is paused, stopped or withheld. */
  public boolean isReadable() {
    return !halted && !isWithheld;
  }

  public boolean isKeyRestricted(long fifoKey, Ordering ordering) {
    return isRestricted() && ordering.isLeased(fifoKey, restrictedKeys);
  }

  public boolean isRestricted() {
    return !restrictedKeys.isEmpty();
  }

  /**
   * Holds back the messages of {@code keys} only, and skips those that {@code progress}
   * acknowledges. The first call precedes the first message.
   */
  public void restrictKeys(LeasedKeys keys, QueueProgress progress, Ordering ordering) {
    boolean wasWithheld = isWithheld;
    restrictedKeys = keys;
    isWithheld = ordering.isBlockedBy(keys);
    if (!progress.equals(assignmentProgress)) {
      assignmentProgress = assignmentProgress.mergeWith(progress);
      hasAssignmentRanges = true;
      assignmentRangeIndex = 0;
    }
    if (wasWithheld && !isWithheld) {
      owner.repositionQueue(this);
    }
  }

  /** Returns whether a refetched message is still pending, and no other member has handled it. */
  public boolean acceptRefetchedOffset(long offset) {
    if (isPending(offset) && isAcknowledgedByAssignment(offset)) {
      acknowledgeOffset(offset);
    }
    return isPending(offset);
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
        || (hasSelector && !topic.selector().matchesRecord(buffer, entries.getRecordIndex()))) {
      markProgressChanged();
      return false;
    }
    pendingOffsets.add(offset);
    return true;
  }

  /** Returns whether an earlier owner acknowledged {@code offset}. Offsets must not decrease. */
  private boolean trySkipAcknowledged(long offset) {
    if (offset < assignmentProgress.watermark() || wasHandledInOrigin(offset)) {
      return true;
    }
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
    return assignmentProgress.containsOffset(offset) || wasHandledInOrigin(offset);
  }

  /** Returns false for a message of an earlier assignment that a split may have put elsewhere. */
  public boolean mayContain(BufferedMessage message) {
    return message.getQueue().getHashRange().equals(getHashRange());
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
   * belongs to a FIFO, so those below all of them have expired.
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
    progressChanged = false;
    return new QueueCommit(queueId, epoch, computeProgress(), isReleasable());
  }

  public QueueProgress computeProgress() {
    acknowledgeExpiredOffsets();
    QueueProgress progress = pendingOffsets.getComplement(nextOffset);
    if (commitEndOffset < nextOffset) {
      progress = progress.truncateAt(commitEndOffset);
    }
    if (hasAssignmentRanges) {
      progress = progress.mergeWith(assignmentProgress);
    }
    return progress;
  }

  /** Returns whether the progress is final: no handler call is running or can start. */
  public boolean isReleasable() {
    return stopped && !hasRunningTasksOfAnyAssignment();
  }

  public boolean hasRunningTasksOfAnyAssignment() {
    return hasRunningTasks() || owner.getStoppingAssignments().hasCallsIn(this);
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
    boolean wasHalted = halted;
    halted = isPaused || stopped;
    if (halted != wasHalted) {
      owner.onHaltChanged();
    }
  }

  public Revocation beginRevocation() {
    revocation = new Revocation(this);
    return revocation;
  }

  /** Call this before the FIFO of the call advances. */
  public void onCallReturned(long durationNanos) {
    if (revocation != null) {
      revocation.onCallReturned(durationNanos);
    }
  }

  /** Returns whether the queue is neither paused nor stopped. Any thread may call this. */
  public boolean isDispatchable() {
    return !halted;
  }

  public boolean isStopped() {
    return stopped;
  }

  /** Returns whether the assignment has left its {@link OwnedQueues}. */
  public boolean isRemoved() {
    return removed;
  }

  /** Returns null unless the assignment has ended with a key lease. */
  public @Nullable KeyLeaseHolder getKeyLeaseHolder() {
    return keyLeaseHolder;
  }

  public void setKeyLeaseHolder(KeyLeaseHolder holder) {
    keyLeaseHolder = holder;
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
