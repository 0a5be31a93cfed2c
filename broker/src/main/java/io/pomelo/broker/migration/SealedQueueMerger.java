package io.pomelo.broker.migration;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.consumer.state.SubscriptionRemapper;
import io.pomelo.broker.consumer.state.SubscriptionRemapper.Segment;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.core.Dispatcher;
import io.pomelo.broker.migration.RunningMerge.Source;
import io.pomelo.broker.queue.QueueMerges;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.transaction.FifoMerger;
import io.pomelo.broker.transaction.FifoMerger.HeldMessage;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import io.pomelo.storage.index.QueueIndexStore;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the commands that merge a topic's sealed queues into its open ones. Until FINISH_MERGE
 * the old queues serve, and after it the sealed ones are empty. A command whose conditions no
 * longer hold has no effect.
 */
final class SealedQueueMerger {
  private static final Logger LOGGER = LoggerFactory.getLogger(SealedQueueMerger.class);
  private static final String SECTION = "queue-merge";

  private final BrokerContext context;
  private final QueueTable queues;
  private final QueueIndexStore indexStore;
  private final QueueMerges merges;
  private final FifoMerger fifos;
  private final GroupState state;
  private final OldMemberGuard oldMembers;
  private final Runnable commandListener;
  private @Nullable RunningMerge running;

  /** {@code commandListener} runs after each command. */
  SealedQueueMerger(
      BrokerContext context,
      Checkpoint checkpoint,
      FifoMerger fifos,
      GroupState state,
      OldMemberGuard oldMembers,
      Runnable commandListener) {
    this.context = context;
    this.fifos = fifos;
    this.state = state;
    this.oldMembers = oldMembers;
    this.commandListener = commandListener;
    queues = state.getQueueTable();
    indexStore = queues.getIndexStore();
    merges = queues.getMerges();
    ByteBuf section = checkpoint.getSection(SECTION);
    if (section != null) {
      running = RunningMerge.decode(section, queues, context.groupId());
      merges.beginCopy(running.getTopicId());
    }
    registerCommand(CommandType.REDIRECT_QUEUES, body -> redirectQueues(body.readInt()));
    registerCommand(CommandType.BEGIN_MERGE, body -> beginMerge(body.readInt()));
    registerCommand(CommandType.MERGE_PAGE, body -> applyPage(MergePage.decode(body)));
    registerCommand(
        CommandType.FINISH_MERGE, body -> finishMerge(body.readLong(), body.readBoolean()));
    registerCommand(CommandType.CANCEL_MERGE, body -> cancelMerge(body.readLong()));
    queues.getListeners().addUpdateListener(this::cancelOutdatedMerge);
  }

  @Nullable RunningMerge getRunningMerge() {
    return running;
  }

  @Nullable MergePlan createPlan(int topicId) {
    return MergePlan.create(queues.findTopicById(topicId), context.groupId());
  }

  boolean isRedirected(MergePlan plan) {
    return plan.getSealedQueues().stream().allMatch(queue -> merges.isRedirected(queue.queueId()));
  }

  boolean isMerged(MergePlan plan) {
    return plan.getSealedQueues().stream().allMatch(queue -> merges.isMerged(queue.queueId()));
  }

  /** Returns a number that changes when a sealed queue's FIFOs lose or gain a message. */
  long computeHoldDigest(MergePlan plan) {
    return fifos.listHeldMessages(plan::isSealed).stream().mapToLong(HeldMessage::position).sum();
  }

  /** Returns whether a decision has changed what the copy must contain. */
  private boolean isOutdated(RunningMerge merge) {
    return merge.holdDigest != computeHoldDigest(merge.plan)
        || merge.sources.stream()
            .anyMatch(
                source ->
                    merge.plan.isSealed(source.queueId)
                        && source.endOffset != indexStore.getEndOffset(source.queueId));
  }

  /**
   * Returns what a merge would copy now. An open queue keeps its offsets unless a predecessor has a
   * visible message, or a held one that its messages may have to wait for.
   */
  List<Source> listSources(MergePlan plan) {
    Set<Integer> copiedIds = new HashSet<>();
    fifos
        .listHeldMessages(plan::isSealed)
        .forEach(held -> copiedIds.add(merges.findTargetId(held.queueId(), held.keyHash())));
    for (QueueMetadata sealedQueue : plan.getSealedQueues()) {
      if (queues.hasRetainedMessages(sealedQueue.queueId())) {
        copiedIds.add(sealedQueue.queueId());
        copiedIds.addAll(MergePlan.listIds(plan.listTargets(sealedQueue)));
      }
    }
    return MergePlan.listIds(plan.getQueues()).stream()
        .map(
            queueId ->
                new Source(queueId, indexStore.getEndOffset(queueId), copiedIds.contains(queueId)))
        .toList();
  }

