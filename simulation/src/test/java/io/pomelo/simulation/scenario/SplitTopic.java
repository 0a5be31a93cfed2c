package io.pomelo.simulation.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.AdminClient;
import io.pomelo.client.Consumer;
import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.Message;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.client.ResetPlan;
import io.pomelo.client.ResetTarget;
import io.pomelo.client.Transaction;
import io.pomelo.client.TransactionProducer;
import io.pomelo.client.TransactionState;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.consumer.JoinGroupRequest;
import io.pomelo.protocol.consumer.StartPosition;
import io.pomelo.protocol.consumer.TopicSubscription;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.simulation.cluster.SingleRequest;
import io.pomelo.simulation.kernel.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * A topic that starts with one queue, its consumer group, and an operator who splits or moves them.
 */
final class SplitTopic {
  /** The name of the topic and of its consumer group. */
  static final String NAME = "split";

  final Scenario scenario;
  final ScriptedTopic topic;
  final int sourceGroupId;
  final AdminClient admin;
  final List<String> handledBodies = new ArrayList<>();
  final Set<String> failingBodies = new HashSet<>();

  private final TransactionProducer transactionProducer;

  /** With several broker groups, the first split also moves some of the new queues. */
  SplitTopic(int groupCount) {
    this(new Scenario(groupCount));
  }

  SplitTopic(Scenario scenario) {
    this.scenario = scenario;
    topic = new ScriptedTopic(scenario, NAME, 1);
    sourceGroupId = topic.metadata.queueRanges().getFirst().groupId();
    admin = topic.sender.client.newAdminClient();
    transactionProducer = topic.sender.newTransactionProducer(_ -> TransactionState.UNKNOWN);
  }

  void raiseQueueCount(int queueCount) {
    scenario.awaitResult(admin.getGrowth().raiseQueueCountAsync(NAME, queueCount));
    scenario.runForMs(500);
  }

  /** Moves the first queue to the other broker group, or splits it. */
  void splitOrMove(boolean isMove) {
    if (isMove) {
      startMove();
      awaitQueueInOtherGroup();
    } else {
      raiseQueueCount(2);
    }
  }

  /**
   * Ends a move. The checks of the cluster's health would wait for the nodes of the removed group.
   */
  void shutDownSource() {
    scenario.runUntil(
        "the source is removed",
        () -> scenario.cluster.listRemovedGroupIds().contains(sourceGroupId));
    scenario.cluster.shutDownGroup(sourceGroupId);
  }

  void startMove() {
    scenario.awaitResult(
        admin.getGrowth().setGroupStatusAsync(sourceGroupId, GroupStatus.DRAINING));
  }

  void awaitQueueInOtherGroup() {
    for (int pollCount = 0;
        scenario.awaitResult(admin.describeTopicAsync(NAME)).queueRanges().stream()
            .allMatch(range -> range.groupId() == sourceGroupId);
        pollCount++) {
      assertThat(pollCount).as("polls until a queue has moved").isLessThan(300);
      scenario.runForMs(100);
    }
  }

  /** Returns another key that shares the queue of {@code key} while there are few. */
  static String findKeyNear(String key) {
    return IntStream.range(0, 1000)
        .mapToObj(number -> key + number)
        .min(
            Comparator.comparingLong(
                other -> Math.abs(hashForRouting(other) - hashForRouting(key))))
        .orElseThrow();
  }

  private static long hashForRouting(String key) {
    return KeyHash.getRoutingHash(KeyHash.hashKey(key.getBytes(UTF_8)));
  }

  /** Returns the index of the queue that has {@code key}. */
  int findQueueIndex(String key) {
    long routingHash = hashForRouting(key);
    return scenario.awaitResult(admin.describeTopicAsync(NAME)).listQueues().stream()
        .filter(queue -> queue.hashRange().contains(routingHash))
        .findFirst()
        .orElseThrow()
        .index();
  }

  void sendBodies(String... bodies) {
    topic.sendBodies(List.of(bodies));
  }

