package io.pomelo.rocketmq.producer;

import io.pomelo.client.Message;
import io.pomelo.client.OpenTransaction;
import io.pomelo.client.ProducerOptions;
import io.pomelo.client.SendResult;
import io.pomelo.client.Transaction;
import io.pomelo.client.TransactionConflictException;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.client.producer.BatchingTransactionProducer;
import io.pomelo.client.producer.SendDeadline;
import io.pomelo.client.transaction.TransactionDecider;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.LocatedMessage;
import io.pomelo.connector.cluster.MessageReader;
import io.pomelo.connector.message.MessageProperties;
import io.pomelo.connector.message.StoreLocation;
import io.pomelo.connector.producer.CheckRelay;
import io.pomelo.protocol.security.NamePatterns;
import io.pomelo.protocol.security.Privilege;
import io.pomelo.rocketmq.remoting.RemotingConnection;
import io.pomelo.rocketmq.remoting.RemotingException;
import io.pomelo.rocketmq.remoting.RemotingRequest;
import io.pomelo.rocketmq.remoting.RemotingResponse;
import io.pomelo.rocketmq.remoting.ResponseCode;
import io.pomelo.rocketmq.session.ClientSession;
import io.pomelo.rocketmq.session.SessionRegistry;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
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

  private static final int MAX_COUNTED_TRANSACTIONS = 16_384;

  private final SequencedMap<String, Integer> checkCounts = new LinkedHashMap<>();
  private final Gateway gateway;
  private final SessionRegistry sessions;
  private final MessageReader reader;
  private final ProducerOptions options;
  private final TransactionDecider decider;
  private final Map<String, BatchingTransactionProducer> producersByGroup = new HashMap<>();
  private final Map<String, TransactionDecider> restrictedDecidersByGroup = new HashMap<>();
  private final CheckRelay checks;
  private final CheckBalancer balancer;

  TransactionRelay(
      Gateway gateway, SessionRegistry sessions, MessageReader reader, ProducerOptions options) {
    this.gateway = gateway;
    this.sessions = sessions;
    this.reader = reader;
    this.options = options;
    decider = new TransactionDecider(gateway.getCluster());
    checks = new CheckRelay(gateway, this::findHalfMessage);
    balancer = new CheckBalancer(gateway.getRuntime());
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
    if (request.getBoolean("fromTransactionCheck", false)) {
      balancer.recordAnswer(request.getGroup(), request.getConnection());
    }
    checks.recordAnswer(transactionId);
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
                  checks,
                  groupId -> groupId == gateway.getGroupId()));
    }
  }

  private CompletableFuture<Optional<CheckRelay.HalfMessage>> findHalfMessage(
      OpenTransaction check) {
    return reader
        .findHalfMessage(
            Objects.requireNonNull(MessageId.tryParse(check.transactionId())).position())
        .thenApply(
            found ->
                found.map(
                    half ->
                        new CheckRelay.HalfMessage(half.message(), () -> sendCheck(check, half))));
  }

  /** Returns false if no member may send to the topic. */
  private boolean sendCheck(OpenTransaction check, LocatedMessage half) {
    List<RemotingConnection> members =
        sessions.listProducers(check.producerGroup()).stream()
            .filter(
                member ->
                    member.getPrincipal().isPermitted(Privilege.PRODUCE, half.location().topic()))
            .filter(
                member ->
                    gateway
                        .getNamespaces()
                        .isPermitted(member.getNamespace(), half.location().topic()))
            .map(ClientSession::getConnection)
            .filter(RemotingConnection::isWritable)
            .toList();
    if (members.isEmpty()) {
      return false;
    }
    half.message().getProperties().put(MessageProperties.PRODUCER_GROUP, check.producerGroup());
    half.message()
        .getProperties()
        .put(MessageProperties.CHECK_COUNT, Integer.toString(countCheck(check.transactionId())));
    balancer
        .selectMember(check.producerGroup(), members)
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
    return true;
  }

  /**
   * Applications roll back after some number of checks, so this must never count too many. The
   * leader's count includes checks that reached no client.
   */
  private int countCheck(String transactionId) {
    int count = checkCounts.getOrDefault(transactionId, 0) + 1;
    checkCounts.putLast(transactionId, count);
    if (checkCounts.size() > MAX_COUNTED_TRANSACTIONS) {
      checkCounts.pollFirstEntry();
    }
    return count;
  }
}
