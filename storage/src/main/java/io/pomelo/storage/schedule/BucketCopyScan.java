package io.pomelo.storage.schedule;

import io.pomelo.protocol.move.TimerCursor;
import io.pomelo.storage.queue.EntryBatch;
import io.pomelo.storage.queue.QueueStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads the buckets in due order, and each in log order, which keeps record reads sequential. */
final class BucketCopyScan extends CopyScan {
  /** The cost of moving to another bucket, in events. */
  private static final int SEEK_COST = 64;

  private final QueueStore queues;
  private final BucketTable table;
  private final long minDueMs;
  private final long maxDueMs;
  private final Predicate<StoredTimer> filter;
  private @Nullable BucketRead read;
  private int candidateCount;

  /** Selects the timers that are due from {@code minDueMs} through {@code maxDueMs}. */
  BucketCopyScan(
      QueueStore queues,
      BucketTable table,
      TimerCursor cursor,
      long minDueMs,
      long maxDueMs,
      Predicate<StoredTimer> filter,
      int maxCount) {
    super(cursor, maxCount);
    this.queues = queues;
    this.table = table;
    this.minDueMs = minDueMs;
    this.maxDueMs = maxDueMs;
    this.filter = filter;
  }

  @Override
  public Status advanceScan() {
    for (long cost = 0; cost < STEP_EVENTS; cost += SEEK_COST) {
      BucketRead current = read;
      if (current == null) {
        Status status = startBucket();
        if (status != Status.YIELDED) {
          return status;
        }
      } else if (current.reader.hasLostEvents()) {
        candidateCount -= current.candidates.size();
        read = null;
      } else {
        long offset = current.reader.getOffset();
        Status status = current.readEvents();
        if (status != Status.COMPLETE) {
          return status;
        }
        cost += current.reader.getOffset() - offset;
        current.finishBucket();
        read = null;
      }
    }
    return Status.YIELDED;
  }

  private Status startBucket() {
    if (endCursor.equals(TimerCursor.END) || candidateCount >= maxCount) {
      return Status.COMPLETE;
    }
    if (endCursor.isInBucket() && endCursor.bucketEndMs() <= Math.max(minDueMs, 0)) {
      endCursor = TimerCursor.atTime(endCursor.bucketEndMs());
    }
    Bucket bucket =
        endCursor.isInBucket()
            ? table.findBucket(endCursor.fromMs())
            : table.getLayout().findPendingBucketFrom(Math.max(minDueMs, endCursor.fromMs()));
    if (endCursor.isInBucket()
        && (bucket == null
            || bucket.getQueueId() != endCursor.queueId()
            || endCursor.offset() <= queues.getStartOffset(endCursor.queueId()))) {
      return Status.CURSOR_LOST;
    }
    if (bucket == null || bucket.getStartMs() > maxDueMs) {
      endCursor = TimerCursor.END;
      return Status.COMPLETE;
    }
    if (!endCursor.isInBucket() && bucket.needsSplit() && !table.isPurgeable(bucket)) {
      // The running split would soon invalidate a cursor in this bucket.
      return Status.WAITING;
    }
    read = new BucketRead(bucket);
    return Status.YIELDED;
  }

  private final class BucketRead {
    private final Bucket bucket;
    private final long fromMs;
    private final long endOffset;
    private final boolean hasEndedTimers;
    private final EventReader reader;
    private final TimerReplay replay = new TimerReplay();
    private final List<TimerReplay.Entry> candidates = new ArrayList<>();

    BucketRead(Bucket bucket) {
      this.bucket = bucket;
      fromMs = Math.max(bucket.getStartMs(), endCursor.fromMs());
      endOffset = queues.getEndOffset(bucket.getQueueId());
      hasEndedTimers = table.countOtherEvents(bucket) > 0;
      long offset = Math.max(endCursor.offset(), table.getFirstPendingOffset(bucket));
      reader = new EventReader(queues, bucket.getQueueId(), offset, this::replayEvents);
    }

    Status readEvents() {
      if (candidateCount >= maxCount && !hasEndedTimers) {
        reader.close();
        return Status.COMPLETE;
      }
      return readStep(reader, endOffset);
    }

    void finishBucket() {
      for (TimerReplay.Entry candidate : candidates) {
        TimerHistory history = candidate.toHistory();
        if (history.state() == TimerHistory.State.PENDING) {
          events.add(
              new Event(history.timer(), /* isCancellation= */ false, getCursorAfter(candidate)));
        }
      }
      endCursor =
          candidateCount < maxCount
              ? TimerCursor.atTime(bucket.getEndMs())
              : getCursorAfter(candidates.getLast());
    }

    private TimerCursor getCursorAfter(TimerReplay.Entry candidate) {
      return new TimerCursor(
          fromMs, bucket.getEndMs(), bucket.getQueueId(), candidate.getOffset() + 1);
    }

    private void replayEvents(EntryBatch batch) {
      for (int i = 0; i < batch.getCount(); i++) {
        if (ScheduleEvents.getKind(batch.getAttribute(i)) != ScheduleEvents.SCHEDULE) {
          replay.replayEvent(bucket.getStartMs(), batch, i);
        } else if (candidateCount < maxCount) {
          StoredTimer timer = StoredTimer.ofEvent(bucket.getStartMs(), batch, i);
          if (timer.dueMs() >= Math.max(minDueMs, fromMs)
              && timer.dueMs() <= maxDueMs
              && filter.test(timer)) {
            candidates.add(replay.selectTimer(timer, batch.getFirstOffset() + i));
            candidateCount++;
          }
        }
      }
    }
  }
}
