package io.pomelo.broker.consumer.progress;

import io.pomelo.protocol.Clock;
import io.pomelo.protocol.consumer.QueueProgress;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;

/**
 * The messages of sealed queues that an operator has acknowledged while their handler calls may be
 * running. Their keys must not continue in the successors yet. Each replica tracks them while it
 * applies the commands, and no checkpoint contains them.
 */
public final class SkippedCalls {
  /** A consumer interrupts the call of an acknowledged message once it has run for 5 s. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(7);

  private record QueueKey(String consumerGroup, int queueId) {}

  private record Skip(
      UnaryOperator<QueueProgress> inverse, BooleanSupplier mayBeRunning, long deadlineNanos) {}

  private final Clock clock;

  /** In order of their latest skips. No list is empty. */
  private final LinkedHashMap<QueueKey, List<Skip>> skipsByQueue = new LinkedHashMap<>();

  public SkippedCalls(Clock clock) {
    this.clock = clock;
  }

  /** Returns {@code progress} without the offsets whose calls may still be running. */
  public QueueProgress excludeSkippedOffsets(
      String consumerGroup, int queueId, QueueProgress progress) {
    removeExpiredQueues();
    QueueProgress result = progress;
    for (Skip skip :
        skipsByQueue.getOrDefault(new QueueKey(consumerGroup, queueId), List.of()).reversed()) {
      if (!isExpired(skip) && skip.mayBeRunning().getAsBoolean()) {
        result = skip.inverse().apply(result);
      }
    }
    return result;
  }

  /**
   * Applies {@code inverse} to the queue's progress while {@code mayBeRunning}, up to the timeout.
   */
  void addSkip(
      String consumerGroup,
      int queueId,
      UnaryOperator<QueueProgress> inverse,
      BooleanSupplier mayBeRunning) {
    removeExpiredQueues();
    QueueKey key = new QueueKey(consumerGroup, queueId);
    List<Skip> skips = skipsByQueue.getOrDefault(key, new ArrayList<>());
    skips.removeIf(this::isExpired);
    skips.add(new Skip(inverse, mayBeRunning, clock.getMonotonicNanos() + TIMEOUT_NANOS));
    skipsByQueue.putLast(key, skips);
  }

  private void removeExpiredQueues() {
    while (!skipsByQueue.isEmpty() && isExpired(skipsByQueue.firstEntry().getValue().getLast())) {
      skipsByQueue.pollFirstEntry();
    }
  }

  private boolean isExpired(Skip skip) {
    return clock.getMonotonicNanos() - skip.deadlineNanos() >= 0;
  }
}
