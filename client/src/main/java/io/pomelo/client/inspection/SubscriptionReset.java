package io.pomelo.client.inspection;

import io.pomelo.client.ResetPlan;
import io.pomelo.client.ResetPlan.QueueReset;
import io.pomelo.client.cluster.Call;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.growth.HandoverState;
import io.pomelo.protocol.inspection.ChangeProgressRequest;
import io.pomelo.protocol.inspection.ChangeProgressRequest.QueueOffset;
import io.pomelo.protocol.inspection.ResetQueueRequest;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Applies a {@link ResetPlan}, one generation of queues after another. The plan has found each
 * offset alone, so a key that a sealed queue of the plan will deliver is also replayed in its
 * successors.
 */
public final class SubscriptionReset {
  private final LeaderRequests requests;
  private final ResetPlan plan;
  private TopicMetadata topic;
  private final SubscriptionId subscription;
  private final Map<QueueMetadata, Long> offsetsByQueue = new LinkedHashMap<>();

  // What is known of the plan's sealed queues, by index.
  private final Map<Integer, Set<Integer>> pendingKeysByIndex = new HashMap<>();
  private final Set<Integer> backlogIndexes = new HashSet<>();

  public SubscriptionReset(LeaderRequests requests, ResetPlan plan) {
    this.requests = requests;
    this.plan = plan;
    topic = plan.topic();
    subscription = new SubscriptionId(plan.consumerGroup(), topic.topicId());
    List<QueueMetadata> queues = topic.listQueues();
    plan.queues()
        .forEach(
            reset ->
                offsetsByQueue.put(
                    MetadataLookup.getQueueByIndex(queues, reset.queue()), reset.newOffset()));
  }

  private SubscriptionReset(SubscriptionReset original) {
    requests = original.requests;
    plan = original.plan;
    topic = original.topic;
    subscription = original.subscription;
    offsetsByQueue.putAll(original.offsetsByQueue);
    original.pendingKeysByIndex.forEach(
        (index, keys) -> pendingKeysByIndex.put(index, new HashSet<>(keys)));
  }

  public CompletableFuture<Void> applyPlan() {
    List<QueueMetadata> sealedQueues = selectSealedQueues(offsetsByQueue.keySet());
    // The held keys are read first, because a running member may finish one right after its commit.
    return requests
        .describeHandovers(topic, "", sealedQueues)
        .thenCompose(
            states -> {
              states.forEach(this::addPendingKeys);
              List<QueueMetadata> replayedQueues =
                  sealedQueues.stream()
                      .filter(
                          queue ->
                              getOffset(queue)
                                  < Objects.requireNonNull(states.get(queue.index()))
                                      .handoverOffset())
                      .toList();
              return replayedQueues.isEmpty() ? changeQueues() : resetSuspended(replayedQueues);
            });
  }

  private CompletableFuture<Void> resetSuspended(List<QueueMetadata> replayedQueues) {
    return AssignmentSuspension.runSuspended(
        requests,
        subscription.consumerGroup(),
        topic,
        replayedQueues,
        () ->
            requests
                .loadView()
                .thenAccept(this::removeMissingQueues)
                .thenCompose(removed -> changeQueues()));
  }

  /**
   * Adopts and returns the current layout, from which the controller may have removed empty sealed
   * queues.
   */
  TopicMetadata removeMissingQueues(MetadataLookup view) {
    TopicMetadata current = view.getMetadata().getTopic(topic.name());
    if (!current.queueRanges().equals(topic.queueRanges()) || isRestored(current)) {
      throw new PomeloException(
          ErrorCode.METADATA_STALE,
          "the queues of topic '"
              + topic.name()
              + "' have changed since the reset was planned; plan it again");
    }
    offsetsByQueue.keySet().removeIf(queue -> isRemoved(queue, current));
    topic = current;
    return current;
  }

  /**
   * The command may die between any two requests, so a key's unacknowledged messages must always be
   * its newest ones. Progress therefore moves back from the newest generation, and then forward
   * from the oldest.
   */
  private CompletableFuture<Void> changeQueues() {
    return LeaderRequests.addAdvice(
        requests.retryAfterSeal(
            new SubscriptionReset(this)
                .rewindSuccessors()
                .thenCompose(rewound -> resetGenerations())
                .exceptionallyCompose(this::retryAfterRemoval),
            topic,
            this::applyToLayout),
        "only some queues may have been reset, so repeat the reset");
  }

