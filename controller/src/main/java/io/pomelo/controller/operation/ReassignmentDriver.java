package io.pomelo.controller.operation;

import io.pomelo.controller.metadata.MetadataCatalog;
import io.pomelo.controller.metadata.ShardStep;
import io.pomelo.controller.metadata.ShardStep.Action;
import io.pomelo.controller.operation.SplitAnnouncer.SplitDelayedException;
import io.pomelo.controller.placement.RebalancePlanner;
import io.pomelo.controller.placement.ShardAssignment;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.growth.GrowthWait;
import io.pomelo.protocol.growth.GrowthWait.Cause;
import io.pomelo.protocol.growth.MoveProgress;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.QueueMapping;
import io.pomelo.protocol.metadata.RaiseQueueCountRequest;
import io.pomelo.protocol.metadata.Shard;
import io.pomelo.protocol.metadata.ShardMove;
import io.pomelo.protocol.metadata.ShardTable;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.move.MoveReport;
import io.pomelo.raft.machine.Proposer;
import io.pomelo.raft.machine.ReplicatedLog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proposes the steps that plan a rebalance and bring each shard to its planned owner, for one term
 * of leadership. Each step follows from replicated state and the groups' reports, so a new leader
 * continues where its predecessor stopped.
 */
public final class ReassignmentDriver {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReassignmentDriver.class);

  /** A source serves one move at a time, since it freezes one shard at a time. */
  private static final int MAX_MOVES_PER_TARGET = 2;

  private static final int MAX_WAITING_DRY_RUNS = 64;

  /** Deleting a consumer group or raising a budget frees memory without a metadata change. */
  private static final long REFUSAL_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** The key in {@link #refusalsByShardId} of a step that concerns all shards. */
  private static final int ALL_SHARDS = -1;

  /** It delays the next attempt of its step, and is reported until the step is no longer needed. */
  private record Refusal(
      Action action, Cause cause, String message, long metadataVersion, long endNanos) {}

  /** It keeps its plan, since a new one could need other queues than the announced ones. */
  private record DelayedStep(ShardStep step, SplitDelayedException delay) {}

  private final MetadataCatalog catalog;
  private final ReplicatedLog log;
  private final Proposer proposer;
  private final Clock clock;
  private final GroupReports reports;
  private final SplitAnnouncer announcer;
  private final LayoutGate gate;
  private final MoveTracker tracker;
  private final SealConversion conversion;
  private final Map<Integer, Refusal> refusalsByShardId = new TreeMap<>();
  private final List<Request> dryRuns = new ArrayList<>();
  private final List<ShardMove> cancelledMoves = new ArrayList<>();
  private @Nullable LoadSurvey survey;
  private @Nullable DelayedStep delayedStep;
  private boolean isStepInFlight;

  /** A step that opens queues may wait in the gate, while the steps of running moves continue. */
  private boolean isGatedStepInFlight;

  ReassignmentDriver(
      MetadataCatalog catalog,
      ReplicatedLog log,
      Proposer proposer,
      Clock clock,
      GroupReports reports) {
    this.catalog = catalog;
    this.log = log;
    this.proposer = proposer;
    this.clock = clock;
    this.reports = reports;
    announcer = new SplitAnnouncer(catalog, log, proposer, clock);
    gate = new LayoutGate(catalog, clock, announcer);
    tracker = new MoveTracker(reports, clock);
    conversion = new SealConversion(catalog, reports);
  }

  /** Proposes a split once the topic's moves have ended and the groups have memory for it. */
  public void submitSplit(Request request, RaiseQueueCountRequest raise) {
    TopicMetadata topic = catalog.getMetadata().findTopic(raise.name());
    Runnable proposal = () -> proposer.proposeRequest(request, request.type().getCode(), raise);
    if (topic != null && raise.queueCount() > topic.getQueueCount()) {
      checkShardsEnabled("a split");
      gate.submitSplit(
          raise,
          proposal,
          failure -> request.sendError(failure.getErrorCode(), failure.getMessage()));
    } else if (catalog.getMetadata().getShards().isEnabled() || topic != null) {
      proposal.run();
    } else {
      // The topic may be created before this would be applied, and would then be sealed.
      checkShardsEnabled("a split");
    }
  }

  /** Answers PLAN_REBALANCE once all groups have reported their load. */
  public void submitDryRun(Request request) {
    checkShardsEnabled("a rebalance");
    if (dryRuns.size() >= MAX_WAITING_DRY_RUNS) {
      throw new PomeloException(
          ErrorCode.OVERLOADED, MAX_WAITING_DRY_RUNS + " requests for a plan are waiting");
    }
    dryRuns.add(request);
  }

  /** Fails the requests that are not proposed yet, when leadership is lost. */
  public void failRequests() {
    gate.failChanges();
    failDryRuns(ErrorCode.NOT_LEADER, "the node no longer leads the controller");
  }

  /** Sends the requests to broker groups that are due. */
  public void sendRequests(NodeRequestSender sender) {
    releaseCancelledMoves(sender);
    gate.poll(sender);
    if (survey != null) {
      survey.sendRequests(sender);
    }
  }

  void poll() {
    ClusterMetadata metadata = catalog.getMetadata();
    if (isStepInFlight) {
      return;
    }
    if (!metadata.getShards().isEnabled()) {
      if (describeMissingUpgrade() == null && metadata.getUnconfirmedSeal() == null) {
        proposeStep(Action.ENABLE_SHARDS, 0);
      }
      return;
    }
    announcer.withdrawAnnouncements();
    if (delayedStep != null && announcer.hasElapsed(delayedStep.delay())) {
      submitStep(delayedStep.step());
      delayedStep = null;
    }
    refusalsByShardId
        .entrySet()
        .removeIf(entry -> !isStepNeeded(metadata, entry.getValue().action(), entry.getKey()));
    tracker.removeEndedMoves(metadata.getShards());
    if (advanceMoves(metadata)) {
      return;
    }
    boolean mayChangeLayout = !isGatedStepInFlight && gate.isEmpty() && !isRetryDelayed(ALL_SHARDS);
    boolean isIdle = metadata.getShards().moves().isEmpty();
    boolean needsPlan = catalog.getShards().needsPlan(metadata);
    advanceSurvey(metadata, needsPlan && mayChangeLayout && isIdle && conversion.isComplete());
    SealConversion.Step conversionStep = mayChangeLayout ? conversion.findNextStep() : null;
    if (conversionStep != null) {
      LOGGER.info("Converting sealed queues: {}", conversionStep.action());
      submitStep(conversionStep.action(), conversionStep.id(), List.of());
    }
    if (needsPlan || !mayChangeLayout || !conversion.isComplete()) {
      return;
    }
    List<Shard> misplaced = listMisplacedShards(metadata);
    if (!misplaced.isEmpty()) {
      misplaced.stream()
          .filter(shard -> canBeginMove(metadata, shard))
          .findFirst()
          .ifPresent(shard -> submitStep(Action.BEGIN_MOVE, shard.shardId(), List.of()));
    } else if (isIdle && catalog.getShards().needsAlignment()) {
      submitStep(Action.ALIGN_TOPICS, 0, List.of());
    }
  }

  /** A step that a limit has refused is tried again after a delay, or a change to the metadata. */
  public void onStepApplied(ShardStep step, @Nullable String refusal) {
    endStep(step, Cause.LIMIT_EXCEEDED, refusal);
  }

  private void endStep(ShardStep step, Cause cause, @Nullable String refusal) {
    boolean isGated =
        step.action() == Action.APPLY_PLAN
            || step.action() == Action.ALIGN_TOPICS
            || step.action() == Action.BEGIN_MOVE
            || step.action() == Action.SPLIT_SEALED
            || step.action() == Action.BEGIN_GATHER;
    if (isGated) {
      isGatedStepInFlight = false;
      gate.onStepApplied();
    } else {
      isStepInFlight = false;
    }
    if (refusal != null) {
      LOGGER.warn("Cannot move shards: {}", refusal);
      refusalsByShardId.put(
          step.action() == Action.BEGIN_MOVE ? (int) step.id() : ALL_SHARDS,
          new Refusal(
              step.action(),
              cause,
              refusal,
              catalog.getMetadata().getVersion(),
              clock.getMonotonicNanos() + REFUSAL_DELAY_NANOS));
    }
  }

  private boolean isRetryDelayed(int shardId) {
    Refusal refusal = refusalsByShardId.get(shardId);
    return refusal != null
        && refusal.metadataVersion() == catalog.getMetadata().getVersion()
        && clock.getMonotonicNanos() - refusal.endNanos() < 0;
  }

  private boolean isStepNeeded(ClusterMetadata metadata, Action action, int shardId) {
    return switch (action) {
      case APPLY_PLAN -> catalog.getShards().needsPlan(metadata);
      case ALIGN_TOPICS -> catalog.getShards().needsAlignment();
      case SPLIT_SEALED, BEGIN_GATHER -> conversion.needsStep(action);
      case BEGIN_MOVE ->
          metadata.getShards().findMoveOfShard(shardId) == null
              && listMisplacedShards(metadata).stream()
                  .anyMatch(shard -> shard.shardId() == shardId);
      default -> isRetryDelayed(shardId);
    };
  }

  /**
   * Returns the groups that have to give shards away. Clients wait for an empty result, so if none
   * is known while a plan or an alignment is due, it has the draining groups, or else all owners.
   */
  Set<Integer> listMovingGroupIds() {
    ClusterMetadata metadata = catalog.getMetadata();
    ShardTable shards = metadata.getShards();
    if (!shards.isEnabled()) {
      return new TreeSet<>(catalog.listPendingMoves().keySet());
    }
    List<Integer> ownerIds = shards.shards().stream().map(Shard::groupId).toList();
    List<Integer> drainingIds =
        metadata.getGroups().stream()
            .filter(group -> !group.isActive())
            .map(GroupMetadata::groupId)
            .toList();
    Set<Integer> groupIds = new TreeSet<>(ownerIds);
    groupIds.retainAll(drainingIds);
    listMisplacedShards(metadata).forEach(shard -> groupIds.add(shard.groupId()));
    shards.moves().forEach(move -> groupIds.add(move.sourceGroupId()));
    if (groupIds.isEmpty()
        && (catalog.getShards().needsPlan(metadata) || catalog.getShards().needsAlignment())) {
      groupIds.addAll(drainingIds.isEmpty() ? ownerIds : drainingIds);
    }
    return groupIds;
  }

  List<MoveProgress> listProgress() {
    return tracker.listProgress(catalog.getMetadata());
  }

  /** Returns what keeps sealed queues, and the shards of {@code movingGroupIds}, from moving. */
  List<GrowthWait> listWaits(Set<Integer> movingGroupIds) {
    List<GrowthWait> waits = new ArrayList<>(conversion.listWaits());
    if (movingGroupIds.isEmpty() && waits.isEmpty()) {
      return waits;
    }
    int firstGroupId =
        movingGroupIds.isEmpty() ? waits.getFirst().groupId() : Collections.min(movingGroupIds);
    ShardTable shards = catalog.getMetadata().getShards();
    String missingUpgrade = describeMissingUpgrade();
    if (!shards.isEnabled() && missingUpgrade != null) {
      waits.add(new GrowthWait(firstGroupId, Cause.FORMAT_VERSION, "", "a move " + missingUpgrade));
    }
    if (delayedStep != null) {
      waits.add(new GrowthWait(firstGroupId, Cause.MOVE, "", delayedStep.delay().getMessage()));
    }
    refusalsByShardId.forEach(
        (shardId, refusal) -> {
          Shard shard = shards.findShard(shardId);
          waits.add(
              new GrowthWait(
                  shard == null ? firstGroupId : shard.groupId(),
                  refusal.cause(),
                  "",
                  refusal.message()));
        });
    for (ShardMove move : shards.moves()) {
      for (int groupId : List.of(move.sourceGroupId(), move.targetGroupId())) {
        MoveReport report = reports.findMoveReport(groupId, move.moveId());
        if (report != null && !report.waitCause().isEmpty()) {
          waits.add(
              new GrowthWait(
                  groupId, Cause.MOVE, "", "shard " + move.shardId() + ": " + report.waitCause()));
        }
      }
    }
    return waits;
  }

  /** Returns whether it has proposed a step. */
  private boolean advanceMoves(ClusterMetadata metadata) {
    for (ShardMove move : metadata.getShards().moves()) {
      Action action = tracker.findNextAction(metadata, move);
      if (action == null && move.state() == ShardMove.State.COPYING && mustCancelForSplit(move)) {
        action = Action.CANCEL_MOVE;
      }
      if (action != null) {
        LOGGER.info(
            "Shard {}, from group {} to group {}: {}",
            move.shardId(),
            move.sourceGroupId(),
            move.targetGroupId(),
            action);
        if (action == Action.END_CANCELLED_MOVE) {
          cancelledMoves.add(move);
        }
        proposeStep(action, move.moveId());
        return true;
      }
    }
    return false;
  }

  /**
   * Only its source can end a move, so a split that waits for an unavailable one cancels no other
   * in vain.
   */
  private boolean mustCancelForSplit(ShardMove move) {
    List<ShardMove> awaitedMoves = gate.listAwaitedMoves();
    return awaitedMoves.contains(move)
        && awaitedMoves.stream().allMatch(other -> reports.isAvailable(other.sourceGroupId(), 0));
  }

  private void releaseCancelledMoves(NodeRequestSender sender) {
    for (ShardMove move : cancelledMoves) {
      ClusterMetadata metadata = catalog.getMetadata();
      Encodable release =
          ReservationRound.createRelease(
              move.mappings().stream().map(QueueMapping::topicId).distinct().toList(),
              move.moveId() - 1);
      // Only the leader among them accepts it.
      metadata
          .listGroupNodes(move.targetGroupId())
          .forEach(
              node ->
                  sender.sendRequest(
                      node.nodeId(),
                      FrameType.RESERVE_QUEUES,
                      release,
                      NodeRequestSender.IGNORE_OUTCOME));
    }
    cancelledMoves.clear();
  }

  private void advanceSurvey(ClusterMetadata metadata, boolean submitsPlan) {
    if (!submitsPlan && dryRuns.isEmpty()) {
      survey = null;
    } else if (survey == null) {
      survey = new LoadSurvey(metadata, clock);
    } else if (survey.listAwaitedGroupIds().isEmpty()) {
      RebalancePlanner plan = catalog.getShards().planRebalance(metadata, survey.getLoads());
      survey = null;
      dryRuns.forEach(request -> request.sendResponse(plan.describePlan()));
      dryRuns.clear();
      if (submitsPlan) {
        LOGGER.info("Planned a rebalance with {} moves", plan.describePlan().moves().size());
        submitStep(
            Action.APPLY_PLAN, catalog.getShards().getRequestCount(), plan.listAssignments());
      }
    } else if (survey.hasTimedOut()) {
      failDryRuns(
          ErrorCode.OVERLOADED,
          "broker groups " + survey.listAwaitedGroupIds() + " have not reported their load");
      survey = null;
    }
  }

  private void failDryRuns(ErrorCode errorCode, String message) {
    dryRuns.forEach(request -> request.sendError(errorCode, message));
    dryRuns.clear();
  }

  private static List<Shard> listMisplacedShards(ClusterMetadata metadata) {
    return metadata.getShards().shards().stream()
        .filter(shard -> shard.plannedGroupId() != shard.groupId())
        .toList();
  }

  private boolean canBeginMove(ClusterMetadata metadata, Shard shard) {
    int sourceId = shard.groupId();
    int targetId = shard.plannedGroupId();
    List<ShardMove> moves = metadata.getShards().moves();
    long shardsVersion = metadata.getShards().version();
    return !isRetryDelayed(shard.shardId())
        && reports.isAvailable(sourceId, shardsVersion)
        && reports.isAvailable(targetId, shardsVersion)
        && moves.stream()
            .noneMatch(
                move ->
                    move.sourceGroupId() == sourceId
                        || move.targetGroupId() == sourceId
                        || move.sourceGroupId() == targetId)
        && moves.stream().filter(move -> move.targetGroupId() == targetId).count()
            < MAX_MOVES_PER_TARGET;
  }

  private void proposeStep(Action action, long id) {
    isStepInFlight = true;
    proposer.proposeCommand(ShardStep.COMMAND_TYPE, createStep(action, id, List.of()));
  }

  /** Proposes a step that opens queues, once the groups have memory for them. */
  private void submitStep(Action action, long id, List<ShardAssignment> plan) {
    submitStep(createStep(action, id, plan));
  }

  private void submitStep(ShardStep step) {
    isGatedStepInFlight = true;
    gate.submitStep(
        step,
        () -> proposer.proposeCommand(ShardStep.COMMAND_TYPE, step),
        failure -> {
          if (failure instanceof SplitDelayedException delay) {
            delayedStep = new DelayedStep(step, delay);
          } else if (failure.getErrorCode() == ErrorCode.SUBSCRIPTION_CONFLICT) {
            endStep(step, Cause.MOVE, failure.getMessage());
          } else {
            onStepApplied(
                step,
                failure.getErrorCode() == ErrorCode.LIMIT_EXCEEDED ? failure.getMessage() : null);
          }
        });
  }

  private ShardStep createStep(Action action, long id, List<ShardAssignment> plan) {
    return new ShardStep(action, catalog.getMetadata().getShards().version(), id, plan);
  }

  /** Throws the retryable METADATA_STALE unless the whole cluster has format version 4. */
  public void checkUpgraded(String operation) {
    String missingUpgrade =
        catalog.getMetadata().getShards().isEnabled() ? null : describeMissingUpgrade();
    if (missingUpgrade != null) {
      throw new PomeloException(ErrorCode.METADATA_STALE, operation + " " + missingUpgrade);
    }
  }

  private void checkShardsEnabled(String operation) {
    checkUpgraded(operation);
    if (!catalog.getMetadata().getShards().isEnabled()) {
      throw new PomeloException(
          ErrorCode.METADATA_STALE,
          operation + " waits until the controller has created the shards");
    }
  }

  /** Returns null if the controller and all groups have format version 4. */
  private @Nullable String describeMissingUpgrade() {
    if (log.getFormatVersion() < FormatVersion.V4) {
      return "needs format version 4 in the controller, which has version "
          + log.getFormatVersion()
          + "; finish the upgrade with 'pomelo cluster finalize-upgrade'";
    }
    List<Integer> groupIds =
        catalog.getMetadata().getGroups().stream()
            .map(GroupMetadata::groupId)
            .filter(groupId -> !reports.supportsShards(groupId))
            .toList();
    return groupIds.isEmpty()
        ? null
        : "needs format version 4, which groups "
            + groupIds
            + " have not reported; start them, or finish the upgrade with 'pomelo cluster finalize-upgrade'";
  }
}
