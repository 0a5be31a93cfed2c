package io.pomelo.storage.compaction;

import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.StorageExecutors;
import io.pomelo.storage.log.LogRangeException;
import io.pomelo.storage.log.SegmentSource;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One compaction, on the replica thread. A first scan of the references counts live bytes, from
 * which ranges are selected. A second scan collects the references into those ranges, which are
 * then copied one by one. If a large prefix takes several passes, only the first one counts. A pass
 * that only links segments and drops dead ranges needs no second scan.
 *
 * <p>A record without a reference never gets one again, so the result stays valid while apply
 * continues.
 */
public final class CompactionPass {
  private static final Logger LOGGER = LoggerFactory.getLogger(CompactionPass.class);

  private enum Phase {
    COUNTING,
    COLLECTING,
    COPYING,
    FINISHED
  }

  private final CompactedStore store;
  private final CompactionGoal goal;
  private final CompactionPolicy policy;
  private final Function<PositionRange, ReferenceScan> scanFactory;
  private final StorageExecutors executors;
  private final CompactionPlanner planner;
  private final boolean isContinuation;
  private final List<RangeCopy> copies = new ArrayList<>();
  private long[] rangeStarts = {};
  private Phase phase = Phase.COUNTING;
  private ReferenceScan scan;
  private @Nullable Runnable nextBatch;
  private int linkCount;

  /**
   * {@code scanFactory} returns a scan that includes all references into a range. If {@code
   * previous} has left a part of a large prefix, this pass continues it.
   */
  public CompactionPass(
      CompactedStore store,
      CompactionGoal goal,
      CompactionPolicy policy,
      Function<PositionRange, ReferenceScan> scanFactory,
      StorageExecutors executors,
      @Nullable CompactionPass previous) {
    this.store = store;
    this.goal = goal;
    this.policy = policy;
    this.scanFactory = scanFactory;
    this.executors = executors;
    isContinuation =
        previous != null
            && !store.hasDamagedFiles()
            && previous.planner.canContinue(store.getBoundary(), goal);
    if (previous != null && isContinuation) {
      planner = previous.planner;
      scan = planCopies(planner.selectNextRanges(goal));
    } else {
      planner =
          new CompactionPlanner(
              goal,
              store.getBoundary(),
              store.getMinLinkPosition(),
              store.listFiles(),
              store::isDamaged);
      scan =
          scanFactory.apply(
              new PositionRange(
                  goal.includesFiles() ? 0 : goal.startPosition(), goal.endPosition()));
    }
  }

  /**
   * Does a bounded amount of work, and returns whether the pass has ended. Call it at every poll.
   */
  public boolean advancePass() {
    try {
      if (phase == Phase.COUNTING && advanceScan(planner)) {
        List<PositionRange> ranges = planner.selectRanges(policy);
        if (ranges.isEmpty()) {
          phase = Phase.FINISHED;
        } else {
          scan = planCopies(ranges);
        }
      } else if (phase == Phase.COLLECTING && advanceScan(this::collectReference)) {
        startNextCopy();
      } else if (nextBatch != null && policy.tryStartBatch()) {
        Runnable batch = nextBatch;
        nextBatch = null;
        batch.run();
      }
    } catch (IOException e) {
      LOGGER.warn("Compaction is postponed, because references are unreadable: {}", e.getMessage());
      phase = Phase.FINISHED;
    }
    return phase == Phase.FINISHED;
  }

  private boolean advanceScan(ReferenceScan.Visitor visitor) throws IOException {
    ScanStatus status = scan.advanceScan(visitor);
    if (status != ScanStatus.READING) {
      // Any completion causes a poll.
      executors.replica().execute(() -> {});
    }
    return status == ScanStatus.COMPLETE;
  }

  /** Returns the scan that collects the references into {@code ranges}. */
  private ReferenceScan planCopies(List<PositionRange> ranges) {
    ranges.forEach(range -> copies.add(createCopy(range)));
    rangeStarts = ranges.stream().mapToLong(PositionRange::start).toArray();
    phase = Phase.COLLECTING;
    return planner.needsReferences()
        ? scanFactory.apply(new PositionRange(ranges.getFirst().start(), ranges.getLast().end()))
        : _ -> ScanStatus.COMPLETE;
  }

  private RangeCopy createCopy(PositionRange range) {
    LinkOptions links = goal.links();
    SegmentSource source = links != null && planner.isLinked(range) ? links.source() : null;
    RangeCopy copy =
        new RangeCopy(
            store, range, goal.fileBytes(), source, batch -> nextBatch = batch, this::finishCopy);
    LinkCandidates.SpanningRecord last = source == null ? null : planner.findSpanningRecord(range);
    if (last != null) {
      copy.addReference(last.position(), last.size(), last.checksum());
    }
    return copy;
  }

  /** Returns whether this pass has counted the compacted files, and selected all sparse ones. */
  public boolean hasCoveredFiles() {
    return !isContinuation && goal.includesFiles() && !planner.hasSkippedFiles();
  }

  public boolean isScanning() {
    return phase == Phase.COUNTING || phase == Phase.COLLECTING;
  }

  /** Returns the number of segments that this pass has linked so far. */
  public int getLinkCount() {
    return linkCount;
  }

  private void collectReference(long position, int size, int checksum) {
    int index = PositionMap.findFloorIndex(rangeStarts, rangeStarts.length, position);
    if (index >= 0) {
      copies.get(index).addReference(position, size, checksum);
    }
  }

  private void startNextCopy() {
    phase = copies.isEmpty() ? Phase.FINISHED : Phase.COPYING;
    if (phase == Phase.COPYING) {
      copies.getFirst().startCopy(executors);
    }
  }

  private void finishCopy(@Nullable IOException failure) {
    RangeCopy copy = copies.removeFirst();
    if (failure == null) {
      linkCount += copy.isLink() ? 1 : 0;
    } else if (failure instanceof LogRangeException) {
      // The records expired during the pass, and their segments were deleted.
      LOGGER.info("Compaction leaves a range unchanged: {}", failure.getMessage());
    } else if (copy.isLink()) {
      LOGGER.warn("Compaction will copy a segment that it cannot link: {}", failure.toString());
      // Damage concerns one segment. Any other cause, such as a lack of hard links, would recur.
      store.preventLinksBelow(
          failure instanceof CorruptionException ? copy.getRange().end() : goal.endPosition());
    } else {
      LOGGER.warn(
          "Compaction leaves a range unchanged, because a live record is unreadable: {}",
          failure.getMessage());
    }
    if (copy.getRange().end() > store.getBoundary()) {
      // The boundary cannot pass a range of the log that has failed.
      copies.clear();
    }
    startNextCopy();
  }
}
