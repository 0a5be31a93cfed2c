package io.pomelo.rocketmq.producer;

import io.pomelo.client.Message;
import io.pomelo.client.OpenTransaction;
import io.pomelo.client.ProducerOptions;
import io.pomelo.client.SendResult;
import io.pomelo.client.Transaction;
import io.pomelo.client.TransactionConflictException;
import io.pomelo.client.TransactionState;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.client.producer.BatchingTransactionProducer;
import io.pomelo.client.producer.SendDeadline;
import io.pomelo.client.transaction.TransactionDecider;
import io.pomelo.protocol.security.NamePatterns;
import io.pomelo.protocol.security.Privilege;
import io.pomelo.rocketmq.cluster.Gateway;
import io.pomelo.rocketmq.cluster.LocatedMessage;
import io.pomelo.rocketmq.cluster.MessageReader;
import io.pomelo.rocketmq.message.MessageProperties;
import io.pomelo.rocketmq.message.RocketMqMessage;
import io.pomelo.rocketmq.message.StoreLocation;
import io.pomelo.rocketmq.remoting.RemotingConnection;
import io.pomelo.rocketmq.remoting.RemotingException;
import io.pomelo.rocketmq.remoting.RemotingRequest;
import io.pomelo.rocketmq.remoting.RemotingResponse;
import io.pomelo.rocketmq.remoting.ResponseCode;
import io.pomelo.rocketmq.session.ClientSession;
import io.pomelo.rocketmq.session.SessionRegistry;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Joins each producer group that has a client on this node with a native transaction producer, and
 * relays half messages, decisions and the leader's checks between the two.
 */
final class TransactionRelay {
  private static final Logger LOGGER = LoggerFactory.getLogger(TransactionRelay.class);

  private static final int CHECK_TRANSACTION_STATE = 39;
  private static final int COMMIT = 8;
  private static final int ROLLBACK = 12;

  /** RocketMQ's minimum age of a checked transaction, on which applications may rely. */
  private static final long DEFAULT_IMMUNITY_MS = 6000;

  /** A check holds one of its group's limited slots until the client answers, or for this long. */
  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(15);

  private final Gateway gateway;
  private final SessionRegistry sessions;
  private final MessageReader reader;
  private final ProducerOptions options;
  private final TransactionDecider decider;
  private final Map<String, BatchingTransactionProducer> producersByGroup = new HashMap<>();
  private final Map<String, TransactionDecider> restrictedDecidersByGroup = new HashMap<>();
  private final Map<String, CompletableFuture<Boolean>> answersByTransactionId = new HashMap<>();

  TransactionRelay(
      Gateway gateway, SessionRegistry sessions, MessageReader reader, ProducerOptions options) {
    this.gateway = gateway;
    this.sessions = sessions;
    this.reader = reader;
    this.options = options;
    decider = new TransactionDecider(gateway.getCluster());
    sessions.setProducerListener(this::updateProducer);
  }

  CompletableFuture<List<SendResult>> prepareMessage(
      String group, Message message, SendDeadline deadline) {
    BatchingTransactionProducer producer = producersByGroup.get(group);
    if (producer == null) {
      throw new RemotingException(
          ResponseCode.SERVICE_NOT_AVAILABLE, "the sender has left producer group '" + group + "'");
    }
    return producer.prepareBefore(message, deadline).thenApply(Transaction::getSendResults);
  }

  CompletableFuture<RemotingResponse> handleDecision(RemotingRequest request) {
    return gateway
        .loadMetadata()
        .thenCompose(
            _ -> relayDecision(request, TransactionIds.readFromDecision(request, gateway)));
  }

  private CompletableFuture<RemotingResponse> relayDecision(
      RemotingRequest request, MessageId transactionId) {
    long decision = request.getLong("commitOrRollback");
    CompletableFuture<Boolean> answer = answersByTransactionId.get(transactionId.toString());
    if (answer != null) {
      answer.complete(true);
    }
    if (decision != COMMIT && decision != ROLLBACK) {
      return CompletableFuture.completedFuture(RemotingResponse.EMPTY);
    }
    return selectDecider(request)
        .decideTransaction(transactionId, decision == COMMIT)
        .whenComplete(
            (_, failure) -> {
              // The request is one-way, so the log is the only place to report this.
              if (failure != null
                  && failure.getCause() instanceof TransactionConflictException conflict) {
                LOGGER.warn(
                    "Ignored a contradicting decision of RocketMQ client {}: {}",
                    request.getConnection().getRemoteAddress(),
                    conflict.getMessage());
              }
            })
        .thenApply(_ -> RemotingResponse.EMPTY);
  }

