package io.pomelo.storage.queue;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the queue to write next. Each write costs a sync, so it prefers the largest tail, except
 * when an old tail keeps the journal from being shortened.
 */
final class WriteScheduler {
  static final int NO_QUEUE = -1;

  /**
   * A queue with unwritten entries.
   *
   * @param sizeClass the base-2 logarithm of their count
   * @param journalOffset the journal offset of the oldest, which is unique to the queue
   */
  private record DirtyQueue(int queueId, int sizeClass, long journalOffset) {}

  private final QueueLimits limits;
  private final Int2ObjectHashMap<DirtyQueue> queuesById = new Int2ObjectHashMap<>();
  private final NavigableSet<DirtyQueue> queuesByAge =
      new TreeSet<>(Comparator.comparingLong(DirtyQueue::journalOffset));
  private final NavigableMap<Integer, Set<DirtyQueue>> queuesBySizeClass =
      new TreeMap<>(Comparator.reverseOrder());
  private final IntHashSet writingQueueIds = new IntHashSet();

  /** The journal end offset from which the next write may be made because of age. */
  private long nextAgedWriteOffset;

  private int peakDirtyQueueCount;

  /** Entries below this journal offset are written whatever their age. */
  private long forcedJournalOffset;

  WriteScheduler(QueueLimits limits) {
    this.limits = limits;
  }

  /** Records a queue's unwritten entries. Growth needs reporting only at powers of two. */
  void markDirty(int queueId, long unwrittenCount, long oldestJournalOffset) {
    DirtyQueue queue = new DirtyQueue(queueId, getSizeClass(unwrittenCount), oldestJournalOffset);
    DirtyQueue previous = queuesById.get(queueId);
    if (previous != null && previous.journalOffset() == oldestJournalOffset) {
      removeFromSizeClass(previous);
    } else {
      markClean(queueId);
      queuesByAge.add(queue);
    }
    queuesById.put(queueId, queue);
    peakDirtyQueueCount = Math.max(peakDirtyQueueCount, queuesById.size());
    queuesBySizeClass.computeIfAbsent(queue.sizeClass(), _ -> new LinkedHashSet<>()).add(queue);
  }

  void markClean(int queueId) {
    DirtyQueue queue = queuesById.remove(queueId);
    if (queue != null) {
      queuesByAge.remove(queue);
      removeFromSizeClass(queue);
    }
  }

  /** Returns the journal offset of the oldest unwritten entry, or Long.MAX_VALUE. */
  long getOldestJournalOffset() {
    return queuesByAge.isEmpty() ? Long.MAX_VALUE : queuesByAge.first().journalOffset();
  }

  void forceWritesBefore(long journalOffset) {
    forcedJournalOffset = Math.max(forcedJournalOffset, journalOffset);
  }

  boolean hasForcedWrites() {
    return getOldestJournalOffset() < forcedJournalOffset;
  }

  boolean isWriting(int queueId) {
    return writingQueueIds.contains(queueId);
  }

  /** Returns a queue that the caller must write now, or {@link #NO_QUEUE}. */
  int startWrite(long journalEndOffset, boolean needsMemory) {

    DirtyQueue queue = hasForcedWrites() ? findForcedQueue() : takeAgedQueue(journalEndOffset);
    if (queue == null) {
      queue = findLargestQueue(needsMemory ? 0 : getSizeClass(limits.getMaxWriteEntries()));
    }
    if (queue == null) {
      return NO_QUEUE;
    }
    writingQueueIds.add(queue.queueId());
    return queue.queueId();
  }

  void finishWrite(int queueId) {
    writingQueueIds.remove(queueId);
  }

  private @Nullable DirtyQueue findForcedQueue() {
    DirtyQueue oldest = findIdleQueue(queuesByAge);
    return oldest != null && oldest.journalOffset() < forcedJournalOffset ? oldest : null;
  }

  private @Nullable DirtyQueue takeAgedQueue(long journalEndOffset) {
    long maxAge = limits.getMaxJournalEntries();
    DirtyQueue oldest = journalEndOffset < nextAgedWriteOffset ? null : findIdleQueue(queuesByAge);
    if (oldest == null) {
      return null;
    }
    nextAgedWriteOffset = Math.max(nextAgedWriteOffset, oldest.journalOffset() + maxAge);
    if (journalEndOffset < nextAgedWriteOffset) {
      return null;
    }
    // Queues that became active together also age together; this spreads out their syncs.
    nextAgedWriteOffset += maxAge / 4 / peakDirtyQueueCount;
    return oldest;
  }

  private @Nullable DirtyQueue findLargestQueue(int minSizeClass) {
    for (Set<DirtyQueue> queues : queuesBySizeClass.headMap(minSizeClass, true).values()) {
      DirtyQueue queue = findIdleQueue(queues);
      if (queue != null) {
        return queue;
      }
    }
    return null;
  }

  private @Nullable DirtyQueue findIdleQueue(Set<DirtyQueue> queues) {
    for (DirtyQueue queue : queues) {
      if (!isWriting(queue.queueId())) {
        return queue;
      }
    }
    return null;
  }

  private void removeFromSizeClass(DirtyQueue queue) {
    Objects.requireNonNull(queuesBySizeClass.get(queue.sizeClass())).remove(queue);
  }

  private static int getSizeClass(long entryCount) {
    return Long.SIZE - 1 - Long.numberOfLeadingZeros(entryCount);
  }
}
