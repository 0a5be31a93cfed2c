package io.pomelo.storage.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Limits;
import io.pomelo.storage.file.Blocks;
import io.pomelo.storage.file.FileHandle;
import io.pomelo.storage.file.FileSystem;
import io.pomelo.storage.file.OpenMode;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;

/**
 * Creates, recycles and deletes segment files. Overwriting allocated blocks lets fdatasync skip the
 * file system's journal, so a new segment is filled with zeros as the spare file before the writer
 * reaches it. At a high rate, it is only allocated.
 *
 * <p>A recycled segment keeps its content if it starts at or above the {@linkplain
 * CommitLog#setVerifiedPosition verified position}, so that each byte is written once. Below that
 * it is erased: after a lost write, an old record would pass as the one that replaced it. See
 * journal/write-once.md.
 *
 * <p>A segment that has another hard link is never recycled or erased: see {@link SegmentSource}.
 *
 * <p>Methods block. The log writer contends for the monitor only when it has overtaken
 * preallocation.
 */
final class SegmentPool implements Closeable {
  static final String SPARE_FILE_NAME = "spare";

  /** Bounds the preallocation I/O that a log sync can queue behind. */
  static final int MAX_CHUNK_SIZE = 1 << 20;

  /** A longer run of zeros than any message body shows that nothing was written beyond it. */
  private static final int MAX_ZERO_RUN_BYTES = Limits.MAX_BODY_BYTES + MAX_CHUNK_SIZE;

  private final SegmentFiles files;
  private final FileSystem fileSystem;
  private final Path spareFile;
  private final ByteBuffer zeros;
  private final DiskReserve reserve;

  /**
   * The segments whose directory entries are durable, including those below the start of the log.
   */
  private final NavigableSet<Long> segments = new ConcurrentSkipListSet<>();

  private @Nullable FileHandle spareHandle;
  private long spareBytes;

  /** Whether the spare file may hold old entries from {@link #spareBytes} on. */
  private boolean isSpareRecycled;

  /** The segment to which the spare file has been renamed, until the directory is synced. */
  private @Nullable Long unsyncedSegment;

  /** No free segment below this one is shared. Only a retained segment gets a new link. */
  private long firstUncheckedSegment;

  private volatile long verifiedPosition = Long.MAX_VALUE;
  private boolean isClosed;

  /**
   * The directory must have been synced since its last change.
   *
   * @param nominalSegmentSize see {@link LogOptions#getNominalSegmentSize}
   */
  SegmentPool(SegmentFiles files, long nominalSegmentSize) throws IOException {
    this.files = files;
    this.fileSystem = files.fileSystem();
    this.spareFile = files.directory().resolve(SPARE_FILE_NAME);
    this.zeros = Blocks.allocateAligned(files.getLengthInSegment(0, MAX_CHUNK_SIZE));
    this.reserve = new DiskReserve(files, nominalSegmentSize);
    this.isSpareRecycled = fileSystem.exists(spareFile);
    for (long basePosition : SegmentFiles.listBasePositions(fileSystem, files.directory())) {
      segments.add(files.getSegment(basePosition));
    }
  }

  /** See {@link CommitLog#setVerifiedPosition}. One thread calls this. */
  void lowerVerifiedPosition(long position) {
    if (position < verifiedPosition) {
      verifiedPosition = position;
    }
  }

  private boolean mayKeepOldContent(long segment) {
    return segment * files.segmentSize() >= verifiedPosition;
  }

  /**
   * Opens a segment for writing. One that is not prepared is made from the incomplete spare file.
   */
  FileHandle openSegment(long segment) throws IOException {
    if (!isPrepared(segment)) {
      synchronized (this) {
        completeInstallation();
        if (!isPrepared(segment)) {
          segments.remove(segment);
          installSpare(segment);
        }
      }
    }
    return fileSystem.open(files.getFile(segment), files.writeMode());
  }

  /**
   * Durably zeroes what earlier write epochs have left between two entry boundaries. Unlike the
   * content of a recycled segment, those entries have the right positions, so a lost write would
   * expose plausible headers. Called on the log writer, before it writes there.
   */
  synchronized void eraseEntries(long startPosition, long endPosition) throws IOException {
    for (long segment :
        segments.subSet(
            files.getSegment(startPosition), true, files.getSegment(endPosition), true)) {
      long basePosition = segment * files.segmentSize();
      if (files.isShared(segment)) {
        unshareSegment(segment, /* keepsContent= */ basePosition < startPosition);
      }
      if (isPrepared(segment)) {
        eraseRange(segment, Math.max(0, startPosition - basePosition), endPosition - basePosition);
      }
    }
  }

