package io.pomelo.broker.consumer.delivery;

import io.pomelo.protocol.Clock;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.consumer.StreamQueue;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * What streams have asked for ahead of this replica: a client learns of its join and its
 * assignments from the leader, often before a follower has applied them.
 */
final class UnappliedAssignments {
  static final int TIMEOUT_MS = 1000;

  // Nothing here has been checked against the group state, so it needs its own limits.
  private static final int MAX_STREAM_COUNT = 1 << 14;
  private static final int MAX_QUEUE_COUNT = 1 << 20;

  private record Wait(long deadlineNanos, Map<Integer, StreamQueue> queuesById) {}

  private final Clock clock;

  /** In order of deadline. A closed stream stays until its deadline. */
  private final LinkedHashMap<DeliveryStream, Wait> waitsByStream = new LinkedHashMap<>();

  private int queueCount;

  UnappliedAssignments(Clock clock) {
    this.clock = clock;
  }

  /** Makes the stream wait for its next assignment change, or fails it if too much is waiting. */
  void addQueues(DeliveryStream stream, List<StreamQueue> queues) {
    if (waitsByStream.size() >= MAX_STREAM_COUNT || queueCount + queues.size() > MAX_QUEUE_COUNT) {
      stream.fail(
          ErrorCode.REPLICA_UNAVAILABLE,
          "%d streams already wait for the replica to apply the grants of %d queues"
              .formatted(waitsByStream.size(), queueCount));
      return;
    }
    long deadlineNanos = clock.getMonotonicNanos() + TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MS);
    Wait wait =
        waitsByStream.computeIfAbsent(stream, _ -> new Wait(deadlineNanos, new HashMap<>()));
    for (StreamQueue queue : queues) {
      if (wait.queuesById().put(queue.queueId(), queue) == null) {
        queueCount++;
      }
    }
  }

  void removeQueue(DeliveryStream stream, int queueId) {
    Wait wait = waitsByStream.get(stream);
    if (wait != null && wait.queuesById().remove(queueId) != null) {
      queueCount--;
    }
  }

  /** Ends the stream's wait, and returns the queues that it waited for. */
  Collection<StreamQueue> takeQueues(DeliveryStream stream) {
    Wait wait = waitsByStream.remove(stream);
    if (wait == null) {
      return List.of();
    }
    queueCount -= wait.queuesById().size();
    return wait.queuesById().values();
  }

  /** Fails the streams that have waited for {@link #TIMEOUT_MS} without an assignment change. */
  void expireWaits(long nowNanos) {
    while (!waitsByStream.isEmpty()
        && nowNanos - waitsByStream.firstEntry().getValue().deadlineNanos() >= 0) {
      DeliveryStream stream = waitsByStream.firstEntry().getKey();
      takeQueues(stream);
      stream.fail(
          ErrorCode.REPLICA_UNAVAILABLE,
          "the replica did not apply the assignment of membership %d within %d ms"
              .formatted(stream.getMembershipId(), TIMEOUT_MS));
    }
  }
}
