package io.pomelo.storage.schedule;

import io.pomelo.storage.compaction.ScanStatus;
import io.pomelo.storage.queue.EntryBatch;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Corrects the live counts of buckets, and plans the purge of those that are mostly dead. It runs
 * on the leader, in rounds over the buckets that have had a cancellation or may have lost a queue.
 */
public final class TimerCensus {
  private static final Logger LOGGER = LoggerFactory.getLogger(TimerCensus.class);

  /**
   * The census starts at most one disk read, and examines a fixed number of events, in this time.
   */
  private static final long STEP_INTERVAL_MS = 10;

  /** Frequent polls divide these among themselves, so that each delays apply only briefly. */
  private static final int EVENTS_PER_INTERVAL = 16_384;

  // The pause after a round is at least the minimum, and a multiple of the round's duration.
  private static final long MIN_PAUSE_MS = 500;
  private static final int PAUSE_FACTOR = 4;

  /** Lets one purge cover a series of cancellations, and a search still show them. */
  private static final long PURGE_DELAY_MS = 10_000;

  /** The scan of one bucket, and its result. */
  private static final class Count implements BucketScan.Visitor {
    final BucketScan scan;
    final TargetFilter targets;
    final long previousLiveCount;
    final long previousHiddenCount;

    /** By offset from the start of the scan. */
    final BitSet liveEvents = new BitSet();

    long liveCount;
    long hiddenCount;

    Count(BucketScan scan, TargetFilter targets) {
      this.scan = scan;
      this.targets = targets;
      previousHiddenCount = scan.getBucket().getHiddenCount();
      previousLiveCount = scan.getBucket().beginCensus();
    }

    @Override
    public void visitTimer(EntryBatch events, int index, long dueMs) {
      liveCount++;
      if (targets.isHidden(ScheduleEvents.getTargetQueueId(events.getAttribute(index)))) {
        hiddenCount++;
      }
      keepEvent(events, index);
    }

    @Override
    public void visitAlias(EntryBatch events, int index) {
      keepEvent(events, index);
    }

    private void keepEvent(EntryBatch events, int index) {
      liveEvents.set(Math.toIntExact(events.getFirstOffset() + index - scan.getStartOffset()));
    }
  }

  private final BucketTable table;
  private final BucketScan.Factory scans;
  private final TargetFilter targets;
  private final ArrayDeque<Bucket> roundBuckets = new ArrayDeque<>();

  /** When each mostly dead bucket is to be counted again and purged. */
  private final Map<Bucket, Long> purgeTimes = new HashMap<>();

  private @Nullable Count runningCount;
  private @Nullable Count purgedCount;
  private boolean isPurgeStarted;
  private boolean isFullRoundDue;
  private boolean isFullRound;
  private long roundStartMs;
  private long nextRoundMs = Long.MIN_VALUE;
  private long nextStepMs = Long.MIN_VALUE;
  private long lastStepMs;

  TimerCensus(BucketTable table, BucketScan.Factory scans, TargetFilter targets) {
    this.table = table;
    this.scans = scans;
    this.targets = targets;
    countAllBuckets();
  }

  /** Starts a round over all buckets at once. Call it when queues have been deleted. */
  public void countAllBuckets() {
    table.getLayout().listPendingBuckets().forEach(Bucket::requireCensus);
    nextRoundMs = Long.MIN_VALUE;
    isFullRoundDue = true;
  }

  /** Returns whether the round that the last {@link #countAllBuckets} requires has ended. */
  public boolean hasCountedAllBuckets() {
    return !isFullRoundDue && !(isFullRound && (runningCount != null || !roundBuckets.isEmpty()));
  }

  /**
   * Does a bounded amount of work.
   *
   * @param mayPurge whether the group can apply a {@link PurgeStep}
   */
  public void advanceCensus(long monotonicMs, long wallTimeMs, boolean mayPurge) {
    if (monotonicMs < nextStepMs || purgedCount != null) {
      return;
    }
    long maxCost =
        EVENTS_PER_INTERVAL
            * Math.clamp(monotonicMs - lastStepMs, 1, STEP_INTERVAL_MS)
            / STEP_INTERVAL_MS;
    lastStepMs = monotonicMs;
    nextStepMs = monotonicMs + STEP_INTERVAL_MS;
    if (runningCount == null && roundBuckets.isEmpty() && monotonicMs >= nextRoundMs) {
      startRound(monotonicMs);
    }
    int cost = 0;
    while (cost < maxCost && purgedCount == null) {
      Count count = runningCount != null ? runningCount : startCount();
      if (count == null) {
        return;
      }
      runningCount = count;
      cost += count.scan.getStepCost();
      ScanStatus status = advanceCount(count, monotonicMs, mayPurge ? wallTimeMs : Long.MAX_VALUE);
      if (nextRoundMs != Long.MIN_VALUE) {
        nextRoundMs =
            monotonicMs + Math.max(MIN_PAUSE_MS, PAUSE_FACTOR * (monotonicMs - roundStartMs));
      }
      if (status == ScanStatus.READING) {
        return;
      }
    }
    nextStepMs = monotonicMs + 1;
  }

