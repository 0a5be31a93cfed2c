package io.pomelo.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.FormatVersion;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import io.pomelo.storage.log.ReferenceChecksum;
import io.pomelo.storage.queue.CrashSimulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares every index with a model, with crashes before random file operations. Most runs change
 * from format version 3 to 4.
 */
final class QueueIndexCrashTest {
  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("pomelo.seedCount", 100));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void everyIndexEqualsTheAppliedLogAfterAnyCrash(long seed) throws IOException {
    new IndexSimulation(seed).run();
  }

  private record Entry(
      long position, int size, int checksum, int tagHash, long keyHash, long visiblePosition) {
    Entry toStored(int formatVersion) {
      return formatVersion >= FormatVersion.V4
          ? this
          : new Entry(
              position,
              size,
              ReferenceChecksum.NONE,
              tagHash,
              keyHash & 0xFFFF_FFFFL,
              visiblePosition);
    }
  }

  private static final class ModelQueue {
    final List<Entry> entries = new ArrayList<>();
    long expiredPosition;
    int deletedCount;

    boolean isReclaimable(int offset) {
      return offset < deletedCount || entries.get(offset).visiblePosition() < expiredPosition;
    }
  }

  private static final class IndexSimulation extends CrashSimulation {
    private final long commandSeed = random.nextLong();
    private final int queueCount = 1 + random.nextInt(1 << random.nextInt(8));
    private final int retainedCommandCount = 4 << random.nextInt(10);
    private final int firstVersion4Command =
        Math.floorMod(commandSeed, 1 << Math.floorMod(commandSeed >> 32, 11));
    private int formatVersion;
    private List<ModelQueue> model;
    private QueueIndexStore store;

    IndexSimulation(long seed) {
      super(seed);
    }

    @Override
    protected void openStore(Checkpoint checkpoint, int commandCount, long memoryBudgetBytes)
        throws IOException {
      formatVersion = FormatVersion.V3;
      model = IntStream.range(0, queueCount).mapToObj(_ -> new ModelQueue()).toList();
      for (int i = 0; i < commandCount; i++) {
        executeCommand(i, /* updatesStore= */ false);
      }
      store =
          QueueIndexStore.open(
              environment.getContext(), memoryBudgetBytes, checkpoint, () -> formatVersion);
      for (int queueId = 0; queueId < queueCount; queueId++) {
        assertThat(store.getEndOffset(queueId)).isEqualTo(model.get(queueId).entries.size());
      }
    }

    @Override
    protected boolean applyCommand(int commandIndex) {
      if (!store.hasCapacity()) {
        return false;
      }
      executeCommand(commandIndex, /* updatesStore= */ true);
      return true;
    }

    @Override
    protected void pollStore() {
      store.poll();
    }

    @Override
    protected void captureCheckpoint(CheckpointBuilder builder) {
      store.captureCheckpoint(builder);
    }

    @Override
    protected void startQuery() {
      int queueId = chooseQueue(random);
      long offset = random.nextLong(store.getEndOffset(queueId) + 1);
      int maxCount = 1 + random.nextInt(400);
      IndexEntries entries = new IndexEntries(maxCount);
      if (store.readCached(queueId, offset, maxCount, entries)) {
        assertThat(entries.getEndOffset())
            .isEqualTo(Math.min(offset + maxCount, store.getEndOffset(queueId)));
        verifyEntries(queueId, offset, entries);
      } else {
        startRead(queueId, offset, maxCount, _ -> {});
      }
    }

    @Override
    protected void verifyFinalState() {
      for (int queueId = 0; queueId < queueCount; queueId++) {
        AtomicLong offset = new AtomicLong();
        while (offset.get() < model.get(queueId).entries.size()) {
          startRead(queueId, offset.get(), 1000, offset::set);
          environment.runUntilIdle(store::poll);
        }
      }
      assertThat(store.hasCapacity()).isTrue();
    }

    private void startRead(int queueId, long offset, int maxCount, LongConsumer endOffsetConsumer) {
      store.readEntries(
          queueId,
          offset,
          maxCount,
          new QueueIndexStore.ReadCallback() {
            @Override
            public void onEntries(IndexEntries entries) {
              verifyEntries(queueId, offset, entries);
              endOffsetConsumer.accept(entries.getEndOffset());
            }

            @Override
            public void onFailure(IOException failure) {
              throw new UncheckedIOException(failure);
            }
          });
    }

    private void verifyEntries(int queueId, long requestedOffset, IndexEntries entries) {
      ModelQueue queue = model.get(queueId);
      int firstOffset = (int) entries.getFirstOffset();
      if (firstOffset != requestedOffset) {
        assertThat(entries.getFirstOffset()).isGreaterThan(requestedOffset);
        assertThat(queue.isReclaimable(firstOffset - 1))
            .as("skipped entries are reclaimable")
            .isTrue();
      }
      if (entries.getCount() == 0) {
        assertThat(firstOffset).isEqualTo(queue.entries.size());
      }
      List<Entry> actual =
          IntStream.range(0, entries.getCount())
              .mapToObj(
                  i ->
                      new Entry(
                          entries.getPosition(i),
                          entries.getSize(i),
                          entries.getChecksum(i),
                          entries.getTagHash(i),
                          entries.getStoredKeyHash(i),
                          entries.getVisiblePosition(i)))
              .toList();
      assertThat(actual).isEqualTo(queue.entries.subList(firstOffset, firstOffset + actual.size()));
    }

    /** Executes the command that the seed and {@code commandIndex}, its log position, determine. */
    private void executeCommand(int commandIndex, boolean updatesStore) {
      formatVersion = commandIndex < firstVersion4Command ? FormatVersion.V3 : FormatVersion.V4;
      RandomGenerator commandRandom = new SplittableRandom(commandSeed + commandIndex);
      for (int i = commandRandom.nextInt(1 << commandRandom.nextInt(9)); i >= 0; i--) {
        int queueId = chooseQueue(commandRandom);
        ModelQueue queue = model.get(queueId);
        int choice = commandRandom.nextInt(2000);
        Runnable storeUpdate;
        if (choice == 0) {
          queue.deletedCount = queue.entries.size();
          storeUpdate = () -> store.deleteQueue(queueId);
        } else if (choice < 40) {
          queue.expiredPosition = (long) commandIndex - retainedCommandCount;
          storeUpdate = () -> store.discardBefore(queueId, queue.expiredPosition);
        } else {
          Entry entry =
              new Entry(
                  commandRandom.nextLong(),
                  commandRandom.nextInt(),
                  commandRandom.nextInt(),
                  commandRandom.nextInt(),
                  commandRandom.nextLong(),
                  commandIndex);
          long expectedOffset = queue.entries.size();
          queue.entries.add(entry.toStored(formatVersion));
          storeUpdate =
              () ->
                  assertThat(
                          store.append(
                              queueId,
                              entry.position(),
                              entry.size(),
                              entry.checksum(),
                              entry.tagHash(),
                              entry.keyHash(),
                              commandIndex))
                      .isEqualTo(expectedOffset);
        }
        if (updatesStore) {
          storeUpdate.run();
        }
      }
    }

    private int chooseQueue(RandomGenerator source) {
      return (int) (queueCount * Math.pow(source.nextDouble(), 3));
    }
  }
}
