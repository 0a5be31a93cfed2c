package io.pomelo.connector.producer;

import io.pomelo.client.cluster.MessageId;
import io.pomelo.client.producer.SendDeadline;
import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.client.runtime.PeriodicTask;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Finds out, for one connection, whether its client still waits for an attempt, and whether it has
 * received an acknowledgement. A client closes the connection or cancels the call before it repeats
 * an attempt that has no response. At most one probe is unanswered.
 */
final class ClientProbes {
  private static final Duration RECEIPT_INTERVAL = Duration.ofMillis(50);

  /** Bounds the memory for a client that does not answer. Its further timers stay in doubt. */
  private static final int MAX_RECEIPTS = 1 << 16;

  /** {@code cancellationCount} is that of the connection when the attempt arrived. */
  private record Receipt(MessageId timerId, long cancellationCount) {}

  private final ClientRuntime runtime;
  private final StockConnection connection;
  private final Consumer<MessageId> receiptListener;
  private final PeriodicTask receiptTask;

  /** Each waits for the answer to a probe that is yet to be sent. */
  private final ArrayDeque<CompletableFuture<Boolean>> waitingAnswers = new ArrayDeque<>();

  private List<Receipt> unprobedReceipts = new ArrayList<>();

  /**
   * A caller's timeout can coincide with its response. It has closed the connection by the second
   * probe.
   */
  private List<Receipt> onceProbedReceipts = new ArrayList<>();

  private boolean isProbing;
  private boolean isProbingReceipts;
  private boolean hasEarlierClock;

  ClientProbes(
      ClientRuntime runtime, StockConnection connection, Consumer<MessageId> receiptListener) {
    this.runtime = runtime;
    this.connection = connection;
    this.receiptListener = receiptListener;
    receiptTask = new PeriodicTask(runtime, RECEIPT_INTERVAL, this::probeReceipts);
  }

  /**
   * Returns whether the client has answered a probe after an attempt that seemed older than any
   * timeout.
   */
  boolean hasEarlierClock() {
    return hasEarlierClock;
  }

  void markEarlierClock() {
    hasEarlierClock = true;
  }

  /** Returns whether the client still waits for the attempt. The futures succeed in call order. */
  CompletableFuture<Boolean> verifyAttempt(SendDeadline deadline) {
    long remainingNanos = deadline.nanos() - runtime.getClock().getMonotonicNanos();
    if (remainingNanos <= 0 || deadline.isAbandoned().getAsBoolean()) {
      return CompletableFuture.completedFuture(false);
    }
    CompletableFuture<Boolean> answer = requestProbe();
    runtime.schedule(Duration.ofNanos(remainingNanos), () -> answer.complete(false));
    return answer.thenApply(isAnswered -> isAnswered && !deadline.isAbandoned().getAsBoolean());
  }

  /**
   * Reports the receipt of a timer's acknowledgement, which the current task must pass to the
   * connection.
   */
  void awaitReceipt(MessageId timerId, long cancellationCount) {
    if (unprobedReceipts.size() < MAX_RECEIPTS) {
      unprobedReceipts.add(new Receipt(timerId, cancellationCount));
      receiptTask.ensureScheduled();
    }
  }

  private boolean probeReceipts() {
    if (!connection.isOpen() || (unprobedReceipts.isEmpty() && onceProbedReceipts.isEmpty())) {
      return false;
    }
    if (!isProbingReceipts) {
      isProbingReceipts = true;
      List<Receipt> receipts = unprobedReceipts;
      unprobedReceipts = new ArrayList<>();
      var _ = requestProbe().thenAccept(isAnswered -> advanceReceipts(receipts, isAnswered));
    }
    return true;
  }

  private void advanceReceipts(List<Receipt> probedReceipts, boolean isAnswered) {
    for (Receipt receipt : onceProbedReceipts) {
      if (isAnswered && receipt.cancellationCount() == connection.getCancellationCount()) {
        receiptListener.accept(receipt.timerId());
      }
    }
    onceProbedReceipts = isAnswered ? probedReceipts : List.of();
    isProbingReceipts = false;
    receiptTask.ensureScheduled();
  }

  /** The probe follows in a task of its own, so that the items of a batch share it. */
  private CompletableFuture<Boolean> requestProbe() {
    while (!waitingAnswers.isEmpty() && waitingAnswers.element().isDone()) {
      waitingAnswers.remove();
    }
    CompletableFuture<Boolean> answer = new CompletableFuture<>();
    waitingAnswers.add(answer);
    if (!isProbing) {
      isProbing = true;
      runtime.execute(this::sendProbe);
    }
    return answer;
  }

  private void sendProbe() {
    List<CompletableFuture<Boolean>> answers = List.copyOf(waitingAnswers);
    waitingAnswers.clear();
    isProbing = !answers.isEmpty();
    if (isProbing) {
      var _ =
          connection
              .sendProbe()
              .thenAccept(
                  isAnswered -> {
                    answers.forEach(answer -> answer.complete(isAnswered));
                    runtime.execute(this::sendProbe);
                  });
    }
  }
}
