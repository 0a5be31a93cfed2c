package io.pomelo.grpc.consumer;

import io.pomelo.client.consumer.pool.DeferredCall;
import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.connector.settings.GroupSettings;
import io.pomelo.grpc.consumer.PeerRequest.Outcome;
import io.pomelo.grpc.transport.GrpcClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The invisible messages of one subscription on this node, and what becomes of each. */
final class ReceiptTable {
  private static final Duration COPY_FAILURE_DELAY = Duration.ofSeconds(1);
  private static final Duration LEASE_CHECK_INTERVAL = Duration.ofMillis(50);

  private final ClientRuntime runtime;
  private final FailureCopier copier;
  private final AttemptCounts attempts;
  private final Supplier<GroupSettings> settings;
  private final Runnable removalListener;
  private final String handlePrefix;
  private final Map<String, Receipt> receiptsByHandle = new HashMap<>();
  private final Map<String, SequencedSet<Receipt>> receiptsByAttemptId = new HashMap<>();
  private final Map<GrpcClient, SequencedSet<Receipt>> receiptsByClient = new HashMap<>();

  /** The failed FIFO messages that wait for their retry delay, and keep blocking their keys. */
  private final Map<Offer, Long> dueNanosByOffer = new HashMap<>();

  private long receiptCount;

  ReceiptTable(
      ConsumerEnvironment environment, Supplier<GroupSettings> settings, Runnable removalListener) {
    this.settings = settings;
    this.removalListener = removalListener;
    runtime = environment.gateway().getRuntime();
    copier = environment.copier();
    attempts = environment.attempts();
    handlePrefix = Long.toHexString(runtime.getRandom().nextLong()) + " ";
  }

  boolean isEmpty() {
    return receiptsByHandle.isEmpty();
  }

  /**
   * Makes the message invisible. The handle ends with its queue: clients expose that nowhere else.
   */
  Receipt addReceipt(OfferedMessage offer, Poll poll, long nowNanos) {
    if (offer instanceof Offer local) {
      attempts.restoreAttempt(local);
    }
    Receipt receipt =
        new Receipt(
            this,
            handlePrefix + receiptCount + " " + offer.getQueueIndex(),
            receiptCount++,
            offer,
            poll,
            nowNanos);
    receiptsByHandle.put(receipt.getHandle(), receipt);
    receiptsByClient.computeIfAbsent(poll.client(), _ -> new LinkedHashSet<>()).add(receipt);
    if (!poll.attemptId().isEmpty()) {
      receiptsByAttemptId
          .computeIfAbsent(poll.attemptId(), _ -> new LinkedHashSet<>())
          .add(receipt);
    }
    return receipt;
  }

  /**
   * Returns the receipt if an acknowledgement can take effect. One whose assignment is lost ends
   * only now, so that this node delivers no second copy while the client works on the first.
   */
  @Nullable Receipt findReceipt(String handle) {
    Receipt receipt = receiptsByHandle.get(handle);
    if (receipt != null && receipt.getOffer().isObsolete()) {
      discardMessage(removeReceipt(receipt));
      return null;
    }
    return receipt;
  }

  int countReceipts(GrpcClient client) {
    SequencedSet<Receipt> receipts = receiptsByClient.get(client);
    return receipts == null ? 0 : receipts.size();
  }

  /** Returns whether {@code client} holds {@code count} messages sent after {@code sinceNanos}. */
  boolean hasRecentReceipts(GrpcClient client, int count, long sinceNanos) {
    SequencedSet<Receipt> receipts = receiptsByClient.get(client);
    return receipts != null
        && receipts.size() >= count
        && receipts.reversed().stream()
            .limit(count)
            .allMatch(receipt -> receipt.getSentNanos() - sinceNanos > 0);
  }

  /** Makes the messages of a lost response visible again. That does not count as an attempt. */
  void withdrawResponse(String attemptId) {
    SequencedSet<Receipt> receipts = receiptsByAttemptId.get(attemptId);
    if (receipts != null) {
      List.copyOf(receipts).forEach(receipt -> removeReceipt(receipt).withdrawMessage());
    }
  }

  void expireReceipts(long nowNanos) {
    List<Receipt> expired = new ArrayList<>();
    for (Receipt receipt : List.copyOf(receiptsByHandle.values())) {
      if (receipt.isResponseLost(nowNanos)) {
        removeReceipt(receipt).withdrawMessage();
      } else if (receipt.getOffer().hasEnded()) {
        discardMessage(removeReceipt(receipt));
      } else if (receipt.checkExpiry(nowNanos)) {
        expired.add(receipt);
      }
    }
    retryReceipts(expired);
  }

  /** Counts the receipts of clients that have gone as failed attempts. */
  void expireAllReceipts() {
    retryReceipts(List.copyOf(receiptsByHandle.values()));
  }

  /**
   * A push consumer starts its messages in order, and may only have cached all but its oldest.
   * Those get their last attempt again, or a message that ends the consumer would take the whole
   * cache with it to the dead-letter topic. One that has announced its termination has reported
   * each message that it started.
   */
  private void retryReceipts(List<Receipt> expired) {
    Map<GrpcClient, Receipt> oldestByClient = new HashMap<>();
    for (Receipt receipt : expired) {
      oldestByClient.merge(
          receipt.getClient(),
          receipt,
          (first, second) -> first.getSequence() < second.getSequence() ? first : second);
    }
    for (Receipt receipt : expired) {
      OfferedMessage message = removeReceipt(receipt);
      boolean isUncounted =
          receipt.getClient().isTerminated()
              || (message.getAttempt() >= settings.get().maxAttempts()
                  && !receipt.equals(oldestByClient.get(receipt.getClient())));
      if (receipt.isAutoRenewed() && isUncounted) {
        message.withdrawMessage();
      } else {
        retryMessage(message, 0);
      }
    }
  }

