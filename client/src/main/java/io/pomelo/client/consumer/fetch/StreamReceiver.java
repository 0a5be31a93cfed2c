package io.pomelo.client.consumer.fetch;

import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.Callback;
import io.pomelo.client.cluster.ConnectionPool;
import io.pomelo.client.consumer.context.ConsumerContext;
import io.pomelo.client.consumer.options.Deadline;
import io.pomelo.client.consumer.queue.OwnedQueue;
import io.pomelo.client.consumer.queue.OwnedQueues;
import io.pomelo.client.consumer.queue.PrefetchBudget;
import io.pomelo.protocol.RecoveryEvent;
import io.pomelo.protocol.consumer.CloseStreamRequest;
import io.pomelo.protocol.consumer.OpenStreamRequest;
import io.pomelo.protocol.consumer.StreamQueue;
import io.pomelo.protocol.consumer.UpdateStreamRequest;
import io.pomelo.protocol.frame.FrameType;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one delivery stream open for a membership, on the best replica, and grants it credit.
 *
 * <p>A stream is opened without queues or credit, and replaces the current one only once the
 * replica has accepted it. Trying a preferred replica that is still down thus interrupts nothing.
 */
public final class StreamReceiver {
  private static final Logger LOGGER = LoggerFactory.getLogger(StreamReceiver.class);

  /** Silence is counted in polls, so that a pause of this process is not blamed on the replica. */
  private static final long MAX_SILENT_POLLS =
      Duration.ofMillis(700).dividedBy(ConsumerContext.POLL_INTERVAL);

  /**
   * When this many streams in a row were silent, the cause is more likely a frame that is large for
   * the network, so the limit on silence grows.
   */
  private static final int SILENT_STREAMS_PER_EXTENSION = 3;

  private static final Duration OPEN_TIMEOUT = Duration.ofMillis(700);
  private static final Duration DRAIN_TIMEOUT = Duration.ofMillis(700);

  /** Without a stream, the wait for one replica's response before another is asked too. */
  private static final Duration HEDGE_DELAY = Duration.ofMillis(100);

  private static final Duration RETRY_DELAY = Duration.ofMillis(50);
  private static final Duration SELECTION_INTERVAL = Duration.ofSeconds(1);

  private final ConsumerContext context;
  private final ConnectionPool connections;
  private final ReplicaSelector replicas;
  private final OwnedQueues queues;
  private final PrefetchBudget budget;
  private final long membershipId;
  private final Deadline nextSelection;

  /** The streams that are being opened, by node id. The first that is accepted is used. */
  private final Map<Integer, Integer> openingStreamIds = new HashMap<>();

  private int nodeId = ReplicaSelector.NO_NODE;
  private int streamId;
  private UpdateConfirmation confirmation;

  /** Credit granted and not yet received as records; negative when the broker has overdrawn. */
  private long creditBytes;

  private int silentPollCount;
  private int silentStreamCount;
  private boolean closed;

  public StreamReceiver(
      ConsumerContext context,
      ReplicaSelector replicas,
      OwnedQueues queues,
      PrefetchBudget budget,
      long membershipId) {
    this.context = context;
    this.connections = context.cluster().getConnections();
    this.replicas = replicas;
    this.queues = queues;
    this.budget = budget;
    this.membershipId = membershipId;
    this.nextSelection = new Deadline(context.getClock());
    this.confirmation = new UpdateConfirmation(context, nodeId);
  }

  public void poll() {
    if (isOpen() && ++silentPollCount > MAX_SILENT_POLLS * getTimeoutFactor()) {
      silentStreamCount++;
      abandonReplica(nodeId, "no frame arrived in time");
    }
    if (isOpen() && !confirmation.poll()) {
      abandonReplica(nodeId, "it does not receive the stream's updates");
    }
    if (!closed && nextSelection.hasPassed() && (!isOpen() || openingStreamIds.isEmpty())) {
      nextSelection.setAfter(isOpen() ? SELECTION_INTERVAL : HEDGE_DELAY);
      int selectedNodeId = replicas.selectNode(openingStreamIds.keySet());
      if (selectedNodeId != nodeId) {
        openStream(selectedNodeId);
      }
    }
    // Blocked keys or slow handlers may keep the free part below the threshold of returnCredit.
    if (creditBytes <= 0 && budget.getAvailableBytes() > 0) {
      updateQueues(List.of(), List.of());
    }
  }

  public boolean isCurrentStream(int sourceNodeId, int sourceStreamId) {
    return sourceNodeId == nodeId && sourceStreamId == streamId;
  }

  /** Records a DELIVER frame, after its messages have been added to the budget. */
  public void onFrameReceived(long recordBytes) {
    creditBytes -= recordBytes;
    confirmation.onFrameReceived(recordBytes);
    silentPollCount = 0;
    silentStreamCount = 0;
    returnCredit();
  }

