package io.pomelo.grpc.consumer;

import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.grpc.transport.GrpcClient;
import io.pomelo.rocketmq.settings.GroupSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The invisible messages of one subscription on this node, and what becomes of each. */
final class ReceiptTable {
  private static final Duration COPY_FAILURE_DELAY = Duration.ofSeconds(1);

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
  Receipt addReceipt(Offer offer, Poll poll, long nowNanos) {
    attempts.restoreAttempt(offer);
    Receipt receipt =
        new Receipt(
            this,
            handlePrefix + receiptCount++ + " " + offer.getQueueIndex(),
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
   * Returns the receipt if an acknowledgement can take effect. One whose grant is lost ends only
   * now, so that this node delivers no second copy while the client works on the first.
   */
  @Nullable Receipt findReceipt(String handle) {
    Receipt receipt = receiptsByHandle.get(handle);
    if (receipt != null && receipt.getOffer().isObsolete()) {
      discardOffer(removeReceipt(receipt));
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
    for (Receipt receipt : List.copyOf(receiptsByHandle.values())) {
      if (receipt.isResponseLost(nowNanos)) {
        removeReceipt(receipt).withdrawMessage();
      } else if (receipt.getOffer().hasEnded() || receipt.checkExpiry(nowNanos)) {
        retryReceipt(receipt, 0);
      }
    }
  }

  /**
   * Counts the receipts of clients that have gone as failed attempts, and ends all retry delays.
   */
  void expireAllReceipts() {
    List.copyOf(receiptsByHandle.values()).forEach(receipt -> retryReceipt(receipt, 0));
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
                discardOffer(entry.getKey());
                return true;
              }
              return nowNanos - entry.getValue() >= 0 && dueOffers.add(entry.getKey());
            });
    return dueOffers;
  }

  void acknowledgeReceipt(Receipt receipt) {
    acknowledgeOffer(removeReceipt(receipt));
  }

  /** Counts a failed attempt, with the group's retry delay. */
  void failReceipt(Receipt receipt) {
    List<Long> delaysMs = settings.get().retryDelaysMs();
    retryReceipt(
        receipt, delaysMs.get(Math.min(receipt.getOffer().getAttempt(), delaysMs.size()) - 1));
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

  /**
   * Counts a failed attempt. A FIFO group retries in place, so that the message keeps blocking its
   * key.
   */
  private void retryReceipt(Receipt receipt, long delayMs) {
    Offer offer = removeReceipt(receipt);
    if (offer.isObsolete()) {
      discardOffer(offer);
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
  private void discardOffer(Offer offer) {
    attempts.removeAttempt(offer);
    offer.withdrawMessage();
  }

  private Offer removeReceipt(Receipt receipt) {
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
