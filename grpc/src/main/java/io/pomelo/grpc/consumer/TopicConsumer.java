package io.pomelo.grpc.consumer;

import apache.rocketmq.v2.Code;
import io.pomelo.client.runtime.ClientFuture;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.settings.FilterExpression;
import io.pomelo.connector.settings.GroupSettings;
import io.pomelo.grpc.consumer.PeerRequest.BorrowOffers;
import io.pomelo.grpc.consumer.PeerRequest.Loan;
import io.pomelo.grpc.transport.CallException;
import io.pomelo.grpc.transport.GrpcClient;
import io.pomelo.grpc.transport.GrpcConnection;
import io.pomelo.grpc.transport.Statuses;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Matches the polls of one subscription on this node with the offers of its {@link EmbeddedMember}.
 */
final class TopicConsumer {
  /** After this long without a poll or an invisible message, its queues move to other nodes. */
  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** A push consumer that has not answered a ping for this long is given no message. */
  private static final long MAX_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A body is loaded if a poll has waited this recently, since a busy client returns soon. */
  private static final long RECENT_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /**
   * A new member's offers arrive one by one. A simple consumer's poll waits this long for a full
   * batch, or one that polls less often than IDLE_NANOS would always get a single message.
   */
  private static final long LINGER_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /**
   * A FIFO push consumer handles its cached messages even after this node has failed, so it gets
   * few. Those older than SLOW_CALL_NANOS do not count, or slow keys would block the others.
   */
  private static final int MAX_CACHED_FIFO_MESSAGES = 64;

  private static final long SLOW_CALL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A client that has not answered a ping for this long keeps no queue on this node. */
  private static final long ABSENCE_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Other nodes can take the offers once one has waited this long, or no client has polled. */
  private static final long LENDING_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * A client's last poll, which was waiting at {@code timeNanos}.
   *
   * @param isRedirected see {@link #isRedirected}
   */
  private record LastPoll(
      GrpcClient client,
      GrpcConnection connection,
      boolean expectsPingAnswers,
      boolean isRedirected,
      long timeNanos) {
    boolean isClientPresent(long nowNanos) {
      return !isRedirected
          && connection.isOpen()
          && !client.isTerminated()
          && (!expectsPingAnswers
              || connection.getProbe().getSilenceNanos(nowNanos) < ABSENCE_NANOS);
    }
  }

  private final ConsumerEnvironment environment;
  private final Gateway gateway;
  private final SubscriptionName name;
  private final BiConsumer<TopicConsumer, Offer> offerRouter;
  private final ReceiptTable receipts;
  private final OfferQueue offers;
  private final OfferLender lender;
  private final OfferBorrower borrower;
  private final Set<Poll> polls = new LinkedHashSet<>();

  /** Polls with another filter, which wait until the leaders accept or refuse {@link #filter}. */
  private final Set<Poll> deferredPolls = new LinkedHashSet<>();

  /** The clients that use {@link #filter}. */
  private final Map<GrpcClient, LastPoll> lastPollsByClient = new HashMap<>();

  /** {@link #member}, and earlier ones that have not left the group yet. */
  private final List<EmbeddedMember> members = new ArrayList<>();

  private SubscriptionFilter filter;
  private GroupSettings settings;
  private @Nullable EmbeddedMember member;
  private long lastPollNanos;

  /** The time of the last poll, or of the last request of another node for its poll. */
  private long lastDemandNanos;

  private long firstOfferNanos;
  private boolean hasMemberOffered;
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
    receipts = new ReceiptTable(environment, () -> settings, this::scheduleDispatch);
    offers =
        new OfferQueue(
            receipts,
            () -> gateway.getMonotonicNanos() - lastDemandNanos < RECENT_POLL_NANOS,
            this::scheduleDispatch);
    lender = new OfferLender(environment, receipts);
    borrower =
        new OfferBorrower(
            environment, name, this::createBorrowRequest, this::dispatchBorrowedMessages);
  }

  ReceiptTable getReceipts() {
    return receipts;
  }

  OfferLender getLender() {
    return lender;
  }

  /** Includes the clients of other nodes that hold one of this node's messages. */
  boolean hasClients() {
    return !lastPollsByClient.isEmpty() || lender.hasLoans();
  }

  boolean hasOffersToLend(long nowNanos) {
    return offers.getOfferCount() > 0
        && hasAttemptCounts()
        && (nowNanos - lastPollNanos > LENDING_DELAY_NANOS
            || offers.hasOfferFromBefore(nowNanos - LENDING_DELAY_NANOS));
  }

