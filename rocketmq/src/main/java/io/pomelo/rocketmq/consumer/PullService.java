package io.pomelo.rocketmq.consumer;

import io.pomelo.client.cluster.RequestException;
import io.pomelo.connector.cluster.BrokerDirectory;
import io.pomelo.connector.cluster.ConcurrencyLimit;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.LocalQueue;
import io.pomelo.connector.cluster.LocalTopic;
import io.pomelo.connector.cluster.LocatedMessage;
import io.pomelo.connector.cluster.MessageReader;
import io.pomelo.connector.cluster.MessageReader.FetchedRange;
import io.pomelo.connector.cluster.OffsetBases;
import io.pomelo.connector.message.EncodedMessage;
import io.pomelo.connector.message.HostAddress;
import io.pomelo.connector.request.Failures;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.consumer.GetOffsetsResponse;
import io.pomelo.protocol.consumer.QueueDescription;
import io.pomelo.protocol.metadata.AnnouncedQueues;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.rocketmq.consumer.ClientPositions.Position;
import io.pomelo.rocketmq.consumer.OffsetCommitter.Origin;
import io.pomelo.rocketmq.consumer.RestoredOffsets.ResolvedOffset;
import io.pomelo.rocketmq.remoting.RemotingConnection;
import io.pomelo.rocketmq.remoting.RemotingException;
import io.pomelo.rocketmq.remoting.RemotingRequest;
import io.pomelo.rocketmq.remoting.RemotingResponse;
import io.pomelo.rocketmq.remoting.RequestCode;
import io.pomelo.rocketmq.remoting.RequestDispatcher;
import io.pomelo.rocketmq.remoting.ResponseCode;
import io.pomelo.rocketmq.session.ClientSession;
import io.pomelo.rocketmq.session.SessionRegistry;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Serves pulls from the {@link PullCache}, or else from a replica of the queue's owner after the
 * leader has confirmed their offset. A client adopts whatever offset a response names, so only the
 * leader's answer may declare one invalid.
 */
final class PullService {
  private static final int COMMIT_OFFSET_FLAG = 1;
  private static final int MAX_CONCURRENT_READS = 64;

  /** Each of these reads holds its messages until the {@link FilterEvaluator} has examined them. */
  private static final int MAX_CONCURRENT_CONDITION_READS = 8;

  /**
   * The interval at which a client asks again for a message that is reserved for another member.
   */
  private static final Duration RESERVATION_DELAY = Duration.ofSeconds(1);

  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration DELETION_POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration REPLACED_QUEUES_WAIT = Duration.ofSeconds(1);

  /** The share of the cache's size that allows for one more unanswered pull. */
  private static final int CACHE_BYTES_PER_PULL = 128;

  private final Gateway gateway;
  private final SessionRegistry sessions;
  private final MessageReader reader;
  private final OffsetService offsets;
  private final BrokerDirectory brokers;
  private final PullBalancer balancer;
  private final long maxPullCount;
  private final PullCache.Budget cacheBudget;
  private final Map<Integer, PullCache> cachesByGroupId = new HashMap<>();
  private final PullBacklog backlog;
  private final ConfirmedOffsets confirmedOffsets;
  private final PullFilters filters;
  private final FilterEvaluator evaluator;
  private final PullResolver resolver;
  private final MergedOffsets mergedOffsets;
  private final BroadcastStarts broadcastStarts;
  private final ConcurrencyLimit uncachedReads = new ConcurrencyLimit(MAX_CONCURRENT_READS);
  private final ConcurrencyLimit conditionReads =
      new ConcurrencyLimit(MAX_CONCURRENT_CONDITION_READS);
  private final ConcurrencyLimit skippedRangeReads =
      new ConcurrencyLimit(MAX_CONCURRENT_CONDITION_READS);
  private int pullCount;

  PullService(
      Gateway gateway,
      SessionRegistry sessions,
      MessageReader reader,
      OffsetService offsets,
      BroadcastStarts broadcastStarts,
      BrokerDirectory brokers,
      AddressedCopies copies,
      long cacheBytes) {
    this.broadcastStarts = broadcastStarts;
    this.gateway = gateway;
    this.sessions = sessions;
    this.reader = reader;
    this.offsets = offsets;
    this.brokers = brokers;
    balancer = new PullBalancer(gateway, brokers);
    backlog = new PullBacklog(gateway);
    confirmedOffsets = new ConfirmedOffsets(gateway);
    filters = new PullFilters(gateway, sessions, copies);
    evaluator = new FilterEvaluator(gateway.getRuntime());
    resolver = new PullResolver(gateway, sessions, offsets.getTracker());
    mergedOffsets = new MergedOffsets(gateway, offsets.getTracker());
    maxPullCount = cacheBytes / CACHE_BYTES_PER_PULL;
    cacheBudget = new PullCache.Budget(cacheBytes);
  }

