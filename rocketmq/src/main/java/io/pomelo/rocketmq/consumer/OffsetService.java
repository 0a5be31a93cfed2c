package io.pomelo.rocketmq.consumer;

import io.pomelo.client.ResetPlan;
import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.ControllerOperations;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.LocalQueue;
import io.pomelo.connector.cluster.MessageReader;
import io.pomelo.connector.cluster.OffsetBases;
import io.pomelo.connector.cluster.OwnerRequests;
import io.pomelo.connector.message.StoreLocation;
import io.pomelo.connector.request.Failures;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.consumer.CommitOffsetsRequest;
import io.pomelo.protocol.consumer.CommitOffsetsRequest.OffsetCommit;
import io.pomelo.protocol.consumer.CommitOffsetsResponse;
import io.pomelo.protocol.consumer.GetOffsetsResponse;
import io.pomelo.protocol.consumer.QueueDescription;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.growth.UnconvertedQueues;
import io.pomelo.rocketmq.consumer.ClientOffsets.Queried;
import io.pomelo.rocketmq.consumer.ClientOffsets.Unstarted;
import io.pomelo.rocketmq.consumer.OffsetCommitter.Origin;
import io.pomelo.rocketmq.remoting.RemotingException;
import io.pomelo.rocketmq.remoting.RemotingHeader;
import io.pomelo.rocketmq.remoting.RemotingRequest;
import io.pomelo.rocketmq.remoting.RemotingResponse;
import io.pomelo.rocketmq.remoting.RequestCode;
import io.pomelo.rocketmq.remoting.RequestDispatcher;
import io.pomelo.rocketmq.remoting.ResponseCode;
import io.pomelo.rocketmq.session.ClientSession;
import io.pomelo.rocketmq.session.ConsumerData;
import io.pomelo.rocketmq.session.SessionRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;

/** Reads, commits and resets the offsets of consumer groups, and reads those of queues. */
final class OffsetService {
  /** A broadcast consumer that has not pulled here in this time is blocked, or uses a follower. */
  private static final Duration BROADCAST_ANNOUNCEMENT_TIMEOUT = Duration.ofSeconds(2);

  /**
   * A client closes its connection after 5 s without a response. Its pulls of all other queues then
   * wait for their timeout of 30 s.
   */
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(4);

  /** An older message has waited behind a transaction, or its producer's clock is slow. */
  private static final long MAX_SEND_DURATION_MS = 1000;

  private static final int MAX_SEARCH_BYTES = 256 << 10;

  /** What a client's own offset store returns after a failure. The client starts no pull at it. */
  private static final long FAILED_QUERY_OFFSET = -2;

  /** The group with which mqadmin reads messages. */
  private static final String TOOLS_GROUP = "TOOLS_CONSUMER";

  private final Gateway gateway;
  private final SessionRegistry sessions;
  private final MessageReader reader;
  private final OffsetCommitter committer;
  private final OffsetTracker tracker;
  private final FirstOffsets firstOffsets;
  private final BroadcastStarts broadcastStarts;
  private final ClientOffsets clientOffsets = new ClientOffsets();
  private final RestoredOffsets restoredOffsets;
  private final FailedQueries failedQueries;
  private Consumer<LocalQueue> resetListener = _ -> {};

  OffsetService(
      Gateway gateway,
      SessionRegistry sessions,
      MessageReader reader,
      BroadcastStarts broadcastStarts,
      long maxPositionCount) {
    this.broadcastStarts = broadcastStarts;
    this.gateway = gateway;
    this.sessions = sessions;
    this.reader = reader;
    firstOffsets = new FirstOffsets(gateway, sessions, reader);
    tracker =
        new OffsetTracker(
            gateway,
            clientOffsets,
            maxPositionCount,
            queue -> resetListener.accept(queue),
            sessions::requestRebalance);
    committer = tracker.getCommitter();
    restoredOffsets = new RestoredOffsets(gateway, reader, tracker);
    failedQueries = new FailedQueries(gateway.getRuntime());
  }

  OffsetTracker getTracker() {
    return tracker;
  }

  FailedQueries getFailedQueries() {
    return failedQueries;
  }

  RestoredOffsets getRestoredOffsets() {
    return restoredOffsets;
  }

