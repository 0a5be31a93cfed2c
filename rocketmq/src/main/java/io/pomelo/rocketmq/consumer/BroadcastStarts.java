package io.pomelo.rocketmq.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.client.cluster.Call;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.rocketmq.cluster.Gateway;
import io.pomelo.rocketmq.cluster.LocalQueue;
import io.pomelo.rocketmq.cluster.LocalTopic;
import io.pomelo.rocketmq.cluster.MessageQueue;
import io.pomelo.rocketmq.cluster.MessageReader;
import io.pomelo.rocketmq.remoting.RemotingRequest;
import io.pomelo.rocketmq.session.ClientSession;
import io.pomelo.rocketmq.session.ConsumerData;
import io.pomelo.rocketmq.session.SubscriptionData;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
 * correction is made to the first pull at that offset, unless the consumer has proved to be new to
 * the whole topic by starting its older queues at their ends too. If those are in another broker
 * group, that group passes the proof on.
 *
 * <p>A push consumer keeps the offset of its query across connections. If its first pull on a
 * connection follows no query, the consumer is asked whether the offset is its own.
 */
final class BroadcastStarts {
  /**
   * A new push consumer asks for the ends of all queues in one burst, without a pause of this
   * length.
   */
  private static final long MAX_BURST_GAP_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The time in which a starting consumer pulls from the older queues of this broker group. */
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(1);

  /** The same for another group, including the transfer of its proof. */
  private static final Duration REMOTE_OBSERVATION_TIME = Duration.ofSeconds(3);

  /** Covers the age of a client's route, and a client's clock that is ahead. */
  private static final long SUBSCRIPTION_TIME_MARGIN_MS = 60_000;

  /** The time for which a query awaits its pull although a newer one has followed. */
  private static final long MAX_QUERY_AGE_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** The consumers of one connection whose queries can precede their heartbeat. */
  private static final int MAX_UNDECLARED_CONSUMERS = 64;

  /** The queue numbers of a burst of queries, in one topic and layout. */
  private static final class Burst {
    final BitSet numbers = new BitSet();
    long layoutVersion;
    long lastQueryNanos;
  }

  /** {@code subscribedAtMs} is 0 if no heartbeat had declared a broadcast consumer. */
  private record EndQuery(long offset, Burst burst, long subscribedAtMs, long answeredNanos) {}

  /** The first pull of each queue number by one consumer, in one topic and layout. */
  private static final class FirstPulls {
    final BitSet numbers = new BitSet();
    long layoutVersion;

    /** Whether any of them did not follow a query for the end. */
    boolean hasOwnOffset;

    boolean isProofScheduled;

    boolean provesNewConsumer(int olderNumberCount) {
      return !hasOwnOffset && numbers.previousSetBit(olderNumberCount - 1) >= 0;
    }
  }

  /** One connection's requests for one topic. */
  private static final class History {
    /** The newest first. Each of the connection's consumers sends its own. */
    final Map<Integer, List<EndQuery>> queriesByNumber = new HashMap<>();

    final Map<String, FirstPulls> pullsByGroup = new HashMap<>();
    final Set<GroupQueue> startedQueues = new HashSet<>();
    final Map<String, CompletableFuture<Set<MessageQueue>>> offsetTablesByGroup = new HashMap<>();
    Burst burst = new Burst();

    /** Returns the queue's newest query that got {@code offset}, or else its newest. */
    @Nullable EndQuery findQuery(int number, long offset) {
      List<EndQuery> queries = queriesByNumber.get(number);
      return queries == null
          ? null
          : queries.stream()
              .filter(query -> query.offset() == offset)
              .findFirst()
              .orElse(queries.getFirst());
    }
  }

  private final Gateway gateway;
  private final MessageReader reader;
  private final Map<ClientSession, Map<Integer, History>> historiesBySession = new HashMap<>();

  BroadcastStarts(Gateway gateway, MessageReader reader) {
    this.gateway = gateway;
    this.reader = reader;
  }

  /**
   * Notes that {@code request}, which names a present or removed queue, got the end {@code offset}.
   */
  void recordEndQuery(ClientSession session, RemotingRequest request, long offset) {
    LocalTopic topic = gateway.getTopic(request.getTopic());
    History history = findHistory(session, topic);
    if (history == null) {
      return;
    }
    long nowNanos = gateway.getMonotonicNanos();
    long layoutVersion = topic.getAges().newestVersion();
    if (history.burst.layoutVersion != layoutVersion
        || nowNanos - history.burst.lastQueryNanos > MAX_BURST_GAP_NANOS) {
      history.burst = new Burst();
      history.burst.layoutVersion = layoutVersion;
    }
    int number = request.getInt("queueId", 0);
    history.burst.lastQueryNanos = nowNanos;
    history.burst.numbers.set(number);
    List<EndQuery> queries =
        history.queriesByNumber.computeIfAbsent(number, _ -> new ArrayList<>(1));
    queries.removeIf(
        query ->
            query.offset() == offset || nowNanos - query.answeredNanos() > MAX_QUERY_AGE_NANOS);
    queries.addFirst(
        new EndQuery(
            offset, history.burst, findSubscriptionTimeMs(session, request.getTopic()), nowNanos));
    if (queries.size() > session.getConsumers().size() + MAX_UNDECLARED_CONSUMERS) {
      queries.removeLast();
    }
  }

