package io.pomelo.connector.producer;

import io.pomelo.client.OpenTransaction;
import io.pomelo.client.TransactionState;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.client.transaction.AsyncChecker;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.message.MessageProperties;
import io.pomelo.connector.message.RocketMqMessage;
import io.pomelo.protocol.producer.SendAttempt;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Passes the leaders' transaction checks on to RocketMQ clients, once a message's immunity has
 * ended.
 */
public final class CheckRelay implements AsyncChecker {
  /** RocketMQ's minimum age of a checked transaction, on which applications may rely. */
  private static final long DEFAULT_IMMUNITY_MS = 6000;

  /** No retry joins a transaction after its next check, whatever the clocks say about its age. */
  private static final int MAX_CHECKS_BEFORE_RETRY = 3;

  /** A check holds one of its group's limited slots until the client answers, or for this long. */
  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(15);

  /**
   * An undecided message, and the way to its producers.
   *
   * @param isShareable whether a retry can join the transaction, which restarts its immunity
   * @param checkSender sends the check to a client, or returns false if there is none
   */
  public record HalfMessage(
      RocketMqMessage message, boolean isShareable, BooleanSupplier checkSender) {}

  private final Gateway gateway;
  private final Function<OpenTransaction, CompletableFuture<Optional<HalfMessage>>> reader;
  private final Map<String, CompletableFuture<Boolean>> answersByTransactionId = new HashMap<>();

  /** {@code reader} runs on the event loop, and finds nothing for a decided transaction. */
  CheckRelay(
      Gateway gateway, Function<OpenTransaction, CompletableFuture<Optional<HalfMessage>>> reader) {
    this.gateway = gateway;
    this.reader = reader;
  }

  /** Frees the slot of the transaction's check, if one is outstanding. */
  void recordAnswer(MessageId transactionId) {
    CompletableFuture<Boolean> answer = answersByTransactionId.get(transactionId.toString());
    if (answer != null) {
      answer.complete(true);
    }
  }

  /** The client's answer is a request of its own, which decides. */
  @Override
  public CompletableFuture<TransactionState> startCheck(OpenTransaction check) {
    // One wrong clock could end the immunity early. The leader repeats a check that has failed.
    return gateway.isAwaitingClocks()
        ? gateway
            .awaitGroupTime(
                gateway.getMonotonicNanos() + gateway.getCluster().getRequestTimeout().toNanos())
            .thenCompose(_ -> relayCheck(check))
        : relayCheck(check);
  }

  private CompletableFuture<TransactionState> relayCheck(OpenTransaction check) {
    boolean mayRestartImmunity =
        check.checkCount() <= MAX_CHECKS_BEFORE_RETRY
            && gateway.getWallTimeMs() - check.preparedAtMs()
                <= SendAttempt.MAX_SHARED_TRANSACTION_AGE_MS;
    return CompletableFuture.completedFuture(check)
        .thenCompose(_ -> checkUnlessImmune(check, false))
        .thenCompose(
            remainingMs ->
                // A longer immunity is left to a later check.
                !mayRestartImmunity && remainingMs > 0 && remainingMs <= DEFAULT_IMMUNITY_MS
                    ? gateway
                        .waitFor(Duration.ofMillis(remainingMs))
                        .thenCompose(_ -> checkUnlessImmune(check, true))
                    : CompletableFuture.completedFuture(0L))
        .thenApply(_ -> TransactionState.UNKNOWN);
  }

  /**
   * Returns the remaining immunity in milliseconds, or 0 once the check has ended. No wait retains
   * the half message, since each group can have many checks of the largest body outstanding.
   */
  private CompletableFuture<Long> checkUnlessImmune(OpenTransaction check, boolean hasWaited) {
    return reader
        .apply(check)
        .thenCompose(
            half -> {
              if (half.isEmpty()) {
                return CompletableFuture.completedFuture(0L);
              }
              long remainingMs =
                  getImmunityMs(half.get().message())
                      - Math.max(0, gateway.getWallTimeMs() - check.preparedAtMs());
              // An early check can have been in transit while a retry restarted the immunity.
              if (half.get().isShareable()
                  && check.checkCount() <= MAX_CHECKS_BEFORE_RETRY
                  && remainingMs + SendAttempt.MAX_SHARED_TRANSACTION_AGE_MS > 0) {
                return CompletableFuture.completedFuture(0L);
              }
              if (remainingMs > 0 && !hasWaited) {
                return CompletableFuture.completedFuture(remainingMs);
              }
              return half.get().checkSender().getAsBoolean()
                  ? awaitAnswer(check.transactionId()).thenApply(_ -> 0L)
                  : CompletableFuture.completedFuture(0L);
            });
  }

  private static long getImmunityMs(RocketMqMessage message) {
    String seconds = message.getProperty(MessageProperties.CHECK_IMMUNITY_SECONDS);
    return seconds.matches("\\d{1,9}")
        ? TimeUnit.SECONDS.toMillis(Long.parseLong(seconds))
        : DEFAULT_IMMUNITY_MS;
  }

  private CompletableFuture<Boolean> awaitAnswer(String transactionId) {
    CompletableFuture<Boolean> answer = new CompletableFuture<>();
    answersByTransactionId.put(transactionId, answer);
    gateway.getRuntime().schedule(ANSWER_TIMEOUT, () -> answer.complete(false));
    return answer.whenComplete((_, _) -> answersByTransactionId.remove(transactionId, answer));
  }
}