  /** Only a reset of the log, or the loss of committed entries, reaches a shared segment. */
  private void unshareSegment(long segment, boolean keepsContent) throws IOException {
    if (keepsContent) {
      closeSpare();
      spareBytes = 0;
      isSpareRecycled = true;
      SegmentSplit.replaceWithCopy(files, segment);
      isSpareRecycled = false;
    } else {
      deleteSegment(segment);
    }
    fileSystem.syncDirectory(files.directory());
  }

  private void eraseRange(long segment, long startOffset, long maxOffset) throws IOException {
    long endOffset = findWrittenEnd(segment, startOffset, maxOffset);
    if (endOffset > startOffset) {
      try (FileHandle handle = fileSystem.open(files.getFile(segment), files.writeMode())) {
        // In descending order, an interruption leaves no zeros before the remaining entries.
        while (endOffset > startOffset) {
          int length = (int) Math.min(zeros.capacity(), endOffset - startOffset);
          endOffset -= length;
          handle.writeFully(zeros.clear().limit(length), endOffset);
        }
        handle.sync();
      }
    }
  }

  private long findWrittenEnd(long segment, long startOffset, long maxOffset) throws IOException {
    long endOffset = startOffset;
    ByteBuffer chunk = ByteBuffer.allocate(zeros.capacity());
    try (FileHandle handle = fileSystem.open(files.getFile(segment), OpenMode.READ)) {
      long limit = Math.min(maxOffset, handle.getSize());
      for (long offset = startOffset;
          offset < limit && offset - endOffset < MAX_ZERO_RUN_BYTES;
          offset += chunk.capacity()) {
        int length = (int) Math.min(chunk.capacity(), limit - offset);
        if (needsErasure(
            handle, chunk.clear().limit(length), segment * files.segmentSize() + offset)) {
          endOffset = Blocks.alignUp(offset + length);
        }
      }
    }
    return endOffset;
  }

  /** Above the verified position, only entry headers matter, since references reject records. */
  private boolean needsErasure(FileHandle handle, ByteBuffer chunk, long position) {
    try {
      handle.readFully(chunk, files.getFileOffset(position));
    } catch (IOException e) {
      // Writing replaces an unreadable sector.
      return true;
    }
    return position >= verifiedPosition
        ? containsEntryHeader(Unpooled.wrappedBuffer(chunk.flip()), position)
        : !chunk.flip().equals(zeros.clear().limit(chunk.limit()));
  }

  private static boolean containsEntryHeader(ByteBuf blocks, long position) {
    for (int offset = 0;
        offset + LogEntry.HEADER_SIZE <= blocks.capacity();
        offset += Blocks.SIZE) {
      if (LogEntry.hasValidHeader(blocks, offset)
          && LogEntry.getPosition(blocks, offset) == position + offset) {
        return true;
      }
    }
    return false;
  }

  private boolean isPrepared(long segment) throws IOException {
    return segments.contains(segment) && fileSystem.exists(files.getFile(segment));
  }

  /** Returns the position up to which segments from {@code position} on are prepared. */
  synchronized long getPreparedPosition(long position) {
    return findMissingSegment(position) * files.segmentSize() + spareBytes;
  }

  int countFreeSegments(long firstRetainedSegment) {
    return segments.headSet(firstRetainedSegment, false).size();
  }

  /** Returns the reserve, which belongs to the preallocation executor. */
  DiskReserve getReserve() {
    return reserve;
  }

  /** Deletes a segment below {@code firstRetainedSegment}, or else shortens the reserve. */
  synchronized void releaseSpace(long firstRetainedSegment) throws IOException {
    if (isClosed) {
      return;
    }
    NavigableSet<Long> freeSegments = segments.headSet(firstRetainedSegment, false);
    if (!freeSegments.isEmpty()) {
      deleteSegment(freeSegments.first());
    } else if (!reserve.isEmpty()) {
      reserve.releasePart();
    }
  }