  private PullCache getCache(LocalQueue queue) {
    PullCache cache = cachesByGroupId.get(queue.getGroupId());
    if (cache == null) {
      cache =
          new PullCache(
              gateway, reader, queue.getGroupId(), cacheBudget, this::servePull, this::retryPull);
      cachesByGroupId.put(queue.getGroupId(), cache);
    }
    return cache;
  }

  void registerHandlers(RequestDispatcher dispatcher) {
    dispatcher.registerHandler(RequestCode.PULL_MESSAGE, this::handlePull);
    dispatcher.registerHandler(RequestCode.LITE_PULL_MESSAGE, this::handlePull);
  }

  /** Serves the queue's waiting pulls again, which announces a reset to them. */
  void wakePulls(LocalQueue queue) {
    LocalQueue current = gateway.getQueues().updateQueue(queue);
    QueueTail tail = getCache(current).findTail(current);
    if (tail != null) {
      tail.drainWaitingPulls(this::servePull);
    }
  }

  private CompletableFuture<RemotingResponse> handlePull(RemotingRequest request) {
    if (pullCount >= maxPullCount) {
      throw new RemotingException(
          ResponseCode.SERVICE_NOT_AVAILABLE,
          "the node has reached its memory-budget's limit of "
              + maxPullCount
              + " unanswered pulls");
    }
    ClientSession session = sessions.getSession(request);
    CompletableFuture<LocalTopic> lookup =
        gateway.loadTopic(request.getTopic(), request.getBrokerName(), request.getLong("queueId"));
    return lookup.state() == Future.State.SUCCESS
        ? startPull(request, session, lookup.resultNow())
        : countWhilePending(lookup).thenCompose(topic -> startPull(request, session, topic));
  }

  private <T> CompletableFuture<T> countWhilePending(CompletableFuture<T> step) {
    pullCount++;
    return step.whenComplete((_, _) -> pullCount--);
  }

  private CompletableFuture<RemotingResponse> startPull(
      RemotingRequest request, ClientSession session, LocalTopic topic) {
    long number = request.getLong("queueId");
    if (!Pull.isFromPushConsumer(request, session) && !Pull.isLitePull(request)) {
      offsets.getFailedQueries().checkPull(request);
    }
    // A push consumer is refused, since it would store the offset of an empty response as its own.
    if (isAnnounced(topic, number) && !Pull.isFromPushConsumer(request, session)) {
      return countWhilePending(
          answerForMissingQueue(request, topic, computeWait(request, session, topic, null)));
    }
    LocalQueue queue = topic.findQueue(number);
    long clientOffset = Math.max(0, request.getLong("queueOffset"));
    Duration wait = computeWait(request, session, topic, queue);
    if (queue == null) {
      broadcastStarts.recordPull(session, request, clientOffset);
      return countWhilePending(answerForMissingQueue(request, topic, wait));
    }
    long arrivalNanos = gateway.getMonotonicNanos();
    CompletableFuture<ResolvedOffset> resolution =
        offsets.getRestoredOffsets().resolveOffset(request, session, queue, clientOffset);
    Function<ResolvedOffset, CompletableFuture<RemotingResponse>> start =
        resolved ->
            startResolvedPull(
                request,
                new Pull(
                    request,
                    session,
                    queue,
                    resolved.base(),
                    resolved.offset(),
                    filters.selectSource(request),
                    arrivalNanos,
                    wait),
                resolved.movesClient());
    // A waiting pull must not retain its request or a chain of futures.
    if (resolution.state() == Future.State.SUCCESS) {
      return start.apply(resolution.resultNow());
    }
    return countWhilePending(resolution)
        .handle((_, failure) -> Optional.ofNullable(failure))
        .thenCompose(
            failure ->
                failure.isEmpty()
                    ? start.apply(resolution.resultNow())
                    : answerUnresolvedPull(request, session, failure.get()));
  }

  /** Ends {@code wait} early if {@code topic} is deleted, since a new one may have the queue. */
  private CompletableFuture<RemotingResponse> answerForMissingQueue(
      RemotingRequest request, LocalTopic topic, Duration wait) {
    long offset = request.getLong("queueOffset");
    return awaitDeletion(topic.getMetadata(), wait)
        .thenApply(_ -> Pull.createEmptyResponse(offset));
  }

