package io.pomelo.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.record.RecordContent;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.file.FileHandle;
import io.pomelo.storage.file.MemoryFileSystem;
import io.pomelo.storage.file.OpenMode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LogReaderTest {
  private static final int ENTRY_COUNT = 30;
  private static final int RECORDS_PER_ENTRY = 10;
  private static final int LAST_RECORD = ENTRY_COUNT * RECORDS_PER_ENTRY - 1;

  private final LogFixture fixture = new LogFixture();
  private final List<Long> positions = new ArrayList<>();
  private final List<ByteBuf> records = new ArrayList<>();
  private RecordReader reader;
  private int diskReadCount;

  @BeforeEach
  void writeRecords() throws IOException {
    CommitLog log = fixture.openLog(LogPoint.ORIGIN);
    reader = log.getRecordReader();
    for (int entry = 0; entry < ENTRY_COUNT; entry++) {
      ByteBuf payload = Unpooled.buffer();
      for (int i = 0; i < RECORDS_PER_ENTRY; i++) {
        ByteBuf record = Unpooled.buffer();
        new RecordContent("key-" + records.size(), "", Map.of(), new byte[800 + i])
            .writeRecord(record, 0, 0, 0, 0);
        positions.add(log.getEndPosition() + LogEntry.HEADER_SIZE + payload.writerIndex());
        records.add(record);
        payload.writeBytes(record.slice());
      }
      log.append(LogFixture.createEntry(log.getLast(), 1, ByteBufUtil.getBytes(payload)), 0);
      fixture.runUntilIdle();
    }
    fixture.fileSystem.setFaultInjector(
        (operation, path) -> diskReadCount += operation == MemoryFileSystem.Operation.READ ? 1 : 0);
  }

  @AfterEach
  void checkResourcesAreReleased() {
    fixture.closeAndCheckForLeaks();
  }

  @Test
  void copiesOnlyRecentRecordsFromMemory() {
    ByteBuf target = Unpooled.buffer();

    assertThat(reader.copyCached(positions.getFirst(), records.getFirst().readableBytes(), target))
        .isFalse();
    assertThat(reader.copyCached(fixture.log.getEndPosition(), 100, target)).isFalse();
    assertThat(reader.copyCached(positions.getLast(), records.getLast().readableBytes(), target))
        .isTrue();

    assertThat(target).isEqualTo(records.getLast());
    assertThat(readRecords(LAST_RECORD).content).isEqualTo(concatenateRecords(LAST_RECORD));
    assertThat(diskReadCount).isZero();
  }

  @Test
  void returnsColdCachedAndRepeatedRecordsInRequestOrder() {
    int[] indexes = new SplittableRandom(1).ints(2_000, 0, records.size()).toArray();

    assertThat(readRecords(indexes).content).isEqualTo(concatenateRecords(indexes));
  }

  @Test
  void coalescesNearbyRecords() {
    assertThat(readRecords(12, 200, 0, 5, 203).content)
        .isEqualTo(concatenateRecords(12, 200, 0, 5, 203));
    assertThat(diskReadCount).isEqualTo(2);
  }

  @Test
  void failsOnlyTheReadsThatIncludeADamagedRecord() throws IOException {
    fixture.flipBit(positions.get(5) + 200);

    assertThat(readRecords(4, 5).failure)
        .isInstanceOf(CorruptionException.class)
        .hasMessageContaining("log position " + positions.get(5));
    assertThat(readRecords(4, 6).content).isEqualTo(concatenateRecords(4, 6));
  }

  @Test
  void reportsAMissingOrShortSegmentAsCorruption() throws IOException {
    fixture.fileSystem.delete(fixture.files.getFile(1));
    try (FileHandle handle = fixture.fileSystem.open(fixture.files.getFile(0), OpenMode.WRITE)) {
      handle.truncate(100);
    }

    assertThat(readRecords(0).failure)
        .isInstanceOf(CorruptionException.class)
        .hasMessageContaining("too short");
    assertThat(readRecords(35).failure)
        .isInstanceOf(CorruptionException.class)
        .hasMessageContaining("missing");
  }

  @Test
  void reportsADeletedRecord() {
    fixture.log.deletePrefix(positions.get(100));

    assertThat(readRecords(0, 200).failure).isInstanceOf(LogRangeException.class);
  }

  @Test
  void prefetchesRetainedRecordsAndSkipsDeletedOnes() {
    fixture.log.deletePrefix(positions.get(100));
    AtomicBoolean isComplete = new AtomicBoolean();

    reader.prefetchRecords(getPositions(0, 200), getSizes(0, 200), 2, () -> isComplete.set(true));
    fixture.runUntilIdle();

    assertThat(isComplete).isTrue();
    assertThat(diskReadCount).isEqualTo(1);
  }

  private RecordingReadCallback readRecords(int... indexes) {
    int[] checksums =
        Arrays.stream(indexes).map(index -> ReferenceChecksum.of(records.get(index), 0)).toArray();
    RecordingReadCallback callback = new RecordingReadCallback();
    reader.readRecords(
        getPositions(indexes), getSizes(indexes), checksums, indexes.length, callback);
    fixture.runUntilIdle();
    return callback;
  }

  private long[] getPositions(int... indexes) {
    return Arrays.stream(indexes).mapToLong(positions::get).toArray();
  }

  private int[] getSizes(int... indexes) {
    return Arrays.stream(indexes).map(index -> records.get(index).readableBytes()).toArray();
  }

  private byte[] concatenateRecords(int... indexes) {
    ByteBuf expected = Unpooled.buffer();
    Arrays.stream(indexes).forEach(index -> expected.writeBytes(records.get(index).slice()));
    return ByteBufUtil.getBytes(expected);
  }
}
