package io.pomelo.simulation.workload;

import io.pomelo.bench.checker.PromiseChecker;
import io.pomelo.bench.checker.TrackedTransaction;
import io.pomelo.client.OpenTransaction;
import io.pomelo.client.Transaction;
import io.pomelo.client.TransactionConflictException;
import io.pomelo.client.TransactionState;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.simulation.cluster.SimulatedCluster;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.kernel.RecoveryPath;
import io.pomelo.simulation.kernel.SeededRandom;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Decides a producer's transactions in the ledger, reports the decisions, and answers the broker's
 * checks.
 */
final class TransactionResolver {
  private final Kernel kernel;
  private final SimulatedCluster cluster;
  private final SeededRandom random;
  private final PromiseChecker checker;
  private final TransactionLedger ledger;
  private final SimulatedClient process;

  TransactionResolver(SimulatedWorkload workload, SimulatedClient process) {
    this.process = process;
    kernel = workload.getKernel();
    cluster = workload.getCluster();
    random = kernel.getRandom();
    checker = workload.getChecker();
    ledger = workload.getLedger();
  }

  TransactionState answerCheck(OpenTransaction check) {
    kernel.getTrace().countEvent(RecoveryPath.TRANSACTION_CHECKED);
    if (check.checkCount() <= 1 && random.nextBoolean(0.1)) {
      return TransactionState.UNKNOWN;
    }
    ledger.reportedIds.add(check.transactionId());
    return ledger.decideTransaction(check.transactionId(), /* commit= */ false)
        ? TransactionState.COMMITTED
        : TransactionState.ROLLED_BACK;
  }

  /** A few local transactions outlast the first check, and a few decisions are left to a check. */
  void scheduleDecision(Transaction transaction, TrackedTransaction tracked) {
    ledger.registerTransaction(transaction.getId(), tracked);
    long maxDelayNanos = random.nextBoolean(0.05) ? 5 * Kernel.SECOND : 50 * Kernel.MILLISECOND;
    process.scheduleStep(
        random.nextLong(maxDelayNanos),
        () -> {
          boolean isCommitted =
              ledger.decideTransaction(transaction.getId(), random.nextBoolean(0.75));
          if (random.nextBoolean(0.97)) {
            sendDecision(transaction, tracked, isCommitted);
          }
        });
  }

  private void sendDecision(Transaction transaction, TrackedTransaction tracked, boolean commit) {
    process.handleResult(
        startDecision(transaction, commit),
        _ -> {
          ledger.reportedIds.add(transaction.getId());
          if (commit) {
            checker.recordCommitAcknowledgement(tracked);
          }
          if (random.nextBoolean(0.1)) {
            process.scheduleStep(
                random.nextLong(3 * Kernel.SECOND),
                () -> sendOppositeDecision(transaction, tracked, commit));
          }
        },
        failure -> {
          if (failure instanceof TransactionConflictException) {
            checker.recordDecisionConflict(tracked);
          } else {
            checkIsTimeout(transaction, failure);
          }
        });
  }

  /**
   * The broker must refuse the opposite of an acknowledged decision, and then still accept the
   * original.
   */
  private void sendOppositeDecision(
      Transaction transaction, TrackedTransaction tracked, boolean isCommitted) {
    process.handleResult(
        startDecision(transaction, !isCommitted),
        _ ->
            kernel.failRun(
                "P3: transaction "
                    + transaction.getId()
                    + " accepted both a commit and a rollback"),
        failure -> {
          if (failure instanceof TransactionConflictException) {
            kernel.getTrace().countEvent(RecoveryPath.OPPOSITE_DECISION_REFUSED);
            process.scheduleStep(0, () -> sendDecision(transaction, tracked, isCommitted));
          } else {
            checkIsTimeout(transaction, failure);
          }
        });
  }

  /**
   * A late decision may also find its group removed, which a check has made possible by deciding
   * first. The outcome of a moved transaction is likewise lost with the group that decided it.
   */
  private void checkIsTimeout(Transaction transaction, PomeloException failure) {
    int groupId = Objects.requireNonNull(MessageId.tryParse(transaction.getId())).groupId();
    boolean isRemoved =
        failure.getErrorCode() == ErrorCode.GROUP_NOT_FOUND
            && cluster.getTopology().groups().stream()
                .noneMatch(group -> group.groupId() == groupId);
    boolean isForgotten =
        failure.getErrorCode() == ErrorCode.TRANSACTION_NOT_FOUND
            && cluster.hasRemovedGroup()
            && ledger.reportedIds.contains(transaction.getId());
    if (failure.getErrorCode() != ErrorCode.TIMEOUT && !isRemoved && !isForgotten) {
      process.reportUnexpected(failure);
    }
  }

  private static CompletableFuture<Void> startDecision(Transaction transaction, boolean commit) {
    return commit ? transaction.commitAsync() : transaction.rollbackAsync();
  }
}
