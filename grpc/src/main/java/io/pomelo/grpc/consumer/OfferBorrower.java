package io.pomelo.grpc.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.grpc.consumer.PeerRequest.BorrowOffers;
import io.pomelo.grpc.consumer.PeerRequest.EndLoan;
import io.pomelo.grpc.consumer.PeerRequest.Loan;
import io.pomelo.grpc.consumer.PeerRequest.RenewLoans;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Serves one subscription's idle polls from the nodes whose offers wait for a poll. */
final class OfferBorrower {
  /** A node is asked for this long after its last announcement or loan. */
  private static final long LENDER_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  private static final long RENEWAL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Gateway gateway;
  private final PeerNodes peers;
  private final SubscriptionName name;
  private final Supplier<@Nullable BorrowOffers> requestFactory;
  private final BiConsumer<BorrowOffers, List<BorrowedMessage>> messageListener;

  /** In turn order. */
  private final SequencedMap<Integer, Long> expiryNanosByLenderId = new LinkedHashMap<>();

  private final Set<BorrowedMessage> openLoans = new HashSet<>();
  private final Set<Integer> renewingLenderIds = new HashSet<>();
  private @Nullable CompletableFuture<Void> drain;
  private long nextRenewalNanos;
  private boolean isBorrowing;

  /**
   * {@code requestFactory} returns null while no poll is idle. {@code messageListener} must deliver
   * or withdraw each message at once.
   */
  OfferBorrower(
      ConsumerEnvironment environment,
      SubscriptionName name,
      Supplier<@Nullable BorrowOffers> requestFactory,
      BiConsumer<BorrowOffers, List<BorrowedMessage>> messageListener) {
    this.name = name;
    this.requestFactory = requestFactory;
    this.messageListener = messageListener;
    gateway = environment.gateway();
    peers = environment.peers();
    nextRenewalNanos = getNowNanos();
  }

  SubscriptionName getName() {
    return name;
  }

  long getNowNanos() {
    return gateway.getMonotonicNanos();
  }

  void addLender(int nodeId) {
    expiryNanosByLenderId.put(nodeId, getNowNanos() + LENDER_TIMEOUT_NANOS);
  }

  void borrowOffers() {
    if (!isBorrowing && !expiryNanosByLenderId.isEmpty() && requestFactory.get() != null) {
      isBorrowing = true;
      var _ = peers.submitBorrow(this::sendRequest).whenComplete((_, _) -> isBorrowing = false);
    }
  }

  void renewLoans(long nowNanos) {
    if (nowNanos - nextRenewalNanos >= 0) {
      nextRenewalNanos = nowNanos + RENEWAL_INTERVAL_NANOS;
      openLoans.stream()
          .collect(Collectors.groupingBy(BorrowedMessage::getLenderNodeId))
          .forEach((nodeId, loans) -> sendRenewal(nodeId, loans, nowNanos));
    }
  }

  CompletableFuture<Boolean> returnMessage(BorrowedMessage message, EndLoan request) {
    return peers
        .callNode(message.getLenderNodeId(), request, ByteBuf::readLong)
        .whenComplete(
            (_, _) -> {
              openLoans.remove(message);
              completeDrainIfIdle();
            })
        .thenApply(confirmedIds -> !confirmedIds.isEmpty());
  }

  /** Completes once clients have returned all messages, or after {@code timeout}. */
  CompletableFuture<Void> awaitReturns(Duration timeout) {
    CompletableFuture<Void> completion = new CompletableFuture<>();
    drain = completion;
    gateway.getRuntime().schedule(timeout, () -> completion.complete(null));
    completeDrainIfIdle();
    return completion;
  }

  private void completeDrainIfIdle() {
    if (drain != null && openLoans.isEmpty()) {
      drain.complete(null);
    }
  }

  private CompletableFuture<Void> sendRequest() {
    long requestNanos = getNowNanos();
    expiryNanosByLenderId.values().removeIf(expiryNanos -> requestNanos - expiryNanos >= 0);
    BorrowOffers request = requestFactory.get();
    if (request == null || expiryNanosByLenderId.isEmpty()) {
      return CompletableFuture.allOf();
    }
    var turn = expiryNanosByLenderId.pollFirstEntry();
    int nodeId = turn.getKey();
    expiryNanosByLenderId.put(nodeId, turn.getValue());
    return peers
        .callNode(nodeId, request, Loan::decode)
        .thenAccept(
            loans -> {
              List<BorrowedMessage> messages =
                  loans.stream()
                      .map(loan -> new BorrowedMessage(this, nodeId, loan, requestNanos))
                      .toList();
              if (!messages.isEmpty()) {
                addLender(nodeId);
                openLoans.addAll(messages);
                messageListener.accept(request, messages);
              }
            });
  }

  private void sendRenewal(int nodeId, List<BorrowedMessage> loans, long nowNanos) {
    if (!renewingLenderIds.add(nodeId)) {
      return;
    }
    RenewLoans request =
        new RenewLoans(name, loans.stream().map(BorrowedMessage::getLoanId).toList());
    var _ =
        peers
            .callNode(nodeId, request, ByteBuf::readLong)
            .thenApply(Set::copyOf)
            .thenAccept(
                renewedIds ->
                    loans.forEach(
                        loan ->
                            loan.recordRenewal(nowNanos, renewedIds.contains(loan.getLoanId()))))
            .whenComplete((_, _) -> renewingLenderIds.remove(nodeId));
  }
}
