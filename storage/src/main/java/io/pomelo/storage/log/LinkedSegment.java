package io.pomelo.storage.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.file.FileSystem;
import io.pomelo.storage.file.OpenMode;
import io.pomelo.storage.repair.ScrubResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Reads and verifies one segment outside the log, by log position. Methods block. */
public final class LinkedSegment {
  /** Asks for the record at {@code position} to be copied to {@code targetOffset}. */
  public record RecordRequest(long position, int size, int checksum, int targetOffset) {}

  private static final int STEP_BYTES = 1 << 20;

  private final SegmentFiles files;
  private final SegmentLayout layout;
  private final ByteBufAllocator allocator;
  private final EntryVerifier verifier;
  private final long entriesPosition;
  private final long tailPosition;

  public LinkedSegment(
      FileSystem fileSystem, Path file, SegmentLayout layout, ByteBufAllocator allocator) {
    files =
        new SegmentFiles(fileSystem, file.resolveSibling(""), layout.size(), OpenMode.READ, file);
    this.layout = layout;
    this.allocator = allocator;
    verifier = new EntryVerifier(files, allocator);
    entriesPosition = layout.basePosition() + layout.entriesOffset();
    tailPosition = layout.basePosition() + layout.tailOffset();
  }

  /**
   * Serves {@code requests}, and verifies each record as a read of the log does.
   *
   * @throws LogRangeException if a record is not within the segment
   */
  public void copyRecords(List<RecordRequest> requests, ByteBuf target) throws IOException {
    RecordRead read = new RecordRead(files, requests.size());
    for (RecordRequest request : requests) {
      if (!containsBytes(request.position(), request.size())) {
        throw new LogRangeException(
            "the linked segment at position "
                + layout.basePosition()
                + " has no record of "
                + request.size()
                + " bytes at position "
                + request.position());
      }
      if (request.checksum() == ReferenceChecksum.NONE) {
        verifyPosition(request.position());
      }
      read.addRecord(
          request.position(), request.size(), request.checksum(), request.targetOffset());
    }
    read.copyRecords(allocator, target);
  }

  /**
   * Among the whole entries, this reads as {@link RecordReader#readHeader} or {@link
   * RecordReader#readVerifiedHeader} does in the log. In an edge, it returns only an intact record,
   * and null if none starts at {@code position}, because an entry's header may be missing there.
   */
  public @Nullable ByteBuf findHeader(long position, boolean isVerified) throws IOException {
    if (!containsBytes(position, MessageRecord.HEADER_SIZE)) {
      return null;
    }
    ByteBuf content = Unpooled.buffer();
    boolean isFound = isInWholeEntry(position);
    try (SegmentCursor cursor = new SegmentCursor(files)) {
      cursor.readBytes(position, MessageRecord.HEADER_SIZE, MessageRecord.HEADER_SIZE, content);
      int size = MessageRecord.getSize(content, 0);
      if (!isFound
          && size >= MessageRecord.HEADER_SIZE
          && size <= MessageRecord.MAX_SIZE
          && containsBytes(position, size)) {
        cursor.readBytes(position, size, size, content.clear());
        isFound = MessageRecord.isIntact(content, 0, size);
      }
    }
    if (isVerified || !isFound) {
      verifyPosition(position);
    }
    return isFound ? content : null;
  }

  /**
   * Verifies about a mebibyte from any {@code position}, and both edges with the first entries. The
   * result's cursor is the next position, or 0 at the end of the segment.
   */
  public ScrubResult verifyFrom(long position) {
    long startPosition = Math.max(position, entriesPosition);
    try {
      long byteCount = 0;
      if (position <= entriesPosition || position >= tailPosition) {
        verifyEdges();
        byteCount = layout.size() - (tailPosition - entriesPosition);
      }
      if (startPosition >= tailPosition) {
        return new ScrubResult(0, byteCount, List.of());
      }
      long boundary =
          startPosition == entriesPosition ? startPosition : verifyEntryAt(startPosition);
      EntryVerifier.Step step =
          verifier.scanEntries(
              boundary, Math.min(boundary + STEP_BYTES, tailPosition), layout.term());
      if (step.damage() != null) {
        throw step.damage().cause();
      }
      return new ScrubResult(
          step.endPosition() < tailPosition ? step.endPosition() : 0,
          byteCount + step.endPosition() - startPosition,
          List.of());
    } catch (IOException e) {
      return new ScrubResult(0, 0, List.of(files.describeReadFailure(startPosition, e)));
    }
  }

  /** Verifies the whole segment. */
  public void verifyChecksums() throws CorruptionException {
    long position = layout.basePosition();
    do {
      ScrubResult result = verifyFrom(position);
      if (!result.failures().isEmpty()) {
        throw result.failures().getFirst();
      }
      position = result.nextCursor();
    } while (position != 0);
  }

  static long computeEdgeChecksum(
      SegmentFiles files,
      ByteBufAllocator allocator,
      long basePosition,
      long entriesOffset,
      long tailOffset)
      throws IOException {
    CRC32C checksum = new CRC32C();
    ByteBuf chunk = allocator.directBuffer();
    try (SegmentCursor cursor = new SegmentCursor(files)) {
      for (long[] edge : new long[][] {{0, entriesOffset}, {tailOffset, files.segmentSize()}}) {
        for (long offset = edge[0]; offset < edge[1]; offset += STEP_BYTES) {
          int length = (int) Math.min(STEP_BYTES, edge[1] - offset);
          cursor.readBytes(basePosition + offset, length, length, chunk.clear());
          checksum.update(chunk.nioBuffer());
        }
      }
    } finally {
      chunk.release();
    }
    return checksum.getValue();
  }

  private boolean containsBytes(long position, int size) {
    return position >= layout.basePosition() && position <= layout.getEndPosition() - size;
  }

  private boolean isInWholeEntry(long position) {
    return position >= entriesPosition && position < tailPosition;
  }

  private void verifyPosition(long position) throws IOException {
    if (isInWholeEntry(position)) {
      verifyEntryAt(position);
    } else {
      verifyEdges();
    }
  }

  /** Returns the end of the intact entry that contains {@code position}. */
  private long verifyEntryAt(long position) throws IOException {
    return verifier
        .verifyEnclosingEntry(
            position, Math.max(entriesPosition, position - LogEntry.MAX_SIZE), layout.term())
        .endPosition();
  }

  private void verifyEdges() throws IOException {
    if (layout.edgeChecksum()
        != computeEdgeChecksum(
            files, allocator, layout.basePosition(), layout.entriesOffset(), layout.tailOffset())) {
      throw files.newCorruptionException(
          layout.basePosition(),
          "the bytes before offset "
              + layout.entriesOffset()
              + " and from offset "
              + layout.tailOffset()
              + " do not match their checksum");
    }
  }
}
