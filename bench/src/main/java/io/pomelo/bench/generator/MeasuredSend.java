package io.pomelo.bench.generator;

import io.pomelo.bench.checker.DeliveryListener;
import io.pomelo.bench.checker.KeyHistory;
import io.pomelo.bench.checker.MessageBody;
import io.pomelo.bench.checker.SendOutcome;
import io.pomelo.bench.checker.Sender;
import io.pomelo.bench.checker.TrackedMessage;
import io.pomelo.bench.checker.TrackedTransaction;
import io.pomelo.bench.driver.DriverProducer.OutgoingMessage;
import io.pomelo.bench.driver.DriverProducer.SendReceipt;
import io.pomelo.bench.report.LatencyMetric;
import io.pomelo.bench.workload.Workload.BodySize;
import io.pomelo.protocol.Limits;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Reports one message to both the checker and the measurements. It does not retain the body. */
final class MeasuredSend implements DeliveryListener {

  /** Keeps the cost of {@link LatencyMetric#ACK_TO_DELIVERY} small. */
  private static final int SENDS_PER_SAMPLE = 16;

  private static final long NOT_ACKNOWLEDGED = Long.MAX_VALUE;

  private final RunContext context;
  private final KeyHistory key;
  private final long scheduledNanos;
  private final long callStartNanos = System.nanoTime();
  private final long dueAtMs;
  private final LatencyMetric deliveryMetric;
  private final boolean countsForLag;
  private final TrackedMessage message;
  private final boolean isSampled = ThreadLocalRandom.current().nextInt(SENDS_PER_SAMPLE) == 0;
  private volatile long deliverableNanos;
  private volatile long acknowledgedNanos = NOT_ACKNOWLEDGED;

  /**
   * Registers a send that is about to start.
   *
   * @param delay zero for an immediate message
   * @param awaitsCheck whether delivery depends on the check of an unreported transaction
   */
  MeasuredSend(
      RunContext context,
      KeyHistory key,
      Sender sender,
      long scheduledNanos,
      Duration delay,
      @Nullable TrackedTransaction transaction,
      boolean awaitsCheck) {
    this.context = context;
    this.key = key;
    this.scheduledNanos = scheduledNanos;
    if (delay.isZero()) {
      dueAtMs = TrackedMessage.NOT_DELAYED;
      deliverableNanos = scheduledNanos;
      deliveryMetric = awaitsCheck ? LatencyMetric.UNREPORTED_DELIVERY : LatencyMetric.DELIVERY;
    } else {
      long nowNanos = context.timeline().getNowNanos();
      Instant due = Instant.now().plus(delay);
      dueAtMs = due.toEpochMilli();
      deliverableNanos =
          nowNanos
              + delay.toNanos()
              - Duration.between(Instant.ofEpochMilli(dueAtMs), due).toNanos();
      deliveryMetric = LatencyMetric.TIMER_LATENESS;
    }
    countsForLag = deliveryMetric == LatencyMetric.DELIVERY && transaction == null;
    message = context.checker().registerSend(key, sender, dueAtMs, transaction, this);
  }

  TrackedMessage getMessage() {
    return message;
  }

  OutgoingMessage createOutgoingMessage(RandomGenerator random) {
    byte[] body =
        context
            .checker()
            .createBody(
                message,
                drawBodySize(context.options().bodySize, random),
                context.options().bodyKind);
    return new OutgoingMessage(key.getTopic(), key.getKey(), dueAtMs, body);
  }

  /** Records the result and returns whether it is an acknowledgement. */
  boolean recordReceipt(SendReceipt receipt) {
    context.checker().recordSendOutcome(message, receipt.outcome());
    context
        .options()
        .callListener
        .onSendCompleted(callStartNanos, receipt.outcome() == SendOutcome.ACKNOWLEDGED);
    if (receipt.outcome() == SendOutcome.ACKNOWLEDGED) {
      if (isSampled) {
        acknowledgedNanos = context.timeline().getNowNanos();
      }
      context.measurements().recordAcknowledgement(scheduledNanos, countsForLag);
      return true;
    }
    context.recordFailedSend(receipt, scheduledNanos);
    return false;
  }

  /** Makes an immediate message's delivery latency count from now. */
  void recordLedgerCommit() {
    if (deliveryMetric != LatencyMetric.TIMER_LATENESS) {
      deliverableNanos = context.timeline().getNowNanos();
    }
  }

  @Override
  public void onFirstDelivery(int groupIndex) {
    context
        .measurements()
        .recordDelivery(groupIndex, deliveryMetric, deliverableNanos, countsForLag);
    if (countsForLag) {
      context.options().callListener.onEventDelivered(callStartNanos);
      if (isSampled) {
        // A delivery can precede its acknowledgement.
        context
            .measurements()
            .recordDeliveryAfterAck(
                groupIndex, Math.min(acknowledgedNanos, context.timeline().getNowNanos()));
      }
    }
  }

  private static int drawBodySize(BodySize size, RandomGenerator random) {
    if (size.sigma() == 0) {
      return size.meanBytes();
    }
    // exp(sigma * Z) has the mean exp(sigma^2 / 2), which the second term removes.
    double factor = Math.exp(size.sigma() * (random.nextGaussian() - size.sigma() / 2));
    return Math.clamp(
        Math.round(size.meanBytes() * factor), MessageBody.MIN_SIZE, Limits.MAX_BODY_BYTES);
  }
}
