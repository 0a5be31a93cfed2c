package io.pomelo.storage.compaction;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.file.FileFormat;
import io.pomelo.storage.file.FileHandle;
import io.pomelo.storage.file.FileSystem;
import io.pomelo.storage.file.OpenMode;
import io.pomelo.storage.log.LinkedSegment;
import io.pomelo.storage.log.LinkedSegment.RecordRequest;
import io.pomelo.storage.log.LogRangeException;
import io.pomelo.storage.log.ReferenceChecksum;
import io.pomelo.storage.log.SegmentLayout;
import io.pomelo.storage.repair.ScrubResult;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds, reads and verifies records in one {@link CompactedFile}. Methods block. */
public final class CompactedFileReader {
  private interface ReadTask {
    void run(CompactedFileReader reader) throws IOException;
  }

  private static final int VERIFIED_BYTES = 1 << 20;

  private final FileHandle handle;
  private final Path path;

  private CompactedFileReader(FileHandle handle, Path path) {
    this.handle = handle;
    this.path = path;
  }

  /**
   * Serves {@code requests}, which it sorts, with one read of records for each page.
   *
   * @throws LogRangeException if the file does not hold a record
   */
  static void copyRecords(
      FileSystem fileSystem,
      Path path,
      CompactedFile file,
      List<RecordRequest> requests,
      ByteBuf target)
      throws IOException {
    requests.sort(Comparator.comparingLong(RecordRequest::position));
    readFile(fileSystem, path, reader -> reader.copyFromPages(file, requests, target));
  }

  /** A missing file or a failed read is damage, but a lack of descriptors or permissions is not. */
  private static void readFile(FileSystem fileSystem, Path path, ReadTask task) throws IOException {
    boolean isOpen = false;
    try (FileHandle handle = fileSystem.open(path, OpenMode.READ)) {
      isOpen = true;
      task.run(new CompactedFileReader(handle, path));
    } catch (IOException e) {
      boolean isDamage =
          isOpen ? !(e instanceof LogRangeException) : e instanceof NoSuchFileException;
      throw isDamage ? CorruptionException.fromReadFailure(path, 0, e) : e;
    }
  }

  /**
   * Returns the record at {@code position}, whose size the caller does not know.
   *
   * @throws LogRangeException if the file does not hold it
   */
  static ByteBuf readRecord(FileSystem fileSystem, Path path, CompactedFile file, long position)
      throws IOException {
    ByteBuf record = Unpooled.buffer();
    readFile(fileSystem, path, reader -> reader.appendRecord(file, position, record));
    return record;
  }

  private void appendRecord(CompactedFile file, long position, ByteBuf target) throws IOException {
    PositionMap directory =
        CompactedFile.DIRECTORY_FORMAT.readValue(
            handle, path, file.directoryOffset(), PositionMap::decode);
    long pageOffset = directory.getOffset(Math.max(0, directory.findFloorIndex(position)));
    PositionMap page =
        CompactedFile.PAGE_FORMAT.readValue(handle, path, pageOffset, PositionMap::decode);
    int size = page.getSize(Math.max(0, page.findFloorIndex(position)));
    RecordRequest request =
        new RecordRequest(position, size, ReferenceChecksum.ANY, target.writerIndex());
    copyFromPage(pageOffset, List.of(request), target.writeZero(size));
  }

  /**
   * Verifies about a mebibyte of pages, from the one at {@code position}. The result's cursor is
   * the next page's position.
   */
  static ScrubResult verifyPages(
      FileSystem fileSystem, Path path, CompactedFile file, long position) {
    long offset = file.directoryOffset();
    try (FileHandle handle = fileSystem.open(path, OpenMode.READ)) {
      PositionMap directory =
          CompactedFile.DIRECTORY_FORMAT.readValue(handle, path, offset, PositionMap::decode);
      int pageIndex = Math.max(0, directory.findFloorIndex(position));
      long byteCount = 0;
      for (; pageIndex < directory.getCount() && byteCount < VERIFIED_BYTES; pageIndex++) {
        offset = directory.getOffset(pageIndex);
        new CompactedFileReader(handle, path).verifyPage(offset, directory.getSize(pageIndex));
        byteCount += directory.getSize(pageIndex);
      }
      return new ScrubResult(
          pageIndex < directory.getCount() ? directory.getPosition(pageIndex) : 0,
          byteCount,
          List.of());
    } catch (IOException e) {
      return new ScrubResult(0, 0, List.of(CorruptionException.fromReadFailure(path, offset, e)));
    }
  }

