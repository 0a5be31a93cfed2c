package io.pomelo.storage.compaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.file.Blocks;
import io.pomelo.storage.file.CrashInjector;
import io.pomelo.storage.file.FileHandle;
import io.pomelo.storage.file.OpenMode;
import io.pomelo.storage.log.LogRangeException;
import io.pomelo.storage.log.ReadCallback;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompactedStoreTest {
  private final CompactionFixture fixture = new CompactionFixture();

  @Test
  void oneReadSpansPagesFilesAndTheLog() {
    fixture.appendRecords(3000, 200, 2000);
    fixture.appendRecords(1, 4_000_000, 16 << 20);
    fixture.compactLog();
    assertThat(fixture.log).isEmpty();
    fixture.appendRecords(10, 200, 0);

    fixture.assertReadable(fixture.liveRecords);
    assertThat(fixture.listFiles()).hasSize(3);
    assertThat(fixture.fileSystem.getOpenHandleCount()).isZero();
  }

  @Test
  void headerIsReadByPositionAloneAndAWrongPositionIsNoDamage() {
    fixture.appendRecords(300, 2000, 20_000);
    fixture.appendRecords(1, 10, 16 << 20);
    fixture.compactLog();
    assertThat(fixture.log).isEmpty();

    fixture.liveRecords.forEach(
        (position, record) -> {
          assertThat(readHeader(position).join()).isEqualTo(record);
          assertThat(readHeader(position + 1).exceptionNow()).isInstanceOf(LogRangeException.class);
        });
  }

  /** The stale block has another intact record at the offset of one, with the same size. */
  @Test
  void staleBlockIsNotServedWithoutAChecksumInTheReference() throws IOException {
    fixture.appendRecords(40, 500, 200_000);
    fixture.compactLog();
    Path path = fixture.listFiles().getFirst();
    Map.Entry<Long, ByteBuf> target = List.copyOf(fixture.liveRecords.entrySet()).get(10);
    int size = target.getValue().readableBytes();
    ByteBuf staleRecord =
        fixture.liveRecords.values().stream()
            .filter(record -> record.readableBytes() == size && !record.equals(target.getValue()))
            .findFirst()
            .orElseThrow();
    try (FileHandle handle = fixture.fileSystem.open(path, OpenMode.WRITE)) {
      ByteBuffer content = ByteBuffer.allocate((int) handle.getSize());
      handle.readFully(content, 0);
      int offset = ByteBufUtil.indexOf(target.getValue(), Unpooled.wrappedBuffer(content.array()));
      ByteBuf block = Unpooled.wrappedBuffer(new byte[Blocks.SIZE]);
      block.setBytes(offset % Blocks.SIZE, staleRecord, 0, size);
      handle.writeFully(block.nioBuffer(), offset - offset % Blocks.SIZE);
    }

    fixture.hasChecksums = false;

    CompletableFuture<Boolean> result = fixture.startRead(Map.ofEntries(target));
    fixture.executors.runAll();

    assertThat(result.exceptionNow()).isInstanceOf(CorruptionException.class);
  }

  private CompletableFuture<ByteBuf> readHeader(long position) {
    CompletableFuture<ByteBuf> result = new CompletableFuture<>();
    fixture
        .store
        .getRecordReader()
        .readHeader(
            position,
            new ReadCallback() {
              @Override
              public void onRead(ByteBuf content) {
                result.complete(content);
              }

              @Override
              public void onFailure(IOException failure) {
                result.completeExceptionally(failure);
              }
            });
    fixture.executors.runAll();
    return result;
  }

  @Test
  void boundaryStopsBeforeMostlyLiveLog() {
    fixture.appendRecords(10, 100, 100_000);
    long denseStartPosition = fixture.endPosition;
    fixture.appendRecords(2000, 1000, 500);

    fixture.compactLog();

    assertThat(fixture.store.getBoundary() - denseStartPosition).isBetween(-65_536L, 65_536L);
    fixture.assertReadable(fixture.liveRecords);
  }

  @Test
  void memoryLimitDividesThePrefixIntoPasses() {
    fixture.maxCopiedRecords = 1000;
    fixture.appendRecords(5000, 10, 1000);

    for (int pass = 1; pass <= 6; pass++) {
      fixture.compactLog();
      assertThat(fixture.log.size()).isGreaterThanOrEqualTo(5000 - 1000 * pass);
    }

    assertThat(fixture.log).isEmpty();
    fixture.assertReadable(fixture.liveRecords);
  }

  @Test
  void largePrefixIsCountedOnceAndKeepsTheMemoryLimit() {
    fixture.continuesPasses = true;
    fixture.maxCopiedRecords = 1000;
    fixture.appendRecords(5000, 10, 1000);

    int passCount = 0;
    while (!fixture.log.isEmpty()) {
      fixture.compactLog();
      assertThat(fixture.log.size()).isGreaterThanOrEqualTo(5000 - 1000 * ++passCount);
    }

    assertThat(passCount).isEqualTo(6);
    assertThat(fixture.scanCount).isEqualTo(1 + passCount);
    fixture.assertReadable(fixture.liveRecords);
  }

  @Test
  void passAfterAFailedCopyCountsAgain() {
    fixture.continuesPasses = true;
    fixture.maxCopiedRecords = 1000;
    fixture.appendRecords(6000, 10, 1000);
    fixture.compactLog();
    long boundary = fixture.store.getBoundary();
    Map.Entry<Long, ByteBuf> unreadable = fixture.log.pollFirstEntry();
    fixture.compactLog();
    assertThat(fixture.store.getBoundary()).isEqualTo(boundary);
    fixture.log.put(unreadable.getKey(), unreadable.getValue());
    fixture.scanCount = 0;

    fixture.compactLog();

    assertThat(fixture.scanCount).isEqualTo(2);
    assertThat(fixture.store.getBoundary()).isGreaterThan(boundary);
    fixture.assertReadable(fixture.liveRecords);
  }

  @Test
  void filesShrinkAsRecordsDieWithinTwiceTheWritesOfTheFirstCopy() {
    fixture.appendRecords(1000, 1000, 10_000);
    fixture.compactLog();
    long initialBytes = fixture.store.getDiskBytes();
    Set<CompactedFile> writtenFiles = new HashSet<>(fixture.store.listFiles());
    List<Long> positions = new ArrayList<>(fixture.liveRecords.keySet());
    Collections.shuffle(positions, new SplittableRandom(2));

    for (int start = 0; start < positions.size(); start += 10) {
      positions.subList(start, start + 10).forEach(fixture.liveRecords::remove);
      fixture.compactLog();
      writtenFiles.addAll(fixture.store.listFiles());
      assertThat(fixture.store.getDiskBytes())
          .isLessThanOrEqualTo(2200L * (fixture.liveRecords.size() + 1));
      fixture.assertReadable(fixture.liveRecords);
    }

    assertThat(fixture.listFiles()).isEmpty();
    assertThat(fixture.store.getRetiredDiskBytes()).isZero();
    assertThat(writtenFiles.stream().mapToLong(CompactedFile::length).sum())
        .isLessThan(2 * initialBytes);
  }

  @Test
  void smallFilesOfManyPassesAreMerged() {
    for (int pass = 0; pass < 100; pass++) {
      fixture.appendRecords(1, 100, 1 << 20);
      fixture.compactLog();
    }

    assertThat(fixture.listFiles()).hasSizeLessThanOrEqualTo(8);
    fixture.assertReadable(fixture.liveRecords);
  }

  @Test
  void unreadableRecordOrReferenceChangesNothing() {
    fixture.appendRecords(1000, 1000, 10_000);
    fixture.log.pollLastEntry();

    fixture.runPass();
    fixture.runPass(
        _ -> {
          throw new IOException("injected index damage");
        });

    assertThat(fixture.store.getBoundary()).isZero();
    assertThat(fixture.listFiles()).isEmpty();
  }

  @Test
  void everyFlippedByteIsDetected() throws IOException {
    fixture.appendRecords(3, 20, 10_000);
    fixture.compactLog();
    Path file = fixture.listFiles().getFirst();

    for (long offset = 0; offset < fixture.store.getDiskBytes(); offset++) {
      fixture.fileSystem.flipBit(file, offset);
      CompletableFuture<Boolean> read = fixture.startRead(fixture.liveRecords);
      fixture.executors.runAll();
      assertThat(read.exceptionNow())
          .isInstanceOf(CorruptionException.class)
          .hasMessageContaining(file.toString());
      assertThatThrownBy(() -> CompactedFileReader.verifyChecksums(fixture.fileSystem, file))
          .isInstanceOf(CorruptionException.class);
      fixture.fileSystem.flipBit(file, offset);
    }
  }

  @Test
  void intactFileOfSeveralPagesIsVerifiedWithoutItsDescription() {
    fixture.appendRecords(100, 10_000, 50_000);
    fixture.compactLog();

    assertThat(fixture.listFiles())
        .isNotEmpty()
        .allSatisfy(file -> CompactedFileReader.verifyChecksums(fixture.fileSystem, file));
  }

  @Test
  void replacedFileIsKeptForARunningRead() {
    fixture.appendRecords(10, 100, 10_000);
    fixture.compactLog();
    Path replacedFile = fixture.listFiles().getFirst();
    CompletableFuture<Boolean> read = fixture.startRead(fixture.liveRecords);
    fixture.executors.coldRead.setPaused(true);

    fixture.store.replaceRange(new PositionRange(0, fixture.endPosition), List.of());
    fixture.publishCheckpoint();
    fixture.publishCheckpoint();
    fixture.executors.coldRead.setPaused(false);
    fixture.executors.runAll();

    assertThat(read).isCompletedWithValue(true);
    assertThat(fixture.listFiles()).doesNotContain(replacedFile);
  }

  /**
   * The pass rewrites files and extends the boundary. Each checkpoint must supply what was live at
   * its capture.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void powerLossAtEveryIoCallOfACompactionLosesNoRecord(boolean isNewestCheckpointDamaged)
      throws IOException {
    int operationCount = 0;
    for (boolean hasCrashed = true; hasCrashed; operationCount++) {
      for (int seed = 0; seed < 3; seed++) {
        hasCrashed =
            crashAndRecover(
                operationCount,
                new SplittableRandom(31L * operationCount + seed),
                isNewestCheckpointDamaged);
      }
    }
    assertThat(operationCount).isGreaterThan(40);
  }

  private static boolean crashAndRecover(
      int operationCount, RandomGenerator random, boolean isNewestCheckpointDamaged)
      throws IOException {
    CompactionFixture node = new CompactionFixture();
    node.appendRecords(40, 10_000, 50_000);
    node.compactLog();
    long oldBoundary = node.store.getBoundary();
    node.appendRecords(100, 10_000, 50_000);
    Map<Long, ByteBuf> oldLiveRecords = new TreeMap<>(node.liveRecords);
    node.retainEvery(3);

    CrashInjector injector = new CrashInjector(operationCount);
    injector.runUntilCrash(node.fileSystem, node::compactLog);
    node.fileSystem.simulatePowerLoss(random);
    if (isNewestCheckpointDamaged) {
      node.fileSystem.flipBit(
          node.fileSystem.listFilesRecursively(CompactionFixture.DIRECTORY).stream()
              .filter(file -> file.toString().contains("checkpoint-"))
              .toList()
              .getLast(),
          20);
    }
    node.openStore();

    node.assertReadable(
        node.store.getBoundary() == oldBoundary ? oldLiveRecords : node.liveRecords);
    node.compactLog();
    assertThat(node.log).isEmpty();
    node.assertReadable(node.liveRecords);
    assertThat(node.listFiles()).hasSameSizeAs(node.store.listFiles());
    return injector.hasCrashed();
  }
}
