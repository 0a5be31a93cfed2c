package io.pomelo.server.cluster;

import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.node.NodeDescriptor;
import io.pomelo.protocol.node.NodeStatus;
import io.pomelo.server.config.ConfigurationException;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.config.NodeConfig;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Creates a cluster's groups, once. A plan that any node already has is never replaced, only passed
 * on. An interrupted bootstrap can therefore be repeated, and a repetition never makes an erased
 * node a voter.
 */
public final class ClusterBootstrap {
  private static final int CONTROLLER_COUNT = 3;

  /**
   * The outcome of a bootstrap.
   *
   * @param created false if the cluster already existed
   */
  public record Result(BootstrapPlan plan, boolean created) {}

  private ClusterBootstrap() {}

  /** Bootstraps the running nodes whose client addresses are {@code addresses}; all must answer. */
  public static Result bootstrapCluster(Collection<HostPort> addresses) throws IOException {
    Map<HostPort, NodeStatus> statuses = new ConcurrentHashMap<>();
    ConcurrentTasks.runForEach(
        addresses,
        address ->
            statuses.put(
                address, new NodeClient(address).fetchStatus(false, NodeClient.BOOTSTRAP_TIMEOUT)));
    List<HostPort> members =
        statuses.entrySet().stream()
            .filter(entry -> entry.getValue().clusterId() != null)
            .map(Map.Entry::getKey)
            .toList();
    BootstrapPlan plan;
    boolean created = false;
    if (members.isEmpty()) {
      BootstrapPlan proposedPlan =
          createPlan(statuses.values().stream().map(NodeStatus::node).toList());
      plan = proposePlan(proposedPlan);
      created = plan.equals(proposedPlan);
    } else {
      plan = NodeClient.fetchPlan(members, NodeClient.BOOTSTRAP_TIMEOUT);
      // Fails, before any empty node is changed, if the members belong to different clusters.
      ConcurrentTasks.runForEach(members, address -> new NodeClient(address).sendPlan(plan));
    }
    ConcurrentTasks.runForEach(addresses, address -> new NodeClient(address).sendPlan(plan));
    return new Result(plan, created);
  }

  /** Returns the plan that the first node accepted, which decides between concurrent bootstraps. */
  static BootstrapPlan proposePlan(BootstrapPlan plan) throws IOException {
    NodeClient firstNode = new NodeClient(HostPort.parse(plan.nodes().getFirst().clientAddress()));
    try {
      firstNode.sendPlan(plan);
      return plan;
    } catch (IOException e) {
      BootstrapPlan acceptedPlan = firstNode.fetchStatus(true).plan();
      if (acceptedPlan == null) {
        throw e;
      }
      return acceptedPlan;
    }
  }

  static BootstrapPlan createPlan(List<NodeDescriptor> descriptors) {
    List<NodeDescriptor> nodes =
        descriptors.stream().sorted(Comparator.comparingInt(NodeDescriptor::nodeId)).toList();
    nodes.stream()
        .collect(Collectors.groupingBy(NodeDescriptor::groupId, Collectors.counting()))
        .forEach(
            (groupId, nodeCount) -> {
              if (nodeCount != NodeConfig.NODES_PER_GROUP) {
                throw new ConfigurationException(
                    "group "
                        + groupId
                        + " has a node count of "
                        + nodeCount
                        + ", expected "
                        + NodeConfig.NODES_PER_GROUP
                        + "; a bootstrap needs the address of every node");
              }
            });
    return new BootstrapPlan(UUID.randomUUID(), nodes, selectControllerNodeIds(nodes));
  }

  /** Spreads the controller over groups, and then over hosts. */
  private static List<Integer> selectControllerNodeIds(List<NodeDescriptor> nodes) {
    List<NodeDescriptor> selected = new ArrayList<>();
    Comparator<NodeDescriptor> preference =
        compareByOverlap(selected, NodeDescriptor::groupId)
            .thenComparing(
                compareByOverlap(selected, node -> HostPort.parse(node.peerAddress()).host()))
            .thenComparingInt(NodeDescriptor::nodeId);
    while (selected.size() < CONTROLLER_COUNT) {
      selected.add(
          nodes.stream().filter(node -> !selected.contains(node)).min(preference).orElseThrow());
    }
    return selected.stream().map(NodeDescriptor::nodeId).sorted().toList();
  }

  private static Comparator<NodeDescriptor> compareByOverlap(
      List<NodeDescriptor> selected, Function<NodeDescriptor, Object> attribute) {
    return Comparator.comparingLong(
        node -> selected.stream().map(attribute).filter(attribute.apply(node)::equals).count());
  }
}
