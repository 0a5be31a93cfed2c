package io.pomelo.server.admin;

import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.protocol.node.NodeDescriptor;
import io.pomelo.protocol.region.ChangeRegionsRequest;
import io.pomelo.protocol.region.ChangeRegionsRequest.Action;
import io.pomelo.protocol.region.Region;
import io.pomelo.protocol.region.RegionPlan;
import io.pomelo.protocol.region.RegionReport;
import io.pomelo.protocol.region.RegionVersion;
import io.pomelo.protocol.region.ReplicaReport;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.support.ConcurrentTasks;
import io.pomelo.server.support.Retries;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Asks the controller to change the standby region, and waits for the result. */
public record StandbyAdmin(NodeConnector connector, List<HostPort> servers) {
  /** Covers an election of the controller, and a round of its reports. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(15);

  /** Covers several rounds in which the controller's leader passes the plan on. */
  private static final Duration GOSSIP_TIMEOUT = Duration.ofSeconds(3);

  public RegionView fetchView() throws IOException {
    return RegionView.fetchView(connector, servers);
  }

  /** Returns the client addresses of the primary region's nodes. */
  public List<String> listPrimaryAddresses() throws IOException {
    return connector.fetchPlan(servers, NodeClient.STATUS_TIMEOUT).topology().nodes().stream()
        .map(NodeMetadata::clientAddress)
        .toList();
  }

  /**
   * Adds the running nodes at {@code addresses} to the standby region. Each replaces a node with
   * its id, and one that belongs to the primary region is skipped.
   */
  public void addNodes(Collection<HostPort> addresses) throws IOException {
    RegionView view = fetchView();
    ClusterView cluster = ClusterView.fetchView(connector, servers);
    Topology primary = cluster.plan().topology();
    Map<Integer, NodeDescriptor> nodesById = new ConcurrentHashMap<>();
    ConcurrentTasks.runForEach(
        addresses,
        address -> {
          NodeClient client = connector.createClient(address);
          RegionReport report = RegionView.fetchReport(client);
          NodeDescriptor node = report.node();
          if (primary.nodes().stream()
              .noneMatch(member -> member.clientAddress().equals(node.clientAddress()))) {
            checkUsable(view, primary, report);
            // No group has a later format version than the controller.
            cluster.checkFormatSupport(ClusterView.CONTROLLER, client.fetchStatus(false));
            NodeDescriptor other = nodesById.put(node.nodeId(), node);
            if (other != null && !other.equals(node)) {
              throw NodeReplacement.newRefusal(
                  "%s and %s both have node-id %d"
                      .formatted(address, other.clientAddress(), node.nodeId()));
            }
          }
        });
    if (nodesById.isEmpty()) {
      throw NodeReplacement.newRefusal("all of the nodes belong to the primary region");
    }
    view.plan().getStandby().nodes().forEach(node -> nodesById.putIfAbsent(node.nodeId(), node));
    changeRegions(Action.SET_STANDBY, view.plan().getEpoch(), List.copyOf(nodesById.values()));
  }

  private static void checkUsable(RegionView view, Topology primary, RegionReport report) {
    NodeDescriptor node = report.node();
    RegionPlan plan = report.plan();
    boolean isFormerStandby =
        view.clusterId().equals(report.clusterId())
            && plan != null
            && !report.isFenced()
            && plan.version().failoverEpoch() == view.plan().version().failoverEpoch()
            && report.findReplica(node.groupId()).stream()
                .noneMatch(
                    replica -> replica.isLeader() || replica.state() == ReplicaReport.State.MEMBER);
    if (report.clusterId() != null
        && !isFormerStandby
        && !view.plan().getStandby().hasAddress(node.clientAddress())) {
      throw NodeReplacement.newRefusal(
          "the node at %s has other data; a new standby node needs an empty data directory"
              .formatted(node.clientAddress()));
    }
    if (node.groupId() >= 0 && primary.findGroup(node.groupId()) == null) {
      throw NodeReplacement.newRefusal(
          "the node at %s has group-id %d, and the cluster has no such group"
              .formatted(node.clientAddress(), node.groupId()));
    }
  }

