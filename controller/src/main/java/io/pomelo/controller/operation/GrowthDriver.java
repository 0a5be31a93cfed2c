package io.pomelo.controller.operation;

import io.pomelo.controller.metadata.GrowthStep;
import io.pomelo.controller.metadata.GrowthStep.Action;
import io.pomelo.controller.metadata.MetadataCatalog;
import io.pomelo.controller.metadata.MetadataCatalog.UnpublishedMove;
import io.pomelo.controller.metadata.MetadataRecovery;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.growth.GroupReport;
import io.pomelo.protocol.growth.GrowthStatus;
import io.pomelo.protocol.growth.GrowthWait;
import io.pomelo.protocol.growth.GrowthWait.Cause;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.MetadataUpdate;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.protocol.metadata.UnconfirmedSeal;
import io.pomelo.raft.machine.Proposer;
import io.pomelo.raft.machine.ReplicatedLog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proposes the steps that bring the placement of queues to the topology's hash ranges, for one term
 * of leadership. Each step follows from replicated state and the groups' reports, so a new leader
 * continues where its predecessor stopped.
 */
public final class GrowthDriver {
  private static final Logger LOGGER = LoggerFactory.getLogger(GrowthDriver.class);
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A removal resends whole topics, so finished ranges are collected for this long. */
  private static final long REMOVAL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Deleting a consumer group or raising a budget frees memory without a metadata change. */
  private static final long REFUSAL_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Longer than an election of a move's source, which must fail no send. */
  private static final long SEAL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** What follows from one metadata version; computing it visits every range. */
  private record LayoutSummary(
      long version,
      Map<Integer, Set<Integer>> pendingMoves,
      Map<Integer, Long> sealedQueueCountsByGroup,
      Map<Integer, String> refusalsByGroup) {
    /** Returns whether nothing is moving, and the changes up to {@code metadata} start nothing. */
    boolean staysEmptyUntil(ClusterMetadata metadata) {
      if (!pendingMoves.isEmpty() || !sealedQueueCountsByGroup.isEmpty()) {
        return false;
      }
      MetadataUpdate changes = metadata.getUpdateSince(version);
      return changes.topology() == null
          && changes.layoutChanges().isEmpty()
          && changes.topics().stream().allMatch(topic -> topic.sealedRanges().isEmpty());
    }
  }

  private final MetadataCatalog catalog;
  private final ReplicatedLog log;
  private final Proposer proposer;
  private final Clock clock;
  private final GroupReports reports;
  private final LayoutGate gate;
  private final MetadataRecovery recovery;
  private LayoutSummary layoutSummary = new LayoutSummary(0, Map.of(), Map.of(), new HashMap<>());
  private boolean isStepInFlight;

  /** The refusals to report. Unlike a summary's, they remain while their move is tried again. */
  private final Map<Integer, String> lastRefusalsByGroup = new HashMap<>();

  /** The targets of the last submitted move. */
  private Set<Integer> moveTargetIds = Set.of();

  /** When the unpublished move first made the controller refuse a change. */
  private OptionalLong changeRefusalNanos = OptionalLong.empty();

  private long nextCheckNanos;
  private long nextRemovalNanos;
  private long refusalEndNanos;

