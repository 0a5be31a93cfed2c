package io.pomelo.controller.operation;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.metadata.NodeMetadata;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Repeats one request to the nodes of a broker group until its leader has answered. */
final class LeaderCall implements NodeRequestSender.Callback {
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long RESPONSE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final List<Integer> nodeIds;
  private final Clock clock;
  private final Consumer<ByteBuf> responseHandler;
  private @Nullable PomeloException refusal;
  private @Nullable PomeloException lastFailure;
  private boolean isAnswered;
  private boolean isInFlight;
  private boolean wasRedirected;
  private int nodeIndex;
  private long nextRequestNanos;

  LeaderCall(List<NodeMetadata> nodes, Clock clock, Consumer<ByteBuf> responseHandler) {
    nodeIds = nodes.stream().map(NodeMetadata::nodeId).toList();
    this.clock = clock;
    this.responseHandler = responseHandler;
    nextRequestNanos = clock.getMonotonicNanos();
  }

  boolean isAnswered() {
    return isAnswered;
  }

  /** Returns the group's LIMIT_EXCEEDED, which a repetition would get too. */
  @Nullable PomeloException getRefusal() {
    return refusal;
  }

  @Nullable PomeloException getLastFailure() {
    return lastFailure;
  }

  /** Returns the node that most likely leads the group. */
  int getNodeId() {
    return nodeIds.get(nodeIndex % nodeIds.size());
  }

  void sendIfDue(NodeRequestSender sender, FrameType type, Supplier<Encodable> body) {
    if (isAnswered || clock.getMonotonicNanos() - nextRequestNanos < 0) {
      return;
    }
    nodeIndex += isInFlight ? 1 : 0;
    isInFlight = true;
    nextRequestNanos = clock.getMonotonicNanos() + RESPONSE_TIMEOUT_NANOS;
    sender.sendRequest(getNodeId(), type, body.get(), this);
  }

  @Override
  public void onResponse(ByteBuf body) {
    isAnswered = true;
    responseHandler.accept(body);
  }

  @Override
  public void onFailure(ErrorCode errorCode, ErrorResponse error) {
    lastFailure = new PomeloException(errorCode, error.message());
    if (errorCode == ErrorCode.LIMIT_EXCEEDED) {
      refusal = lastFailure;
    }
    isInFlight = false;
    int leaderIndex = nodeIds.indexOf(error.leaderId());
    // Two nodes may name each other during an election, so only one redirect in a row is immediate.
    wasRedirected = leaderIndex >= 0 && !wasRedirected;
    if (leaderIndex >= 0) {
      nodeIndex = leaderIndex;
    } else if (errorCode != ErrorCode.METADATA_STALE
        && errorCode != ErrorCode.SUBSCRIPTION_CONFLICT) {
      nodeIndex++;
    }
    nextRequestNanos = clock.getMonotonicNanos() + (wasRedirected ? 0 : RETRY_DELAY_NANOS);
  }
}