  /** {@code listener} receives each queue in which a client has to be told of a reset. */
  void setResetListener(Consumer<LocalQueue> listener) {
    resetListener = listener;
  }

  public void registerHandlers(RequestDispatcher dispatcher) {
    dispatcher.registerHandler(RequestCode.QUERY_CONSUMER_OFFSET, this::handleQuery);
    dispatcher.registerHandler(RequestCode.UPDATE_CONSUMER_OFFSET, this::handleUpdate);
    dispatcher.registerHandler(RequestCode.GET_MIN_OFFSET, this::handleRangeQuery);
    dispatcher.registerHandler(RequestCode.GET_MAX_OFFSET, this::handleEndQuery);
    dispatcher.registerHandler(RequestCode.SEARCH_OFFSET_BY_TIMESTAMP, this::handleSearch);
    dispatcher.registerHandler(
        RequestCode.GET_EARLIEST_MSG_STORETIME,
        request ->
            gateway
                .applyToQueue(
                    request.getQueue(),
                    (queue, _) -> reader.findFirstSince(queue, 0),
                    Optional.<StoreLocation>empty())
                .thenApply(
                    first ->
                        RemotingResponse.ofField(
                            "timestamp", first.map(StoreLocation::storedAtMs).orElse(-1L))));
  }

  /**
   * Applies {@code plan}, whose part on the brokers of this node is {@code offsets}. Each connected
   * member learns of it from its next pull of a queue.
   */
  CompletableFuture<?> resetOffsets(
      ResetPlan plan, Map<LocalQueue, Long> offsets, boolean hasSubscription) {
    String group = plan.consumerGroup();
    List<ClientSession> members = sessions.listConsumers(group);
    if (!hasSubscription && members.isEmpty() && sessions.isBroadcastGroup(group)) {
      // No consumer would read or advance a subscription, which would hold back retention.
      throw new RemotingException(
          ResponseCode.ILLEGAL_OPERATION,
          "the broadcast consumers of group '%s' keep their offsets themselves, and none is connected; start them first"
              .formatted(group));
    }
    boolean storesOffsets =
        hasSubscription
            || members.isEmpty()
            || members.stream().anyMatch(member -> member.getConsumer(group).isClustering());
    if (!storesOffsets) {
      announceReset(group, offsets);
      return CompletableFuture.allOf();
    }
    UnconvertedQueues.checkNone(plan.topic(), "a reset");
    // A member that follows the reset locks its queues again, which must find them reset.
    return committer
        .runBetweenCommits(group, () -> storeReset(plan, offsets.keySet()))
        .thenRun(() -> announceReset(group, offsets));
  }

  private void announceReset(String group, Map<LocalQueue, Long> offsets) {
    Set<LocalQueue> queues = offsets.keySet();
    for (ClientSession member : sessions.listConsumers(group)) {
      ConsumerData consumer = member.getConsumer(group);
      if (consumer.isClustering()) {
        queues.forEach(queue -> tracker.markRefused(member, group, queue));
      } else {
        offsets.forEach((queue, offset) -> tracker.moveClient(member, group, queue, offset));
      }
      if (!consumer.isClustering() && consumer.isPushConsumer()) {
        gateway
            .getRuntime()
            .schedule(
                BROADCAST_ANNOUNCEMENT_TIMEOUT,
                () -> queues.forEach(queue -> tracker.sendReset(member, group, queue)));
      }
    }
    queues.forEach(resetListener);
  }

  private CompletableFuture<Void> storeReset(ResetPlan plan, Set<LocalQueue> queues) {
    return gateway
        .getOwners()
        .sendToOwners(
            List.copyOf(queues),
            Function.identity(),
            (groupId, batch) -> {
              // Committing offset 0 changes no progress, but creates a missing subscription.
              CommitOffsetsRequest creation =
                  new CommitOffsetsRequest(
                      plan.consumerGroup(),
                      OwnerRequests.findRequiredVersion(batch),
                      List.of(
                          new OffsetCommit(
                              batch.getFirst().queue().getQueueId(),
                              CommitOffsetsRequest.NO_HOLDER,
                              0,
                              false,
                              false)));
              return gateway
                  .callLeader(
                      groupId,
                      new Call<>(FrameType.COMMIT_OFFSETS, creation, CommitOffsetsResponse::decode))
                  .thenApply(_ -> List.of());
            })
        .thenCompose(
            _ ->
                new ControllerOperations(gateway.getCluster())
                    .runOperation(
                        FrameType.RESET_SUBSCRIPTION, plan.consumerGroup(), plan::toRequest))
        .thenAccept(_ -> {});
  }

