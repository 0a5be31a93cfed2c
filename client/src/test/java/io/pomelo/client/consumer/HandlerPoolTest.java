package io.pomelo.client.consumer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.pomelo.client.Consumer;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.consumer.QueueProgress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HandlerPoolTest {
  private final ConsumerFixture fixture = new ConsumerFixture();
  private final ThreadPoolExecutor executor = (ThreadPoolExecutor) Executors.newCachedThreadPool();
  private final ExecutorService singleThreadExecutor = Executors.newSingleThreadExecutor();

  @AfterEach
  void stopExecutors() {
    singleThreadExecutor.shutdownNow();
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
    fixture.advanceUntil(() -> fixture.brokers.getProgress(0).watermark() == 20_000);

    appendDistinctKeys(200, "blocking");
    fixture.advanceUntil(() -> runningCount.get() >= 50);
    release.countDown();
    fixture.advanceUntil(() -> fixture.brokers.getProgress(0).watermark() == 20_200);

    assertThat(start).isCompleted();
    assertThat(maxRunningCount).hasValue(50);
  }

  @Test
  void blockingHandlersReachTheLimitAfterFewSchedulingDelays() {
    Queue<Runnable> startingWorkers = new ConcurrentLinkedQueue<>();
    AtomicInteger runningCount = new AtomicInteger();
    fixture.startConsumer(
        fixture.newBuilder().executor(startingWorkers::add).concurrency(200),
        message -> {
          runningCount.incrementAndGet();
          new CountDownLatch(1).await();
        });
    appendDistinctKeys(1000, "blocking");
    fixture.advanceMs(100);

    // Each iteration stands for the time that a busy machine takes to schedule a new thread.
    for (int delayCount = 0; delayCount < 10; delayCount++) {
      List<Runnable> workers = List.copyOf(startingWorkers);
      startingWorkers.clear();
      int expectedCount = runningCount.get() + workers.size();
      workers.forEach(executor::execute);
      fixture.advanceUntil(() -> runningCount.get() == expectedCount);
    }

    assertThat(runningCount).hasValue(200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closingConsumerKeepsOnlyTheKeyOfAHungCall(boolean callReturns) {
    CountDownLatch release = new CountDownLatch(1);
    List<String> startedBodies = new CopyOnWriteArrayList<>();
    Consumer consumer =
        fixture.startConsumer(
            fixture.newBuilder().executor(executor),
            message -> {
              startedBodies.add(message.getBodyAsString());
              if (message.getKey().equals("a")) {
                release.await();
              }
            });
    fixture.appendMessages("a-hung");
    fixture.advanceUntil(() -> startedBodies.contains("a-hung"));

    CompletableFuture<Void> termination = consumer.closeAsync();
    fixture.appendMessages("a2", "b1");
    fixture.brokers.appendMessage(1, "c", "", "c1");
    fixture.advanceMs(1000);
    assertThat(fixture.brokers.isGranted(0)).isFalse();
    assertThat(fixture.brokers.isGranted(1)).isFalse();

    // The lease of the last heartbeat before the close has ended by then.
    fixture.advanceMs(5000);
    assertThat(fixture.brokers.getLeasedKeys(0).keyHashes()).hasSize(1);

    if (callReturns) {
      release.countDown();
      await().until(() -> executor.getActiveCount() == 0);
    }
    fixture.advanceUntil(termination::isDone);

    assertThat(termination.isCompletedExceptionally()).isEqualTo(!callReturns);
    assertThat(startedBodies).containsExactly("a-hung");
    assertThat(fixture.brokers.getProgress(0))
        .isEqualTo(new QueueProgress(callReturns ? 1 : 0, List.of()));
  }

  @Test
  void concurrentWorkersHandleEachMessageOnceAndInKeyOrder() {
    int keyCount = 500;
    int roundCount = 40;
    Map<String, List<Integer>> roundsByKey = new ConcurrentHashMap<>();
    CompletableFuture<Consumer> start =
        fixture
            .newBuilder()
            .executor(executor)
            .concurrency(16)
            .startAsync(
                message -> {
                  LockSupport.parkNanos(message.getOffset() % 7 == 0 ? 100_000 : 0);
                  roundsByKey
                      .computeIfAbsent(message.getKey(), key -> new CopyOnWriteArrayList<>())
                      .add(Integer.valueOf(message.getBodyAsString()));
                });
    fixture.advanceUntil(start::isDone);

    for (int round = 0; round < roundCount; round++) {
      appendDistinctKeys(keyCount, Integer.toString(round));
      fixture.advanceMs(5);
    }
    fixture.advanceUntil(
        () -> fixture.brokers.getProgress(0).watermark() == (long) keyCount * roundCount);

    assertThat(roundsByKey.values())
        .hasSize(keyCount)
        .containsOnly(IntStream.range(0, roundCount).boxed().toList());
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

  @Test
  void callThatSwallowsTheInterruptAtTheCloseTimeoutIsNotAcknowledged() {
    CountDownLatch callStart = new CountDownLatch(1);
    CountDownLatch callEnd = new CountDownLatch(1);
    Consumer consumer =
        fixture.startConsumer(
            fixture.newBuilder().executor(executor).closeTimeout(Duration.ofMillis(100)),
            message -> {
              callStart.countDown();
              try {
                new CountDownLatch(1).await();
              } catch (InterruptedException e) {
                callEnd.countDown();
              }
            });
    fixture.appendMessages("a1");
    fixture.advanceUntil(() -> callStart.getCount() == 0);

    CompletableFuture<Void> termination = consumer.closeAsync();
    fixture.advanceUntil(() -> callEnd.getCount() == 0 && termination.isDone());

    assertThat(termination).isCompletedExceptionally();
    assertThat(fixture.brokers.getProgress(0).watermark()).isZero();
  }

  @Test
  void batchThatSwallowsTheInterruptOfADeadLetterIsDeliveredAgain() {
    List<String> storedBodies = new CopyOnWriteArrayList<>();
    CompletableFuture<Consumer> start =
        fixture
            .newBuilder()
            // A second worker could take key b from a preempted first one, and split the batch.
            .executor(singleThreadExecutor)
            .startBatchAsync(
                messages -> {
                  List<String> bodies =
                      messages.stream().map(ReceivedMessage::getBodyAsString).toList();
                  try {
                    new CountDownLatch(bodies.contains("a-hung") ? 1 : 0).await();
                    storedBodies.addAll(bodies);
                  } catch (InterruptedException e) {
                    Thread.currentThread().interrupt();
                  }
                });
    fixture.advanceUntil(start::isDone);
    fixture.appendMessages("a-hung", "a2", "b1", "b2");
    fixture.advanceUntil(() -> fixture.brokers.listBlockingMessages().size() == 2);

    fixture.brokers.skipBlockingMessage("a");
    fixture.advanceUntil(() -> fixture.brokers.getProgress(0).watermark() == 4);

    assertThat(storedBodies).containsExactlyInAnyOrder("a2", "b1", "b2");
  }

  @Test
  void queueWhoseCallsAreAllSlowAndOverlapIsReleased() {
    Clock clock = fixture.runtime.getClock();
    Map<CountDownLatch, Long> endTimesMsByCall = new ConcurrentHashMap<>();
    fixture.startConsumer(
        fixture.newBuilder().executor(executor),
        message -> {
          CountDownLatch call = new CountDownLatch(1);
          endTimesMsByCall.put(call, clock.getWallTimeMs() + 3000);
          call.await();
        });
    // Virtual time can otherwise reach the revocation before any worker thread has run.
    fixture.brokers.appendMessage(0, "key-0", "", "");
    fixture.advanceUntil(() -> !endTimesMsByCall.isEmpty());
    AtomicInteger stepCount = new AtomicInteger();

    fixture.advanceUntil(
        () -> {
          fixture.advanceMs(90);
          fixture.brokers.appendMessage(0, "key-" + stepCount.incrementAndGet(), "", "");
          if (stepCount.get() == 50) {
            fixture.brokers.revokeQueue(0);
          }
          endTimesMsByCall.entrySet().stream()
              .filter(call -> call.getValue() <= clock.getWallTimeMs())
              .forEach(call -> call.getKey().countDown());
          return !fixture.brokers.isGranted(0);
        });

    assertThat(fixture.brokers.getProgress(0).watermark()).isPositive();
  }

  @Test
  void closeWaitsOneSecondDespiteAShorterTimeout() {
    CompletableFuture<Consumer> consumer = new CompletableFuture<>();
    consumer.complete(
        fixture.startConsumer(
            fixture.newBuilder().closeTimeout(Duration.ofMillis(100)),
            message -> {
              consumer.join().close();
              fixture.advanceMs(700);
            }));

    fixture.appendMessages("a1");
    fixture.advanceMs(500);

    assertThat(consumer.join().getTermination()).isCompleted();
    assertThat(fixture.brokers.getProgress(0).watermark()).isOne();
  }

  private void appendDistinctKeys(int count, String body) {
    IntStream.range(0, count).forEach(i -> fixture.brokers.appendMessage(0, "key-" + i, "", body));
  }
}
