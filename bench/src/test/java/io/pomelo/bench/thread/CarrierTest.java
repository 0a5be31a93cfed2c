package io.pomelo.bench.thread;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class CarrierTest {
  private final Carrier carrier = new Carrier("test", Carrier.COARSE_TICK);

  @AfterEach
  void closeCarrier() {
    carrier.close();
  }

  @Test
  void blockedTasksShareOnePlatformThread() throws InterruptedException {
    int taskCount = 1_000;
    Set<Long> threadIds = ConcurrentHashMap.newKeySet();
    CountDownLatch startedTasks = new CountDownLatch(taskCount);
    CountDownLatch endedTasks = new CountDownLatch(taskCount);
    Semaphore permits = new Semaphore(0);
    for (int index = 0; index < taskCount; index++) {
      carrier.execute(
          () -> {
            startedTasks.countDown();
            permits.acquireUninterruptibly();
            threadIds.add(Carrier.getPlatformThreadId());
            endedTasks.countDown();
          });
    }
    startedTasks.await();
    permits.release(taskCount);
    endedTasks.await();
    assertThat(threadIds).hasSize(1).doesNotContain(Carrier.getPlatformThreadId());
  }

  @Test
  void losesNoWakeUp() {
    for (int index = 0; index < 5_000; index++) {
      assertThat(CompletableFuture.runAsync(() -> {}, carrier))
          .succeedsWithin(Duration.ofMinutes(1));
    }
  }

  @Test
  void sleepIsNeverShortAndWaitsForNoLongerOne() throws Exception {
    FutureTask<Long> longSleep = createSleep(Duration.ofHours(1).toNanos());
    Thread longSleeper = carrier.startThread(longSleep);
    for (long nanos = 1; nanos < 10_000_000; nanos *= 3) {
      FutureTask<Long> sleep = createSleep(nanos);
      carrier.execute(sleep);
      assertThat(sleep.get()).isGreaterThanOrEqualTo(nanos);
    }
    longSleeper.interrupt();
    assertThatThrownBy(longSleep::get).hasCauseInstanceOf(InterruptedException.class);
  }

  @Test
  void endsAfterItsCloseAndItsLastTask() throws Exception {
    Thread platformThread =
        CompletableFuture.supplyAsync(VirtualThreadAccess::getPlatformThread, carrier).get();
    FutureTask<Long> sleep = createSleep(Duration.ofMillis(50).toNanos());
    carrier.execute(sleep);
    carrier.close();
    platformThread.join();
    assertThat(sleep).isDone();
    assertThatThrownBy(() -> carrier.execute(() -> {}))
        .isInstanceOf(RejectedExecutionException.class);
  }

  private static FutureTask<Long> createSleep(long nanos) {
    return new FutureTask<>(
        () -> {
          long startNanos = System.nanoTime();
          Carrier.sleepNanos(nanos);
          return System.nanoTime() - startNanos;
        });
  }
}
