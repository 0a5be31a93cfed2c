package io.pomelo.storage.log;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A sparse index of the log: its start, the end of each term, the first entry boundary in each
 * segment, and its end. Its size therefore does not depend on the number of entries.
 */
final class PointIndex {
  private final long segmentSize;

  /** Ascending and never empty. */
  private final List<LogPoint> points;

  private LogPoint last;

  PointIndex(LogManifest manifest) {
    this.segmentSize = manifest.segmentSize();
    this.points = new ArrayList<>(manifest.points());
    this.last = manifest.marker().point();
  }

  LogPoint getStart() {
    return points.getFirst();
  }

  LogPoint getLast() {
    return last;
  }

  /** Returns a copy of the stored points up to entry {@code index}. */
  List<LogPoint> copyPoints(long index) {
    return List.copyOf(points.subList(0, countPoints(index)));
  }

  /** Returns the term of entry {@code index}, or -1 if that is outside the log. */
  long getTerm(long index) {
    if (index < getStart().index() || index > last.index()) {
      return -1;
    }
    // The end of each term is stored, so the next point is in the same term.
    int ceiling = countPoints(index - 1);
    return ceiling < points.size() ? points.get(ceiling).term() : last.term();
  }

  /** Returns the last point whose key is at most {@code key}. */
  @Nullable LogPoint findFloor(ToLongFunction<LogPoint> keyFunction, long key) {
    if (keyFunction.applyAsLong(last) <= key) {
      return last;
    }
    int floor = BinarySearch.findFloorIndex(points, keyFunction, key);
    return floor < 0 ? null : points.get(floor);
  }

  /**
   * Returns the first point above {@code position}, or else the last. The entry at that position
   * has its term.
   */
  LogPoint findNextPoint(long position) {
    int next = BinarySearch.findFloorIndex(points, LogPoint::endPosition, position) + 1;
    return next < points.size() ? points.get(next) : last;
  }

  /** Extends the log to {@code next}, and returns whether the stored points changed. */
  boolean append(LogPoint next) {
    int oldCount = points.size();
    if (next.term() != last.term() && points.getLast().index() < last.index()) {
      points.add(last);
    }
    if (next.endPosition() / segmentSize != last.endPosition() / segmentSize) {
      points.add(next);
    }
    last = next;
    return points.size() != oldCount;
  }

  void truncateAfter(LogPoint point) {
    points.subList(countPoints(point.index()), points.size()).clear();
    last = point;
  }

  void reset(LogPoint point) {
    points.clear();
    points.add(point);
    last = point;
  }

  /**
   * Starts the log at the last stored point up to {@code position}; returns whether the start
   * moved.
   */
  boolean deletePrefix(long position) {
    int floor = BinarySearch.findFloorIndex(points, LogPoint::endPosition, position);
    if (floor <= 0) {
      return false;
    }
    points.subList(0, floor).clear();
    return true;
  }

  private int countPoints(long maxIndex) {
    return BinarySearch.findFloorIndex(points, LogPoint::index, maxIndex) + 1;
  }
}
