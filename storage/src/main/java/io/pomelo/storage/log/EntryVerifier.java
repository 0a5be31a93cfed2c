package io.pomelo.storage.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.file.Blocks;
import io.pomelo.storage.file.FileHandle;
import io.pomelo.storage.file.OpenMode;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds damaged entries in the segments, and the intact entries around them. Methods block. */
record EntryVerifier(SegmentFiles files, ByteBufAllocator allocator) {
  private static final int STEP_BYTES = 1 << 20;

  /** Bounds what a step reads beyond its last entry. */
  private static final int READ_BYTES = 128 << 10;

  /** The entry that starts at {@code position} is damaged. */
  record DamagedEntry(long position, CorruptionException cause) {}

  /**
   * The entries below {@code endPosition} have been examined, and {@code damage} is the first that
   * is not intact.
   */
  record Step(long endPosition, @Nullable DamagedEntry damage) {}

  /** The positions of an entry, with its padding. */
  record Range(long startPosition, long endPosition) {}

  /**
   * Verifies about a mebibyte from the entry boundary {@code startPosition}, or up to the first
   * intact entry after damage. All entries up to {@code limit} have its term.
   */
  Step verifyEntries(long startPosition, LogPoint limit) {
    Step step =
        scanEntries(
            startPosition, Math.min(startPosition + STEP_BYTES, limit.endPosition()), limit.term());
    if (step.damage() == null) {
      return step;
    }
    long position = step.endPosition();
    do {
      position += Blocks.SIZE;
    } while (position < limit.endPosition() && findDamage(position, limit.term()) != null);
    return new Step(position, step.damage());
  }

  /** Returns null if an intact entry of {@code term} starts at {@code position}. */
  @Nullable DamagedEntry findDamage(long position, long term) {
    return scanEntries(position, position + Blocks.SIZE, term).damage();
  }

  /**
   * Searches backward, as far as the block at {@code minPosition}, for the entry that contains
   * {@code position}. A body may imitate a header, so a damaged candidate does not end the search.
   *
   * @throws CorruptionException unless an intact entry of {@code term} contains {@code position}
   */
  Range verifyEnclosingEntry(long position, long minPosition, long term) throws IOException {
    ByteBuf header = Unpooled.buffer(LogEntry.HEADER_SIZE);
    try (SegmentCursor cursor = new SegmentCursor(files)) {
      for (long start = position - position % Blocks.SIZE;
          start >= minPosition;
          start -= Blocks.SIZE) {
        cursor.readBytes(start, LogEntry.HEADER_SIZE, LogEntry.HEADER_SIZE, header.clear());
        if (LogEntry.hasValidHeader(header, 0)
            && start + Blocks.alignUp(LogEntry.getSize(header, 0)) > position
            && findDamage(start, term) == null) {
          return new Range(start, start + Blocks.alignUp(LogEntry.getSize(header, 0)));
        }
      }
    }
    throw files.newCorruptionException(position, "no intact entry contains the position");
  }

  /**
   * Returns the last intact entry that {@code index} describes, or {@code floor} if none follows
   * that.
   */
  LogPoint findLastIntactEntry(LogPoint floor, PointIndex index) throws IOException {
    // Only existing bytes are searched, however far beyond them the index ends.
    for (long basePosition :
        SegmentFiles.listBasePositions(files.fileSystem(), files.directory()).reversed()) {
      long endPosition =
          Math.min(index.getLast().endPosition(), findStoredEndPosition(basePosition));
      for (long position = endPosition - Blocks.SIZE;
          position >= Math.max(basePosition, floor.endPosition());
          position -= Blocks.SIZE) {
        LogPoint point = readPoint(position);
        if (point != null
            && point.canFollow(floor)
            && index.getTerm(point.index()) == point.term()) {
          return point;
        }
      }
    }
    return floor;
  }

  /**
   * Reads the whole log of {@code manifest}, and returns its points for segments of {@code
   * segmentSize}. A prefix can be deleted only up to a point, so each segment needs one.
   */
  List<LogPoint> rebuildPoints(LogManifest manifest, long segmentSize) throws IOException {
    PointIndex oldIndex = new PointIndex(manifest);
    PointIndex index =
        new PointIndex(new LogManifest(segmentSize, manifest.marker(), manifest.points(), null));
    index.reset(oldIndex.getStart());
    while (!index.getLast().equals(oldIndex.getLast())) {
      long position = index.getLast().endPosition();
      LogPoint limit = oldIndex.findNextPoint(position);
      while (position < limit.endPosition()) {
        position = indexEntries(position, limit, index);
      }
      index.append(limit);
    }
    return index.copyPoints(index.getLast().index());
  }

  /**
   * Appends the intact entries between {@code startPosition} and {@code limit}, exclusive, to
   * {@code index}. Returns the position one block after the start of the first other entry.
   */
  private long indexEntries(long startPosition, LogPoint limit, PointIndex index)
      throws IOException {
    long position = startPosition;
    int readSize = position == index.getLast().endPosition() ? READ_BYTES : Blocks.SIZE;
    try (EntryScanner scanner = new EntryScanner(files, allocator, position, readSize)) {
      LogPoint point = LogEntry.getPoint(scanner.readEntry(), 0);
      while (point.term() == limit.term()
          && point.canFollow(index.getLast())
          && limit.canFollow(point)
          && !point.equals(limit)) {
        index.append(point);
        position = point.endPosition();
        point = LogEntry.getPoint(scanner.readEntry(), 0);
      }
    } catch (CorruptionException e) {
      // A damaged entry gets no point. The scrub or a read starts its repair.
    }
    return position + Blocks.SIZE;
  }

  private long findStoredEndPosition(long basePosition) throws IOException {
    try (FileHandle handle =
        files.fileSystem().open(files.getFile(files.getSegment(basePosition)), OpenMode.READ)) {
      return basePosition + Blocks.alignUp(handle.getSize());
    }
  }

  private @Nullable LogPoint readPoint(long position) throws IOException {
    try (EntryScanner scanner = new EntryScanner(files, allocator, position, Blocks.SIZE)) {
      return LogEntry.getPoint(scanner.readEntry(), 0);
    } catch (CorruptionException e) {
      return null;
    }
  }

  /** The term exposes a truncated entry, which is intact if the write that replaced it was lost. */
  Step scanEntries(long startPosition, long endPosition, long term) {
    long position = startPosition;
    try (EntryScanner scanner =
        new EntryScanner(
            files, allocator, position, (int) Math.min(READ_BYTES, endPosition - startPosition))) {
      while (position < endPosition) {
        LogPoint point = LogEntry.getPoint(scanner.readEntry(), 0);
        if (point.term() != term) {
          throw files.newWrongTermException(position, point.term(), term);
        }
        position = point.endPosition();
      }
      return new Step(position, null);
    } catch (IOException e) {
      return new Step(position, new DamagedEntry(position, files.describeReadFailure(position, e)));
    }
  }
}
