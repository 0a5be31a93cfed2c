package io.pomelo.cli.produce;

import io.pomelo.client.SendOutcomeUnknownException;
import io.pomelo.client.SendResult;
import io.pomelo.client.Transaction;
import io.pomelo.client.cluster.RequestException;
import io.pomelo.protocol.PomeloException;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one input line.
 *
 * @param status the outcome of the message, or of the half message of a transaction
 * @param decisionStatus the outcome of the commit or rollback, if one was sent
 */
record LineResult(
    long lineNumber,
    Status status,
    @Nullable SendResult sendResult,
    @Nullable String transactionId,
    @Nullable Status decisionStatus,
    @Nullable String error) {
  /** An error may quote its input, and many results wait in memory. */
  private static final int MAX_ERROR_LENGTH = 500;

  enum Status {
    ACKNOWLEDGED,
    REFUSED,
    UNKNOWN;

    private final String text = name().toLowerCase(Locale.ROOT);

    @Override
    public String toString() {
      return text;
    }
  }

  static LineResult ofMessage(long lineNumber, SendResult result) {
    return new LineResult(lineNumber, Status.ACKNOWLEDGED, result, null, null, null);
  }

  static LineResult ofTransaction(long lineNumber, Transaction transaction) {
    return new LineResult(
        lineNumber,
        Status.ACKNOWLEDGED,
        transaction.getSendResults().getFirst(),
        transaction.getId(),
        null,
        null);
  }

  static LineResult ofFailure(long lineNumber, Throwable failure) {
    return new LineResult(
        lineNumber, classifyFailure(failure), null, null, null, describeFailure(failure));
  }

  /** Adds the outcome of a decision; {@code failure} is null if it was acknowledged. */
  LineResult withDecision(@Nullable Throwable failure) {
    return new LineResult(
        lineNumber,
        status,
        sendResult,
        transactionId,
        failure == null ? Status.ACKNOWLEDGED : classifyFailure(failure),
        failure == null ? null : describeFailure(failure));
  }

  /** Passes the name and value of each output field that follows {@code status}. */
  void forEachDetail(BiConsumer<String, @Nullable String> consumer) {
    consumer.accept("message_id", sendResult == null ? null : sendResult.getMessageId());
    if (sendResult != null) {
      sendResult.getTimerHandle().ifPresent(handle -> consumer.accept("timer_handle", handle));
    }
    if (transactionId != null) {
      consumer.accept("transaction_id", transactionId);
    }
    if (decisionStatus != null) {
      consumer.accept("decision_status", decisionStatus.toString());
    }
    if (error != null) {
      consumer.accept("error", error);
    }
  }

  private static Status classifyFailure(Throwable failure) {
    return switch (unwrapFailure(failure)) {
      case SendOutcomeUnknownException _ -> Status.UNKNOWN;
      case RequestException e when e.isOutcomeUnknown() -> Status.UNKNOWN;
      case PomeloException _ -> Status.REFUSED;
      default -> Status.UNKNOWN;
    };
  }

  private static String describeFailure(Throwable failure) {
    String message = String.valueOf(unwrapFailure(failure).getMessage());
    return message.length() <= MAX_ERROR_LENGTH
        ? message
        : message.substring(0, MAX_ERROR_LENGTH) + "...";
  }

  private static Throwable unwrapFailure(Throwable failure) {
    return failure instanceof CompletionException
        ? Objects.requireNonNull(failure.getCause())
        : failure;
  }
}
