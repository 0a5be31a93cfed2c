package io.pomelo.broker.migration;

import io.pomelo.broker.consumer.state.GroupDirectory;
import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.consumer.state.Subscription;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.inspection.ChangeProgressRequest.Action;
import io.pomelo.protocol.inspection.ChangeProgressRequest.QueueOffset;
import io.pomelo.protocol.inspection.SubscriptionId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;

/**
 * The messages of sealed queues that an operator has acknowledged while their handler calls may be
 * running. Their keys must not continue in the successors yet. Each replica tracks them while it
 * applies the commands, and no checkpoint contains them.
 */
final class SkippedCalls {
  /** A consumer interrupts the call of an acknowledged message once it has run for 5 s. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(7);

  private record QueueKey(String consumerGroup, int queueId) {}

  private record Skip(
      UnaryOperator<QueueProgress> inverse, BooleanSupplier mayBeRunning, long deadlineNanos) {}

  private final Clock clock;
  private final GroupState state;
  private final GroupDirectory directory;

  /** In order of their latest skips. No list is empty. */
  private final LinkedHashMap<QueueKey, List<Skip>> skipsByQueue = new LinkedHashMap<>();

  SkippedCalls(Clock clock, GroupState state) {
    this.state = state;
    directory = state.getDirectory();
    this.clock = clock;
  }

  /** Returns {@code progress} without the offsets whose calls may still be running. */
  QueueProgress excludeSkippedOffsets(String consumerGroup, int queueId, QueueProgress progress) {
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
  private void addSkip(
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

  /**
   * Call this before the progress changes. The owner of a sealed queue shows that the calls of the
   * skipped messages have ended by releasing the queue or, if it keeps its assignment, by its
   * reports.
   */
  void trackSkippedCalls(
      Subscription subscription,
      Action action,
      QueueOffset target,
      boolean renewsAssignment,
      BooleanSupplier isReportedByOwner) {
    SubscriptionId id = subscription.getId();
    int queueId = target.queueId();
    int slot = directory.getSlot(queueId);
    QueueProgress previous = subscription.getProgress().getProgress(slot);
    boolean skipsMessage =
        action == Action.RESET
            ? target.offset() > previous.watermark()
            : !previous.containsOffset(target.offset());
    if (!skipsMessage
        || !state.getQueueTable().getSeals().isSealed(queueId)
        || subscription.getOwnership().findOwner(slot) == null) {
      return;
    }
    // Below format version 3, applying the command must revoke nothing, so only the timeout
    // remains.
    boolean revokesQueue = renewsAssignment && state.getFormatVersion() >= FormatVersion.V3;
    if (revokesQueue) {
      subscription.getOwnership().revokeQueue(slot);
    }
    addSkip(
        id.consumerGroup(),
        queueId,
        action == Action.RESET
            ? current -> previous.truncateAt(current.watermark())
            : current -> current.withoutOffsets(new TreeSet<>(List.of(target.offset()))),
        renewsAssignment ? () -> !revokesQueue || isRevoked(id, queueId) : isReportedByOwner);
  }

  private boolean isRevoked(SubscriptionId id, int queueId) {
    Subscription subscription = directory.findSubscription(id);
    return subscription != null
        && subscription.getQueues().equals(directory.findTopicOfQueue(queueId))
        && subscription.getOwnership().isRevoked(directory.getSlot(queueId));
  }
}
