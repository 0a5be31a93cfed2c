package io.pomelo.connector.producer;

import io.pomelo.client.SendOutcomeUnknownException;
import io.pomelo.client.SendRefusedException;
import io.pomelo.client.SendResult;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.client.producer.SendDeadline;
import io.pomelo.client.producer.StoredMessage;
import io.pomelo.connector.cluster.BrokerNames;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.request.Failures;
import io.pomelo.connector.request.Futures;
import io.pomelo.connector.request.RefusalException;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.producer.AcknowledgedAttempt;
import io.pomelo.protocol.producer.AttemptIdentity;
import io.pomelo.protocol.producer.SendAttempt;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stores the sends of RocketMQ clients. A half message or a timer is acknowledged only after its
 * broker group has logged that, so the group knows which of them no client can have seen.
 */
public final class SendRelay {
  /** Passes a message to a native producer. */
  @FunctionalInterface
  public interface MessageStore {
    CompletableFuture<SendResult> storeMessage(StockMessage message, SendDeadline deadline);
  }

  /**
   * The result of a message that may be acknowledged.
   *
   * @param recallHandle null unless the message is a timer
   * @param responseListener must run in the task that sends a response which the client takes for
   *     success
   */
  public record Acknowledgement(
      MessageId id, @Nullable String recallHandle, Runnable responseListener) {}

  private final Gateway gateway;
  private final AttemptReporter reporter;
  private final SendPipelines pipelines = new SendPipelines();
  private final Map<StockConnection, ClientProbes> probesByConnection = new HashMap<>();

  public SendRelay(Gateway gateway) {
    this.gateway = gateway;
    reporter = new AttemptReporter(gateway.getCluster());
  }

  /**
   * Stores the messages of one request, in order, and returns the result of each. It throws, and
   * stores nothing, if one of them is invalid.
   *
   * @param storeListener runs once no message is left in a producer
   */
  public List<CompletableFuture<Acknowledgement>> relayMessages(
      StockConnection connection,
      List<StockMessage> messages,
      SendDeadline deadline,
      MessageStore store,
      Runnable storeListener) {
    messages.forEach(message -> checkMessage(message, messages.size()));
    long cancellationCount = connection.getCancellationCount();
    List<CompletableFuture<SendResult>> storeResults = new ArrayList<>();
    List<CompletableFuture<Acknowledgement>> results = new ArrayList<>();
    for (StockMessage message : messages) {
      ClientProbes probes = probesByConnection.get(connection);
      boolean followsProbe = probes != null && probes.hasEarlierClock();
      storeResults.add(
          pipelines.submitSend(
              connection,
              message.attempt(),
              (attempt, pipeline) ->
                  storeAttempt(
                      connection,
                      message,
                      deadline.withAttempt(attempt),
                      store,
                      followsProbe,
                      pipeline)));
      results.add(
          storeResults
              .getLast()
              .thenCompose(
                  stored ->
                      acknowledgeMessage(
                          connection,
                          cancellationCount,
                          message,
                          (StoredMessage) stored,
                          deadline)));
    }
    var _ = Futures.awaitAll(storeResults).whenComplete((_, _) -> storeListener.run());
    return results;
  }

  private void checkMessage(StockMessage message, int batchSize) {
    if (message.isTransactional() && batchSize > 1) {
      throw new RefusalException(
          RefusalException.Reason.ILLEGAL_MESSAGE,
          "a batch cannot contain a transactional message");
    }
    if (!gateway.isGroupTimeKnown()) {
      // The leader checks the delay too.
      return;
    }
    long nowMs = gateway.getWallTimeMs();
    try {
      Limits.checkLimit(
          "delay", message.message().getDeliverAtMs(nowMs) - nowMs, Limits.MAX_DELAY_MS, "ms");
    } catch (PomeloException e) {
      throw new SendRefusedException(e);
    }
  }

  /** An overtaken attempt whose client answers a probe is a concurrent call, and is stored. */
  private CompletableFuture<SendResult> storeAttempt(
      StockConnection connection,
      StockMessage message,
      SendDeadline deadline,
      MessageStore store,
      boolean followsProbe,
      SendPipelines.Pipeline pipeline) {
    SendAttempt attempt = deadline.attempt();
    return store
        .storeMessage(message, deadline)
        .whenComplete(
            (_, failure) -> {
              if (failure != null && isOvertaken(attempt, failure)) {
                pipeline.markOvertaken();
              } else {
                pipeline.removeSend();
              }
            })
        .exceptionallyCompose(
            failure -> {
              if (!isOvertaken(attempt, failure)) {
                return CompletableFuture.failedFuture(convertStoreFailure(failure));
              }
              SendDeadline verified = deadline.withAttempt(attempt.toVerified(attempt.timing()));
              return getProbes(connection)
                  .verifyAttempt(deadline)
                  .thenCompose(
                      isWaiting -> {
                        try {
                          return isWaiting
                              ? storeVerified(connection, message, verified, store, followsProbe)
                              : CompletableFuture.failedFuture(failure);
                        } finally {
                          pipeline.removeSend();
                        }
                      });
            });
  }

