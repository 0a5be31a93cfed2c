package io.pomelo.connector.producer;

import io.pomelo.client.Message;
import io.pomelo.client.OpenTransaction;
import io.pomelo.client.ProducerOptions;
import io.pomelo.client.SendResult;
import io.pomelo.client.TransactionState;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.client.producer.BatchingTransactionProducer;
import io.pomelo.client.producer.SendDeadline;
import io.pomelo.client.transaction.TransactionDecider;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.request.RefusalException;
import io.pomelo.protocol.security.NamePatterns;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Joins each producer group that has a client at this connector with a native transaction producer,
 * and relays half messages, decisions and the leaders' checks between the two.
 */
public final class ProducerGroups {
  private record Membership(BatchingTransactionProducer producer, TransactionDecider decider) {}

  private final Gateway gateway;
  private final ProducerOptions options;
  private final CheckRelay checks;
  private final TransactionDecider unrestrictedDecider;
  private final Map<String, Membership> membershipsByGroup = new HashMap<>();

  /** {@code reader} runs on the event loop, and finds nothing for a decided transaction. */
  public ProducerGroups(
      Gateway gateway,
      ProducerOptions options,
      Function<OpenTransaction, CompletableFuture<Optional<CheckRelay.HalfMessage>>> reader) {
    this.gateway = gateway;
    this.options = options;
    checks = new CheckRelay(gateway, reader);
    unrestrictedDecider = new TransactionDecider(gateway.getCluster());
  }

  /**
   * Starts to relay the checks of the broker groups whose id passes {@code isCheckedGroup}, unless
   * it has started.
   */
  public void joinGroup(String group, IntPredicate isCheckedGroup) {
    membershipsByGroup.computeIfAbsent(
        group,
        _ ->
            new Membership(
                BatchingTransactionProducer.start(
                    gateway.getCluster(), options, group, checks, isCheckedGroup),
                createDecider(group)));
  }

  /** The group's half messages that are being stored still get their results. */
  public void leaveGroup(String group) {
    var _ = Objects.requireNonNull(membershipsByGroup.remove(group)).producer().closeAsync();
  }

  public CompletableFuture<SendResult> prepareMessage(
      String group, Message message, SendDeadline deadline) {
    Membership membership = membershipsByGroup.get(group);
    if (membership == null) {
      throw new RefusalException(
          RefusalException.Reason.UNAVAILABLE,
          "the sender has left producer group '" + group + "'");
    }
    return membership
        .producer()
        .prepareBefore(message, deadline)
        .thenApply(transaction -> transaction.getSendResults().getFirst());
  }

  /**
   * Relays a client's decision, or its answer to a check.
   *
   * @param requiredGroup the group to which the leader must verify that the transaction belongs, or
   *     null for any
   */
  public CompletableFuture<Void> relayDecision(
      @Nullable String requiredGroup, MessageId transactionId, TransactionState state) {
    checks.recordAnswer(transactionId);
    return state == TransactionState.UNKNOWN
        ? CompletableFuture.allOf()
        : selectDecider(requiredGroup)
            .decideTransaction(transactionId, state == TransactionState.COMMITTED);
  }

  private TransactionDecider selectDecider(@Nullable String requiredGroup) {
    if (requiredGroup == null) {
      return unrestrictedDecider;
    }
    Membership membership = membershipsByGroup.get(requiredGroup);
    return membership == null ? createDecider(requiredGroup) : membership.decider();
  }

  private TransactionDecider createDecider(String group) {
    return new TransactionDecider(gateway.getCluster(), new NamePatterns(List.of(group)));
  }
}