  /** Returns the next command of a purge, if any. Call it again once that has been applied. */
  public @Nullable PurgeStep takePurgeStep() {
    Count count = purgedCount;
    if (count == null) {
      return null;
    }
    Bucket bucket = count.scan.getBucket();
    // Steps from another count must not be continued: they may have kept a timer whose cancellation
    // this one drops.
    long offset = isPurgeStarted ? table.getPurgeOffset(bucket) : count.scan.getStartOffset();
    isPurgeStarted = offset >= 0 && table.isPurgeable(bucket);
    if (!isPurgeStarted) {
      purgedCount = null;
      return null;
    }
    int countedCount = Math.clamp(count.scan.getEndOffset() - offset, 0, EventStep.MAX_EVENTS);
    int firstIndex = Math.toIntExact(offset - count.scan.getStartOffset());
    BitSet droppedEvents = count.liveEvents.get(firstIndex, firstIndex + countedCount);
    droppedEvents.flip(0, countedCount);
    return new PurgeStep(bucket.getStartMs(), bucket.getQueueId(), offset, droppedEvents);
  }

  private void startRound(long monotonicMs) {
    roundStartMs = monotonicMs;
    isFullRound = isFullRoundDue;
    isFullRoundDue = false;
    nextRoundMs = monotonicMs + MIN_PAUSE_MS;
    purgeTimes.keySet().removeIf(bucket -> !table.isPurgeable(bucket));
    for (Bucket bucket : table.getLayout().listPendingBuckets()) {
      if (bucket.needsCensus() || purgeTimes.getOrDefault(bucket, Long.MAX_VALUE) <= monotonicMs) {
        roundBuckets.add(bucket);
      }
    }
  }

  private @Nullable Count startCount() {
    for (Bucket bucket = roundBuckets.poll(); bucket != null; bucket = roundBuckets.poll()) {
      if (isCountable(bucket)) {
        return new Count(scans.scanLiveTimers(bucket), targets);
      }
    }
    return null;
  }

  /** A scan would count the fired timers of a bucket, which is about to be drained anyway. */
  private boolean isCountable(Bucket bucket) {
    return bucket.getPendingCount() > 0
        && (bucket.needsSplit() || bucket.getStartMs() > table.getHighestFiredMs())
        && bucket.equals(table.findBucket(bucket.getStartMs()));
  }

  private ScanStatus advanceCount(Count count, long monotonicMs, long wallTimeMs) {
    Bucket bucket = count.scan.getBucket();
    ScanStatus status;
    try {
      status = count.scan.advanceScan(count);
    } catch (IOException e) {
      LOGGER.debug("Counting the timers from {} is postponed", bucket.getStartMs(), e);
      bucket.requireCensus();
      runningCount = null;
      return ScanStatus.READING;
    }
    if (status == ScanStatus.COMPLETE) {
      runningCount = null;
      if (isCountable(bucket)) {
        bucket.addLiveCount(count.liveCount - count.previousLiveCount);
        bucket.addHiddenCount(count.hiddenCount - count.previousHiddenCount);
        planPurge(count, monotonicMs, wallTimeMs);
      }
    }
    return status;
  }

  private void planPurge(Count count, long monotonicMs, long wallTimeMs) {
    Bucket bucket = count.scan.getBucket();
    long eventCount = count.scan.getEndOffset() - count.scan.getStartOffset();
    // A nearer bucket frees its space soon by firing.
    if (2L * count.liveEvents.cardinality() > eventCount
        || !table.isPurgeable(bucket)
        || bucket.getStartMs() - BucketLayout.FINE_HORIZON_MS / 2 < wallTimeMs) {
      purgeTimes.remove(bucket);
    } else if (purgeTimes.computeIfAbsent(bucket, _ -> monotonicMs + PURGE_DELAY_MS)
        <= monotonicMs) {
      purgedCount = count;
    }
  }
}