  /**
   * Returns why a merge of {@code sources} cannot finish now, or null. Apply depends on it. An
   * overdue merge waits for no consumer, since the group serves none until it has finished.
   */
  @Nullable String findObstacle(MergePlan plan, List<Source> sources, boolean isOverdue) {
    if (fifos.isReleasing()) {
      return "messages behind a decided transaction are being released";
    }
    if (isOverdue) {
      return null;
    }
    if (oldMembers.hasExcludedOwner(plan.getTopic().topicId())) {
      return "a consumer of release 0.3 has yet to release a successor";
    }
    SubscriptionRemapper subscriptions = new SubscriptionRemapper(state, plan.getTopic().topicId());
    List<Integer> copiedSealedIds =
        sources.stream()
            .filter(source -> source.isCopied)
            .map(source -> source.queueId)
            .filter(plan::isSealed)
            .toList();
    return subscriptions
        .findUnsettledGroup()
        .map("the start or reset of consumer group '%s' is not complete"::formatted)
        .or(
            () ->
                subscriptions
                    .findLockingGroup(copiedSealedIds)
                    .map(
                        "an orderly consumer of group '%s' has locked a sealed queue, and not finished it"
                            ::formatted))
        .orElse(null);
  }

  void captureCheckpoint(CheckpointBuilder builder) {
    if (running != null) {
      context.addSection(builder, SECTION, running);
    }
  }

  private void registerCommand(int commandType, Consumer<ByteBuf> handler) {
    context
        .dispatcher()
        .registerCommandHandler(
            commandType,
            command -> {
              if (!queues.hasCapacity()) {
                return false;
              }
              handler.accept(command.body());
              commandListener.run();
              return true;
            });
  }

  /** From here on, only the decision of a transaction can add a message to a sealed queue. */
  private void redirectQueues(int topicId) {
    MergePlan plan = createPlan(topicId);
    if (plan != null && !fifos.isReleasing()) {
      fifos.joinFifos(
          plan::getRank,
          List.of(),
          () ->
              plan.getSealedQueues().stream()
                  .filter(sealedQueue -> !merges.isRedirected(sealedQueue.queueId()))
                  .forEach(
                      sealedQueue ->
                          merges.redirectQueue(sealedQueue, plan.listOwners(sealedQueue))));
    }
  }

  private void beginMerge(int topicId) {
    MergePlan plan = createPlan(topicId);
    if (running == null && plan != null && isRedirected(plan) && !isMerged(plan)) {
      Dispatcher dispatcher = context.dispatcher();
      running =
          new RunningMerge(
              plan,
              dispatcher.getCommandPosition(),
              dispatcher.getCommandTimestampMs(),
              computeHoldDigest(plan),
              listSources(plan));
      merges.reservePrefixPositions();
      merges.beginCopy(topicId);
      LOGGER.info("Merging the sealed queues of topic '{}'", plan.getTopic().name());
    }
  }

  private void applyPage(MergePage page) {
    if (running == null || !running.continuesWith(page)) {
      return;
    }
    QueueMetadata source = running.plan.getQueues().get(page.rank());
    for (QueueMetadata target :
        page.isEmpty() ? List.<QueueMetadata>of() : running.plan.listTargets(source)) {
      // The entries of a source with one target may lack their routing hashes, which do not matter.
      merges.stageEntries(
          target.queueId(),
          page.selectEntries(
              keyHash -> merges.findTargetId(source.queueId(), keyHash) == target.queueId()));
    }
    running.addPage(page);
  }

  private void cancelMerge(long mergeId) {
    if (running != null && running.beginPosition == mergeId) {
      endCopy(running);
    }
  }

  private void finishMerge(long mergeId, boolean isOverdue) {
    if (running == null || running.beginPosition != mergeId) {
      return;
    }
    if (isOutdated(running)) {
      endCopy(running);
    } else if (running.isCopyComplete()
        && findObstacle(running.plan, running.sources, isOverdue) == null) {
      switchQueues(running);
      endCopy(running);
    }
  }

  private void switchQueues(RunningMerge merge) {
    MergePlan plan = merge.plan;
    // No offset is used twice, so a client's old one can cause duplicates, but no gap.
    long startOffset =
        1
            + merge.sources.stream()
                .mapToLong(source -> indexStore.getEndOffset(source.queueId))
                .max()
                .orElseThrow();
    Map<Integer, List<Segment>> segmentsByTargetId = merge.computeSegments(startOffset, indexStore);
    for (Source source : merge.sources) {
      if (source.isCopied && !plan.isSealed(source.queueId)) {
        merges.replacePrefix(
            source.queueId,
            source.endOffset,
            startOffset,
            merge.beginPosition,
            merge.beginTimestampMs);
      }
    }
    merges.retainRecords(
        Math.min(merge.getLowestRecordPosition(), context.dispatcher().getCommandPosition()));
    fifos.joinFifos(
        plan::getRank, merge.deferred, () -> plan.getSealedQueues().forEach(merges::completeMerge));
    new SubscriptionRemapper(state, merge.getTopicId()).remapSubscriptions(segmentsByTargetId);
    LOGGER.info(
        "Merged {} sealed queues of topic '{}' into {} open ones",
        plan.getSealedQueues().size(),
        plan.getTopic().name(),
        plan.getOpenQueues().size());
  }

  /** The topic may have been deleted, or an empty sealed queue removed. */
  private void cancelOutdatedMerge() {
    if (running != null) {
      MergePlan plan = createPlan(running.getTopicId());
      if (plan == null || !plan.getQueues().equals(running.plan.getQueues())) {
        endCopy(running);
      }
    }
  }

  private void endCopy(RunningMerge merge) {
    merges.endCopy(MergePlan.listIds(merge.plan.getOpenQueues()));
    running = null;
  }
}
