package io.pomelo.server.leadership;

import io.pomelo.protocol.Clock;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.raft.Replica;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Returns a group's leadership to its {@linkplain PreferredLeaders preferred node}, once that node
 * has been ready for a while. It also moves the leadership off a machine whose hypervisor withholds
 * much of its CPU time, since clients' callers collect at the slowest group; see
 * journal/time-at-scale.md. Used on the replica thread.
 */
public final class LeaderBalancer {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Gives a restarted node time to replay its log and to compile its hot code. */
  private static final int MIN_READY_CHECKS = 10;

  /**
   * The wait doubles with each transfer, so a node that keeps failing interrupts its group rarely.
   */
  private static final int MAX_READY_CHECKS = 640;

  private static final long BACKOFF_RESET_NANOS = TimeUnit.MINUTES.toNanos(30);

  /** Leaders above this {@link StolenTime} acknowledged several times slower than the others. */
  private static final int HIGH_STOLEN_PERCENT = 35;

  private static final int MIN_STOLEN_PERCENT_DIFFERENCE = 25;

  private final Replica<?> replica;
  private final int groupId;
  private final Supplier<Topology> topology;
  private final Clock clock;

  private long topologyVersion = -1;
  private @Nullable Integer preferredNodeId;
  private long pinnedTerm = -1;
  private List<Integer> zoneMemberIds = List.of();
  private long lastCheckNanos;
  private long lastTransferNanos;
  private int readyCheckCount;
  private int requiredCheckCount = MIN_READY_CHECKS;

  public LeaderBalancer(Replica<?> replica, int groupId, Supplier<Topology> topology, Clock clock) {
    this.replica = replica;
    this.groupId = groupId;
    this.topology = topology;
    this.clock = clock;
    lastCheckNanos = clock.getMonotonicNanos();
    lastTransferNanos = lastCheckNanos;
  }

  /** Keeps the leadership on this node for the current term, because an operator chose it. */
  public void pinLeadership() {
    pinnedTerm = replica.getStatus().term();
  }

  /** Sets the members in the {@code leader-zone}, which precede the balance over hosts. */
  public void setPreferredNodeIds(List<Integer> nodeIds) {
    zoneMemberIds = nodeIds;
  }

  public void poll() {
    long nowNanos = clock.getMonotonicNanos();
    if (nowNanos - lastCheckNanos < CHECK_INTERVAL_NANOS) {
      return;
    }
    lastCheckNanos = nowNanos;
    Integer successorId = findSuccessorId();
    if (successorId == null || !canLead(successorId)) {
      readyCheckCount = 0;
      return;
    }
    if (nowNanos - lastTransferNanos > BACKOFF_RESET_NANOS) {
      requiredCheckCount = MIN_READY_CHECKS;
    }
    if (++readyCheckCount >= requiredCheckCount) {
      readyCheckCount = 0;
      requiredCheckCount = Math.min(2 * requiredCheckCount, MAX_READY_CHECKS);
      lastTransferNanos = nowNanos;
      replica.transferLeadership(successorId, _ -> {});
    }
  }

  private @Nullable Integer findSuccessorId() {
    if (!replica.isLeader() || replica.getStatus().term() == pinnedTerm) {
      return null;
    }
    Integer fasterNodeId = findFasterNodeId();
    if (fasterNodeId != null) {
      return fasterNodeId;
    }
    Integer nodeId = findPreferredNodeId();
    return nodeId == null || replica.getLeadership().getStolenPercent(nodeId) >= HIGH_STOLEN_PERCENT
        ? null
        : nodeId;
  }

  private boolean canLead(int nodeId) {
    return replica.getLeadership().isFollowerReadyToLead(nodeId)
        && !replica.getLeadership().isFollowerSlow(nodeId);
  }

  private @Nullable Integer findFasterNodeId() {
    int stolenPercent = replica.getLeadership().getStolenPercent(replica.getLog().getLeaderId());
    if (stolenPercent < HIGH_STOLEN_PERCENT) {
      return null;
    }
    return topology.get().listGroupNodes(groupId).stream()
        .map(NodeMetadata::nodeId)
        .filter(nodeId -> zoneMemberIds.isEmpty() || zoneMemberIds.contains(nodeId))
        .filter(this::canLead)
        .filter(
            nodeId ->
                replica.getLeadership().getStolenPercent(nodeId)
                    <= stolenPercent - MIN_STOLEN_PERCENT_DIFFERENCE)
        .min(Comparator.comparingInt(replica.getLeadership()::getStolenPercent))
        .orElse(null);
  }

  private @Nullable Integer findPreferredNodeId() {
    Topology current = topology.get();
    if (current.version() != topologyVersion) {
      topologyVersion = current.version();
      preferredNodeId = PreferredLeaders.selectLeaders(current.listBrokerNodes()).get(groupId);
    }
    if (zoneMemberIds.isEmpty()
        || (preferredNodeId != null
            && zoneMemberIds.contains(preferredNodeId)
            && replica.getLeadership().isFollowerReadyToLead(preferredNodeId))) {
      return preferredNodeId;
    }
    return zoneMemberIds.contains(replica.getLog().getLeaderId())
        ? null
        : zoneMemberIds.stream()
            .filter(replica.getLeadership()::isFollowerReadyToLead)
            .findFirst()
            .orElse(null);
  }
}