  /** Notes a search by time, which starts a push consumer, but is a seek for any other. */
  void recordSearch(ClientSession session, RemotingRequest request, long offset) {
    if (session.getConsumers().stream().allMatch(ConsumerData::isPushConsumer)) {
      recordEndQuery(session, request, offset);
    }
  }

  /**
   * Returns whether another node may serve the queue's next pull. It would rewind a consumer that
   * has not yet finished its first messages.
   */
  static boolean allowsRedirect(Pull pull) {
    ConsumerData consumer = pull.getSession().findConsumer(pull.getGroup());
    return (consumer != null && consumer.isClustering()) || !pull.getQueue().isSuccessor();
  }

  /** Notes a pull of a present or removed queue. */
  void recordPull(ClientSession session, RemotingRequest request) {
    if (!isBroadcast(session, request)) {
      return;
    }
    LocalTopic topic = gateway.getTopic(request.getTopic());
    History history = findHistory(session, topic);
    if (history == null) {
      return;
    }
    FirstPulls pulls = history.pullsByGroup.get(request.getGroup());
    if (pulls == null || pulls.layoutVersion != topic.getAges().newestVersion()) {
      pulls = new FirstPulls();
      pulls.layoutVersion = topic.getAges().newestVersion();
      history.pullsByGroup.put(request.getGroup(), pulls);
    }
    int number = request.getInt("queueId", 0);
    if (!pulls.numbers.get(number)) {
      pulls.numbers.set(number);
      EndQuery query = history.findQuery(number, request.getLong("queueOffset"));
      pulls.hasOwnOffset |=
          query == null
              || query.burst().layoutVersion != pulls.layoutVersion
              || query.offset() != request.getLong("queueOffset");
      LocalQueue queue = topic.findQueue(number);
      if (!pulls.isProofScheduled && (queue == null || queue.countOlderNumbers() == 0)) {
        pulls.isProofScheduled = true;
        scheduleProof(session, request.getGroup(), topic, pulls);
      }
    }
  }

  /**
   * Returns null if {@code pull}, which has been {@linkplain #recordPull recorded}, needs no
   * correction, or else a future that succeeds once it has any.
   */
  @Nullable CompletableFuture<Void> correctFirstPull(RemotingRequest request, Pull pull) {
    if (!isBroadcast(pull.getSession(), request)) {
      return null;
    }
    LocalQueue queue = pull.getQueue();
    LocalTopic topic = gateway.getTopic(request.getTopic());
    History history = findHistory(pull.getSession(), topic);
    GroupQueue key = new GroupQueue(pull.getGroup(), queue);
    if (history == null || history.startedQueues.contains(key)) {
      return null;
    }
    // After an error, the client repeats the pull.
    var _ = pull.thenRun(() -> history.startedQueues.add(key));
    EndQuery query = history.findQuery(queue.getNumber(), pull.getOffset());
    boolean isPush = pull.isFromPushConsumer() || !PullFilters.hasExpression(request);
    if (pull.getOffset() == 0 || (query == null ? !isPush : query.offset() != pull.getOffset())) {
      return null;
    }
    if (!queue.isSuccessor()) {
      return query == null ? null : rewindToSubscriptionTime(pull);
    }
    CompletableFuture<Boolean> keepsOffset =
        query == null
            ? checkOwnOffset(history, pull)
            : checkNewInThisGroup(history, query, pull, isPush)
                .thenCompose(
                    isNew ->
                        isNew && topic.startsWithSuccessors()
                            ? checkNewInOtherGroups(query, pull, topic)
                            : CompletableFuture.completedFuture(isNew));
    return keepsOffset
        .exceptionally(_ -> false)
        .thenAccept(
            isKept -> {
              if (!isKept) {
                pull.rewindTo(0);
              }
            });
  }

  /** A push consumer finds a queue only at a rebalance, which can be 20 s after its creation. */
  private CompletableFuture<Void> rewindToSubscriptionTime(Pull pull) {
    ConsumerData consumer = pull.getSession().findConsumer(pull.getGroup());
    long subscribedAtMs =
        pull.getSession().getSubscriptionTimeMs(pull.getGroup(), pull.getQueue().topic().name());
    if (consumer == null
        || !consumer.isPushConsumer()
        || !FirstOffsets.startsAtEnd(consumer)
        || subscribedAtMs == Long.MAX_VALUE) {
      return CompletableFuture.allOf();
    }
    // After a failure, only the oldest message is certain to skip nothing.
    return reader
        .searchReplayOffset(pull.getQueue(), subscribedAtMs)
        .exceptionally(_ -> 0L)
        .thenAccept(pull::rewindTo);
  }