  /** Grants the free part of the budget once it is a quarter of the whole. */
  public void returnCredit() {
    if (budget.getAvailableBytes() - creditBytes >= budget.getLimitBytes() / 4) {
      updateQueues(List.of(), List.of());
    }
  }

  /** Changes the queues of the open stream, if there is one, and grants all free credit. */
  public void updateQueues(List<Integer> removedQueueIds, List<OwnedQueue> addedQueues) {
    if (isOpen()) {
      int grantedBytes = (int) Math.max(0, budget.getAvailableBytes() - creditBytes);
      creditBytes += grantedBytes;
      confirmation.onUpdateSent();
      List<StreamQueue> positions =
          addedQueues.stream()
              .filter(OwnedQueue::isReadable)
              .map(
                  queue ->
                      new StreamQueue(queue.getQueueId(), queue.getEpoch(), queue.getNextOffset()))
              .toList();
      connections.sendOneWay(
          nodeId,
          FrameType.UPDATE_STREAM,
          new UpdateStreamRequest(streamId, grantedBytes, removedQueueIds, positions));
    }
  }

  /** Moves to another replica at the next poll, if the stream is on {@code failedNodeId}. */
  public void abandonReplica(int failedNodeId, String reason) {
    if (failedNodeId == nodeId) {
      LOGGER.debug(
          RecoveryEvent.DELIVERY_STREAM_MOVED.getMarker(),
          "Leaving the delivery stream of node {}: {}",
          nodeId,
          reason);
      replicas.reportFailure(nodeId);
      closeCurrentStream();
      nextSelection.setAfter(Duration.ZERO);
    }
  }

  /** Replaces the stream, so that the entries in transit are discarded. */
  public void reopenStream() {
    closeCurrentStream();
    nextSelection.setAfter(Duration.ZERO);
  }

  public void close() {
    closed = true;
    closeCurrentStream();
  }

  private boolean isOpen() {
    return nodeId != ReplicaSelector.NO_NODE;
  }

  private int getTimeoutFactor() {
    return 1 + silentStreamCount / SILENT_STREAMS_PER_EXTENSION;
  }

  private void openStream(int newNodeId) {
    int newStreamId = context.streamIds().getAsInt();
    openingStreamIds.put(newNodeId, newStreamId);
    connections.sendRequest(
        newNodeId,
        Call.withEmptyResponse(
            FrameType.OPEN_STREAM, new OpenStreamRequest(newStreamId, membershipId, 0)),
        OPEN_TIMEOUT.multipliedBy(getTimeoutFactor()),
        Callback.of(
            response -> drainAndSwitch(newNodeId, newStreamId),
            failure -> {
              openingStreamIds.remove(newNodeId, newStreamId);
              // After a timeout, the replica may still open the stream.
              sendClose(newNodeId, newStreamId);
              replicas.reportFailure(newNodeId);
              nextSelection.setAfter(RETRY_DELAY);
            }));
  }

  /**
   * Receives the records that are in transit on the current stream first. The new stream would send
   * them again, which a consumer whose link is the limit cannot afford.
   */
  private void drainAndSwitch(int newNodeId, int newStreamId) {
    if (!isOpen() || !Objects.equals(openingStreamIds.get(newNodeId), newStreamId)) {
      switchStream(newNodeId, newStreamId);
      return;
    }
    connections.sendRequest(
        nodeId,
        Call.withEmptyResponse(FrameType.CLOSE_STREAM, new CloseStreamRequest(streamId)),
        DRAIN_TIMEOUT,
        Callback.of(
            response -> switchStream(newNodeId, newStreamId),
            failure -> switchStream(newNodeId, newStreamId)));
  }

  private void switchStream(int newNodeId, int newStreamId) {
    if (!openingStreamIds.remove(newNodeId, newStreamId) || closed) {
      sendClose(newNodeId, newStreamId);
      return;
    }
    openingStreamIds.clear();
    nextSelection.setAfter(SELECTION_INTERVAL);
    closeCurrentStream();
    nodeId = newNodeId;
    streamId = newStreamId;
    confirmation = new UpdateConfirmation(context, nodeId);
    creditBytes = 0;
    silentPollCount = 0;
    updateQueues(List.of(), queues.listQueues());
  }

  private void closeCurrentStream() {
    if (isOpen()) {
      sendClose(nodeId, streamId);
      nodeId = ReplicaSelector.NO_NODE;
    }
  }

  private void sendClose(int targetNodeId, int targetStreamId) {
    connections.sendOneWay(
        targetNodeId, FrameType.CLOSE_STREAM, new CloseStreamRequest(targetStreamId));
  }
}