  /** Has the leader verify that the transaction belongs to the group that the request names. */
  private TransactionDecider selectDecider(RemotingRequest request) {
    if (request.getPrincipal().isPermitted(Privilege.PRODUCER_GROUP)) {
      return decider;
    }
    String group = request.getGroup();
    return producersByGroup.containsKey(group)
        ? restrictedDecidersByGroup.computeIfAbsent(group, this::createRestrictedDecider)
        : createRestrictedDecider(group);
  }

  private TransactionDecider createRestrictedDecider(String group) {
    return new TransactionDecider(gateway.getCluster(), new NamePatterns(List.of(group)));
  }

  /**
   * A client is connected to every broker of its topics, so each node relays only its own group's
   * checks.
   */
  private void updateProducer(String group) {
    if (sessions.listProducers(group).isEmpty()) {
      restrictedDecidersByGroup.remove(group);
      var _ = Objects.requireNonNull(producersByGroup.remove(group)).closeAsync();
    } else {
      producersByGroup.computeIfAbsent(
          group,
          _ ->
              BatchingTransactionProducer.start(
                  gateway.getCluster(),
                  options,
                  group,
                  this::checkTransaction,
                  groupId -> groupId == gateway.getGroupId()));
    }
  }

  /** Runs on a virtual thread. The client's answer is a request of its own, which decides. */
  private TransactionState checkTransaction(OpenTransaction check)
      throws InterruptedException, ExecutionException {
    long remainingMs = callOnEventLoop(() -> checkUnlessImmune(check, false));
    // A longer immunity is left to a later check.
    if (remainingMs > 0 && remainingMs <= DEFAULT_IMMUNITY_MS) {
      Thread.sleep(remainingMs);
      callOnEventLoop(() -> checkUnlessImmune(check, true));
    }
    return TransactionState.UNKNOWN;
  }

  /**
   * Returns the remaining immunity in milliseconds, or 0 once the check has ended. No wait retains
   * the half message, since each group can have many checks of the largest body outstanding.
   */
  private CompletableFuture<Long> checkUnlessImmune(OpenTransaction check, boolean hasWaited) {
    return reader
        .findHalfMessage(
            Objects.requireNonNull(MessageId.tryParse(check.transactionId())).position())
        .thenCompose(
            half -> {
              if (half.isEmpty()) {
                return CompletableFuture.completedFuture(0L);
              }
              long remainingMs =
                  getImmunityMs(half.get().message())
                      - Math.max(0, gateway.getWallTimeMs() - check.preparedAtMs());
              return remainingMs > 0 && !hasWaited
                  ? CompletableFuture.completedFuture(remainingMs)
                  : sendCheck(check, half.get()).thenApply(_ -> 0L);
            });
  }

  private <T> T callOnEventLoop(Supplier<CompletableFuture<T>> operation)
      throws InterruptedException, ExecutionException {
    return CompletableFuture.completedFuture(operation)
        .thenComposeAsync(Supplier::get, gateway.getRuntime())
        .get();
  }

  private static long getImmunityMs(RocketMqMessage message) {
    String seconds = message.getProperty(MessageProperties.CHECK_IMMUNITY_SECONDS);
    return seconds.matches("\\d{1,9}")
        ? TimeUnit.SECONDS.toMillis(Long.parseLong(seconds))
        : DEFAULT_IMMUNITY_MS;
  }

  /** Returns a future of whether a member that may send to the topic has answered in time. */
  private CompletableFuture<Boolean> sendCheck(OpenTransaction check, LocatedMessage half) {
    List<RemotingConnection> members =
        sessions.listProducers(check.producerGroup()).stream()
            .filter(
                member ->
                    member.getPrincipal().isPermitted(Privilege.PRODUCE, half.location().topic()))
            .map(ClientSession::getConnection)
            .filter(RemotingConnection::isWritable)
            .toList();
    if (members.isEmpty()) {
      return CompletableFuture.completedFuture(false);
    }
    half.message().getProperties().put(MessageProperties.PRODUCER_GROUP, check.producerGroup());
    members
        .get(gateway.getRuntime().getRandom().nextInt(members.size()))
        .sendOneWay(
            CHECK_TRANSACTION_STATE,
            Map.of(
                "transactionId",
                check.transactionId(),
                "topic",
                half.location().topic(),
                "commitLogOffset",
                Long.toString(half.location().position()),
                "tranStateTableOffset",
                Long.toString(StoreLocation.NO_OFFSET)),
            List.of(half.encodeMessage().getBytes()));
    CompletableFuture<Boolean> answer = new CompletableFuture<>();
    answersByTransactionId.put(check.transactionId(), answer);
    gateway.getRuntime().schedule(ANSWER_TIMEOUT, () -> answer.complete(false));
    return answer.whenComplete(
        (_, _) -> answersByTransactionId.remove(check.transactionId(), answer));
  }
}
