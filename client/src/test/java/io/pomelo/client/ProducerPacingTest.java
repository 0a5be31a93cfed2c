package io.pomelo.client;

import static io.pomelo.client.FakeCluster.createMessage;
import static io.pomelo.client.FakeCluster.findKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.producer.PacedProduceResponse;
import io.pomelo.protocol.producer.ProduceResponse;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How many requests a producer makes, with and without a commit interval of its leader. */
class ProducerPacingTest {
  private static final String KEY = findKey(0, 0);
  private static final int COMMIT_INTERVAL_MS = 4;

  private final FakeCluster cluster = new FakeCluster();
  private final FakeGroup group = cluster.groups.get(0);
  private final Producer producer = cluster.client.newProducer();

  @Test
  void sendsOneBatchPerRoundTripWhileTheLeaderPaces() {
    configureLeader(COMMIT_INTERVAL_MS, 4);
    assertThat(countRequestsOfOneSendPerMs(400)).isBetween(100, 101);
  }

  @Test
  void lightProducerWaitsOnlyWhileTheLeaderPaces() {
    configureLeader(COMMIT_INTERVAL_MS, 2);
    assertThat(countRequestsOfOneSendPerMs(400)).isBetween(200, 201);

    configureLeader(0, 2);
    assertThat(countRequestsOfOneSendPerMs(400)).isEqualTo(400);
  }

  /** Without congestion, a batch waits for at most 8 ms. */
  @ParameterizedTest
  @CsvSource({"4, 250", "7, 143", "20, 125"})
  void busyProducerSendsAboutOneBatchPerRoundTrip(int roundTripMs, int minRequestCount) {
    configureLeader(0, roundTripMs);

    assertThat(countRequestsPerSecond(FrameType.PRODUCE, () -> sendBody("body")))
        .isBetween(minRequestCount * 9 / 10, minRequestCount * 3 / 2);
  }

  @Test
  void congestedPathGetsOneBatchPerRoundTrip() {
    configureLeader(0, 4);
    configureLeader(0, 20);

    assertThat(countRequestsPerSecond(FrameType.PRODUCE, () -> sendBody("body"))).isBetween(45, 75);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5, 32, 200})
  void sendersThatWaitForTheirResponsesLoseNoRoundTrip(int senderCount) {
    configureLeader(0, 4);
    ArrayDeque<CompletableFuture<SendResult>> sends = new ArrayDeque<>();
    for (int timeMs = 0; timeMs < 1000; timeMs++) {
      sends.removeIf(CompletableFuture::isDone);
      while (sends.size() < senderCount) {
        sends.add(sendBody("body"));
      }
      if (timeMs == 600) {
        group.records.clear();
      }
      cluster.runtime.advanceMs(1);
    }

    assertThat(group.records.size()).isGreaterThanOrEqualTo(senderCount * 98);
  }

  @Test
  void decisionsOfABusyProducerTravelWithItsBatches() {
    configureLeader(0, 4);
    TransactionProducer transactions =
        cluster.client.newTransactionProducer("shop", check -> TransactionState.UNKNOWN);
    ArrayDeque<Transaction> prepared = new ArrayDeque<>();
    ArrayDeque<CompletableFuture<Void>> commits = new ArrayDeque<>();
    Supplier<CompletableFuture<?>> step =
        () -> {
          if (!prepared.isEmpty()) {
            commits.add(prepared.remove().commitAsync());
          }
          return transactions
              .prepareAsync(List.of(createMessage(KEY, "body")))
              .thenAccept(prepared::add);
        };

    assertThat(countRequestsPerSecond(FrameType.DECIDE_TRANSACTIONS, step)).isBetween(200, 375);
    // The last decision has no batch to wait for.
    assertThat(cluster.awaitCompletion(commits.getLast())).isLessThanOrEqualTo(4);
  }

  @Test
  void transmitsAtOnceWithoutBatchInFlight() {
    configureLeader(COMMIT_INTERVAL_MS, 1);

    assertThat(cluster.awaitCompletion(sendBody("second"))).isEqualTo(1);
  }

  @Test
  void doesNotWaitForLongRoundTrip() {
    configureLeader(COMMIT_INTERVAL_MS, 100);
    var unused = sendBody("in flight");

    assertThat(cluster.awaitCompletion(sendBody("waiting"))).isEqualTo(6 + 100);
  }

  @Test
  void transmitsFullBatchAtOnce() {
    configureLeader(COMMIT_INTERVAL_MS, 4);
    var unused = sendBody("in flight");

    assertThat(cluster.awaitCompletion(sendBody("x".repeat(256 << 10)))).isEqualTo(4);
  }

  /** Also completes one send, whose response informs the producer. */
  private void configureLeader(int commitIntervalMs, int roundTripMs) {
    cluster.scripts.put(
        FrameType.PRODUCE,
        (request, body, handler) -> {
          PacedProduceResponse response =
              new PacedProduceResponse(
                  (ProduceResponse) handler.get(),
                  Duration.ofMillis(commitIntervalMs).toNanos(),
                  /* hasStandby= */ false);
          cluster.runtime.schedule(
              Duration.ofMillis(roundTripMs), () -> request.sendResponse(response));
        });
    cluster.awaitResult(sendBody("first"));
  }

  /** Runs {@code step} 0 to 3 times in each millisecond, and counts the third second's requests. */
  private int countRequestsPerSecond(FrameType type, Supplier<CompletableFuture<?>> step) {
    Random random = new Random(1);
    int previousRequestCount = 0;
    for (int timeMs = 0; timeMs < 3000; timeMs++) {
      if (timeMs == 2000) {
        previousRequestCount = cluster.listRequests(type).size();
      }
      for (int count = random.nextInt(4); count > 0; count--) {
        var unused = step.get();
        cluster.runtime.runTasks();
      }
      cluster.runtime.advanceMs(1);
    }
    return cluster.listRequests(type).size() - previousRequestCount;
  }

  private int countRequestsOfOneSendPerMs(int sendCount) {
    int previousRequestCount = cluster.listRequests(FrameType.PRODUCE).size();
    group.records.clear();
    for (int i = 0; i < sendCount; i++) {
      var unused = sendBody("body-" + i);
      cluster.runtime.advanceMs(1);
    }
    cluster.awaitResult(producer.flushAsync());
    assertThat(group.records).hasSize(sendCount);
    return cluster.listRequests(FrameType.PRODUCE).size() - previousRequestCount;
  }

  private CompletableFuture<SendResult> sendBody(String body) {
    CompletableFuture<SendResult> send = producer.sendAsync(createMessage(KEY, body));
    cluster.runtime.runTasks();
    return send;
  }
}
