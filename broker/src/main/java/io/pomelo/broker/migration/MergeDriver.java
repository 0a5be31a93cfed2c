package io.pomelo.broker.migration;

import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.consumer.state.SubscriptionRemapper;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.history.PageReader;
import io.pomelo.broker.migration.RunningMerge.Source;
import io.pomelo.broker.move.ImportThrottle;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.transaction.FifoMerger;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.growth.GroupReport;
import io.pomelo.protocol.growth.GrowthWait;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.SealedLayout;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.storage.queue.EntryBatch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proposes the commands of merges, for one term of leadership. It merges one topic at a time, with
 * one read or command in flight.
 */
final class MergeDriver {
  private static final Logger LOGGER = LoggerFactory.getLogger(MergeDriver.class);

  /** Between two passes over the topics. */
  private static final long PASS_INTERVAL_MS = 200;

  private static final int TOPICS_PER_POLL = 64;
  private static final long RETRY_DELAY_MS = 100;

  /** Nothing of a topic expires during its merge, so one that cannot proceed is cancelled. */
  private static final long MAX_STALL_MS = 10_000;

  /** The sealed FIFOs, and the memory, with which a merge had too many messages to defer. */
  private record Overflow(long holdDigest, int maxDeferredCount) {}

  private final BrokerContext context;
  private final QueueTable queues;
  private final SealedQueueMerger merger;
  private final FifoMerger fifos;
  private final GroupState state;
  private final PageReader history;
  private final ImportThrottle throttle;
  private final OldReaderGuard oldReaders;
  private final IntPredicate isOverdue;

  private final Deque<Integer> unvisitedTopicIds = new ArrayDeque<>();
  private final Map<Integer, Overflow> overflowsByTopicId = new HashMap<>();
  private final Map<Integer, GrowthWait> waitsByTopicId = new TreeMap<>();
  private final Map<Integer, List<Integer>> finishedQueueIdsByTopicId = new TreeMap<>();
  private @Nullable MergePageReader reader;
  private boolean isBusy;
  private boolean isClosed;
  private long nextStepMs = Long.MIN_VALUE;
  private long lastProgressMs;

  MergeDriver(
      BrokerContext context,
      SealedQueueMerger merger,
      FifoMerger fifos,
      GroupState state,
      PageReader history,
      ImportThrottle throttle,
      OldReaderGuard oldReaders,
      IntPredicate isOverdue) {
    this.oldReaders = oldReaders;
    this.isOverdue = isOverdue;
    this.context = context;
    this.merger = merger;
    this.fifos = fifos;
    this.state = state;
    this.history = history;
    this.throttle = throttle;
    queues = state.getQueueTable();
  }

  /** Returns the first queue id of the sealed ranges that are merged, and may be removed. */
  List<Integer> listFinishedQueueIds() {
    return finishedQueueIdsByTopicId.values().stream()
        .flatMap(List::stream)
        .filter(queues.getMerges()::isMerged)
        .limit(GroupReport.MAX_FINISHED_RANGES)
        .toList();
  }

  List<GrowthWait> listWaits() {
    return waitsByTopicId.values().stream().limit(GroupReport.MAX_WAITS).toList();
  }

  void onCommandApplied() {
    isBusy = false;
    context.requestPoll();
  }

  void close() {
    isClosed = true;
  }

  void poll() {
    if (isBusy || readMonotonicMs() < nextStepMs) {
      return;
    }
    RunningMerge merge = merger.getRunningMerge();
    if (merge != null) {
      advanceMerge(merge);
      return;
    }
    reader = null;
    if (unvisitedTopicIds.isEmpty()) {
      beginPass();
    }
    for (int count = 0;
        count < TOPICS_PER_POLL && !isBusy && !unvisitedTopicIds.isEmpty();
        count++) {
      visitTopic(unvisitedTopicIds.remove());
    }
    if (unvisitedTopicIds.isEmpty() && !isBusy) {
      nextStepMs = readMonotonicMs() + PASS_INTERVAL_MS;
    }
  }

