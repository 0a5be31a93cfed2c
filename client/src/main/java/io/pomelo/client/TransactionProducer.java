package io.pomelo.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A producer that also sends transactions, and answers the broker's checks of its producer group's
 * open transactions. Transactions and plain sends share one call order.
 */
public interface TransactionProducer extends Producer {
  /**
   * Stores {@code messages} as half messages, which consumers receive only after a commit. They
   * must route to one broker group, as messages with the same key normally do.
   *
   * @throws SendRefusedException if nothing was stored
   * @throws SendOutcomeUnknownException if the transaction may exist; a check then resolves it
   * @throws CrossGroupTransactionException if the messages route to different broker groups
   */
  Transaction prepare(List<Message> messages);

  /** See {@link #prepare(List)}. */
  default Transaction prepare(Message... messages) {
    return prepare(List.of(messages));
  }

  CompletableFuture<Transaction> prepareAsync(List<Message> messages);

  default CompletableFuture<Transaction> prepareAsync(Message... messages) {
    return prepareAsync(List.of(messages));
  }
}