  private CompletableFuture<Boolean> awaitDeletion(TopicMetadata topic, Duration timeout) {
    if (timeout.compareTo(DELETION_POLL_INTERVAL) <= 0) {
      return gateway.waitFor(timeout);
    }
    return gateway
        .waitFor(DELETION_POLL_INTERVAL)
        .thenCompose(
            _ ->
                gateway.getQueues().isDeleted(topic)
                    ? CompletableFuture.completedFuture(true)
                    : awaitDeletion(topic, timeout.minus(DELETION_POLL_INTERVAL)));
  }

  private boolean isAnnounced(LocalTopic topic, long number) {
    return number >= topic.getNumberCount()
        && number
            < AnnouncedQueues.readAnnouncement(gateway.getMetadata(), topic.getMetadata().name())
                .getCount(topic.getHomeGroupId());
  }

  /** Like {@link #redirectToMaster}, a response without messages keeps the client's offset. */
  private CompletableFuture<RemotingResponse> answerUnresolvedPull(
      RemotingRequest request, ClientSession session, Throwable failure) {
    long offset = request.getLong("queueOffset");
    return Failures.unwrapFailure(failure) instanceof RequestException e
            && e.isRetryable()
            && Pull.isFromPushConsumer(request, session)
        ? gateway.waitFor(RETRY_DELAY).thenApply(_ -> Pull.createEmptyResponse(offset))
        : CompletableFuture.failedFuture(failure);
  }

  private CompletableFuture<RemotingResponse> startResolvedPull(
      RemotingRequest request, Pull pull, boolean movesClient) {
    broadcastStarts.recordPull(pull.getSession(), request, pull.getOffset());
    long commitOffset =
        OffsetBases.subtractBase(request.getLong("commitOffset", 0), pull.getOffsetBase());
    // A push consumer clears the flag when it pulls from a follower, but still reports its offset.
    boolean hasCommit =
        (request.getInt("sysFlag", 0) & COMMIT_OFFSET_FLAG) != 0
            || (pull.isFromPushConsumer() && commitOffset > 0);
    Origin origin =
        new Origin(
            pull.getSession(), pull.getGroup(), pull.getQueue(), request.getHeader().opaque());
    if (!pull.isFromPushConsumer()) {
      pull.getSession().recordPullKind(pull.getGroup(), pull.isLitePull());
    }
    mergedOffsets.recordArrival(pull);
    PullResolver.Arrival arrival = resolver.recordArrival(pull, origin);
    offsets.getTracker().recordPull(pull, origin, hasCommit ? commitOffset : -1);
    if (movesClient) {
      offsets
          .getTracker()
          .moveClient(pull.getSession(), pull.getGroup(), pull.getQueue(), pull.getOffset());
    }
    pullCount++;
    CompletableFuture<Void> correction =
        broadcastStarts.correctPull(request, pull, offsets.getTracker());
    Position position = offsets.getTracker().getPosition(pull);
    if (position.skippedRangeCheck != null) {
      position.skippedRangeCheck.checkReportedOffset(
          (startOffset, endOffset) -> skipUnselected(request, pull, startOffset, endOffset));
    }
    CompletableFuture<Void> permission = WithheldQueues.checkPull(gateway, pull);
    CompletableFuture<Void> resolution = resolver.resolvePull(pull, origin, arrival);
    if (correction == null && permission == null && resolution == null) {
      servePull(pull);
    } else {
      var _ =
          CompletableFuture.allOf(
                  Stream.of(correction, permission, resolution)
                      .filter(Objects::nonNull)
                      .toArray(CompletableFuture<?>[]::new))
              .whenComplete(
                  (_, failure) -> {
                    if (failure == null) {
                      servePull(pull);
                    } else if (pull.isSequential()
                        && (correction == null || !correction.isCompletedExceptionally())) {
                      gateway.getRuntime().schedule(RETRY_DELAY, () -> redirectToMaster(pull));
                    } else {
                      // An application would take an empty response for the queue's end, and a
                      // broadcast consumer would store its uncorrected offset.
                      pullCount--;
                      pull.completeExceptionally(failure);
                    }
                  });
    }
    return pull;
  }

