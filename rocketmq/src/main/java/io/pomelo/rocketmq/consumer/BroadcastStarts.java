package io.pomelo.rocketmq.consumer;

import io.pomelo.rocketmq.cluster.Gateway;
import io.pomelo.rocketmq.cluster.LocalQueue;
import io.pomelo.rocketmq.cluster.LocalTopic;
import io.pomelo.rocketmq.cluster.MessageReader;
import io.pomelo.rocketmq.remoting.RemotingRequest;
import io.pomelo.rocketmq.session.ClientSession;
import io.pomelo.rocketmq.session.ConsumerData;
import io.pomelo.rocketmq.session.SubscriptionData;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Starts a broadcast consumer at the beginning of a queue that has replaced others. The consumer
 * keeps its offsets itself, and starts any queue without one at the queue's end, which would skip
 * the messages since the split or move.
 *
 * <p>The query for the end names no group, and tools send it too, so it is answered truthfully. The
 * correction is made to the first pull at that offset, unless the consumer is new to the whole
 * topic.
 */
final class BroadcastStarts {
  /**
   * A new consumer asks for the ends of all queues in one burst, without a pause of this length.
   */
  private static final long MAX_BURST_GAP_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Covers the age of a client's route, and a client's clock that is ahead. */
  private static final long SUBSCRIPTION_TIME_MARGIN_MS = 60_000;

  /** The queue numbers of a burst of queries, in one topic and layout. */
  private static final class Burst {
    final BitSet numbers = new BitSet();
    long openedVersion;
    long lastQueryNanos;
  }

  /** {@code subscribedAtMs} is 0 if no heartbeat had declared a broadcast consumer. */
  private record EndQuery(long offset, Burst burst, long subscribedAtMs) {}

  private static final class ClientHistory {
    final Map<String, Burst> burstsByTopic = new HashMap<>();
    final Map<Integer, EndQuery> queriesByQueueId = new HashMap<>();
    final Set<GroupQueue> startedQueues = new HashSet<>();
  }

  private final Gateway gateway;
  private final MessageReader reader;
  private final Map<ClientSession, ClientHistory> histories = new HashMap<>();

  BroadcastStarts(Gateway gateway, MessageReader reader) {
    this.gateway = gateway;
    this.reader = reader;
  }

  /**
   * Notes that {@code request}, which names a present or removed queue, got the end {@code offset}.
   */
  void recordEndQuery(ClientSession session, RemotingRequest request, long offset) {
    LocalTopic topic = gateway.getTopic(request.getTopic());
    if (!topic.hasSuccessors() || !session.getConnection().isOpen()) {
      return;
    }
    ClientHistory history = getHistory(session);
    long nowNanos = gateway.getMonotonicNanos();
    long openedVersion = topic.getQueues().getLast().metadata().openedVersion();
    Burst burst = history.burstsByTopic.get(request.getTopic());
    if (burst == null
        || burst.openedVersion != openedVersion
        || nowNanos - burst.lastQueryNanos > MAX_BURST_GAP_NANOS) {
      burst = new Burst();
      burst.openedVersion = openedVersion;
      history.burstsByTopic.put(request.getTopic(), burst);
    }
    burst.lastQueryNanos = nowNanos;
    LocalQueue queue = gateway.findQueue(request);
    burst.numbers.set(request.getInt("queueId", 0));
    if (queue != null && queue.isSuccessor()) {
      history.queriesByQueueId.put(
          queue.getQueueId(),
          new EndQuery(offset, burst, findSubscriptionTimeMs(session, request.getTopic())));
    }
  }

  /**
   * Returns null if {@code pull} needs no correction, or else a future that succeeds once it has
   * any.
   */
  @Nullable CompletableFuture<Void> correctFirstPull(RemotingRequest request, Pull pull) {
    ClientHistory history = histories.get(pull.getSession());
    LocalQueue queue = pull.getQueue();
    if (history == null || !isBroadcast(request, pull)) {
      return null;
    }
    EndQuery query = history.queriesByQueueId.get(queue.getQueueId());
    GroupQueue key = new GroupQueue(pull.getGroup(), queue);
    if (query == null || history.startedQueues.contains(key)) {
      return null;
    }
    // After an error, the client repeats the pull.
    var _ = pull.thenRun(() -> history.startedQueues.add(key));
    return query.offset() != pull.getOffset()
        ? null
        : checkKnowsTopic(
                query, queue, !PullFilters.hasExpression(request) || pull.isFromPushConsumer())
            .thenAccept(
                knowsTopic -> {
                  if (knowsTopic) {
                    pull.rewindToStart();
                  }
                });
  }

  /**
   * Returns whether the consumer read the topic before {@code queue} existed; true if that is
   * unknown.
   */
  private CompletableFuture<Boolean> checkKnowsTopic(
      EndQuery query, LocalQueue queue, boolean isPushConsumer) {
    int olderQueueCount = queue.countOlderNumbers();
    // Only a push consumer finishes its burst before its first pull.
    if (isPushConsumer && olderQueueCount > 0) {
      return CompletableFuture.completedFuture(
          query.burst().numbers.nextClearBit(0) < olderQueueCount);
    }
    return reader
        .findFirstSince(queue, 0)
        .thenApply(
            first ->
                first.isEmpty()
                    || first.get().storedAtMs() + SUBSCRIPTION_TIME_MARGIN_MS
                        >= query.subscribedAtMs())
        .exceptionally(_ -> true);
  }

  /** A 4.x push consumer pulls from a broker that is new to it before its first heartbeat there. */
  private static boolean isBroadcast(RemotingRequest request, Pull pull) {
    ConsumerData consumer = pull.getSession().findConsumer(pull.getGroup());
    return consumer == null ? !PullFilters.hasExpression(request) : !consumer.isClustering();
  }

  /**
   * A subscription's version is the client's time when it subscribed, or last changed its queues.
   */
  private static long findSubscriptionTimeMs(ClientSession session, String topic) {
    return session.getConsumers().stream()
        .filter(consumer -> !consumer.isClustering())
        .flatMap(consumer -> Stream.ofNullable(consumer.subscriptionTable().get(topic)))
        .mapToLong(SubscriptionData::subVersion)
        .min()
        .orElse(0);
  }

  private ClientHistory getHistory(ClientSession session) {
    return histories.computeIfAbsent(
        session,
        _ -> {
          session.getConnection().addCloseListener(() -> histories.remove(session));
          return new ClientHistory();
        });
  }
}
