package io.pomelo.client;

import static io.pomelo.client.FakeCluster.createMessage;
import static io.pomelo.client.FakeCluster.findKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.client.FakeGroup.StoredRecord;
import io.pomelo.client.cluster.RequestException;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.timer.CancelTimersRequest;
import io.pomelo.protocol.timer.CancelTimersResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProducerTest {
  private static final String KEY = findKey(0, 0);

  private final FakeCluster cluster = new FakeCluster();
  private final FakeGroup group = cluster.groups.get(0);
  private final Producer producer = cluster.client.newProducer();

  @Test
  void batchesAcrossQueuesAndReturnsEachRecordsPosition() {
    List<CompletableFuture<SendResult>> sends =
        IntStream.range(0, 50)
            .mapToObj(i -> producer.sendAsync(createMessage(findKey(0, i), "body-" + i)))
            .toList();

    List<String> messageIds =
        sends.stream().map(send -> cluster.awaitResult(send).getMessageId()).toList();

    assertThat(messageIds)
        .isEqualTo(
            group.records.stream().map(stored -> "1f2e3d4c-0-" + stored.position()).toList());
    assertThat(group.records.stream().map(StoredRecord::queueId).distinct()).hasSize(4);
    assertThat(cluster.listRequests(FrameType.PRODUCE)).hasSize(1);
  }

  @Test
  void batchRequiresNoVersionThatIsNewerThanTheRouteOfOneOfItsSends() {
    cluster.awaitResult(sendBody("first"));
    cluster.nodes.get(1).pause();
    for (int i = 0; i < 5; i++) {
      var unused = sendBody("old route");
      cluster.runtime.runTasks();
    }
    cluster.createTopic("created", 0);
    cluster.brokerMetadata = cluster.controllerMetadata;
    CompletableFuture<SendResult> send = producer.sendAsync(Message.builder("created").build());
    cluster.runtime.advanceMs(2000);
    cluster.nodes.get(1).resume();

    cluster.awaitResult(send);

    assertThat(cluster.listRequests(FrameType.PRODUCE)).hasSize(1 + 4 + 2);
  }

  @Test
  void sendsWithoutLinger() {
    cluster.awaitResult(sendBody("first"));

    assertThat(cluster.awaitCompletion(sendBody("second"))).isZero();
  }

  @Test
  void pipelinesFourBatchesAndThenAccumulates() {
    cluster.awaitResult(sendBody("first"));
    cluster.nodes.get(1).pause();
    List<CompletableFuture<SendResult>> sends = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      sends.add(sendBody("body-" + i));
      cluster.runtime.runTasks();
    }
    cluster.nodes.get(1).resume();
    cluster.runtime.runTasks();

    assertThat(sends).allSatisfy(send -> assertThat(send).isCompleted());
    assertThat(cluster.listRequests(FrameType.PRODUCE)).hasSize(1 + 4 + 1);
  }

  @Test
  void keepsCallOrderWhenMetadataArrivesThroughAnotherLookup() {
    cluster.nodes.get(4).pause();
    CompletableFuture<SendResult> missing = producer.sendAsync(Message.builder("missing").build());
    CompletableFuture<SendResult> first = sendBody("first");
    cluster.runtime.advanceMs(
        10); // "orders" is now cached, but the lookup waits for the controller.
    assertThat(first).isNotDone();
    CompletableFuture<SendResult> second = sendBody("second");
    cluster.runtime.advanceMs(10);
    cluster.nodes.get(4).resume();

    cluster.awaitResult(second);
    assertThat(group.listBodies()).containsExactly("first", "second");
    assertThat(cluster.awaitRefusal(missing, ErrorCode.TOPIC_NOT_FOUND))
        .hasMessage("topic 'missing' does not exist");
  }

  @Test
  void lookupDoesNotDelayCachedTopics() {
    cluster.awaitResult(sendBody("first"));
    cluster.nodes.get(4).pause();
    CompletableFuture<SendResult> missing = producer.sendAsync(Message.builder("missing").build());

    assertThat(cluster.awaitCompletion(sendBody("second"))).isZero();
    assertThat(missing).isNotDone();
    cluster.nodes.get(4).resume();
    cluster.awaitRefusal(missing, ErrorCode.TOPIC_NOT_FOUND);
  }

  @Test
  void usesTopicThatOnlyTheControllerKnows() {
    cluster.awaitResult(sendBody("first"));
    cluster.createTopic("new", 0);
    cluster.scriptOnce(FrameType.PRODUCE, FakeCluster.refuseWith(ErrorCode.METADATA_STALE));

    cluster.awaitResult(producer.sendAsync(Message.builder("new").body("second").build()));

    assertThat(group.listBodies()).containsExactly("first", "second");
  }

  @Test
  void refusesInvalidTopicNameAndDistantDueTimeAtOnce() {
    Instant dueTime =
        Instant.ofEpochMilli(cluster.runtime.getClock().getWallTimeMs() + Limits.MAX_DELAY_MS + 1);
    CompletableFuture<SendResult> invalid = producer.sendAsync(Message.builder("a b").build());
    CompletableFuture<SendResult> distant =
        producer.sendAsync(Message.builder("orders").deliverAt(dueTime).build());

    assertThat(List.of(invalid, distant)).allMatch(CompletableFuture::isDone);
    assertThat(cluster.awaitRefusal(invalid, ErrorCode.INVALID_ARGUMENT))
        .hasMessageContaining("'a b'");
    assertThat(cluster.awaitRefusal(distant, ErrorCode.LIMIT_EXCEEDED))
        .hasMessageContaining("31622400001 ms");
  }

  @Test
  void spreadsKeylessMessagesOverAllQueues() {
    List<CompletableFuture<SendResult>> sends =
        IntStream.range(0, 80)
            .mapToObj(i -> producer.sendAsync(createMessage("", "body")))
            .toList();
    sends.forEach(cluster::awaitResult);

    for (FakeGroup target : cluster.groups) {
      assertThat(
              target.records.stream()
                  .collect(Collectors.groupingBy(StoredRecord::queueId, Collectors.counting()))
                  .values())
          .hasSize(4)
          .allSatisfy(count -> assertThat(count).isBetween(8L, 12L));
    }
  }

  @Test
  void cancelsTimerByHandle() {
    long expectedDueMs = cluster.runtime.getClock().getWallTimeMs() + 60_000;
    SendResult result =
        cluster.awaitResult(
            producer.sendAsync(
                Message.builder("orders").key(KEY).delay(Duration.ofMinutes(1)).build()));
    String handle = result.getTimerHandle().orElseThrow();
    Iterator<ErrorCode> results =
        List.of(
                ErrorCode.NONE,
                ErrorCode.TIMER_ALREADY_FIRED,
                ErrorCode.TIMER_NOT_FOUND,
                CancelTimersResponse.UNVERIFIED)
            .iterator();
    cluster.scripts.put(
        FrameType.CANCEL_TIMERS,
        (request, body, handler) -> {
          assertThat(CancelTimersRequest.decode(body).timers())
              .containsExactly(
                  new CancelTimersRequest.Timer(group.records.get(0).position(), expectedDueMs));
          request.sendResponse(new CancelTimersResponse(List.of(results.next())));
        });

    assertThat(group.records.get(0).deliverAtMs())
        .isEqualTo(expectedDueMs)
        .isEqualTo(result.getDeliverAtMs());
    assertThat(cluster.awaitResult(producer.cancelTimerAsync(handle)))
        .isEqualTo(CancelResult.CANCELLED);
    assertThat(cluster.awaitResult(producer.cancelTimerAsync(handle)))
        .isEqualTo(CancelResult.ALREADY_FIRED);
    cluster.awaitFailure(
        producer.cancelTimerAsync(handle), PomeloException.class, ErrorCode.TIMER_NOT_FOUND);
    assertThat(
            cluster.awaitFailure(
                producer.cancelTimerAsync(handle), RequestException.class, ErrorCode.TIMEOUT))
        .hasFieldOrPropertyWithValue("outcomeUnknown", true);
    cluster.awaitFailure(
        producer.cancelTimerAsync(result.getMessageId()),
        PomeloException.class,
        ErrorCode.INVALID_ARGUMENT);
    cluster.awaitFailure(
        producer.cancelTimerAsync(
            handle.replace("-" + expectedDueMs, "-" + (expectedDueMs + 1000))),
        PomeloException.class,
        ErrorCode.INVALID_ARGUMENT);
    assertThat(cluster.awaitResult(sendBody("plain")).getTimerHandle()).isEmpty();
  }

  @Test
  void flushWaitsForEarlierSends() {
    group.electLeader(FakeCluster.NO_LEADER);
    CompletableFuture<SendResult> send = sendBody("first");
    CompletableFuture<Void> flush = producer.flushAsync();
    cluster.runtime.advanceMs(500);
    assertThat(flush).isNotDone();

    group.electLeader(2);
    cluster.awaitResult(flush);
    assertThat(send).isCompleted();
  }

  @Test
  void closingTheClientFlushesAndClosesTheSession() {
    CompletableFuture<SendResult> send = sendBody("first");

    cluster.awaitResult(producer.closeAsync());
    assertThat(send).isCompleted();
    assertThat(group.getSessionCount()).isZero();
    assertThat(cluster.awaitRefusal(sendBody("late"), ErrorCode.INVALID_ARGUMENT))
        .hasMessage("the producer is closed");

    CompletableFuture<SendResult> otherSend =
        cluster.client.newProducer().sendAsync(createMessage(KEY, "second"));
    cluster.awaitResult(cluster.client.closeAsync());
    assertThat(otherSend).isCompleted();
    assertThat(cluster.runtime.isClosed()).isTrue();
    assertThat(cluster.runtime.getAllocatedBytes()).isZero();
    assertThat(cluster.client.closeAsync()).isCompleted();
    assertThatThrownBy(cluster.client::newProducer).hasMessage("the client is closed");
  }

  @Test
  void blockingInCallbackFailsInsteadOfDeadlocking() {
    CompletableFuture<SendResult> blockingSend =
        sendBody("first").thenApply(result -> producer.send(createMessage(KEY, "never sent")));
    CompletableFuture<String> blockingJoin =
        sendBody("second")
            .thenApply(result -> sendBody("third").thenApply(SendResult::getMessageId).join());
    cluster.runtime.advanceMs(100);

    for (CompletableFuture<?> future : List.of(blockingSend, blockingJoin)) {
      assertThatThrownBy(future::join)
          .cause()
          .isInstanceOf(IllegalStateException.class)
          .hasMessageContaining("deadlock");
    }
    assertThat(group.listBodies()).containsExactly("first", "second", "third");
  }

  private CompletableFuture<SendResult> sendBody(String body) {
    return producer.sendAsync(createMessage(KEY, body));
  }
}
