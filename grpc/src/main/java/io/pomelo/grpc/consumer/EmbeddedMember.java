package io.pomelo.grpc.consumer;

import io.pomelo.client.Consumer;
import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.client.consumer.options.PollDemand;
import io.pomelo.client.consumer.pool.DeferredCall;
import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.connector.message.MessageProperties;
import io.pomelo.connector.message.RocketMqMessage;
import io.pomelo.protocol.TopicNames;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A native consumer of one topic, whose handler turns each message into an {@link Offer}. Leases,
 * order across queue splits, progress and failover are thus those of any member of the group.
 */
final class EmbeddedMember implements PollDemand {

  /** {@link WorkerGate} sets the actual limit. */
  private static final int CONCURRENCY = 100_000;

  /** A client's acknowledgement is confirmed at once, and is durable with the next commit. */
  private static final Duration COMMIT_INTERVAL = Duration.ofMillis(100);

  static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(3);

  /** Outlasts any invisibility. The member ends its other calls itself, after CLOSE_TIMEOUT. */
  private static final Duration DRAIN_TIMEOUT = Duration.ofDays(1);

  private final ConsumerEnvironment environment;
  private final SubscriptionName name;
  private final SubscriptionFilter filter;
  private final boolean isFifo;
  private final ClientRuntime runtime;
  private final WorkerGate gate;
  private final java.util.function.Consumer<Offer> offerListener;
  private final CompletableFuture<Consumer> consumer;
  private final CompletableFuture<Void> termination;
  private final BooleanSupplier hasWaitingPoll;
  private final List<Runnable> nextPollTasks = new ArrayList<>();
  private final Set<Offer> openOffers = ConcurrentHashMap.newKeySet();
  private boolean isLeaving;
  private boolean isStopping;

  /** Starts to join the group. {@code offerListener} is called on the event loop. */
  EmbeddedMember(
      ConsumerEnvironment environment,
      SubscriptionName name,
      SubscriptionFilter filter,
      boolean isFifo,
      BooleanSupplier hasWaitingPoll,
      java.util.function.Consumer<Offer> offerListener) {
    this.environment = environment;
    this.hasWaitingPoll = hasWaitingPoll;
    this.name = name;
    this.filter = filter;
    this.isFifo = isFifo;
    this.offerListener = offerListener;
    runtime = environment.gateway().getRuntime();
    MemberBudget budget = environment.budget();
    gate = new WorkerGate(budget);
    ConsumerBuilder builder =
        filter
            .subscribeTopic(
                environment.factory().newEmbeddedConsumer(name.group(), this), name.topic())
            .executor(gate)
            .concurrency(CONCURRENCY)
            .commitInterval(COMMIT_INTERVAL)
            .closeTimeout(DRAIN_TIMEOUT);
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

  /** A consumer that has failed would otherwise wait for its calls for {@link #DRAIN_TIMEOUT}. */
  void stopIfFailed() {
    if (openOffers.stream()
        .limit(1)
        .anyMatch(offer -> offer.getHandlerCall().isConsumerStopped())) {
      stopConsumer();
    }
  }

  /** Returns whether the leaders have accepted the member, and thus its filter. */
  boolean hasJoined() {
    return consumer.state() == Future.State.SUCCESS;
  }

  boolean hasOpenOffers() {
    return !openOffers.isEmpty();
  }

  @Override
  public boolean isPollWaiting() {
    return !isStopping && hasWaitingPoll.getAsBoolean();
  }

  @Override
  public void runAtNextPoll(Runnable task) {
    nextPollTasks.add(task);
  }

  /** A stopping member ignores this, because the poll may have another filter. */
  void onPollAdded() {
    if (!isStopping) {
      nextPollTasks.forEach(Runnable::run);
      nextPollTasks.clear();
    }
  }

  void onOfferTaken() {
    gate.removeOffer();
  }

  /** Leaves the group. Clients have {@link #CLOSE_TIMEOUT} left for their acknowledgements. */
  void stopConsumer() {
    if (!isStopping) {
      isStopping = true;
      leaveGroup(_ -> true);
    }
  }

  /**
   * Like {@link #stopConsumer}, but keeps a retry queue for as long as a client of another topic
   * holds one of its messages.
   */
  void drainConsumer() {
    if (!isLeaving) {
      leaveGroup(offer -> offer.getName().equals(name));
    }
  }

  private void leaveGroup(Predicate<Offer> hasCloseTimeout) {
    isLeaving = true;
    var _ = consumer.thenCompose(Consumer::closeAsync);
    runtime.schedule(
        CLOSE_TIMEOUT,
        () -> openOffers.stream().filter(hasCloseTimeout).forEach(Offer::withdrawMessage));
  }

  private void handleMessage(ReceivedMessage received)
      throws InterruptedException, ExecutionException {
    Offer offer = createOffer(received);
    if (offer == null) {
      return;
    }
    gate.addOffer();
    openOffers.add(offer);
    try {
      runtime.execute(() -> offerListener.accept(offer));
      offer.awaitAcknowledgement();
    } finally {
      openOffers.remove(offer);
    }
  }

  /** Returns null if the filter skips the message. */
  private @Nullable Offer createOffer(ReceivedMessage received) {
    DeferredCall call = DeferredCall.ofCurrentThread();
    RocketMqMessage message = Offer.convertMessage(received, call.hasBody());
    if (!call.isRetry()) {
      return filter.matchesMessage(message)
          ? new Offer(environment, this, received, message, name)
          : null;
    }
    // The members of all the group's topics share its retry topic.
    String topic = received.getTopic();
    if (topic.equals(TopicNames.getRetryTopic(name.group()))) {
      topic = message.getProperties().getOrDefault(MessageProperties.RETRY_TOPIC, name.topic());
    }
    return new Offer(
        environment, this, received, message, new SubscriptionName(name.group(), topic));
  }
}
