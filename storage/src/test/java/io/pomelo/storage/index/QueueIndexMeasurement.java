package io.pomelo.storage.index;

import static io.pomelo.storage.queue.MeasurementEnvironment.getMillisSince;

import io.pomelo.protocol.FormatVersion;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.queue.MeasurementEnvironment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Measures the index alone on a real disk, for journal/queue-index.md. Topics have 100 queues and a
 * Zipf 1.0 distribution. Arguments: directory, queue count, budget in MiB, entries per second,
 * seconds.
 */
final class QueueIndexMeasurement {
  private static final int QUEUES_PER_TOPIC = 100;
  private static final int BATCH_ENTRIES = 500;

  private QueueIndexMeasurement() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    int topicCount = Integer.parseInt(arguments[1]) / QUEUES_PER_TOPIC;
    long budgetBytes = Long.parseLong(arguments[2]) << 20;
    try (MeasurementEnvironment environment = new MeasurementEnvironment(Path.of(arguments[0]))) {
      QueueIndexStore store =
          QueueIndexStore.open(
              environment.getContext(), budgetBytes, Checkpoint.EMPTY, () -> FormatVersion.CURRENT);
      appendEntries(
          environment,
          store,
          topicCount,
          Long.parseLong(arguments[3]),
          Long.parseLong(arguments[4]) * 1e3);
      Checkpoint checkpoint = environment.publishFinalCheckpoint(store::captureCheckpoint);
      System.out.printf(
          "off-heap %d MiB, heap %d MiB, checkpoint section %d KiB%n",
          store.getMemoryBytes() >> 20,
          MeasurementEnvironment.measureHeapMib(),
          checkpoint.getSection("index").readableBytes() >> 10);
      store.close();

      long startNanos = System.nanoTime();
      QueueIndexStore.open(
              environment.getContext(), budgetBytes, checkpoint, () -> FormatVersion.CURRENT)
          .close();
      System.out.printf("recovery %.0f ms%n", getMillisSince(startNanos));
    }
  }

  private static void appendEntries(
      MeasurementEnvironment environment,
      QueueIndexStore store,
      int topicCount,
      long entriesPerSecond,
      double durationMs)
      throws InterruptedException {
    double[] cumulativeWeights =
        IntStream.rangeClosed(1, topicCount).mapToDouble(rank -> 1.0 / rank).toArray();
    Arrays.parallelPrefix(cumulativeWeights, Double::sum);
    RandomGenerator random = new SplittableRandom(1);
    int[] queueIds = new int[BATCH_ENTRIES];
    long entryCount = 0;
    double appendMs = 0;
    long startNanos = System.nanoTime();
    while (getMillisSince(startNanos) < durationMs) {
      boolean canAppend =
          store.hasCapacity() && entryCount * 1e3 < getMillisSince(startNanos) * entriesPerSecond;
      environment.runReplicaTasks(canAppend ? 0 : 1);
      if (canAppend) {
        Arrays.setAll(queueIds, _ -> chooseQueue(random, cumulativeWeights));
        long batchNanos = System.nanoTime();
        for (int queueId : queueIds) {
          long position = 1024 * entryCount++;
          store.append(queueId, position, 1024, 1, 0, queueId, position);
        }
        appendMs += getMillisSince(batchNanos);
      }
      store.poll();
      environment.advanceCheckpoint(store::captureCheckpoint);
    }
    System.out.printf(
        "%.0f entries/s, %.0f ns per append, %d disk bytes per entry%n",
        entryCount * 1e3 / durationMs,
        appendMs * 1e6 / entryCount,
        store.getDiskBytes() / entryCount);
    environment.printStatistics(durationMs);
  }

  private static int chooseQueue(RandomGenerator random, double[] cumulativeWeights) {
    int index =
        Arrays.binarySearch(
            cumulativeWeights, random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]));
    return (index < 0 ? -index - 1 : index) * QUEUES_PER_TOPIC + random.nextInt(QUEUES_PER_TOPIC);
  }
}