  void sendTimer(String body) {
    topic.sendMessages(List.of(topic.buildMessage(body).delay(Duration.ofMillis(100)).build()));
    scenario.runForMs(2000);
  }

  Transaction prepareTransaction(String... bodies) {
    return prepareMessages(
        Arrays.stream(bodies).map(body -> topic.buildMessage(body).build()).toList());
  }

  Transaction prepareMessages(List<Message> messages) {
    return scenario.awaitResult(transactionProducer.prepareAsync(messages));
  }

  ResetPlan planReset(ResetTarget target) {

    return scenario.awaitResult(admin.getConsumerGroups().planResetAsync(NAME, NAME, target));
  }

  /** Also clears {@link #handledBodies}. */
  void applyReset(ResetPlan plan) {
    handledBodies.clear();
    scenario.awaitResult(admin.getConsumerGroups().applyResetAsync(plan));
  }

  String addDeadLetter(String messageId) {
    return scenario.awaitResult(admin.getDeadLetters().addDeadLetterAsync(NAME, messageId));
  }

  void createSubscription() {
    scenario.awaitResult(startConsumer(ConsumerBuilder::ordered).closeAsync());
  }

  /** Joins as a client of release 0.3 does, and sends no heartbeat, so the lease ends in 4.2 s. */
  void joinAsOutdatedMember(TopicMetadata subscribedTopic) {
    callLeader(
        subscribedTopic.queueRanges().getFirst().groupId(),
        FrameType.JOIN_GROUP,
        new JoinGroupRequest(
            NAME,
            /* memberId= */ 1,
            /* requiredMetadataVersion= */ 0,
            StartPosition.EARLIEST,
            List.of(new TopicSubscription(subscribedTopic.topicId(), List.of()))));
  }

  void callLeader(int groupId, FrameType type, Encodable body) {
    CompletableFuture<Boolean> response = new CompletableFuture<>();
    SingleRequest.sendRequest(
        topic.sender.machine.getHost(),
        new EventLoop(topic.sender.process.getProcess(), () -> {}),
        scenario.cluster.getBrokerGroups().get(groupId).findLeader().orElseThrow(),
        type,
        body,
        _ -> response.complete(true),
        (errorCode, error) ->
            response.completeExceptionally(new PomeloException(errorCode, error.message())));
    scenario.awaitResult(response);
  }

  Consumer startConsumer(UnaryOperator<ConsumerBuilder> configuration) {
    return startHandler(configuration.apply(newConsumer().topics(NAME)));
  }

  ConsumerBuilder newConsumer() {
    return new ScriptedClient(scenario).client.newConsumer(NAME);
  }

  Consumer startHandler(ConsumerBuilder builder) {
    Duration backoff = Duration.ofMillis(100);
    return scenario.awaitResult(
        builder.retryBackoff(backoff, backoff).startAsync(this::handleMessage));
  }

  /** Returns {@link #handledBodies} after the consumers have had 3 s. */
  List<String> collectBodies() {
    scenario.runForMs(3000);
    return handledBodies;
  }

  /** Starts {@code operation} inside the first handler call for "2", which lasts {@code callMs}. */
  CompletableFuture<Void> runDuringCall(long callMs, Supplier<CompletableFuture<Void>> operation) {
    List<CompletableFuture<Void>> results = new ArrayList<>();
    var _ =
        newConsumer()
            .topics(NAME)
            .startAsync(
                message -> {
                  if (message.getBodyAsString().equals("2") && results.isEmpty()) {
                    results.add(operation.get());
                    scenario.runForMs(callMs);
                  }
                  handledBodies.add(message.getBodyAsString());
                });
    scenario.runForMs(callMs + 4000);
    return results.getFirst();
  }

  private void handleMessage(ReceivedMessage message) throws IOException {
    String body = message.getBodyAsString();
    if (failingBodies.contains(body)) {
      throw new IOException("injected failure for " + body);
    }
    handledBodies.add(body);
  }
}
