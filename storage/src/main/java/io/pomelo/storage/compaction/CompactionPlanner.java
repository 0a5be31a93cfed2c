package io.pomelo.storage.compaction;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Counts the live records of each <i>region</i>, and selects the ranges that are worth copying. The
 * regions are the compacted files, followed by equal parts of the log. A segment that is not worth
 * copying is linked if possible, and then costs and frees nothing.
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

  /**
   * Where the first log region would start if it were whole. With links, a segment starts there.
   */
  private final long originPosition;

  private final LinkCandidates candidates;
  private final int linkedFileCount;

  // Indexed by region.
  private final long[] liveBytes;
  private final int[] liveCounts;

  private final List<PositionRange> ranges = new ArrayList<>();
  private final Set<PositionRange> linkedRanges = new HashSet<>();
  private CompactionGoal limits;
  private long copiedBytes;
  private long copiedRecords;

  // The log regions from nextRegion up to targetPosition are to be copied.
  private int nextRegion;
  private long targetPosition;

  /** The cost at which the prefix was selected. */
  private double prefixCopyCost = 1;

  private boolean hasCheapPrefix;
  private boolean hasSkippedFiles;

  CompactionPlanner(
      CompactionGoal goal,
      long boundary,
      List<CompactedFile> files,
      Predicate<CompactedFile> isDamaged) {
    this(goal, boundary, boundary, files, isDamaged);
  }

  CompactionPlanner(
      CompactionGoal goal,
      long boundary,
      long minLinkPosition,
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
    originPosition =
        goal.startPosition() - (goal.links() == null ? 0 : goal.startPosition() % goal.fileBytes());
    candidates = new LinkCandidates(goal, originPosition, minLinkPosition);
    linkedFileCount = (int) files.stream().filter(CompactedFile::isLinked).count();
    liveBytes =
        new long
            [files.size()
                + Math.toIntExact(
                    Math.ceilDiv(goal.endPosition() - originPosition, logRegionBytes))];
    liveCounts = new int[liveBytes.length];
  }

  @Override
  public void visitReference(long position, int size, int checksum) {
    if (position >= goal.endPosition()) {
      return;
    }
    int region;
    if (position >= goal.startPosition()) {
      region = files.size() + (int) ((position - originPosition) / logRegionBytes);
      candidates.addReference(getSegmentIndex(region), position, size, checksum);
    } else {
      region = PositionMap.findFloorIndex(filePositions, filePositions.length, position);
    }
    if (region >= 0) {
      liveBytes[region] += size;
      liveCounts[region]++;
    }
  }

  /** Returns disjoint ranges in ascending order. Call it once, after all references. */
  List<PositionRange> selectRanges(CompactionPolicy policy) {
    long bestBoundary = findCheapestBoundary();
    hasCheapPrefix = bestBoundary > goal.startPosition() && prefixCopyCost >= 1;
    for (int first = 0; goal.includesFiles() && first < files.size(); first++) {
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
    selectLogPrefix(bestBoundary, policy);
    return ranges;
  }

  /** Returns whether the limits have left a sparse file for a later pass. */
  boolean hasSkippedFiles() {
    return hasSkippedFiles;
  }

  /** Returns whether the selected {@code range} is one segment, which is to be linked. */
  boolean isLinked(PositionRange range) {
    return linkedRanges.contains(range);
  }

  LinkCandidates.@Nullable SpanningRecord findSpanningRecord(PositionRange linkedRange) {
    return candidates.findSpanningRecord(
        (int) ((linkedRange.start() - originPosition) / goal.fileBytes()));
  }

  /** Returns false if the count has found every record that the selected ranges must copy. */
  boolean needsReferences() {
    return linkedRanges.isEmpty() || copiedRecords > 0;
  }

  /** A damaged file counts as sparse, because copying repairs it. */
  private boolean isSparse(int region) {
    // Unlike the log, a file can be copied repeatedly, so each copy must shrink it by a fixed
    // share.
    double copyCost = Math.max(goal.copyCost(), 1.0 / 8);
    if (files.get(region).isLinked()) {
      if (liveBytes[region] > 0 && linkedFileCount <= getMinLinkCount()) {
        return isDamaged.test(files.get(region));
      }
      // Files are selected first, and would otherwise use up the pass for a smaller gain.
      copyCost = computeSegmentCopyCost(hasCheapPrefix ? 1 : goal.copyCost());
    }
    return files.get(region).recordBytes() - liveBytes[region] >= liveBytes[region] * copyCost
        || isDamaged.test(files.get(region));
  }

  private double computeSegmentCopyCost(double copyCost) {
    return Math.clamp(copyCost, goal.links() == null ? 0 : goal.links().minCopyCost(), 1);
  }

  private int getMinLinkCount() {
    return goal.links() == null ? 0 : goal.links().minLinkCount();
  }

  private int getSegmentIndex(int region) {
    return (region - files.size()) / LOG_REGIONS_PER_FILE;
  }

  private long countSegmentLiveBytes(int segmentIndex) {
    int firstRegion = files.size() + segmentIndex * LOG_REGIONS_PER_FILE;
    return Arrays.stream(liveBytes, firstRegion, firstRegion + LOG_REGIONS_PER_FILE).sum();
  }

  /** Returns whether the segment of a log region can be linked, and is not worth copying. */
  private boolean isDense(int region, double copyCost) {
    int index = getSegmentIndex(region);
    if (!candidates.isLinkable(index)) {
      return false;
    }
    long byteCount = countSegmentLiveBytes(index);
    return goal.fileBytes() - byteCount < byteCount * computeSegmentCopyCost(copyCost);
  }

  private boolean shouldLink(int region) {
    int index = getSegmentIndex(region);
    return (region - files.size()) % LOG_REGIONS_PER_FILE == 0
        && (isDense(region, prefixCopyCost)
            || (linkedFileCount + linkedRanges.size() < getMinLinkCount()
                && candidates.isLinkable(index)
                && countSegmentLiveBytes(index) > 0));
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
      if (!isMerged && !isSparse(region)) {
        continue;
      }
      if (!tryReserve(region)) {
        hasSkippedFiles = true;
      } else {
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
  private void selectLogPrefix(long bestBoundary, CompactionPolicy policy) {
    targetPosition = Math.min(goal.requiredPosition(), goal.endPosition());
    if (bestBoundary > Math.max(targetPosition, goal.startPosition())
        && policy.shouldCopyPrefix(
            bestBoundary, position -> countLiveBytesBelow(position, _ -> true))) {
      long denseBytes =
          countLiveBytesBelow(bestBoundary, region -> isDense(region, prefixCopyCost));
      policy.onCopyPlanned(
          countLiveBytesBelow(bestBoundary, _ -> true)
              - denseBytes
              + denseBytes / CompactedStore.LINK_COST_DIVISOR);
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
    linkedRanges.clear();
    selectLogRegions(getLogPosition(nextRegion));
    return ranges;
  }

  private void selectLogRegions(long startPosition) {
    long position = startPosition;
    int firstRegion = nextRegion;
    while (getLogPosition(nextRegion) < targetPosition) {
      if (!shouldLink(nextRegion)) {
        if (!tryReserve(nextRegion)) {
          break;
        }
        nextRegion++;
        continue;
      }
      int index = getSegmentIndex(nextRegion);
      if (!canLinkAnother() || !tryReserveBytes(candidates.getSpanningBytes(index))) {
        break;
      }
      PositionRange segment =
          new PositionRange(
              candidates.getBasePosition(index), candidates.getBasePosition(index + 1));
      if (position < segment.start()) {
        ranges.add(new PositionRange(position, segment.start()));
      }
      ranges.add(segment);
      linkedRanges.add(segment);
      position = segment.end();
      nextRegion += LOG_REGIONS_PER_FILE;
      firstRegion = nextRegion;
    }
    if (nextRegion > firstRegion) {
      ranges.add(new PositionRange(position, getLogPosition(nextRegion)));
    }
  }

  /** Includes the whole region that contains {@code position}. */
  private long countLiveBytesBelow(long position, IntPredicate isRegionIncluded) {
    long byteCount = 0;
    for (int region = files.size();
        region < liveBytes.length && getLogPosition(region) < position;
        region++) {
      byteCount += isRegionIncluded.test(region) ? liveBytes[region] : 0;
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
    if (position == goal.startPosition()) {
      position = findBestBoundary(goal.copyCost(), goal.minFreedBytes());
      prefixCopyCost = position > goal.startPosition() ? goal.copyCost() : 1;
    }
    return position;
  }

  private long findBestBoundary(double copyCost, long minFreedBytes) {
    long bestBoundary = goal.startPosition();
    double bestGain = 0;
    long prefixLiveBytes = 0;
    long freedBytes = 0;
    for (int region = files.size(); region < liveBytes.length; region++) {
      if (isDense(region, copyCost)) {
        continue;
      }
      prefixLiveBytes += liveBytes[region];
      long endPosition = getLogPosition(region + 1);
      freedBytes += endPosition - getLogPosition(region) - liveBytes[region];
      double gain = freedBytes - prefixLiveBytes * copyCost;
      if (gain > bestGain && freedBytes >= minFreedBytes) {
        bestGain = gain;
        bestBoundary = endPosition;
      }
    }
    return bestBoundary;
  }

  private long getLogPosition(int region) {
    return Math.clamp(
        originPosition + (region - files.size()) * logRegionBytes,
        goal.startPosition(),
        goal.endPosition());
  }

  /** The first region with live records always fits, so that every pass makes progress. */
  private boolean tryReserve(int region) {
    if (liveCounts[region] > 0
        && ((copiedRecords > 0 && copiedRecords + liveCounts[region] > limits.maxCopiedRecords())
            || !tryReserveBytes(liveBytes[region]))) {
      return false;
    }
    copiedRecords += liveCounts[region];
    return true;
  }

  private boolean canLinkAnother() {
    LinkOptions links = limits.links();
    return linkedRanges.isEmpty()
        || (links != null
            && (linkedRanges.size() + 1) * goal.fileBytes() <= links.maxLinkedBytes());
  }

  private boolean tryReserveBytes(long byteCount) {
    if (copiedBytes > 0 && copiedBytes + byteCount > limits.maxCopiedBytes()) {
      return false;
    }
    copiedBytes += byteCount;
    return true;
  }
}