  /** The controller may remove an empty sealed queue at any time, whose offset is then refused. */
  private CompletableFuture<Void> retryAfterRemoval(Throwable failure) {
    if (!LeaderRequests.hasErrorCode(failure, ErrorCode.INVALID_ARGUMENT)) {
      return CompletableFuture.failedFuture(failure);
    }
    return requests
        .loadView()
        .thenCompose(
            view -> {
              TopicMetadata current = view.findTopic(topic.topicId());
              return current != null
                      && !isRestored(current)
                      && offsetsByQueue.keySet().stream()
                          .anyMatch(queue -> isRemoved(queue, current))
                  ? applyToLayout(current)
                  : CompletableFuture.failedFuture(failure);
            });
  }

  /** After a restore, the same offsets can name other messages. */
  private boolean isRestored(TopicMetadata current) {
    return current.layoutVersion() < topic.layoutVersion()
        || RestoreGeneration.getGeneration(current.layoutVersion())
            != RestoreGeneration.getGeneration(topic.layoutVersion());
  }

  private static boolean isRemoved(QueueMetadata queue, TopicMetadata current) {
    return current.findQueue(queue.groupId(), queue.queueId()) == null;
  }

  /** Call this on a copy, because it lowers the planned offsets and adds predicted keys. */
  private CompletableFuture<Void> rewindSuccessors() {
    Map<Integer, Long> committedOffsetsByIndex = new HashMap<>();
    plan.queues()
        .forEach(reset -> committedOffsetsByIndex.put(reset.queue(), reset.committedOffset()));
    Set<Integer> replayedIndexes = new HashSet<>();
    UnaryOperator<List<QueueMetadata>> successorFilter =
        queues ->
            queues.stream()
                .filter(
                    queue ->
                        topic.listPredecessors(queue).stream()
                            .map(QueueMetadata::index)
                            .anyMatch(replayedIndexes::contains))
                .toList();
    NavigableMap<Long, List<QueueMetadata>> generations = groupByGeneration();
    CompletableFuture<Void> result = CompletableFuture.allOf();
    for (List<QueueMetadata> generation : generations.values()) {
      result =
          result.thenCompose(
              previous -> {
                for (QueueMetadata queue : successorFilter.apply(generation)) {
                  offsetsByQueue.merge(
                      queue,
                      Objects.requireNonNull(committedOffsetsByIndex.get(queue.index())),
                      Math::min);
                }
                return predictPendingKeys(selectSealedQueues(generation), replayedIndexes);
              });
    }
    for (List<QueueMetadata> generation : generations.descendingMap().values()) {
      result = result.thenCompose(previous -> resetQueues(successorFilter.apply(generation)));
    }
    return result;
  }

  /** Records what {@link #resetQueues} would leave to deliver, and in which of the queues. */
  private CompletableFuture<Void> predictPendingKeys(
      List<QueueMetadata> sealedQueues, Set<Integer> replayedIndexes) {
    Map<QueueMetadata, Long> watermarks = new ConcurrentHashMap<>();
    return LeaderRequests.runForEach(
            sealedQueues,
            queue ->
                predictFullReplayOffset(queue).thenAccept(offset -> watermarks.put(queue, offset)))
        .thenCompose(predicted -> requests.describeHandovers(topic, "", sealedQueues, watermarks))
        .thenAccept(
            states ->
                states.forEach(
                    (index, state) -> {
                      recordState(index, state);
                      if (state.hasBacklog() || !state.unacknowledgedKeys().isEmpty()) {
                        replayedIndexes.add(index);
                      }
                    }));
  }

  /** Below the result, the queue replays only keys of its predecessors. */
  private CompletableFuture<Long> predictFullReplayOffset(QueueMetadata queue) {
    List<Integer> keys = findReplayedKeys(queue);
    if (keys == null || keys.isEmpty()) {
      return CompletableFuture.completedFuture(keys == null ? 0 : getOffset(queue));
    }
    return requests.sendRequest(
        queue.groupId(),
        new Call<>(
            FrameType.RESET_QUEUE,
            createQueueReset(queue, keys, /* isDryRun= */ true),
            Wire::readVarLong));
  }

  /** Predecessors go first, so that the owner of a successor finds them unfinished again. */
  private CompletableFuture<Void> resetGenerations() {
    CompletableFuture<Void> result = CompletableFuture.allOf();
    for (List<QueueMetadata> generation : groupByGeneration().values()) {
      result =
          result
              .thenCompose(previous -> resetQueues(generation))
              .thenCompose(reset -> readPendingKeys(generation));
    }
    return result;
  }

  private NavigableMap<Long, List<QueueMetadata>> groupByGeneration() {
    return offsetsByQueue.keySet().stream()
        .collect(
            Collectors.groupingBy(QueueMetadata::openedVersion, TreeMap::new, Collectors.toList()));
  }

