package io.pomelo.simulation.scenario;

import static io.pomelo.simulation.scenario.ScriptedTopic.listBodies;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.pomelo.bench.checker.Outage;
import io.pomelo.client.Message;
import io.pomelo.client.Producer;
import io.pomelo.client.SendRefusedException;
import io.pomelo.client.SendResult;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.consumer.CommitProgressRequest;
import io.pomelo.protocol.consumer.FetchRequest;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.producer.ProduceBatch;
import io.pomelo.simulation.cluster.SingleRequest;
import io.pomelo.simulation.kernel.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class OrderingScenarioTest {
  /**
   * The first of a key's pipelined batches gets a retryable error. Expected: its successors are not
   * stored; after the retry, all arrive in order.
   */
  @Test
  void f29PipelinedSendsAreNotStoredBeforeARefusedPredecessor() {
    Scenario scenario = new Scenario();
    ScriptedTopic topic = new ScriptedTopic(scenario, "scripted", 1);
    topic.sendBodies(List.of("first"));
    AtomicInteger batchCount = new AtomicInteger();
    scenario.observeRequests(
        FrameType.PRODUCE,
        body -> {
          if (body.toString(UTF_8).contains("message-") && batchCount.getAndIncrement() == 0) {
            requireFutureMetadata(body);
          }
        });
    long refusalCount = scenario.countErrors(ErrorCode.METADATA_STALE);
    // Large bodies fill several batches, which all arrive before the client learns of the refusal.
    List<String> bodies =
        listBodies(0, 10).stream().map(body -> body + " ".repeat(300_000)).toList();
    Runnable unblockResponses =
        scenario.awaitLeader().getHost().blockTarget(topic.sender.machine.getHost());
    List<CompletableFuture<SendResult>> sends = bodies.stream().map(topic::startSend).toList();
    scenario.runForMs(100);

    assertThat(batchCount).hasValueGreaterThan(1);
    assertThat(scenario.countErrors(ErrorCode.METADATA_STALE)).isGreaterThan(refusalCount);
    assertThat(scenario.cluster.allBrokersMatch(broker -> topic.getEndOffset(broker) == 1))
        .isTrue();
    unblockResponses.run();
    sends.forEach(scenario::awaitResult);
    assertThat(topic.startConsumer().awaitBodies(11).stream().skip(1).map(String::strip))
        .containsExactlyElementsOf(listBodies(0, 10));
    scenario.checkPromises();
  }

  /**
   * A consumer holds messages 0 to 9, a second one joins, 10 to 19 arrive, and the first closes.
   * Expected: the second receives 0 to 19 in order.
   */
  @Test
  void f30SuccessorStartsAtTheFirstUnacknowledgedMessage() {
    Scenario scenario = new Scenario();
    // One queue moves when the successor joins, and the other when the first consumer closes.
    ScriptedTopic topic = new ScriptedTopic(scenario, "scripted", 2);
    RecordingConsumer first = topic.startConsumer();
    first.setFailing(true);
    topic.listKeys().forEach(key -> topic.sendBodies(key, listBodies(0, 10)));
    scenario.runUntil("the consumer has received the messages", first::hasFailed);
    RecordingConsumer successor = topic.startConsumer();
    topic.listKeys().forEach(key -> topic.sendBodies(key, listBodies(10, 20)));
    assertThat(successor.awaitBodies(20)).isEqualTo(listBodies(0, 20));

    scenario.awaitResult(first.consumer.closeAsync());

    assertThat(successor.awaitBodies(40).stream().skip(20))
        .containsExactlyElementsOf(listBodies(0, 20));
    scenario.checkPromises();
  }

  /**
   * A consumer with prefetched messages is paused past its lease and a leader change. Expected: it
   * handles none of them; its commit and fetch get {@code UNKNOWN_MEMBER}.
   */
  @Test
  void f31ConsumerPausedPastItsLeaseIsFencedAndDropsItsPrefetchedMessages() {
    Scenario scenario = new Scenario();
    ScriptedTopic topic = new ScriptedTopic(scenario, "scripted", 1);
    CompletableFuture<CommitProgressRequest> firstCommit = new CompletableFuture<>();
    scenario.observeRequests(
        FrameType.COMMIT_PROGRESS,
        body -> {
          CommitProgressRequest request = CommitProgressRequest.decode(body);
          if (request.commits().stream()
              .anyMatch(commit -> commit.queueId() == topic.getFirstQueueId())) {
            firstCommit.complete(request);
          }
        });
    RecordingConsumer paused = topic.startConsumer();
    topic.sendBodies(listBodies(0, 10));
    paused.awaitBodies(10);
    paused.setFailing(true);
    topic.sendBodies(listBodies(10, 20));
    scenario.runUntil("the consumer has received the messages", paused::hasFailed);
    Runnable resume = paused.host.machine.pauseProcess();
    paused.setFailing(false);
    assertThat(topic.startConsumer().awaitBodies(10)).isEqualTo(listBodies(10, 20));
    scenario.replaceLeader();

    resume.run();
    scenario.runForMs(5000);

    assertThat(paused.getBodies()).isEqualTo(listBodies(0, 10));
    CommitProgressRequest commit = firstCommit.resultNow();
    assertMemberIsUnknown(scenario, paused.host, FrameType.COMMIT_PROGRESS, commit);
    assertMemberIsUnknown(
        scenario,
        paused.host,
        FrameType.FETCH,
        new FetchRequest(
            commit.membershipId(),
            commit.commits().getFirst().epoch(),
            topic.getFirstQueueId(),
            10,
            20,
            KeyHash.NO_KEY,
            1000));
    scenario.checkPromises();
  }

  /**
   * The group of a key with a backlog is down. Expected: the key's sends wait or are refused, and
   * never go to another group; order holds.
   */
  @Test
  void f32KeyOfAnUnavailableGroupIsRefusedAndNeverMoves() {
    Scenario scenario = new Scenario(2);
    ScriptedTopic topic = new ScriptedTopic(scenario, "scripted", 2);
    List<String> keys = topic.listKeys();
    Function<String, Message> createMessage =
        body -> topic.buildMessage(body).key(keys.getLast()).build();
    topic.sendBodies(keys.getLast(), listBodies(0, 10));
    Outage outage = scenario.beginMajorityOutage();
    List<Runnable> restarts =
        scenario.cluster.getBrokerGroups().getLast().getMachines().stream()
            .map(Scenario::stopNode)
            .toList();
    scenario.runForMs(100);

    Producer producer =
        topic.sender.client.newProducer(
            ScriptedClient.PRODUCER_OPTIONS.withSendTimeout(Duration.ofSeconds(3)));
    assertThatThrownBy(
            () -> scenario.awaitResult(producer.sendAsync(createMessage.apply("refused"))))
        .hasCauseInstanceOf(SendRefusedException.class);
    List<CompletableFuture<SendResult>> waitingSends =
        listBodies(10, 20).stream()
            .map(createMessage)
            .map(topic.sender.producer::sendAsync)
            .toList();
    topic.sendMessages(List.of(topic.buildMessage("other group").key(keys.getFirst()).build()));
    assertThat(waitingSends).noneMatch(CompletableFuture::isDone);
    restarts.forEach(Runnable::run);
    outage.close();

    assertThat(topic.startConsumer().awaitBodies(21))
        .filteredOn(body -> !body.equals("other group"))
        .isEqualTo(listBodies(0, 20));
    assertThat(topic.getEndOffset(Scenario.getReplica(scenario.awaitLeader()).getStateMachine()))
        .as("messages in the available group")
        .isEqualTo(1);
    scenario.checkPromises();
  }

  /** Rewrites a batch's header in transit, so that the leader refuses it with a retryable error. */
  private static void requireFutureMetadata(ByteBuf body) {
    ProduceBatch batch = ProduceBatch.decode(body);
    new ProduceBatch(
            batch.sessionId(),
            batch.epoch(),
            batch.sequence(),
            batch.acknowledgedSequence(),
            Long.MAX_VALUE,
            batch.recordCount())
        .encode(body.clear());
  }

  private static void assertMemberIsUnknown(
      Scenario scenario, ScriptedClient source, FrameType type, Encodable request) {
    CompletableFuture<ErrorCode> result = new CompletableFuture<>();
    SingleRequest.sendRequest(
        source.machine.getHost(),
        new EventLoop(source.process.getProcess(), () -> {}),
        scenario.awaitLeader(),
        type,
        request,
        _ -> result.complete(ErrorCode.NONE),
        (errorCode, _) -> result.complete(errorCode));
    assertThat(scenario.awaitResult(result)).isEqualTo(ErrorCode.UNKNOWN_MEMBER);
  }
}
