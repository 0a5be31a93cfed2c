package io.pomelo.storage.staging;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.pomelo.protocol.record.RecordContent;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.file.Blocks;
import io.pomelo.storage.file.FileDamage;
import io.pomelo.storage.file.FileHandle;
import io.pomelo.storage.file.MemoryFileSystem;
import io.pomelo.storage.file.OpenMode;
import io.pomelo.storage.log.ReadCallback;
import io.pomelo.storage.log.RecordReader;
import io.pomelo.storage.log.RecordingReadCallback;
import io.pomelo.storage.log.ReferenceChecksum;
import io.pomelo.storage.queue.QueueStoreEnvironment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimerBodyStoreTest {
  private static final Path FILE = QueueStoreEnvironment.STATE_DIRECTORY.resolve("timer-bodies");
  private static final long MEMORY_BYTES = 1 << 20;
  private static final long FILE_BYTES = 2 << 20;
  private static final long NEAR_MS = 20_000;
  private static final long FAR_MS = 1_800_000;

  private final QueueStoreEnvironment environment = new QueueStoreEnvironment();
  private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
  private final MemoryLog log = new MemoryLog();
  private final Map<Long, List<Long>> positionsBySecond = new HashMap<>();
  private TimerBodyStore store = openStore(/* isCopyEnabled= */ true);

  @AfterEach
  void closeReleasesAllMemory() {
    store.close();
    environment.executors.runAll();
    assertThat(store.getMemoryBytes()).isZero();
    assertThat(allocator.metric().usedDirectMemory()).isZero();
  }

  @Test
  void bodiesThatAreDueSoonNeedNoDiskRead() {
    List<Path> reads = environment.recordOperations(MemoryFileSystem.Operation.READ);
    scheduleTimers(NEAR_MS, 1000, 200);

    assertThat(loadSecond(NEAR_MS)).isEqualTo(1000);
    assertThat(log.readCount).isZero();
    assertThat(reads).isEmpty();
  }

  @Test
  void distantBodiesWaitInTheFileUntilTheirSecondIsLoaded() {
    scheduleTimers(FAR_MS, 1000, 100);
    publishCheckpoint();
    assertThat(store.getMemoryBytes()).isEqualTo(Blocks.SIZE);
    assertThat(store.getDiskBytes()).isEqualTo(environment.fileSystem.getUsedBytes()).isPositive();

    assertThat(loadSecond(FAR_MS)).isEqualTo(1000);
    assertThat(log.readCount).isEqualTo(16);
    store.onSecondFired(FAR_MS);
    store.advanceFiredSeconds(FAR_MS);
    environment.executors.runAll();
    assertThat(environment.fileSystem.getUsedBytes()).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"WRITE", "SYNC", "SYNC_DIRECTORY"})
  @Timeout(60)
  void failedWriteOrSyncIsRethrown(MemoryFileSystem.Operation failingOperation) {
    scheduleTimers(FAR_MS, 1000, 100);
    environment.fileSystem.setFaultInjector(
        (operation, _) -> {
          if (operation == failingOperation) {
            environment.fileSystem.setFaultInjector(MemoryFileSystem.FaultInjector.NONE);
            throw new IOException("injected device failure");
          }
        });

    assertThatThrownBy(this::publishCheckpoint).hasMessage("injected device failure");
  }

  @Test
  void withoutCopyingEveryBodyIsReadFromTheLogOnce() {
    store = openStore(/* isCopyEnabled= */ false);
    scheduleTimers(NEAR_MS, 3000, 200);

    assertThat(loadSecond(NEAR_MS)).isEqualTo(3000);
    assertThat(log.readCount).isEqualTo(3000);
  }

  @Test
  void burstFindsSpaceBehindMoreOrdinaryBodiesThanTheFileHolds() {
    for (long second = 1; second <= 60; second++) {
      scheduleTimers(FAR_MS + second * 1000, 100, 500);
    }
    scheduleTimers(FAR_MS, 5000, 50);

    assertThat(store.getDiskBytes()).isLessThanOrEqualTo(FILE_BYTES);
    assertThat(store.countCopiedBodies(FAR_MS)).isGreaterThan(4000);
  }

  @ParameterizedTest
  @EnumSource
  void damagedPagesAreReplacedFromTheLog(FileDamage damage) throws IOException {
    scheduleTimers(FAR_MS, 1000, 100);
    damage.damageFile(environment.fileSystem, FILE, 3L * Blocks.SIZE + 3);

    assertThat(loadSecond(FAR_MS)).isEqualTo(1000);
    assertThat(log.readCount).isGreaterThan(16);
  }

  @Test
  void fullDiskOnlyCostsLogReads() {
    environment.fileSystem.setCapacityBytes(4L * Blocks.SIZE);
    scheduleTimers(FAR_MS, 1000, 100);

    assertThat(loadSecond(FAR_MS)).isEqualTo(1000);
  }

  @Test
  void disabledFileReturnsItsSpace() {
    scheduleTimers(FAR_MS, 1000, 100);
    store.setFileEnabled(false);
    store.advanceFiredSeconds(0);
    scheduleTimers(FAR_MS, 1000, 100);

    assertThat(environment.fileSystem.getUsedBytes()).isZero();
    assertThat(loadSecond(FAR_MS)).isEqualTo(2000);
  }

  @Test
  void secondIsLoadedWhileItsWritesAreStillQueued() {
    environment.executors.background.setPaused(true);
    scheduleTimers(FAR_MS, 1000, 100);
    assertThat(store.advanceLoad(FAR_MS)).isFalse();
    scheduleTimers(FAR_MS + 1000, 1000, 100);
    environment.executors.background.setPaused(false);

    assertThat(loadSecond(FAR_MS)).isEqualTo(1000);
    assertThat(loadSecond(FAR_MS + 1000)).isEqualTo(1000);
    assertThat(log.readCount).isEqualTo(32);
  }

  @Test
  void bodiesBeyondTheMemoryBudgetOrThePageSizeGoToThePageCache() {
    scheduleTimers(NEAR_MS, 1, Blocks.SIZE);
    assertThat(loadSecond(NEAR_MS)).isZero();
    assertThat(log.prefetchCount).isEqualTo(1);

    scheduleTimers(FAR_MS, 3000, 1000);
    assertThat(loadSecond(FAR_MS)).isBetween(700, 1000);
    assertThat(store.getMemoryBytes()).isEqualTo(MEMORY_BYTES);
    assertThat(log.prefetchCount).isGreaterThan(1800);
  }

  @Test
  void firedBodiesStayReadableForAWhile() {
    scheduleTimers(NEAR_MS, 100, 200);
    loadSecond(NEAR_MS);
    store.advanceFiredSeconds(NEAR_MS);
    store.onSecondFired(NEAR_MS);

    store.advanceFiredSeconds(NEAR_MS + 5000);
    assertThat(countCachedBodies(NEAR_MS)).isEqualTo(100);
    store.advanceFiredSeconds(NEAR_MS + 60_000);
    assertThat(countCachedBodies(NEAR_MS)).isZero();
    assertThat(store.getMemoryBytes()).isZero();
  }

  @Test
  void readTakesOnlyTheMissingRecordsFromTheLog() {
    scheduleTimers(NEAR_MS, 2, 200);
    scheduleTimers(FAR_MS, 1, 200);
    loadSecond(NEAR_MS);
    long[] positions = {1, 2, 0};
    RecordingReadCallback callback = new RecordingReadCallback();

    store
        .getRecordReader()
        .readRecords(positions, log.getSizes(positions), log.getChecksums(positions), 3, callback);
    environment.executors.runAll();

    assertThat(callback.content)
        .isEqualTo(ByteBufUtil.getBytes(log.concatenateRecords(positions, 3)));
    assertThat(log.readCount).isEqualTo(1);
  }

  @Test
  void logReadsOfAllSecondsShareOneLimit() {
    int startedCount = 0;
    for (long secondMs = 0; secondMs < NEAR_MS && store.canReadBodies(); secondMs += 1000) {
      long[] positions = {log.appendRecord(100)};
      store.advanceLoad(secondMs);
      store.readBodies(
          secondMs, positions, log.getSizes(positions), log.getChecksums(positions), () -> {});
      startedCount++;
    }
    assertThat(startedCount).isEqualTo(3);

    environment.executors.runAll();
    assertThat(store.canReadBodies()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {NEAR_MS, FAR_MS})
  void copiesSurviveAPowerLoss(long secondMs) throws IOException {
    scheduleTimers(secondMs, 1000, 200);
    restartStore(publishCheckpoint(), _ -> true);
    List<Path> reads = environment.recordOperations(MemoryFileSystem.Operation.READ);

    assertThat(loadSecond(secondMs)).isEqualTo(1000);
    // The page that was open, and the bodies below the threshold for distant seconds.
    assertThat(log.readCount).isLessThanOrEqualTo(32);
    assertThat(reads).hasSize(1);
  }

  @Test
  void copiesAfterTheCheckpointAreNotRestored() throws IOException {
    scheduleTimers(NEAR_MS, 500, 200);
    Checkpoint older = publishCheckpoint();
    scheduleTimers(NEAR_MS, 500, 200);
    publishCheckpoint();
    restartStore(older, _ -> true);

    assertThat(store.countCopiedBodies(NEAR_MS)).isBetween(480L, 500L);
  }

  @ParameterizedTest
  @EnumSource
  void damagedSlotTableOnlyCostsLogReads(FileDamage damage) throws IOException {
    scheduleTimers(NEAR_MS, 1000, 200);
    Checkpoint checkpoint = publishCheckpoint();
    damage.damageFile(environment.fileSystem, FILE.resolveSibling("timer-body-slots"), 100);
    restartStore(checkpoint, _ -> true);

    assertThat(loadSecond(NEAR_MS)).isEqualTo(1000);
  }

  @Test
  void slotThatWasReusedAfterTheCheckpointIsNotServed() throws IOException {
    scheduleTimers(NEAR_MS, 1000, 200);
    Checkpoint checkpoint = publishCheckpoint();
    store.discardSeconds(NEAR_MS, NEAR_MS + 1);
    scheduleTimers(FAR_MS, 1000, 200);
    try (FileHandle handle = environment.fileSystem.open(FILE, OpenMode.WRITE)) {
      handle.sync();
    }
    restartStore(checkpoint, _ -> true);

    assertThat(loadSecond(NEAR_MS)).isEqualTo(1000);
    assertThat(log.readCount).isGreaterThan(800);
  }

  @Test
  void readWaitsForASecondThatFiredBeforeItsLoad() throws IOException {
    scheduleTimers(NEAR_MS, 1000, 200);
    restartStore(publishCheckpoint(), _ -> false);
    long[] positions = {5, 500, 900};
    RecordingReadCallback callback = new RecordingReadCallback();

    store
        .getRecordReader()
        .readRecords(positions, log.getSizes(positions), log.getChecksums(positions), 3, callback);
    for (int poll = 0; poll < 5; poll++) {
      store.advanceFiredSeconds(NEAR_MS);
      environment.executors.runAll();
    }

    assertThat(callback.content)
        .isEqualTo(ByteBufUtil.getBytes(log.concatenateRecords(positions, 3)));
    assertThat(log.readCount).isZero();
  }

  @Test
  void secondsThatFireAtOnceDelayNoRead() {
    for (long secondMs = 0; secondMs < NEAR_MS; secondMs += 1000) {
      scheduleTimers(secondMs, 1, 200);
      store.onSecondFired(secondMs);
    }
    long[] positions = {log.appendRecord(200)};
    RecordingReadCallback callback = new RecordingReadCallback();

    store
        .getRecordReader()
        .readRecords(positions, log.getSizes(positions), log.getChecksums(positions), 1, callback);
    environment.executors.runAll();

    assertThat(callback.content).isEqualTo(ByteBufUtil.getBytes(log.getRecord(positions[0])));
  }

  @Test
  void fileWithoutASlotTableIsEmptied() throws IOException {
    environment.writeFile(FILE, ByteBuffer.allocate(8 * Blocks.SIZE));
    restartStore(Checkpoint.EMPTY, _ -> true);
    store.advanceFiredSeconds(0);
    environment.executors.runAll();

    assertThat(environment.fileSystem.getUsedBytes()).isZero();
  }

  private Checkpoint publishCheckpoint() {
    return environment.publishCheckpoint(store::captureCheckpoint, () -> {});
  }

  private void restartStore(Checkpoint checkpoint, LongPredicate isSecondPending)
      throws IOException {
    store.close();
    environment.simulatePowerLoss();
    store = openStore(/* isCopyEnabled= */ true);
    store.restoreCopies(checkpoint, isSecondPending);
  }

  private TimerBodyStore openStore(boolean isCopyEnabled) {
    environment.fileSystem.createDirectories(QueueStoreEnvironment.STATE_DIRECTORY);
    return new TimerBodyStore(
        environment.getContext(),
        new StagingLimits(MEMORY_BYTES, FILE_BYTES, isCopyEnabled),
        allocator,
        log);
  }

  /** The current time is 0. */
  private void scheduleTimers(long secondMs, int count, int bodySize) {
    List<Long> positions = positionsBySecond.computeIfAbsent(secondMs, _ -> new ArrayList<>());
    for (int i = 0; i < count; i++) {
      long position = log.appendRecord(bodySize);
      positions.add(position);
      store.copyBody(
          secondMs, secondMs, positions.size(), position, log.getRecord(position).readableBytes());
      log.cachedPosition = -1;
      environment.executors.runAll();
    }
  }

  /** Loads as a schedule store does, and returns the count of bodies that are then in memory. */
  private int loadSecond(long secondMs) {
    while (!store.advanceLoad(secondMs)) {
      environment.executors.runAll();
    }
    for (long position : Objects.requireNonNull(positionsBySecond.get(secondMs))) {
      if (!store.containsBody(position)) {
        long[] positions = {position};
        store.readBodies(
            secondMs, positions, log.getSizes(positions), log.getChecksums(positions), () -> {});
        environment.executors.runAll();
      }
    }
    return countCachedBodies(secondMs);
  }

  private int countCachedBodies(long secondMs) {
    int count = 0;
    for (long position : Objects.requireNonNull(positionsBySecond.get(secondMs))) {
      ByteBuf expected = log.getRecord(position);
      ByteBuf actual = Unpooled.buffer();
      if (store.getRecordReader().copyCached(position, expected.readableBytes(), actual)) {
        assertThat(actual).isEqualTo(expected);
        count++;
      }
    }
    return count;
  }

  /** Records with random bodies, whose positions are their indexes. At most one is cached. */
  private final class MemoryLog implements RecordReader {
    private final List<ByteBuf> records = new ArrayList<>();
    private final RandomGenerator random = new SplittableRandom(1);
    long cachedPosition = -1;
    int readCount;
    int prefetchCount;

    long appendRecord(int bodySize) {
      byte[] body = new byte[bodySize];
      random.nextBytes(body);
      records.add(Unpooled.buffer());
      new RecordContent("key", "", Map.of(), body).writeRecord(records.getLast(), 0, 0, 1, 0);
      cachedPosition = records.size() - 1L;
      return cachedPosition;
    }

    ByteBuf getRecord(long position) {
      return records.get((int) position);
    }

    int[] getSizes(long[] positions) {
      return Arrays.stream(positions)
          .mapToInt(position -> getRecord(position).readableBytes())
          .toArray();
    }

    int[] getChecksums(long[] positions) {
      return Arrays.stream(positions)
          .mapToInt(position -> ReferenceChecksum.of(getRecord(position), 0))
          .toArray();
    }

    ByteBuf concatenateRecords(long[] positions, int count) {
      return Unpooled.copiedBuffer(
          Arrays.stream(positions, 0, count).mapToObj(this::getRecord).toArray(ByteBuf[]::new));
    }

    @Override
    public boolean copyCached(long position, int size, ByteBuf target) {
      if (position == cachedPosition) {
        target.writeBytes(getRecord(position), 0, size);
      }
      return position == cachedPosition;
    }

    @Override
    public void readRecords(
        long[] positions, int[] sizes, int[] checksums, int count, ReadCallback callback) {
      readCount += count;
      ByteBuf content = concatenateRecords(positions, count);
      environment.executors.replica.execute(() -> callback.onRead(content));
    }

    @Override
    public void readHeader(long position, ReadCallback callback) {
      throw new AssertionError("unexpected read at position " + position);
    }

    @Override
    public void prefetchRecords(long[] positions, int[] sizes, int count, Runnable onComplete) {
      prefetchCount += count;
      environment.executors.replica.execute(onComplete);
    }
  }
}
