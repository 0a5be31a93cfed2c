package io.pomelo.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A prepared transaction. Its first durable decision is final, and repeating that decision
 * succeeds. A decision that fails with TIMEOUT may be repeated, or left to the broker's check.
 */
public interface Transaction {
  /** Returns the id that checks carry. Store it in the local database transaction. */
  String getId();

  /** Returns one result per message, in the order of the {@code prepare} call. */
  List<SendResult> getSendResults();

  /**
   * Makes all messages deliverable, and returns when that decision is durable.
   *
   * @throws TransactionConflictException if the transaction was rolled back
   */
  void commit();

  CompletableFuture<Void> commitAsync();

  /**
   * Discards all messages, and returns when that decision is durable.
   *
   * @throws TransactionConflictException if the transaction was committed
   */
  void rollback();

  CompletableFuture<Void> rollbackAsync();
}