  /** Returns when each standby node that answers has the state of its group. */
  public void awaitCopies(Duration timeout) throws IOException {
    Retries.runWithRetries(
        timeout,
        () -> {
          RegionView view = fetchView();
          Region standby = view.plan().getStandby();
          for (int groupId : view.listRaftGroupIds()) {
            int memberCount = standby.listMembers(groupId).size();
            List<RegionView.Member> copies =
                view.listMembers(standby, groupId, ReplicaReport.State.STANDBY);
            boolean isCurrent =
                view.findLeader(view.plan().getPrimary(), groupId)
                    .filter(leader -> leader.replica().lagMs() <= RegionPlan.MAX_SWITCHOVER_LAG_MS)
                    .isPresent();
            if (memberCount > 0
                && (2 * copies.size() <= memberCount
                    || copies.size() < view.listMembers(standby, groupId).size()
                    || !isCurrent)) {
              throw new IOException(
                  "the standby of %s is still catching up; see 'pomelo cluster standby status'"
                      .formatted(ClusterView.describeGroup(groupId)));
            }
          }
        });
  }

  public void removeStandby(RegionView view) throws IOException {
    view.checkHasStandby();
    changeRegions(Action.SET_STANDBY, view.plan().getEpoch(), List.of());
  }

  void endFence(RegionView view) throws IOException {
    changeRegions(Action.END_FENCE, view.plan().getEpoch(), view.plan().getStandby().nodes());
  }

  /** Exchanges the roles of the regions, or only waits for a switchover that is running. */
  public void switchOver(Duration timeout) throws IOException {
    RegionView initial = fetchView();
    initial.checkHasStandby();
    if (!initial.isSwitching()) {
      long epoch = initial.plan().getEpoch();
      // A leader that fails after its response may lose the decision, and nothing has changed then.
      Retries.runWithRetries(
          REQUEST_TIMEOUT,
          () -> {
            if (fetchView().plan().getEpoch() == epoch) {
              sendChange(new ChangeRegionsRequest(Action.SWITCH_OVER, epoch, List.of()));
              throw new IOException("the controller has not committed the switchover");
            }
          });
    }
    try {
      Retries.runWithRetries(timeout, () -> fetchView().checkServing());
    } catch (IOException e) {
      throw new IOException(
          e.getMessage()
              + "; the switchover continues by itself, unless a region is lost, which needs 'pomelo cluster standby failover'",
          e);
    }
  }

  /** Returns once every later leader of the controller would learn of the change. */
  private void changeRegions(Action action, long epoch, List<NodeDescriptor> nodes)
      throws IOException {
    Retries.runWithRetries(
        REQUEST_TIMEOUT,
        () -> {
          NodeClient leader = sendChange(new ChangeRegionsRequest(action, epoch, nodes));
          RegionVersion version = RegionView.fetchReport(leader).version();
          Retries.runWithRetries(GOSSIP_TIMEOUT, () -> fetchView().checkMajorityHas(version));
        });
  }

  /** Returns the controller's leader. Throws an IOException if a repetition may succeed. */
  private NodeClient sendChange(ChangeRegionsRequest change) throws IOException {
    RegionView view = fetchView();
    // Without a standby, the plan may lack the controller's current nodes.
    NodeClient leader =
        !view.plan().hasStandby()
            ? NodeRegistration.findControllerLeader(
                connector, connector.fetchPlan(servers, NodeClient.STATUS_TIMEOUT))
            : connector.createClient(
                view.findLeader(view.plan().getPrimary(), Region.CONTROLLER)
                    .orElseThrow(() -> new IOException("the controller has no leader"))
                    .getAddress());
    try {
      leader.sendRequest(FrameType.CHANGE_REGIONS, change, NodeClient.STATUS_TIMEOUT);
      return leader;
    } catch (IOException e) {
      if (e.getCause() instanceof PomeloException refusal
          && (refusal.getErrorCode() == ErrorCode.INVALID_ARGUMENT
              || refusal.getErrorCode() == ErrorCode.PERMISSION_DENIED)) {
        throw refusal;
      }
      throw e;
    }
  }
}
