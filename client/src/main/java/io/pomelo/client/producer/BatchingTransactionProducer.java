package io.pomelo.client.producer;

import io.pomelo.client.Message;
import io.pomelo.client.ProducerOptions;
import io.pomelo.client.SendResult;
import io.pomelo.client.Transaction;
import io.pomelo.client.TransactionProducer;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.client.transaction.AsyncChecker;
import io.pomelo.client.transaction.CheckResponder;
import io.pomelo.client.transaction.TransactionDecider;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;

/** A producer whose sessions name a producer group, and which answers that group's checks. */
public final class BatchingTransactionProducer extends BatchingProducer
    implements TransactionProducer {
  private final TransactionDecider decider;

  private BatchingTransactionProducer(
      ClusterClient cluster,
      ProducerOptions options,
      String producerGroup,
      CheckResponder responder) {
    super(cluster, options, producerGroup, responder::stop);
    decider = new TransactionDecider(cluster);
  }

  /**
   * Returns a producer that answers the checks of the broker groups whose id passes {@code
   * isCheckedGroup}.
   */
  public static BatchingTransactionProducer start(
      ClusterClient cluster,
      ProducerOptions options,
      String producerGroup,
      AsyncChecker checker,
      IntPredicate isCheckedGroup) {
    CheckResponder responder =
        new CheckResponder(
            cluster, producerGroup, checker, options.checkConcurrency(), isCheckedGroup);
    BatchingTransactionProducer producer =
        new BatchingTransactionProducer(cluster, options, producerGroup, responder);
    responder.start();
    return producer;
  }

  @Override
  public Transaction prepare(List<Message> messages) {
    return runBlocking(() -> prepareAsync(messages));
  }

  @Override
  public CompletableFuture<Transaction> prepareAsync(List<Message> messages) {
    return toTransaction(submitSend(List.copyOf(messages), true));
  }

  /** Like {@link #sendBefore}, for a transaction of one message. */
  public CompletableFuture<Transaction> prepareBefore(Message message, SendDeadline deadline) {
    return toTransaction(submitSendBefore(message, true, deadline));
  }

  private CompletableFuture<Transaction> toTransaction(PendingSend send) {
    return send.thenApply(firstResult -> new PreparedTransaction(send.listResults(firstResult)));
  }

  private final class PreparedTransaction implements Transaction {
    private final MessageId id;
    private final List<SendResult> results;

    PreparedTransaction(List<StoredMessage> messages) {
      id = messages.get(0).id();
      results = Collections.unmodifiableList(messages);
    }

    @Override
    public String getId() {
      return id.toString();
    }

    @Override
    public List<SendResult> getSendResults() {
      return results;
    }

    @Override
    public void commit() {
      runBlocking(this::commitAsync);
    }

    @Override
    public CompletableFuture<Void> commitAsync() {
      return decider.decideTransaction(id, true);
    }

    @Override
    public void rollback() {
      runBlocking(this::rollbackAsync);
    }

    @Override
    public CompletableFuture<Void> rollbackAsync() {
      return decider.decideTransaction(id, false);
    }

    @Override
    public String toString() {
      return "transaction " + id;
    }
  }
}
