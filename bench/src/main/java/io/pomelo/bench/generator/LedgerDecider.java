package io.pomelo.bench.generator;

import io.pomelo.bench.checker.TrackedTransaction;
import io.pomelo.bench.driver.DriverProducer.DecisionOutcome;
import io.pomelo.bench.driver.DriverProducer.PreparedTransaction;
import io.pomelo.bench.ledger.Ledger;
import io.pomelo.bench.report.CountMetric;
import io.pomelo.bench.report.LatencyMetric;
import io.pomelo.bench.workload.Workload.TransactionMix;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Decides prepared transactions in the ledger, and answers the broker's checks. Thread-safe. */
final class LedgerDecider {
  private final RunContext context;
  private final Ledger ledger;

  /** Unreported transactions for which the broker has not yet sent a check. */
  private final Set<String> uncheckedIds = ConcurrentHashMap.newKeySet();

  /** Commits that the ledger must keep until there is proof that the broker has stored them. */
  private final Map<String, TrackedTransaction> unconfirmedCommits = new ConcurrentHashMap<>();

  LedgerDecider(RunContext context, Ledger ledger) {
    this.context = context;
    this.ledger = ledger;
  }

  /** Runs the local transaction and, if {@code reported}, sends its decision to the broker. */
  void decideTransaction(
      PreparedTransaction prepared,
      TrackedTransaction tracked,
      List<MeasuredSend> sends,
      boolean commitRequested,
      boolean reported)
      throws InterruptedException {
    String id = prepared.getId();
    if (!reported) {
      expectCheck(id);
      context.countEvent(CountMetric.TRANSACTION_UNREPORTED);
    }
    boolean committed = runLocalTransaction(id, tracked, commitRequested);
    if (committed) {
      sends.forEach(MeasuredSend::recordLedgerCommit);
    }
    DecisionOutcome outcome =
        reported ? prepared.reportDecision(committed) : DecisionOutcome.UNKNOWN;
    if (outcome == DecisionOutcome.CONFLICT) {
      context.checker().recordDecisionConflict(tracked);
    } else if (committed && outcome == DecisionOutcome.ACKNOWLEDGED) {
      context.checker().recordCommitAcknowledgement(tracked);
    }
    if (committed && outcome == DecisionOutcome.UNKNOWN) {
      unconfirmedCommits.put(id, tracked);
    } else {
      ledger.releaseTransaction(id);
    }
  }

  /** Leaves a transaction undecided, as a killed producer does. Its check then rolls it back. */
  void abandonTransaction(PreparedTransaction prepared, TrackedTransaction tracked) {
    context.checker().recordDecision(tracked, false);
    expectCheck(prepared.getId());
  }

  /**
   * Returns whether a transaction awaits its check or, if committed, proof that the broker knows.
   */
  boolean isOpen(String transactionId) {
    TrackedTransaction commit = unconfirmedCommits.get(transactionId);
    return isUnchecked(transactionId) || (commit != null && !commit.isCommitConfirmed());
  }

  List<String> listOpenIds() {
    return Stream.concat(
            uncheckedIds.stream(),
            unconfirmedCommits.keySet().stream().filter(id -> !isUnchecked(id) && isOpen(id)))
        .toList();
  }

  boolean answerCheck(String transactionId) {
    boolean committed = ledger.resolveTransaction(transactionId);
    uncheckedIds.remove(transactionId);
    context.countEvent(CountMetric.CHECK_ANSWERED);
    return committed;
  }

  boolean isUnchecked(String transactionId) {
    return uncheckedIds.contains(transactionId);
  }

  boolean hasUncheckedTransactions() {
    return !uncheckedIds.isEmpty();
  }

  /** Frees the ledger entries of unacknowledged commits that have since been delivered. */
  void releaseConfirmedCommits() {
    unconfirmedCommits.forEach(
        (id, tracked) -> {
          if (tracked.isCommitConfirmed()) {
            unconfirmedCommits.remove(id);
            ledger.releaseTransaction(id);
          }
        });
  }

  private void expectCheck(String id) {
    uncheckedIds.add(id);
    // A connection loss or a slow prepare call can bring the check before this point.
    if (ledger.isDecided(id)) {
      uncheckedIds.remove(id);
    }
  }

  private boolean runLocalTransaction(
      String id, TrackedTransaction tracked, boolean commitRequested) throws InterruptedException {
    TransactionMix mix = context.options().workload.transactionMix();
    if (mix.ledgerTime().isPositive()) {
      Thread.sleep(mix.ledgerTime());
    }
    if (commitRequested) {
      context.checker().recordCommitStart(tracked);
    }
    long startNanos = context.timeline().getNowNanos();
    boolean committed =
        commitRequested ? ledger.commitTransaction(id) : ledger.resolveTransaction(id);
    context.measurements().recordLatency(LatencyMetric.LEDGER_SYNC, startNanos);
    context.checker().recordDecision(tracked, committed);
    context.countEvent(
        committed ? CountMetric.TRANSACTION_COMMITTED : CountMetric.TRANSACTION_ROLLED_BACK);
    return committed;
  }
}