  /** Implements {@link SkippedRangeCheck.Reader} with the filter of {@code pull}. */
  private CompletableFuture<Long> skipUnselected(
      RemotingRequest request, Pull pull, long startOffset, long endOffset) {
    Pull scan =
        new Pull(
            request,
            pull.getSession(),
            pull.getQueue(),
            pull.getOffsetBase(),
            startOffset,
            _ -> pull.getFilter().reserveDelivered(),
            pull.getArrivalNanos(),
            Duration.ZERO);
    long fetchEndOffset = Math.min(endOffset, startOffset + Pull.MAX_EXAMINED_COUNT);
    return skippedRangeReads.submitOperation(
        pull.getSession(),
        () ->
            reader
                .fetchRange(pull.getQueue(), startOffset, fetchEndOffset, scan.getMaxBytes())
                .thenCompose(range -> takeFetchedMessages(scan, range))
                .thenApply(_ -> scan.getOffset()));
  }

  /**
   * A lite-pull consumer blocks one of its few threads in each pull, and routes list replaced
   * queues forever. All those of a topic therefore share one short wait.
   */
  private static Duration computeWait(
      RemotingRequest request,
      ClientSession session,
      LocalTopic topic,
      @Nullable LocalQueue queue) {
    Duration wait = Pull.readWait(request);
    if ((queue != null && !queue.metadata().isSealed())
        || Pull.isFromPushConsumer(request, session)) {
      return wait;
    }
    int replacedCount = topic.getNumberCount() - topic.getOpenQueueCount();
    Duration share = REPLACED_QUEUES_WAIT.dividedBy(Math.max(1, replacedCount));
    return share.compareTo(wait) < 0 ? share : wait;
  }

  /** An error would pause a push consumer, and could not send it back to the master. */
  private void redirectToMaster(Pull pull) {
    answerPull(pull, pull.createMessageResponse(List.of(), 0, 0, PullBalancer.MASTER_ID));
  }

  /** Takes the next step of a pull, which is in no tail and has no read or retry pending. */
  private void servePull(Pull pull) {
    try {
      if (tryServeWithoutReading(pull)) {
        return;
      }
      QueueTail tail = findCoveringTail(pull);
      if (tail == null || !tryReadTail(pull, tail)) {
        boolean hasCondition = pull.getFilter().conditionLength() > 0;
        if (hasCondition) {
          pull.markDelayedByClient();
        }
        ConcurrencyLimit reads = hasCondition ? conditionReads : uncachedReads;
        var _ =
            reads
                .submitOperation(pull.getSession(), () -> readInTurn(pull))
                .whenComplete(
                    (_, failure) -> {
                      if (failure != null) {
                        handleFailure(pull, Failures.unwrapFailure(failure));
                      }
                    });
      }
    } catch (RuntimeException e) {
      handleFailure(pull, e);
    }
  }

  private @Nullable QueueTail findCoveringTail(Pull pull) {
    QueueTail tail = getCache(pull.getQueue()).findTail(pull.getQueue());
    // A pull that does not wait asks the leader before it reports that there is nothing new.
    return tail != null
            && tail.coversOffset(pull.getOffset())
            && offsets.getRestoredOffsets().isChecked(pull)
            && (pull.isLongPoll() || pull.getOffset() < tail.getEndOffset())
        ? tail
        : null;
  }

  /**
   * Handles a closed or congested connection, a deletion, a split, a reset and a deferral, and
   * returns false if there is none.
   */
  private boolean tryServeWithoutReading(Pull pull) {
    RemotingConnection connection = pull.getSession().getConnection();
    if (!connection.isOpen()) {
      answerPull(pull, RemotingResponse.EMPTY);
      return true;
    }
    if (!connection.isWritable()) {
      pull.markDelayedByClient();
      connection.runWhenWritable(() -> servePull(pull));
      return true;
    }
    long movedOffset = pull.getMovedOffset();
    if (movedOffset >= 0) {
      answerPull(pull, pull.createOffsetMovedResponse(movedOffset, 0, movedOffset));
      return true;
    }
    // The client may have abandoned this pull in a seek, so only its next one can be moved.
    if ((pull.isLongPoll() && offsets.getTracker().isRefused(pull))
        || offsets.getTracker().mayDiscardReset(pull)
        || (pull.isLongPoll() && gateway.getQueues().isDeleted(pull.getQueue().topic()))
        || !tryUpdateQueue(pull)) {
      redirectToMaster(pull);
      return true;
    }
    OptionalLong resetOffset =
        offsets.getTracker().takeResetOffset(pull.getSession(), pull.getGroup(), pull.getQueue());
    resetOffset.ifPresent(
        offset -> answerPull(pull, pull.createOffsetMovedResponse(offset, 0, offset)));
    Duration deferral = pull.getDeferral();
    if (resetOffset.isEmpty() && deferral != null) {
      gateway.getRuntime().schedule(deferral, () -> redirectToMaster(pull));
    }
    return resetOffset.isPresent() || deferral != null;
  }

