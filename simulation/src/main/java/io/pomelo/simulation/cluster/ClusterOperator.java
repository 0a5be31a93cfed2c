package io.pomelo.simulation.cluster;

import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.AddSpareRequest;
import io.pomelo.protocol.metadata.ChangeSettingsRequest;
import io.pomelo.protocol.metadata.ClusterSetting;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.protocol.metadata.MetadataChangeRequest;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.RemoveSpareRequest;
import io.pomelo.protocol.metadata.SetGroupStatusRequest;
import io.pomelo.raft.config.Membership;
import io.pomelo.raft.config.Voter;
import io.pomelo.server.NodeReplicas;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.simulation.kernel.EventLoop;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.kernel.SimulatedProcess;
import io.pomelo.simulation.network.Host;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Registers a cluster's spares, changes its settings and finalizes its upgrade. */
public final class ClusterOperator {
  private static final long TIMEOUT_NANOS = 30 * Kernel.SECOND;
  private static final long FINALIZATION_INTERVAL_NANOS = 100 * Kernel.MILLISECOND;

  private final Kernel kernel;
  private final SimulatedCluster cluster;
  private final Host host;
  private final EventLoop eventLoop;
  private boolean isFinalizing = true;

  public ClusterOperator(Kernel kernel, SimulatedCluster cluster) {
    this.kernel = kernel;
    this.cluster = cluster;
    host = new Host(kernel, "cluster-operator", Kernel.MILLISECOND);
    eventLoop =
        new EventLoop(
            new SimulatedProcess(
                kernel,
                host.getName(),
                failure -> kernel.failRun("the operator failed: " + failure, failure)),
            () -> {});
  }

  /** Runs the simulation until the controller has all spares. */
  public void registerSpares() {
    for (Machine machine : cluster.listUnassignedMachines()) {
      NodeConfig config = machine.getConfig();
      applyChange(
          FrameType.ADD_SPARE,
          new AddSpareRequest(
              createOperationId(),
              new NodeMetadata(
                  config.nodeId(),
                  config.groupId(),
                  config.clientAddress().toString(),
                  config.peerAddress().toString())));
    }
  }

  /** Runs the simulation until the controller has removed a spare or a replaced node. */
  public void removeSpare(Machine machine) {
    applyChange(
        FrameType.REMOVE_SPARE,
        new RemoveSpareRequest(createOperationId(), machine.getConfig().nodeId()));
  }

  /** Promotes both replicas of the first of {@code voters}, which must all run. */
  public void promoteSurvivor(List<Machine> voters, List<Integer> learnerIds) {
    promoteReplica(voters, learnerIds, /* isController= */ false);
    promoteReplica(voters, learnerIds, /* isController= */ true);
  }

  /** Like {@link #promoteSurvivor}, for one of the two replicas. */
  public void promoteReplica(List<Machine> voters, List<Integer> learnerIds, boolean isController) {
    Membership membership =
        new Membership(
            voters.stream()
                .map(
                    machine ->
                        machine.findInstance().flatMap(NodeInstance::findDescriptor).orElseThrow())
                .map(node -> new Voter(node.nodeId(), node.directoryId()))
                .toList(),
            learnerIds);
    SingleRequest.sendRequest(
        host,
        eventLoop,
        voters.getFirst(),
        FrameType.FORCE_MEMBERSHIP,
        target -> membership.encode(target.writeBoolean(isController)),
        _ -> {},
        (_, error) -> kernel.failRun("the promotion was refused: " + error));
  }

  /** Runs the simulation until the controller has begun to remove the group. */
  public void drainGroup(int groupId) {
    applyChange(
        FrameType.SET_GROUP_STATUS,
        new SetGroupStatusRequest(createOperationId(), groupId, GroupStatus.DRAINING));
  }

  /** Runs the simulation until the controller has the value. */
  public void changeSetting(ClusterSetting setting, String value) {
    applyChange(
        FrameType.CHANGE_SETTINGS,
        new ChangeSettingsRequest(createOperationId(), Map.of(setting.getKey(), value)));
  }

  /**
   * Asks the controller for the current format version for the rest of the run. The command line
   * first checks the nodes, but one can be rolled back just after that, so this does not.
   */
  public void repeatFinalization() {
    if (isFinalizing) {
      cluster
          .getControllerGroup()
          .findLeader()
          .filter(
              leader ->
                  leader
                          .findReplicas()
                          .flatMap(NodeReplicas::findControllerReplica)
                          .orElseThrow()
                          .getFormatVersion()
                      < FormatVersion.CURRENT)
          .ifPresent(
              leader ->
                  SingleRequest.sendRequest(
                      host,
                      eventLoop,
                      leader,
                      FrameType.FINALIZE_UPGRADE,
                      target -> target.writeByte(FormatVersion.CURRENT),
                      _ -> {},
                      (_, _) -> {}));
    }
    kernel.scheduleEvent(FINALIZATION_INTERVAL_NANOS, this::repeatFinalization);
  }

  public void setFinalizing(boolean isFinalizing) {
    this.isFinalizing = isFinalizing;
  }

  /** Returns whether every node outside the groups runs as an empty spare, or was removed. */
  public boolean areReplacedNodesReleased() {
    return cluster.listUnassignedMachines().stream()
        .filter(machine -> cluster.getTopology().findNode(machine.getConfig().nodeId()) != null)
        .allMatch(machine -> machine.getConfig().isSpare() && machine.findInstance().isPresent());
  }

  private UUID createOperationId() {
    return new UUID(-1, kernel.getRandom().nextLong());
  }

  private void applyChange(FrameType type, MetadataChangeRequest request) {
    CompletableFuture<Void> response = new CompletableFuture<>();
    sendUntilAnswered(type, request, response);
    kernel.runUntil("the controller has applied " + request, TIMEOUT_NANOS, response::isDone);
  }

  private void sendUntilAnswered(
      FrameType type, MetadataChangeRequest request, CompletableFuture<Void> response) {
    if (!response.isDone()) {
      cluster
          .getControllerGroup()
          .findLeader()
          .ifPresent(
              leader ->
                  SingleRequest.sendRequest(
                      host,
                      eventLoop,
                      leader,
                      type,
                      request,
                      _ -> response.complete(null),
                      (_, _) -> {}));
      kernel.scheduleEvent(Kernel.SECOND, () -> sendUntilAnswered(type, request, response));
    }
  }
}