  /** Verifies a whole file whose {@link CompactedFile} is unknown, page by page. */
  public static void verifyChecksums(FileSystem fileSystem, Path path) throws IOException {
    SegmentLayout layout = CompactedFile.parseLayout(path);
    if (layout != null) {
      new LinkedSegment(fileSystem, path, layout, UnpooledByteBufAllocator.DEFAULT)
          .verifyChecksums();
      return;
    }
    try (FileHandle handle = fileSystem.open(path, OpenMode.READ)) {
      long offset = 0;
      while (CompactedFile.DIRECTORY_FORMAT.findDamage(fileSystem, path, offset).isPresent()) {
        ByteBuf map = CompactedFile.PAGE_FORMAT.readPayload(handle, path, offset);
        int pageSize = FileFormat.HEADER_SIZE + map.readableBytes();
        pageSize += (int) PositionMap.decode(map).getTotalBytes();
        new CompactedFileReader(handle, path).verifyPage(offset, pageSize);
        offset += pageSize;
      }
    }
  }

  public static boolean isCompactedFile(Path path) {
    return path.toString().endsWith(CompactedFile.NAME_SUFFIX)
        || CompactedFile.parseLayout(path) != null;
  }

  private void verifyPage(long pageOffset, int pageSize) throws IOException {
    PositionMap page =
        CompactedFile.PAGE_FORMAT.readValue(handle, path, pageOffset, PositionMap::decode);
    // A request without a checksum verifies all records of its page.
    copyFromPage(pageOffset, listRecords(page).subList(0, 1), Unpooled.buffer(pageSize));
  }

  private static List<RecordRequest> listRecords(PositionMap page) {
    return IntStream.range(0, page.getCount())
        .mapToObj(
            i -> new RecordRequest(page.getPosition(i), page.getSize(i), ReferenceChecksum.NONE, 0))
        .toList();
  }

  static LogRangeException newMissingRecordException(long position) {
    return new LogRangeException("the compacted log has no record at position " + position);
  }

  private void copyFromPages(CompactedFile file, List<RecordRequest> requests, ByteBuf target)
      throws IOException {
    PositionMap directory =
        CompactedFile.DIRECTORY_FORMAT.readValue(
            handle, path, file.directoryOffset(), PositionMap::decode);
    int end = 0;
    while (end < requests.size()) {
      int start = end;
      int pageIndex = directory.findFloorIndex(requests.get(start).position());
      if (pageIndex < 0) {
        throw newMissingRecordException(requests.get(start).position());
      }
      do {
        end++;
      } while (end < requests.size()
          && directory.findFloorIndex(requests.get(end).position()) == pageIndex);
      copyFromPage(directory.getOffset(pageIndex), requests.subList(start, end), target);
    }
  }

  private void copyFromPage(long pageOffset, List<RecordRequest> requests, ByteBuf target)
      throws IOException {
    ByteBuf payload = CompactedFile.PAGE_FORMAT.readPayload(handle, path, pageOffset);
    long recordsOffset = pageOffset + FileFormat.HEADER_SIZE + payload.readableBytes();
    PositionMap page = FileFormat.decodePayload(payload, path, pageOffset, PositionMap::decode);
    if (recordsOffset + page.getTotalBytes() > handle.getSize()) {
      throw new CorruptionException(
          path, pageOffset, "the page of " + page.getTotalBytes() + " bytes is incomplete");
    }
    // A stale block tears the record at its edge, which exposes it to a request without a checksum.
    List<RecordRequest> verified =
        requests.stream().anyMatch(request -> request.checksum() == ReferenceChecksum.NONE)
            ? listRecords(page)
            : List.of();
    List<RecordRequest> span = verified.isEmpty() ? requests : verified;
    int startOffset = findOffset(page, span.getFirst());
    byte[] bytes = new byte[findOffset(page, span.getLast()) + span.getLast().size() - startOffset];
    handle.readFully(ByteBuffer.wrap(bytes), recordsOffset + startOffset);
    ByteBuf records = Unpooled.wrappedBuffer(bytes);
    for (RecordRequest request : Stream.concat(verified.stream(), requests.stream()).toList()) {
      int offset = findOffset(page, request);
      if (!ReferenceChecksum.matchesRecord(
          request.checksum(), records, offset - startOffset, request.size())) {
        throw new CorruptionException(
            path,
            recordsOffset + offset,
            "the record does not match its checksum (log position " + request.position() + ")");
      }
    }
    for (RecordRequest request : requests) {
      target.setBytes(
          request.targetOffset(), bytes, findOffset(page, request) - startOffset, request.size());
    }
  }

  private static int findOffset(PositionMap page, RecordRequest request) throws LogRangeException {
    int index = page.findFloorIndex(request.position());
    if (index < 0
        || page.getPosition(index) != request.position()
        || page.getSize(index) != request.size()) {
      throw newMissingRecordException(request.position());
    }
    return (int) page.getOffset(index);
  }
}