  /** Returns false if the client must repeat the pull, because a split decides how it continues. */
  private boolean tryUpdateQueue(Pull pull) {
    LocalQueue queue = gateway.getQueues().updateQueue(pull.getQueue());
    if (!queue.metadata().hashRange().equals(pull.getQueue().metadata().hashRange())
        && (pull.isSequential() || pull.isLitePull())) {
      return false;
    }
    pull.setQueue(queue);
    return true;
  }

  /** Returns false, and does nothing, if the filter is too costly for the event loop. */
  private boolean tryReadTail(Pull pull, QueueTail tail) {
    if (!tail.isVerified()) {
      if (hasExpired(pull) && pull.isSequential()) {
        redirectToMaster(pull);
      } else {
        tail.addWaitingPull(pull);
      }
      return true;
    }
    List<EncodedMessage> candidates = tail.getMessagesFrom(pull.getOffset());
    PullFilter filter = candidates.isEmpty() ? PullFilter.ALL : pull.getFilter();
    if (!filter.isCheapFor(candidates)) {
      return false;
    }
    List<byte[]> messages = pull.takeMessages(filter, candidates, tail.getEndOffset(), () -> false);
    if (!messages.isEmpty() || pull.getOffset() < tail.getEndOffset() || hasExpired(pull)) {
      sendMessages(pull, messages, tail.getMinOffset(), tail.getEndOffset());
    } else if (!pull.isFromPushConsumer() && pull.getQueue().metadata().isSealed()) {
      // The cache's sweep is too coarse for the wait of computeWait.
      gateway
          .getRuntime()
          .schedule(
              Duration.ofNanos(Math.max(0, pull.getDeadlineNanos() - gateway.getMonotonicNanos())),
              () -> servePull(pull));
    } else {

      tail.addWaitingPull(pull);
    }
    return true;
  }

  private CompletableFuture<Void> readInTurn(Pull pull) {
    if (tryServeWithoutReading(pull)) {
      return CompletableFuture.allOf();
    }
    QueueTail tail = findCoveringTail(pull);
    if (tail != null) {
      return tryReadTail(pull, tail)
          ? CompletableFuture.allOf()
          : evaluator
              .takeMessages(pull, tail.getMessagesFrom(pull.getOffset()), tail.getEndOffset())
              .thenAccept(
                  messages ->
                      sendMessages(pull, messages, tail.getMinOffset(), tail.getEndOffset()));
    }
    // Messages name a node of their group, at which a client can look them up.
    return brokers
        .loadStoreHost(pull.getQueue().getGroupId())
        .exceptionally(_ -> HostAddress.UNKNOWN)
        .thenCompose(
            _ -> confirmedOffsets.loadOffsets(pull, offsets.getRestoredOffsets().isChecked(pull)))
        .thenCompose(response -> readConfirmed(pull, response));
  }

  private CompletableFuture<Void> readConfirmed(Pull pull, GetOffsetsResponse response) {
    if (!tryUpdateQueue(pull)) {
      redirectToMaster(pull);
      return CompletableFuture.allOf();
    }
    // A witness can report a rollback while the node runs. The next pull finds the new base.
    if (response.getOffsetBase() > pull.getOffsetBase()) {
      redirectToMaster(pull);
      return CompletableFuture.allOf();
    }
    if (!offsets.getRestoredOffsets().checkPull(pull, response)) {
      servePull(pull);
      return CompletableFuture.allOf();
    }
    QueueDescription queue = response.offsets();
    long offset = pull.getOffset();
    if (offset < queue.endOffset()) {
      int count =
          pull.getFilter().delivered().selectsAll() ? pull.getMaxCount() : Pull.MAX_EXAMINED_COUNT;
      long endOffset = Math.min(queue.endOffset(), Math.max(offset, queue.startOffset()) + count);
      return reader
          .fetchExactRange(pull.getQueue(), offset, endOffset, pull.getMaxBytes())
          .thenCompose(range -> finishFetch(pull, range, queue));
    }
    if (offset > queue.endOffset()) {
      return offsets
          .getRestoredOffsets()
          .findValidOffset(pull, queue)
          .thenAccept(
              nextOffset ->
                  answerPull(
                      pull,
                      pull.createOffsetMovedResponse(
                          nextOffset, queue.startOffset(), queue.endOffset())));
    }
    if (hasExpired(pull)) {
      sendMessages(pull, List.of(), queue.startOffset(), queue.endOffset());
    } else {
      getCache(pull.getQueue()).followQueue(pull.getQueue(), queue);
      servePull(pull);
    }
    return CompletableFuture.allOf();
  }

