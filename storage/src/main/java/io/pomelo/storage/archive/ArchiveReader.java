package io.pomelo.storage.archive;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.storage.object.ObjectStoreException;
import io.pomelo.storage.object.StoreConnection;
import org.jspecify.annotations.Nullable;

/** Searches the segments of a manifest. Every method blocks, and any thread may call it. */
public final class ArchiveReader {
  /** A block, and the index of its segment. */
  public record FoundBlock(Block block, long segmentIndex) {}

  private record Location(
      long segmentIndex, ManifestEntry segment, SegmentDirectory directory, int block) {}

  /** The newest matching record of a segment; at position 0 and empty if it has none. */
  public record FoundRecord(long position, ByteBuf record, long segmentEndPosition) {}

  private static final int LINEAR_STEPS = 4;

  /** Each may take two requests, and a read has a timeout. */
  private static final int MAX_SKIPPED_BLOCKS = 15;

  private final SectionReader sections;
  private final ManifestTree tree;
  private final ArchiveHolds holds;
  private final LoadingCache<FileId, SegmentDirectory> directories;

  public ArchiveReader(StoreConnection connection, int groupId, ArchiveLimits limits) {
    sections = new SectionReader(connection, groupId, limits);
    tree = new ManifestTree(connection.store(), groupId, sections, limits);
    holds = new ArchiveHolds(connection.store(), groupId, limits);
    directories =
        new LoadingCache<>(limits.cacheBytes() / 8 * 7, SegmentDirectory::estimateMemoryBytes);
  }

  public ManifestTree getTree() {
    return tree;
  }

  public ArchiveHolds getHolds() {
    return holds;
  }

  /** Bypasses the cache, from which a scan of all segments would evict everything. */
  public SegmentDirectory readDirectory(ManifestEntry segment) throws ObjectStoreException {
    return new SegmentDirectory(sections.readHead(segment.file()));
  }

  /** As the other overload, but may also skip blocks in which {@code filter} selects nothing. */
  public @Nullable FoundBlock findBlock(
      Manifest manifest,
      int stream,
      long offset,
      long minPosition,
      long hintIndex,
      Block.@Nullable Filter filter)
      throws ObjectStoreException {
    FoundBlock found = findBlock(manifest, stream, offset, minPosition, hintIndex);
    for (int count = 0;
        count < MAX_SKIPPED_BLOCKS
            && filter != null
            && found != null
            && found.block().getNextRank() > 0
            && !found.block().hasMatch(offset, filter);
        count++) {
      found =
          findBlock(
              manifest, stream, found.block().getEndOffset(), minPosition, found.segmentIndex());
    }
    return found;
  }

  /**
   * Returns the first block of {@code stream} that ends above {@code offset}, or null. It may skip
   * those that became visible below {@code minPosition}.
   *
   * @param hintIndex the segment of the stream's previous read, or any number
   */
  public @Nullable FoundBlock findBlock(
      Manifest manifest, int stream, long offset, long minPosition, long hintIndex)
      throws ObjectStoreException {
    Location found =
        locateBlock(
            manifest, stream, offset, tree.findSegmentAbove(manifest, minPosition), hintIndex);
    if (found == null) {
      return null;
    }
    Block block = found.directory().readBlock(sections, found.segment().file(), found.block());
    block.setNextRank(announceNextBlocks(manifest, stream, found));
    return new FoundBlock(block, found.segmentIndex());
  }

  /** Returns the next block's rank, which spreads the bytes of a segment over its positions. */
  private long announceNextBlocks(Manifest manifest, int stream, Location previous) {
    try {
      Location next =
          locateBlock(
              manifest,
              stream,
              previous.directory().getBlockEndOffset(previous.block()),
              previous.segmentIndex(),
              previous.segmentIndex());
      if (next == null) {
        return 0;
      }
      ManifestEntry segment = next.segment();
      sections.announceBlocks(
          segment.file(),
          next.directory().getFileOffset(next.block()),
          next.directory().getStreamEndFileOffset(stream));
      double share =
          (double) next.directory().getFileOffset(next.block()) / (double) segment.file().length();
      return segment.startPosition()
          + (long) (share * (double) (segment.getEndPosition() - segment.startPosition()));
    } catch (ObjectStoreException _) {
      // The next read reports it.
      return 0;
    }
  }

  private @Nullable Location locateBlock(
      Manifest manifest, int stream, long offset, long minIndex, long hintIndex)
      throws ObjectStoreException {
    long segmentCount = manifest.countSegments();
    long index = minIndex;
    for (long next = offset; ; index++) {
      index = findSegment(manifest, stream, next, index, hintIndex);
      if (index == segmentCount) {
        return null;
      }
      ManifestEntry segment = tree.getSegment(manifest, index);
      SegmentDirectory directory = getDirectory(segment);
      int block = directory.findBlock(stream, other -> directory.getBlockEndOffset(other) > offset);
      if (block >= 0) {
        return new Location(index, segment, directory, block);
      }
      next = directory.getEndOffset(stream);
    }
  }

