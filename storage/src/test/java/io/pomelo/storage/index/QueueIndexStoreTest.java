package io.pomelo.storage.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.protocol.FormatVersion;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.MemoryCheckpointBuilder;
import io.pomelo.storage.file.Blocks;
import io.pomelo.storage.file.FileHandle;
import io.pomelo.storage.file.MemoryFileSystem.Operation;
import io.pomelo.storage.file.OpenMode;
import io.pomelo.storage.queue.EntryBatch;
import io.pomelo.storage.queue.QueueStoreEnvironment;
import io.pomelo.storage.repair.RepairableStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class QueueIndexStoreTest {

  /** At a budget of 1 MiB, a tail of this many entries is written without memory pressure. */
  private static final int WRITE_ENTRIES = 1024;

  private final QueueStoreEnvironment environment = new QueueStoreEnvironment();
  private long budgetBytes = 1 << 20;
  private QueueIndexStore store;
  private long nextPosition;

  @BeforeEach
  void openStore() throws IOException {
    store =
        QueueIndexStore.open(
            environment.getContext(), budgetBytes, Checkpoint.EMPTY, () -> FormatVersion.CURRENT);
  }

  @Test
  void unusedQueueIsEmpty() {
    store.discardBefore(7, 100);
    store.deleteQueue(9);
    environment.runUntilIdle(store::poll);

    assertThat(store.getStartOffset(7)).isZero();
    assertThat(store.getEndOffset(9)).isZero();
    assertThat(readEntries(7, 0, 10).resultNow().getCount()).isZero();
  }

  @Test
  void writtenEntriesStayInMemoryUntilLaterWritesEvictThem() {
    IndexEntries entries = new IndexEntries(10);
    appendEntries(0, WRITE_ENTRIES);
    assertThat(environment.listFiles(".queue")).hasSize(1);
    assertThat(store.readCached(0, 0, 10, entries)).isTrue();

    appendEntries(1, 8 * WRITE_ENTRIES);
    assertThat(store.readCached(0, 0, 10, entries)).isFalse();
    assertThat(readEntries(0, 500, 10).resultNow().getPosition(9)).isEqualTo(509);
  }

  @Test
  void checkpointOfManyQueuesSyncsOnlyTheJournal() throws IOException {
    budgetBytes = 32 << 20;
    openStore();
    List<Path> syncedFiles = environment.recordOperations(Operation.SYNC);
    IntStream.range(0, 30_000).forEach(queueId -> appendEntries(queueId, 1));

    restart(publishCheckpoint());

    assertThat(syncedFiles).hasSize(4).containsOnly(environment.listFiles(".journal").getFirst());
    assertThat(readEntries(29_999, 0, 10).resultNow().getPosition(0)).isEqualTo(29_999);
  }

  @Test
  void restartOpensNoQueueFile() throws IOException {
    IntStream.range(0, 2000).forEach(queueId -> appendEntries(queueId, 50));
    Checkpoint checkpoint = publishCheckpoint();
    assertThat(environment.listFiles(".queue")).hasSizeGreaterThan(1000);

    List<Path> openedFiles = environment.recordOperations(Operation.OPEN);
    restart(checkpoint);

    assertThat(openedFiles).isNotEmpty().isSubsetOf(environment.listFiles(".journal"));
    assertThat(environment.fileSystem.getOpenHandleCount()).isZero();
  }

  @Test
  void restartDropsEntriesAndFilesBeyondTheCheckpoint() throws IOException {
    appendEntries(0, WRITE_ENTRIES + 5);
    Checkpoint checkpoint = publishCheckpoint();
    appendEntries(0, 3 * WRITE_ENTRIES);
    appendEntries(1, WRITE_ENTRIES);

    restart(checkpoint);
    assertThat(store.getEndOffset(1)).isZero();
    assertThat(environment.listFiles(".queue")).hasSize(1);

    long replacementPosition = nextPosition;
    appendEntries(0, 8 * WRITE_ENTRIES);
    assertThat(readEntries(0, WRITE_ENTRIES + 5, 1).resultNow().getPosition(0))
        .isEqualTo(replacementPosition);
  }

  @Test
  void memoryPressureWritesTheLargestTailFirst() {
    appendEntries(0, 16);
    appendEntries(1, 600);
    for (int queueId = 2; environment.listFiles(".queue").isEmpty(); queueId++) {
      appendEntries(queueId, 100);
    }

    assertThat(environment.listFiles(".queue")).containsExactly(Path.of("/state/index/1-0.queue"));
  }

  @Test
  void stalledDiskRemovesCapacityUntilWritesResume() {
    environment.executors.background.setPaused(true);
    for (int queueId = 0; store.hasCapacity(); queueId++) {
      appendEntries(queueId, 2);
    }
    assertThat(store.getMemoryBytes()).isLessThanOrEqualTo(budgetBytes);

    environment.executors.background.setPaused(false);
    environment.runUntilIdle(store::poll);
    assertThat(store.hasCapacity()).isTrue();
  }

  @Test
  void moreQueuesThanChunksStayWithinTheBudget() {
    for (int queueId = 0; queueId < 6000; queueId++) {
      appendEntries(queueId, 1);
      assertThat(store.getMemoryBytes()).isLessThan(budgetBytes);
    }
  }

  @Test
  void idleQueueDoesNotRetainTheJournal() {
    appendEntries(0, 1);
    for (int i = 0; i < 200; i++) {
      appendEntries(1, WRITE_ENTRIES);
      publishCheckpoint();
    }

    assertThat(environment.listFiles(".journal")).hasSizeLessThanOrEqualTo(2);
    assertThat(store.readCached(0, 0, 1, new IndexEntries(1))).isFalse();
    assertThat(readEntries(0, 0, 10).resultNow().getCount()).isEqualTo(1);
  }

  @Test
  void entriesThatExpireInMemoryAreNeverWritten() {
    appendEntries(0, 100);
    store.discardBefore(0, 37);
    environment.runUntilIdle(store::poll);
    assertThat(store.getStartOffset(0)).isEqualTo(37);

    store.discardBefore(0, 100);
    environment.runUntilIdle(store::poll);
    assertThat(store.getMemoryBytes()).isZero();
    assertThat(environment.listFiles(".queue")).isEmpty();
  }

  @Test
  void expiredFileIsDeletedOnceNeitherCheckpointReferencesIt() throws IOException {
    appendEntries(0, WRITE_ENTRIES);
    publishCheckpoint();
    store.discardBefore(0, nextPosition);
    environment.runUntilIdle(store::poll);

    restart(publishCheckpoint());
    assertThat(environment.listFiles(".queue")).hasSize(1);

    publishCheckpoint();
    assertThat(environment.listFiles(".queue")).isEmpty();
    assertThat(store.getDiskBytes()).isEqualTo(environment.fileSystem.getUsedBytes());
  }

  @Test
  void diskUseOfSlowQueuesIsProportionalToTheRetainedEntries() {
    int retainedCount = 100_000;
    for (int round = 0; round < 250; round++) {
      for (int queueId = 0; queueId < 400; queueId++) {
        store.discardBefore(queueId, nextPosition - retainedCount);
        appendEntries(queueId, 10);
      }
      publishCheckpoint();
      assertThat(environment.fileSystem.getUsedBytes())
          .isLessThan(5L * retainedCount * EntryBatch.ENTRY_BYTES);
    }
  }

  @Test
  void readOfAFileThatIsDeletedMeanwhileContinuesAtTheStartOffset() {
    writeEvictedFile();
    environment.executors.coldRead.setPaused(true);
    CompletableFuture<IndexEntries> read = readEntries(0, 0, 10);
    store.discardBefore(0, nextPosition);
    appendEntries(0, 3);
    publishCheckpoint();
    publishCheckpoint();

    environment.executors.coldRead.setPaused(false);
    environment.runUntilIdle(store::poll);
    assertThat(read.resultNow().getFirstOffset()).isEqualTo(WRITE_ENTRIES);
    assertThat(read.resultNow().getCount()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 7, 15, 19, 31, 32, 2000, 4095})
  void flippedBitFailsOnlyTheReadsOfItsBlock(int byteIndex) throws IOException {
    Path file = writeEvictedFile();
    environment.fileSystem.flipBit(file, Blocks.SIZE + byteIndex);

    assertThat(readEntries(0, 0, 100).resultNow().getCount()).isEqualTo(100);
    assertReadFails(file + " is corrupt at offset 4096");
  }

  @Test
  void missingFileFailsTheRead() throws IOException {
    environment.fileSystem.delete(writeEvictedFile());

    assertReadFails("the file is missing");
  }

  @Test
  void truncatedFileFailsTheRead() throws IOException {
    try (FileHandle handle = environment.fileSystem.open(writeEvictedFile(), OpenMode.WRITE)) {
      handle.truncate(Blocks.SIZE);
    }

    assertReadFails("its size is 4096 bytes");
  }

  @Test
  void blockOfAnotherQueueFailsTheRead() throws IOException {
    Path file = writeEvictedFile();
    environment.writeFile(
        file, environment.readFile(file.resolveSibling("1-0.queue"), Blocks.SIZE));

    assertReadFails("a block of queue 1");
  }

  @Test
  void blockAtTheWrongFileOffsetFailsTheRead() throws IOException {
    Path file = writeEvictedFile();
    environment.writeFile(file, environment.readFile(file, 2 * Blocks.SIZE).position(Blocks.SIZE));

    assertReadFails("queue offset 0 is missing");
  }

  @Test
  void damagedJournalLeavesTheStoreUnrecovered() throws IOException {
    appendEntries(0, 10);
    Checkpoint checkpoint = publishCheckpoint();
    environment.fileSystem.flipBit(environment.listFiles(".journal").getFirst(), 100);

    restart(checkpoint);

    RepairableStore repair = store.getRepairableStore();
    assertThat(repair.isRecovered()).isFalse();
    assertThat(repair.getDamageQueue().findDueItem(0).getDamage().getCause())
        .hasMessageContaining("0.journal");
  }

  @Test
  void failedSyncIsRethrownAndPreventsPublication() {
    appendEntries(0, 10);
    environment.fileSystem.setFaultInjector(
        (operation, _) -> {
          if (operation == Operation.SYNC) {
            throw new IOException("injected sync failure");
          }
        });
    MemoryCheckpointBuilder builder = new MemoryCheckpointBuilder();
    store.captureCheckpoint(builder);

    assertThatThrownBy(environment.executors::runAll).hasMessageContaining("injected sync failure");
    environment.runUntilIdle(store::poll);
    assertThat(builder.isReady()).isFalse();
  }

  @Test
  void closedStoreWritesNothingAndCompletesNoRead() {
    writeEvictedFile();
    environment.executors.coldRead.setPaused(true);
    environment.executors.background.setPaused(true);
    CompletableFuture<IndexEntries> read = readEntries(0, 0, 10);
    appendEntries(2, WRITE_ENTRIES);
    List<Path> writtenFiles = environment.recordOperations(Operation.WRITE);

    store.close();
    environment.executors.coldRead.setPaused(false);
    environment.executors.background.setPaused(false);
    environment.executors.runAll();

    assertThat(read).isNotDone();
    assertThat(writtenFiles).isEmpty();
  }

  /** Returns the file of queue 0, none of whose entries is in memory. */
  private Path writeEvictedFile() {
    appendEntries(0, WRITE_ENTRIES);
    appendEntries(1, 8 * WRITE_ENTRIES);
    return Path.of("/state/index/0-0.queue");
  }

  private void assertReadFails(String expectedMessage) {
    assertThat(readEntries(0, 0, WRITE_ENTRIES).exceptionNow())
        .isInstanceOf(CorruptionException.class)
        .hasMessageContaining(expectedMessage);
  }

  private void appendEntries(int queueId, int count) {
    for (int i = 0; i < count; i++) {
      long position = nextPosition++;
      store.append(queueId, position, 1, 2, 3, 4, position);
    }
    environment.runUntilIdle(store::poll);
  }

  private CompletableFuture<IndexEntries> readEntries(int queueId, long offset, int maxCount) {
    CompletableFuture<IndexEntries> result = IndexReads.startRead(store, queueId, offset, maxCount);
    environment.runUntilIdle(store::poll);
    return result;
  }

  private Checkpoint publishCheckpoint() {
    return environment.publishCheckpoint(store::captureCheckpoint, store::poll);
  }

  private void restart(Checkpoint checkpoint) throws IOException {
    environment.simulatePowerLoss();
    store =
        QueueIndexStore.open(
            environment.getContext(), budgetBytes, checkpoint, () -> FormatVersion.CURRENT);
    environment.runUntilIdle(store::poll);
  }
}
