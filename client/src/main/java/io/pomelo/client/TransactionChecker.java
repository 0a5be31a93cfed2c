package io.pomelo.client;

/** Tells the broker the outcome of a transaction for which it has received no decision. */
@FunctionalInterface
public interface TransactionChecker {
  /**
   * Looks up {@link OpenTransaction#transactionId} in the local database. It may block, runs on
   * several threads at once, and may be asked about any transaction of the producer group.
   *
   * <p>The local transaction may still be running. Before returning {@code ROLLED_BACK}, durably
   * prevent it from committing.
   *
   * @throws Exception with the same effect as returning {@code UNKNOWN}
   */
  TransactionState checkTransaction(OpenTransaction check) throws Exception;
}
