package io.pomelo.rocketmq.consumer;

import io.pomelo.client.runtime.PeriodicTask;
import io.pomelo.connector.cluster.BrokerDirectory;
import io.pomelo.connector.cluster.BrokerNames;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.LocalQueue;
import io.pomelo.protocol.node.NodeRole;
import io.pomelo.protocol.node.NodeStatus;
import io.pomelo.protocol.node.ReplicaSummary;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Moves push consumers to the followers of each queue's owner while the master is busy, which
 * leaves its thread to sends. They return when traffic is light, because a client needs a route
 * query to leave a dead node.
 */
final class PullBalancer {
  static final int MASTER_ID = 0;

  private static final Duration INTERVAL = Duration.ofSeconds(1);

  // Messages that this node delivers in one interval.
  private static final int BUSY_MASTER_MESSAGE_COUNT = 10_000;
  private static final int IDLE_FOLLOWER_MESSAGE_COUNT = 1000;

  /** A burst or a pause must outlast this many intervals before pulls move back. */
  private static final int HOLD_INTERVAL_COUNT = 20;

  private static final long MAX_FOLLOWER_LAG_BYTES = 32 << 20;

  // The leader does not slow down for one follower, so a consumer that falls behind uses the
  // master, whose delay always counts. A replay stays on the followers.
  private static final long MIN_MASTER_LAG_MS = 1000;
  private static final long MAX_MASTER_LAG_MS = 5000;

  private final Gateway gateway;
  private final BrokerDirectory brokers;
  private final PeriodicTask measurement;

  /** The broker ids of the followers that are reachable and current. */
  private List<Integer> followerIds = List.of();

  private boolean isFollower;

  private long messageCount;
  private int remainingHoldCount;

  PullBalancer(Gateway gateway, BrokerDirectory brokers) {
    this.gateway = gateway;
    this.brokers = brokers;
    measurement = new PeriodicTask(gateway.getRuntime(), INTERVAL, this::measureLoad);
  }

  /**
   * Counts a response of {@code deliveredCount} messages, and returns the broker id that it should
   * suggest.
   */
  int selectBrokerId(Pull pull, int deliveredCount, long lagMs) {
    messageCount += deliveredCount;
    measurement.ensureScheduled();
    if (lagMs > MIN_MASTER_LAG_MS && lagMs < MAX_MASTER_LAG_MS) {
      return MASTER_ID;
    }
    if (remainingHoldCount == 0) {
      return MASTER_ID;
    }
    LocalQueue queue = pull.getQueue();
    int firstId =
        BrokerNames.getFirstBrokerId(
            gateway.getMetadata(), queue.getHomeGroupId(), queue.getGroupId());
    if (firstId != MASTER_ID && !pull.namesBroker()) {
      return MASTER_ID;
    }
    // All groups read a queue from one node, which converts each message once.
    if (queue.getGroupId() != gateway.getGroupId()) {
      // That node's response selects a follower that is current.
      int followerCount = gateway.getMetadata().listGroupNodes(queue.getGroupId()).size() - 1;
      return firstId + (followerCount > 0 ? 1 + queue.getQueueId() % followerCount : 0);
    }
    return followerIds.isEmpty()
        ? MASTER_ID
        : firstId + followerIds.get(queue.getQueueId() % followerIds.size());
  }

  private boolean measureLoad() {

    boolean isBusy =
        messageCount >= (isFollower ? IDLE_FOLLOWER_MESSAGE_COUNT : BUSY_MASTER_MESSAGE_COUNT);
    remainingHoldCount = isBusy ? HOLD_INTERVAL_COUNT : Math.max(0, remainingHoldCount - 1);
    if (remainingHoldCount > 0 || messageCount >= IDLE_FOLLOWER_MESSAGE_COUNT) {
      var _ = brokers.loadStatuses(gateway.getGroupId()).thenAccept(this::updateRoles);
    }
    messageCount = 0;
    return remainingHoldCount > 0;
  }

  private void updateRoles(List<NodeStatus> statuses) {
    isFollower = !statuses.isEmpty() && statuses.getFirst().node().nodeId() != gateway.getNodeId();
    followerIds =
        IntStream.range(1, statuses.size())
            .filter(brokerId -> isCurrent(statuses.get(brokerId), statuses.getFirst()))
            .boxed()
            .toList();
  }

  private static boolean isCurrent(NodeStatus follower, NodeStatus master) {
    ReplicaSummary replica = Objects.requireNonNull(follower.broker());
    return replica.role() == NodeRole.FOLLOWER
        && Objects.requireNonNull(master.broker()).commitPosition() - replica.appliedPosition()
            < MAX_FOLLOWER_LAG_BYTES;
  }
}
