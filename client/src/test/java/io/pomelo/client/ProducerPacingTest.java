package io.pomelo.client;

import static io.pomelo.client.FakeCluster.createMessage;
import static io.pomelo.client.FakeCluster.findKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.producer.PacedProduceResponse;
import io.pomelo.protocol.producer.ProduceResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A producer whose leader reports a commit interval. */
class ProducerPacingTest {
  private static final String KEY = findKey(0, 0);
  private static final int COMMIT_INTERVAL_MS = 4;

  private final FakeCluster cluster = new FakeCluster();
  private final FakeGroup group = cluster.groups.get(0);
  private final Producer producer = cluster.client.newProducer();

  @Test
  void sendsOneBatchPerRoundTripOnlyWhileTheLeaderPaces() {
    configureLeader(COMMIT_INTERVAL_MS, 4);
    assertThat(countRequestsOfOneSendPerMs(400)).isBetween(100, 101);

    configureLeader(0, 4);
    assertThat(countRequestsOfOneSendPerMs(400)).isEqualTo(400);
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
                  (ProduceResponse) handler.get(), Duration.ofMillis(commitIntervalMs).toNanos());
          cluster.runtime.schedule(
              Duration.ofMillis(roundTripMs), () -> request.sendResponse(response));
        });
    cluster.awaitResult(sendBody("first"));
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
