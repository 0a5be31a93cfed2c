package io.pomelo.simulation.growth;

import io.netty.buffer.ByteBuf;
import io.pomelo.client.GrowthAdmin;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.growth.GroupReport;
import io.pomelo.protocol.growth.GrowthStatus;
import io.pomelo.protocol.growth.SynchronizeGroupRequest;
import io.pomelo.protocol.metadata.AddGroupRequest;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.move.MoveReport;
import io.pomelo.protocol.node.NodeDescriptor;
import io.pomelo.server.admin.ControllerPlacement;
import io.pomelo.simulation.cluster.ClusterObserver;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.cluster.SimulatedCluster;
import io.pomelo.simulation.cluster.SingleRequest;
import io.pomelo.simulation.kernel.EventLoop;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.kernel.SeededRandom;
import io.pomelo.simulation.kernel.SimulatedProcess;
import io.pomelo.simulation.network.Host;
import io.pomelo.simulation.workload.SimulatedClient;
import io.pomelo.simulation.workload.SimulatedWorkload;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Starts random growth operations while the workload sends, without waiting for earlier ones to
 * finish, and shuts down the machines of removed groups.
 */
public final class GrowthOperator implements ClusterObserver {
  private static final int MAX_QUEUE_COUNT = 300;
  private static final long CHECK_INTERVAL_NANOS = 300 * Kernel.MILLISECOND;

  private final Kernel kernel;
  private final SeededRandom random;
  private final SimulatedCluster cluster;
  private final SimulatedWorkload workload;
  private final Host host;
  private final EventLoop eventLoop;
  private final long meanIntervalNanos;
  private final List<Integer> foundingControllerIds;

  /** The additions that have begun, and whose nodes do not all have the plan yet. */
  private final Map<Integer, AddGroupRequest> additionsByGroupId = new TreeMap<>();

  private int nextSpareGroupId;

  /** The last status, if no operation can have followed it. */
  private @Nullable GrowthStatus finalStatus;

  public GrowthOperator(Kernel kernel, SimulatedCluster cluster, SimulatedWorkload workload) {
    this.kernel = kernel;
    this.cluster = cluster;
    this.workload = workload;
    random = kernel.getRandom();
    host = new Host(kernel, "add-group", Kernel.MILLISECOND);
    eventLoop =
        new EventLoop(
            new SimulatedProcess(
                kernel,
                host.getName(),
                failure -> kernel.failRun("adding a group failed: " + failure, failure)),
            () -> {});
    meanIntervalNanos = random.nextLogUniform(700 * Kernel.MILLISECOND, 8 * Kernel.SECOND);
    foundingControllerIds = cluster.getTopology().controllerNodeIds();
    nextSpareGroupId = cluster.getSettings().groupCount();
  }

  public void startOperations() {
    cluster.addObserver(this);
    workload.addClient(
        "operator",
        process -> {
          scheduleOperation(process);
          checkProgress(process);
        });
  }

  /** Returns whether all additions, moves and removals are complete. */
  public boolean isSettled() {
    return finalStatus != null
        && additionsByGroupId.isEmpty()
        && cluster.listRemovedGroupIds().isEmpty()
        && finalStatus.movingGroupIds().isEmpty()
        && finalStatus.drainingGroupIds().isEmpty()
        && cluster.getTopology().controllerNodeIds().size()
            == ControllerPlacement.countMembers(
                cluster.getTopology().groups().size(), cluster.getSettings().replicaCount());
  }

  @Override
  public void onRequest(Machine machine, FrameType type, ByteBuf body) {
    if (type != FrameType.SYNCHRONIZE_GROUP) {
      return;
    }
    GroupReport report = SynchronizeGroupRequest.decode(body.duplicate()).report();
    countIf(report.givenUpQueueCount() > 0, GrowthEvent.HISTORY_LEFT_IN_SOURCE);
    for (MoveReport move : report.moves()) {
      countIf(move.stage() == MoveReport.Stage.HANDED_OVER, GrowthEvent.MOVE_HANDED_OVER);
      countIf(move.stage() == MoveReport.Stage.CANCELLED, GrowthEvent.MOVE_CANCELLED);
      countIf(move.copiedBytes() > 0, GrowthEvent.MOVE_COPIED_RECORDS);
      countIf(!move.waitCause().isEmpty(), GrowthEvent.MOVE_WAITED);
    }
  }

  private void countIf(boolean condition, GrowthEvent event) {
    if (condition) {
      kernel.getTrace().countEvent(event);
    }
  }

  @Override
  public String toString() {
    return "additions " + additionsByGroupId.keySet() + ", " + finalStatus;
  }

  private void scheduleOperation(SimulatedClient process) {
    process.scheduleStep(
        random.nextLong(2 * meanIntervalNanos),
        () -> {
          if (workload.isSending()) {
            startOperation(process, process.getClient().newAdminClient().getGrowth());
            scheduleOperation(process);
          }
        });
  }

