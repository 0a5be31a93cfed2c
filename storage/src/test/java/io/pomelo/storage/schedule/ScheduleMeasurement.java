package io.pomelo.storage.schedule;

import static io.pomelo.storage.queue.MeasurementEnvironment.getMillisSince;
import static io.pomelo.storage.queue.MeasurementEnvironment.measureHeapMib;

import io.pomelo.protocol.FormatVersion;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.index.QueueIndexStore;
import io.pomelo.storage.queue.MeasurementEnvironment;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Measures the schedule queues alone on a real disk, for journal/timers.md. Timers are due over 30
 * minutes, and one in 20 in the first second. Arguments: directory, timer count, budget in MiB,
 * delay in minutes.
 */
final class ScheduleMeasurement {
  private static final long BURST_START_MS = 1_800_000_000_000L;
  private static final int SPREAD_MS = 30 * 60 * 1000;
  private static final int QUEUE_COUNT = 30_000;
  private static final int RECORD_BYTES = 176;
  private static final int FIRE_COUNT = 10_000;

  private final MeasurementEnvironment environment;
  private final long budgetBytes;
  private final PrefetchRecorder prefetches;
  private ScheduleStore store;

  private ScheduleMeasurement(MeasurementEnvironment environment, long budgetBytes)
      throws IOException {
    this.environment = environment;
    this.budgetBytes = budgetBytes;
    // There is no log here, so prefetching stops at its first request, which never completes.
    prefetches = new PrefetchRecorder(_ -> {});
    store =
        ScheduleStore.open(
            environment.getContext(),
            new ScheduleContext(() -> FormatVersion.CURRENT, (_, _, _, _) -> true),
            budgetBytes,
            Long.MAX_VALUE,
            Checkpoint.EMPTY,
            prefetches.createBodyStore(environment.getContext()));
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    try (MeasurementEnvironment environment = new MeasurementEnvironment(Path.of(arguments[0]))) {
      ScheduleMeasurement measurement =
          new ScheduleMeasurement(environment, Long.parseLong(arguments[2]) << 20);
      measurement.scheduleTimers(
          Long.parseLong(arguments[1]), Duration.ofMinutes(Long.parseLong(arguments[3])));
      measurement.restart();
      measurement.splitBuckets();
      measurement.loadBurst();
      measurement.fireBurst();
    }
  }

  private void scheduleTimers(long timerCount, Duration delay) throws InterruptedException {
    RandomGenerator random = new SplittableRandom(1);
    long startNanos = System.nanoTime();
    for (long i = 0; i < timerCount; i++) {
      if (i % 1000 == 0) {
        awaitCapacity();
      }
      long dueMs =
          BURST_START_MS + (i % 20 == 0 ? random.nextInt(1000) : random.nextInt(1000, SPREAD_MS));
      store.scheduleTimer(
          dueMs,
          BURST_START_MS - delay.toMillis(),
          random.nextInt(QUEUE_COUNT),
          i * RECORD_BYTES,
          RECORD_BYTES,
          1,
          0,
          0);
    }
    double elapsedMs = getMillisSince(startNanos);
    System.out.printf(
        "scheduled %.0f timers/s; heap %d MiB, disk %d MiB%n",
        timerCount * 1e3 / elapsedMs, measureHeapMib(), store.getDiskBytes() >> 20);
    environment.printStatistics(elapsedMs);
  }

  private void restart() throws IOException, InterruptedException {
    Checkpoint checkpoint = environment.publishFinalCheckpoint(store::captureCheckpoint);
    store.close();
    long startNanos = System.nanoTime();
    store =
        ScheduleStore.open(
            environment.getContext(),
            new ScheduleContext(() -> FormatVersion.CURRENT, (_, _, _, _) -> true),
            budgetBytes,
            Long.MAX_VALUE,
            checkpoint,
            prefetches.createBodyStore(environment.getContext()));
    System.out.printf(
        "recovered %d timers in %.0f ms%n", store.getPendingCount(), getMillisSince(startNanos));
  }

  private void splitBuckets() throws InterruptedException {
    long startNanos = System.nanoTime();
    while (store.getFirstCoarseStartMs() != Long.MAX_VALUE) {
      awaitCapacity();
      environment.runReplicaTasks(store.trySplitBucket(store.getFirstCoarseStartMs()) ? 0 : 1);
    }
    System.out.printf("split in %.0f ms%n", getMillisSince(startNanos));
  }

  private void loadBurst() throws InterruptedException {
    long startNanos = System.nanoTime();
    while (store.findEarliestDueMs(BURST_START_MS + 999).isEmpty()) {
      environment.runReplicaTasks(1);
    }
    System.out.printf(
        "loaded the burst in %.0f ms; heap %d MiB%n", getMillisSince(startNanos), measureHeapMib());
  }

  private void fireBurst() throws IOException, InterruptedException {
    QueueIndexStore index =
        QueueIndexStore.open(
            environment.getContext(), 512 << 20, Checkpoint.EMPTY, () -> FormatVersion.CURRENT);
    long pendingCount = store.getPendingCount();
    List<Double> commandMillis = new ArrayList<>();
    while (store.findEarliestDueMs(BURST_START_MS + 999).isPresent()) {
      long startNanos = System.nanoTime();
      store.tryFireTimers(
          BURST_START_MS + 999,
          FIRE_COUNT,
          (queueId, position, size, checksum, tagHash, keyHash) ->
              index.append(queueId, position, size, checksum, tagHash, keyHash, 0));
      commandMillis.add(getMillisSince(startNanos));
      index.poll();
      awaitCapacity();
    }
    Collections.sort(commandMillis);
    System.out.printf(
        "fired %d timers in %.0f ms; per command of %d: p50 %.1f max %.1f ms%n",
        pendingCount - store.getPendingCount(),
        commandMillis.stream().mapToDouble(Double::doubleValue).sum(),
        FIRE_COUNT,
        commandMillis.get(commandMillis.size() / 2),
        commandMillis.getLast());
  }

  private void awaitCapacity() throws InterruptedException {
    do {
      environment.runReplicaTasks(store.hasCapacity() ? 0 : 1);
      store.poll();
      environment.advanceCheckpoint(store::captureCheckpoint);
    } while (!store.hasCapacity());
  }
}