  List<Loan> lendOffers(BorrowOffers request) {
    long nowNanos = gateway.getMonotonicNanos();
    if (!hasOffersToLend(nowNanos) || !filter.isEquivalentTo(request.filter())) {
      return List.of();
    }
    lastDemandNanos = nowNanos;
    members.forEach(EmbeddedMember::onPollAdded);
    return offers.takeOffers(request.maxCount(), _ -> true).stream()
        .map(lender::lendOffer)
        .toList();
  }

  void addLender(int nodeId) {
    borrower.addLender(nodeId);
    borrower.borrowOffers();
  }

  void addPoll(Poll poll) {
    if (member == null && isRedirected(poll)) {
      poll.sendMessages(List.of());
      return;
    }
    if (!filter.isEquivalentTo(poll.filter()) && !tryChangeFilter(poll)) {
      return;
    }
    recordPoll(poll, gateway.getMonotonicNanos());
    receipts.withdrawResponse(poll.attemptId());
    polls.add(poll);
    poll.call().setEndListener(() -> polls.remove(poll));
    members.forEach(EmbeddedMember::onPollAdded);
    startMissingMember();
    scheduleDispatch();
    borrower.borrowOffers();
  }

  void addOffer(Offer offer) {
    if (!hasMemberOffered) {
      hasMemberOffered = true;
      firstOfferNanos = gateway.getMonotonicNanos();
    }
    offers.addOffer(offer);
    scheduleDispatch();
  }

  /** Applies timeouts and changed settings, and returns whether the consumer is still in use. */
  boolean checkTimeouts(long nowNanos) {
    settings = readSettings();
    members.forEach(EmbeddedMember::startDeferredWorker);
    members.forEach(EmbeddedMember::stopIfFailed);
    if (members.stream().anyMatch(running -> running.isFifo() != settings.isFifo())) {
      stopMembers();
    }
    lender.expireLoans(nowNanos);
    borrower.renewLoans(nowNanos);
    receipts.expireReceipts(nowNanos);
    receipts.takeDueOffers(nowNanos).forEach(offers::addOffer);
    offers.withdrawOffers(offer -> !offer.isDeliverable());
    dispatchOffers();
    borrower.borrowOffers();
    if (environment.loader().hasWaitingLoads()) {
      offers.unloadBodies();
    }
    resumeDeferredPolls();
    boolean isJoining = !isStopped && !isFilterAccepted();
    List.copyOf(deferredPolls).forEach(poll -> poll.endIfDue(nowNanos, isJoining));
    for (Poll poll : List.copyOf(polls)) {
      if (recordPoll(poll, nowNanos).isClientPresent(nowNanos)
          && !(poll.isOneOfGroups() && hasSilentGroup())) {
        poll.endIfDue(nowNanos, isJoining);
      } else {
        poll.sendMessages(List.of());
      }
    }
    removeIdleClients(nowNanos);
    return hasClients() || !members.isEmpty() || !deferredPolls.isEmpty();
  }

  /** Leaves the group for good. Receipts stay valid until the result completes. */
  CompletableFuture<Void> stopMember() {
    isStopped = true;
    stopMembers();
    offers.withdrawOffers(_ -> true);
    return ClientFuture.afterAll(
        gateway.getRuntime(),
        Stream.concat(
                members.stream().map(EmbeddedMember::getTermination),
                Stream.of(borrower.awaitReturns(EmbeddedMember.CLOSE_TIMEOUT)))
            .toList());
  }

  void endPolls() {
    List.copyOf(polls).forEach(poll -> poll.sendMessages(List.of()));
    List.copyOf(deferredPolls).forEach(poll -> poll.sendMessages(List.of()));
  }

  /**
   * Returns whether the client must get its messages from its other nodes. They neither announce
   * their offers to a removed node nor have its address to borrow from it.
   */
  private boolean isRedirected(Poll poll) {
    return poll.isOneOfGroups() && gateway.getMetadata().findNode(gateway.getNodeId()) == null;
  }

  /** Another node may reach that group, so a client that polls others too must not wait here. */
  private boolean hasSilentGroup() {
    TopicMetadata topic = gateway.getMetadata().findTopic(name.topic());
    return topic != null
        && gateway.getMetadata().getGroups().stream()
            .map(GroupMetadata::groupId)
            .filter(groupId -> !topic.listRanges(groupId).isEmpty())
            .anyMatch(groupId -> gateway.getCluster().getGroupLeader(groupId).isSilent());
  }

