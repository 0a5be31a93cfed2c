package io.pomelo.client.consumer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.pomelo.client.Consumer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class HandlerPoolTest {
  private final ConsumerFixture fixture = new ConsumerFixture();
  private final ExecutorService executor = Executors.newCachedThreadPool();

  @AfterEach
  void stopExecutor() {
    executor.shutdownNow();
  }

  @Test
  void fastHandlersUseOneWorkerPerFrame() {
    AtomicInteger workerCount = new AtomicInteger();
    fixture.startConsumer(
        fixture
            .newBuilder()
            .executor(
                worker -> {
                  workerCount.incrementAndGet();
                  fixture.runtime.getBlockingExecutor().execute(worker);
                }),
        message -> {});
    appendDistinctKeys(1000, "warm-up");
    fixture.advanceMs(100);
    workerCount.set(0);

    appendDistinctKeys(1000, "measured");
    fixture.advanceMs(100);

    assertThat(fixture.handledMessages).hasSize(2000);
    assertThat(workerCount).hasValue(1);
  }

  @Test
  void handlersThatBeginToBlockReachButDoNotExceedTheLimit() {
    CountDownLatch release = new CountDownLatch(1);
    AtomicInteger runningCount = new AtomicInteger();
    AtomicInteger maxRunningCount = new AtomicInteger();
    CompletableFuture<Consumer> start =
        fixture
            .newBuilder()
            .executor(executor)
            .concurrency(50)
            .startAsync(
                message -> {
                  maxRunningCount.accumulateAndGet(runningCount.incrementAndGet(), Math::max);
                  if (message.getBodyAsString().equals("blocking")) {
                    release.await();
                  }
                  runningCount.decrementAndGet();
                });
    appendDistinctKeys(20_000, "fast");
    advanceUntil(() -> fixture.brokers.getProgress(0).watermark() == 20_000);

    appendDistinctKeys(200, "blocking");
    advanceUntil(() -> runningCount.get() >= 50);
    release.countDown();
    advanceUntil(() -> fixture.brokers.getProgress(0).watermark() == 20_200);

    assertThat(start).isCompleted();
    assertThat(maxRunningCount).hasValue(50);
  }

  @Test
  void executorThatIsShutDownTerminatesTheConsumer() {
    Consumer consumer =
        fixture.startConsumer(fixture.newBuilder().executor(executor), message -> {});
    executor.shutdown();

    fixture.appendMessages("a1");
    fixture.advanceMs(100);

    assertThatThrownBy(() -> consumer.getTermination().getNow(null))
        .hasCauseInstanceOf(RejectedExecutionException.class);
    assertThat(fixture.brokers.getProgress(0).watermark()).isZero();
  }

  private void appendDistinctKeys(int count, String body) {
    IntStream.range(0, count).forEach(i -> fixture.brokers.appendMessage(0, "key-" + i, "", body));
  }

  private void advanceUntil(BooleanSupplier condition) {
    await()
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(1))
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> {
              fixture.advanceMs(10);
              return condition.getAsBoolean();
            });
  }
}
