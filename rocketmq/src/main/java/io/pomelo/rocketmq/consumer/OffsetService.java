package io.pomelo.rocketmq.consumer;

import io.pomelo.client.inspection.LeaderRequests;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.consumer.CommitOffsetsRequest;
import io.pomelo.protocol.consumer.CommitOffsetsRequest.OffsetCommit;
import io.pomelo.protocol.consumer.GetOffsetsResponse;
import io.pomelo.protocol.consumer.QueueDescription;
import io.pomelo.protocol.inspection.ChangeProgressRequest;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.rocketmq.cluster.Gateway;
import io.pomelo.rocketmq.cluster.LocalQueue;
import io.pomelo.rocketmq.cluster.MessageReader;
import io.pomelo.rocketmq.consumer.ClientOffsets.Reset;
import io.pomelo.rocketmq.consumer.ClientOffsets.Unstarted;
import io.pomelo.rocketmq.message.StoreLocation;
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
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntConsumer;

/** Reads, commits and resets the offsets of consumer groups, and reads those of queues. */
final class OffsetService {
  /** The holder id of a consumer that commits before its connection's first heartbeat. */
  private static final long UNIDENTIFIED_CONSUMER = -1;

  private final Gateway gateway;
  private final SessionRegistry sessions;
  private final MessageReader reader;
  private final OffsetCommitter committer;
  private final FirstOffsets firstOffsets;
  private final BroadcastStarts broadcastStarts;
  private final ClientOffsets clientOffsets = new ClientOffsets();
  private final RestoredOffsets restoredOffsets;
  private IntConsumer resetListener = _ -> {};

  OffsetService(
      Gateway gateway,
      SessionRegistry sessions,
      MessageReader reader,
      BroadcastStarts broadcastStarts) {
    this.broadcastStarts = broadcastStarts;
    this.gateway = gateway;
    this.sessions = sessions;
    this.reader = reader;
    firstOffsets = new FirstOffsets(gateway, reader);
    committer = new OffsetCommitter(gateway, this::handleResetCommit);
    restoredOffsets = new RestoredOffsets(reader, clientOffsets);
  }

  RestoredOffsets getRestoredOffsets() {
    return restoredOffsets;
  }

  /** {@code listener} receives the id of each queue in which a client has to be told of a reset. */
  void setResetListener(IntConsumer listener) {
    resetListener = listener;
  }

  public void registerHandlers(RequestDispatcher dispatcher) {
    dispatcher.registerHandler(RequestCode.QUERY_CONSUMER_OFFSET, this::handleQuery);
    dispatcher.registerHandler(RequestCode.UPDATE_CONSUMER_OFFSET, this::handleUpdate);
    dispatcher.registerHandler(
        RequestCode.GET_MIN_OFFSET,
        request ->
            readOffset(
                request,
                queue -> gateway.readOffsets(queue).thenApply(QueueDescription::startOffset)));
    dispatcher.registerHandler(RequestCode.GET_MAX_OFFSET, this::handleEndQuery);
    dispatcher.registerHandler(RequestCode.SEARCH_OFFSET_BY_TIMESTAMP, this::handleSearch);
    dispatcher.registerHandler(
        RequestCode.GET_EARLIEST_MSG_STORETIME,
        request ->
            gateway
                .applyToQueue(
                    request,
                    queue -> reader.findFirstSince(queue, 0),
                    Optional.<StoreLocation>empty())
                .thenApply(
                    first ->
                        RemotingResponse.ofField(
                            "timestamp", first.map(StoreLocation::storedAtMs).orElse(-1L))));
  }

