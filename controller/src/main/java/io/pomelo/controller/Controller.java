package io.pomelo.controller;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.ClientConnection;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.frame.RequestHandler;
import io.pomelo.protocol.metadata.AlterTopicRequest;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.CreateTopicRequest;
import io.pomelo.protocol.metadata.DeleteTopicRequest;
import io.pomelo.protocol.metadata.MetadataChangeRequest;
import io.pomelo.protocol.metadata.MetadataChangeResponse;
import io.pomelo.protocol.metadata.UpdateNodeRequest;
import io.pomelo.protocol.metadata.WatchMetadataRequest;
import io.pomelo.raft.machine.Proposer;
import io.pomelo.raft.machine.ReplicatedLog;
import io.pomelo.raft.machine.StateMachine;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import java.util.UUID;

/**
 * Serves metadata changes and watches. A command's type is the code of its {@link FrameType}, and
 * its body is the request.
 */
public final class Controller implements StateMachine, RequestHandler {
  private static final String CHECKPOINT_SECTION = "controller";

  private final Proposer proposer;
  private final MetadataCatalog catalog;
  private final MetadataWatches watches;

  /**
   * Restores the state from {@code checkpoint}, or starts at {@code initialMetadata} without one.
   */
  public Controller(
      ReplicatedLog log, Checkpoint checkpoint, ClusterMetadata initialMetadata, Clock clock) {
    ByteBuf section = checkpoint.getSection(CHECKPOINT_SECTION);
    this.proposer = new Proposer(log);
    this.catalog =
        section == null ? new MetadataCatalog(initialMetadata) : MetadataCatalog.decode(section);
    this.watches = new MetadataWatches(clock);
  }

  public ClusterMetadata getMetadata() {
    return catalog.getMetadata();
  }

  @Override
  public void handleRequest(Request request, ByteBuf body) {
    if (request.type() == FrameType.WATCH_METADATA) {
      handleWatch(request, request.decodeBody(body, WatchMetadataRequest::decode));
    } else {
      MetadataChangeRequest change =
          request.decodeBody(body, source -> decodeChange(request.type(), source));
      proposer.proposeRequest(request, request.type().getCode(), change);
    }
  }

  @Override
  public void onConnectionClosed(ClientConnection connection) {
    watches.removeWatch(connection);
  }

  @Override
  public boolean apply(int commandType, ByteBuf body, long position, long timestampMs) {
    MetadataChangeRequest change = decodeChange(FrameType.fromCode(commandType), body);
    Request request = proposer.takeRequest(position);
    try {
      long version = catalog.applyChange(change);
      if (request != null) {
        request.sendResponse(new MetadataChangeResponse(version));
      }
    } catch (PomeloException e) {
      if (request != null) {
        request.sendError(e.getErrorCode(), e.getMessage());
      }
    }
    return true;
  }

  @Override
  public void poll() {
    watches.answerDueWatches(getMetadata());
  }

  @Override
  public void onLeadershipGained() {
    // The leader has no duties other than answering requests.
  }

  @Override
  public void onLeadershipLost() {
    proposer.failPendingRequests();
    watches.failAllWatches();
  }

  @Override
  public void captureCheckpoint(CheckpointBuilder builder) {
    ByteBuf section = Unpooled.buffer();
    catalog.encode(section);
    builder.addSection(CHECKPOINT_SECTION, section);
  }

  @Override
  public long getRetainedPosition() {
    return Long.MAX_VALUE;
  }

  @Override
  public void close() {
    // All state is on the heap.
  }

  private void handleWatch(Request request, WatchMetadataRequest watch) {
    UUID clusterId = getMetadata().getClusterId();
    if (!watch.clusterId().equals(clusterId)) {
      throw new PomeloException(
          ErrorCode.CLUSTER_MISMATCH,
          "the controller belongs to cluster " + clusterId + ", not " + watch.clusterId());
    }
    if (proposer.checkLeadership(request)) {
      watches.addWatch(request, watch, getMetadata());
    }
  }

  private static MetadataChangeRequest decodeChange(FrameType type, ByteBuf body) {
    return switch (type) {
      case CREATE_TOPIC -> CreateTopicRequest.decode(body);
      case ALTER_TOPIC -> AlterTopicRequest.decode(body);
      case DELETE_TOPIC -> DeleteTopicRequest.decode(body);
      case UPDATE_NODE -> UpdateNodeRequest.decode(body);
      default ->
          throw new PomeloException(
              ErrorCode.UNSUPPORTED_REQUEST, "the controller does not serve " + type);
    };
  }
}