  CompletableFuture<?> flushCommits(String group) {
    return committer.flushCommits(group);
  }

  CompletableFuture<?> flushCommits(String group, List<LocalQueue> queues) {
    return committer.flushCommits(group, queues);
  }

  CompletableFuture<?> flushAllCommits() {
    return committer.flushAllCommits();
  }

  private CompletableFuture<RemotingResponse> handleQuery(RemotingRequest request) {
    ClientSession session = sessions.getSession(request);
    session.recordGroupOffsetQuery();
    CompletableFuture<RemotingResponse> query =
        gateway
            .applyToQueue(
                request.getQueue(),
                (queue, base) -> readStartOffset(request, session, queue, base),
                createResponse(0))
            .copy();
    gateway
        .getRuntime()
        .schedule(
            QUERY_TIMEOUT,
            () -> {
              if (!query.isDone()) {
                query.completeExceptionally(
                    new RemotingException(
                        ResponseCode.SERVICE_NOT_AVAILABLE,
                        "the queue's broker group has not reported its offset within %d ms"
                            .formatted(QUERY_TIMEOUT.toMillis())));
              }
            });
    return query
        .whenComplete(
            (_, failure) ->
                failedQueries.recordResult(
                    request,
                    failure != null && !Failures.hasErrorCode(failure, ErrorCode.TOPIC_NOT_FOUND)))
        .exceptionallyCompose(failure -> answerFailedQuery(request, session, failure));
  }

  /** An older client takes any error for "no offset", and then skips the queue's backlog. */
  private static CompletableFuture<RemotingResponse> answerFailedQuery(
      RemotingRequest request, ClientSession session, Throwable failure) {
    if (request.getHeader().version() < RemotingHeader.VERSION_5_5_1
        && !Failures.hasErrorCode(failure, ErrorCode.TOPIC_NOT_FOUND)) {
      if (skipsQueueAtNegativeOffset(request, session)) {
        return CompletableFuture.completedFuture(createResponse(FAILED_QUERY_OFFSET));
      }
      request.getConnection().close();
    }
    return CompletableFuture.failedFuture(failure);
  }

  /**
   * Returns whether the client's next rebalance repeats the query. Any other consumer would keep a
   * negative offset.
   */
  private static boolean skipsQueueAtNegativeOffset(
      RemotingRequest request, ClientSession session) {
    ConsumerData consumer = session.findConsumer(request.getGroup());
    return consumer != null
        && consumer.subscriptionTable().containsKey(request.getTopic())
        && (consumer.isPushConsumer() || session.mayHaveLitePullConsumer());
  }

  private CompletableFuture<RemotingResponse> readStartOffset(
      RemotingRequest request, ClientSession session, LocalQueue queue, long base) {
    String group = request.getGroup();
    Origin origin = new Origin(session, group, queue, request.getHeader().opaque());
    return committer
        .runAfterCommitsOf(
            group,
            queue,
            () -> {
              tracker.recordQuery(origin);
              return gateway.readOffsets(queue, group);
            })
        .thenCompose(
            state -> {
              if (state.offsets().watermark() != QueueDescription.NO_SUBSCRIPTION) {
                return resumeAtWatermark(origin, state, base);
              }
              return request.getBoolean("setZeroIfNotFound", true)
                  ? selectStartOffset(origin, state, base)
                  : CompletableFuture.completedFuture(createNotFoundResponse(group));
            });
  }

