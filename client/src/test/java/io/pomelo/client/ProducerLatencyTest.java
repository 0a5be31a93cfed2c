package io.pomelo.client;

import static io.pomelo.client.FakeCluster.createMessage;
import static io.pomelo.client.FakeCluster.findKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.runtime.MemoryNode;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.FrameType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Long round trips, and pauses of the producer's own process. */
class ProducerLatencyTest {
  private static final String KEY = findKey(0, 0);
  private static final String OTHER_KEY = findKey(0, 1);
  private static final long PAUSE_MS = Duration.ofHours(2).toMillis();

  private final FakeCluster cluster = new FakeCluster();
  private final FakeGroup group = cluster.groups.get(0);
  private final MemoryNode leader = cluster.nodes.get(1);
  private final TransactionProducer producer =
      cluster.client.newTransactionProducer(
          "checkout",
          check -> TransactionState.UNKNOWN,
          ProducerOptions.DEFAULT.withBlockWhenFull(false));

  @BeforeEach
  void openSession() {
    cluster.awaitResult(sendMessage(KEY, "opens the session"));
    group.records.clear();
  }

  @ParameterizedTest
  @CsvSource({"120,1,15000", "250,1,15000", "2000,1,15000", "250,100,2000"})
  void sendCompletesWithinTwoRoundTrips(int roundTripMs, int sendsPerMs, int durationMs) {
    delayResponses(FrameType.PRODUCE, roundTripMs);
    Message message = createMessage(KEY, "x".repeat(100));
    List<CompletableFuture<SendResult>> sends = new ArrayList<>();
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      for (int i = 0; i < sendsPerMs; i++) {
        sends.add(producer.sendAsync(message));
      }
      cluster.runtime.advanceMs(1);
    }
    cluster.runtime.advanceMs(2L * roundTripMs);

    assertThat(sends.stream().filter(send -> !send.isDone() || send.isCompletedExceptionally()))
        .hasSize(0);
    assertThat(group.records).hasSameSizeAs(sends);
  }

  @Test
  void decisionCompletesWithinTwoRoundTrips() {
    Transaction transaction = cluster.awaitResult(producer.prepareAsync(createMessage(KEY, "a")));
    delayResponses(FrameType.DECIDE_TRANSACTIONS, 500);
    List<CompletableFuture<Void>> decisions = new ArrayList<>();
    for (int i = 0; i < 1500; i++) {
      decisions.add(transaction.commitAsync());
      cluster.runtime.advanceMs(10);
    }
    cluster.runtime.advanceMs(1000);

    assertThat(decisions).allSatisfy(decision -> assertThat(decision).isCompleted());
  }

  @Test
  void decisionsOfOneRequestKeepTheirOwnTimeouts() {
    Transaction transaction = cluster.awaitResult(producer.prepareAsync(createMessage(KEY, "a")));
    group.electLeader(FakeCluster.NO_LEADER);
    List<CompletableFuture<Void>> decisions = new ArrayList<>();
    for (int i = 0; i < 5; i++) {
      decisions.add(transaction.commitAsync());
      cluster.runtime.advanceMs(1000);
    }
    cluster.runtime.advanceMs(7500);

    assertThat(decisions.subList(0, 3)).allMatch(CompletableFuture::isCompletedExceptionally);
    group.electLeader(2);
    decisions.subList(3, 5).forEach(cluster::awaitResult);
  }

  @Test
  void sendsOfOneRefusedBatchKeepTheirOwnTimeouts() {
    cluster.scripts.put(FrameType.PRODUCE, FakeCluster.refuseWith(ErrorCode.DISK_FULL));
    List<CompletableFuture<SendResult>> sends = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      sends.add(sendMessage(findKey(0, i), "body " + i));
      cluster.runtime.advanceMs(3000);
    }

    cluster.awaitRefusal(sends.get(1), ErrorCode.DISK_FULL);
    cluster.scripts.clear();

    cluster.awaitResult(sends.get(2));
    assertThat(group.listBodies()).containsExactly("body 2");
  }

  @Test
  void sendsAfterPauseThatOutlastedSessionAndConnection() {
    cluster.runtime.advanceMs(100);
    cluster.runtime.getClock().advanceMs(PAUSE_MS);
    group.expireSessions();

    // The producer transmits before it learns that the node has closed the connection.
    CompletableFuture<SendResult> send = producer.sendAsync(createMessage(KEY, "first"));
    leader.resetConnections();

    cluster.awaitResult(send);
    assertThat(group.listBodies()).containsExactly("first");
  }

  @Test
  void readsResponseThatArrivedDuringPause() {
    leader.pause();
    CompletableFuture<SendResult> earlierSend = sendMessage(KEY, "before the pause");
    cluster.runtime.getClock().advanceMs(PAUSE_MS);
    cluster.runtime.advanceMs(1);
    leader.resume();
    cluster.runtime.runTasks();
    group.expireSessions();

    cluster.awaitResult(sendMessage(KEY, "after the pause"));
    cluster.awaitResult(earlierSend);
  }

  @Test
  void sendAfterPauseDoesNotFailWithUnansweredBatch() {
    cluster.scripts.put(FrameType.PRODUCE, (request, body, handler) -> {});
    CompletableFuture<SendResult> earlierSend = sendMessage(KEY, "before the pause");
    cluster.runtime.getClock().advanceMs(PAUSE_MS);
    group.expireSessions();
    cluster.scripts.clear();

    cluster.awaitResult(sendMessage(OTHER_KEY, "after the pause"));
    cluster.awaitFailure(earlierSend, SendOutcomeUnknownException.class, ErrorCode.TIMEOUT);
  }

  @Test
  void lagOfTheEventLoopOpensNoConnections() {
    cluster.runtime.advanceMs(2000);
    int attemptCount = countConnectionAttempts();
    leader.pause();
    CompletableFuture<SendResult> send = sendMessage(KEY, "first");
    for (int pass = 0; pass < 5; pass++) {
      cluster.runtime.getClock().advanceMs(800);
      cluster.runtime.advanceMs(1);
    }
    leader.resume();

    cluster.awaitResult(send);
    assertThat(countConnectionAttempts()).isEqualTo(attemptCount);
  }

  private int countConnectionAttempts() {
    return cluster.nodes.stream().mapToInt(MemoryNode::getAttemptCount).sum();
  }

  private void delayResponses(FrameType type, int delayMs) {
    cluster.scripts.put(
        type,
        (request, body, handler) -> {
          Encodable response = handler.get();
          cluster.runtime.schedule(
              Duration.ofMillis(delayMs), () -> request.sendResponse(response));
        });
  }

  private CompletableFuture<SendResult> sendMessage(String key, String body) {
    CompletableFuture<SendResult> send = producer.sendAsync(createMessage(key, body));
    cluster.runtime.runTasks();
    return send;
  }
}
