package io.pomelo.storage.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.pomelo.protocol.FormatVersion;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.file.MemoryFileSystem.Operation;
import io.pomelo.storage.queue.QueueStoreEnvironment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ScheduleStoreTest {
  private static final long NOW_MS = 1_800_000_000_000L;
  private static final long MINUTE_MS = 60_000;
  private static final long FAR_MS = NOW_MS + 100L * BucketKind.COARSE.getMaxWidthMs();

  /** More events than the tails keep in memory at the budget of this test. */
  private static final int UNCACHED_COUNT = 5000;

  private final QueueStoreEnvironment environment = new QueueStoreEnvironment();
  private final PrefetchRecorder prefetches = new PrefetchRecorder(environment.executors.replica);
  private ScheduleStore store;
  private long nextPosition;
  private int formatVersion = FormatVersion.CURRENT;
  private int deletedQueueId = -1;

  @BeforeEach
  void openEmptyStore() throws IOException {
    openStore(Checkpoint.EMPTY);
  }

  @Test
  void timersFireByDueTimeAndThenInSchedulingOrder() {
    for (int delayMs : new int[] {1500, 20, 1500, 20, 999, 1000}) {
      scheduleTimers(NOW_MS + delayMs, 1);
    }

    assertThat(store.findEarliestDueMs(NOW_MS + 19)).isEmpty();
    assertThat(store.findEarliestDueMs(NOW_MS + 5000)).hasValue(NOW_MS + 20);
    assertThat(fireTimers(NOW_MS + 5000, 5)).containsExactly(1L, 3L, 4L, 5L, 0L);
    assertThat(fireTimers(NOW_MS + 5000, 5)).containsExactly(2L);
  }

  @ParameterizedTest
  @ValueSource(longs = {Long.MIN_VALUE, -1, 0, NOW_MS - MINUTE_MS, NOW_MS + 10})
  void overdueTimerFiresInTheNextCommand(long deliverAtMs) {
    scheduleTimers(NOW_MS + 500, 1);
    fireTimers(NOW_MS + 600, 10);

    scheduleTimers(deliverAtMs, 1);
    assertThat(fireTimers(NOW_MS + 600, 10)).containsExactly(1L);
  }

  @Test
  void schedulingCancellingAndRestartingReadNoBucket() throws IOException {
    List<Path> readFiles = environment.recordOperations(Operation.READ);
    scheduleTimers(NOW_MS + 30 * MINUTE_MS, UNCACHED_COUNT);
    for (long position = 1; position < UNCACHED_COUNT; position++) {
      assertThat(cancelTimer(NOW_MS + 30 * MINUTE_MS, position))
          .isCompletedWithValue(CancelOutcome.CANCELLED);
    }
    restart();
    advanceReads(NOW_MS);
    assertThat(readFiles).isSubsetOf(environment.listFiles(".journal"));

    assertThat(fireTimers(NOW_MS + 30 * MINUTE_MS, UNCACHED_COUNT)).containsExactly(0L);
  }

  @Test
  void firingChangesNothingWhileABucketLoads() {
    scheduleTimers(NOW_MS + 1000, UNCACHED_COUNT);
    scheduleTimers(NOW_MS, 1);
    List<Long> positions = new ArrayList<>();

    assertThat(
            store.tryFireTimers(
                NOW_MS + 1000, 2, (_, position, _, _, _, _) -> positions.add(position)))
        .isFalse();
    assertThat(positions).isEmpty();
    assertThat(fireTimers(NOW_MS + 1000, 2)).containsExactly((long) UNCACHED_COUNT, 0L);
  }

  @Test
  void outcomesDifferAtTheEndOfAFiredRangeWithinOneMillisecond() throws IOException {
    scheduleTimers(NOW_MS, UNCACHED_COUNT);
    fireTimers(NOW_MS, 100);
    restart();

    assertThat(cancelTimer(NOW_MS, 99)).isCompletedWithValue(CancelOutcome.ALREADY_FIRED);
    assertThat(cancelTimer(NOW_MS, 100)).isCompletedWithValue(CancelOutcome.CANCELLED);
    assertThat(cancelTimer(NOW_MS, UNCACHED_COUNT)).isCompletedWithValue(CancelOutcome.NOT_FOUND);
    assertThat(fireTimers(NOW_MS, UNCACHED_COUNT)).isEqualTo(listPositions(101, UNCACHED_COUNT));
    assertThat(cancelTimer(NOW_MS, 99)).isCompletedWithValue(CancelOutcome.ALREADY_FIRED);
    assertThat(cancelTimer(NOW_MS, 100)).isCompletedWithValue(CancelOutcome.CANCELLED);
  }

  @Test
  void outcomeIsNotFoundAfterAnHourEvenIfItsBucketIsCreatedAgain() {
    scheduleAndFire(NOW_MS, 1);
    scheduleAndFire(NOW_MS + 60 * MINUTE_MS, 1);
    assertThat(cancelTimer(NOW_MS, 0)).isCompletedWithValue(CancelOutcome.ALREADY_FIRED);

    scheduleAndFire(NOW_MS + 60 * MINUTE_MS + 1, 1);
    assertThat(cancelTimer(NOW_MS, 0)).isCompletedWithValue(CancelOutcome.NOT_FOUND);

    scheduleTimers(NOW_MS, 1);
    assertThat(cancelTimer(NOW_MS, 0)).isCompletedWithValue(CancelOutcome.NOT_FOUND);
  }

  @Test
  void largeHistoryIsDeletedAfterAMinute() throws IOException {
    scheduleAndFire(NOW_MS, 2_000_001);
    scheduleAndFire(NOW_MS + MINUTE_MS, 1);
    assertThat(cancelTimer(NOW_MS, 0)).isCompletedWithValue(CancelOutcome.ALREADY_FIRED);

    scheduleAndFire(NOW_MS + MINUTE_MS + 1, 1);
    assertThat(cancelTimer(NOW_MS, 0)).isCompletedWithValue(CancelOutcome.NOT_FOUND);
    restart();
    restart();
    assertThat(environment.fileSystem.getUsedBytes()).isLessThan(1 << 20);
  }

  @Test
  void eventsThatArriveDuringASplitKeepTheirOrder() throws IOException {
    scheduleTimers(FAR_MS, UNCACHED_COUNT);
    splitOnce();
    scheduleTimers(FAR_MS, 1);
    assertThat(cancelTimer(FAR_MS, 0)).isCompletedWithValue(CancelOutcome.CANCELLED);
    restart();
    assertThat(fireTimers(FAR_MS, 10)).isEmpty();

    splitOnce();
    assertThat(store.getPendingCount()).isEqualTo(UNCACHED_COUNT + 1);
    assertThat(fireTimers(FAR_MS, UNCACHED_COUNT + 1))
        .isEqualTo(listPositions(1, UNCACHED_COUNT + 1));
  }

  @Test
  void outcomeScanRestartsIfItsBucketIsSplitMeanwhile() {
    scheduleAndFire(2 * FAR_MS, 1);
    scheduleTimers(FAR_MS, UNCACHED_COUNT);
    splitOnce();
    environment.executors.coldRead.setPaused(true);
    CompletableFuture<CancelOutcome> outcome = cancelTimer(FAR_MS, 1);
    splitOnce();
    assertThat(outcome).isNotDone();

    environment.executors.coldRead.setPaused(false);
    advanceReads(NOW_MS);
    advanceReads(NOW_MS);
    assertThat(outcome).isCompletedWithValue(CancelOutcome.CANCELLED);
  }

  @Test
  void bodiesOfUncancelledTimersArePrefetchedOnceInLogOrder() {
    for (int i = 0; i < UNCACHED_COUNT; i++) {
      scheduleTimers(NOW_MS + MINUTE_MS + 999 - i % 1000, 1);
    }
    store.cancelTimer(NOW_MS + MINUTE_MS + 999, 0);
    advanceReads(NOW_MS + MINUTE_MS - 5600);
    assertThat(prefetches.positions).isEmpty();

    advanceReads(NOW_MS + MINUTE_MS - 3000);
    advanceReads(NOW_MS + MINUTE_MS);
    assertThat(prefetches.positions).isEqualTo(listPositions(1, UNCACHED_COUNT));
  }

  @Test
  void largeBucketsArePrefetchedEarlierAndGraduallyEvenIfOnlyOneFitsInMemory() {
    scheduleTimers(NOW_MS + 29_000, 150_000);
    scheduleTimers(NOW_MS + 30_000, 150_000);

    advanceReads(NOW_MS);
    advanceReads(NOW_MS + 10_000);
    assertThat(prefetches.positions).hasSizeBetween(100_000, 200_000);

    advanceReads(NOW_MS + 25_000);
    assertThat(prefetches.positions).hasSize(300_000);
  }

  @Test
  void lowestPendingPositionRisesAsBucketsDrain() {
    scheduleTimers(NOW_MS, 2);
    scheduleTimers(FAR_MS, 1);
    scheduleTimers(NOW_MS + 1000, 1);
    assertThat(store.getLowestPendingPosition()).isZero();

    fireTimers(NOW_MS, 10);
    assertThat(store.getLowestPendingPosition()).isEqualTo(2);
  }

  @Test
  void timersAreCountedBySecondInFineAndCoarseBuckets() throws IOException {
    scheduleTimers(NOW_MS + 999, 3);
    scheduleTimers(FAR_MS + 1000, 100_007);
    restart();

    assertThat(store.countTimersInSecond(NOW_MS)).isEqualTo(3);
    assertThat(store.countTimersInSecond(NOW_MS + 1000)).isZero();
    assertThat(store.countTimersInSecond(FAR_MS)).isZero();
    assertThat(store.countTimersInSecond(FAR_MS + 1999)).isEqualTo(7);
  }

  @Test
  void damagedBucketWaitsForRepairInsteadOfFiring() throws IOException {
    scheduleTimers(NOW_MS, UNCACHED_COUNT);
    Path file = environment.listFiles(".queue").getFirst();
    environment.fileSystem.flipBit(file, 100);

    for (int attempt = 0; attempt < 3; attempt++) {
      assertThat(store.tryFireTimers(NOW_MS, 1, (_, _, _, _, _, _) -> fail("a timer fired")))
          .isFalse();
      environment.runUntilIdle(store::poll);
    }

    assertThat(store.getRepairableStore().getDamageQueue().findDueItem(0).getDamage().getCause())
        .hasMessageContaining(file.toString());
    assertThat(store.getPendingCount()).isEqualTo(UNCACHED_COUNT);
  }

  @Test
  void queueDeletedDuringAPurgeLeavesNoTimers() {
    scheduleTimers(FAR_MS, 2 * EventStep.MAX_EVENTS);
    for (long position = EventStep.MAX_EVENTS; position < nextPosition; position++) {
      store.cancelTimer(FAR_MS, position);
    }
    TimerCensus census = store.startCensus();

    for (long monotonicMs = 0; monotonicMs < 5 * MINUTE_MS; monotonicMs += 100) {
      environment.runUntilIdle(store::poll);
      census.advanceCensus(monotonicMs, NOW_MS, /* mayPurge= */ true);
      PurgeStep step = census.takePurgeStep();
      if (step != null) {
        applyWhenReady(() -> store.tryPurgeEvents(step));
        if (deletedQueueId != 0) {
          deletedQueueId = 0;
          census.countAllBuckets();
        }
      }
    }

    assertThat(store.countLiveTimers()).isZero();
    assertThat(store.getPendingCount()).isZero();
  }

  private static List<Long> listPositions(long start, long end) {
    return LongStream.range(start, end).boxed().toList();
  }

  private void scheduleTimers(long deliverAtMs, int count) {
    for (int i = 0; i < count; i++) {
      store.scheduleTimer(deliverAtMs, NOW_MS, 0, nextPosition++, 1, 1, 0, 0);
      if (!store.hasCapacity() || i == count - 1) {
        environment.runUntilIdle(store::poll);
      }
    }
  }

  private void scheduleAndFire(long deliverAtMs, int count) {
    scheduleTimers(deliverAtMs, count);
    splitOnce();
    while (store.getPendingCount() > 0) {
      assertThat(fireTimers(deliverAtMs, ScheduleStore.MAX_FIRE_COUNT)).isNotEmpty();
    }
  }

  private List<Long> fireTimers(long throughMs, int maxCount) {
    List<Long> positions = new ArrayList<>();
    applyWhenReady(
        () ->
            store.tryFireTimers(
                throughMs, maxCount, (_, position, _, _, _, _) -> positions.add(position)));
    return positions;
  }

  private void splitOnce() {
    applyWhenReady(() -> store.trySplitBucket(store.getFirstCoarseStartMs()));
  }

  private void applyWhenReady(BooleanSupplier command) {
    if (!command.getAsBoolean()) {
      environment.runUntilIdle(store::poll);
      assertThat(command.getAsBoolean()).isTrue();
    }
    environment.runUntilIdle(store::poll);
  }

  private CompletableFuture<CancelOutcome> cancelTimer(long deliverAtMs, long position) {
    CompletableFuture<CancelOutcome> outcome = new CompletableFuture<>();
    store.cancelTimer(deliverAtMs, position);
    store.resolveOutcome(deliverAtMs, position, outcome::complete);
    advanceReads(NOW_MS);
    return outcome;
  }

  /** Advances twice: once to start reads, and once to use their results. */
  private void advanceReads(long wallTimeMs) {
    for (int i = 0; i < 100; i++) {
      store.advanceReads(wallTimeMs);
      environment.runUntilIdle(store::poll);
    }
  }

  private void restart() throws IOException {
    Checkpoint checkpoint = environment.publishCheckpoint(store::captureCheckpoint, store::poll);
    environment.simulatePowerLoss();
    openStore(checkpoint);
    environment.runUntilIdle(store::poll);
  }

  private void openStore(Checkpoint checkpoint) throws IOException {
    store =
        ScheduleStore.open(
            environment.getContext(),
            new ScheduleContext(
                () -> formatVersion, (queueId, _, _, _) -> queueId != deletedQueueId),
            1 << 20,
            LoadedBucket.MIN_BYTES,
            checkpoint,
            prefetches.createBodyStore(environment.getContext()));
  }
}
