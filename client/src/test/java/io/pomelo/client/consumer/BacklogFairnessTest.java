package io.pomelo.client.consumer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BacklogFairnessTest {
  private final ConsumerFixture fixture = new ConsumerFixture();

  @Test
  void timerAndMessageOfAnIdleQueuePassThePrefetchedBacklog() {
    fixture.startConsumer(
        fixture.newBuilder().concurrency(1),
        message -> {
          if (fixture.handledMessages.size() == 100) {
            fixture.brokers.appendMessage(1, "idle", "", "idle");
            fixture.brokers.appendTimer(0, "timer");
          }
          fixture.advanceMs(10);
        });

    appendBacklog(1000);
    fixture.advanceMs(100);

    assertThat(fixture.listHandledBodies()).hasSize(1002);
    assertThat(fixture.listHandledBodies().subList(100, 110)).contains("idle", "timer");
  }

  @Test
  void busyVirtualWorkersLetOtherVirtualThreadsRun() throws Exception {
    // The tests are compiled for Java 17, and run on a later version.
    ExecutorService executor =
        (ExecutorService) Executors.class.getMethod("newVirtualThreadPerTaskExecutor").invoke(null);
    int carrierCount = Runtime.getRuntime().availableProcessors();
    int backlogSize = 2000 * carrierCount;
    AtomicInteger handledCount = new AtomicInteger();
    AtomicBoolean isBusy = new AtomicBoolean(true);
    Set<Thread> workers = ConcurrentHashMap.newKeySet();
    var unused =
        fixture
            .newBuilder()
            .executor(executor)
            .concurrency(64 * carrierCount)
            .startAsync(
                message -> {
                  workers.add(Thread.currentThread());
                  long endNanos = System.nanoTime() + 5_000_000;
                  while (isBusy.get() && System.nanoTime() - endNanos < 0) {
                    Thread.onSpinWait();
                  }
                  handledCount.incrementAndGet();
                });
    appendBacklog(backlogSize);
    fixture.advanceUntil(
        () -> workers.size() >= carrierCount && handledCount.get() > 50 * carrierCount);

    CompletableFuture<Integer> countAtOtherThread = new CompletableFuture<>();
    ConsumerFixture other = new ConsumerFixture();
    other.appendMessages("a1");
    other.startConsumer(
        other.newBuilder().executor(executor),
        message -> countAtOtherThread.complete(handledCount.get()));
    fixture.advanceUntil(countAtOtherThread::isDone);
    isBusy.set(false);
    executor.shutdown();

    assertThat(countAtOtherThread.get()).isLessThan(backlogSize / 2);
  }

  /** An executor may block its caller, the event loop, beyond that limit. */
  @Test
  void executorGetsNoMoreTasksThanTheConcurrency() {
    AtomicInteger activeCount = new AtomicInteger();
    List<Integer> activeCounts = new ArrayList<>();
    Executor executor =
        task -> {
          activeCounts.add(activeCount.incrementAndGet());
          fixture
              .runtime
              .getBlockingExecutor()
              .execute(
                  () -> {
                    task.run();
                    activeCount.decrementAndGet();
                  });
        };
    fixture.startConsumer(
        fixture.newBuilder().concurrency(1).executor(executor), message -> fixture.advanceMs(500));

    appendBacklog(5);
    fixture.advanceMs(100);

    assertThat(activeCounts).containsOnly(1);
  }

  private void appendBacklog(int keyCount) {
    IntStream.range(0, keyCount)
        .forEach(i -> fixture.brokers.appendMessage(0, "key-" + i, "", "backlog"));
  }
}