  /**
   * Returns an offset of {@code stream} below which its messages became visible below {@code
   * position}, and from which none did. It is Long.MAX_VALUE if the manifest ends below that.
   */
  public long findOffset(Manifest manifest, int stream, long position) throws ObjectStoreException {
    long index = tree.findSegmentAbove(manifest, position);
    if (index == manifest.countSegments()) {
      return Long.MAX_VALUE;
    }
    ManifestEntry segment = tree.getSegment(manifest, index);
    SegmentDirectory directory = getDirectory(segment);
    int block = directory.findBlock(stream, other -> directory.getLastAttribute(other) >= position);
    if (block < 0) {
      return directory.getEndOffset(stream);
    }
    return position <= segment.startPosition()
        ? directory.getBlockStartOffset(block)
        : directory.readBlock(sections, segment.file(), block).findOffset(position);
  }

  /** Returns the position of the first command since {@code timeMs}, or Long.MAX_VALUE. */
  public long findPosition(Manifest manifest, long timeMs) throws ObjectStoreException {
    long index = tree.findSegment(manifest, entry -> entry.lastTimeMs() >= timeMs);
    if (index == manifest.countSegments()) {
      return Long.MAX_VALUE;
    }
    ManifestEntry segment = tree.getSegment(manifest, index);
    return getDirectory(segment).readTimeMarks(sections, segment.file()).findPosition(timeMs);
  }

  /**
   * Searches the first segment above {@code minPosition} that may have the record, and returns null
   * if there is none.
   */
  public @Nullable FoundRecord searchSegment(Manifest manifest, RecordKey key, long minPosition)
      throws ObjectStoreException {
    long index =
        tree.findSegment(
            manifest, entry -> entry.getEndPosition() > minPosition && key.mayBeIn(entry));
    if (index == manifest.countSegments()) {
      return null;
    }
    ManifestEntry segment = tree.getSegment(manifest, index);
    SegmentDirectory directory = getDirectory(segment);
    FoundRecord found = new FoundRecord(0, Unpooled.EMPTY_BUFFER, segment.getEndPosition());
    for (int number : directory.listBlocksOfRecord(sections, segment.file(), key.value())) {
      Block block = directory.readBlock(sections, segment.file(), number);
      long position = block.findPosition(key);
      if (position > found.position()) {
        found =
            new FoundRecord(
                position, block.copyRecords(new long[] {position}), segment.getEndPosition());
      }
    }
    return found;
  }

  /**
   * Returns the end of the last segment up to which a topic has at most {@code totalBytes} of
   * records, or 0.
   */
  public long findPositionBySize(Manifest manifest, int topicId, long totalBytes)
      throws ObjectStoreException {
    long position = 0;
    for (long low = 0, high = manifest.countSegments(); low < high; ) {
      long middle = (low + high) >>> 1;
      ManifestEntry segment = tree.getSegment(manifest, middle);
      if (getDirectory(segment).getTotalBytes(topicId) <= totalBytes) {
        position = segment.getEndPosition();
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return position;
  }

  /**
   * Returns the first segment from {@code minIndex} in which {@code stream} ends above {@code
   * offset}, or an unreadable one that may be it. Other unreadable segments are passed over.
   */
  private long findSegment(
      Manifest manifest, int stream, long offset, long minIndex, long hintIndex)
      throws ObjectStoreException {
    long low = minIndex;
    long high = manifest.countSegments();
    // Most reads continue in the same segment or the next, or begin in the first.
    boolean hasHint = offset > 0 && hintIndex >= low && hintIndex < high;
    for (int step = 0; low < high; step++) {
      long middle =
          step == 0 && hasHint ? hintIndex : step < LINEAR_STEPS ? low : (low + high) >>> 1;
      long probe = middle;
      SegmentDirectory directory = findDirectory(manifest, probe);
      while (directory == null && ++probe < high) {
        directory = findDirectory(manifest, probe);
      }
      if (directory != null && directory.getEndOffset(stream) <= offset) {
        low = probe + 1;
      } else if (directory != null && hasBlockAt(directory, stream, offset)) {
        return probe;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static boolean hasBlockAt(SegmentDirectory directory, int stream, long offset) {
    return directory.findBlock(stream, block -> directory.getBlockStartOffset(block) <= offset)
        >= 0;
  }

  /** Returns null if an object of the segment is missing or damaged. */
  private @Nullable SegmentDirectory findDirectory(Manifest manifest, long index)
      throws ObjectStoreException {
    try {
      return getDirectory(tree.getSegment(manifest, index));
    } catch (ObjectStoreException e) {
      if (e.isOfOneObject()) {
        return null;
      }
      throw e;
    }
  }

  private SegmentDirectory getDirectory(ManifestEntry segment) throws ObjectStoreException {
    return directories.getValue(segment.file().id(), () -> readDirectory(segment));
  }
}
