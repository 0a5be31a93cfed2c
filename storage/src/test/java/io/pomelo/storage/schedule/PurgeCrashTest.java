package io.pomelo.storage.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.FormatVersion;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import io.pomelo.storage.compaction.ReferenceScan;
import io.pomelo.storage.compaction.ScanStatus;
import io.pomelo.storage.queue.CrashSimulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Interleaves purges and sweeps with sends, cancellations, splits, reference scans and crashes. */
final class PurgeCrashTest {
  private static final long FIRST_DUE_MS = Duration.ofDays(30).toMillis();
  private static final int DELETED_QUEUE_ID = 1;

  @Test
  void exactlyTheLiveTimersSurvive() throws IOException {
    long purgedCount = 0;
    // A few seeds account for most purges, so the mean of a small sample varies widely.
    long seedCount = Long.getLong("pomelo.seedCount", 120);
    for (long seed = 0; seed < seedCount; seed++) {
      PurgeSimulation simulation = new PurgeSimulation(seed);
      simulation.run();
      purgedCount += simulation.purgedCount;
    }
    assertThat(purgedCount).isGreaterThan(500 * seedCount);
  }

  private record Timer(long dueMs, long position) {}

  private static final class PurgeSimulation extends CrashSimulation {
    private final List<BooleanSupplier> log = new ArrayList<>();
    private final List<Long> pendingCounts = new ArrayList<>();
    private final List<Timer> liveTimers = new ArrayList<>();
    private final long spreadMs = 1L << random.nextInt(10, 30);
    private long nextPosition;
    private long monotonicMs;
    private long purgedCount;
    private ScheduleStore store;
    private TimerCensus census;
    private OrphanSweep sweep;
    private ClearCommand unproposedClear;

    // A scan that started when the whole log was applied.
    private ReferenceScan scan;
    private long scanEndPosition;
    private final Set<Long> scannedPositions = new HashSet<>();
    private int appliedCount;

    PurgeSimulation(long seed) {
      super(seed);
    }

    @Override
    protected void openStore(Checkpoint checkpoint, int commandCount, long memoryBudgetBytes)
        throws IOException {
      store =
          ScheduleStore.open(
              environment.getContext(),
              new ScheduleContext(
                  () -> FormatVersion.V2, (queueId, _, _, _) -> queueId != DELETED_QUEUE_ID),
              8 * memoryBudgetBytes,
              LoadedBucket.MIN_BYTES,
              checkpoint,
              new PrefetchRecorder(environment.executors.replica)
                  .createBodyStore(environment.getContext()));
      census = store.startCensus();
      sweep = store.startSweep(_ -> false);
      scan = null;
      appliedCount = commandCount;
    }

    @Override
    protected boolean applyCommand(int commandIndex) {
      if (commandIndex == log.size()) {
        log.add(generateCommand());
      }
      if (!store.hasCapacity() || !log.get(commandIndex).getAsBoolean()) {
        return false;
      }
      if (commandIndex == pendingCounts.size()) {
        pendingCounts.add(store.getPendingCount());
      }
      assertThat(store.getPendingCount()).isEqualTo(pendingCounts.get(commandIndex));
      appliedCount++;
      return true;
    }

    @Override
    protected void pollStore() {
      store.poll();
      monotonicMs += 1000;
      census.advanceCensus(monotonicMs, 0, /* mayPurge= */ true);
      if (unproposedClear == null) {
        sweep.schedulePass(monotonicMs);
        unproposedClear = sweep.advanceSweep(monotonicMs, 0);
      }
    }

    @Override
    protected void captureCheckpoint(CheckpointBuilder builder) {
      store.captureCheckpoint(builder);
    }

    @Override
    protected void startQuery() {
      if (scan == null && appliedCount == log.size()) {
        scan = store.scanReferences(0, Long.MAX_VALUE);
        scanEndPosition = nextPosition;
        scannedPositions.clear();
      }
      try {
        if (scan != null
            && scan.advanceScan((position, _, _) -> scannedPositions.add(position))
                == ScanStatus.COMPLETE) {
          scan = null;
          assertThat(liveTimers)
              .noneMatch(
                  timer ->
                      timer.position() < scanEndPosition
                          && !scannedPositions.contains(timer.position()));
        }
      } catch (IOException e) {
        throw new AssertionError("events are unreadable on an intact disk", e);
      }
    }

    @Override
    protected void verifyFinalState() {
      while (appliedCount < log.size()) {
        applyCommand(appliedCount);
        environment.runUntilIdle(store::poll);
      }
      purgedCount = nextPosition - store.getPendingCount();
      List<Long> firedPositions = new ArrayList<>();
      while (store.getPendingCount() > 0) {
        store.trySplitBucket(store.getFirstCoarseStartMs());
        store.tryFireTimers(
            Long.MAX_VALUE / 2,
            5000,
            (queueId, position, _, _, _, _) -> {
              if (queueId != DELETED_QUEUE_ID) {
                firedPositions.add(position);
              }
            });
        environment.runUntilIdle(store::poll);
      }
      liveTimers.sort(Comparator.comparingLong(Timer::dueMs).thenComparingLong(Timer::position));
      assertThat(firedPositions).isEqualTo(liveTimers.stream().map(Timer::position).toList());
    }

    private BooleanSupplier generateCommand() {
      PurgeStep step = random.nextBoolean() ? census.takePurgeStep() : null;
      if (step != null) {
        return () -> store.tryPurgeEvents(step);
      }
      // The delay lets live timers enter a bucket between its scan and the command.
      if (unproposedClear != null && random.nextInt(8) == 0) {
        ClearCommand clear = unproposedClear;
        unproposedClear = null;
        return () -> {
          store.clearBuckets(clear, 0);
          return true;
        };
      }
      if (random.nextInt(10) == 0) {
        return generateOrphanedSend();
      }
      if (random.nextInt(200) == 0) {
        long startMs = store.getFirstCoarseStartMs();
        return () -> store.trySplitBucket(startMs);
      }
      int count = random.nextInt(100) == 0 ? 5000 : 1 + random.nextInt(8);
      return random.nextBoolean() ? generateSend(count) : generateCancellation(count);
    }

    private BooleanSupplier generateOrphanedSend() {
      Timer timer = new Timer(FIRST_DUE_MS + random.nextLong(2 * spreadMs), nextPosition++);
      return () -> {
        store.scheduleTimer(timer.dueMs(), 0, DELETED_QUEUE_ID, timer.position(), 1, 1, 0, 0);
        return true;
      };
    }

    private BooleanSupplier generateSend(int count) {
      List<Timer> timers =
          IntStream.range(0, count)
              .mapToObj(_ -> new Timer(FIRST_DUE_MS + random.nextLong(spreadMs), nextPosition++))
              .toList();
      liveTimers.addAll(timers);
      return () -> {
        timers.forEach(
            timer -> store.scheduleTimer(timer.dueMs(), 0, 0, timer.position(), 1, 1, 0, 0));
        return true;
      };
    }

    private BooleanSupplier generateCancellation(int maxCount) {
      List<Timer> timers =
          IntStream.range(0, Math.min(maxCount, liveTimers.size() * 3 / 4))
              .mapToObj(_ -> liveTimers.remove(random.nextInt(liveTimers.size())))
              .toList();
      return () -> {
        timers.forEach(timer -> store.cancelTimer(timer.dueMs(), timer.position()));
        return true;
      };
    }
  }
}