  private void beginPass() {
    Set<Integer> topicIds =
        queues
            .getMetadata()
            .streamTopics()
            .filter(
                topic ->
                    topic.sealedRanges().stream()
                        .anyMatch(range -> range.groupId() == context.groupId()))
            .map(TopicMetadata::topicId)
            .collect(Collectors.toCollection(TreeSet::new));
    unvisitedTopicIds.addAll(topicIds);
    overflowsByTopicId.keySet().retainAll(topicIds);
    waitsByTopicId.keySet().retainAll(topicIds);
    finishedQueueIdsByTopicId.keySet().retainAll(topicIds);
  }

  /** The controller reports a topic whose sealed queues are not gathered yet. */
  private void visitTopic(int topicId) {
    MergePlan plan = merger.createPlan(topicId);
    waitsByTopicId.remove(topicId);
    if (plan == null || !(isOverdue(plan) || isGathered(plan))) {
      return;
    }
    // A timer that fires into a sealed queue precedes its successors' messages, so the redirection
    // does not wait for the history.
    boolean isRedirected = merger.isRedirected(plan);
    if (isRedirected && hasRemoteHistory(plan)) {
      return;
    }
    if (merger.isMerged(plan)) {
      reportFinishedRanges(plan);
      return;
    }
    String obstacle = isRedirected ? findObstacle(plan) : null;
    if (obstacle != null) {
      putWait(plan, obstacle);
    } else if (!fifos.isReleasing()) {
      proposeCommand(
          isRedirected ? CommandType.BEGIN_MERGE : CommandType.REDIRECT_QUEUES,
          body -> body.writeInt(topicId));
      if (!isRedirected) {
        unvisitedTopicIds.addFirst(topicId);
      }
    }
  }

  private boolean isGathered(MergePlan plan) {
    int topicId = plan.getTopic().topicId();
    ClusterMetadata metadata = queues.getMetadata();
    return metadata.getShards().isEnabled()
        && SealedLayout.isGathered(plan.getTopic())
        && metadata.getUnconfirmedSeal() == null
        && !queues.getSeals().isInheriting(topicId)
        && metadata.getShards().moves().stream()
            .filter(move -> move.targetGroupId() == context.groupId())
            .flatMap(move -> move.mappings().stream())
            .noneMatch(mapping -> mapping.topicId() == topicId);
  }

  private boolean hasRemoteHistory(MergePlan plan) {
    return plan.getQueues().stream()
        .anyMatch(
            queue -> queues.getIndexStore().getLayout(queue.queueId()).findRemotePart() != null);
  }

  private boolean isOverdue(MergePlan plan) {
    return isOverdue.test(plan.getTopic().topicId());
  }

  /** A consumer of release 0.3 can end its lease only while the queue exists. */
  private void reportFinishedRanges(MergePlan plan) {
    TopicMetadata topic = plan.getTopic();
    if (new SubscriptionRemapper(state, topic.topicId()).hasUnconfirmedLease(plan::isSealed)) {
      putWait(plan, "a consumer has not yet released a merged queue");
      return;
    }
    finishedQueueIdsByTopicId.put(
        topic.topicId(),
        topic.sealedRanges().stream()
            .filter(range -> range.groupId() == context.groupId())
            .map(QueueRange::firstQueueId)
            .toList());
  }

  private @Nullable String findObstacle(MergePlan plan) {
    Overflow overflow = overflowsByTopicId.get(plan.getTopic().topicId());
    if (overflow != null
        && !isOverdue(plan)
        && overflow.holdDigest() == merger.computeHoldDigest(plan)
        && fifos.getMaxDeferredCount() <= 2 * overflow.maxDeferredCount()) {
      return "over %d messages would wait for open transactions of sealed queues; see 'pomelo transaction list'"
          .formatted(overflow.maxDeferredCount());
    }
    List<Source> sources = merger.listSources(plan);
    long neededBytes = estimateDiskBytes(plan, sources);
    if (neededBytes > 0 && neededBytes > throttle.diskUsage().getHeadroomBytes()) {
      return "the merge needs %d MiB of disk space; raise disk-budget, or wait until the sealed queues' messages expire"
          .formatted(Math.ceilDiv(neededBytes, 1 << 20));
    }
    int topicId = plan.getTopic().topicId();
    return !isOverdue(plan) && oldReaders.hasReader(topicId)
        ? oldReaders.describeWait(topicId)
        : merger.findObstacle(plan, sources, isOverdue(plan));
  }

