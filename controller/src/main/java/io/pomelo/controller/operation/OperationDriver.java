package io.pomelo.controller.operation;

import io.pomelo.controller.healing.NodeMonitor;
import io.pomelo.controller.metadata.CatalogStep;
import io.pomelo.controller.metadata.CatalogStep.Action;
import io.pomelo.controller.metadata.MetadataCatalog;
import io.pomelo.controller.metadata.MetadataCatalog.UnpublishedMove;
import io.pomelo.controller.metadata.MetadataRecovery;
import io.pomelo.controller.metadata.ShardCatalog;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.growth.GroupReport;
import io.pomelo.protocol.growth.GrowthStatus;
import io.pomelo.protocol.growth.GrowthWait;
import io.pomelo.protocol.growth.GrowthWait.Cause;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.ShardTable;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.protocol.metadata.UnconfirmedSeal;
import io.pomelo.raft.machine.Proposer;
import io.pomelo.raft.machine.ReplicatedLog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the controller's multi-step operations for one term of leadership: the recovery, the
 * reassignment of shards and the removal of groups. It also finishes what release 0.3.0 has begun
 * with a seal.
 */
public final class OperationDriver {
  private static final Logger LOGGER = LoggerFactory.getLogger(OperationDriver.class);
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A removal resends whole topics, so finished ranges are collected for this long. */
  private static final long REMOVAL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final MetadataCatalog catalog;
  private final ReplicatedLog log;
  private final Proposer proposer;
  private final Clock clock;
  private final GroupReports reports;
  private final ReassignmentDriver reassignments;
  private final OperationScheduler scheduler;
  private final MetadataRecovery recovery;
  private final NodeMonitor monitor;
  private final TopicChangeGate topicChanges;
  private boolean isStepInFlight;
  private long nextCheckNanos;
  private long nextRemovalNanos;

  public OperationDriver(
      MetadataCatalog catalog, ReplicatedLog log, Proposer proposer, Clock clock) {
    this.catalog = catalog;
    this.log = log;
    this.proposer = proposer;
    this.clock = clock;
    reports = new GroupReports(clock);
    recovery = new MetadataRecovery(catalog, log, proposer, clock);
    reassignments = new ReassignmentDriver(catalog, log, proposer, clock, reports);
    monitor = new NodeMonitor(catalog, log, proposer, clock);
    scheduler = new OperationScheduler(catalog, proposer, clock, reports);
    topicChanges = new TopicChangeGate(catalog, proposer, clock, reports);
    nextCheckNanos = clock.getMonotonicNanos();
    nextRemovalNanos = nextCheckNanos;
  }

  public void addReport(GroupReport report, long appliedVersion) {
    ClusterMetadata metadata = catalog.getMetadata();
    // A report of an earlier generation may be from a lost group whose id has been reused.
    if (metadata.getTopology().findGroup(report.groupId()) != null
        && RestoreGeneration.getGeneration(appliedVersion)
            >= RestoreGeneration.getGeneration(metadata.getVersion())) {
      reports.addReport(report, appliedVersion);
    }
    recovery.recordVersion(report.groupId(), appliedVersion);
  }

  public MetadataRecovery getRecovery() {
    return recovery;
  }

  public ReassignmentDriver getReassignments() {
    return reassignments;
  }

  public TopicChangeGate getTopicChanges() {
    return topicChanges;
  }

  public NodeMonitor getMonitor() {
    return monitor;
  }

  public OperationScheduler getScheduler() {
    return scheduler;
  }

  /** Sends the requests to broker groups that are due. */
  public void sendRequests(NodeRequestSender sender) {
    reassignments.sendRequests(sender);
    if (!recovery.isPending()) {
      scheduler.poll(sender);
    }
  }

  public void poll() {
    topicChanges.poll();
    long nowNanos = clock.getMonotonicNanos();
    if (isStepInFlight || nowNanos - nextCheckNanos < 0) {
      return;
    }
    nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
    UnpublishedMove move = catalog.getUnpublishedMove();
    if (move != null) {
      if (reports.hasApplied(move.groupId(), move.metadata().getVersion())) {
        proposeStep(Action.PUBLISH_MOVE, List.of());
      }
      return;
    }
    if (recovery.isPending()) {
      return;
    }
    UnconfirmedSeal seal = catalog.getMetadata().getUnconfirmedSeal();
    if (seal != null && reports.hasApplied(seal.groupId(), seal.version())) {
      proposeStep(Action.CONFIRM_SEAL, List.of());
    }
    reassignments.poll();
    if (!isStepInFlight && nowNanos - nextRemovalNanos >= 0) {
      nextRemovalNanos = nowNanos + REMOVAL_INTERVAL_NANOS;
      proposeRangeRemoval();
      proposeGroupRemoval();
    }
  }

  /** Proposes a step unless one is in flight. */
  public void proposeStep(Action action, List<Integer> ids) {
    if (!isStepInFlight) {
      isStepInFlight = true;
      proposer.proposeCommand(
          CatalogStep.COMMAND_TYPE,
          new CatalogStep(catalog.getMetadata().getVersion(), action, ids));
    }
  }

  public void onStepApplied() {
    isStepInFlight = false;
  }

