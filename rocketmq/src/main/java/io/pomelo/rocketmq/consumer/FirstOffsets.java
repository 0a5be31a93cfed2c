package io.pomelo.rocketmq.consumer;

import io.pomelo.client.consumer.source.HandoverQuery;
import io.pomelo.client.inspection.LeaderRequests;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.LocalQueue;
import io.pomelo.connector.cluster.MessageReader;
import io.pomelo.connector.request.Failures;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.consumer.GetOffsetsResponse;
import io.pomelo.protocol.consumer.QueueDescription;
import io.pomelo.protocol.growth.HandoverState;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.rocketmq.consumer.OffsetCommitter.Origin;
import io.pomelo.rocketmq.session.ClientSession;
import io.pomelo.rocketmq.session.ConsumerData;
import io.pomelo.rocketmq.session.SessionRegistry;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Chooses where a consumer group starts in a queue for which it has no offset. A client that
 * reaches a queue late would choose its present end, and skip what was sent since the group
 * subscribed.
 */
final class FirstOffsets {
  /**
   * RocketMQ starts a new group at offset 0, whatever the consumer's setting, while the queue's
   * first message is still in memory. Here that holds for a complete queue of up to this many
   * messages.
   */
  private static final long MAX_NEW_QUEUE_LENGTH = 100_000;

  /** The time in which a starting consumer reaches all brokers that it can reach. */
  private static final long START_UP_MS = 2000;

  /** If {@code isUpperBound}, the client chooses its offset, but none above {@code offset}. */
  record Start(long offset, boolean isUpperBound) {
    static final Start ANY = new Start(Long.MAX_VALUE, true);
  }

  private final Gateway gateway;
  private final SessionRegistry sessions;
  private final MessageReader reader;

  FirstOffsets(Gateway gateway, SessionRegistry sessions, MessageReader reader) {
    this.gateway = gateway;
    this.sessions = sessions;
    this.reader = reader;
  }

  CompletableFuture<Start> findStart(Origin query, GetOffsetsResponse state) {
    return checkStartsAtBeginning(query.queue(), state.offsets(), new HashSet<>())
        .thenCompose(
            startsAtBeginning ->
                startsAtBeginning
                    ? CompletableFuture.completedFuture(true)
                    : checkAwaitsPredecessors(
                        gateway, reader, query.queue(), findSubscriptionTimeMs(query, state)))
        .thenCompose(
            startsAtBeginning ->
                startsAtBeginning
                    ? CompletableFuture.completedFuture(
                        new Start(state.offsets().startOffset(), false))
                    : findLaterStart(query, state));
  }

  /**
   * Returns whether a predecessor may deliver a message from {@code timeMs} on. A transaction's
   * messages enter a sealed queue at its commit, after their keys' later ones have entered {@code
   * queue}. The held keys are read before the search, so that no commit falls between the two.
   */
  static CompletableFuture<Boolean> checkAwaitsPredecessors(
      Gateway gateway, MessageReader reader, LocalQueue queue, long timeMs) {
    List<QueueMetadata> predecessors = queue.topic().listPredecessors(queue.metadata());
    return HandoverQuery.readStates(gateway.getCluster(), queue.topic(), queue.metadata(), "")
        .thenCompose(
            states ->
                LeaderRequests.mapEach(
                    IntStream.range(0, predecessors.size()).boxed().toList(),
                    index ->
                        checkDeliversSince(
                            reader,
                            new LocalQueue(queue.topic(), predecessors.get(index)),
                            states.get(index),
                            Math.min(timeMs, gateway.getWallTimeMs()))))
        .thenApply(results -> results.contains(true))
        .exceptionally(_ -> true);
  }

  private static CompletableFuture<Boolean> checkDeliversSince(
      MessageReader reader, LocalQueue predecessor, HandoverState state, long timeMs) {
    boolean hasHeldKey = !state.listPendingKeys().isEmpty();
    return hasHeldKey || state.handoverOffset() == 0
        ? CompletableFuture.completedFuture(hasHeldKey)
        : reader
            .searchReplayOffset(predecessor, timeMs)
            .thenApply(offset -> offset < state.handoverOffset());
  }

  /** A key that is read in a predecessor must have no gap in {@code queue}. */
  private CompletableFuture<Boolean> checkStartsAtBeginning(
      LocalQueue queue, QueueDescription offsets, Set<QueueMetadata> visitedQueues) {
    if (offsets.startOffset() == 0 && offsets.endOffset() <= MAX_NEW_QUEUE_LENGTH) {
      return CompletableFuture.completedFuture(true);
    }
    return LeaderRequests.mapEach(
            queue.topic().listPredecessors(queue.metadata()).stream()
                .filter(visitedQueues::add)
                .toList(),
            predecessor ->
                checkIsReplayed(new LocalQueue(queue.topic(), predecessor), visitedQueues))
        .thenApply(results -> results.contains(true));
  }

  /** A predecessor that cannot be read counts as replayed, unless it was removed. */
  private CompletableFuture<Boolean> checkIsReplayed(
      LocalQueue predecessor, Set<QueueMetadata> visitedQueues) {
    return gateway
        .readOffsets(predecessor)
        .thenCompose(
            offsets ->
                offsets.endOffset() == offsets.startOffset()
                    ? CompletableFuture.completedFuture(false)
                    : checkStartsAtBeginning(predecessor, offsets, visitedQueues))
        .exceptionally(
            failure ->
                !(Failures.unwrapFailure(failure) instanceof PomeloException e
                    && e.getErrorCode() == ErrorCode.TOPIC_NOT_FOUND));
  }

  private CompletableFuture<Start> findLaterStart(Origin query, GetOffsetsResponse state) {
    ConsumerData consumer = query.session().findConsumer(query.group());
    if (consumer == null) {
      // The consumer's setting is unknown before the connection's first heartbeat.
      boolean isLate =
          state.subscribedAtMs() != 0
              && gateway.getWallTimeMs() - state.subscribedAtMs() > START_UP_MS;
      return CompletableFuture.completedFuture(
          isLate ? new Start(state.offsets().startOffset(), false) : Start.ANY);
    }
    long subscribedAtMs = findSubscriptionTimeMs(query, state);
    if (subscribedAtMs == Long.MAX_VALUE || !startsAtEnd(consumer)) {
      return CompletableFuture.completedFuture(Start.ANY);
    }
    return reader
        .searchReplayOffset(query.queue(), subscribedAtMs)
        .thenApply(offset -> new Start(offset, !consumer.isPushConsumer()));
  }

  /**
   * Returns {@link Long#MAX_VALUE} if the group has no subscription, and no member declares one.
   */
  private long findSubscriptionTimeMs(Origin query, GetOffsetsResponse state) {
    // The heartbeat in a consumer's start() precedes the lock or commit that stores a subscription.
    long subscribedAtMs = state.subscribedAtMs() == 0 ? Long.MAX_VALUE : state.subscribedAtMs();
    for (ClientSession member : sessions.listConsumers(query.group())) {
      subscribedAtMs =
          Math.min(
              subscribedAtMs,
              member.getSubscriptionTimeMs(query.group(), query.queue().topic().name()));
    }
    return subscribedAtMs;
  }

  /** Only a push consumer reports its own setting. For any other, this is always true. */
  static boolean startsAtEnd(ConsumerData consumer) {
    return consumer.consumeFromWhere().equals("CONSUME_FROM_LAST_OFFSET");
  }
}