  /** One leader can deliver messages before the others have answered. */
  private boolean isFilterAccepted() {
    return member != null && (member.hasJoined() || member.hasOpenOffers());
  }

  private GroupSettings readSettings() {
    return GroupSettings.read(gateway.getCluster().getMetadataCache().getMetadata(), name.group());
  }

  private LastPoll recordPoll(Poll poll, long nowNanos) {
    lastPollNanos = nowNanos;
    lastDemandNanos = nowNanos;
    LastPoll last =
        new LastPoll(
            poll.client(),
            poll.call().getConnection(),
            poll.expectsPingAnswers(),
            isRedirected(poll),
            nowNanos);
    lastPollsByClient.put(poll.client(), last);
    if (poll.isAutoRenewed()) {
      last.connection().getProbe().sendPingIfDue(nowNanos);
    }
    return last;
  }

  /** A client with invisible messages need not poll, and may come back on another connection. */
  private void removeIdleClients(long nowNanos) {
    for (LastPoll last : lastPollsByClient.values()) {
      last.client().markInUse(nowNanos);
      if (last.expectsPingAnswers()) {
        last.connection().getProbe().sendPingIfDue(nowNanos);
      }
    }
    lastPollsByClient
        .values()
        .removeIf(
            last -> {
              boolean isIdle = nowNanos - last.timeNanos() > IDLE_NANOS;
              return last.isClientPresent(nowNanos)
                  ? isIdle && receipts.isEmpty()
                  : isIdle || receipts.isEmpty();
            });
    if (lastPollsByClient.isEmpty()) {
      receipts.expireAllReceipts();
    }
    if (!hasClients()) {
      receipts.endRetryDelays();
      members.forEach(EmbeddedMember::drainConsumer);
      member = null;
      offers.withdrawOffers(_ -> true);
    }
  }

  /**
   * Adopts the filter of {@code poll}, or refuses or defers the poll and returns false. Clients
   * with different filters would each skip messages that the other one expects.
   */
  private boolean tryChangeFilter(Poll poll) {
    SubscriptionFilter newFilter = new SubscriptionFilter(poll.filter());
    if (polls.isEmpty()
        && lastPollsByClient.values().stream()
            .noneMatch(
                last ->
                    last.isClientPresent(gateway.getMonotonicNanos())
                        && !last.client().equals(poll.client()))) {
      filter = newFilter;
      stopMembers();
      return true;
    }
    // Otherwise two clients that change their filters together would refuse each other.
    lastPollsByClient.remove(poll.client());
    if (isFilterAccepted()) {
      poll.call()
          .failCall(
              new CallException(
                  Code.ILLEGAL_FILTER_EXPRESSION,
                  "consumer group '%s' reads topic '%s' with the filter '%s'; stop those consumers before using '%s'"
                      .formatted(
                          name.group(), name.topic(), filter.getText(), newFilter.getText())));
    } else {
      deferredPolls.add(poll);
      poll.call().setEndListener(() -> deferredPolls.remove(poll));
    }
    return false;
  }

  private void resumeDeferredPolls() {
    List<Poll> resumed = List.copyOf(deferredPolls);
    deferredPolls.clear();
    resumed.forEach(this::addPoll);
  }

  private void stopMembers() {
    members.forEach(EmbeddedMember::stopConsumer);
    member = null;
  }

  private void startMissingMember() {
    if (member != null
        || isStopped
        || polls.isEmpty()
        || members.stream().anyMatch(EmbeddedMember::isStopping)) {
      return;
    }
    EmbeddedMember started =
        new EmbeddedMember(
            environment,
            name,
            filter,
            settings.isFifo(),
            () -> !polls.isEmpty(),
            offer -> offerRouter.accept(this, offer));
    member = started;
    members.add(started);
    hasMemberOffered = false;
    long startNanos = gateway.getMonotonicNanos();
    var _ =
        started
            .getTermination()
            .whenComplete(
                (_, failure) -> {
                  members.remove(started);
                  if (started.equals(member)) {
                    member = null;
                    if (failure != null) {
                      failPolls(failure, startNanos);
                    }
                  }
                  resumeDeferredPolls();
                  startMissingMember();
                });
  }

