package io.pomelo.storage.compaction;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * Counts the live records of each <i>region</i>, and selects the ranges that are worth copying. The
 * regions are the compacted files, followed by equal parts of the log. The counts affect only cost,
 * never what is kept.
 */
final class CompactionPlanner implements ReferenceScan.Visitor {
  private static final int LOG_REGIONS_PER_FILE = 4;

  /** This many adjacent files are merged if each is below the reciprocal share of a full file. */
  private static final int MERGED_FILE_COUNT = 8;

  /** Counts are reused only if they cover this multiple of the records that a pass may copy. */
  private static final int MIN_REUSED_PASS_COUNT = 4;

  private final CompactionGoal goal;
  private final long boundary;
  private final List<CompactedFile> files;
  private final Predicate<CompactedFile> isDamaged;
  private final long[] filePositions;
  private final long logRegionBytes;

  // Indexed by region.
  private final long[] liveBytes;
  private final int[] liveCounts;

  private final List<PositionRange> ranges = new ArrayList<>();
  private CompactionGoal limits;
  private long copiedBytes;
  private long copiedRecords;

  // The log regions from nextRegion up to targetPosition are to be copied.
  private int nextRegion;
  private long targetPosition;

  CompactionPlanner(
      CompactionGoal goal,
      long boundary,
      List<CompactedFile> files,
      Predicate<CompactedFile> isDamaged) {
    this.goal = goal;
    limits = goal;
    nextRegion = files.size();
    this.boundary = boundary;
    this.files = files;
    this.isDamaged = isDamaged;
    filePositions = files.stream().mapToLong(CompactedFile::firstPosition).toArray();
    logRegionBytes = goal.fileBytes() / LOG_REGIONS_PER_FILE;
    liveBytes =
        new long
            [files.size()
                + Math.toIntExact(
                    Math.ceilDiv(goal.endPosition() - goal.startPosition(), logRegionBytes))];
    liveCounts = new int[liveBytes.length];
  }

  @Override
  public void visitReference(long position, int size, int checksum) {
    if (position >= goal.endPosition()) {
      return;
    }
    int region =
        position >= goal.startPosition()
            ? files.size() + (int) ((position - goal.startPosition()) / logRegionBytes)
            : PositionMap.findFloorIndex(filePositions, filePositions.length, position);
    if (region >= 0) {
      liveBytes[region] += size;
      liveCounts[region]++;
    }
  }

  /** Returns disjoint ranges in ascending order. Call it once, after all references. */
  List<PositionRange> selectRanges(CompactionPolicy policy) {
    for (int first = 0; first < files.size(); first++) {
      int end = first;
      boolean hasSparseFile = false;
      for (; end < files.size() && (isSparse(end) || isSmall(end)); end++) {
        hasSparseFile |= isSparse(end);
      }
      if (hasSparseFile || end - first >= MERGED_FILE_COUNT) {
        selectFiles(first, end);
      }
      first = end;
    }
    selectLogPrefix(policy);
    return ranges;
  }

  /** A damaged file counts as sparse, because copying repairs it. */
  private boolean isSparse(int region) {
    // Unlike the log, a file can be copied repeatedly, so each copy must shrink it by a fixed
    // share.
    double copyCost = Math.max(goal.copyCost(), 1.0 / 8);
    return files.get(region).recordBytes() - liveBytes[region] >= liveBytes[region] * copyCost
        || isDamaged.test(files.get(region));
  }

  private boolean isSmall(int region) {
    return files.get(region).length() < goal.fileBytes() / MERGED_FILE_COUNT;
  }

  /** Selects the files that fit the limits. Adjacent ones share a range, and so are merged. */
  private void selectFiles(int firstRegion, int endRegion) {
    for (int region = firstRegion; region < endRegion; region++) {
      long start = filePositions[region];
      boolean continuesRange = !ranges.isEmpty() && ranges.getLast().end() == start;
      // Copying a small file alone changes nothing, and could use up the limits of every pass.
      boolean isMerged = continuesRange || (region + 1 < endRegion && isSmall(region + 1));
      if ((isMerged || isSparse(region)) && tryReserve(region)) {
        if (continuesRange) {
          start = ranges.removeLast().start();
        }
        ranges.add(
            new PositionRange(
                start, region + 1 < files.size() ? filePositions[region + 1] : boundary));
      }
    }
  }

