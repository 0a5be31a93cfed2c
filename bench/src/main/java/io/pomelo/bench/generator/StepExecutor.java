package io.pomelo.bench.generator;

import io.pomelo.bench.checker.KeyHistory;
import io.pomelo.bench.checker.ReportedCancellation;
import io.pomelo.bench.checker.Sender;
import io.pomelo.bench.checker.TrackedTransaction;
import io.pomelo.bench.driver.DriverProducer;
import io.pomelo.bench.driver.DriverProducer.OutgoingMessage;
import io.pomelo.bench.driver.DriverProducer.PendingTimer;
import io.pomelo.bench.driver.DriverProducer.PreparedTransaction;
import io.pomelo.bench.driver.DriverProducer.SendReceipt;
import io.pomelo.bench.generator.FlowExecution.CancellableTimer;
import io.pomelo.bench.report.CountMetric;
import io.pomelo.bench.report.LatencyMetric;
import io.pomelo.bench.workload.Flow.Step;
import io.pomelo.bench.workload.Workload.TransactionMix;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Executes the steps of flows on one producer client. Thread-safe. */
final class StepExecutor {
  private final RunContext context;
  private final DriverProducer producer;
  private final Supplier<TransactionClient> transactionClients;
  private final LedgerDecider decider;
  private final Sender synchronousSender;
  private final Sender pipelinedSender;

  StepExecutor(
      RunContext context,
      DriverProducer producer,
      int producerIndex,
      Supplier<TransactionClient> transactionClients,
      LedgerDecider decider) {
    this.context = context;
    this.producer = producer;
    this.transactionClients = transactionClients;
    this.decider = decider;
    this.synchronousSender = new Sender(producerIndex, false);
    this.pipelinedSender = new Sender(producerIndex, true);
  }

  /** Starts the step's send, and returns its completion. Only one thread may call this. */
  CompletableFuture<Boolean> executePipelined(
      FlowExecution execution, Step step, long scheduledNanos) {
    context.measurements().recordLatency(LatencyMetric.SCHEDULE_DELAY, scheduledNanos);
    MeasuredSend send = registerSend(execution, step, pipelinedSender, scheduledNanos);
    return producer
        .sendMessageAsync(send.createOutgoingMessage(execution.random))
        .thenApply(send::recordReceipt);
  }

  /** Executes the step with blocking calls, and returns whether its messages were acknowledged. */
  boolean executeSynchronously(FlowExecution execution, Step step, long scheduledNanos)
      throws InterruptedException {
    context.measurements().recordLatency(LatencyMetric.SCHEDULE_DELAY, scheduledNanos);
    return switch (step.type()) {
      case EVENT, DELAYED -> sendMessage(execution, step, scheduledNanos);
      case TRANSACTION -> sendTransaction(execution, step, scheduledNanos);
      case CANCEL -> {
        cancelTimer(execution);
        yield true;
      }
    };
  }

  private boolean sendMessage(FlowExecution execution, Step step, long scheduledNanos) {
    MeasuredSend send = registerSend(execution, step, synchronousSender, scheduledNanos);
    SendReceipt receipt = producer.sendMessage(send.createOutgoingMessage(execution.random));
    retainTimer(execution, send, receipt.timer());
    return send.recordReceipt(receipt);
  }

  private boolean sendTransaction(FlowExecution execution, Step step, long scheduledNanos)
      throws InterruptedException {
    TransactionClient client = transactionClients.get();
    if (client.isKilled()) {
      context.countEvent(CountMetric.TRANSACTION_SKIPPED);
      return false;
    }
    TransactionMix mix = context.options().workload.transactionMix();
    boolean commit = execution.random.nextDouble() < mix.commitProbability();
    boolean reported = execution.random.nextDouble() >= mix.unreportedProbability();
    TrackedTransaction tracked = new TrackedTransaction();
    List<MeasuredSend> sends = new ArrayList<>(2);
    sends.add(
        new MeasuredSend(
            context,
            execution.key,
            synchronousSender,
            scheduledNanos,
            Duration.ZERO,
            tracked,
            !reported || awaitsCheck(execution)));
    if (step.hasDelayedMessage()) {
      KeyHistory timerKey = execution.getKey(step.delayTopicSetIndex());
      sends.add(
          new MeasuredSend(
              context,
              timerKey,
              synchronousSender,
              scheduledNanos,
              step.delay(),
              tracked,
              !reported));
    }
    List<OutgoingMessage> messages =
        sends.stream().map(send -> send.createOutgoingMessage(execution.random)).toList();
    SendReceipt receipt = client.producer().prepareTransaction(messages);
    recordPrepareReceipt(client, sends, receipt);

    PreparedTransaction prepared = receipt.transaction();
    if (prepared == null) {
      // The ledger never learns this transaction's id, so it answers any check with a rollback.
      context.checker().recordDecision(tracked, false);
      return false;
    }
    retainTimer(execution, sends.getLast(), receipt.timer());
    boolean killed = client.isKilled();
    if (!reported || killed) {
      execution.unreportedTransactionIds =
          Stream.concat(execution.unreportedTransactionIds.stream(), Stream.of(prepared.getId()))
              .toList();
    }
    if (killed) {
      decider.abandonTransaction(prepared, tracked);
    } else {
      decider.decideTransaction(prepared, tracked, sends, commit, reported);
    }
    return true;
  }

  /** A call that the kill of its own process interrupts is checked, but is not a failed send. */
  private void recordPrepareReceipt(
      TransactionClient client, List<MeasuredSend> sends, SendReceipt receipt) {
    if (receipt.transaction() == null && client.isKilled()) {
      sends.forEach(
          send -> context.checker().recordSendOutcome(send.getMessage(), receipt.outcome()));
      context.countEvent(CountMetric.TRANSACTION_INTERRUPTED);
    } else {
      sends.forEach(send -> send.recordReceipt(receipt));
    }
  }

  private void cancelTimer(FlowExecution execution) {
    CancellableTimer latest = execution.latestTimer;
    if (latest == null) {
      return;
    }
    execution.latestTimer = null;
    ReportedCancellation outcome = latest.timer().cancelTimer();
    context.checker().recordCancelOutcome(latest.message(), outcome);
    if (outcome == ReportedCancellation.CANCELLED) {
      context.countEvent(CountMetric.TIMER_CANCELLED);
    }
  }

  private MeasuredSend registerSend(
      FlowExecution execution, Step step, Sender sender, long scheduledNanos) {
    KeyHistory key =
        step.hasDelayedMessage() ? execution.getKey(step.delayTopicSetIndex()) : execution.key;
    return new MeasuredSend(
        context, key, sender, scheduledNanos, step.delay(), null, awaitsCheck(execution));
  }

  /** Returns whether P2 holds the execution's next message behind an open half message. */
  private boolean awaitsCheck(FlowExecution execution) {
    List<String> ids = execution.unreportedTransactionIds;
    return !ids.isEmpty() && ids.stream().anyMatch(decider::isUnchecked);
  }

  private static void retainTimer(
      FlowExecution execution, MeasuredSend send, @Nullable PendingTimer timer) {
    if (timer != null && execution.flow.hasCancellation()) {
      execution.latestTimer = new CancellableTimer(send.getMessage(), timer);
    }
  }
}
