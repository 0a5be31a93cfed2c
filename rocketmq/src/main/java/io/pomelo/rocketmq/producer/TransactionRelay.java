package io.pomelo.rocketmq.producer;

import io.pomelo.client.Message;
import io.pomelo.client.OpenTransaction;
import io.pomelo.client.ProducerOptions;
import io.pomelo.client.SendResult;
import io.pomelo.client.TransactionConflictException;
import io.pomelo.client.TransactionState;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.client.producer.SendDeadline;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.LocatedMessage;
import io.pomelo.connector.cluster.MessageReader;
import io.pomelo.connector.message.MessageProperties;
import io.pomelo.connector.message.StoreLocation;
import io.pomelo.connector.producer.CheckRelay;
import io.pomelo.connector.producer.ProducerGroups;
import io.pomelo.protocol.security.Privilege;
import io.pomelo.rocketmq.remoting.RemotingConnection;
import io.pomelo.rocketmq.remoting.RemotingRequest;
import io.pomelo.rocketmq.remoting.RemotingResponse;
import io.pomelo.rocketmq.session.ClientSession;
import io.pomelo.rocketmq.session.SessionRegistry;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Translates the decisions and checks of Remoting clients for {@link ProducerGroups}. */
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
  private final ProducerGroups groups;
  private final CheckBalancer balancer;

  TransactionRelay(
      Gateway gateway, SessionRegistry sessions, MessageReader reader, ProducerOptions options) {
    this.gateway = gateway;
    this.sessions = sessions;
    this.reader = reader;
    groups = new ProducerGroups(gateway, options, this::findHalfMessage);
    balancer = new CheckBalancer(gateway.getRuntime());
    sessions.setProducerListener(this::updateProducer);
  }

  CompletableFuture<SendResult> prepareMessage(
      String group, Message message, SendDeadline deadline) {
    return groups.prepareMessage(group, message, deadline);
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
    return groups
        .relayDecision(
            request.getPrincipal().isPermitted(Privilege.PRODUCER_GROUP)
                ? null
                : request.getGroup(),
            transactionId,
            decision == COMMIT
                ? TransactionState.COMMITTED
                : decision == ROLLBACK ? TransactionState.ROLLED_BACK : TransactionState.UNKNOWN)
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

  /**
   * A client is connected to every broker of its topics, so each node relays only the checks of the
   * groups that own its brokers' queues.
   */
  private void updateProducer(String group) {
    if (sessions.listProducers(group).isEmpty()) {
      groups.leaveGroup(group);
    } else {
      groups.joinGroup(group, groupId -> gateway.getQueues().getOwnerGroupIds().contains(groupId));
    }
  }

  private CompletableFuture<Optional<CheckRelay.HalfMessage>> findHalfMessage(
      OpenTransaction check) {
    return reader
        .getLookups()
        .findHalfMessage(Objects.requireNonNull(MessageId.tryParse(check.transactionId())))
        .thenApply(
            found ->
                found.map(
                    half ->
                        new CheckRelay.HalfMessage(
                            half.message(),
                            /* isShareable= */ false,
                            () -> sendCheck(check, half))));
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
                Long.toString(half.messageId().position()),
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