  /**
   * If a verified attempt is older than any timeout, the client's clock was set back. An
   * asynchronous attempt times out without a close, so only the attempts that follow that probe are
   * stored then.
   */
  private CompletableFuture<SendResult> storeVerified(
      StockConnection connection,
      StockMessage message,
      SendDeadline deadline,
      MessageStore store,
      boolean followsProbe) {
    SendAttempt attempt = deadline.attempt();
    return store
        .storeMessage(message, deadline)
        .exceptionallyCompose(
            failure -> {
              if (!isOvertaken(attempt, failure)) {
                return CompletableFuture.failedFuture(convertStoreFailure(failure));
              }
              getProbes(connection).markEarlierClock();
              return followsProbe && attempt.timing() != null
                  ? storeVerified(
                      connection,
                      message,
                      deadline.withAttempt(attempt.toVerified(null)),
                      store,
                      false)
                  : CompletableFuture.failedFuture(failure);
            });
  }

  /** A group of format version 3 reports it as a timeout. */
  private static boolean isOvertaken(SendAttempt attempt, Throwable failure) {
    return Failures.unwrapFailure(failure) instanceof SendRefusedException refusal
        && (refusal.getErrorCode() == ErrorCode.ATTEMPT_OVERTAKEN
            || (refusal.getErrorCode() == ErrorCode.TIMEOUT && attempt.timing() != null));
  }

  /**
   * The limits that are left to apply depend on the group's state, so an earlier attempt can have
   * been within them.
   */
  private static Throwable convertStoreFailure(Throwable failure) {
    return Failures.unwrapFailure(failure) instanceof SendRefusedException refusal
            && refusal.getErrorCode() == ErrorCode.LIMIT_EXCEEDED
        ? new SendOutcomeUnknownException(
            ErrorCode.LIMIT_EXCEEDED, SendOutcome.EARLIER_ATTEMPT_WARNING + refusal.getMessage())
        : failure;
  }

  private CompletableFuture<Acknowledgement> acknowledgeMessage(
      StockConnection connection,
      long cancellationCount,
      StockMessage message,
      StoredMessage stored,
      SendDeadline deadline) {
    boolean isTrackedTimer = stored.isTracked() && message.attempt().identity() != null;
    Supplier<Acknowledgement> acknowledgement =
        () ->
            new Acknowledgement(
                stored.id(),
                stored
                    .getTimerHandle()
                    .map(handle -> createRecallHandle(message, stored, handle).formatText())
                    .orElse(null),
                isTrackedTimer
                    ? () -> getProbes(connection).awaitReceipt(stored.id(), cancellationCount)
                    : () -> {});
    // All timers with a generated id belong to one call, so a recall may cancel the acknowledged
    // ones too.
    boolean needsReport =
        message.isTransactional()
            ? stored.isTracked()
            : isTrackedTimer && !message.attempt().hasGeneratedId();
    if (!needsReport) {
      return CompletableFuture.completedFuture(acknowledgement.get());
    }
    if (deadline.isAbandoned().getAsBoolean()) {
      throw new SendOutcomeUnknownException(
          ErrorCode.TIMEOUT, "the client gave up the send of message " + stored.id());
    }
    return reporter.reportAcknowledgement(stored.id()).thenApply(_ -> acknowledgement.get());
  }

  private RecallHandle createRecallHandle(
      StockMessage message, StoredMessage stored, String timerHandle) {
    AttemptIdentity identity = stored.isTracked() ? message.attempt().identity() : null;
    return new RecallHandle(
        message.message().getTopic(),
        BrokerNames.formatName(gateway.getGroupId()),
        timerHandle,
        message.uniqueKey(),
        identity == null
            ? null
            : new AcknowledgedAttempt(
                identity,
                message.attempt().bornAtMs(),
                gateway.getWallTimeMs(),
                message.message().getContent().getKeyHash()),
        !stored.isTracked() && mayHaveUntrackedCopy(message, stored));
  }

  /**
   * The attempts with a generated id store one timer in a group, so a copy needs an attempt that
   * has avoided its group.
   */
  private boolean mayHaveUntrackedCopy(StockMessage message, StoredMessage stored) {
    if (!message.attempt().hasGeneratedId()) {
      return message.mayBeRepeated();
    }
    TopicMetadata topic =
        gateway
            .getCluster()
            .getMetadataCache()
            .getMetadata()
            .findTopic(message.message().getTopic());
    return message.message().getPlacementHash() == KeyHash.NO_KEY
        && (message.mayBeRepeated()
            || (topic != null
                && topic.routeKey(message.getRoutingHash()).groupId() != stored.id().groupId()));
  }

  private ClientProbes getProbes(StockConnection connection) {
    ClientProbes probes = probesByConnection.get(connection);
    if (probes == null) {
      probes = new ClientProbes(gateway.getRuntime(), connection, reporter::reportSettled);
      probesByConnection.put(connection, probes);
      connection.addCloseListener(() -> probesByConnection.remove(connection));
    }
    return probes;
  }
}
