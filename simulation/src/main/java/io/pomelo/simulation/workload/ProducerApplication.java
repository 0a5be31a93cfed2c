package io.pomelo.simulation.workload;

import io.pomelo.bench.checker.DeliveryListener;
import io.pomelo.bench.checker.KeyHistory;
import io.pomelo.bench.checker.MessageBody;
import io.pomelo.bench.checker.PromiseChecker;
import io.pomelo.bench.checker.ReportedCancellation;
import io.pomelo.bench.checker.SendOutcome;
import io.pomelo.bench.checker.Sender;
import io.pomelo.bench.checker.TrackedMessage;
import io.pomelo.bench.checker.TrackedTransaction;
import io.pomelo.client.CancelResult;
import io.pomelo.client.Message;
import io.pomelo.client.ProducerOptions;
import io.pomelo.client.SendOutcomeUnknownException;
import io.pomelo.client.SendRefusedException;
import io.pomelo.client.SendResult;
import io.pomelo.client.TransactionProducer;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.kernel.RecoveryPath;
import io.pomelo.simulation.kernel.SeededRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends plain, delayed and transactional messages without waiting for earlier ones, and cancels
 * timers.
 */
final class ProducerApplication {
  private static final int MAX_BURST_SIZE = 150;
  private static final int MAX_BURST_BODY_BYTES = 64;
  private static final long MAX_NEAR_DELAY_MS = 12_000;
  private static final long MAX_OVERDUE_MS = Duration.ofDays(1000).toMillis();

  // Timers of one second fill pages of the staging file, if they are due late enough.
  private static final double TIMER_CLUSTER_SHARE = 0.05;
  private static final int MAX_CLUSTER_SIZE = 60;
  private static final int MAX_CLUSTER_BODY_BYTES = 2000;
  private static final long MIN_CLUSTER_DELAY_MS = 6000;

  private record Send(
      TrackedMessage tracked, Message message, KeySendSequence sequence, int sequenceIndex) {}

  private final SimulatedWorkload workload;
  private final WorkloadSettings settings;
  private final Kernel kernel;
  private final SeededRandom random;
  private final PromiseChecker checker;
  private final SimulatedClient process;
  private final Sender sender;
  private final Runnable onAcknowledged;
  private final TransactionResolver resolver;
  private final TransactionProducer producer;
  private final Map<KeyHistory, KeySendSequence> sequencesByKey = new HashMap<>();

  ProducerApplication(
      SimulatedWorkload workload, SimulatedClient process, Sender sender, Runnable onAcknowledged) {
    this.workload = workload;
    this.process = process;
    this.sender = sender;
    this.onAcknowledged = onAcknowledged;
    settings = workload.getSettings();
    kernel = workload.getKernel();
    random = kernel.getRandom();
    checker = workload.getChecker();
    resolver = new TransactionResolver(workload, process);
    producer =
        process
            .getClient()
            .newTransactionProducer(
                "checkout",
                resolver::answerCheck,
                ProducerOptions.DEFAULT
                    .withBlockWhenFull(false)
                    .withSendTimeout(Duration.ofMillis(random.nextLogUniform(500, 10_000)))
                    .withCheckConcurrency((int) random.nextLogUniform(2, 128)));
  }

  void scheduleOperation() {
    process.scheduleStep(
        random.nextLong(2 * settings.meanIntervalNanos()),
        () -> {
          if (workload.isSending()) {
            startOperation();
            scheduleOperation();
          }
        });
  }

  private void startOperation() {
    if (random.nextBoolean(settings.burstShare())) {
      for (int count = random.nextInt(MAX_BURST_SIZE); count > 0; count--) {
        sendMessage(
            createSend(workload.drawKey(), MAX_BURST_BODY_BYTES, null), /* cancelledShare= */ 0.1);
      }
    } else if (random.nextBoolean(settings.timerShare() * TIMER_CLUSTER_SHARE)) {
      sendTimerCluster();
    } else if (random.nextBoolean(settings.transactionShare())) {
      prepareTransaction();
    } else {
      sendMessage(
          createSend(workload.drawKey(), settings.maxBodyBytes(), null), /* cancelledShare= */ 0.1);
    }
  }

  /** Half of the clusters are mostly cancelled, which makes the broker purge a distant one. */
  private void sendTimerCluster() {
    long dueAtMs = drawDueTime(MIN_CLUSTER_DELAY_MS);
    double cancelledShare = random.nextBoolean() ? 0.1 : 0.9;
    for (int count = random.nextInt(MAX_CLUSTER_SIZE); count > 0; count--) {
      sendMessage(
          createSend(workload.drawKey(), MAX_CLUSTER_BODY_BYTES, null, dueAtMs), cancelledShare);
    }
  }

  private long drawDueTime(long minDelayMs) {
    boolean isDistant = random.nextBoolean(settings.distantTimerShare());
    return kernel.getWallTimeMs()
        + random.nextLong(
            minDelayMs, isDistant ? SimulatedWorkload.MAX_DELAY.toMillis() : MAX_NEAR_DELAY_MS);
  }

  private void sendMessage(Send send, double cancelledShare) {
    process.handleResult(
        producer.sendAsync(send.message()),
        result -> recordAcknowledgement(send, result, cancelledShare),
        failure -> recordFailure(send, failure));
  }

