package io.pomelo.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.ManualExecutors;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.MemoryCheckpointBuilder;
import io.pomelo.storage.file.MemoryFileSystem;
import io.pomelo.storage.index.IndexEntries;
import io.pomelo.storage.index.QueueIndexStore;
import io.pomelo.storage.queue.QueueStoreContext;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.provider.MethodSource;

/** Fuzzes the queue files and the journal, which indexes and schedule queues share. */
class QueueFileFuzzTest {
  private static final int QUEUE_COUNT = 2;
  private static final int ENTRY_COUNT = 150;
  private static Checkpoint checkpoint;
  private static FileMutator mutator;

  @BeforeAll
  static void writeQueues() throws IOException {
    MemoryFileSystem fileSystem = new MemoryFileSystem();
    ManualExecutors executors = new ManualExecutors();
    QueueIndexStore store = openStore(fileSystem, executors, Checkpoint.EMPTY);
    for (int position = 0; position < ENTRY_COUNT; position++) {
      store.append(position * QUEUE_COUNT / ENTRY_COUNT, position, 1, 1, 0, 0, position);
      store.poll();
      executors.runAll();
    }
    MemoryCheckpointBuilder builder = new MemoryCheckpointBuilder();
    store.captureCheckpoint(builder);
    executors.runAll();
    checkpoint = builder.publish();
    mutator = new FileMutator(fileSystem);
  }

  /**
   * Input: edits and truncations of valid files, with or without recomputed checksums. Only an
   * {@code IOException} is thrown, and no file stays open. With the original checksums, no wrong
   * content is returned.
   */
  @MethodSource("io.pomelo.fuzz.FileMutator#listInputs")
  @FuzzTest
  void readQueues(byte[] input) throws IOException {
    mutator.checkReader(
        input,
        QueueFileFuzzTest::readPositions,
        positions ->
            assertThat(positions).isEqualTo(LongStream.range(0, ENTRY_COUNT).boxed().toList()));
  }

  private static List<Long> readPositions(MemoryFileSystem fileSystem) throws IOException {
    ManualExecutors executors = new ManualExecutors();
    QueueIndexStore store = openStore(fileSystem, executors, checkpoint);
    if (!store.getRepairableStore().isRecovered()) {
      throw new CorruptionException(
          FileMutator.DIRECTORY, 0, "the store awaits the repair of its journal");
    }
    List<IndexEntries> batches = new ArrayList<>();
    List<IOException> failures = new ArrayList<>();
    QueueIndexStore.ReadCallback callback =
        new QueueIndexStore.ReadCallback() {
          @Override
          public void onEntries(IndexEntries entries) {
            batches.add(entries);
          }

          @Override
          public void onFailure(IOException failure) {
            failures.add(failure);
          }
        };
    for (int queueId = 0; queueId < QUEUE_COUNT; queueId++) {
      for (long offset = 0;
          offset < store.getEndOffset(queueId);
          offset = batches.getLast().getEndOffset()) {
        store.readEntries(queueId, offset, 50, callback);
        executors.runAll();
        if (!failures.isEmpty()) {
          throw failures.getFirst();
        }
      }
    }
    return batches.stream()
        .flatMap(entries -> IntStream.range(0, entries.getCount()).mapToObj(entries::getPosition))
        .toList();
  }

  private static QueueIndexStore openStore(
      MemoryFileSystem fileSystem, ManualExecutors executors, Checkpoint recovered)
      throws IOException {
    return QueueIndexStore.open(
        new QueueStoreContext(fileSystem, executors.getExecutors(), FileMutator.DIRECTORY),
        32 << 10,
        recovered,
        () -> FormatVersion.CURRENT);
  }
}
