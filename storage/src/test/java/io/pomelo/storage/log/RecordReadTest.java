package io.pomelo.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.record.RecordContent;
import io.pomelo.storage.file.FileSystem;
import io.pomelo.storage.file.LocalFileSystem;
import io.pomelo.storage.file.OpenMode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Uses real files, since only they are read through the page cache. */
class RecordReadTest {
  private static final int SEGMENT_SIZE = 2 << 20;
  private static final int RECORD_COUNT = 4000;

  private final FileSystem fileSystem = new LocalFileSystem();

  @ParameterizedTest
  @ValueSource(ints = {1, 20, 100})
  void copiesEveryNthRecordAcrossSegments(int stride, @TempDir Path directory) throws IOException {
    SegmentFiles files = new SegmentFiles(fileSystem, directory, SEGMENT_SIZE, OpenMode.WRITE);
    RecordRead read = new RecordRead(files, RECORD_COUNT);
    ByteBuf log = Unpooled.buffer(2 * SEGMENT_SIZE);
    ByteBuf expected = Unpooled.buffer();
    for (int index = 0; index < RECORD_COUNT; index++) {
      ByteBuf record = Unpooled.buffer();
      new RecordContent("key-" + index, "", Map.of(), new byte[900])
          .writeRecord(record, 0, 0, 0, 0);
      if (index % stride == 0) {
        read.addRecord(
            log.writerIndex(),
            record.readableBytes(),
            ReferenceChecksum.of(record, 0),
            expected.writerIndex());
        expected.writeBytes(record.slice());
      }
      log.writeBytes(record);
    }
    for (int segment = 0; segment < 2; segment++) {
      Files.write(
          files.getFile(segment), ByteBufUtil.getBytes(log, segment * SEGMENT_SIZE, SEGMENT_SIZE));
    }
    ByteBuf target = Unpooled.wrappedBuffer(new byte[expected.readableBytes()]);

    read.copyRecords(PooledByteBufAllocator.DEFAULT, target);

    assertThat(target).isEqualTo(expected);
  }
}
