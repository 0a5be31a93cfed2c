package io.pomelo.storage.compaction;

import static io.pomelo.storage.compaction.LinkFixture.SEGMENT_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.file.CrashInjector;
import io.pomelo.storage.file.MemoryFileSystem.Operation;
import io.pomelo.storage.log.LogPoint;
import io.pomelo.storage.log.LogRangeException;
import io.pomelo.storage.log.RecordReader;
import io.pomelo.storage.repair.ScrubResult;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LinkedSegmentTest {
  private final LinkFixture node = new LinkFixture();

  LinkedSegmentTest() throws IOException {}

  @Test
  void liveSegmentsAreNotCopiedAndSurviveTheReuseOfLaterOnes() {
    node.appendSegments(20, 12);
    node.appendSegments(10, 0);
    long usedBytes = node.fileSystem.getUsedBytes();

    node.compactLog();
    for (int round = 0; round < 4; round++) {
      node.appendSegments(8, 0);
      node.compactLog();
    }

    assertThat(node.listLinkedFiles()).hasSize(20);
    assertThat(node.store.getWrittenBytes()).isLessThan(20L * SEGMENT_BYTES / 50);
    assertThat(node.fileSystem.getUsedBytes()).isLessThan(usedBytes + SEGMENT_BYTES);
    node.assertRecordsIntact();
    assertThat(node.scrubStore().stream().mapToLong(ScrubResult::byteCount).sum())
        .isGreaterThanOrEqualTo(20L * SEGMENT_BYTES);
  }

  @Test
  void sparseSegmentsBetweenLinksAreCopied() {
    for (int round = 0; round < 3; round++) {
      node.appendSegments(3, 11);
      node.appendSegments(4, 1);
    }

    node.compactLog();

    assertThat(node.listLinkedFiles()).hasSize(9);
    assertThat(node.store.getDiskBytes()).isLessThan(11L * SEGMENT_BYTES);
    assertThat(node.log.getStartPosition()).isGreaterThan(19L * SEGMENT_BYTES);
    node.assertRecordsIntact();
  }

  @Test
  void linksOfOnePassKeepItsSpaceLimitAndNeedNoFurtherScan() {
    node.maxLinkedBytes = 5L * SEGMENT_BYTES - 1;
    node.appendSegments(20, 12);
    node.appendSegments(4, 0);

    for (int pass = 1; pass <= 4; pass++) {
      node.finishPass(node.startPass());
      node.publishCheckpoints();
      assertThat(node.listLinkedFiles()).hasSize(4 * pass);
      assertThat(node.store.getSharedBytes(0)).isEqualTo(4L * pass * SEGMENT_BYTES);
    }

    assertThat(node.scanCount).isEqualTo(1);
    assertThat(node.store.getSharedBytes(14L * SEGMENT_BYTES + 1)).isEqualTo(SEGMENT_BYTES);
    node.assertRecordsIntact();
  }

  @Test
  void linkedSegmentIsCopiedOnceThatIsWorthItsCostAndDeletedOnceItIsDead() {
    node.appendSegments(6, 12);
    node.appendSegments(3, 0);
    node.compactLog();
    node.liveRecords.keySet().removeIf(position -> position % 4 == 0);
    node.compactLog();
    assertThat(node.listLinkedFiles()).hasSize(6);

    node.copyCost = 1.0 / 8;
    node.compactLog();
    assertThat(node.listLinkedFiles()).isEmpty();
    node.assertRecordsIntact();

    node.appendSegments(6, 12);
    node.appendSegments(3, 0);
    node.compactLog();
    assertThat(node.listLinkedFiles()).isNotEmpty();
    node.liveRecords.clear();
    node.compactLog();
    assertThat(node.listLinkedFiles()).isEmpty();
    assertThat(node.store.getDiskBytes() + node.store.getRetiredDiskBytes()).isZero();
  }

  @Test
  void deadLogIsFreedBeforeLinkedSegmentsAreCopiedForASmallGain() {
    node.appendSegments(6, 9);
    node.appendSegments(3, 0);
    node.compactLog();
    node.appendSegments(6, 1);
    node.copyCost = 1.0 / 8;

    node.finishPass(node.startPass());
    node.publishCheckpoints();

    assertThat(node.listLinkedFiles()).hasSize(6);
    assertThat(node.store.getBoundary()).isEqualTo(node.log.getEndPosition());
  }

  @Test
  void passOfTheLogAloneNeitherScansNorDropsTheCompactedRecords() {
    node.appendSegments(6, 12);
    node.appendSegments(3, 1);
    node.compactLog();
    int compactedCount = node.liveRecords.size();
    node.appendSegments(3, 1);
    node.includesFiles = false;
    node.scannedReferenceCount = 0;

    node.compactLog();

    assertThat(node.scannedReferenceCount)
        .isEqualTo(2 * (node.liveRecords.size() - compactedCount));
    assertThat(node.store.getBoundary()).isEqualTo(node.log.getEndPosition());
    node.assertRecordsIntact();
  }

  @Test
  void segmentWithTwoTermsOrAReferenceWithoutChecksumIsCopied() {
    node.hasChecksums = false;
    node.appendSegments(2, 12);
    node.appendSegments(8, 0);
    node.compactLog();
    node.hasChecksums = true;
    for (; node.term < 4; node.term++) {
      node.appendSegments(1, 12);
    }
    node.appendSegments(8, 0);

    node.compactLog();

    assertThat(node.listLinkedFiles()).isEmpty();
    assertThat(node.log.getStartPosition()).isGreaterThan(node.liveRecords.lastKey());
    node.assertRecordsIntact();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void segmentsAreCopiedOnceTheFileSystemRefusesALink(int linkCount) {
    node.appendSegments(4, 12);
    node.appendSegments(8, 0);
    node.fileSystem.setFaultInjector(
        (operation, path) -> {
          if (operation == Operation.RENAME
              && path.toString().endsWith(".segment")
              && node.listLinkedFiles().size() == linkCount) {
            throw new FileSystemException(path.toString(), null, "Operation not permitted");
          }
        });

    node.compactLog();
    node.compactLog();

    assertThat(node.listLinkedFiles()).hasSize(linkCount);
    assertThat(node.log.getStartPosition()).isGreaterThan(node.liveRecords.lastKey());
    node.assertRecordsIntact();
  }

  @Test
  void segmentThatLeavesTheLogBeforeItsLinkExistsIsNotInstalled() {
    node.appendSegments(4, 12);
    node.appendSegments(8, 0);
    CompactionPass pass = node.startPass();
    node.executors.background.setPaused(true);
    for (int step = 0; step < 5; step++) {
      pass.advancePass();
      node.runUntilIdle();
    }
    assertThat(node.executors.background.getTaskCount()).isOne();

    node.log.deletePrefix(4L * SEGMENT_BYTES);
    node.executors.background.setPaused(false);
    node.finishPass(pass);

    assertThat(node.store.getBoundary()).isZero();
    assertThat(node.listLinkedFiles()).isEmpty();
  }

  @Test
  void headerIsReadByPositionAloneAndAWrongPositionIsNoDamage() {
    node.appendSegments(3, 12);
    node.appendSegments(3, 0);
    node.compactLog();
    RecordReader reader = node.store.getRecordReader();

    node.liveRecords.forEach(
        (position, record) -> {
          for (CompletableFuture<ByteBuf> read :
              List.of(
                  node.runRead(callback -> reader.readHeader(position, callback)),
                  node.runRead(callback -> reader.readVerifiedHeader(position, callback)))) {
            assertThat(read.join().slice(0, MessageRecord.HEADER_SIZE))
                .isEqualTo(record.slice(0, MessageRecord.HEADER_SIZE));
          }
          var _ = node.runRead(callback -> reader.readVerifiedHeader(position + 1, callback));
        });
    // The second segment starts inside an entry, whose header it lacks.
    assertThat(
            node.runRead(callback -> reader.readHeader(SEGMENT_BYTES + 8, callback)).exceptionNow())
        .isInstanceOf(LogRangeException.class);
    assertThat(node.store.hasDamagedFiles()).isFalse();
  }

  /** The second segment has both edges. */
  @Test
  void damageToAnyRecordIsFoundByReadsByTheScrubAndWithoutTheCheckpoint() throws IOException {
    node.appendSegments(3, 12);
    node.appendSegments(3, 0);
    node.compactLog();
    Path file = node.store.resolveFile(node.store.findFile(SEGMENT_BYTES));
    CompactedFileReader.verifyChecksums(node.fileSystem, file);
    assertThat(CompactedFileReader.isCompactedFile(file)).isTrue();
    RecordReader reader = node.store.getRecordReader();

    // A record that continues in the next segment is read from its copy.
    Map<Long, ByteBuf> records =
        node.liveRecords.subMap((long) SEGMENT_BYTES, 2L * SEGMENT_BYTES - 1100);
    for (Map.Entry<Long, ByteBuf> record : records.entrySet()) {
      long position = record.getKey();
      long offset = position - SEGMENT_BYTES + position % 60;
      node.fileSystem.flipBit(file, offset);

      assertThat(node.readRecords(Map.ofEntries(record)).exceptionNow())
          .isInstanceOf(CorruptionException.class)
          .hasMessageContaining(file.toString());
      assertThat(
              node.runRead(callback -> reader.readVerifiedHeader(position, callback))
                  .exceptionNow())
          .isInstanceOf(CorruptionException.class);
      assertThat(node.scrubStore()).flatMap(ScrubResult::failures).hasSize(1);
      assertThatThrownBy(() -> CompactedFileReader.verifyChecksums(node.fileSystem, file))
          .isInstanceOf(CorruptionException.class);

      node.fileSystem.flipBit(file, offset);
    }
    assertThat(node.store.hasDamagedFiles()).isTrue();
  }

  @Test
  void scrubContinuesFromAnyPosition() {
    node.appendSegments(2, 12);
    node.appendSegments(3, 0);
    node.compactLog();

    for (long cursor = 0; cursor < 3L * SEGMENT_BYTES; cursor += 1021) {
      node.store.getRepairableStore().scrubFrom(cursor, _ -> {});
      node.runUntilIdle();
    }

    assertThat(node.store.hasDamagedFiles()).isFalse();
  }

  @Test
  void segmentWithADamagedDeadRecordIsReplacedByItsLiveRecords() throws IOException {
    node.appendSegments(1, 11);
    node.appendSegments(3, 0);
    node.compactLog();
    node.fileSystem.flipBit(node.listLinkedFiles().getFirst(), 12_000);

    assertThat(node.scrubStore()).flatMap(ScrubResult::failures).hasSize(1);
    node.compactLog();

    assertThat(node.listLinkedFiles()).isEmpty();
    node.assertRecordsIntact();
  }

  /** The new log starts inside the second linked segment, and overwrites all later ones. */
  @Test
  void resetOfTheLogLeavesItsLinkedSegmentsIntact() {
    node.appendSegments(1, 12);
    LogPoint point = node.log.getLast();
    node.appendSegments(3, 12);
    node.appendSegments(3, 0);
    node.finishPass(node.startPass());
    node.publishCheckpoints();

    node.log.reset(point, () -> {});
    node.term++;
    node.appendSegments(8, 0);

    assertThat(node.listLinkedFiles()).hasSize(4);
    node.assertRecordsIntact();
  }

  @Test
  void powerLossAtEveryIoCallOfASegmentSplitLeavesLinkedSegmentsIntact() throws IOException {
    CrashInjector injector;
    int operationCount = 0;
    do {
      LinkFixture small = new LinkFixture();
      small.appendSegments(2, 12);
      small.appendSegments(2, 0);
      small.finishPass(small.startPass());
      small.publishCheckpoints();
      small.killProcess();
      small.segmentBytes = SEGMENT_BYTES / 8;
      injector = new CrashInjector(operationCount++);
      injector.runUntilCrash(small.fileSystem, small::openFiles);
      small.killProcess();
      small.fileSystem.simulatePowerLoss(new SplittableRandom(operationCount));

      small.openFiles();

      assertThat(small.log.getSegmentSize()).isEqualTo(SEGMENT_BYTES / 8);
      assertThat(small.log.getRepairableStore().hasDamage()).isFalse();
      assertThat(small.listLinkedFiles()).hasSize(2);
      small.assertRecordsIntact();
    } while (injector.hasCrashed());
  }

  /** After the recovery, the log reuses every free segment before the records are read. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void powerLossAtEveryIoCallOfLinkingLosesNoRecord(boolean isNewestCheckpointDamaged)
      throws IOException {
    int operationCount = 0;
    for (boolean hasCrashed = true; hasCrashed; operationCount++) {
      for (int seed = 0; seed < 2; seed++) {
        hasCrashed =
            crashAndRecover(
                operationCount,
                new SplittableRandom(31L * operationCount + seed),
                isNewestCheckpointDamaged);
      }
    }
    assertThat(operationCount).isGreaterThan(100);
  }

  /** The passes replace one linked segment, link three others, and copy sparse ones. */
  private static boolean crashAndRecover(
      int operationCount, RandomGenerator random, boolean isNewestCheckpointDamaged)
      throws IOException {
    LinkFixture node = new LinkFixture();
    node.appendSegments(2, 12);
    node.appendSegments(2, 0);
    node.compactLog();
    node.appendSegments(4, 12);
    node.appendSegments(2, 1);
    Map<Long, ByteBuf> oldRecords = new TreeMap<>(node.liveRecords);
    List<CompactedFile> oldFiles = node.store.listFiles();
    node.liveRecords.headMap(SEGMENT_BYTES - 10_000L).clear();

    CrashInjector injector = new CrashInjector(operationCount);
    injector.runUntilCrash(node.fileSystem, node::compactLog);
    node.killProcess();
    node.fileSystem.simulatePowerLoss(random);
    if (isNewestCheckpointDamaged) {
      node.fileSystem.flipBit(
          node.fileSystem.listFilesRecursively(LinkFixture.STATE_DIRECTORY).stream()
              .filter(file -> file.toString().contains("checkpoint-"))
              .toList()
              .getLast(),
          20);
    }
    node.openFiles();
    node.appendSegments(8, 0);

    if (node.store.listFiles().equals(oldFiles)) {
      assertThat(node.readRecords(oldRecords)).isCompleted();
    }
    node.assertRecordsIntact();
    node.compactLog();
    node.appendSegments(12, 0);
    node.assertRecordsIntact();
    assertThat(node.listLinkedFiles())
        .hasSizeGreaterThan(3)
        .hasSize((int) node.store.listFiles().stream().filter(CompactedFile::isLinked).count());
    return injector.hasCrashed();
  }
}
