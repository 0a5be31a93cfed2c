package io.pomelo.simulation;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** Runs a range of seeds on several threads. */
final class SeedSweep {
  /** Virtual time cannot detect a task that never returns. */
  private static final Duration SEED_TIMEOUT = Duration.ofMinutes(4);

  private static final int QUEUED_SEEDS_PER_THREAD = 32;

  private SeedSweep() {}

  /**
   * Passes each result of {@code runner} to {@code listener}, in seed order and on the calling
   * thread.
   */
  static void runSeeds(
      long firstSeed,
      long seedCount,
      int threadCount,
      LongFunction<SeedResult> runner,
      Consumer<SeedResult> listener)
      throws InterruptedException {
    ExecutorService executor =
        Executors.newFixedThreadPool(
            threadCount, Thread.ofPlatform().daemon().name("simulation-", 0).factory());
    Deque<Future<SeedResult>> results = new ArrayDeque<>();
    try {
      for (long index = 0; index < seedCount; index++) {
        while (results.size()
            < Math.min(seedCount - index, (long) threadCount * QUEUED_SEEDS_PER_THREAD)) {
          long seed = firstSeed + index + results.size();
          results.add(executor.submit(() -> runner.apply(seed)));
        }
        listener.accept(awaitResult(firstSeed + index, results.remove()));
      }
    } finally {
      executor.shutdownNow();
    }
  }

  private static SeedResult awaitResult(long seed, Future<SeedResult> result)
      throws InterruptedException {
    try {
      return result.get(SEED_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException | TimeoutException e) {
      return new SeedResult(seed, false, 0, 0, Map.of(), e);
    }
  }
}
