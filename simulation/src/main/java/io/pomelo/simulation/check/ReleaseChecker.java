package io.pomelo.simulation.check;

import io.pomelo.raft.ReplicaStatus;
import io.pomelo.server.NodeReplicas;
import io.pomelo.simulation.cluster.ClusterObserver;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.kernel.RecoveryPath;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks that a majority of the other replicas has stored what a released one knows to be
 * committed, and that the released one stores nothing more.
 */
public final class ReleaseChecker implements ClusterObserver {
  private final Kernel kernel;
  private final int replicaCount;
  private final Map<Integer, Map<Machine, Long>> durablePositionsByGroupId = new HashMap<>();
  private final Map<NodeReplicas, Long> releasedEndPositions = new HashMap<>();

  public ReleaseChecker(Kernel kernel, int replicaCount) {
    this.kernel = kernel;
    this.replicaCount = replicaCount;
  }

  @Override
  public void onPolled(Machine machine, NodeReplicas replicas) {
    ReplicaStatus status = replicas.getBrokerReplica().getStatus();
    getDurablePositions(replicas).merge(machine, status.durablePosition(), Math::max);
    if (status.endPosition() > releasedEndPositions.getOrDefault(replicas, Long.MAX_VALUE)) {
      kernel.failRun(machine + " has appended entries after its release: " + status);
    }
  }

  @Override
  public void onPathReached(Machine machine, RecoveryPath path) {
    if (path == RecoveryPath.REPLACED_NODE_RELEASED) {
      machine.findReplicas().ifPresent(replicas -> checkRelease(machine, replicas));
    }
  }

  private void checkRelease(Machine machine, NodeReplicas replicas) {
    ReplicaStatus status = replicas.getBrokerReplica().getStatus();
    releasedEndPositions.put(replicas, status.endPosition());
    getDurablePositions(replicas).remove(machine);
    long copyCount =
        getDurablePositions(replicas).values().stream()
            .filter(position -> position >= status.commitPosition())
            .count();
    if (copyCount <= replicaCount / 2) {
      kernel.failRun(
          "P1: %s is released, but only %d other replicas have stored position %d"
              .formatted(machine, copyCount, status.commitPosition()));
    }
  }

  private Map<Machine, Long> getDurablePositions(NodeReplicas replicas) {
    return durablePositionsByGroupId.computeIfAbsent(replicas.getGroupId(), _ -> new HashMap<>());
  }
}
