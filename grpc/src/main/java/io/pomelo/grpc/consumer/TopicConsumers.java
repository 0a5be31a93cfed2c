package io.pomelo.grpc.consumer;

import apache.rocketmq.v2.Code;
import io.pomelo.client.Producer;
import io.pomelo.client.consumer.ConsumerFactory;
import io.pomelo.client.runtime.ClientFuture;
import io.pomelo.client.runtime.PeriodicTask;
import io.pomelo.grpc.transport.CallException;
import io.pomelo.protocol.Limits;
import io.pomelo.rocketmq.cluster.Gateway;
import io.pomelo.rocketmq.session.FilterExpression;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Creates a {@link TopicConsumer} at a subscription's first poll, and removes it when it is unused.
 */
public final class TopicConsumers {
  private static final Duration TIMEOUT_CHECK_INTERVAL = Duration.ofMillis(100);

  /** A retry that no client here reads waits for a tenth of its age, within these bounds. */
  private static final long MIN_PASS_DELAY_MS = 1000;

  private static final long MAX_PASS_DELAY_MS = TimeUnit.MINUTES.toMillis(1);

  private final ConsumerEnvironment environment;
  private final Gateway gateway;
  private final PeriodicTask timeoutCheck;
  private final Map<SubscriptionName, TopicConsumer> consumers = new HashMap<>();
  private boolean isStopping;

  public TopicConsumers(Gateway gateway, Producer producer, long bufferBytes) {
    this.gateway = gateway;
    environment =
        new ConsumerEnvironment(
            gateway,
            new ConsumerFactory(gateway.getCluster(), /* isInNode= */ true),
            new MemberBudget(bufferBytes),
            new FailureCopier(gateway, producer));
    timeoutCheck =
        new PeriodicTask(gateway.getRuntime(), TIMEOUT_CHECK_INTERVAL, this::checkTimeouts);
  }

  /** Delivers nothing more, and completes when all members have committed and left their groups. */
  public CompletableFuture<Void> stopConsumers() {
    isStopping = true;
    return ClientFuture.afterAll(
        gateway.getRuntime(), consumers.values().stream().map(TopicConsumer::stopMember).toList());
  }

  public void endPolls() {
    consumers.values().forEach(TopicConsumer::endPolls);
  }

  @Nullable TopicConsumer findConsumer(SubscriptionName name) {
    return consumers.get(name);
  }

  @Nullable Receipt findReceipt(SubscriptionName name, String handle) {
    TopicConsumer consumer = consumers.get(name);
    return consumer == null ? null : consumer.getReceipts().findReceipt(handle);
  }

  void addPoll(SubscriptionName name, FilterExpression filter, Poll poll) {
    if (!poll.call().hasEnded()) {
      timeoutCheck.ensureScheduled();
      consumers.computeIfAbsent(name, _ -> createConsumer(name, filter)).addPoll(filter, poll);
    }
  }

  private TopicConsumer createConsumer(SubscriptionName name, FilterExpression filter) {
    if (isStopping) {
      throw new CallException(Code.HA_NOT_AVAILABLE, "the node is stopping");
    }
    Limits.checkLimit(
        "the node's gRPC subscription count",
        consumers.size() + 1L,
        environment.budget().getMaxMemberCount(),
        "subscriptions");
    return new TopicConsumer(environment, name, filter, this::routeOffer);
  }

  private void routeOffer(TopicConsumer source, Offer offer) {
    TopicConsumer target = consumers.get(offer.getName());
    if (target != null) {
      target.addOffer(offer);
      return;
    }
    offer.markTaken();
    if (!offer.isDeliverable() || !offer.isRetry()) {
      offer.withdrawMessage();
      return;
    }
    // Another queue of the retry topic may belong to a node that has a client of the topic.
    long delayMs =
        Math.clamp(
            (gateway.getWallTimeMs() - offer.getMessage().getEnvelope().bornAtMs()) / 10,
            MIN_PASS_DELAY_MS,
            MAX_PASS_DELAY_MS);
    source
        .getReceipts()
        .acknowledgeAfter(
            environment.copier().storeRetry(offer, offer.getAttempt() - 1, delayMs), offer);
  }

  private boolean checkTimeouts() {
    long nowNanos = gateway.getMonotonicNanos();
    consumers
        .values()
        .removeIf(
            consumer -> {
              boolean isUnused = !consumer.checkTimeouts(nowNanos);
              if (isUnused) {
                var _ = consumer.stopMember();
              }
              return isUnused;
            });
    return !consumers.isEmpty();
  }
}
