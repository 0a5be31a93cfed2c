package io.pomelo.broker.consumer.delivery;

import io.pomelo.broker.admission.ReplicaBacklog;
import io.pomelo.broker.consumer.state.AssignmentListener;
import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.consumer.state.TagFilter;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.consumer.CloseStreamRequest;
import io.pomelo.protocol.consumer.FetchRequest;
import io.pomelo.protocol.consumer.OpenStreamRequest;
import io.pomelo.protocol.consumer.StreamQueue;
import io.pomelo.protocol.consumer.UpdateStreamRequest;
import io.pomelo.protocol.frame.ClientConnection;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.security.Principal;
import io.pomelo.storage.index.QueueIndexStore;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Serves the stream requests. An assignment is checked once, when its queue is added, and the
 * cursor is closed by the command that ends the assignment, so sending a record needs no lookup in
 * the group state.
 */
public final class StreamService implements AssignmentListener {
  private static final long CHECK_INTERVAL_NANOS =
      TimeUnit.MILLISECONDS.toNanos(OpenStreamRequest.KEEP_ALIVE_INTERVAL_MS / 2);

  /** Each may have a cursor in every queue. A node's RocketMQ adapter needs one. */
  static final int MAX_READER_STREAMS = 8;

  private final BrokerContext context;
  private final QueueTable queueTable;
  private final QueueIndexStore indexStore;
  private final GroupState groups;
  private final ReadScheduler readScheduler;
  private final ReplicaHealth health;
  private final DeliveryMonitor monitor;
  private final CachedReader cachedReader;
  private final UnappliedAssignments unappliedAssignments;
  private final StreamTable streams;
  private final RecordLocator locator;
  private final LiveDelivery liveDelivery;
  private long lastCheckNanos;

  /** Readers' streams are registered under negative ids, which no membership has. */
  private long lastReaderId;

  public StreamService(
      BrokerContext context,
      QueueTable queueTable,
      GroupState groups,
      ReadScheduler readScheduler,
      ReplicaHealth health,
      ReplicaBacklog backlog) {
    this.context = context;
    this.queueTable = queueTable;
    this.groups = groups;
    this.readScheduler = readScheduler;
    this.health = health;
    indexStore = queueTable.getIndexStore();
    streams =
        new StreamTable(
            new CursorIndex(indexStore::getEndOffset),
            new RoundPacer(context.clock().getMonotonicNanos()));
    monitor = new DeliveryMonitor(context.clock(), streams, groups, backlog);
    locator = new RecordLocator(context.recordReader(), context.allocator());
    cachedReader = new CachedReader(queueTable, locator, context.recordIds(), context.dispatcher());
    liveDelivery = new LiveDelivery(streams, cachedReader);
    unappliedAssignments = new UnappliedAssignments(context.clock());
    lastCheckNanos = context.clock().getMonotonicNanos();
    groups.addListener(this);
    queueTable.getListeners().addNarrowingListener(this::closeReaderStreams);
    context
        .dispatcher()
        .registerRequestHandler(FrameType.OPEN_STREAM, OpenStreamRequest::decode, this::handleOpen);
    context
        .dispatcher()
        .registerRequestHandler(
            FrameType.UPDATE_STREAM, UpdateStreamRequest::decode, this::handleUpdate);
    context
        .dispatcher()
        .registerRequestHandler(
            FrameType.CLOSE_STREAM, CloseStreamRequest::decode, this::handleClose);
  }

  public void onMessagePublished(
      int queueId, long offset, long position, int size, int checksum, int tagHash) {
    liveDelivery.deliverRecord(queueId, offset, position, size, checksum, tagHash);
  }

  /** Returns whether the streams of the queue receive each message as it is published. */
  public boolean hasRoute(int queueId) {
    return streams.getCursorIndex().getRoute(queueId) != StreamRoute.NONE;
  }