  public GrowthStatus describeGrowth() {
    ClusterMetadata metadata = catalog.getMetadata();
    Set<Integer> movingGroupIds = reassignments.listMovingGroupIds();
    Optional.ofNullable(catalog.getUnpublishedMove())
        .ifPresent(move -> movingGroupIds.add(move.groupId()));
    Optional.ofNullable(metadata.getUnconfirmedSeal())
        .ifPresent(seal -> movingGroupIds.add(seal.groupId()));
    return new GrowthStatus(
        metadata.getVersion(),
        List.copyOf(movingGroupIds),
        listDrainingGroupIds(),
        metadata
            .streamTopics()
            .flatMap(topic -> topic.sealedRanges().stream())
            .mapToLong(QueueRange::queueCount)
            .sum(),
        Stream.concat(
                metadata.getGroups().stream().flatMap(group -> listWaits(group).stream()),
                reassignments.listWaits(movingGroupIds).stream())
            .toList(),
        reassignments.listProgress());
  }

  private List<GrowthWait> listWaits(GroupMetadata group) {
    int groupId = group.groupId();
    List<GrowthWait> waits = new ArrayList<>();
    if (!reports.isAvailable(groupId, 0)) {
      waits.add(
          new GrowthWait(
              groupId,
              Cause.GROUP_UNAVAILABLE,
              "",
              "no leader of the group has reported to the controller for 2s"));
    }
    if (!group.isActive()) {
      for (int nodeId : listControllerNodeIds(groupId)) {
        waits.add(
            new GrowthWait(
                groupId,
                Cause.CONTROLLER_MEMBER,
                "",
                "node %d leaves the controller once enough nodes of active groups run a release with its format version %d, and have caught up; its nodes are %s"
                    .formatted(
                        nodeId,
                        log.getFormatVersion(),
                        catalog.getMetadata().getControllerNodeIds())));
      }
    }
    int queueCount = reports.countGivenUpQueues(groupId);
    if (queueCount > 0) {
      waits.add(
          new GrowthWait(
              groupId,
              Cause.HISTORY,
              "",
              "the new owners of "
                  + queueCount
                  + " queues are copying their acknowledged messages"));
    }
    if (reports.relaysChecks(groupId, catalog.getMetadata().getGroups())) {
      waits.add(
          new GrowthWait(
              groupId,
              Cause.OPEN_TRANSACTIONS,
              "",
              "transactions that have moved from the group are open, and a producer of release 0.3.0 can get their checks only from it"));
    }
    waits.addAll(reports.listWaits(groupId));
    return waits;
  }

  /**
   * Successors find the subscriptions to inherit through their predecessors, which must stay until
   * then.
   */
  private void proposeRangeRemoval() {
    if (!reports.hasFinishedRanges()) {
      return;
    }
    List<Integer> idPairs = new ArrayList<>();
    for (TopicMetadata topic : catalog.getMetadata().listTopics()) {
      List<QueueRange> finishedRanges =
          topic.sealedRanges().stream().filter(reports::isFinished).toList();
      if (finishedRanges.isEmpty()
          || !ShardCatalog.listMovesOfTopic(catalog.getMetadata(), topic.name()).isEmpty()) {
        continue;
      }
      Set<Long> uninheritedVersions =
          topic.listAllRanges().stream()
              .filter(range -> !reports.hasInherited(range))
              .map(QueueRange::openedVersion)
              .collect(Collectors.toSet());
      finishedRanges.stream()
          .filter(range -> !uninheritedVersions.contains(range.sealedVersion()))
          .forEach(range -> Collections.addAll(idPairs, range.groupId(), range.firstQueueId()));
    }
    if (!idPairs.isEmpty()) {
      LOGGER.info("Removing {} finished ranges of sealed queues", idPairs.size() / 2);
      proposeStep(Action.REMOVE_RANGES, idPairs);
    }
  }

  /**
   * Every group must first know the current topology, or it might know only nodes that are gone.
   */
  private void proposeGroupRemoval() {
    Topology topology = catalog.getMetadata().getTopology();
    for (int groupId : listDrainingGroupIds()) {
      if (!isStepInFlight
          && isEmpty(groupId)
          && !reports.relaysChecks(groupId, topology.groups())
          && listControllerNodeIds(groupId).isEmpty()
          && topology.groups().stream()
              .allMatch(
                  group ->
                      group.groupId() == groupId
                          || reports.hasApplied(group.groupId(), topology.version()))) {
        LOGGER.info("Removing the drained group {}", groupId);
        proposeStep(Action.REMOVE_GROUP, List.of(groupId));
      }
    }
  }

  /** Returns whether the group has no shard, no queue, and no history that another still needs. */
  private boolean isEmpty(int groupId) {
    ClusterMetadata metadata = catalog.getMetadata();
    ShardTable shards = metadata.getShards();
    boolean hasGivenUpShards =
        shards.shards().stream().anyMatch(shard -> shard.formerGroupIds().contains(groupId));
    return (shards.isEnabled() || !catalog.listPendingMoves().containsKey(groupId))
        && shards.shards().stream()
            .noneMatch(shard -> shard.groupId() == groupId || shard.plannedGroupId() == groupId)
        && shards.moves().stream()
            .noneMatch(move -> move.sourceGroupId() == groupId || move.targetGroupId() == groupId)
        && metadata.streamTopics().allMatch(topic -> topic.listRanges(groupId).isEmpty())
        && (!hasGivenUpShards
            || (reports.hasApplied(groupId, shards.version())
                && reports.countGivenUpQueues(groupId) == 0));
  }

  private List<Integer> listDrainingGroupIds() {
    return catalog.getMetadata().getGroups().stream()
        .filter(group -> !group.isActive())
        .map(GroupMetadata::groupId)
        .toList();
  }

  private List<Integer> listControllerNodeIds(int groupId) {
    ClusterMetadata metadata = catalog.getMetadata();
    return metadata.listGroupNodes(groupId).stream()
        .map(NodeMetadata::nodeId)
        .filter(metadata.getControllerNodeIds()::contains)
        .toList();
  }
}
