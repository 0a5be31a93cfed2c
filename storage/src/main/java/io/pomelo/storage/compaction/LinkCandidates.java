package io.pomelo.storage.compaction;

import io.pomelo.storage.log.ReferenceChecksum;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The segments that one count of the references allows to link. A link does not hold the record
 * that continues in the next segment, so the count also collects that record's reference.
 */
final class LinkCandidates {
  /** A reference to a record that starts in one segment and ends in a later one. */
  record SpanningRecord(long position, int size, int checksum) {}

  /** Its copy takes additional space, of at most the reciprocal share of a segment. */
  private static final int MAX_SPANNING_DIVISOR = 16;

  private final long originPosition;
  private final long segmentBytes;
  private final BitSet linkableIndexes = new BitSet();
  private final Map<Integer, SpanningRecord> spanningRecords = new HashMap<>();

  /** Segment 0 starts at {@code originPosition}. None below {@code minPosition} is linked. */
  LinkCandidates(CompactionGoal goal, long originPosition, long minPosition) {
    this.originPosition = originPosition;
    segmentBytes = goal.fileBytes();
    LinkOptions links = goal.links();
    for (int index = 0;
        links != null && getBasePosition(index + 1) <= goal.endPosition();
        index++) {
      long basePosition = getBasePosition(index);
      linkableIndexes.set(
          index, basePosition >= minPosition && links.source().isLinkable(basePosition));
    }
  }

  /** Receives each reference to a record that starts in segment {@code index}. */
  void addReference(int index, long position, int size, int checksum) {
    if (checksum == ReferenceChecksum.NONE) {
      // Each read of such a record would have to verify its whole entry.
      linkableIndexes.clear(index);
    } else if (position + size > getBasePosition(index + 1)) {
      SpanningRecord record = new SpanningRecord(position, size, checksum);
      SpanningRecord previous = spanningRecords.put(index, record);
      if (size > segmentBytes / MAX_SPANNING_DIVISOR
          || (previous != null && !previous.equals(record))) {
        linkableIndexes.clear(index);
      }
    }
  }

  boolean isLinkable(int index) {
    return linkableIndexes.get(index);
  }

  long getBasePosition(int index) {
    return originPosition + index * segmentBytes;
  }

  @Nullable SpanningRecord findSpanningRecord(int index) {
    return spanningRecords.get(index);
  }

  int getSpanningBytes(int index) {
    SpanningRecord record = findSpanningRecord(index);
    return record == null ? 0 : record.size();
  }
}
