package io.pomelo.rocketmq.consumer;

import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.LocalQueue;
import io.pomelo.connector.cluster.LocalTopic;
import io.pomelo.connector.cluster.MessageQueue;
import io.pomelo.connector.cluster.MessageReader;
import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.consumer.GetOffsetsResponse;
import io.pomelo.protocol.consumer.QueueAncestry;
import io.pomelo.rocketmq.remoting.RemotingRequest;
import io.pomelo.rocketmq.session.ClientSession;
import io.pomelo.rocketmq.session.ConsumerData;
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
import org.jspecify.annotations.Nullable;

/**
 * Corrects where a broadcast consumer starts a queue. The consumer keeps its offsets itself, and
 * starts any queue without one at the queue's end, which would skip the messages since a split.
 *
 * <p>The query for the end names no group, and tools send it too, so it is answered truthfully. The
 * correction is made to the first pull at that offset, unless the consumer has proved to be new to
 * the whole topic: it starts its older queues at their ends too, and reports no offset in them.
 *
 * <p>A push consumer keeps the offset of its query across connections. If its first pull on a
 * connection follows no query, the consumer is asked whether the offset is its own, and whether it
 * predates the queue or a restore.
 */
final class BroadcastStarts {
  /** The time in which a starting consumer pulls from the older queues. */
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(1);

  /** Covers the age of a client's route, and a client's clock that is ahead. */
  private static final long SUBSCRIPTION_TIME_MARGIN_MS = 60_000;

  /** The time for which a query awaits its pull although a newer one has followed. */
  private static final long MAX_QUERY_AGE_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** The consumers of one connection whose queries can precede their heartbeat. */
  private static final int MAX_UNDECLARED_CONSUMERS = 64;

  /** A search by time includes the timers and commits of the second before, and clocks differ. */
  private static final long SEARCH_MARGIN_MS = 1500;

  /** The queries for one queue that got one offset, at one count of queues. */
  private static final class EndQuery {
    final long offset;
    final int numberCount;
    long answeredNanos;

    /** The queries less the first pulls. If it is negative, a consumer has pulled without one. */
    int unclaimedCount;

    EndQuery(long offset, int numberCount) {
      this.offset = offset;
      this.numberCount = numberCount;
    }
  }

  private record TopicKey(int topicId, int homeGroupId) {}

  /** The first pull of each queue number by one consumer, in one topic and count of queues. */
  private static final class FirstPulls {
    final BitSet numbers = new BitSet();
    int numberCount;

    /** Whether any of them followed no query for the end, or the consumer reports an offset. */
    boolean hasOwnOffset;

    /** The queries that the others may have followed. Any client of the connection can send one. */
    final List<EndQuery> claimedQueries = new ArrayList<>();

    /** Completes once {@link #hasOwnOffset} includes the consumer's report. */
    @Nullable CompletableFuture<Void> reportCheck;

    boolean provesNewConsumer() {
      return !hasOwnOffset
          && numbers.get(0)
          && claimedQueries.stream().allMatch(query -> query.unclaimedCount >= 0);
    }
  }

  /** One connection's requests for one topic on one broker. */
  private static final class History {
    /** The newest first. Each of the connection's consumers sends its own. */
    final Map<Integer, List<EndQuery>> queriesByNumber = new HashMap<>();

    final Map<String, FirstPulls> pullsByGroup = new HashMap<>();

    /** The count of queue numbers at each consumer's first pull. */
    final Map<String, Integer> initialCountsByGroup = new HashMap<>();

    final Map<String, BroadcastSplits> splitsByGroup = new HashMap<>();
    final Set<GroupQueue> startedQueues = new HashSet<>();
    final Map<String, CompletableFuture<Set<MessageQueue>>> offsetTablesByGroup = new HashMap<>();
    final Map<String, CompletableFuture<ConsumerReport>> reportsByGroup = new HashMap<>();

    /** Returns the queue's newest query that got {@code offset}, or else its newest. */
    @Nullable EndQuery findQuery(int number, long offset) {
      List<EndQuery> queries = queriesByNumber.get(number);
      return queries == null
          ? null
          : queries.stream()
              .filter(query -> query.offset == offset)
              .findFirst()
              .orElse(queries.getFirst());
    }
  }

  private final Gateway gateway;
  private final MessageReader reader;
  private final Map<ClientSession, Map<TopicKey, History>> historiesBySession = new HashMap<>();

