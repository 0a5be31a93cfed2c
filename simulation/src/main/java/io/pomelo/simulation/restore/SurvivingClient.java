package io.pomelo.simulation.restore;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.client.AdminClient;
import io.pomelo.client.CancelResult;
import io.pomelo.client.Consumer;
import io.pomelo.client.Message;
import io.pomelo.client.MessageHandler;
import io.pomelo.client.ProducerOptions;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.client.SendResult;
import io.pomelo.client.TopicSettings;
import io.pomelo.client.Transaction;
import io.pomelo.client.TransactionProducer;
import io.pomelo.client.TransactionState;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.simulation.cluster.SimulatedCluster;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.workload.ClientMachine;
import io.pomelo.simulation.workload.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An application that sends and consumes in each history of a cluster, and checks the ids. */
final class SurvivingClient {
  private static final String TOPIC = "restored";
  private static final String IDLE_GROUP = "idle";

  /** Enough for a rebalance to follow the traffic. */
  private static final int SKEWED_MESSAGES_PER_GROUP = 500;

  private static final Duration TIMER_DELAY = Duration.ofDays(30);
  private static final long TIMEOUT_NANOS = 120 * Kernel.SECOND;

  private final Kernel kernel;
  private final ClientMachine machine;
  private final Set<String> issuedIds = new HashSet<>();
  private final Map<String, String> deliveredBodiesById = new HashMap<>();

  /** These two are issued before the backup, and so exist in every history. */
  private final String oldTimerHandle;

  private final String oldTransactionId;

  /** What earlier histories have issued. */
  private final List<String> lostTimerHandles = new ArrayList<>();

  private final List<String> lostTransactionIds = new ArrayList<>();

  /** The backup's messages that the consumer group {@link #IDLE_GROUP} has not received. */
  private final Map<String, String> backlogBodiesById = new HashMap<>();

  private @Nullable SimulatedClient process;
  private TransactionProducer producer;
  private boolean isConsumerStopped;
  private int messageCount;

  /** Creates the state that the backup is to contain. */
  SurvivingClient(Kernel kernel, SimulatedCluster cluster) {
    this.kernel = kernel;
    machine = new ClientMachine(kernel, cluster, "survivor", started -> process = started);
    producer = startProducer();
    retryCall(() -> getAdmin().createTopicAsync(TOPIC, 4, TopicSettings.NONE));
    startConsumer();
    oldTimerHandle = sendTimer();
    oldTransactionId = prepareTransaction("old");
  }

  void splitTopic() {
    retryCall(
        () ->
            getAdmin()
                .describeClusterAsync()
                .thenCompose(
                    metadata ->
                        getAdmin()
                            .getGrowth()
                            .raiseQueueCountAsync(
                                TOPIC, metadata.getTopic(TOPIC).getQueueCount() + 2)));
  }

  /** Loads one group with a backlog, and starts a rebalance. */
  void startMoves(int groupId) {
    closeConsumer(startIdleConsumer(_ -> {}));
    ClusterMetadata metadata = retryCall(() -> getAdmin().describeClusterAsync());
    TopicMetadata topic = metadata.getTopic(TOPIC);
    List<CompletableFuture<?>> sends = new ArrayList<>();
    int count = SKEWED_MESSAGES_PER_GROUP * metadata.getGroups().size();
    // The group may own none of the topic's keys.
    for (int index = 0; sends.size() < count && index < 20 * count; index++) {
      String key = "key-" + index % (2 * count);
      if (topic.routeKey(KeyHash.hashKey(key.getBytes(UTF_8))).groupId() == groupId) {
        String body = "backlog-" + index;
        sends.add(
            producer
                .sendAsync(buildMessage(key).body(body).build())
                .thenAccept(
                    result -> backlogBodiesById.put(recordId(result.getMessageId()), body)));
      }
    }
    kernel.runUntil(
        "the backlog is sent",
        TIMEOUT_NANOS,
        () -> sends.stream().allMatch(CompletableFuture::isDone));
    retryCall(() -> getAdmin().getGrowth().startRebalanceAsync());
  }

  private void checkBacklog() {
    Map<String, String> bodiesById = new HashMap<>();
    Consumer consumer =
        startIdleConsumer(
            message -> bodiesById.put(message.getMessageId(), message.getBodyAsString()));
    kernel.runUntil(
        "the backlog of the backup has arrived under its ids",
        TIMEOUT_NANOS,
        () -> bodiesById.entrySet().containsAll(backlogBodiesById.entrySet()));
    closeConsumer(consumer);
  }

  private Consumer startIdleConsumer(MessageHandler handler) {
    return retryCall(
        () -> getProcess().getClient().newConsumer(IDLE_GROUP).topics(TOPIC).startAsync(handler));
  }

  private void closeConsumer(Consumer consumer) {
    kernel.runUntil("the consumer has closed", TIMEOUT_NANOS, consumer.closeAsync()::isDone);
  }

  /** Replaces the process, which ends its connections, sessions and memberships. */
  void restartProcess() {
    process = null;
    machine.crashProcess().run();
    producer = startProducer();
    isConsumerStopped = true;
  }