  private CompletableFuture<RemotingResponse> resumeAtWatermark(
      Origin origin, GetOffsetsResponse state, long base) {
    long watermark = state.offsets().watermark();
    boolean requiresConfirmation = state.isReset() || state.requiresConfirmation();
    ConsumerData consumer = origin.session().findConsumer(origin.group());
    boolean isPushConsumer = consumer != null && consumer.isPushConsumer();
    tracker.recordQueryResult(origin, watermark);
    // A push consumer may send its first pull to a follower.
    if (requiresConfirmation && isPushConsumer) {
      committer.addStart(origin, watermark);
      return committer
          .flushCommits(origin.group(), List.of(origin.queue()))
          .thenApply(_ -> createResponse(base + watermark));
    }
    // The leader also reports 0 for an unstarted queue whose start it cannot know.
    if (requiresConfirmation || watermark == 0) {
      setStateIfAbsent(origin, new Queried(watermark, requiresConfirmation));
    }
    return CompletableFuture.completedFuture(createResponse(base + watermark));
  }

  private CompletableFuture<RemotingResponse> selectStartOffset(
      Origin origin, GetOffsetsResponse state, long base) {
    return firstOffsets
        .findStart(origin, state)
        .thenApply(
            start -> {
              if (start.isUpperBound()) {
                setStateIfAbsent(origin, new Unstarted(start.offset()));
                return createNotFoundResponse(origin.group());
              }
              committer.addStart(origin, start.offset());
              return createResponse(base + start.offset());
            });
  }

  /** Keeps a reset that has arrived during the query. */
  private void setStateIfAbsent(Origin origin, ClientOffsets.State state) {

    if (clientOffsets.findState(origin.session(), origin.group(), origin.queue()) == null) {
      clientOffsets.setState(origin.session(), origin.group(), origin.queue(), state);
    }
  }

  private static RemotingResponse createNotFoundResponse(String group) {
    return RemotingResponse.ofError(
        ResponseCode.QUERY_NOT_FOUND, "consumer group '" + group + "' has no offset in this queue");
  }

  private CompletableFuture<RemotingResponse> handleUpdate(RemotingRequest request) {
    ClientSession session = sessions.getSession(request);
    String group = request.getGroup();
    long offset = request.getLong("commitOffset");
    if (offset < 0) {
      throw new RemotingException(
          ResponseCode.INVALID_PARAMETER, "commitOffset " + offset + " is negative");
    }
    return gateway.applyToQueue(
        request.getQueue(),
        (queue, base) -> {
          Origin origin = new Origin(session, group, queue, request.getHeader().opaque());
          long queueOffset = OffsetBases.subtractBase(offset, base);
          if (!request.getHeader().isOneWay()) {
            return queueOffset >= 0
                ? storeUpdate(origin, queueOffset)
                : gateway
                    .readOffsets(queue, "")
                    .thenCompose(state -> storeUpdate(origin, state.resolveClientOffset(offset)));
          }
          // A client repeats the offset of an earlier epoch until it has consumed again.
          if (queueOffset >= 0) {
            tracker.recordUpdate(origin, queueOffset, /* isOneWay= */ true);
          }
          return CompletableFuture.completedFuture(RemotingResponse.EMPTY);
        },
        RemotingResponse.EMPTY);
  }

  private CompletableFuture<RemotingResponse> storeUpdate(Origin origin, long offset) {
    tracker.recordUpdate(origin, offset, /* isOneWay= */ false);
    return committer
        .flushCommits(origin.group(), List.of(origin.queue()))
        .thenApply(
            ignored ->
                ignored.contains(origin)
                    ? RemotingResponse.ofError(
                        ResponseCode.ILLEGAL_OPERATION,
                        "commitOffset was not stored: it is beyond the queue's end, or an orderly or native consumer of group '%s' holds the queue; use resetOffsetByTime for a running group"
                            .formatted(origin.group()))
                    : RemotingResponse.EMPTY);
  }

  private CompletableFuture<RemotingResponse> handleEndQuery(RemotingRequest request) {
    ClientSession session = sessions.getSession(request);
    return answerWithOffset(
        request,
        queue -> gateway.readOffsets(queue).thenApply(QueueDescription::endOffset),
        offset -> broadcastStarts.recordEndQuery(session, request, offset));
  }

  /** {@code listener} receives the result of {@code query}, which is 0 for a removed queue. */
  private CompletableFuture<RemotingResponse> answerWithOffset(
      RemotingRequest request,
      Function<LocalQueue, CompletableFuture<Long>> query,
      LongConsumer listener) {
    record Result(long base, long offset) {}
    return gateway
        .applyToQueue(
            request.getQueue(),
            (queue, base) -> query.apply(queue).thenApply(offset -> new Result(base, offset)),
            new Result(0, 0))
        .thenApply(
            result -> {
              listener.accept(result.offset());
              return createResponse(result.base() + result.offset());
            });
  }