  /** Sets a group's offsets. Each connected member learns of it from its next pull of a queue. */
  CompletableFuture<?> resetOffsets(
      String group, TopicMetadata topic, Map<LocalQueue, Long> offsets) {
    for (ClientSession member : sessions.listConsumers(group)) {
      offsets.forEach(
          (queue, offset) ->
              clientOffsets.setState(member, group, queue.getQueueId(), new Reset(offset, false)));
    }
    // Committing offset 0 changes no progress, but creates a missing subscription.
    offsets
        .keySet()
        .forEach(
            queue -> committer.addCommit(group, queue, CommitOffsetsRequest.NO_HOLDER, 0, false));
    CompletableFuture<?> reset =
        committer.runBetweenCommits(
            group,
            () ->
                new LeaderRequests(gateway.getCluster())
                    .changeProgress(
                        new SubscriptionId(group, topic.topicId()),
                        ChangeProgressRequest.Action.RESET,
                        offsets.entrySet().stream()
                            .map(entry -> Map.entry(entry.getKey().metadata(), entry.getValue()))
                            .toList()));
    offsets.keySet().forEach(queue -> resetListener.accept(queue.getQueueId()));
    return reset;
  }

  CompletableFuture<?> flushCommits(String group) {
    return committer.flushCommits(group);
  }

  CompletableFuture<?> flushAllCommits() {
    return committer.flushAllCommits();
  }

  /** Commits what a pull implies. {@code commitOffset} is negative if the pull carries none. */
  void recordPull(Pull pull, long commitOffset) {
    ClientSession session = pull.getSession();
    ClientOffsets.State state =
        clientOffsets.findState(session, pull.getGroup(), pull.getQueue().getQueueId());
    if (state instanceof Reset reset) {
      if (reset.isAnnounced()) {
        var _ =
            committer.confirmReset(
                pull.getGroup(), pull.getQueue(), session.getHolderId(), reset.offset());
        clientOffsets.clearState(session, pull.getGroup(), pull.getQueue().getQueueId());
      }
      return;
    }
    if (state != null) {
      clientOffsets.clearState(session, pull.getGroup(), pull.getQueue().getQueueId());
    }
    long offset = state == null ? commitOffset : pull.getOffset();
    if (offset >= 0) {
      committer.addCommit(pull.getGroup(), pull.getQueue(), session.getHolderId(), offset, false);
    }
  }

  /** Returns, once, the offset to which the queue was reset since the client's last pull. */
  OptionalLong takeResetOffset(Pull pull) {
    if (clientOffsets.findState(pull.getSession(), pull.getGroup(), pull.getQueue().getQueueId())
            instanceof Reset reset
        && !reset.isAnnounced()) {
      clientOffsets.setState(
          pull.getSession(),
          pull.getGroup(),
          pull.getQueue().getQueueId(),
          new Reset(reset.offset(), true));
      return OptionalLong.of(reset.offset());
    }
    return OptionalLong.empty();
  }

  /** Handles a reset that was made with the native protocol, or through another node. */
  private void handleResetCommit(String group, OffsetCommit commit) {
    for (ClientSession member : sessions.listConsumers(group)) {
      if (member.getHolderId() == commit.holderId()
          && clientOffsets.findState(member, group, commit.queueId()) == null) {
        clientOffsets.setState(member, group, commit.queueId(), new Reset(commit.offset(), false));
        resetListener.accept(commit.queueId());
      }
    }
  }

  private CompletableFuture<RemotingResponse> handleQuery(RemotingRequest request) {
    ClientSession session = sessions.getSession(request);
    return gateway
        .applyToQueue(request, queue -> readStartOffset(request, session, queue), createResponse(0))
        .whenComplete(
            (_, failure) -> {
              // An older client takes any error for "no offset", and then skips the queue's
              // backlog.
              if (failure != null
                  && request.getHeader().version() < RemotingHeader.VERSION_5_5_1
                  && !(RequestDispatcher.unwrapFailure(failure) instanceof PomeloException e
                      && e.getErrorCode() == ErrorCode.TOPIC_NOT_FOUND)) {
                request.getConnection().close();
              }
            });
  }

  private CompletableFuture<RemotingResponse> readStartOffset(
      RemotingRequest request, ClientSession session, LocalQueue queue) {
    String group = request.getGroup();
    return committer
        .runAfterCommitsOf(
            group,
            queue,
            () -> {
              clientOffsets.clearState(session, group, queue.getQueueId());
              return gateway.readOffsets(queue, group);
            })
        .thenCompose(
            response -> {
              long watermark = response.offsets().watermark();
              return response.isReset()
                  ? committer
                      .confirmReset(group, queue, session.getHolderId(), watermark)
                      .thenApply(_ -> createResponse(watermark))
                  : selectStartOffset(request, session, queue, response);
            });
  }

