package io.pomelo.storage.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.FormatVersion;
import io.pomelo.storage.ManualExecutors;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.file.MemoryFileSystem;
import io.pomelo.storage.queue.QueueKind;
import io.pomelo.storage.queue.QueueStore;
import io.pomelo.storage.queue.QueueStoreContext;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadedBucketTest {
  private static final long DUE_MS = 5000;

  private final QueueStore queues;
  private final BucketTable table;

  LoadedBucketTest() throws IOException {
    QueueStoreContext context =
        new QueueStoreContext(
            new MemoryFileSystem(), new ManualExecutors().getExecutors(), Path.of("/state"));
    queues =
        QueueStore.open(
            context, QueueKind.SCHEDULE, 64 << 20, Checkpoint.EMPTY, () -> FormatVersion.CURRENT);
    table =
        new BucketTable(
            queues, new ScheduleContext(() -> FormatVersion.CURRENT, (_, _, _, _) -> true));
  }

  @Test
  void cancellationsThatNameNoTimerAreDroppedAndOthersKept() {
    for (long position = 0; position < 100; position++) {
      table.appendSchedule(DUE_MS + position % 3, 0, 0, position, 1, 1, 0, 0);
      if (position % 2 == 0) {
        table.appendCancel(DUE_MS + position % 3, position);
      }
    }
    LongStream.range(100, 100_000).forEach(position -> table.appendCancel(DUE_MS, position));

    BucketWindow bucket = new BucketWindow(queues, table.findBucket(DUE_MS), Long.MAX_VALUE);

    assertThat(bucket.tryCatchUp()).isTrue();
    assertThat(bucket.getCancelledCount()).isLessThan(1500);
    List<Long> firedPositions = new ArrayList<>();
    bucket.fireTimers(
        Long.MAX_VALUE, 100, (_, position, _, _, _, _) -> firedPositions.add(position));
    assertThat(firedPositions).hasSize(50).allMatch(position -> position % 2 == 1);
  }

  /** Timers and cancellations keep arriving while the bucket fires, and it is reloaded once. */
  @ParameterizedTest
  @CsvSource({"FINE, 1", "FINE, 1000", "OVERDUE, 1", "OVERDUE, 1000000"})
  @Timeout(120)
  void bucketLargerThanItsMemoryFiresInOrder(BucketKind kind, int spanMs) {
    long nowMs = kind == BucketKind.FINE ? 0 : 10_000_000;
    table.finishFire(nowMs);
    RandomGenerator random = new SplittableRandom(1);
    NavigableSet<Long> pendingKeys = new TreeSet<>();
    BitSet cancelledPositions = new BitSet();
    int timerCount = 0;
    LoadedBucket loaded = null;
    for (int round = 0; round == 0 || !pendingKeys.isEmpty(); round++) {
      for (int count = round == 0 ? 450_000 : 1000; count > 0; count--) {
        long dueMs = DUE_MS + random.nextInt(spanMs);
        table.appendSchedule(dueMs, nowMs, 0, timerCount, 1, 1, 0, 0);
        pendingKeys.add(dueMs << Integer.SIZE | timerCount++);
        // A cancellation needs the timer's bucket, but not its exact due time.
        int cancelledPosition = random.nextInt(timerCount);
        table.appendCancel(DUE_MS, cancelledPosition);
        cancelledPositions.set(cancelledPosition);
      }
      Bucket bucket = table.findBucket(DUE_MS);
      assertThat(bucket.getKind()).isEqualTo(kind);
      if (round == 0 || round == 8) {
        loaded = new LoadedBucket(queues, bucket, LoadedBucket.MIN_BYTES);
      }
      assertThat(loaded.tryCatchUp()).isTrue();
      assertThat(loaded.getWindow().estimateBytes()).isLessThanOrEqualTo(LoadedBucket.MIN_BYTES);

      List<Long> expectedPositions = new ArrayList<>();
      int expectedCount = Math.min(pendingKeys.size(), ScheduleStore.MAX_FIRE_COUNT);
      for (int count = expectedCount; count > 0; count--) {
        int position = pendingKeys.removeFirst().intValue();
        if (!cancelledPositions.get(position)) {
          expectedPositions.add((long) position);
        }
      }
      List<Long> firedPositions = new ArrayList<>();
      FiredRange range =
          loaded
              .getWindow()
              .fireTimers(
                  Long.MAX_VALUE,
                  ScheduleStore.MAX_FIRE_COUNT,
                  (_, position, _, _, _, _) -> firedPositions.add(position));
      table.appendFire(bucket, range, nowMs);
      assertThat(range.timerCount()).isEqualTo(expectedCount);
      assertThat(firedPositions).isEqualTo(expectedPositions);
    }
  }
}