  /** Returns false if the consumer has offsets in the topic, but none in the pull's queue. */
  private static CompletableFuture<Boolean> checkOwnOffset(History history, Pull pull) {
    MessageQueue queue = pull.getQueue().toMessageQueue();
    return history
        .offsetTablesByGroup
        .compute(
            pull.getGroup(),
            (group, table) ->
                table == null || table.isDone()
                    ? ClientOffsetTable.fetchQueues(pull.getSession(), group, queue.topic())
                    : table)
        .thenApply(queues -> queues.isEmpty() || queues.contains(queue));
  }

  /** Returns whether the consumer has no offsets in the older queues of this broker group. */
  private CompletableFuture<Boolean> checkNewInThisGroup(
      History history, EndQuery query, Pull pull, boolean isPush) {
    int olderNumberCount = pull.getQueue().countOlderNumbers();
    // Only a push consumer finishes its burst before its first pull.
    if (olderNumberCount == 0 || isPush) {
      return CompletableFuture.completedFuture(
          query.burst().numbers.nextClearBit(0) >= olderNumberCount);
    }
    FirstPulls pulls = Objects.requireNonNull(history.pullsByGroup.get(pull.getGroup()));
    return startDelay(OBSERVATION_TIME).thenApply(_ -> pulls.provesNewConsumer(olderNumberCount));
  }

  /**
   * Returns whether the consumer has no offsets in the broker groups that had the topic earlier.
   */
  private CompletableFuture<Boolean> checkNewInOtherGroups(
      EndQuery query, Pull pull, LocalTopic topic) {
    return reader
        .findFirstSince(pull.getQueue(), 0)
        .thenCompose(
            first -> {
              long minSubscribedAtMs =
                  first
                      .map(message -> message.storedAtMs() + SUBSCRIPTION_TIME_MARGIN_MS)
                      .orElse(Long.MAX_VALUE);
              // A starting consumer's query can overtake its heartbeat, which the delay lets
              // arrive.
              boolean awaitsHeartbeat =
                  first.isPresent()
                      && query.subscribedAtMs() == 0
                      && topic.getAges().hasOlderGroup();
              if (!awaitsHeartbeat && query.subscribedAtMs() <= minSubscribedAtMs) {
                return CompletableFuture.completedFuture(false);
              }
              if (!topic.getAges().hasOlderGroup()) {
                // A topic that has moved as a whole allows no proof, so every consumer gets the
                // messages since the move until they begin to expire.
                return CompletableFuture.completedFuture(
                    !topic.getAges().hasMovedWhole() || first.get().offset() > 0);
              }
              return startDelay(REMOTE_OBSERVATION_TIME)
                  .thenCompose(
                      _ ->
                          gateway.callLeader(
                              new Call<>(
                                  FrameType.CHECK_NEW_CONSUMER,
                                  encodeMark(pull.getSession(), pull.getGroup(), topic),
                                  ByteBuf::readBoolean)))
                  .thenApply(
                      isNew ->
                          isNew
                              && findSubscriptionTimeMs(
                                      pull.getSession(), pull.getQueue().topic().name())
                                  > minSubscribedAtMs);
            });
  }

  /** Tells the younger broker groups if the consumer's first pulls show that it is new. */
  private void scheduleProof(
      ClientSession session, String group, LocalTopic topic, FirstPulls pulls) {
    List<Integer> groupIds = topic.getAges().youngerGroupIds();
    if (groupIds.isEmpty()) {
      return;
    }
    gateway
        .getRuntime()
        .schedule(
            OBSERVATION_TIME,
            () -> {
              if (!pulls.hasOwnOffset && !session.getClientId().isEmpty()) {
                Call<Encodable> mark =
                    Call.withEmptyResponse(
                        FrameType.MARK_NEW_CONSUMER, encodeMark(session, group, topic));
                groupIds.forEach(
                    groupId -> {
                      var _ = gateway.callLeader(groupId, mark);
                    });
              }
            });
  }

  /**
   * The client id and the group name a consumer's offset file. A mark holds for one layout only.
   */
  private static Encodable encodeMark(ClientSession session, String group, LocalTopic topic) {
    String text =
        "%d %d %s %s"
            .formatted(
                topic.getTopicId(), topic.getAges().newestVersion(), group, session.getClientId());
    return body -> body.writeLong(KeyHash.hashKey(text.getBytes(StandardCharsets.UTF_8)));
  }

  private CompletableFuture<Boolean> startDelay(Duration delay) {
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    gateway.getRuntime().schedule(delay, () -> end.complete(true));
    return end;
  }

  /** A 4.x push consumer pulls from a broker that is new to it before its first heartbeat there. */
  private static boolean isBroadcast(ClientSession session, RemotingRequest request) {
    ConsumerData consumer = session.findConsumer(request.getGroup());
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

  /** Returns null if the connection is closed. */
  private @Nullable History findHistory(ClientSession session, LocalTopic topic) {
    if (!session.getConnection().isOpen()) {
      return null;
    }
    return historiesBySession
        .computeIfAbsent(
            session,
            _ -> {
              session.getConnection().addCloseListener(() -> historiesBySession.remove(session));
              return new HashMap<>();
            })
        .computeIfAbsent(topic.getTopicId(), _ -> new History());
  }
}
