package io.pomelo.server.admin;

import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.protocol.node.NodeDescriptor;
import io.pomelo.protocol.region.ExchangeRegionsRequest;
import io.pomelo.protocol.region.Region;
import io.pomelo.protocol.region.RegionPlan;
import io.pomelo.protocol.region.RegionReport;
import io.pomelo.protocol.region.RegionVersion;
import io.pomelo.protocol.region.ReplicaReport;
import io.pomelo.protocol.region.ReplicaReport.State;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.support.ConcurrentTasks;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What the nodes of both regions reported at about one time.
 *
 * @param plan the newest of any node; {@link RegionPlan#NONE} if the cluster never had a standby. A
 *     fenced region has the nodes of its own topology, which the failover may not have known
 * @param reports by client address; a node that did not answer has none
 */
public record RegionView(
    NodeConnector connector, UUID clusterId, RegionPlan plan, Map<String, RegionReport> reports) {
  /** A replica that has answered. */
  record Member(NodeDescriptor node, ReplicaReport replica) {
    HostPort getAddress() {
      return HostPort.parse(node.clientAddress());
    }
  }

  /** Queries {@code servers}, and then all other nodes of the first cluster among them. */
  public static RegionView fetchView(NodeConnector connector, Collection<HostPort> servers)
      throws IOException {
    Map<HostPort, RegionReport> reports = new ConcurrentHashMap<>();
    ConcurrentTasks.Task<HostPort> query =
        address -> reports.put(address, fetchReport(connector.createClient(address)));
    List<Exception> failures = ConcurrentTasks.tryForEach(servers, query);
    UUID clusterId =
        servers.stream()
            .flatMap(address -> Stream.ofNullable(reports.get(address)))
            .flatMap(report -> Stream.ofNullable(report.clusterId()))
            .findFirst()
            .orElseThrow(() -> new IOException(describeFailures(failures)));
    Set<HostPort> queriedAddresses = new HashSet<>(servers);
    while (true) {
      reports.values().removeIf(report -> !clusterId.equals(report.clusterId()));
      RegionPlan plan = mergePlans(reports.values());
      // A node that was rebuilt or added may lack the plan that the others have.
      Region primary =
          plan.equals(RegionPlan.NONE)
              ? findNewestTopology(reports.values().stream())
                  .map(Region.EMPTY::followTopology)
                  .orElse(Region.EMPTY)
              : plan.getPrimary();
      List<HostPort> addresses =
          listAddresses(primary, plan.getStandby()).stream().filter(queriedAddresses::add).toList();
      if (addresses.isEmpty()) {
        Map<String, RegionReport> reportsByAddress = new HashMap<>();
        reports
            .values()
            .forEach(report -> reportsByAddress.put(report.node().clientAddress(), report));
        return new RegionView(connector, clusterId, plan, reportsByAddress);
      }
      ConcurrentTasks.tryForEach(addresses, query);
    }
  }

  private static RegionPlan mergePlans(Collection<RegionReport> reports) {
    RegionPlan plan =
        reports.stream()
            .flatMap(report -> Stream.ofNullable(report.plan()))
            .reduce(RegionPlan.NONE, RegionPlan::mergePlan);
    // The topology names the other region if the failover has interrupted a switchover.
    return findNewestTopology(reports.stream().filter(RegionReport::isFenced))
        .filter(topology -> plan.isStandbyFenced() && plan.getStandby().isPublishedIn(topology))
        .map(topology -> plan.withStandby(plan.getStandby().followTopology(topology)))
        .orElse(plan);
  }

  private static Optional<Topology> findNewestTopology(Stream<RegionReport> reports) {
    return reports
        .flatMap(report -> Stream.ofNullable(report.topology()))
        .max(Comparator.comparingLong(Topology::version));
  }

  /** Gives the plan to a node, which adopts it unless its own is newer. */
  void sendPlan(HostPort address) throws IOException {
    connector
        .createClient(address)
        .sendRequest(
            FrameType.EXCHANGE_REGIONS,
            new ExchangeRegionsRequest(clusterId, plan.version(), plan, null),
            NodeClient.STATUS_TIMEOUT);
  }

  public static RegionReport fetchReport(NodeClient node) throws IOException {
    return RegionReport.decode(
        node.sendRequest(
            FrameType.EXCHANGE_REGIONS, ExchangeRegionsRequest.QUERY, NodeClient.STATUS_TIMEOUT));
  }

  private static String describeFailures(List<Exception> failures) {
    return failures.isEmpty()
        ? "no node is bootstrapped; run 'pomelo cluster bootstrap'"
        : failures.stream()
            .map(failure -> String.valueOf(failure.getMessage()))
            .sorted()
            .collect(Collectors.joining("; "));
  }

  public static List<HostPort> listAddresses(Region... regions) {
    return Stream.of(regions)
        .flatMap(region -> region.nodes().stream())
        .map(node -> HostPort.parse(node.clientAddress()))
        .toList();
  }

  /** Returns a new view with the reports of {@code region} only, so the other costs no timeout. */
  RegionView fetchRegion(Region region) {
    Map<String, RegionReport> newReports = new ConcurrentHashMap<>();
    ConcurrentTasks.tryForEach(
        region.nodes(),
        node ->
            newReports.put(
                node.clientAddress(),
                fetchReport(connector.createClient(HostPort.parse(node.clientAddress())))));
    return new RegionView(connector, clusterId, plan, newReports);
  }

  /** Returns the ids of the primary's groups, followed by {@link Region#CONTROLLER}. */
  List<Integer> listRaftGroupIds() {
    return Stream.concat(listGroupIds(plan.getPrimary()).stream(), Stream.of(Region.CONTROLLER))
        .toList();
  }

  static List<Integer> listGroupIds(Region region) {
    return region.nodes().stream()
        .map(NodeDescriptor::groupId)
        .filter(groupId -> groupId >= 0)
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns the replicas that are in one of {@code states}, or in any if none is given. */
  List<Member> listMembers(Region region, int groupId, State... states) {
    List<Member> members = new ArrayList<>();
    for (NodeDescriptor node : region.listMembers(groupId)) {
      RegionReport report = reports.get(node.clientAddress());
      if (report != null) {
        report
            .findReplica(groupId)
            .filter(replica -> states.length == 0 || List.of(states).contains(replica.state()))
            .ifPresent(replica -> members.add(new Member(report.node(), replica)));
      }
    }
    return members;
  }

  Optional<Member> findLeader(Region region, int groupId, State... states) {
    return listMembers(region, groupId, states).stream()
        .filter(member -> member.replica().isLeader())
        .max(Comparator.comparingLong(member -> member.replica().term()));
  }

  /** Throws unless every group and the controller serve clients in the plan's primary region. */
  public void checkServing() throws IOException {
    for (int groupId : listRaftGroupIds()) {
      if (findLeader(plan.getPrimary(), groupId, State.SERVING).isEmpty()) {
        throw new IOException(
            ClusterView.describeGroup(groupId) + " does not serve in the primary region yet");
      }
    }
  }

  /**
   * Returns whether a switchover or a failover has been decided, and has yet to reach a group. A
   * group without standby nodes was added later, and does not serve until it has the metadata.
   */
  boolean isSwitching() {
    return listRaftGroupIds().stream()
        .filter(groupId -> !plan.getStandby().listMembers(groupId).isEmpty())
        .filter(groupId -> findLeader(plan.getPrimary(), groupId, State.SERVING).isEmpty())
        .anyMatch(
            groupId ->
                !listMembers(plan.getPrimary(), groupId, State.STANDBY, State.LEADING).isEmpty()
                    || findLeader(plan.getStandby(), groupId, State.SERVING).isPresent());
  }

  /** Throws unless a majority of the primary's controller nodes has a plan of {@code version}. */
  void checkMajorityHas(RegionVersion version) throws IOException {
    List<NodeDescriptor> members = plan.getPrimary().listMembers(Region.CONTROLLER);
    long holderCount =
        members.stream()
            .flatMap(node -> Stream.ofNullable(reports.get(node.clientAddress())))
            .filter(report -> report.version().covers(version))
            .count();
    if (2 * holderCount <= members.size()) {
      throw new IOException(
          "only %d of the controller's %d nodes have the change; start the others, and see 'pomelo cluster standby status'"
              .formatted(holderCount, members.size()));
    }
  }

  public void checkHasStandby() {
    if (!plan.hasStandby()) {
      throw NodeReplacement.newRefusal(
          "the cluster has no standby; add one with 'pomelo cluster standby add'");
    }
  }
}
