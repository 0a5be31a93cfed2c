package io.pomelo.simulation.cluster;

import io.pomelo.raft.Replica;
import io.pomelo.server.NodeReplicas;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** The replicas of one Raft group: a broker group or the controller. */
public final class ReplicaGroup {
  private final Supplier<List<Machine>> machines;
  private final Function<NodeReplicas, Optional<? extends Replica<?>>> replicaSelector;
  private long recoveryPosition;

  ReplicaGroup(
      Supplier<List<Machine>> machines,
      Function<NodeReplicas, Optional<? extends Replica<?>>> replicaSelector) {
    this.machines = machines;
    this.replicaSelector = replicaSelector;
  }

  public List<Machine> getMachines() {
    return machines.get();
  }

  /** Returns the machine of the leader with the highest term. */
  public Optional<Machine> findLeader() {
    return getMachines().stream()
        .filter(machine -> findReplica(machine).filter(Replica::isLeader).isPresent())
        .max(
            Comparator.comparingLong(
                machine -> findReplica(machine).orElseThrow().getStatus().term()));
  }

  /**
   * Returns whether every replica votes, follows one leader and has passed the recovery position.
   */
  boolean isHealthy() {
    List<Replica<?>> replicas = listReplicas();
    return replicas.size() == getMachines().size()
        && replicas.stream().anyMatch(Replica::isLeader)
        && replicas.stream().map(replica -> replica.getLog().getLeaderId()).distinct().count() == 1
        && replicas.stream()
            .allMatch(
                replica ->
                    replica.getLog().hasRecentLeaderContact()
                        && replica
                            .getStatus()
                            .membership()
                            .equals(replicas.getFirst().getStatus().membership())
                        && replica.getStatus().appliedPosition() >= recoveryPosition);
  }

  /** Returns whether every replica has applied the whole log of every other. */
  boolean isIdle() {
    return isHealthy()
        && listReplicas().stream()
                .map(Replica::getStatus)
                .flatMapToLong(
                    status -> LongStream.of(status.appliedPosition(), status.endPosition()))
                .distinct()
                .count()
            == 1;
  }

  /** Makes {@link #isHealthy} false until every replica has applied what is committed now. */
  void raiseRecoveryPosition() {
    for (Replica<?> replica : listReplicas()) {
      recoveryPosition = Math.max(recoveryPosition, replica.getStatus().commitPosition());
    }
  }

  void resetRecoveryPosition() {
    recoveryPosition = 0;
  }

  private List<Replica<?>> listReplicas() {
    return getMachines().stream().flatMap(machine -> findReplica(machine).stream()).toList();
  }

  private Optional<Replica<?>> findReplica(Machine machine) {
    return machine.findReplicas().flatMap(replicaSelector);
  }

  @Override
  public String toString() {
    return getMachines().stream()
        .map(
            machine ->
                "  "
                    + machine
                    + ": "
                    + findReplica(machine)
                        .map(replica -> replica.getStatus().toString())
                        .orElse("down"))
        .collect(Collectors.joining("\n"));
  }
}
