package io.pomelo.grpc.consumer;

import apache.rocketmq.v2.Code;
import io.netty.buffer.Unpooled;
import io.pomelo.client.Producer;
import io.pomelo.client.consumer.ConsumerFactory;
import io.pomelo.client.inspection.ClusterPositionResolver;
import io.pomelo.client.runtime.ClientFuture;
import io.pomelo.client.runtime.PeriodicTask;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.settings.FilterExpression;
import io.pomelo.grpc.transport.CallException;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Limits;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Creates a {@link TopicConsumer} at a subscription's first poll, and removes it when it is unused.
 */
public final class TopicConsumers {
  private static final Duration TIMEOUT_CHECK_INTERVAL = Duration.ofMillis(100);
  private static final long ANNOUNCEMENT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final ConsumerEnvironment environment;
  private final Gateway gateway;
  private final PeriodicTask timeoutCheck;
  private final Map<SubscriptionName, TopicConsumer> consumers = new HashMap<>();
  private long nextAnnouncementNanos;
  private boolean isStopping;

  public TopicConsumers(Gateway gateway, Producer producer, long bufferBytes) {
    this.gateway = gateway;
    nextAnnouncementNanos = gateway.getMonotonicNanos();
    PeerNodes peers = new PeerNodes(gateway);
    environment =
        new ConsumerEnvironment(
            gateway,
            new ConsumerFactory(
                gateway.getCluster(),
                new ClusterPositionResolver(gateway.getCluster()),
                /* isInNode= */ true),
            new MemberBudget(bufferBytes),
            new BodyLoader(gateway.getRuntime(), bufferBytes),
            peers,
            new AttemptCounts(gateway.getRuntime(), peers),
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

  /** Returns the items of the response to a {@link PeerRequest}. */
  public CompletableFuture<List<? extends Encodable>> handlePeerRequest(byte[] body) {
    List<? extends Encodable> items = List.of();
    switch (PeerRequest.decode(Unpooled.wrappedBuffer(body))) {
      case PeerRequest.AnnounceOffers request ->
          request.names().stream()
              .map(consumers::get)
              .filter(Objects::nonNull)
              .forEach(consumer -> consumer.addLender(request.nodeId()));
      case PeerRequest.BorrowOffers request -> {
        TopicConsumer consumer = consumers.get(request.name());
        items = consumer == null ? items : consumer.lendOffers(request);
      }
      case PeerRequest.RenewLoans request -> {
        TopicConsumer consumer = consumers.get(request.name());
        items =
            consumer == null
                ? items
                : encodeIds(consumer.getLender().renewLoans(request.loanIds()));
      }
      case PeerRequest.EndLoan request -> {
        TopicConsumer consumer = consumers.get(request.name());
        if (consumer != null) {
          return consumer
              .getLender()
              .endLoan(request)
              .thenApply(
                  isConfirmed -> encodeIds(isConfirmed ? List.of(request.loanId()) : List.of()));
        }
      }
      case PeerRequest.StoreAttempts request ->
          environment.attempts().mergeEntries(request.entries());
      case PeerRequest.ListAttempts _ -> items = environment.attempts().listEntries();
    }
    return CompletableFuture.completedFuture(items);
  }

  private static List<Encodable> encodeIds(List<Long> loanIds) {
    return loanIds.stream().<Encodable>map(id -> target -> target.writeLong(id)).toList();
  }

  @Nullable TopicConsumer findConsumer(SubscriptionName name) {
    return consumers.get(name);
  }

  @Nullable Receipt findReceipt(SubscriptionName name, String handle) {
    TopicConsumer consumer = consumers.get(name);
    return consumer == null ? null : consumer.getReceipts().findReceipt(handle);
  }

  void addPoll(SubscriptionName name, Poll poll) {
    if (!poll.call().hasEnded()) {
      timeoutCheck.ensureScheduled();
      consumers.computeIfAbsent(name, _ -> createConsumer(name, poll.filter())).addPoll(poll);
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
    if (target != null && target.hasClients()) {
      target.addOffer(offer);
      return;
    }
    offer.markTaken();
    if (!offer.isDeliverable() || !offer.getHandlerCall().isRetry()) {
      offer.withdrawMessage();
      return;
    }
    // Another queue of the retry topic may belong to a node that has a client of the topic.
    source.getReceipts().acknowledgeAfter(environment.copier().passRetry(offer), offer);
  }

  private boolean checkTimeouts() {
    long nowNanos = gateway.getMonotonicNanos();
    consumers.values().removeIf(consumer -> !consumer.checkTimeouts(nowNanos));
    if (nowNanos - nextAnnouncementNanos >= 0) {
      announceOffers(nowNanos);
    }
    return !consumers.isEmpty();
  }

  private void announceOffers(long nowNanos) {
    List<SubscriptionName> names =
        consumers.entrySet().stream()
            .filter(entry -> entry.getValue().hasOffersToLend(nowNanos))
            .map(Map.Entry::getKey)
            .toList();
    if (!names.isEmpty()) {
      nextAnnouncementNanos = nowNanos + ANNOUNCEMENT_INTERVAL_NANOS;
      environment
          .peers()
          .notifyOtherNodes(new PeerRequest.AnnounceOffers(gateway.getNodeId(), names));
    }
  }
}
