package io.pomelo.grpc.consumer;

import io.pomelo.client.Consumer;
import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.protocol.TopicNames;
import io.pomelo.rocketmq.message.MessageProperties;
import io.pomelo.rocketmq.message.RocketMqMessage;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/**
 * A native consumer of one topic, whose handler turns each message into an {@link Offer}. Leases,
 * order across queue splits, progress and failover are thus those of any member of the group.
 */
final class EmbeddedMember {
  /** The order key of a retry that is stored without one. */
  static final String RETRY_KEY_PROPERTY = "rocketmq.retry_key";

  /** {@link WorkerGate} sets the actual limit. */
  private static final int CONCURRENCY = 100_000;

  /** A client's acknowledgement is confirmed at once, and is durable with the next commit. */
  private static final Duration COMMIT_INTERVAL = Duration.ofMillis(100);

  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(3);

  private final SubscriptionName name;
  private final SubscriptionFilter filter;
  private final boolean isFifo;
  private final ClientRuntime runtime;
  private final WorkerGate gate;
  private final java.util.function.Consumer<Offer> offerListener;
  private final CompletableFuture<Consumer> consumer;
  private final CompletableFuture<Void> termination;
  private boolean isStopping;

  /** Starts to join the group. {@code offerListener} is called on the event loop. */
  EmbeddedMember(
      ConsumerEnvironment environment,
      SubscriptionName name,
      SubscriptionFilter filter,
      boolean isFifo,
      java.util.function.Consumer<Offer> offerListener) {
    this.name = name;
    this.filter = filter;
    this.isFifo = isFifo;
    this.offerListener = offerListener;
    runtime = environment.gateway().getRuntime();
    MemberBudget budget = environment.budget();
    gate = new WorkerGate(budget);
    ConsumerBuilder builder =
        filter
            .subscribeTopic(environment.factory().newConsumer(name.group()), name.topic())
            .executor(gate)
            .concurrency(CONCURRENCY)
            .commitInterval(COMMIT_INTERVAL)
            .closeTimeout(CLOSE_TIMEOUT);
    int prefetchBytes = budget.acquirePrefetchBytes();
    CompletableFuture<?> retryTopic =
        isFifo
            ? CompletableFuture.allOf()
            : environment.gateway().createMissingTopic(TopicNames.getRetryTopic(name.group()), 1);
    consumer =
        retryTopic.thenCompose(
            _ ->
                (isFifo ? builder.ordered() : builder.unordered())
                    .prefetchBytes(prefetchBytes)
                    .startAsync(this::handleMessage));
    termination =
        consumer
            .thenCompose(Consumer::getTermination)
            .whenCompleteAsync((_, _) -> budget.releasePrefetchBytes(prefetchBytes), runtime);
  }

  boolean isFifo() {
    return isFifo;
  }

  /**
   * Returns a future that completes on the event loop, and fails if the start or the consumer does.
   */
  CompletableFuture<Void> getTermination() {
    return termination;
  }

  boolean isStopping() {
    return isStopping;
  }

  /** Continues after other members have returned workers to the budget. */
  void startDeferredWorker() {
    gate.startDeferredWorker();
  }

  /** Leaves the group. Clients have {@link #CLOSE_TIMEOUT} left for their acknowledgements. */
  void stopConsumer() {
    if (!isStopping) {
      isStopping = true;
      var _ = consumer.thenCompose(Consumer::closeAsync);
    }
  }

  private void handleMessage(ReceivedMessage received)
      throws InterruptedException, ExecutionException {
    RocketMqMessage message =
        RocketMqMessage.fromNative(
            received::getMessageId,
            received.getKey(),
            received.getTag(),
            received.getProperties(),
            received.getCreatedAtMs(),
            received.getBody());
    SubscriptionName target = name;
    int attempt = received.getAttempt();
    if (!received.getTopic().equals(name.topic())) {
      // The members of all the group's topics share its retry topic.
      Map<String, String> properties = message.getProperties();
      target =
          new SubscriptionName(
              name.group(), properties.getOrDefault(MessageProperties.RETRY_TOPIC, name.topic()));
      attempt =
          Math.clamp(
              (long) attempt + message.getEnvelope().reconsumeCount(), 1, Integer.MAX_VALUE - 1);
      String key = properties.remove(RETRY_KEY_PROPERTY);
      if (key != null) {
        properties.put(MessageProperties.SHARDING_KEY, key);
      }
    } else if (!filter.matchesMessage(message)) {
      return;
    }
    Offer offer = new Offer(received, message, target, attempt, gate::removeOffer);
    gate.addOffer();
    runtime.execute(() -> offerListener.accept(offer));
    offer.awaitAcknowledgement();
  }
}
