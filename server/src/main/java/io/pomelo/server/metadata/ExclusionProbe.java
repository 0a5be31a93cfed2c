package io.pomelo.server.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GetMetadataRequest;
import io.pomelo.protocol.metadata.MetadataUpdate;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.protocol.node.BootstrapPlan;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds out, on each node of an added group, whether the cluster was restored or promoted without
 * that group. The controller may be down, or an old one may run on the group's own nodes, so this
 * asks the first group. Every backup that lacks the group and shares another with it has that one.
 */
public final class ExclusionProbe {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A group must also start while all others are silent. */
  private static final long STARTUP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** {@code topology} may be null unless {@code generation} is later than the applied one. */
  private record Answer(long generation, @Nullable Topology topology) {}

  private final int groupId;
  private final Supplier<BootstrapPlan> plan;
  private final Supplier<ClusterMetadata> appliedMetadata;
  private final NodeRequestSender sender;
  private final Clock clock;
  private final boolean isAddedGroup;
  private final long startupDeadlineNanos;
  private final Map<Integer, Answer> answersByNodeId = new HashMap<>();
  private final Set<Integer> completedNodeIds = new HashSet<>();
  private List<Integer> targetNodeIds;
  private long nextQueryNanos;

  public ExclusionProbe(
      int groupId,
      Supplier<BootstrapPlan> plan,
      Supplier<ClusterMetadata> appliedMetadata,
      NodeRequestSender sender,
      Clock clock) {
    this.groupId = groupId;
    this.plan = plan;
    this.appliedMetadata = appliedMetadata;
    this.sender = sender;
    this.clock = clock;
    isAddedGroup = plan.get().nodes().stream().noneMatch(node -> node.groupId() == groupId);
    nextQueryNanos = clock.getMonotonicNanos();
    startupDeadlineNanos = nextQueryNanos + STARTUP_TIMEOUT_NANOS;
    targetNodeIds = listTargetNodeIds();
  }

  public void poll() {
    if (isAddedGroup && clock.getMonotonicNanos() - nextQueryNanos >= 0) {
      nextQueryNanos = clock.getMonotonicNanos() + INTERVAL_NANOS;
      targetNodeIds = listTargetNodeIds();
      answersByNodeId.keySet().retainAll(targetNodeIds);
      targetNodeIds.forEach(this::queryNode);
    }
  }

  /** Returns whether the node has just started, and still waits for the first answers. */
  public boolean isPending() {
    return 2 * answersByNodeId.size() <= targetNodeIds.size()
        && completedNodeIds.size() < targetNodeIds.size()
        && clock.getMonotonicNanos() - startupDeadlineNanos < 0;
  }

  /** Returns whether a node has metadata of a later restore generation that lacks this group. */
  public boolean isExcluded() {
    if (answersByNodeId.isEmpty()) {
      return false;
    }
    ClusterMetadata applied = appliedMetadata.get();
    for (Answer answer : answersByNodeId.values()) {
      if (answer.generation() > RestoreGeneration.getGeneration(applied.getVersion())
          && GroupRemovalGuard.isGroupLost(groupId, applied, answer.topology())) {
        return true;
      }
    }
    return false;
  }

  /** Unlike the absence of {@link #isExcluded}, this needs an answer if there is a node to ask. */
  boolean isExclusionRefuted() {
    return (targetNodeIds.isEmpty() || !answersByNodeId.isEmpty()) && !isExcluded();
  }

  private List<Integer> listTargetNodeIds() {
    Topology topology = plan.get().topology();
    int firstGroupId = topology.groups().getFirst().groupId();
    return isAddedGroup && firstGroupId < groupId
        ? topology.listGroupNodes(firstGroupId).stream().map(NodeMetadata::nodeId).toList()
        : List.of();
  }

  private void queryNode(int nodeId) {
    Answer previous = answersByNodeId.get(nodeId);
    long knownGeneration =
        Math.max(
            RestoreGeneration.getGeneration(appliedMetadata.get().getVersion()),
            previous == null || previous.topology() == null ? 0 : previous.generation());
    // The response is empty unless the node has a later generation.
    sender.sendRequest(
        nodeId,
        FrameType.GET_METADATA,
        new GetMetadataRequest(RestoreGeneration.getFirstValue(knownGeneration + 1) - 1),
        new NodeRequestSender.Callback() {
          @Override
          public void onResponse(ByteBuf body) {
            completedNodeIds.add(nodeId);
            recordAnswer(nodeId, MetadataUpdate.decode(body));
          }

          @Override
          public void onFailure(ErrorCode errorCode, ErrorResponse error) {
            completedNodeIds.add(nodeId);
          }
        });
  }

  private void recordAnswer(int nodeId, MetadataUpdate update) {
    if (update.clusterId().equals(plan.get().clusterId())) {
      answersByNodeId.merge(
          nodeId,
          new Answer(RestoreGeneration.getGeneration(update.version()), update.topology()),
          (previous, answer) ->
              answer.topology() == null && answer.generation() == previous.generation()
                  ? previous
                  : answer);
    }
  }
}
