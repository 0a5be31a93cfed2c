package io.pomelo.simulation.stock;

import io.pomelo.client.ReceivedMessage;
import io.pomelo.client.TransactionState;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.connector.message.RocketMqMessage;
import io.pomelo.simulation.kernel.Kernel;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What each send call has reported to its application, and what has arrived of it. */
final class CallHistory {
  static final String TOPIC = "stock";

  /**
   * The brokers assume that the attempts of a call lie within 10 minutes. Only a skip of time makes
   * one longer.
   */
  private static final long MAX_CALL_DURATION_MS = TimeUnit.MINUTES.toMillis(9);

  /** Exceeds the calls of a seed, but not those of a scenario under load. */
  private static final int MAX_TRACED_CALLS = 10_000;

  static final class Call {
    /** Travels as the reconsume count, which no fingerprint covers. */
    final int number;

    final boolean isTransactional;
    final long startMs;

    /** The timers or messages that the connectors have seen stored. */
    final Set<String> storedIds = new HashSet<>();

    private final Set<String> deliveredIds = new HashSet<>();

    /** The result of the local transaction. */
    TransactionState transactionState = TransactionState.UNKNOWN;

    boolean isRecallStarted;
    private @Nullable MessageId acknowledgedId;
    private boolean areAttemptsRelated;
    private boolean isRefused;
    private boolean isRecalled;

    private Call(int number, boolean isTransactional, long startMs) {
      this.number = number;
      this.isTransactional = isTransactional;
      this.startMs = startMs;
    }
  }

  private final Kernel kernel;
  private final boolean isTracked;
  private final List<Call> calls = new ArrayList<>();

  /**
   * Without {@code isTracked}, a group may have format version 3, where a recall guarantees only
   * its own timer.
   */
  CallHistory(Kernel kernel, boolean isTracked) {
    this.kernel = kernel;
    this.isTracked = isTracked;
  }

  Call beginCall(boolean isTransactional) {
    calls.add(new Call(calls.size(), isTransactional, kernel.getWallTimeMs()));
    return calls.getLast();
  }

  Call getCall(RocketMqMessage message) {
    return calls.get(message.getEnvelope().reconsumeCount());
  }

  /** Prints {@code event} with {@code --trace}. */
  void traceCall(Call call, Supplier<String> event) {
    if (call.number < MAX_TRACED_CALLS) {
      kernel.getTrace().printLine("stock-" + call.number, event);
    }
  }

  void recordAcknowledgement(Call call, MessageId id) {
    call.acknowledgedId = id;
    call.areAttemptsRelated =
        isTracked && kernel.getWallTimeMs() - call.startMs < MAX_CALL_DURATION_MS;
  }

  void recordRefusal(Call call) {
    call.isRefused = true;
    kernel.getTrace().countEvent(StockEvent.SEND_REFUSED);
    checkDeliveries(call);
  }

  void recordRecall(Call call) {
    call.isRecalled = true;
    traceCall(call, () -> "is recalled");
    kernel.getTrace().countEvent(StockEvent.RECALL_SUCCEEDED);
    if (call.storedIds.size() > 1) {
      kernel.getTrace().countEvent(StockEvent.RECALL_CANCELLED_COPY);
    }
    checkDeliveries(call);
  }

  void recordDelivery(ReceivedMessage received) {
    Call call =
        getCall(
            RocketMqMessage.fromNative(
                received::getMessageId,
                received.getKey(),
                received.getTag(),
                received.getProperties(),
                received.getCreatedAtMs(),
                received.getBody()));
    traceCall(call, () -> "arrives as " + received.getMessageId());
    if (call.deliveredIds.add(received.getMessageId()) && call.deliveredIds.size() > 1) {
      kernel.getTrace().countEvent(StockEvent.MESSAGE_DUPLICATED);
    }
    checkDeliveries(call);
  }

  /** All queues must have been consumed. */
  void checkCompleteHistory() {
    for (Call call : calls) {
      boolean mustArrive =
          call.isTransactional
              ? call.transactionState == TransactionState.COMMITTED
              : !call.isRecallStarted;
      if (mustArrive && call.acknowledgedId != null && !isAcknowledgedMessageDelivered(call)) {
        failRun("P1", call, "was acknowledged, but never arrived");
      }
    }
  }

  private static boolean isAcknowledgedMessageDelivered(Call call) {
    return call.deliveredIds.contains(String.valueOf(call.acknowledgedId));
  }

  private void checkDeliveries(Call call) {
    if (call.deliveredIds.isEmpty()) {
      return;
    }
    if (call.isRefused) {
      failRun("P1", call, "was refused, but arrived");
    } else if (call.isTransactional && call.transactionState != TransactionState.COMMITTED) {
      failRun("P3", call, "arrived, but is " + call.transactionState);
    } else if (call.isRecalled
        && (call.areAttemptsRelated || isAcknowledgedMessageDelivered(call))) {
      failRun("P4", call, "was recalled, but arrived");
    }
  }

  private void failRun(String promise, Call call, String violation) {
    kernel.failRun(
        "%s: stock call %d %s; acknowledged as %s, delivered as %s"
            .formatted(
                promise,
                call.number,
                violation,
                call.acknowledgedId,
                new TreeSet<>(call.deliveredIds)));
  }
}
