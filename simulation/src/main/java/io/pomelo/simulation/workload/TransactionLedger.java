package io.pomelo.simulation.workload;

import io.pomelo.bench.checker.PromiseChecker;
import io.pomelo.bench.checker.TrackedTransaction;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The producers' shared database. A local commit and a check compete for a transaction's one row.
 */
final class TransactionLedger {
  private final PromiseChecker checker;
  private final Map<String, Boolean> decisionsById = new HashMap<>();
  private final Map<String, TrackedTransaction> transactionsById = new HashMap<>();

  /** The transactions whose decision a broker has acknowledged, or has been sent by a check. */
  final Set<String> reportedIds = new HashSet<>();

  TransactionLedger(PromiseChecker checker) {
    this.checker = checker;
  }

  /** Links an id to the checker's record. A check may have rolled the transaction back already. */
  void registerTransaction(String transactionId, TrackedTransaction transaction) {
    transactionsById.put(transactionId, transaction);
    reportDecision(transactionId);
  }

  /** Stores the decision unless there is one, and returns whether the transaction is committed. */
  boolean decideTransaction(String transactionId, boolean commit) {
    boolean isCommitted = decisionsById.computeIfAbsent(transactionId, _ -> commit);
    reportDecision(transactionId);
    return isCommitted;
  }

  private void reportDecision(String transactionId) {
    TrackedTransaction transaction = transactionsById.get(transactionId);
    Boolean isCommitted = decisionsById.get(transactionId);
    if (transaction != null && isCommitted != null) {
      checker.recordDecision(transaction, isCommitted);
    }
  }
}