  /** Each entry is stored in the log, and in the index of each of its queue's targets. */
  private long estimateDiskBytes(MergePlan plan, List<Source> sources) {
    return sources.stream()
        .filter(source -> source.isCopied)
        .mapToLong(
            source ->
                (source.endOffset - queues.getIndexStore().getStartOffset(source.queueId))
                    * (1
                        + plan.listTargets(plan.getQueues().get(plan.getRank(source.queueId)))
                            .size())
                    * EntryBatch.ENTRY_BYTES)
        .sum();
  }

  private void advanceMerge(RunningMerge merge) {
    if (reader == null || reader.getMergeId() != merge.beginPosition) {
      reader = new MergePageReader(context, queues, history, fifos, merge);
      lastProgressMs = readMonotonicMs();
    }
    boolean isMergeOverdue = isOverdue(merge.plan);
    if (!isMergeOverdue && merge.deferred.size() > fifos.getMaxDeferredCount()) {
      overflowsByTopicId.put(
          merge.getTopicId(), new Overflow(merge.holdDigest, fifos.getMaxDeferredCount()));
      proposeCancellation(merge);
    } else if (merge.isCopyComplete()) {
      String obstacle =
          !isMergeOverdue && oldReaders.mayHaveReader(merge.getTopicId())
              ? oldReaders.describeWait(merge.getTopicId())
              : merger.findObstacle(merge.plan, merge.sources, isMergeOverdue);
      if (obstacle == null) {
        proposeCommand(
            CommandType.FINISH_MERGE,
            body -> body.writeLong(merge.beginPosition).writeBoolean(isMergeOverdue));
      } else {
        retryStep(merge, obstacle);
      }
    } else if (throttle.diskUsage().isShortOfSpace()) {
      retryStep(merge, "the group is short of disk space");
    } else {
      readPage(merge, reader);
    }
  }

  private void readPage(RunningMerge merge, MergePageReader pageReader) {
    isBusy = true;
    putWait(
        merge.plan, "merging queue %d of %d".formatted(merge.getRank() + 1, merge.sources.size()));
    pageReader.readPage(
        page -> {
          if (!isClosed) {
            proposeCommand(CommandType.MERGE_PAGE, page);
            lastProgressMs = readMonotonicMs();
            nextStepMs = lastProgressMs + throttle.computePauseMs();
          }
        },
        failure -> {
          isBusy = false;
          if (!isClosed) {
            retryStep(merge, "a queue is unreadable: " + failure.getMessage());
          }
        });
  }

  private void retryStep(RunningMerge merge, String obstacle) {
    putWait(merge.plan, obstacle);
    nextStepMs = readMonotonicMs() + RETRY_DELAY_MS;
    if (readMonotonicMs() - lastProgressMs >= MAX_STALL_MS) {
      LOGGER.warn(
          "The merge of the sealed queues of topic '{}' starts again later: {}",
          merge.plan.getTopic().name(),
          obstacle);
      proposeCancellation(merge);
      // Expiry gets at least as much time as it has lost.
      nextStepMs = readMonotonicMs() + MAX_STALL_MS;
    }
  }

  private void proposeCancellation(RunningMerge merge) {
    proposeCommand(CommandType.CANCEL_MERGE, body -> body.writeLong(merge.beginPosition));
  }

  private void proposeCommand(int commandType, Encodable body) {
    isBusy = true;
    context.proposer().proposeCommand(commandType, body);
  }

  private void putWait(MergePlan plan, String description) {
    TopicMetadata topic = plan.getTopic();
    waitsByTopicId.put(
        topic.topicId(),
        new GrowthWait(context.groupId(), GrowthWait.Cause.MERGE, topic.name(), description));
  }

  private long readMonotonicMs() {
    return context.clock().getMonotonicMs();
  }
}