  private CompletableFuture<Void> finishFetch(
      Pull pull, FetchedRange range, QueueDescription queue) {
    if (pull.getSession().getConnection().isSaturated()) {
      servePull(pull);
      return CompletableFuture.allOf();
    }
    if (range.endOffset() == pull.getOffset()) {
      throw new RequestException(
          ErrorCode.REPLICA_UNAVAILABLE,
          "the replica has not yet applied offset " + pull.getOffset(),
          false);
    }
    return takeFetchedMessages(pull, range)
        .thenAccept(messages -> sendFetchedMessages(pull, messages, queue));
  }

  private CompletableFuture<List<byte[]>> takeFetchedMessages(Pull pull, FetchedRange range) {
    return evaluator.takeMessages(
        pull,
        range.messages().stream().map(LocatedMessage::encodeDelivery).toList(),
        range.endOffset());
  }

  private void sendFetchedMessages(Pull pull, List<byte[]> messages, QueueDescription queue) {
    // A busy queue has grown again by the time of the next pull, which would thus never find its
    // end.
    if (pull.isLongPoll() && pull.getOffset() == queue.endOffset()) {
      getCache(pull.getQueue()).followQueue(pull.getQueue(), queue);
    }
    sendMessages(pull, messages, queue.startOffset(), queue.endOffset());
  }

  private void sendMessages(Pull pull, List<byte[]> messages, long minOffset, long maxOffset) {
    CompletableFuture<Boolean> check = mergedOffsets.checkResponse(pull, messages.size());
    if (check == null) {
      sendCheckedMessages(pull, messages, minOffset, maxOffset);
      return;
    }
    var _ =
        check.whenComplete(
            (isValid, failure) -> {
              if (failure == null && isValid) {
                sendCheckedMessages(pull, messages, minOffset, maxOffset);
              } else {
                pull.discardMessages();
                gateway
                    .getRuntime()
                    .schedule(
                        failure == null ? Duration.ZERO : RETRY_DELAY,
                        () -> redirectToMaster(pull));
              }
            });
  }

  private void sendCheckedMessages(
      Pull pull, List<byte[]> messages, long minOffset, long maxOffset) {
    if (pull.isLitePull()) {
      offsets.getTracker().getPosition(pull).endOffset = maxOffset;
    }
    long lagMs = backlog.recordResponse(pull, maxOffset);
    int brokerId =
        pull.isFromPushConsumer()
                && !pull.skipsAcknowledged()
                && broadcastStarts.allowsRedirect(pull)
            ? balancer.selectBrokerId(pull, messages.size(), lagMs)
            : PullBalancer.MASTER_ID;
    RemotingResponse response =
        pull.createMessageResponse(messages, minOffset, maxOffset, brokerId);
    if (messages.isEmpty() && pull.isAtReservedMessage()) {
      gateway.getRuntime().schedule(RESERVATION_DELAY, () -> answerPull(pull, response));
    } else {
      answerPull(pull, response);
    }
  }

  private void answerPull(Pull pull, RemotingResponse response) {
    pullCount--;
    offsets.getTracker().recordResponse(pull);
    pull.complete(response);
  }

  /**
   * An error makes a client pause for 1 to 3 s, so a failure that may pass sooner is retried here.
   */
  private void handleFailure(Pull pull, Throwable failure) {
    long ageNanos = gateway.getMonotonicNanos() - pull.getArrivalNanos();
    boolean isTransient = failure instanceof RequestException e && e.isRetryable();
    if (isTransient && ageNanos < gateway.getCluster().getRequestTimeout().toNanos()) {
      retryPull(pull);
    } else if (isTransient && pull.isFromPushConsumer()) {
      redirectToMaster(pull);
    } else {
      pullCount--;
      pull.completeExceptionally(failure);
    }
  }

  private void retryPull(Pull pull) {
    gateway.getRuntime().schedule(RETRY_DELAY, () -> servePull(pull));
  }

  private boolean hasExpired(Pull pull) {
    return gateway.getMonotonicNanos() - pull.getDeadlineNanos() >= 0;
  }
}