  /**
   * After a timeout, a simple consumer's poll stays if its deadline allows another member's start.
   */
  private void failPolls(Throwable failure, long memberStartNanos) {
    long nowNanos = gateway.getMonotonicNanos();
    for (Poll poll : List.copyOf(polls)) {
      if (!Statuses.isTimeout(failure)
          || poll.isAutoRenewed()
          || poll.latestEndNanos() - nowNanos < nowNanos - memberStartNanos) {
        poll.call().failCall(failure);
      }
    }
    // The leaders may have refused the filter, which must then exclude no other.
    lastPollsByClient.clear();
    polls.forEach(poll -> recordPoll(poll, nowNanos));
  }

  /** The offers of one pass of the event loop share a response. */
  private void scheduleDispatch() {
    if (!isDispatchScheduled && offers.getOfferCount() > 0 && !polls.isEmpty()) {
      isDispatchScheduled = true;
      gateway.getRuntime().execute(this::dispatchOffers);
    }
  }

  private void dispatchOffers() {
    isDispatchScheduled = false;
    while (hasAttemptCounts() && offers.getOfferCount() > 0) {
      long nowNanos = gateway.getMonotonicNanos();
      Poll poll = findReadyPoll(nowNanos);
      if (poll == null) {
        return;
      }
      List<apache.rocketmq.v2.Message> messages =
          offers.takeMessages(poll, getMaxMessageCount(poll), nowNanos);
      if (messages.isEmpty()) {
        return;
      }
      poll.sendMessages(messages);
    }
  }

  private @Nullable BorrowOffers createBorrowRequest() {
    Poll poll = offers.getOfferCount() > 0 ? null : findReadyPoll(gateway.getMonotonicNanos());
    return poll == null || isStopped
        ? null
        : new BorrowOffers(name, filter.getExpression(), getMaxMessageCount(poll));
  }

  /** The poll for which they were borrowed may have ended. */
  private void dispatchBorrowedMessages(BorrowOffers request, List<BorrowedMessage> borrowed) {
    long nowNanos = gateway.getMonotonicNanos();
    Poll poll =
        isStopped || !filter.isEquivalentTo(request.filter()) ? null : findReadyPoll(nowNanos);
    int maxCount = poll == null ? 0 : getMaxMessageCount(poll);
    List<apache.rocketmq.v2.Message> messages = new ArrayList<>();
    for (BorrowedMessage message : borrowed) {
      if (poll != null
          && messages.size() < maxCount
          && !message.hasEnded()
          && poll.call().getConnection().hasResponseCapacity(message.getBodySize())) {
        offers.addMessage(message, poll, nowNanos, messages);
      } else {
        message.withdrawMessage();
      }
    }
    if (poll != null && !messages.isEmpty()) {
      poll.sendMessages(messages);
    }
  }

  private boolean hasAttemptCounts() {
    return !settings.isFifo() || environment.attempts().pollInitialLoad();
  }

  /** After a pause, this can run before the timer that cancels a call at its deadline. */
  private @Nullable Poll findReadyPoll(long nowNanos) {
    return polls.stream()
        .filter(poll -> nowNanos - poll.getDeadlineNanos() < 0 && mayReceive(poll, nowNanos))
        .findFirst()
        .orElse(null);
  }

  /** A FIFO push consumer that is behind gets single messages, so that it caches few. */
  private int getMaxMessageCount(Poll poll) {
    return isFifoPush(poll) && receipts.countReceipts(poll.client()) > poll.batchSize()
        ? 1
        : poll.batchSize();
  }

  private boolean isFifoPush(Poll poll) {
    return settings.isFifo() && poll.isAutoRenewed();
  }

  private boolean mayReceive(Poll poll, long nowNanos) {
    GrpcConnection connection = poll.call().getConnection();
    if (!connection.isWritable()
        || connection.getProbe().getSilenceNanos(nowNanos) > MAX_SILENCE_NANOS) {
      return false;
    }
    if (isFifoPush(poll)) {
      return !receipts.hasRecentReceipts(
          poll.client(), MAX_CACHED_FIFO_MESSAGES, nowNanos - SLOW_CALL_NANOS);
    }
    return poll.isAutoRenewed()
        || offers.getOfferCount() >= poll.batchSize()
        || nowNanos - firstOfferNanos >= LINGER_NANOS
        || nowNanos - poll.endNanos() >= 0;
  }
}