  public GrowthDriver(MetadataCatalog catalog, ReplicatedLog log, Proposer proposer, Clock clock) {
    this.catalog = catalog;
    this.log = log;
    this.proposer = proposer;
    this.clock = clock;
    reports = new GroupReports(clock);
    recovery = new MetadataRecovery(catalog, log, proposer, clock);
    gate = new LayoutGate(catalog, clock);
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

  /** Throws unless every group has reported at least {@code formatVersion} in this term. */
  public void checkFormatVersion(int formatVersion, String feature) {
    for (GroupMetadata group : catalog.getMetadata().getGroups()) {
      if (reports.getFormatVersion(group.groupId()) < formatVersion) {
        throw new PomeloException(
            ErrorCode.METADATA_STALE,
            "%s needs format version %d, which group %d has not reported; start its nodes, or finish their upgrade"
                .formatted(feature, formatVersion, group.groupId()));
      }
    }
  }

  public void onChangeRefused() {
    if (changeRefusalNanos.isEmpty()) {
      changeRefusalNanos = OptionalLong.of(clock.getMonotonicNanos());
    }
  }

  public MetadataRecovery getRecovery() {
    return recovery;
  }

  public LayoutGate getGate() {
    return gate;
  }

  public void poll() {
    long nowNanos = clock.getMonotonicNanos();
    if (isStepInFlight || nowNanos - nextCheckNanos < 0) {
      return;
    }
    nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
    UnpublishedMove move = catalog.getUnpublishedMove();
    if (move != null) {
      if (reports.hasApplied(move.groupId(), move.metadata().getVersion())) {
        proposeStep(Action.PUBLISH_MOVE, List.of());
      } else if (changeRefusalNanos.isPresent()
          && nowNanos - changeRefusalNanos.getAsLong() >= SEAL_TIMEOUT_NANOS
          && doAllGroupsSupportSeal()) {
        LOGGER.warn(
            "Group {} has not confirmed its seal; sends of the moving keys are refused until it does",
            move.groupId());
        proposeStep(Action.PUBLISH_UNCONFIRMED_MOVE, List.of());
      }
      return;
    }
    changeRefusalNanos = OptionalLong.empty();
    if (recovery.isPending()) {
      return;
    }
    UnconfirmedSeal seal = catalog.getMetadata().getUnconfirmedSeal();
    if (seal != null && reports.hasApplied(seal.groupId(), seal.version())) {
      proposeStep(Action.CONFIRM_SEAL, List.of());
    } else if (seal == null && !isStepInFlight) {
      proposeMove();
    }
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
          GrowthStep.COMMAND_TYPE, new GrowthStep(catalog.getMetadata().getVersion(), action, ids));
    }
  }

  /** A move that a limit has refused is tried again after a delay, or a change to the metadata. */
  public void onStepApplied(GrowthStep step, @Nullable String refusal) {
    isStepInFlight = false;
    // A step that another change has outdated moves nothing.
    if (step.action() == Action.MOVE_QUEUES && catalog.getUnpublishedMove() != null) {
      LOGGER.info("Moving queues of group {} to groups {}", step.ids().getFirst(), moveTargetIds);
      lastRefusalsByGroup.remove(step.ids().getFirst());
    } else if (step.action() == Action.MOVE_QUEUES) {
      gate.onMoveIgnored();
    }
    if (refusal != null) {
      LOGGER.warn("Cannot move the queues of group {}: {}", step.ids().getFirst(), refusal);
      getLayoutSummary().refusalsByGroup().put(step.ids().getFirst(), refusal);
      lastRefusalsByGroup.put(step.ids().getFirst(), refusal);
      refusalEndNanos = clock.getMonotonicNanos() + REFUSAL_DELAY_NANOS;
    }
  }

  public GrowthStatus describeGrowth() {
    ClusterMetadata metadata = catalog.getMetadata();
    Set<Integer> movingGroupIds = new TreeSet<>(getLayoutSummary().pendingMoves().keySet());
    Optional.ofNullable(catalog.getUnpublishedMove())
        .ifPresent(move -> movingGroupIds.add(move.groupId()));
    Optional.ofNullable(metadata.getUnconfirmedSeal())
        .ifPresent(seal -> movingGroupIds.add(seal.groupId()));
    return new GrowthStatus(
        metadata.getVersion(),
        List.copyOf(movingGroupIds),
        listDrainingGroupIds(),
        getLayoutSummary().sealedQueueCountsByGroup().values().stream()
            .mapToLong(Long::longValue)
            .sum(),
        metadata.getGroups().stream().flatMap(group -> listWaits(group).stream()).toList());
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
    String refusal = lastRefusalsByGroup.get(groupId);
    if (refusal != null) {
      waits.add(new GrowthWait(groupId, Cause.LIMIT_EXCEEDED, "", refusal));
    }
    if (!group.isActive()) {
      for (int nodeId : listControllerNodeIds(groupId)) {
        waits.add(
            new GrowthWait(
                groupId,
                Cause.CONTROLLER_MEMBER,
                "",
                "node %d leaves the controller once three nodes of active groups run a release with its format version %d, and have caught up; its nodes are %s"
                    .formatted(
                        nodeId,
                        log.getFormatVersion(),
                        catalog.getMetadata().getControllerNodeIds())));
      }
    }
    waits.addAll(reports.listWaits(groupId));
    return waits;
  }

  /**
   * The source needs format version 2 too, because the seal enters the checkpoints that its
   * replicas exchange. Only such a group reports a budget, and only to such a controller.
   */
  private boolean doAllGroupsSupportSeal() {
    return catalog.getMetadata().getGroups().stream()
        .allMatch(group -> catalog.getBudgets().hasBudget(group.groupId()));
  }

  /** A seal refuses sends until the successors accept them, so all groups concerned must be up. */
  private void proposeMove() {
    LayoutSummary current = getLayoutSummary();
    lastRefusalsByGroup.keySet().retainAll(current.pendingMoves().keySet());
    if (clock.getMonotonicNanos() - refusalEndNanos >= 0) {
      current.refusalsByGroup().clear();
    }
    Predicate<Integer> isAvailable = groupId -> reports.isAvailable(groupId, current.version());
    for (Map.Entry<Integer, Set<Integer>> move : current.pendingMoves().entrySet()) {
      if (isAvailable.test(move.getKey())
          && move.getValue().stream().allMatch(isAvailable)
          && !current.refusalsByGroup().containsKey(move.getKey())) {
        submitMove(move.getKey(), move.getValue());
        return;
      }
    }
  }

  private void submitMove(int groupId, Set<Integer> targetGroupIds) {
    // An outdated step has no effect, so the reservation is always that of the applied move.
    GrowthStep step =
        new GrowthStep(catalog.getMetadata().getVersion(), Action.MOVE_QUEUES, List.of(groupId));
    isStepInFlight = true;
    moveTargetIds = targetGroupIds;
    gate.submitMove(
        groupId,
        () -> proposer.proposeCommand(GrowthStep.COMMAND_TYPE, step),
        failure ->
            onStepApplied(
                step,
                failure.getErrorCode() == ErrorCode.LIMIT_EXCEEDED ? failure.getMessage() : null));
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
      if (finishedRanges.isEmpty()) {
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
          && !getLayoutSummary().pendingMoves().containsKey(groupId)
          && !getLayoutSummary().sealedQueueCountsByGroup().containsKey(groupId)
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

  private LayoutSummary getLayoutSummary() {
    ClusterMetadata metadata = catalog.getMetadata();
    if (layoutSummary.version() == metadata.getVersion()) {
      return layoutSummary;
    }
    if (layoutSummary.staysEmptyUntil(metadata)) {
      layoutSummary = new LayoutSummary(metadata.getVersion(), Map.of(), Map.of(), new HashMap<>());
    } else {
      layoutSummary =
          new LayoutSummary(
              metadata.getVersion(),
              catalog.listPendingMoves(),
              metadata.listTopics().stream()
                  .flatMap(topic -> topic.sealedRanges().stream())
                  .collect(
                      Collectors.groupingBy(
                          QueueRange::groupId, Collectors.summingLong(QueueRange::queueCount))),
              new HashMap<>());
    }
    return layoutSummary;
  }
}
