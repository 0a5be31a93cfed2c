package io.pomelo.bench.driver;

import io.pomelo.bench.checker.ReportedCancellation;
import io.pomelo.bench.checker.SendOutcome;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A producer client. The results that a broker may legally give are values; an exception means a
 * defect, and ends the run.
 */
public interface DriverProducer extends AutoCloseable {
  /** A message to send; {@code dueAtMs} is 0 if it has no delay. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared; a copy per send is too expensive.
  record OutgoingMessage(String topic, String key, long dueAtMs, byte[] body) {}

  /**
   * The result of a send or a prepare call.
   *
   * @param transaction present for an acknowledged prepare call
   * @param timer present if the call was acknowledged and included a delayed message
   * @param error present unless the call was acknowledged
   */
  record SendReceipt(
      SendOutcome outcome,
      @Nullable PreparedTransaction transaction,
      @Nullable PendingTimer timer,
      @Nullable String error) {
    public static final SendReceipt ACKNOWLEDGED =
        new SendReceipt(SendOutcome.ACKNOWLEDGED, null, null, null);
  }

  /** The broker's answer to a commit or a rollback. */
  enum DecisionOutcome {
    ACKNOWLEDGED,
    CONFLICT,
    UNKNOWN
  }

  /** A transaction whose half messages the broker has stored. */
  interface PreparedTransaction {
    String getId();

    DecisionOutcome reportDecision(boolean commit);
  }

  /** A delayed message that the broker has stored. */
  @FunctionalInterface
  interface PendingTimer {
    ReportedCancellation cancelTimer();
  }

  SendReceipt sendMessage(OutgoingMessage message);

  /** Sends without waiting for the result, in call order. May block for backpressure. */
  CompletableFuture<SendReceipt> sendMessageAsync(OutgoingMessage message);

  /** Stores the half messages of one transaction, of which only the last may be delayed. */
  SendReceipt prepareTransaction(List<OutgoingMessage> messages);

  @Override
  void close();
}
