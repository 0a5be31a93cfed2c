package io.pomelo.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.ManualExecutors;
import io.pomelo.storage.file.CrashInjector;
import io.pomelo.storage.file.FileHandle;
import io.pomelo.storage.file.MemoryFileSystem;
import io.pomelo.storage.file.OpenMode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class VoteStoreTest {
  private static final Path DIRECTORY = Path.of("/data/replica");

  private final MemoryFileSystem fileSystem = new MemoryFileSystem();
  private final ManualExecutors executors = new ManualExecutors();
  private long durableTerm;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void neverForgetsADurableVoteThroughRepeatedCrashes(long seed) throws IOException {
    RandomGenerator random = new SplittableRandom(seed);
    for (int crash = 0; crash < 2_000; crash++) {
      // The first crashes interrupt the creation of the files.
      new CrashInjector(random.nextInt(Math.min(1 + crash / 4, 40)))
          .runUntilCrash(
              fileSystem,
              () -> {
                VoteStore store = openStore();
                assertThat(store.getState().term()).isGreaterThanOrEqualTo(durableTerm);
                durableTerm = store.getState().term();
                assertThat(store.getState().attachment())
                    .isEqualTo(createState(durableTerm).attachment());
                saveVotes(store, 3);
              });
      executors.discardAll();
      if (random.nextBoolean()) {
        fileSystem.simulatePowerLoss(random);
      } else {
        fileSystem.simulateProcessKill();
      }
    }
    assertThat(durableTerm).isGreaterThan(1_000);
  }

  @ParameterizedTest
  @CsvSource({"vote.0, vote.1", "vote.1, vote.0"})
  void repairsADamagedCopy(String firstDamagedFile, String secondDamagedFile) throws IOException {
    saveVotes(openStore(), 5);

    for (String name : List.of(firstDamagedFile, secondDamagedFile)) {
      fileSystem.flipBit(DIRECTORY.resolve(name), 20);
      assertThat(openStore().getState()).usingRecursiveComparison().isEqualTo(createState(5));
    }
  }

  @ParameterizedTest(name = "{0} loses the write of term {1} and candidate {2}")
  @CsvSource({"vote.0, 6, -1", "vote.0, 5, 2", "vote.1, 6, -1", "vote.1, 5, 2"})
  void lostWriteOfOneCopyForgetsNoVote(String name, long term, int votedFor) throws IOException {
    VoteStore store = openStore();
    store.saveBlocking(new VoteState(5, -1, new byte[0]));
    try (FileHandle file = fileSystem.open(DIRECTORY.resolve(name), OpenMode.WRITE)) {
      ByteBuffer oldContent = ByteBuffer.allocate((int) file.getSize());
      file.readFully(oldContent, 0);
      store.saveBlocking(new VoteState(term, votedFor, new byte[0]));
      file.writeFully(oldContent.flip(), 0);
    }

    VoteState recovered = openStore().getState();

    assertThat(recovered.term()).isEqualTo(term);
    assertThat(recovered.votedFor()).isEqualTo(votedFor);
    fileSystem.simulatePowerLoss();
    fileSystem.flipBit(DIRECTORY.resolve(name.equals("vote.0") ? "vote.1" : "vote.0"), 20);
    assertThat(openStore().getState()).usingRecursiveComparison().isEqualTo(recovered);
  }

  @Test
  void voteThatWasRecoveredAfterAFailedSyncSurvivesPowerLoss() throws IOException {
    VoteStore store = openStore();
    saveVotes(store, 1);
    fileSystem.setFaultInjector(
        (operation, _) -> {
          if (operation == MemoryFileSystem.Operation.SYNC) {
            throw new IOException("Input/output error");
          }
        });
    assertThatThrownBy(() -> saveVotes(store, 1)).isInstanceOf(UncheckedIOException.class);
    fileSystem.setFaultInjector(MemoryFileSystem.FaultInjector.NONE);
    fileSystem.simulateProcessKill();
    long recoveredTerm = openStore().getState().term();

    fileSystem.simulatePowerLoss();

    assertThat(openStore().getState().term()).isEqualTo(recoveredTerm);
  }

  @Test
  void refusesToOpenWithBothCopiesDamaged() throws IOException {
    saveVotes(openStore(), 1);
    fileSystem.flipBit(DIRECTORY.resolve("vote.0"), 20);
    fileSystem.flipBit(DIRECTORY.resolve("vote.1"), 20);

    assertThatThrownBy(this::openStore)
        .isInstanceOf(CorruptionException.class)
        .hasMessageContainingAll("vote.0", "vote.1");
  }

  @Test
  void savesOnAFullDisk() throws IOException {
    VoteStore store = openStore();
    fileSystem.setCapacityBytes(fileSystem.getUsedBytes());

    saveVotes(store, 5);

    assertThat(durableTerm).isEqualTo(5);
  }

  @Test
  void waitingSavesShareOneWrite() throws IOException {
    VoteStore store = openStore();
    AtomicInteger syncCount = new AtomicInteger();
    fileSystem.setFaultInjector(
        (operation, _) ->
            syncCount.addAndGet(operation == MemoryFileSystem.Operation.SYNC ? 1 : 0));

    saveVotes(store, 10);

    assertThat(syncCount).as("sync count").hasValue(2);
    assertThat(durableTerm).isEqualTo(10);
  }

  @Test
  void stalledDiskAccumulatesNoSaves() throws IOException {
    VoteStore store = openStore();
    executors.markerWriter.setPaused(true);

    saveVotes(store, 1000);

    assertThat(executors.markerWriter.getTaskCount()).as("queued writes").isEqualTo(1);
    executors.markerWriter.setPaused(false);
    executors.runAll();
    assertThat(durableTerm).isEqualTo(1000);
  }

  @Test
  void saveDuringAWriteIsWrittenNext() throws IOException {
    VoteStore store = openStore();
    fileSystem.setFaultInjector(
        (_, _) -> {
          if (store.getState().term() == 1) {
            store.save(createState(2), () -> durableTerm = 2);
          }
        });

    saveVotes(store, 1);

    assertThat(durableTerm).isEqualTo(2);
    fileSystem.simulatePowerLoss();
    assertThat(openStore().getState().term()).isEqualTo(2);
  }

  private VoteStore openStore() throws IOException {
    return VoteStore.open(DIRECTORY, fileSystem, executors.getExecutors());
  }

  private void saveVotes(VoteStore store, int count) {
    for (int i = 0; i < count; i++) {
      long term = store.getState().term() + 1;
      store.save(createState(term), () -> durableTerm = term);
    }
    executors.runAll();
  }

  /** The attachment spans several sectors, so that a write can tear. */
  private static VoteState createState(long term) {
    byte[] attachment = new byte[term == 0 ? 0 : 2_000];
    new SplittableRandom(term).nextBytes(attachment);
    return new VoteState(term, (int) (term % 3), attachment);
  }
}