  void endRetryDelays() {
    dueNanosByOffer.keySet().forEach(Offer::withdrawMessage);
    dueNanosByOffer.clear();
  }

  /** Removes and returns the FIFO messages whose retry delay has ended. */
  List<Offer> takeDueOffers(long nowNanos) {
    List<Offer> dueOffers = new ArrayList<>();
    dueNanosByOffer
        .entrySet()
        .removeIf(
            entry -> {
              if (entry.getKey().isObsolete()) {
                discardMessage(entry.getKey());
                return true;
              }
              return nowNanos - entry.getValue() >= 0 && dueOffers.add(entry.getKey());
            });
    return dueOffers;
  }

  CompletableFuture<Boolean> acknowledgeReceipt(Receipt receipt, BooleanSupplier isAbandoned) {
    return switch (removeReceipt(receipt)) {
      case Offer offer -> confirmAcknowledgement(offer, isAbandoned);
      case BorrowedMessage borrowed -> borrowed.endLoan(Outcome.ACKNOWLEDGED, 0);
    };
  }

  /** Acknowledges the message, and returns whether that will be committed. */
  CompletableFuture<Boolean> confirmAcknowledgement(Offer offer, BooleanSupplier isAbandoned) {
    acknowledgeOffer(offer);
    CompletableFuture<Boolean> validity = new CompletableFuture<>();
    confirmGrant(offer.getHandlerCall(), isAbandoned, validity);
    return validity;
  }

  /**
   * Without its lease, a member learns only from the leader whether it still has the assignment.
   */
  private void confirmGrant(
      DeferredCall handlerCall, BooleanSupplier isAbandoned, CompletableFuture<Boolean> validity) {
    if (handlerCall.isGrantLost() || isAbandoned.getAsBoolean()) {
      validity.complete(false);
    } else if (handlerCall.hasLease()) {
      validity.complete(true);
    } else {
      runtime.schedule(
          LEASE_CHECK_INTERVAL, () -> confirmGrant(handlerCall, isAbandoned, validity));
    }
  }

  /** Counts a failed attempt, with the group's retry delay. */
  void failReceipt(Receipt receipt) {
    List<Long> delaysMs = settings.get().retryDelaysMs();
    retryMessage(
        removeReceipt(receipt),
        delaysMs.get(Math.min(receipt.getOffer().getAttempt(), delaysMs.size()) - 1));
  }

  /** Acknowledges the message once {@code copy} is stored, and otherwise has it offered again. */
  void acknowledgeAfter(CompletableFuture<?> copy, Offer offer) {
    var _ =
        copy.whenComplete(
            (_, failure) -> {
              if (failure == null) {
                acknowledgeOffer(offer);
              } else {
                runtime.schedule(COPY_FAILURE_DELAY, offer::withdrawMessage);
              }
            });
  }

  /** Counts a failed attempt. */
  void retryMessage(OfferedMessage message, long delayMs) {
    switch (message) {
      case Offer offer -> retryOffer(offer, delayMs);
      case BorrowedMessage borrowed -> {
        var _ = borrowed.endLoan(Outcome.FAILED, delayMs);
      }
    }
  }

  /** A FIFO group retries in place, so that the message keeps blocking its key. */
  private void retryOffer(Offer offer, long delayMs) {
    if (offer.isObsolete()) {
      discardMessage(offer);
    } else if (offer.getAttempt() >= settings.get().maxAttempts()) {
      acknowledgeAfter(copier.storeDeadLetter(offer), offer);
    } else if (!settings.get().isFifo()) {
      acknowledgeAfter(copier.storeRetry(offer, delayMs), offer);
    } else {
      offer.raiseAttempt(offer.getAttempt() + 1);
      attempts.storeAttempt(offer);
      if (delayMs == 0) {
        offer.withdrawMessage();
      } else {
        dueNanosByOffer.put(
            offer, runtime.getClock().getMonotonicNanos() + TimeUnit.MILLISECONDS.toNanos(delayMs));
      }
    }
  }

  private void acknowledgeOffer(Offer offer) {
    attempts.removeAttempt(offer);
    offer.acknowledgeMessage();
  }

  /** The cause may be an operator's reset or dead letter, after which the attempts start again. */
  void discardMessage(OfferedMessage message) {
    if (message instanceof Offer offer) {
      attempts.removeAttempt(offer);
    }
    message.withdrawMessage();
  }

  private OfferedMessage removeReceipt(Receipt receipt) {
    receiptsByHandle.remove(receipt.getHandle());
    removeFromIndex(receiptsByAttemptId, receipt.getAttemptId(), receipt);
    removeFromIndex(receiptsByClient, receipt.getClient(), receipt);
    removalListener.run();
    return receipt.getOffer();
  }

  private static <K> void removeFromIndex(
      Map<K, SequencedSet<Receipt>> index, K key, Receipt receipt) {
    index.computeIfPresent(
        key, (_, receipts) -> receipts.remove(receipt) && receipts.isEmpty() ? null : receipts);
  }
}