  private CompletableFuture<RemotingResponse> selectStartOffset(
      RemotingRequest request, ClientSession session, LocalQueue queue, GetOffsetsResponse state) {
    if (state.offsets().watermark() != QueueDescription.NO_SUBSCRIPTION) {
      return CompletableFuture.completedFuture(createResponse(state.offsets().watermark()));
    }
    String group = request.getGroup();
    if (request.getBoolean("setZeroIfNotFound", true)) {
      CompletableFuture<Long> start =
          firstOffsets.findOffset(session.findConsumer(group), queue, state);
      if (start != null) {
        return start.thenApply(
            offset -> {
              committer.addCommit(group, queue, session.getHolderId(), offset, false);
              return createResponse(offset);
            });
      }
      clientOffsets.setState(session, group, queue.getQueueId(), new Unstarted());
    }
    return CompletableFuture.completedFuture(
        RemotingResponse.ofError(
            ResponseCode.QUERY_NOT_FOUND,
            "consumer group '" + group + "' has no offset in this queue"));
  }

  private CompletableFuture<RemotingResponse> handleUpdate(RemotingRequest request) {
    ClientSession session = sessions.getSession(request);
    String group = request.getGroup();
    long offset = request.getLong("commitOffset");
    if (offset < 0) {
      throw new RemotingException(
          ResponseCode.INVALID_PARAMETER, "commitOffset " + offset + " is negative");
    }
    // Pull consumers and tools seek. A push consumer's lower offset is only outdated.
    ConsumerData consumer = session.findConsumer(group);
    boolean allowsRewind = consumer == null || !consumer.isPushConsumer();
    // Tools wait for the response. Only their commits may override a reset.
    long holderId =
        session.getHolderId() == CommitOffsetsRequest.NO_HOLDER && request.getHeader().isOneWay()
            ? UNIDENTIFIED_CONSUMER
            : session.getHolderId();
    return gateway.applyToQueue(
        request,
        queue -> {
          if (!(clientOffsets.findState(session, group, queue.getQueueId()) instanceof Reset)) {
            committer.addCommit(group, queue, holderId, offset, allowsRewind);
          }
          return request.getHeader().isOneWay()
              ? CompletableFuture.completedFuture(RemotingResponse.EMPTY)
              : committer.flushCommits(group).thenApply(_ -> RemotingResponse.EMPTY);
        },
        RemotingResponse.EMPTY);
  }

  private CompletableFuture<RemotingResponse> handleEndQuery(RemotingRequest request) {
    ClientSession session = sessions.getSession(request);
    return gateway
        .applyToQueue(
            request, queue -> gateway.readOffsets(queue).thenApply(QueueDescription::endOffset), 0L)
        .thenApply(
            offset -> {
              broadcastStarts.recordEndQuery(session, request, offset);
              return createResponse(offset);
            });
  }

  /** The upper boundary is the last message up to the time, and the lower one the first from it. */
  private CompletableFuture<RemotingResponse> handleSearch(RemotingRequest request) {
    long timeMs = Math.min(request.getLong("timestamp"), Long.MAX_VALUE - 1);
    int shift = request.getString("boundaryType", "").equalsIgnoreCase("UPPER") ? 1 : 0;
    ClientSession session = sessions.getSession(request);
    return gateway
        .applyToQueue(
            request,
            queue ->
                reader
                    .searchOffset(queue, timeMs + shift)
                    .thenApply(offset -> Math.max(0, offset - shift)),
            0L)
        .thenApply(
            offset -> {
              broadcastStarts.recordSearch(session, request, offset);
              return createResponse(offset);
            });
  }

  private CompletableFuture<RemotingResponse> readOffset(
      RemotingRequest request, Function<LocalQueue, CompletableFuture<Long>> query) {
    return gateway.applyToQueue(request, query, 0L).thenApply(OffsetService::createResponse);
  }

  private static RemotingResponse createResponse(long offset) {
    return RemotingResponse.ofField("offset", offset);
  }
}
