package io.pomelo.simulation.check;

import io.pomelo.broker.Broker;
import io.pomelo.raft.Replica;
import io.pomelo.server.NodeReplicas;
import io.pomelo.simulation.cluster.ClusterObserver;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.kernel.RecoveryPath;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Checks after every poll that a term has one leader, and audits each broker's indexes and state.
 */
public final class InvariantChecker implements ClusterObserver {
  private static final int CONTROLLER_GROUP_ID = -1;

  private record Term(int groupId, long number) {}

  private final Kernel kernel;
  private final int replicaCount;
  private final ReleaseChecker releases;
  private final OffsetHistory offsets;
  private final Map<Term, Machine> leadersByTerm = new HashMap<>();
  private final Map<Integer, GroupHistory> historiesByGroupId = new HashMap<>();
  private final Map<Machine, BrokerAudit> audits = new LinkedHashMap<>();

  public InvariantChecker(Kernel kernel, int replicaCount) {
    this.replicaCount = replicaCount;
    this.kernel = kernel;
    releases = new ReleaseChecker(kernel, replicaCount);
    offsets = new OffsetHistory(kernel);
  }

  /** Also compares offsets across groups, whose reads cause requests between the groups. */
  public void enableOffsetChecks() {
    offsets.enableChecks();
  }

  @Override
  public void onPolled(Machine machine, NodeReplicas replicas) {
    releases.onPolled(machine, replicas);
    int groupId = machine.getConfig().groupId();
    Replica<Broker> replica = replicas.getBrokerReplica();
    checkLeader(machine, groupId, replica);
    replicas
        .findControllerReplica()
        .ifPresent(controller -> checkLeader(machine, CONTROLLER_GROUP_ID, controller));
    BrokerAudit audit = audits.get(machine);
    if (audit == null || !audit.isAuditOf(replica.getStateMachine())) {
      audit =
          new BrokerAudit(
              kernel,
              machine,
              replica,
              historiesByGroupId.computeIfAbsent(
                  groupId, _ -> new GroupHistory(kernel, replicaCount)),
              offsets);
      audits.put(machine, audit);
    }
    audit.checkSample(replica.getStatus());
  }

  @Override
  public void onPathReached(Machine machine, RecoveryPath path) {
    releases.onPathReached(machine, path);
    BrokerAudit audit = audits.get(machine);
    if (path == RecoveryPath.ELECTION_WON && audit != null) {
      audit.onElectionWon();
    }
  }

  /** Compares the complete state of all brokers. The cluster must be idle, and stop afterward. */
  public void checkFinalState(List<Machine> machines) {
    machines.forEach(machine -> Objects.requireNonNull(audits.get(machine)).checkFinalState());
  }

  private void checkLeader(Machine machine, int groupId, Replica<?> replica) {
    if (replica.isLeader()) {
      Term term = new Term(groupId, replica.getStatus().term());
      Machine leader = leadersByTerm.computeIfAbsent(term, _ -> machine);
      if (!leader.equals(machine)) {
        kernel.failRun("election safety: " + leader + " and " + machine + " both lead " + term);
      }
    }
  }
}
