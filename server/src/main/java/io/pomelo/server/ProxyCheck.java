package io.pomelo.server;

import io.pomelo.protocol.Clock;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.raft.Replica;
import io.pomelo.server.http.ProxyStatus;
import java.util.concurrent.TimeUnit;

/**
 * Decides whether this node can serve the stable RocketMQ addresses of its broker group. A group
 * that has handed over all its shards only forwards, and has no majority after its removal. Used on
 * the replica thread.
 */
public final class ProxyCheck {
  /** A follower loses its leader at the removal, and then asks other nodes once a second. */
  private static final long REMOVAL_DETECTION_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final Clock clock;
  private final int groupId;

  /** The time of the last check at which the node reached a majority. */
  private long lastContactNanos;

  public ProxyCheck(Clock clock, int groupId) {
    this.clock = clock;
    this.groupId = groupId;
    lastContactNanos = clock.getMonotonicNanos() - REMOVAL_DETECTION_NANOS;
  }

  /** Returns the answer to one health check of the proxy. */
  public ProxyStatus computeStatus(NodeReplicas replicas, boolean isStopping) {
    Replica<?> replica = replicas.getBrokerReplica();
    long nowNanos = clock.getMonotonicNanos();
    if (!replica.isCutOff()) {
      lastContactNanos = nowNanos;
    }
    if (isGroupDrained(replicas.getBroker().getMetadata())
        && (replicas.isRemoved() || nowNanos - lastContactNanos < REMOVAL_DETECTION_NANOS)) {
      // The group's nodes stop together, so no other would take the new connections.
      return ProxyStatus.SERVING;
    }
    if (replica.isCutOff()) {
      return ProxyStatus.CUT_OFF;
    }
    if (replica.getLog().isRecovering()) {
      return ProxyStatus.RECOVERING;
    }
    return isStopping ? ProxyStatus.DRAINING : ProxyStatus.SERVING;
  }

  private boolean isGroupDrained(ClusterMetadata metadata) {
    GroupMetadata group = metadata.getTopology().findGroup(groupId);
    return metadata.getShards().isEnabled()
        && (group == null || !group.isActive())
        && metadata.getShards().shards().stream().noneMatch(shard -> shard.groupId() == groupId);
  }
}
