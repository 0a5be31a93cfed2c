package io.pomelo.controller.operation;

import io.pomelo.controller.metadata.OperationCatalog;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.ReplaceNodeRequest;
import io.pomelo.protocol.node.NodeRole;
import io.pomelo.protocol.node.NodeStatus;
import io.pomelo.protocol.node.ReplicaSummary;
import io.pomelo.protocol.operation.Outcome;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a node. Once its new addresses are published, the leader of each of its Raft groups
 * finds a directory there that is no voter. It lets that catch up as a learner, and then exchanges
 * the old voter for it. This class decides when that may begin, and whether it is rolled back. It
 * relies on no check by its caller. The operation's progress is the node's previous addresses.
 */
final class ReplacementRunner implements OperationRun.Wait {
  /** Outlasts an election. */
  private static final long MAJORITY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Outlasts a reboot of the new node's machine, after which its copy continues. */
  private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(5);

  private final OperationRun run;
  private final NodeMetadata newNode;
  private final OperationCatalog operations;
  private final NodeProbes probes;

  /** Null until the new addresses are published. */
  private final @Nullable NodeMetadata oldNode;

  private String waitCause = "";

  ReplacementRunner(
      OperationRun run, NodeMetadata newNode, OperationCatalog operations, Clock clock) {
    this.run = run;
    this.newNode = newNode;
    this.operations = operations;
    probes = new NodeProbes(clock);
    oldNode = run.readProgress(NodeMetadata::decode);
  }

  void resume() {
    run.beginWait(this);
  }

  @Override
  public @Nullable Runnable poll(NodeRequestSender sender) {
    if (!probes.sendIfDue(sender, this::listProbedNodeIds)) {
      return null;
    }
    NodeMetadata listedNode = run.getMetadata().findNode(newNode.nodeId());
    if (listedNode == null || (oldNode != null && !listedNode.equals(newNode))) {
      return refuse(
          ErrorCode.STALE_EPOCH, "another change has removed or moved node " + newNode.nodeId());
    }
    return oldNode == null ? findPublication(listedNode) : findEnd(oldNode);
  }

  @Override
  public String describeCause() {
    return waitCause;
  }

  private Collection<Integer> listProbedNodeIds() {
    Set<Integer> nodeIds = new TreeSet<>(Set.of(newNode.nodeId()));
    if (oldNode == null) {
      listGroupNodes().forEach(node -> nodeIds.add(node.nodeId()));
      listControllerNodes().forEach(node -> nodeIds.add(node.nodeId()));
    }
    return nodeIds;
  }

  /** The publication cuts the old node off, so the others must have a majority without it. */
  private @Nullable Runnable findPublication(NodeMetadata listedNode) {
    if (!listedNode.equals(newNode)) {
      if (probes.findStatus(listedNode) != null) {
        return refuse(
            ErrorCode.INVALID_ARGUMENT,
            "node %d still runs at %s; stop it first"
                .formatted(newNode.nodeId(), listedNode.clientAddress()));
      }
      String groupName = findGroupWithoutMajority();
      if (groupName != null) {
        waitCause = "a majority of " + groupName + " without node " + newNode.nodeId();
        return probes.getElapsedNanos() < MAJORITY_TIMEOUT_NANOS
            ? null
            : refuse(ErrorCode.REPLICA_UNAVAILABLE, "the replacement needs " + waitCause);
      }
      if (probes.getElapsedNanos() < NodeProbes.MAX_AGE_NANOS) {
        waitCause = "confirmation that node " + newNode.nodeId() + " is down";
        return null;
      }
    }
    return () -> run.proposeUpdate(1, listedNode, null, newNode);
  }

  private @Nullable Runnable findEnd(NodeMetadata previousNode) {
    if (isVoting(newNode, NodeStatus::broker)
        && (listControllerNodes().isEmpty() || isVoting(newNode, NodeStatus::controller))) {
      return () -> run.succeed("");
    }
    String name = "node " + newNode.nodeId() + " at " + newNode.clientAddress();
    long silenceNanos = probes.getSilenceNanos(newNode);
    if (silenceNanos < NodeProbes.MAX_AGE_NANOS) {
      waitCause = name + ", which catches up as a learner";
      return null;
    }
    waitCause = name + ", which does not answer";
    if (silenceNanos < SILENCE_TIMEOUT_NANOS && !isSuperseded()) {
      return null;
    }
    // The old directory may return. If it is no longer a voter, it is promoted like the new one.
    Outcome failure =
        new Outcome(
            ErrorCode.CONNECTION_FAILED,
            name
                + " does not answer, so the node keeps the address "
                + previousNode.clientAddress());
    return () -> run.proposeUpdate(0, Encodable.EMPTY, failure, previousNode);
  }

  private boolean isSuperseded() {
    return operations.getRunningOperations().stream()
        .anyMatch(
            other ->
                other.request() instanceof ReplaceNodeRequest later
                    && later.node().nodeId() == newNode.nodeId()
                    && !later.node().equals(newNode));
  }

  private @Nullable String findGroupWithoutMajority() {
    if (!hasMajority(listGroupNodes(), NodeStatus::broker)) {
      return "broker group " + newNode.groupId();
    }
    List<NodeMetadata> controllerNodes = listControllerNodes();
    return controllerNodes.isEmpty() || hasMajority(controllerNodes, NodeStatus::controller)
        ? null
        : "the controller";
  }

  private boolean hasMajority(
      List<NodeMetadata> members, Function<NodeStatus, @Nullable ReplicaSummary> selector) {
    return 2
            * members.stream()
                .filter(member -> member.nodeId() != newNode.nodeId() && isVoting(member, selector))
                .count()
        > members.size();
  }

  private boolean isVoting(
      NodeMetadata node, Function<NodeStatus, @Nullable ReplicaSummary> selector) {
    NodeStatus status = probes.findStatus(node);
    ReplicaSummary replica =
        status == null || !run.getMetadata().getClusterId().equals(status.clusterId())
            ? null
            : selector.apply(status);
    return replica != null && replica.role() != NodeRole.LEARNER && replica.leaderId() >= 0;
  }

  private List<NodeMetadata> listGroupNodes() {
    return run.getMetadata().listGroupNodes(newNode.groupId());
  }

  /** Returns none unless the replaced node is among them. */
  private List<NodeMetadata> listControllerNodes() {
    List<Integer> nodeIds = run.getMetadata().getControllerNodeIds();
    return nodeIds.contains(newNode.nodeId())
        ? run.getMetadata().getNodes().stream()
            .filter(node -> nodeIds.contains(node.nodeId()))
            .toList()
        : List.of();
  }

  private Runnable refuse(ErrorCode errorCode, String message) {
    return () -> run.fail(0, new Outcome(errorCode, message));
  }
}
