package io.pomelo.client.consumer.dispatch;

import io.pomelo.client.consumer.context.ConsumerContext;
import io.pomelo.client.consumer.options.Deadline;
import io.pomelo.client.consumer.pool.HandlerPool;
import io.pomelo.client.consumer.queue.KeyFifo;
import io.pomelo.client.consumer.queue.MessageBuffer;
import io.pomelo.client.consumer.queue.PrefetchBudget;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a key that receives more than its handler can take from filling the prefetch budget, which
 * would limit all other keys to its pace. Its backlog is dropped, and refetched in small parts.
 */
final class HotKeyGuard {
  /** A shorter backlog makes no timer late, and is not worth reading twice. */
  private static final double MIN_BACKLOG_NANOS = (double) TimeUnit.SECONDS.toNanos(2);

  /** Of the prefetch budget. */
  private static final double MIN_BACKLOG_SHARE = 1.0 / 16;

  /** How long a key that had no backlog counts as evidence that there are others to protect. */
  private static final Duration OTHER_KEY_PERIOD = Duration.ofMinutes(1);

  private final HandlerPool handlerPool;
  private final MessageBuffer messages;
  private final Deadline otherKeyExpiry;

  private boolean hasKeyDrained;

  HotKeyGuard(ConsumerContext context, MessageBuffer messages) {
    this.handlerPool = context.handlerPool();
    this.messages = messages;
    this.otherKeyExpiry = new Deadline(context.getClock());
  }

  void poll() {
    if (hasKeyDrained) {
      hasKeyDrained = false;
      otherKeyExpiry.setAfter(OTHER_KEY_PERIOD);
    }
  }

  /**
   * Call this between two tasks of {@code fifo}; the last one took {@code callNanos} for each
   * message.
   */
  void checkBacklog(KeyFifo fifo, double callNanos) {
    PrefetchBudget budget = messages.getBudget();
    if (fifo.getMessageCount() == 0) {
      hasKeyDrained |= !fifo.hasDroppedMessages();
    } else if (fifo.getMessageCount() * callNanos >= MIN_BACKLOG_NANOS
        && (double) fifo.getDeliveredBytes() >= MIN_BACKLOG_SHARE * budget.getLimitBytes()
        && budget.getAvailableBytes() < budget.getLimitBytes() / 4
        && handlerPool.hasFreeWorkers()
        && !otherKeyExpiry.hasPassed()) {
      messages.dropMessages(fifo, 0);
    }
  }
}