  /** Loads the routes of the first {@code count} queues into the processor's cache. */
  public long prefetchQueues(int[] queueIds, int count) {
    CursorIndex cursorIndex = streams.getCursorIndex();
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += cursorIndex.getRoute(queueIds[i]);
    }
    return sum;
  }

  /** Removes the topic from readers' streams. Those of members lose it with their grants. */
  public void onTopicDeleted(TopicMetadata topic) {
    for (DeliveryStream stream : listReaderStreams()) {
      topic.listQueues(context.groupId()).forEach(queue -> stream.removeQueue(queue.queueId()));
    }
  }

  /** A reader has no assignment whose end would tell it that the queue has lost keys. */
  private void closeReaderStreams(int queueId) {
    for (DeliveryStream stream : listReaderStreams()) {
      if (stream.hasQueue(queueId)) {
        stream.fail(ErrorCode.REPLICA_UNAVAILABLE, "queue " + queueId + " was split or moved");
      }
    }
  }

  /** Returns the number of records sent from the cache, without the {@link ReadScheduler}. */
  public long getCopiedRecordCount() {
    return cachedReader.getCopiedRecordCount();
  }

  public void poll() {
    long nowNanos = context.clock().getMonotonicNanos();
    streams.getPacer().setPacingShare(context.log().getPacingShare());
    if (streams.serveStreams(cachedReader, context.log().getApplyLagBytes(), nowNanos)) {
      context.requestPoll();
    }
    locator.releaseBuffers();
    monitor.poll();
    if (nowNanos - lastCheckNanos >= CHECK_INTERVAL_NANOS) {
      lastCheckNanos = nowNanos;
      checkStreams(nowNanos);
    }
  }

  public void onConnectionClosed(ClientConnection connection) {
    streams.removeConnection(connection);
  }

  /** Closes all streams, and tells their clients to use another replica. */
  public void closeStreams(String reason) {
    streams.listStreams().forEach(stream -> stream.fail(ErrorCode.REPLICA_UNAVAILABLE, reason));
    locator.releaseBuffers();
  }

  @Override
  public void onAssignmentChanged(long membershipId) {
    DeliveryStream stream = streams.findStream(membershipId);
    if (stream != null) {
      addQueues(stream, unappliedAssignments.takeQueues(stream));
    }
  }

  @Override
  public void onMembershipEnded(long membershipId) {
    DeliveryStream stream = streams.findStream(membershipId);
    if (stream != null) {
      stream.fail(ErrorCode.UNKNOWN_MEMBER, GroupState.describeUnknownMember(membershipId));
    }
  }

  @Override
  public void onAssignmentEnded(long membershipId, int queueId) {
    DeliveryStream stream = streams.findStream(membershipId);
    if (stream != null) {
      stream.removeQueue(queueId);
    }
  }

  private void checkStreams(long nowNanos) {
    unappliedAssignments.expireWaits(nowNanos);
    health.measureLag(nowNanos);
    String reason = health.findUnavailabilityReason();
    if (reason == null) {
      streams.listStreams().forEach(stream -> stream.getOutput().sendKeepAliveIfIdle());
      streams.listStreams().forEach(DeliveryStream::retryRemoteReads);
    } else {
      closeStreams(reason);
    }
  }

  private void handleOpen(Request request, OpenStreamRequest open) {
    boolean isReader = open.membershipId() == FetchRequest.NO_MEMBERSHIP;
    long membershipId = isReader ? --lastReaderId : open.membershipId();
    health.checkAvailabilityForNewStream();
    monitor.checkCapacityForNewStream();
    if (isReader && listReaderStreams().size() >= MAX_READER_STREAMS) {
      throw new PomeloException(
          ErrorCode.OVERLOADED,
          "the replica has reached the limit of "
              + MAX_READER_STREAMS
              + " streams without a membership");
    }
    if (!isReader && groups.hasMembershipEnded(membershipId)) {
      throw new PomeloException(
          ErrorCode.UNKNOWN_MEMBER, GroupState.describeUnknownMember(membershipId));
    }
    if (streams.findStream(request.connection(), open.streamId()) != null) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT,
          "stream " + open.streamId() + " is already open on this connection");
    }
    DeliveryStream previous = streams.findStream(membershipId);
    if (previous != null) {
      previous.fail(
          ErrorCode.STREAM_NOT_FOUND, "membership " + membershipId + " has opened another stream");
    }
    StreamOutput output =
        new StreamOutput(request.connection(), open.streamId(), open.creditBytes());
    DeliveryStream stream =
        new DeliveryStream(membershipId, output, streams, indexStore, readScheduler);
    streams.addStream(stream);
    request.sendResponse(Encodable.EMPTY);
    if (!isReader && !groups.isEpochApplied(membershipId, 0)) {
      unappliedAssignments.addQueues(stream, List.of());
    }
  }

  private void handleUpdate(Request request, UpdateStreamRequest update) {
    DeliveryStream stream = streams.findStream(request.connection(), update.streamId());
    if (stream == null) {
      throw new PomeloException(
          ErrorCode.STREAM_NOT_FOUND,
          "stream " + update.streamId() + " is not open on this connection");
    }
    // No record of a removed or repositioned queue may follow the response.
    stream.getOutput().flushFrame();
    request.sendResponse(Encodable.EMPTY);
    stream.addCredit(update.creditBytes());
    for (int queueId : update.removedQueueIds()) {
      unappliedAssignments.removeQueue(stream, queueId);
      stream.removeQueue(queueId);
    }
    addQueues(stream, update.addedQueues());
  }

  private void handleClose(Request request, CloseStreamRequest close) {
    DeliveryStream stream = streams.findStream(request.connection(), close.streamId());
    if (stream != null) {
      stream.close();
    }
    request.sendResponse(Encodable.EMPTY);
  }

  private List<DeliveryStream> listReaderStreams() {
    return streams.listStreams().stream().filter(stream -> stream.getMembershipId() < 0).toList();
  }

  private void addReaderQueues(DeliveryStream stream, Collection<StreamQueue> queues) {
    for (StreamQueue queue : queues) {
      if (queueTable.findTopic(queue.queueId()) == null) {
        stream.fail(ErrorCode.TOPIC_NOT_FOUND, "the replica has no queue " + queue.queueId());
        return;
      }
      stream.addQueue(queue.queueId(), queue.offset(), TagFilter.ofReader(queue.epoch()));
    }
  }

  /** Fails a stream whose connection may not use its membership, which may have gained topics. */
  private boolean authorizeStream(DeliveryStream stream) {
    Principal principal = stream.getOutput().getConnection().getPrincipal();
    try {
      if (!principal.isTrusted()) {
        groups.checkMembershipAccess(principal, stream.getMembershipId());
      }
      return true;
    } catch (PomeloException denial) {
      stream.fail(denial.getErrorCode(), denial.getMessage());
      return false;
    }
  }

  private void addQueues(DeliveryStream stream, Collection<StreamQueue> queues) {
    long membershipId = stream.getMembershipId();
    if (membershipId < 0) {
      addReaderQueues(stream, queues);
      return;
    }
    if (!queues.isEmpty() && !authorizeStream(stream)) {
      return;
    }
    List<StreamQueue> unappliedQueues = new ArrayList<>();
    for (StreamQueue queue : queues) {
      TagFilter tagFilter =
          groups.findAssignmentFilter(membershipId, queue.queueId(), queue.epoch());
      if (tagFilter != null) {
        stream.addQueue(queue.queueId(), queue.offset(), tagFilter);
      } else if (!groups.isEpochApplied(membershipId, queue.epoch())) {
        unappliedQueues.add(queue);
      }
    }
    if (!unappliedQueues.isEmpty()) {
      unappliedAssignments.addQueues(stream, unappliedQueues);
    }
  }
}