  BroadcastStarts(Gateway gateway, MessageReader reader) {
    this.gateway = gateway;
    this.reader = reader;
  }

  /**
   * Notes that {@code request}, which names a present or removed queue, got the end {@code offset}.
   */
  void recordEndQuery(ClientSession session, RemotingRequest request, long offset) {
    LocalTopic topic = gateway.getQueues().getTopic(request.getTopic(), request.getBrokerName());
    History history = findHistory(session, topic);
    if (history == null) {
      return;
    }
    long nowNanos = gateway.getMonotonicNanos();
    List<EndQuery> queries =
        history.queriesByNumber.computeIfAbsent(
            request.getInt("queueId", 0), _ -> new ArrayList<>(1));
    queries.removeIf(query -> nowNanos - query.answeredNanos > MAX_QUERY_AGE_NANOS);
    EndQuery latest =
        queries.stream()
            .filter(query -> query.offset == offset && query.numberCount == topic.getNumberCount())
            .findFirst()
            .orElseGet(() -> new EndQuery(offset, topic.getNumberCount()));
    latest.answeredNanos = nowNanos;
    latest.unclaimedCount++;
    queries.removeIf(query -> query.offset == offset);
    queries.addFirst(latest);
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
   * has not yet finished its first messages, and would see only some queues of a split.
   */
  boolean allowsRedirect(Pull pull) {
    ConsumerData consumer = pull.getSession().findConsumer(pull.getGroup());
    if (consumer != null && consumer.isClustering()) {
      return true;
    }
    LocalTopic topic = gateway.getQueues().getTopicOf(pull.getQueue());
    return !topic.mayHaveSplits() && !topic.mayBeReplacement(pull.getQueue());
  }

  /** Notes a pull of a present or removed queue. */
  void recordPull(ClientSession session, RemotingRequest request, long offset) {
    if (!isBroadcast(session, request)) {
      return;
    }
    LocalTopic topic = gateway.getQueues().getTopic(request.getTopic(), request.getBrokerName());
    History history = findHistory(session, topic);
    if (history == null) {
      return;
    }
    FirstPulls pulls = history.pullsByGroup.get(request.getGroup());
    if (pulls == null || pulls.numberCount != topic.getNumberCount()) {
      pulls = new FirstPulls();
      pulls.numberCount = topic.getNumberCount();
      history.pullsByGroup.put(request.getGroup(), pulls);
      history.initialCountsByGroup.putIfAbsent(request.getGroup(), pulls.numberCount);
    }
    int number = request.getInt("queueId", 0);
    if (!pulls.numbers.get(number)) {
      pulls.numbers.set(number);
      EndQuery query = history.findQuery(number, offset);
      if (query != null && query.numberCount == pulls.numberCount && query.offset == offset) {
        query.unclaimedCount--;
        pulls.claimedQueries.add(query);
      } else {
        pulls.hasOwnOffset = true;
      }
    }
  }

  /**
   * Returns null if {@code pull}, which has been {@linkplain #recordPull recorded}, needs no
   * correction, or else a future that succeeds once it has any.
   */
  @Nullable CompletableFuture<Void> correctPull(
      RemotingRequest request, Pull pull, OffsetTracker tracker) {
    if (!isBroadcast(pull.getSession(), request)) {
      return null;
    }
    LocalQueue queue = pull.getQueue();
    // Only a clustering consumer queries its group's offset or reports one, and a seek is the
    // application's choice.
    boolean isUndeclared = pull.getSession().findConsumer(pull.getGroup()) == null;
    if (isUndeclared
        && pull.isLitePull()
        && (tracker.getPosition(pull).hasQueried
            || tracker.hasQueriedRange(pull.getSession(), queue))) {
      return null;
    }
    LocalTopic topic = gateway.getQueues().getTopicOf(queue);
    History history = findHistory(pull.getSession(), topic);
    if (history == null) {
      return null;
    }
    boolean isClustering =
        isUndeclared
            && (tracker.getPosition(pull).hasQueried || request.getLong("commitOffset", 0) > 0);
    if (!topic.mayHaveSplits() || isClustering) {
      return correctFirstPull(request, pull, tracker, history, QueueAncestry.NONE);
    }
    BroadcastSplits splits =
        history.splitsByGroup.computeIfAbsent(pull.getGroup(), _ -> new BroadcastSplits(gateway));
    return checkReportedOffsets(history, pull)
        .thenCompose(_ -> splits.loadAncestry(pull))
        .thenCompose(
            ancestry ->
                Objects.requireNonNullElseGet(
                        correctFirstPull(request, pull, tracker, history, ancestry),
                        CompletableFuture::allOf)
                    .thenRun(() -> splits.admitPull(pull, ancestry)));
  }

  /**
   * A stored offset can equal the end that another client of the connection has queried. The
   * consumer is asked once, before any response, since it stores the offset of an empty one.
   */
  private static CompletableFuture<Void> checkReportedOffsets(History history, Pull pull) {
    FirstPulls pulls = history.pullsByGroup.get(pull.getGroup());
    if (pulls == null || pulls.hasOwnOffset) {
      return CompletableFuture.allOf();
    }
    if (pulls.reportCheck == null) {
      pulls.reportCheck =
          ConsumerReport.hasOffsetOnBroker(
                  pull.getSession(), pull.getGroup(), pull.getQueue().toMessageQueue())
              .exceptionally(_ -> true)
              .thenAccept(hasOffset -> pulls.hasOwnOffset |= hasOffset);
    }
    return pulls.reportCheck;
  }

  private @Nullable CompletableFuture<Void> correctFirstPull(
      RemotingRequest request,
      Pull pull,
      OffsetTracker tracker,
      History history,
      QueueAncestry ancestry) {
    GroupQueue key = new GroupQueue(pull.getGroup(), pull.getQueue());
    if (history.startedQueues.contains(key)) {
      return null;
    }
    CompletableFuture<Void> correction = startCorrection(request, pull, tracker, history, ancestry);
    // After an error, the client repeats the pull.
    var _ = pull.thenRun(() -> history.startedQueues.add(key));
    return correction;
  }

  private @Nullable CompletableFuture<Void> startCorrection(
      RemotingRequest request,
      Pull pull,
      OffsetTracker tracker,
      History history,
      QueueAncestry ancestry) {
    LocalQueue queue = pull.getQueue();
    EndQuery query = history.findQuery(queue.getNumber(), pull.getOffset());
    boolean isPush = pull.isFromPushConsumer() || !PullFilters.hasExpression(request);
    if (pull.getOffset() == 0) {
      // A consumer from the first offset may have had the inherited messages from the parent.
      return ancestry.inheritedEndOffset() > 0 && (isPush || isAutomaticLitePull(pull, tracker))
          ? (isPush ? checkOwnOffset(history, pull) : checkOwnLitePullOffset(history, pull))
              .thenCompose(
                  isOwn -> isOwn ? CompletableFuture.allOf() : startChild(history, pull, ancestry))
          : null;
    }
    if (query == null ? !isPush : query.offset != pull.getOffset()) {
      return null;
    }
    // Only a clustering consumer reports an offset, and its leader checks that.
    CompletableFuture<Void> move =
        query == null && request.getLong("commitOffset", 0) <= 0
            ? moveOutOfReplacedHistory(history, pull, tracker)
            : CompletableFuture.allOf();
    boolean startsAtEnd = query != null && isStartAtEnd(pull, tracker);
    if (!ancestry.hasParent() && !gateway.getQueues().getTopicOf(queue).mayBeReplacement(queue)) {
      return startsAtEnd ? rewindToSubscriptionTime(history, pull) : move;
    }
    CompletableFuture<Boolean> keepsOffset =
        query == null
            ? checkOwnOffset(history, pull)
            : checkNewConsumer(history, pull)
                .thenApply(isNew -> isNew && !WithheldQueues.mayBeWithheld(queue));
    return keepsOffset
        .exceptionally(_ -> false)
        .thenCombine(move, (isKept, _) -> isKept)
        .thenCompose(
            isKept -> {
              if (isKept) {
                return startsAtEnd
                    ? rewindToSubscriptionTime(history, pull)
                    : CompletableFuture.allOf();
              }
              if (ancestry.hasParent()) {
                return startChild(history, pull, ancestry);
              }
              pull.rewindTo(0);
              return CompletableFuture.allOf();
            });
  }

  private static CompletableFuture<Void> startChild(
      History history, Pull pull, QueueAncestry ancestry) {
    return Objects.requireNonNull(history.splitsByGroup.get(pull.getGroup()))
        .startChild(pull, ancestry);
  }

  /** Returns false if the application may have chosen the offset of the pull's query itself. */
  private static boolean isStartAtEnd(Pull pull, OffsetTracker tracker) {
    ConsumerData consumer = pull.getSession().findConsumer(pull.getGroup());
    return consumer == null
        || (consumer.isPushConsumer()
            ? FirstOffsets.startsAtEnd(consumer)
            : isAutomaticLitePull(pull, tracker));
  }

  /** Returns whether a lite-pull consumer has got the queue by subscription, and sent no seek. */
  private static boolean isAutomaticLitePull(Pull pull, OffsetTracker tracker) {
    ConsumerData consumer = pull.getSession().findConsumer(pull.getGroup());
    return consumer != null
        && pull.isLitePull()
        && consumer.subscriptionTable().containsKey(pull.getQueue().topic().name())
        && !tracker.hasQueriedRange(pull.getSession(), pull.getQueue());
  }

  /** A consumer finds a queue only at a rebalance, which can be 20 s after its creation. */
  private CompletableFuture<Void> rewindToSubscriptionTime(History history, Pull pull) {
    // After a failure, only the oldest message is certain to skip nothing.
    return loadSubscriptionTimeMs(history, pull)
        .thenCompose(
            timeMs ->
                timeMs == Long.MAX_VALUE
                    ? CompletableFuture.completedFuture(pull.getOffset())
                    : reader.searchReplayOffset(pull.getQueue(), timeMs))
        .exceptionally(_ -> 0L)
        .thenAccept(pull::rewindTo);
  }

  /**
   * Returns when the consumer has subscribed, or {@link Long#MAX_VALUE} if that is unknown. Its
   * start counts instead of its heartbeat if anything may have delayed that: start() omits it while
   * another is running, and a client sends none to a broker group before it has the route of a
   * topic there, or while it cannot reach the group.
   */
  private CompletableFuture<Long> loadSubscriptionTimeMs(History history, Pull pull) {
    ClientSession session = pull.getSession();
    LocalQueue queue = pull.getQueue();
    long heartbeatMs = session.getSubscriptionTimeMs(pull.getGroup(), queue.topic().name());
    long contactMs = Math.min(heartbeatMs, gateway.getWallTimeMs());
    long minTimeMs = contactMs - SUBSCRIPTION_TIME_MARGIN_MS;
    return reader
        .searchReplayOffset(queue, minTimeMs)
        .thenCompose(
            offset -> {
              boolean isNewQueue = offset == 0;
              if (!isNewQueue && session.hasAddedTopic(pull.getGroup(), queue.topic().name())) {
                return CompletableFuture.completedFuture(heartbeatMs);
              }
              return loadReport(history, pull)
                  .thenCompose(
                      report -> {
                        if (report.isTimeout()) {
                          return CompletableFuture.completedFuture(
                              isNewQueue ? minTimeMs : heartbeatMs);
                        }
                        long startMs = Math.min(heartbeatMs, report.startAtEndMs());
                        return isNewQueue || startMs >= minTimeMs
                            ? CompletableFuture.completedFuture(startMs)
                            : checkEarlyStart(pull, report, contactMs)
                                .thenApply(isSubscribed -> isSubscribed ? startMs : heartbeatMs);
                      });
            });
  }

  /**
   * Returns whether a consumer that was created long before {@code contactMs} has been subscribed
   * since: it reads the topic on another broker, or is older than all messages of the queue.
   */
  private CompletableFuture<Boolean> checkEarlyStart(
      Pull pull, ConsumerReport report, long contactMs) {
    LocalQueue queue = pull.getQueue();
    if (pull.getSession().hasSubscribedLate(pull.getGroup(), queue.topic().name())) {
      return CompletableFuture.completedFuture(false);
    }
    return report.hasStartedElsewhere(
            queue.toMessageQueue().brokerName(), contactMs - SEARCH_MARGIN_MS)
        ? CompletableFuture.completedFuture(true)
        : reader.searchReplayOffset(queue, report.startAtEndMs()).thenApply(offset -> offset == 0);
  }

  /**
   * A consumer that has finished no message since the queue began, or since a restore, has its
   * offset from other messages. If it has not, the move repeats only those that it has filtered out
   * or buffered.
   */
  private CompletableFuture<Void> moveOutOfReplacedHistory(
      History history, Pull pull, OffsetTracker tracker) {
    LocalQueue queue = pull.getQueue();
    long requestedOffset = pull.getOffset();
    return loadReport(history, pull)
        .thenCompose(
            report -> {
              Long consumedAtMs = report.consumeTimesMs().get(queue.toMessageQueue());
              return consumedAtMs == null
                  ? CompletableFuture.completedFuture(requestedOffset)
                  : findReplacementOffset(queue, consumedAtMs);
            })
        .thenAccept(
            offset -> {
              if (offset < requestedOffset) {
                tracker.moveClient(pull.getSession(), pull.getGroup(), queue, offset);
              }
            });
  }

  /**
   * Returns the first offset of a history that began after {@code timeMs}, or {@link
   * Long#MAX_VALUE}.
   */
  private CompletableFuture<Long> findReplacementOffset(LocalQueue queue, long timeMs) {
    return reader
        .searchReplayOffset(queue, timeMs + SEARCH_MARGIN_MS)
        .thenCompose(
            offset ->
                offset == 0
                    ? CompletableFuture.completedFuture(0L)
                    : gateway
                        .readOffsets(queue, "")
                        .thenCompose(state -> findRestoreOffset(queue, state, timeMs)));
  }

  private CompletableFuture<Long> findRestoreOffset(
      LocalQueue queue, GetOffsetsResponse state, long timeMs) {
    long restoredAtMs =
        state.restoreGeneration() == 0
            ? 0
            : RestoreGeneration.getStartTimeMs(state.restoreGeneration());
    return restoredAtMs > timeMs
        ? reader.searchReplayOffset(queue, restoredAtMs)
        : CompletableFuture.completedFuture(Long.MAX_VALUE);
  }

  /** The first pulls of a topic's queues share one request. */
  private CompletableFuture<ConsumerReport> loadReport(History history, Pull pull) {
    return history.reportsByGroup.compute(
        pull.getGroup(),
        (group, report) ->
            report == null || report.isDone()
                ? ConsumerReport.fetchReport(
                    gateway, pull.getSession(), group, pull.getQueue().topic().name())
                : report);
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

  /** Returns false if the lite-pull consumer is certain to have no offset in the pull's queue. */
  private static CompletableFuture<Boolean> checkOwnLitePullOffset(History history, Pull pull) {
    LocalQueue queue = pull.getQueue();
    int initialCount =
        history.initialCountsByGroup.getOrDefault(pull.getGroup(), Integer.MAX_VALUE);
    return queue.getNumber() >= initialCount
        ? CompletableFuture.completedFuture(false)
        : ConsumerReport.lacksOffset(pull.getSession(), pull.getGroup(), queue.toMessageQueue())
            .thenApply(lacksOffset -> !lacksOffset);
  }

  /** Returns whether the consumer has no offsets in the topic's older queues. */
  private CompletableFuture<Boolean> checkNewConsumer(History history, Pull pull) {
    LocalQueue queue = pull.getQueue();
    if (queue.getNumber() == 0) {
      // The replaced queues were on other brokers, so all consumers get this one until it begins to
      // expire.
      return gateway.readOffsets(queue).thenApply(offsets -> offsets.startOffset() > 0);
    }
    FirstPulls pulls = Objects.requireNonNull(history.pullsByGroup.get(pull.getGroup()));
    CompletableFuture<Boolean> isNewOnBroker =
        pulls.hasOwnOffset
            ? CompletableFuture.completedFuture(false)
            : gateway.waitFor(OBSERVATION_TIME).thenApply(_ -> pulls.provesNewConsumer());
    LocalTopic topic = gateway.getQueues().getTopicOf(queue);
    LocalQueue first = topic.findQueue(0);
    return first != null && topic.mayBeReplacement(first)
        ? isNewOnBroker.thenCombine(
            gateway.readOffsets(first), (isNew, offsets) -> isNew && offsets.startOffset() > 0)
        : isNewOnBroker;
  }

  /** A push or lite-pull consumer can pull from a node before its first heartbeat there. */
  static boolean isBroadcast(ClientSession session, RemotingRequest request) {
    ConsumerData consumer = session.findConsumer(request.getGroup());
    return consumer == null
        ? !PullFilters.hasExpression(request) || Pull.isLitePull(request)
        : !consumer.isClustering();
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
        .computeIfAbsent(
            new TopicKey(topic.getMetadata().topicId(), topic.getHomeGroupId()),
            _ -> new History());
  }
}