  /** Applies the plan again. All messages of its queues' new successors are newer than the plan. */
  private CompletableFuture<Void> applyToLayout(TopicMetadata current) {
    Map<Integer, QueueReset> resetsByIndex = new HashMap<>();
    plan.queues().forEach(reset -> resetsByIndex.put(reset.queue(), reset));
    List<QueueReset> resets = new ArrayList<>();
    for (QueueMetadata queue : current.listQueues()) {
      QueueReset planned = resetsByIndex.get(queue.index());
      if (planned != null) {
        resets.add(planned);
      } else if (queue.openedVersion() > topic.layoutVersion()
          && current.listPredecessors(queue).stream()
              .map(QueueMetadata::index)
              .anyMatch(resetsByIndex::containsKey)) {
        resets.add(new QueueReset(queue.index(), /* committedOffset= */ 0, /* newOffset= */ 0));
      }
    }
    SubscriptionReset repetition =
        new SubscriptionReset(requests, new ResetPlan(plan.consumerGroup(), current, resets));
    repetition.pendingKeysByIndex.putAll(pendingKeysByIndex);
    return repetition.applyPlan();
  }

  private CompletableFuture<Void> resetQueues(List<QueueMetadata> queues) {
    List<Map.Entry<QueueMetadata, Long>> offsets = new ArrayList<>();
    List<QueueMetadata> queuesWithKeys = new ArrayList<>();
    for (QueueMetadata queue : queues) {
      List<Integer> keys = findReplayedKeys(queue);
      if (keys == null) {
        offsets.add(Map.entry(queue, 0L));
      } else if (keys.isEmpty()) {
        offsets.add(Map.entry(queue, getOffset(queue)));
      } else {
        queuesWithKeys.add(queue);
      }
    }
    return setOffsets(offsets)
        .thenCompose(reset -> LeaderRequests.runForEach(queuesWithKeys, this::resetAndReplayKeys));
  }

  /** Returns the keys to replay below the queue's offset, or null if it must replay all. */
  private @Nullable List<Integer> findReplayedKeys(QueueMetadata queue) {
    List<QueueMetadata> predecessors =
        getOffset(queue) == 0 ? List.of() : topic.listPredecessors(queue);
    List<Integer> keys =
        predecessors.stream().flatMap(predecessor -> getPendingKeys(predecessor).stream()).toList();
    return keys.size() > ResetQueueRequest.MAX_KEYS
            || predecessors.stream().map(QueueMetadata::index).anyMatch(backlogIndexes::contains)
        ? null
        : keys;
  }

  private CompletableFuture<?> resetAndReplayKeys(QueueMetadata queue) {
    ResetQueueRequest request =
        createQueueReset(
            queue, Objects.requireNonNull(findReplayedKeys(queue)), /* isDryRun= */ false);
    return requests.sendFenced(queue.groupId(), subscription, FrameType.RESET_QUEUE, request);
  }

  private ResetQueueRequest createQueueReset(
      QueueMetadata queue, List<Integer> replayedKeys, boolean isDryRun) {
    return new ResetQueueRequest(
        subscription,
        new QueueOffset(queue.queueId(), getOffset(queue)),
        replayedKeys,
        topic.layoutVersion(),
        isDryRun);
  }

  private CompletableFuture<Void> setOffsets(List<Map.Entry<QueueMetadata, Long>> offsets) {
    return requests.changeProgress(
        subscription,
        /* createsSubscription= */ true,
        ChangeProgressRequest.Action.RESET,
        offsets,
        topic.layoutVersion());
  }

  private CompletableFuture<Void> readPendingKeys(List<QueueMetadata> queues) {
    return requests
        .describeHandovers(topic, subscription.consumerGroup(), selectSealedQueues(queues))
        .thenAccept(states -> states.forEach(this::recordState));
  }

  private void recordState(int queueIndex, HandoverState state) {
    addPendingKeys(queueIndex, state);
    if (state.hasBacklog()) {
      backlogIndexes.add(queueIndex);
    }
  }

  private void addPendingKeys(int queueIndex, HandoverState state) {
    pendingKeysByIndex
        .computeIfAbsent(queueIndex, index -> new HashSet<>())
        .addAll(state.listPendingKeys());
  }

  private Set<Integer> getPendingKeys(QueueMetadata queue) {
    return pendingKeysByIndex.getOrDefault(queue.index(), Set.of());
  }

  private long getOffset(QueueMetadata queue) {
    return Objects.requireNonNull(offsetsByQueue.get(queue));
  }

  private static List<QueueMetadata> selectSealedQueues(Collection<QueueMetadata> queues) {
    return queues.stream().filter(QueueMetadata::isSealed).toList();
  }
}
