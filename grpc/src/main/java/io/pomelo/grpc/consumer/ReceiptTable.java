package io.pomelo.grpc.consumer;

import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.rocketmq.settings.GroupSettings;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The invisible messages of one subscription on this node, and what becomes of each. */
final class ReceiptTable {
  /** The counts of messages whose queue has moved are never removed otherwise. */
  private static final int MAX_ATTEMPT_COUNTS = 4096;

  private static final Duration COPY_FAILURE_DELAY = Duration.ofSeconds(1);

  private final ClientRuntime runtime;
  private final FailureCopier copier;
  private final Supplier<GroupSettings> settings;
  private final String handlePrefix;
  private final Map<String, Receipt> receiptsByHandle = new HashMap<>();
  private final Map<String, Set<Receipt>> receiptsByAttemptId = new HashMap<>();

  /** The next attempt of each message that is retried in place, by its native id. */
  private final LinkedHashMap<String, Integer> attemptsById = new LinkedHashMap<>();

  private long receiptCount;

  ReceiptTable(ClientRuntime runtime, FailureCopier copier, Supplier<GroupSettings> settings) {
    this.runtime = runtime;
    this.copier = copier;
    this.settings = settings;
    handlePrefix = Long.toHexString(runtime.getRandom().nextLong()) + " ";
  }

  boolean isEmpty() {
    return receiptsByHandle.isEmpty();
  }

  boolean isFifo() {
    return settings.get().isFifo();
  }

  /**
   * Makes the message invisible, and returns it with a new receipt handle, which ends with its
   * queue: clients expose that nowhere else.
   */
  apache.rocketmq.v2.Message addReceipt(Offer offer, Poll poll, long nowNanos) {
    if (!attemptsById.isEmpty()) {
      offer.raiseAttempt(Objects.requireNonNullElse(attemptsById.remove(offer.getNativeId()), 1));
    }
    Receipt receipt =
        new Receipt(
            this,
            handlePrefix + receiptCount++ + " " + offer.getQueueIndex(),
            offer,
            poll,
            nowNanos);
    receiptsByHandle.put(receipt.getHandle(), receipt);
    if (!poll.attemptId().isEmpty()) {
      receiptsByAttemptId.computeIfAbsent(poll.attemptId(), _ -> new HashSet<>()).add(receipt);
    }
    return offer.toProtobuf(receipt.getHandle(), poll.invisibleMs());
  }

  @Nullable Receipt findReceipt(String handle) {
    Receipt receipt = receiptsByHandle.get(handle);
    return receipt == null || receipt.getOffer().hasEnded() ? null : receipt;
  }

  /** Makes the messages of a lost response visible again. That does not count as an attempt. */
  void withdrawResponse(String attemptId) {
    for (Receipt receipt : List.copyOf(receiptsByAttemptId.getOrDefault(attemptId, Set.of()))) {
      retryInPlace(removeReceipt(receipt), receipt.getOffer().getAttempt());
    }
  }

  void expireReceipts(long nowNanos) {
    receiptsByHandle.values().stream()
        .filter(receipt -> receipt.getOffer().hasEnded() || receipt.checkExpiry(nowNanos))
        .toList()
        .forEach(receipt -> retryReceipt(receipt, 0));
  }

  void acknowledgeReceipt(Receipt receipt) {
    removeReceipt(receipt).acknowledgeMessage();
  }

  /**
   * Counts a failed attempt. A FIFO group retries in place, so that the message keeps blocking its
   * key.
   */
  void retryReceipt(Receipt receipt, long delayMs) {
    Offer offer = removeReceipt(receipt);
    if (offer.hasEnded()) {
      return;
    }
    if (offer.getAttempt() >= settings.get().maxAttempts()) {
      acknowledgeAfter(copier.storeDeadLetter(offer), offer);
    } else if (isFifo()) {
      retryInPlace(offer, offer.getAttempt() + 1);
    } else {
      acknowledgeAfter(copier.storeRetry(offer, offer.getAttempt(), delayMs), offer);
    }
  }

  void deadLetterReceipt(Receipt receipt) {
    Offer offer = removeReceipt(receipt);
    acknowledgeAfter(copier.storeDeadLetter(offer), offer);
  }

  /** Acknowledges the message once {@code copy} is stored, and otherwise has it offered again. */
  void acknowledgeAfter(CompletableFuture<?> copy, Offer offer) {
    var _ =
        copy.whenComplete(
            (_, failure) -> {
              if (failure == null) {
                offer.acknowledgeMessage();
              } else {
                runtime.schedule(COPY_FAILURE_DELAY, () -> retryInPlace(offer, offer.getAttempt()));
              }
            });
  }

  private void retryInPlace(Offer offer, int nextAttempt) {
    attemptsById.put(offer.getNativeId(), nextAttempt);
    if (attemptsById.size() > MAX_ATTEMPT_COUNTS) {
      attemptsById.pollFirstEntry();
    }
    offer.withdrawMessage();
  }

  private Offer removeReceipt(Receipt receipt) {
    receiptsByHandle.remove(receipt.getHandle());
    receiptsByAttemptId.computeIfPresent(
        receipt.getAttemptId(),
        (_, receipts) -> receipts.remove(receipt) && receipts.isEmpty() ? null : receipts);
    return receipt.getOffer();
  }
}