  private void startOperation(SimulatedClient process, GrowthAdmin growth) {
    List<GroupMetadata> groups = cluster.getTopology().groups();
    GroupMetadata group = random.chooseElement(groups);
    int choice = random.nextInt(10);
    if (choice < 4 && nextSpareGroupId < cluster.getBrokerGroups().size()) {
      beginAddition();
    } else if (choice < 7 && group.isActive() && groups.size() > 1) {
      GroupStatus status =
          random.nextBoolean(0.8) ? GroupStatus.DRAINING : GroupStatus.DRAINING_BY_RETENTION;
      countResult(
          process,
          growth.setGroupStatusAsync(group.groupId(), status),
          GrowthEvent.REMOVAL_STARTED);
    } else if (choice == 7 && !group.isActive()) {
      countResult(
          process,
          growth.setGroupStatusAsync(group.groupId(), GroupStatus.ACTIVE),
          GrowthEvent.REMOVAL_CANCELLED);
    } else {
      process.handleResult(
          process.getClient().newAdminClient().describeClusterAsync(),
          metadata -> splitTopic(process, growth, metadata),
          _ -> {});
    }
  }

  private void splitTopic(SimulatedClient process, GrowthAdmin growth, ClusterMetadata metadata) {
    boolean mayBeUnchecked = random.nextBoolean(0.4);
    List<TopicMetadata> topics =
        metadata.listTopics().stream()
            .filter(
                topic ->
                    topic.getQueueCount() < MAX_QUEUE_COUNT
                        && (mayBeUnchecked || SimulatedWorkload.TOPICS.contains(topic.name())))
            .toList();
    if (!topics.isEmpty() && workload.isSending()) {
      TopicMetadata topic = random.chooseElement(topics);
      int queueCount = topic.getQueueCount() + 1 + random.nextInt(topic.getQueueCount());
      countResult(
          process, growth.raiseQueueCountAsync(topic.name(), queueCount), GrowthEvent.QUEUES_SPLIT);
    }
  }

  /** An operation may time out, or be refused because another has overtaken it. */
  private void countResult(
      SimulatedClient process, CompletableFuture<?> operation, GrowthEvent event) {
    process.handleResult(operation, _ -> recordEvent(event), _ -> {});
  }

  private void beginAddition() {
    cluster
        .tryEnlistGroup(nextSpareGroupId)
        .ifPresent(
            nodes -> {
              additionsByGroupId.put(
                  nextSpareGroupId++,
                  new AddGroupRequest(
                      new UUID(random.nextLong(), random.nextLong()),
                      nodes.stream().map(NodeDescriptor::toMetadata).toList(),
                      nodes.stream().map(NodeDescriptor::directoryId).toList()));
            });
  }

  private void checkProgress(SimulatedClient process) {

    for (int groupId : cluster.listRemovedGroupIds()) {
      cluster.shutDownGroup(groupId);
      additionsByGroupId.remove(groupId);
      recordEvent(
          workload.isSending() ? GrowthEvent.GROUP_REMOVED_UNDER_LOAD : GrowthEvent.GROUP_REMOVED);
      if (!cluster.getTopology().controllerNodeIds().equals(foundingControllerIds)) {
        recordEvent(GrowthEvent.CONTROLLER_MOVED);
      }
    }
    for (int groupId : List.copyOf(additionsByGroupId.keySet())) {
      continueAddition(process, groupId);
    }
    if (!workload.isSending() && !process.hasIncompleteCalls() && additionsByGroupId.isEmpty()) {
      process.handleResult(
          process.getClient().newAdminClient().getGrowth().describeGrowthAsync(),
          status -> finalStatus = status,
          _ -> {});
    }
    process.scheduleStep(CHECK_INTERVAL_NANOS, () -> checkProgress(process));
  }

  /** Repeats the steps of {@code cluster add-group}. */
  private void continueAddition(SimulatedClient process, int groupId) {
    if (cluster.getTopology().findGroup(groupId) == null) {
      AddGroupRequest request = Objects.requireNonNull(additionsByGroupId.get(groupId));
      cluster
          .getControllerGroup()
          .findLeader()
          .ifPresent(
              leader ->
                  SingleRequest.sendRequest(
                      host,
                      eventLoop,
                      leader,
                      FrameType.ADD_GROUP,
                      request,
                      _ -> {},
                      (_, _) -> {}));
    } else if (cluster.offerPlan(groupId)) {
      additionsByGroupId.remove(groupId);
      recordEvent(GrowthEvent.GROUP_ADDED);
      countResult(
          process,
          process.getClient().newAdminClient().getGrowth().startRebalanceAsync(),
          GrowthEvent.REBALANCE_STARTED);
    }
  }

  private void recordEvent(GrowthEvent event) {
    kernel.getTrace().countEvent(event);
    kernel
        .getTrace()
        .recordEvent(
            "operator",
            event
                + ": "
                + cluster.getTopology().groups().stream()
                    .map(group -> group.groupId() + " " + group.status())
                    .toList());
  }
}