  private void prepareTransaction() {
    TrackedTransaction tracked = new TrackedTransaction();
    String key = workload.drawKey();
    List<Send> sends =
        IntStream.range(0, random.nextInt(1, 4))
            .mapToObj(_ -> createSend(key, settings.maxBodyBytes(), tracked))
            .toList();
    process.handleResult(
        producer.prepareAsync(sends.stream().map(Send::message).toList()),
        transaction -> {
          for (int index = 0; index < sends.size(); index++) {
            recordAcknowledgement(
                sends.get(index),
                transaction.getSendResults().get(index),
                /* cancelledShare= */ 0.6);
          }
          resolver.scheduleDecision(transaction, tracked);
        },
        failure -> {
          sends.forEach(send -> recordFailure(send, failure));
          checker.recordDecision(tracked, /* committed= */ false);
        });
  }

  private Send createSend(String key, int maxBodyBytes, @Nullable TrackedTransaction transaction) {
    long dueAtMs = TrackedMessage.NOT_DELAYED;
    if (random.nextBoolean(settings.timerShare())) {
      dueAtMs =
          random.nextBoolean(0.05)
              ? kernel.getWallTimeMs() - random.nextLogUniform(1, MAX_OVERDUE_MS)
              : drawDueTime(-500);
    }
    return createSend(key, maxBodyBytes, transaction, dueAtMs);
  }

  private Send createSend(
      String key, int maxBodyBytes, @Nullable TrackedTransaction transaction, long dueAtMs) {
    String topic = random.chooseElement(SimulatedWorkload.TOPICS);
    Message.Builder builder = Message.builder(topic).key(key);
    DeliveryListener listener = _ -> {};
    if (dueAtMs != TrackedMessage.NOT_DELAYED) {
      boolean isDistant = dueAtMs > kernel.getWallTimeMs() + MAX_NEAR_DELAY_MS;
      builder.deliverAt(Instant.ofEpochMilli(dueAtMs));
      listener =
          _ ->
              kernel
                  .getTrace()
                  .countEvent(
                      isDistant
                          ? RecoveryPath.DISTANT_TIMER_DELIVERED
                          : RecoveryPath.TIMER_DELIVERED);
    }
    KeyHistory history = workload.getKeyHistory(topic, key);
    KeySendSequence sequence = sequencesByKey.computeIfAbsent(history, _ -> new KeySendSequence());
    TrackedMessage tracked = checker.registerSend(history, sender, dueAtMs, transaction, listener);
    int bodyBytes = (int) random.nextLogUniform(MessageBody.MIN_SIZE, maxBodyBytes);
    return new Send(
        tracked,
        builder.body(checker.createBody(tracked, bodyBytes)).build(),
        sequence,
        sequence.registerSend());
  }

  private void recordAcknowledgement(Send send, SendResult result, double cancelledShare) {
    kernel.getTrace().countEvent(RecoveryPath.SEND_ACKNOWLEDGED);
    recordOutcome(send, SendOutcome.ACKNOWLEDGED);
    onAcknowledged.run();
    if (result.getTimerHandle().isPresent() && random.nextBoolean(cancelledShare)) {
      // Half of the cancellations race with the firing, and many others with a commit.
      long delayMs =
          random.nextBoolean()
              ? random.nextLogUniform(1, MAX_NEAR_DELAY_MS)
              : Math.min(
                  MAX_NEAR_DELAY_MS,
                  result.getDeliverAtMs() - kernel.getWallTimeMs() + random.nextLong(100));
      process.scheduleStep(
          delayMs * Kernel.MILLISECOND,
          () -> cancelTimer(send.tracked(), result.getTimerHandle().orElseThrow()));
    }
  }

  private void recordFailure(Send send, PomeloException failure) {
    switch (failure) {
      // The checked topics are never deleted, and a move must be invisible to the application.
      case SendRefusedException _
          when failure.getErrorCode() == ErrorCode.TOPIC_NOT_FOUND
              || failure.getErrorCode() == ErrorCode.QUEUE_SEALED ->
          process.reportUnexpected(failure);
      case SendRefusedException _ -> {
        kernel
            .getTrace()
            .countEvent(
                failure.getErrorCode() == ErrorCode.BACKLOG_QUOTA_EXCEEDED
                    ? RecoveryPath.SEND_REFUSED_BY_QUOTA
                    : RecoveryPath.SEND_REFUSED);
        recordOutcome(send, SendOutcome.REFUSED);
      }
      case SendOutcomeUnknownException _ -> {
        kernel.getTrace().countEvent(RecoveryPath.SEND_OUTCOME_UNKNOWN);
        recordOutcome(send, SendOutcome.UNKNOWN);
      }
      default -> process.reportUnexpected(failure);
    }
  }

  private void recordOutcome(Send send, SendOutcome outcome) {
    checker.recordSendOutcome(send.tracked(), outcome);
    if (!send.sequence().recordOutcome(send.sequenceIndex(), outcome == SendOutcome.ACKNOWLEDGED)) {
      kernel.failRun(
          "P2: a pipelined send succeeded although its predecessor failed; one of them is "
              + send.tracked());
    }
  }

  private void cancelTimer(TrackedMessage message, String timerHandle) {
    if (!workload.isSending()) {
      return;
    }
    checker.recordCancelOutcome(message, ReportedCancellation.UNKNOWN);
    process.handleResult(
        producer.cancelTimerAsync(timerHandle),
        result -> {
          if (result == CancelResult.CANCELLED) {
            kernel.getTrace().countEvent(RecoveryPath.TIMER_CANCELLED);
            checker.recordCancelOutcome(message, ReportedCancellation.CANCELLED);
          } else {
            checker.recordCancelOutcome(message, ReportedCancellation.NOT_CANCELLED);
          }
        },
        _ -> {});
  }
}