  /** Issues ids of each kind, and checks that those of other histories name nothing in this one. */
  void useHistory() {
    if (isConsumerStopped) {
      startConsumer();
    }
    if (!backlogBodiesById.isEmpty()) {
      checkBacklog();
    }
    Map<String, String> bodiesById = new HashMap<>();
    List<String> timerHandles = new ArrayList<>();
    List<String> transactionIds = new ArrayList<>();
    for (int remaining = kernel.getRandom().nextInt(3, 12); remaining > 0; remaining--) {
      String body = "plain-" + messageCount;
      Message message = buildMessage("key-" + remaining % 3).body(body).build();
      bodiesById.put(recordId(retryCall(() -> producer.sendAsync(message)).getMessageId()), body);
      timerHandles.add(sendTimer());
      transactionIds.add(prepareTransaction("transaction-" + remaining));
    }
    kernel.runUntil(
        "the surviving consumer has each message under its id",
        TIMEOUT_NANOS,
        () -> deliveredBodiesById.entrySet().containsAll(bodiesById.entrySet()));

    lostTimerHandles.forEach(
        handle -> checkError(() -> producer.cancelTimerAsync(handle), ErrorCode.TIMER_NOT_FOUND));
    lostTransactionIds.forEach(
        id ->
            checkError(
                () -> getAdmin().commitTransactionAsync(id), ErrorCode.TRANSACTION_NOT_FOUND));
    lostTimerHandles.addAll(timerHandles);
    lostTransactionIds.addAll(transactionIds);

    checkError(() -> getAdmin().commitTransactionAsync(oldTransactionId), ErrorCode.NONE);
    if (retryCall(() -> producer.cancelTimerAsync(oldTimerHandle)) != CancelResult.CANCELLED) {
      kernel.failRun("restore: timer " + oldTimerHandle + " of the backup was not cancelled");
    }
  }

  private TransactionProducer startProducer() {
    kernel.runUntil("the client has started", TIMEOUT_NANOS, () -> process != null);
    return getProcess()
        .getClient()
        .newTransactionProducer(
            TOPIC, _ -> TransactionState.UNKNOWN, ProducerOptions.DEFAULT.withBlockWhenFull(false));
  }

  private void startConsumer() {
    isConsumerStopped = false;
    retryCall(
        () ->
            getProcess()
                .getClient()
                .newConsumer(TOPIC)
                .topics(TOPIC)
                .startAsync(this::recordDelivery));
  }

  private void recordDelivery(ReceivedMessage message) {
    String earlierBody = deliveredBodiesById.put(message.getMessageId(), message.getBodyAsString());
    if (earlierBody != null && !earlierBody.equals(message.getBodyAsString())) {
      kernel.failRun("restore: two messages were delivered with id " + message.getMessageId());
    }
  }

  private String sendTimer() {
    SendResult result =
        retryCall(() -> producer.sendAsync(buildMessage("timer").delay(TIMER_DELAY).build()));
    recordId(result.getMessageId());
    return result.getTimerHandle().orElseThrow();
  }

  private String prepareTransaction(String key) {
    Transaction transaction = retryCall(() -> producer.prepareAsync(buildMessage(key).build()));
    return recordId(transaction.getId());
  }

  private Message.Builder buildMessage(String key) {
    return Message.builder(TOPIC).key(key).body("message-" + messageCount++);
  }

  private String recordId(String id) {
    if (!issuedIds.add(id)) {
      kernel.failRun("restore: id " + id + " was issued twice");
    }
    return id;
  }

  private void checkError(Supplier<CompletableFuture<?>> call, ErrorCode expected) {
    ErrorCode actual =
        retryCall(
            () ->
                call.get()
                    .handle((_, failure) -> getErrorCode(failure))
                    .thenCompose(
                        code ->
                            code == ErrorCode.TIMEOUT
                                ? CompletableFuture.<ErrorCode>failedFuture(
                                    new PomeloException(code, "timed out"))
                                : CompletableFuture.completedFuture(code)));
    if (actual != expected) {
      kernel.failRun("restore: an id of another history gave " + actual + ", expected " + expected);
    }
  }

  private static ErrorCode getErrorCode(@Nullable Throwable failure) {
    return switch (failure) {
      case null -> ErrorCode.NONE;
      case PomeloException e -> e.getErrorCode();
      default -> getErrorCode(Objects.requireNonNull(failure.getCause()));
    };
  }

  /** Repeats {@code call} until it succeeds. */
  private <T> T retryCall(Supplier<CompletableFuture<T>> call) {
    long deadlineNanos = kernel.getTimeNanos() + TIMEOUT_NANOS;
    while (true) {
      CompletableFuture<T> result = call.get();
      kernel.runUntil("a call of the surviving client ends", TIMEOUT_NANOS, result::isDone);
      if (!result.isCompletedExceptionally()) {
        return result.join();
      }
      if (kernel.getTimeNanos() >= deadlineNanos) {
        kernel.failRun("restore: a call keeps failing", result.exceptionNow());
      }
      kernel.runFor(100 * Kernel.MILLISECOND);
    }
  }

  private AdminClient getAdmin() {
    return getProcess().getClient().newAdminClient();
  }

  private SimulatedClient getProcess() {
    return Objects.requireNonNull(process);
  }
}
