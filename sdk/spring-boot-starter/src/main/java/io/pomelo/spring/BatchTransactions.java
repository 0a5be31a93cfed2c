package io.pomelo.spring;

import java.util.Optional;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/**
 * Detects the database transactions of a batch that {@link AbortDetector} cannot probe.
 *
 * <p>A transaction manager that is no bean reports nothing, but it erases the thread's transaction
 * name when it ends a top-level transaction, and suspends the enclosing one for any other. So the
 * call starts with a marker as that name, which {@link CommitTracker} restores after each
 * transaction that it has checked.
 */
final class BatchTransactions implements AutoCloseable {
  private static final String MARKER_NAME = "pomelo-listener-batch";
  private static final ThreadLocal<BatchTransactions> CURRENT = new ThreadLocal<>();

  /** The checked transactions that have begun and are not cleaned up. */
  private int openCount;

  private boolean isSuspensionUnexplained;
  private boolean hasUncheckedTransaction;

  private BatchTransactions() {}

  static BatchTransactions beginBatch() {
    BatchTransactions batch = new BatchTransactions();
    CURRENT.set(batch);
    TransactionSynchronizationManager.setCurrentTransactionName(MARKER_NAME);
    return batch;
  }

  static Optional<BatchTransactions> findCurrent() {
    return Optional.ofNullable(CURRENT.get());
  }

  /** Must precede the start of the transaction's synchronization, which replaces the marker. */
  void recordBegin() {
    if (openCount++ == 0) {
      checkMarker();
    }
    isSuspensionUnexplained = false;
  }

  void recordCleanup() {
    if (--openCount == 0) {
      TransactionSynchronizationManager.setCurrentTransactionName(MARKER_NAME);
    }
  }

  void recordSuspension() {
    isSuspensionUnexplained = true;
  }

  void recordResumption() {
    hasUncheckedTransaction |= isSuspensionUnexplained;
  }

  /** The result is complete after {@link #close}. */
  boolean hasUncheckedTransaction() {
    return hasUncheckedTransaction;
  }

  private void checkMarker() {
    hasUncheckedTransaction |=
        !MARKER_NAME.equals(TransactionSynchronizationManager.getCurrentTransactionName());
  }

  @Override
  public void close() {
    checkMarker();
    TransactionSynchronizationManager.setCurrentTransactionName(null);
    CURRENT.remove();
  }
}
