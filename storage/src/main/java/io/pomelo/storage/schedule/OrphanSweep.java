package io.pomelo.storage.schedule;

import io.pomelo.storage.queue.EntryBatch;
import io.pomelo.storage.queue.QueueStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds, on the leader, the <i>orphaned</i> buckets: those whose timers, fired or not, all belong
 * to deleted queues. A purge covers neither near nor drained buckets. Their events would stay for
 * up to two hours, and one unwritten event retains the whole journal after it.
 */
public final class OrphanSweep {
  private static final Logger LOGGER = LoggerFactory.getLogger(OrphanSweep.class);

  /** Lets one pass cover a series of deletions. */
  private static final long PASS_DELAY_MS = 10_000;

  private static final long NO_PASS = Long.MAX_VALUE;

  /** A step reads the disk at most once. */
  private static final long STEP_INTERVAL_MS = 10;

  private static final int MAX_STEP_BUCKETS = 64;

  /** The first events usually show that a bucket is not orphaned. */
  private static final int FIRST_READ_EVENTS = 64;

  private static final int MAX_STEP_EVENTS = 8192;

  private final QueueStore queues;
  private final BucketTable table;
  private final TargetFilter isQueuePresent;
  private final ArrayDeque<Bucket> remainingBuckets = new ArrayDeque<>();
  private final EntryBatch events = new EntryBatch(MAX_STEP_EVENTS);
  private long nextPassMs = NO_PASS;
  private long nextStepMs = Long.MIN_VALUE;

  // The scan of the first of remainingBuckets.
  private long scannedCount;
  private boolean hasCancellation;
  private boolean isReading;
  private boolean hasUnscannedEvents;

  OrphanSweep(QueueStore queues, BucketTable table, TargetFilter isQueuePresent) {
    this.queues = queues;
    this.table = table;
    this.isQueuePresent = isQueuePresent;
  }

  /** Schedules a pass over all buckets. Call it when queues may have been deleted. */
  public void schedulePass(long monotonicMs) {
    nextPassMs = Math.min(nextPassMs, monotonicMs + PASS_DELAY_MS);
  }

  /** Does a bounded amount of work, and returns a command if it has found orphaned buckets. */
  public @Nullable ClearCommand advanceSweep(long monotonicMs, long wallTimeMs) {
    if (monotonicMs < nextStepMs || (remainingBuckets.isEmpty() && monotonicMs < nextPassMs)) {
      return null;
    }
    nextStepMs = monotonicMs + STEP_INTERVAL_MS;
    if (remainingBuckets.isEmpty()) {
      nextPassMs = NO_PASS;
      remainingBuckets.addAll(table.listAllBuckets());
    }
    List<ClearCommand.Target> targets = new ArrayList<>();
    int cost = 0;
    while (cost < MAX_STEP_EVENTS && !remainingBuckets.isEmpty() && !isReading) {
      cost += scanFirstBucket(monotonicMs, wallTimeMs, targets);
    }
    return targets.isEmpty() ? null : new ClearCommand(targets);
  }

  /** Handles one batch of events, and returns the cost of that in events. */
  private int scanFirstBucket(
      long monotonicMs, long wallTimeMs, List<ClearCommand.Target> targets) {
    Bucket bucket = remainingBuckets.getFirst();
    int queueId = bucket.getQueueId();
    long offset = queues.getStartOffset(queueId) + scannedCount;
    if (!table.isClearable(bucket)) {
      // A split or purge may be moving its events to buckets that this pass has not listed.
      schedulePass(monotonicMs);
      finishBucket();
    } else if (offset < queues.getEndOffset(queueId)) {
      if (tryLoadEvents(queueId, offset, monotonicMs)) {
        scanEvents();
        return Math.max(events.getCount(), MAX_STEP_EVENTS / MAX_STEP_BUCKETS);
      }
    } else {
      if (scannedCount > 0) {
        if (!hasCancellation || !mayHaveCancellationRetries(bucket, wallTimeMs)) {
          targets.add(new ClearCommand.Target(bucket.getStartMs(), queueId, offset));
        }
        // The command has no effect on a bucket that gains an event before it is applied.
        schedulePass(monotonicMs);
      }
      finishBucket();
    }
    return 1;
  }

  /** A queue moves away while its topic lives on, so these retries need their outcome. */
  private static boolean mayHaveCancellationRetries(Bucket bucket, long wallTimeMs) {
    long firingMs = bucket.isDrained() ? bucket.getDrainedAtMs() : bucket.getStartMs();
    return Math.abs(wallTimeMs - firingMs) <= DrainedBuckets.MIN_HISTORY_MS;
  }

  private boolean tryLoadEvents(int queueId, long offset, long monotonicMs) {
    int maxCount = scannedCount == 0 ? FIRST_READ_EVENTS : MAX_STEP_EVENTS;
    if (hasUnscannedEvents || queues.readCached(queueId, offset, maxCount, events)) {
      return true;
    }
    isReading = true;
    queues.readEntries(
        queueId,
        offset,
        maxCount,
        events,
        () -> {
          isReading = false;
          hasUnscannedEvents = true;
        },
        failure -> {
          LOGGER.debug("The sweep of schedule queue {} is postponed", queueId, failure);
          isReading = false;
          schedulePass(monotonicMs);
          finishBucket();
        });
    return false;
  }

  private void scanEvents() {
    hasUnscannedEvents = false;
    scannedCount += events.getCount();
    for (int i = 0; i < events.getCount(); i++) {
      long attribute = events.getAttribute(i);
      int kind = ScheduleEvents.getKind(attribute);
      hasCancellation |= kind == ScheduleEvents.CANCEL;
      if (kind == ScheduleEvents.SCHEDULE && isQueuePresent.testEvent(events, i)) {
        finishBucket();
        return;
      }
    }
  }

  private void finishBucket() {
    remainingBuckets.removeFirst();
    scannedCount = 0;
    hasCancellation = false;
    hasUnscannedEvents = false;
  }
}