  /** The upper boundary is the last message up to the time, and the lower one the first from it. */
  private CompletableFuture<RemotingResponse> handleSearch(RemotingRequest request) {
    long timeMs = Math.min(request.getLong("timestamp"), Long.MAX_VALUE - 1);
    int shift = request.getString("boundaryType", "").equalsIgnoreCase("UPPER") ? 1 : 0;
    ClientSession session = sessions.getSession(request);
    return answerWithOffset(
        request,
        queue ->
            shift == 0
                ? searchFirstOffset(queue, timeMs)
                : reader
                    .searchOffset(queue, timeMs + shift)
                    .thenApply(offset -> Math.max(0, offset - shift)),
        offset -> broadcastStarts.recordSearch(session, request, offset));
  }

  /**
   * Consumers start at the result, so it also precedes the messages that entered the queue since
   * {@code timeMs} with an earlier store time.
   */
  private CompletableFuture<Long> searchFirstOffset(LocalQueue queue, long timeMs) {
    return reader
        .searchOffset(queue, timeMs)
        .thenCompose(
            storedOffset ->
                reader
                    .searchReplayOffset(queue, timeMs)
                    .thenCompose(
                        visibleOffset ->
                            visibleOffset >= storedOffset
                                ? CompletableFuture.completedFuture(storedOffset)
                                : reader
                                    .fetchRange(
                                        queue, visibleOffset, storedOffset, MAX_SEARCH_BYTES)
                                    .thenApply(range -> skipPlainMessages(range, timeMs))));
  }

  private static long skipPlainMessages(MessageReader.FetchedRange range, long timeMs) {
    return range.messages().stream()
        .filter(
            located ->
                located.isTimer()
                    || located.message().isTransactional()
                    || located.location().storedAtMs() < timeMs - MAX_SEND_DURATION_MS)
        .mapToLong(located -> located.location().offset())
        .findFirst()
        .orElse(range.endOffset());
  }

  private CompletableFuture<RemotingResponse> handleRangeQuery(RemotingRequest request) {
    ClientSession session = sessions.getSession(request);
    session.recordRangeQuery();
    return gateway
        .applyToQueue(
            request.getQueue(),
            (queue, base) ->
                readMinOffset(session, queue)
                    .thenCombine(selectMinOffsetBase(request, session, base), Long::sum),
            0L)
        .thenApply(OffsetService::createResponse);
  }

  private CompletableFuture<Long> readMinOffset(ClientSession session, LocalQueue queue) {
    return gateway
        .readOffsets(queue, "")
        .thenApply(
            state -> {
              boolean hasMoved =
                  gateway.getQueues().updateQueue(queue).getGroupId() != queue.getGroupId();
              tracker.recordRangeQuery(session, queue, hasMoved ? 0 : state.appliedPosition());
              return state.offsets().startOffset();
            });
  }

  /**
   * A lite-pull consumer refuses to seek below the minimum, so its minimum includes the offsets of
   * all earlier epochs. Any pull consumer marks its requests with {@code ReqT} from version 4.9.4.
   * Tools and other pull consumers never seek, and count messages by the range.
   */
  private static CompletableFuture<Long> selectMinOffsetBase(
      RemotingRequest request, ClientSession session, long base) {
    boolean hasPullConsumer =
        !session.getConsumers().stream().allMatch(ConsumerData::isPushConsumer);
    if (hasPullConsumer) {
      return CompletableFuture.completedFuture(
          session.findConsumer(TOOLS_GROUP) == null && session.mayHaveLitePullConsumer()
              ? 0
              : base);
    }
    // A tool's query usually precedes its first heartbeat.
    return base == 0 || request.getString("ReqT", "").isEmpty()
        ? CompletableFuture.completedFuture(base)
        : ConsumerReport.hasConsumer(session, TOOLS_GROUP).thenApply(isTool -> isTool ? base : 0);
  }

  private static RemotingResponse createResponse(long offset) {
    return RemotingResponse.ofField("offset", offset);
  }
}
