package io.pomelo.grpc.consumer;

import apache.rocketmq.v2.Code;
import io.pomelo.grpc.transport.CallException;
import io.pomelo.grpc.transport.GrpcConnection;
import io.pomelo.rocketmq.cluster.Gateway;
import io.pomelo.rocketmq.session.FilterExpression;
import io.pomelo.rocketmq.settings.GroupSettings;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Matches the polls of one subscription on this node with the offers of its {@link EmbeddedMember}.
 */
final class TopicConsumer {
  /** After this long without a poll or an invisible message, its queues move to other nodes. */
  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(15);

  private static final int FULL_RESPONSE_BYTES = 1 << 20;

  private final ConsumerEnvironment environment;
  private final Gateway gateway;
  private final SubscriptionName name;
  private final BiConsumer<TopicConsumer, Offer> offerRouter;
  private final ReceiptTable receipts;
  private final ArrayDeque<Offer> offers = new ArrayDeque<>();
  private final Set<Poll> polls = new LinkedHashSet<>();

  /** The time at which each connection that uses {@link #filter} last had a poll waiting. */
  private final Map<GrpcConnection, Long> pollNanosByConnection = new HashMap<>();

  private SubscriptionFilter filter;
  private GroupSettings settings;
  private @Nullable EmbeddedMember member;
  private boolean isDispatchScheduled;
  private boolean isStopped;

  /**
   * {@code offerRouter} gets each offer of this consumer's member, which may be for another topic.
   */
  TopicConsumer(
      ConsumerEnvironment environment,
      SubscriptionName name,
      FilterExpression expression,
      BiConsumer<TopicConsumer, Offer> offerRouter) {
    this.environment = environment;
    this.name = name;
    this.offerRouter = offerRouter;
    gateway = environment.gateway();
    filter = new SubscriptionFilter(expression);
    settings = readSettings();
    receipts = new ReceiptTable(gateway.getRuntime(), environment.copier(), () -> settings);
  }

  ReceiptTable getReceipts() {
    return receipts;
  }

  void addPoll(FilterExpression expression, Poll poll) {
    GrpcConnection connection = poll.call().getConnection();
    if (!filter.isEquivalentTo(expression)) {
      changeFilter(new SubscriptionFilter(expression), connection);
    }
    pollNanosByConnection.put(connection, gateway.getMonotonicNanos());
    receipts.withdrawResponse(poll.attemptId());
    polls.add(poll);
    poll.call().setEndListener(() -> polls.remove(poll));
    startMissingMember();
    scheduleDispatch();
  }

  void addOffer(Offer offer) {
    offers.add(offer);
    scheduleDispatch();
  }

  /** Applies timeouts and changed settings, and returns whether the consumer is still in use. */
  boolean checkTimeouts(long nowNanos) {
    settings = readSettings();
    if (member != null) {
      member.startDeferredWorker();
      if (member.isFifo() != settings.isFifo()) {
        member.stopConsumer();
      }
    }
    receipts.expireReceipts(nowNanos);
    withdrawOffers(offer -> !offer.isDeliverable());
    dispatchOffers();
    for (Poll poll : List.copyOf(polls)) {
      pollNanosByConnection.put(poll.call().getConnection(), nowNanos);
      if (nowNanos - poll.endNanos() >= 0) {
        poll.sendMessages(List.of());
      }
    }
    // A client with invisible messages need not poll, and may come back on another connection.
    pollNanosByConnection
        .entrySet()
        .removeIf(
            entry -> {
              boolean isIdle = nowNanos - entry.getValue() > IDLE_NANOS;
              return entry.getKey().isOpen()
                  ? isIdle && receipts.isEmpty()
                  : isIdle || receipts.isEmpty();
            });
    return !pollNanosByConnection.isEmpty();
  }

  /** Leaves the group for good. Receipts stay valid until the result completes. */
  CompletableFuture<Void> stopMember() {
    isStopped = true;
    if (member != null) {
      member.stopConsumer();
    }
    withdrawOffers(_ -> true);
    return member == null ? CompletableFuture.allOf() : member.getTermination();
  }

  void endPolls() {
    List.copyOf(polls).forEach(poll -> poll.sendMessages(List.of()));
  }

  private GroupSettings readSettings() {
    return GroupSettings.read(gateway.getCluster().getMetadataCache().getMetadata(), name.group());
  }

  /** Clients with different filters would each skip messages that the other one expects. */
  private void changeFilter(SubscriptionFilter newFilter, GrpcConnection connection) {
    if (!polls.isEmpty()
        || pollNanosByConnection.keySet().stream()
            .anyMatch(other -> other.isOpen() && !other.equals(connection))) {
      throw new CallException(
          Code.ILLEGAL_FILTER_EXPRESSION,
          "consumer group '%s' reads topic '%s' with the filter '%s'; stop those consumers before using '%s'"
              .formatted(name.group(), name.topic(), filter.getText(), newFilter.getText()));
    }
    filter = newFilter;
    if (member != null) {
      member.stopConsumer();
    }
  }

  private void startMissingMember() {
    if (member != null || isStopped || polls.isEmpty()) {
      return;
    }
    EmbeddedMember started =
        new EmbeddedMember(
            environment, name, filter, settings.isFifo(), offer -> offerRouter.accept(this, offer));
    member = started;
    var _ =
        started
            .getTermination()
            .whenComplete(
                (_, failure) -> {
                  member = null;
                  if (failure != null && !started.isStopping()) {
                    List.copyOf(polls).forEach(poll -> poll.call().failCall(failure));
                  }
                  startMissingMember();
                });
  }

  /** The offers of one pass of the event loop share a response. */
  private void scheduleDispatch() {
    if (!isDispatchScheduled && !offers.isEmpty() && !polls.isEmpty()) {
      isDispatchScheduled = true;
      gateway.getRuntime().execute(this::dispatchOffers);
    }
  }

  private void dispatchOffers() {
    isDispatchScheduled = false;
    while (!offers.isEmpty()) {
      Poll poll =
          polls.stream()
              .filter(waiting -> waiting.call().getConnection().isWritable())
              .findFirst()
              .orElse(null);
      if (poll == null) {
        return;
      }
      long nowNanos = gateway.getMonotonicNanos();
      // After a pause, this can run before the timer that cancels the call.
      boolean isAbandoned = nowNanos - poll.call().getStartNanos() >= poll.call().getTimeoutNanos();
      List<apache.rocketmq.v2.Message> messages =
          isAbandoned ? List.of() : takeMessages(poll, nowNanos);
      if (isAbandoned || !messages.isEmpty()) {
        poll.sendMessages(messages);
      }
    }
  }

  private List<apache.rocketmq.v2.Message> takeMessages(Poll poll, long nowNanos) {
    List<apache.rocketmq.v2.Message> messages = new ArrayList<>();
    int byteCount = 0;
    while (!offers.isEmpty()
        && messages.size() < poll.batchSize()
        && byteCount < FULL_RESPONSE_BYTES) {
      Offer offer = offers.remove();
      offer.markTaken();
      if (offer.isDeliverable()) {
        messages.add(receipts.addReceipt(offer, poll, nowNanos));
        byteCount += messages.getLast().getSerializedSize();
      } else {
        offer.withdrawMessage();
      }
    }
    return messages;
  }

  private void withdrawOffers(Predicate<Offer> condition) {
    offers.removeIf(
        offer -> {
          boolean isWithdrawn = condition.test(offer);
          if (isWithdrawn) {
            offer.markTaken();
            offer.withdrawMessage();
          }
          return isWithdrawn;
        });
  }
}