  /** A prefix that exceeds the limits takes several passes, of which the first may free nothing. */
  private void selectLogPrefix(CompactionPolicy policy) {
    targetPosition = Math.min(goal.requiredPosition(), goal.endPosition());
    long bestBoundary = findCheapestBoundary();
    if (bestBoundary > Math.max(targetPosition, goal.startPosition())
        && policy.shouldCopyPrefix(bestBoundary, this::countLiveBytesBelow)) {
      targetPosition = bestBoundary;
    }
    selectLogRegions(boundary);
  }

  /**
   * Returns whether the limits have left a part of the prefix, which starts at {@code
   * currentBoundary} and is still needed, and counting again would cost far more than one pass
   * copies. A count never rises, so an old one still bounds the memory and the space of a pass.
   */
  boolean canContinue(long currentBoundary, CompactionGoal nextGoal) {
    return currentBoundary == getLogPosition(nextRegion)
        && currentBoundary == nextGoal.startPosition()
        && currentBoundary < targetPosition
        && Arrays.stream(liveCounts).asLongStream().sum() / MIN_REUSED_PASS_COUNT
            >= nextGoal.maxCopiedRecords();
  }

  /** Returns the next part of the prefix, within the limits of {@code nextGoal}. */
  List<PositionRange> selectNextRanges(CompactionGoal nextGoal) {
    limits = nextGoal;
    copiedBytes = 0;
    copiedRecords = 0;
    ranges.clear();
    selectLogRegions(getLogPosition(nextRegion));
    return ranges;
  }

  private void selectLogRegions(long startPosition) {
    int firstRegion = nextRegion;
    while (getLogPosition(nextRegion) < targetPosition && tryReserve(nextRegion)) {
      nextRegion++;
    }
    if (nextRegion > firstRegion) {
      ranges.add(new PositionRange(startPosition, getLogPosition(nextRegion)));
    }
  }

  /** Includes the whole region that contains {@code position}. */
  private long countLiveBytesBelow(long position) {
    long byteCount = 0;
    for (int region = files.size();
        region < liveBytes.length && getLogPosition(region) < position;
        region++) {
      byteCount += liveBytes[region];
    }
    return byteCount;
  }

  /**
   * Prefers a prefix without live records, and then one that is mostly dead, because the records
   * after it may expire before their space is needed. An urgent pass does not stop at the former.
   */
  private long findCheapestBoundary() {
    long position =
        goal.copyCost() >= 1
            ? findBestBoundary(Double.MAX_VALUE, goal.fileBytes())
            : goal.startPosition();
    if (position == goal.startPosition()) {
      position = findBestBoundary(Math.max(1, goal.copyCost()), goal.minFreedBytes());
    }
    return position > goal.startPosition()
        ? position
        : findBestBoundary(goal.copyCost(), goal.minFreedBytes());
  }

  private long findBestBoundary(double copyCost, long minFreedBytes) {
    long bestBoundary = goal.startPosition();
    double bestGain = 0;
    long prefixLiveBytes = 0;
    for (int region = files.size(); region < liveBytes.length; region++) {
      prefixLiveBytes += liveBytes[region];
      long endPosition = getLogPosition(region + 1);
      long freedBytes = endPosition - goal.startPosition() - prefixLiveBytes;
      double gain = freedBytes - prefixLiveBytes * copyCost;
      if (gain > bestGain && freedBytes >= minFreedBytes) {
        bestGain = gain;
        bestBoundary = endPosition;
      }
    }
    return bestBoundary;
  }

  private long getLogPosition(int region) {
    return Math.min(
        goal.endPosition(), goal.startPosition() + (region - files.size()) * logRegionBytes);
  }

  /** The first region with live records always fits, so that every pass makes progress. */
  private boolean tryReserve(int region) {
    if (copiedRecords > 0
        && liveCounts[region] > 0
        && (copiedBytes + liveBytes[region] > limits.maxCopiedBytes()
            || copiedRecords + liveCounts[region] > limits.maxCopiedRecords())) {
      return false;
    }
    copiedBytes += liveBytes[region];
    copiedRecords += liveCounts[region];
    return true;
  }
}
