package io.pomelo.controller.operation;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.node.NodeStatus;
import io.pomelo.protocol.node.NodeStatusRequest;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Asks nodes for their status again and again, and keeps the answers while they are recent. */
final class NodeProbes {
  static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private record Answer(NodeStatus status, long receivedNanos) {}

  private final Clock clock;
  private final long startNanos;
  private final Map<NodeMetadata, Answer> answers = new HashMap<>();
  private long nextRequestNanos;

  NodeProbes(Clock clock) {
    this.clock = clock;
    startNanos = clock.getMonotonicNanos();
    nextRequestNanos = startNanos;
  }

  /** Returns false, and sends nothing, unless the next requests are due. */
  boolean sendIfDue(NodeRequestSender sender, Supplier<Collection<Integer>> nodeIds) {
    if (clock.getMonotonicNanos() - nextRequestNanos < 0) {
      return false;
    }
    nextRequestNanos = clock.getMonotonicNanos() + INTERVAL_NANOS;
    nodeIds.get().forEach(nodeId -> requestStatus(sender, nodeId));
    return true;
  }

  long getElapsedNanos() {
    return clock.getMonotonicNanos() - startNanos;
  }

  /** Returns for how long no node with the id and addresses of {@code node} has answered. */
  long getSilenceNanos(NodeMetadata node) {
    Answer answer = answers.get(node);
    return clock.getMonotonicNanos() - (answer == null ? startNanos : answer.receivedNanos());
  }

  @Nullable NodeStatus findStatus(NodeMetadata node) {
    Answer answer = answers.get(node);
    return answer != null && getSilenceNanos(node) < MAX_AGE_NANOS ? answer.status() : null;
  }

  private void requestStatus(NodeRequestSender sender, int nodeId) {
    sender.sendRequest(
        nodeId,
        FrameType.GET_NODE_STATUS,
        new NodeStatusRequest(/* includePlan= */ false),
        new NodeRequestSender.Callback() {
          @Override
          public void onResponse(ByteBuf body) {
            NodeStatus status = NodeStatus.decode(body);
            answers.put(status.node().toMetadata(), new Answer(status, clock.getMonotonicNanos()));
          }

          @Override
          public void onFailure(ErrorCode errorCode, ErrorResponse error) {
            // The node counts as silent.
          }
        });
  }
}
