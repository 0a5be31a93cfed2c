package io.pomelo.rocketmq.consumer;

import io.pomelo.client.inspection.LeaderRequests;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.PomeloException;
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
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** Reads, commits and resets the offsets of consumer groups, and reads those of queues. */
final class OffsetService {
  /**
   * RocketMQ starts a new group at offset 0, whatever the consumer's setting, while the queue's
   * first message is still in memory. Here that holds for a complete queue of up to this many
   * messages.
   */
  private static final long MAX_NEW_QUEUE_LENGTH = 100_000;

  private final Gateway gateway;
  private final SessionRegistry sessions;
  private final MessageReader reader;
  private final OffsetCommitter committer;
  private final ClientOffsets clientOffsets = new ClientOffsets();

  OffsetService(Gateway gateway, SessionRegistry sessions, MessageReader reader) {
    this.gateway = gateway;
    this.sessions = sessions;
    this.reader = reader;
    committer = new OffsetCommitter(gateway);
  }

  public void registerHandlers(RequestDispatcher dispatcher) {
    dispatcher.registerHandler(RequestCode.QUERY_CONSUMER_OFFSET, this::handleQuery);
    dispatcher.registerHandler(RequestCode.UPDATE_CONSUMER_OFFSET, this::handleUpdate);
    dispatcher.registerHandler(
        RequestCode.GET_MIN_OFFSET,
        request ->
            readOffsets(request).thenApply(offsets -> createResponse(offsets.startOffset())));
    dispatcher.registerHandler(
        RequestCode.GET_MAX_OFFSET,
        request -> readOffsets(request).thenApply(offsets -> createResponse(offsets.endOffset())));
    dispatcher.registerHandler(RequestCode.SEARCH_OFFSET_BY_TIMESTAMP, this::handleSearch);
    dispatcher.registerHandler(
        RequestCode.GET_EARLIEST_MSG_STORETIME,
        request ->
            gateway
                .loadQueue(request)
                .thenCompose(queue -> reader.findFirstSince(queue, 0))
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
              clientOffsets.setState(member, group, queue, new Reset(offset, false)));
    }
    // Committing offset 0 changes no progress, but creates a missing subscription.
    offsets.keySet().forEach(queue -> committer.addCommit(group, queue, KeyHash.NO_KEY, 0, false));
    return committer.runBetweenCommits(
        group,
        () ->
            new LeaderRequests(gateway.getCluster())
                .changeProgress(
                    new SubscriptionId(group, topic.topicId()),
                    ChangeProgressRequest.Action.RESET,
                    offsets.entrySet().stream()
                        .map(entry -> Map.entry(entry.getKey().metadata(), entry.getValue()))
                        .toList()));
  }

  CompletableFuture<?> flushCommits(String group) {
    return committer.flushCommits(group);
  }

  /** Commits what a pull implies. {@code commitOffset} is negative if the pull carries none. */
  void recordPull(Pull pull, long commitOffset) {
    ClientSession session = pull.getSession();
    ClientOffsets.State state = clientOffsets.findState(session, pull.getGroup(), pull.getQueue());
    if (state instanceof Reset reset) {
      if (reset.isAnnounced()) {
        clientOffsets.clearState(session, pull.getGroup(), pull.getQueue());
      }
      return;
    }
    if (state != null) {
      clientOffsets.clearState(session, pull.getGroup(), pull.getQueue());
    }
    long offset = state == null ? commitOffset : pull.getOffset();
    if (offset >= 0) {
      committer.addCommit(pull.getGroup(), pull.getQueue(), session.getHolderId(), offset, false);
    }
  }

  /** Returns, once, the offset to which the queue was reset since the client's last pull. */
  OptionalLong takeResetOffset(Pull pull) {
    if (clientOffsets.findState(pull.getSession(), pull.getGroup(), pull.getQueue())
            instanceof Reset reset
        && !reset.isAnnounced()) {
      clientOffsets.setState(
          pull.getSession(), pull.getGroup(), pull.getQueue(), new Reset(reset.offset(), true));
      return OptionalLong.of(reset.offset());
    }
    return OptionalLong.empty();
  }

  private CompletableFuture<RemotingResponse> handleQuery(RemotingRequest request) {
    ClientSession session = sessions.getSession(request);
    String group = request.getGroup();
    return gateway
        .loadQueue(request)
        .thenCompose(
            queue -> {
              clientOffsets.clearState(session, group, queue);
              return committer
                  .flushCommits(group)
                  .thenCompose(_ -> gateway.readOffsets(queue, group))
                  .thenApply(offsets -> selectStartOffset(request, session, queue, offsets));
            })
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

  private RemotingResponse selectStartOffset(
      RemotingRequest request, ClientSession session, LocalQueue queue, QueueDescription offsets) {
    if (offsets.watermark() != QueueDescription.NO_SUBSCRIPTION) {
      return createResponse(offsets.watermark());
    }
    String group = request.getGroup();
    if (request.getBoolean("setZeroIfNotFound", true)) {
      if (offsets.startOffset() == 0 && offsets.endOffset() <= MAX_NEW_QUEUE_LENGTH) {
        committer.addCommit(group, queue, session.getHolderId(), 0, false);
        return createResponse(0);
      }
      clientOffsets.setState(session, group, queue, new Unstarted());
    }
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
    // Pull consumers and tools seek. A push consumer's lower offset is only outdated.
    ConsumerData consumer = session.findConsumer(group);
    boolean allowsRewind =
        consumer == null ? !request.getHeader().isOneWay() : !consumer.isPushConsumer();
    return gateway
        .loadQueue(request)
        .thenCompose(
            queue -> {
              if (!(clientOffsets.findState(session, group, queue) instanceof Reset)) {
                committer.addCommit(group, queue, session.getHolderId(), offset, allowsRewind);
              }
              return request.getHeader().isOneWay()
                  ? CompletableFuture.completedFuture(RemotingResponse.EMPTY)
                  : committer.flushCommits(group).thenApply(_ -> RemotingResponse.EMPTY);
            });
  }

  /** The upper boundary is the last message up to the time, and the lower one the first from it. */
  private CompletableFuture<RemotingResponse> handleSearch(RemotingRequest request) {
    long timeMs = Math.min(request.getLong("timestamp"), Long.MAX_VALUE - 1);
    int shift = request.getString("boundaryType", "").equalsIgnoreCase("UPPER") ? 1 : 0;
    return gateway
        .loadQueue(request)
        .thenCompose(queue -> reader.searchOffset(queue, timeMs + shift))
        .thenApply(offset -> createResponse(Math.max(0, offset - shift)));
  }

  private CompletableFuture<QueueDescription> readOffsets(RemotingRequest request) {
    return gateway.loadQueue(request).thenCompose(queue -> gateway.readOffsets(queue, ""));
  }

  private static RemotingResponse createResponse(long offset) {
    return RemotingResponse.ofField("offset", offset);
  }
}