  /**
   * Does one bounded unit of work, and returns false if there was none: prepares space from {@code
   * position} up to {@code targetPosition}, deletes a surplus segment, or extends the reserve.
   * Segments below {@code firstRetainedSegment} are free.
   */
  synchronized boolean runStep(
      long position,
      long targetPosition,
      long firstRetainedSegment,
      int maxFreeSegments,
      boolean isDiskFull,
      int chunkBytes,
      boolean mayOmitZeros)
      throws IOException {
    if (isClosed) {
      return false;
    }
    NavigableSet<Long> freeSegments = segments.headSet(firstRetainedSegment, false);
    completeInstallation();
    deleteSharedSegments(firstRetainedSegment);
    if (reserve.releaseSurplus()) {
      return true;
    }
    if (getPreparedPosition(position) < targetPosition) {
      boolean needsSpace = spareHandle == null || spareHandle.getSize() < files.segmentSize();
      if (needsSpace && !freeSegments.isEmpty()) {
        recycleSegment(freeSegments.first());
      } else if (needsSpace && isDiskFull && reserve.compareToHalf() < 0) {
        // Space that checkpoints and indexes have returned stays theirs.
        reserve.extendFile(zeros);
      } else {
        extendSpare(findMissingSegment(position), chunkBytes, mayOmitZeros);
      }
      return true;
    }
    if (freeSegments.size() > (isDiskFull ? 0 : maxFreeSegments)) {
      deleteSegment(freeSegments.first());
      return true;
    }
    if (!reserve.isFull()) {
      reserve.extendFile(zeros);
      return true;
    }
    return false;
  }

  /** That frees no blocks, so it needs no pacing. They would otherwise count as available space. */
  private void deleteSharedSegments(long firstRetainedSegment) throws IOException {
    firstUncheckedSegment = Math.min(firstUncheckedSegment, firstRetainedSegment);
    for (long segment : segments.subSet(firstUncheckedSegment, firstRetainedSegment)) {
      if (files.isShared(segment)) {
        deleteSegment(segment);
      }
    }
    firstUncheckedSegment = firstRetainedSegment;
  }

  private long findMissingSegment(long position) {
    long segment = files.getSegment(position);
    while (segments.contains(segment)) {
      segment++;
    }
    return segment;
  }

  private void extendSpare(long nextSegment, int chunkBytes, boolean mayOmitZeros)
      throws IOException {
    boolean isComplete =
        isSpareRecycled
            ? mayKeepOldContent(nextSegment) && openSpare().getSize() == files.segmentSize()
            : mayOmitZeros && openSpare().tryAllocate(0, files.segmentSize());
    if (isComplete) {
      openSpare().sync();
      spareBytes = files.segmentSize();
    }
    if (spareBytes < files.segmentSize()) {
      int length = files.getLengthInSegment(spareBytes, chunkBytes);
      FileHandle handle = openSpare();
      handle.writeFully(zeros.clear().limit(length), spareBytes);
      handle.sync();
      spareBytes += length;
    }
    if (spareBytes == files.segmentSize()) {
      installSpare(nextSegment);
    }
  }

  private FileHandle openSpare() throws IOException {
    if (spareHandle == null) {
      // Zeros are never read, so they bypass the page cache even if entries do not.
      spareHandle = fileSystem.open(spareFile, OpenMode.DIRECT_WRITE);
    }
    return spareHandle;
  }

  private void deleteSegment(long segment) throws IOException {
    fileSystem.delete(files.getFile(segment));
    segments.remove(segment);
  }

  /**
   * Replaces the spare file with the free {@code segment}, or drops that if its file is missing or
   * shared.
   */
  private void recycleSegment(long segment) throws IOException {
    if (files.isShared(segment)) {
      deleteSegment(segment);
      return;
    }
    boolean isRenamed = tryRenameFile(files.getFile(segment), spareFile);
    segments.remove(segment);
    if (isRenamed) {
      closeSpare();
      spareBytes = 0;
      isSpareRecycled = true;
      openSpare();
    }
  }

  /** A spare file that has been deleted is replaced with an empty one. */
  private void installSpare(long segment) throws IOException {
    boolean isRenamed = false;
    while (!isRenamed) {
      FileHandle handle = openSpare();
      if (isSpareRecycled && spareBytes < files.segmentSize() && !mayKeepOldContent(segment)) {
        handle.truncate(spareBytes);
        handle.sync();
      }
      closeSpare();
      isRenamed = tryRenameFile(spareFile, files.getFile(segment));
      spareBytes = 0;
      isSpareRecycled = false;
    }
    unsyncedSegment = segment;
    completeInstallation();
  }

  private void completeInstallation() throws IOException {
    if (unsyncedSegment != null) {
      fileSystem.syncDirectory(files.directory());
      segments.add(unsyncedSegment);
      unsyncedSegment = null;
    }
  }

  /** Returns false if {@code source} is missing. */
  private boolean tryRenameFile(Path source, Path target) throws IOException {
    try {
      fileSystem.rename(source, target);
      return true;
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  private void closeSpare() throws IOException {
    if (spareHandle != null) {
      spareHandle.close();
      spareHandle = null;
    }
  }

  @Override
  public synchronized void close() throws IOException {
    isClosed = true;
    closeSpare();
  }
}
