package io.pomelo.client;

import static io.pomelo.client.FakeCluster.createMessage;
import static io.pomelo.client.FakeCluster.findKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.pomelo.protocol.ErrorCode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Group 0 has no leader, and one message fills its share of the buffer. */
class BackpressureTest {
  private static final String KEY = findKey(0, 0);
  private static final ProducerOptions OPTIONS =
      ProducerOptions.DEFAULT.withBufferBytes(2 << 20).withSendTimeout(Duration.ofSeconds(50));

  private final FakeCluster cluster = new FakeCluster();
  private Producer producer;
  private CompletableFuture<SendResult> largeSend;
  private Thread blockedThread;

  @Test
  void fullGroupDoesNotAffectOtherGroupsOrKeylessMessages() {
    fillBuffer(OPTIONS.withBlockWhenFull(false));

    assertThat(
            cluster.awaitRefusal(
                producer.sendAsync(createMessage(KEY, "excess")), ErrorCode.OVERLOADED))
        .hasMessageContaining("limit of 1048576 bytes");
    cluster.awaitResult(producer.sendAsync(createMessage(findKey(1, 0), "other group")));
    for (int i = 0; i < 10; i++) {
      cluster.awaitResult(producer.sendAsync(createMessage("", "keyless")));
    }
    assertThat(cluster.groups.get(1).records).hasSize(11);
    assertThat(largeSend).isNotDone();
  }

  @Test
  void blockedSendContinuesWhenCapacityIsReleased() throws InterruptedException {
    fillBuffer(OPTIONS);
    CompletableFuture<SendResult> send = startBlockedSend();

    cluster.groups.get(0).electLeader(0);
    cluster.awaitResult(largeSend);
    blockedThread.join();

    cluster.awaitResult(send);
    assertThat(cluster.groups.get(0).listBodies()).containsExactly("large", "blocked");
  }

  @Test
  void blockedSendFailsWithItsPredecessor() throws InterruptedException {
    fillBuffer(OPTIONS);
    cluster.runtime.advanceMs(10_000);
    CompletableFuture<SendResult> send = startBlockedSend();

    cluster.awaitRefusal(largeSend, ErrorCode.NOT_LEADER);
    cluster.groups.get(0).electLeader(0);
    blockedThread.join();

    cluster.awaitRefusal(send, ErrorCode.PREDECESSOR_REJECTED);
  }

  @Test
  void blockedSendContinuesAfterAnInterruptAndKeepsItsStatus() throws InterruptedException {
    fillBuffer(OPTIONS);
    CompletableFuture<SendResult> send = startBlockedSend();

    blockedThread.interrupt();
    await().until(() -> send.isDone() || !blockedThread.isInterrupted());
    cluster.groups.get(0).electLeader(0);
    cluster.awaitResult(largeSend);
    blockedThread.join();

    cluster.awaitResult(send);
    assertThat(blockedThread.isInterrupted()).isTrue();
  }

  @Test
  void closeRefusesBlockedSend() throws InterruptedException {
    fillBuffer(OPTIONS);
    CompletableFuture<SendResult> send = startBlockedSend();

    assertThat(producer.closeAsync()).isNotDone();
    blockedThread.join();

    cluster.awaitRefusal(send, ErrorCode.INVALID_ARGUMENT);
  }

  @Test
  void sendInCallbackNeverBlocks() {
    fillBuffer(OPTIONS);

    cluster.awaitRefusal(
        producer
            .sendAsync(createMessage(findKey(1, 0), "other group"))
            .thenCompose(result -> producer.sendAsync(createMessage(KEY, "excess"))),
        ErrorCode.OVERLOADED);
    assertThat(largeSend).isNotDone();
  }

  private void fillBuffer(ProducerOptions options) {
    cluster.groups.get(0).electLeader(FakeCluster.NO_LEADER);
    producer = cluster.client.newProducer(options);
    largeSend = producer.sendAsync(createMessage(KEY, "large" + " ".repeat(1 << 20)));
    cluster.runtime.advanceMs(100);
  }

  private CompletableFuture<SendResult> startBlockedSend() {
    CompletableFuture<CompletableFuture<SendResult>> call = new CompletableFuture<>();
    blockedThread =
        new Thread(() -> call.complete(producer.sendAsync(createMessage(KEY, "blocked"))));
    blockedThread.start();
    await().until(() -> blockedThread.getState() == Thread.State.TIMED_WAITING);
    return call.thenCompose(send -> send);
  }
}
