package io.pomelo.storage.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.fuzz.FileMutator;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.record.RecordContent;
import io.pomelo.storage.file.FileHandle;
import io.pomelo.storage.file.MemoryFileSystem;
import io.pomelo.storage.file.OpenMode;
import io.pomelo.storage.log.LinkedSegment;
import io.pomelo.storage.log.ReferenceChecksum;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.provider.MethodSource;

class CompactedFileFuzzTest {
  private static final Path FILE = FileMutator.DIRECTORY.resolve("0.records");
  private static final List<LinkedSegment.RecordRequest> REQUESTS = new ArrayList<>();
  private static final ByteBuf RECORDS = Unpooled.buffer();
  private static CompactedFile description;
  private static FileMutator mutator;

  @BeforeAll
  static void writeFile() throws IOException {
    CompactedFileEncoder encoder = new CompactedFileEncoder(0);
    ByteBuf content = Unpooled.buffer();
    for (int pageIndex = 0; pageIndex < 2; pageIndex++) {
      PositionMap page = new PositionMap();
      for (int i = 0; i < 3; i++) {
        RecordContent record = new RecordContent("key", "", Map.of(), new byte[REQUESTS.size()]);
        long position = 1000L * REQUESTS.size();
        REQUESTS.add(
            new LinkedSegment.RecordRequest(
                position, record.getRecordSize(), ReferenceChecksum.NONE, RECORDS.writerIndex()));
        page.addRange(position, record.getRecordSize());
        record.writeRecord(RECORDS, 0, 0, MessageRecord.NOT_DELAYED, 0);
      }
      encoder.encodePages(page, RECORDS, content);
    }
    description = encoder.encodeDirectory(content);
    RECORDS.readerIndex(0);
    MemoryFileSystem fileSystem = new MemoryFileSystem();
    fileSystem.createDirectories(FileMutator.DIRECTORY);
    try (FileHandle handle = fileSystem.open(FILE, OpenMode.WRITE)) {
      handle.writeFully(content.nioBuffer(), 0);
    }
    mutator = new FileMutator(fileSystem);
  }

  /**
   * Input: edits and truncations of valid files, with or without recomputed checksums. Only an
   * {@code IOException} is thrown, and no file stays open. With the original checksums, no wrong
   * content is returned.
   */
  @MethodSource("io.pomelo.fuzz.FileMutator#listInputs")
  @FuzzTest
  void copyRecords(byte[] input) throws IOException {
    mutator.checkReader(
        input,
        CompactedFileFuzzTest::readRecords,
        records -> assertThat(records).isEqualTo(RECORDS));
  }

  private static ByteBuf readRecords(MemoryFileSystem fileSystem) throws IOException {
    ByteBuf target = Unpooled.wrappedBuffer(new byte[RECORDS.readableBytes()]);
    CompactedFileReader.copyRecords(
        fileSystem, FILE, description, new ArrayList<>(REQUESTS), target);
    return target;
  }
}
