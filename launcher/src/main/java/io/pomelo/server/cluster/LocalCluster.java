package io.pomelo.server.cluster;

import io.pomelo.protocol.Units;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.protocol.node.NodeRole;
import io.pomelo.protocol.node.NodeStatus;
import io.pomelo.protocol.node.ReplicaSummary;
import io.pomelo.server.NodeDirectory;
import io.pomelo.server.admin.ClusterBootstrap;
import io.pomelo.server.admin.ConfirmationWait;
import io.pomelo.server.admin.NodeClient;
import io.pomelo.server.admin.NodeConnector;
import io.pomelo.server.admin.NodeState;
import io.pomelo.server.admin.UpgradeFinalization;
import io.pomelo.server.config.ConfigurationException;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.layout.ClusterDirectory;
import io.pomelo.server.layout.ClusterExtension;
import io.pomelo.server.layout.ClusterHost;
import io.pomelo.server.layout.ClusterSecurity;
import io.pomelo.server.support.ConcurrentTasks;
import io.pomelo.server.support.Retries;
import io.pomelo.storage.file.LocalFileSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster whose nodes are JVMs on this machine, started from this JVM's class path. Thread-safe.
 *
 * <pre>{@code
 * try (LocalCluster cluster = LocalCluster.builder(directory).groupCount(3).start()) {
 *   cluster.killNode(cluster.awaitLeader(0));
 * }
 * }</pre>
 */
public final class LocalCluster implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final Duration GROUP_CHANGE_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  @FunctionalInterface
  private interface Probe<T> {
    Optional<T> findResult() throws IOException;
  }

  private final ClusterDirectory directory;
  private final boolean detached;
  private final NodeConnector connector;
  private final List<NodeConfig> configs;
  private final List<LocalNode> nodes;

  LocalCluster(ClusterDirectory directory, boolean detached) throws IOException {
    this.directory = directory;
    this.detached = detached;
    this.configs = new CopyOnWriteArrayList<>(directory.readConfigs());
    this.connector = new ClusterSecurity(directory).createConnector(configs);
    this.nodes = new CopyOnWriteArrayList<>(listNodes(directory));
  }

  public static LocalClusterBuilder builder(Path directory) {
    return new LocalClusterBuilder(directory);
  }

  /** Opens an existing cluster directory, and changes nothing. */
  public static LocalCluster open(Path directory) throws IOException {
    return new LocalCluster(new ClusterDirectory(directory), false);
  }

  /** As {@link #open}, but nodes that the result starts outlive this JVM. */
  public static LocalCluster openDetached(Path directory) throws IOException {
    return new LocalCluster(new ClusterDirectory(directory), true);
  }

  /**
   * Stops a cluster and its second region, even one whose configuration is invalid. Returns how
   * many nodes were running.
   */
  public static int stopCluster(Path directory) throws IOException {
    ClusterDirectory first = new ClusterDirectory(directory);
    List<LocalNode> allNodes = new ArrayList<>(listNodes(first));
    if (first.getSecondRegion().hasCluster()) {
      allNodes.addAll(listNodes(first.getSecondRegion()));
    }
    return stopProcesses(allNodes);
  }

  static List<LocalNode> listNodes(ClusterDirectory directory) throws IOException {
    List<Path> configFiles = directory.listConfigFiles();
    Path realPath = directory.path().toRealPath();
    return configFiles.stream()
        .map(file -> new LocalNode(realPath.resolve(directory.path().relativize(file))))
        .toList();
  }

  public int getNodeCount() {
    return nodes.size();
  }

  /** Returns the client addresses of all nodes, separated by commas. */
  public String getServers() {
    return listAddresses(listNodeIds()).stream()
        .map(HostPort::toString)
        .collect(Collectors.joining(","));
  }

  /** Returns the nodes' configurations, indexed by node id. */
  public List<NodeConfig> getConfigs() {
    return configs;
  }

  /** Returns the pid of a node's process, if it has one. */
  public Optional<Long> findPid(int nodeId) {
    return nodes.get(checkNodeId(nodeId)).findProcess().map(ProcessHandle::pid);
  }

  public Path getDataDirectory(int nodeId) {
    return configs.get(checkNodeId(nodeId)).dataDirectory();
  }

  public Path getLogFile(int nodeId) {
    return nodes.get(checkNodeId(nodeId)).getLogFile();
  }

  /** Queries all nodes. The result is in the order of node ids, without removed groups. */
  public List<NodeState> getNodeStates() {
    Map<Integer, NodeStatus> statuses = fetchStatuses(listNodeIds());
    Map<Integer, Integer> groupIds = fetchGroupIds(statuses);
    List<NodeState> states = new ArrayList<>();
    for (int nodeId : listNodeIds()) {
      NodeConfig config = configs.get(nodeId);
      NodeStatus status = statuses.get(nodeId);
      states.add(
          status != null
              ? NodeState.fromStatus(status, config.zone())
              : NodeState.createDown(
                  nodeId,
                  groupIds.getOrDefault(nodeId, config.groupId()),
                  config.zone(),
                  findPid(nodeId).orElse(null),
                  config.clientAddress().toString(),
                  Objects.toString(config.findRouteAddress(), null),
                  Objects.toString(config.httpAddress(), null),
                  config.dataDirectory().toString()));
    }
    return states;
  }

  /**
   * Returns the group of each node that the newest topology of {@code statuses}' nodes lists. It
   * differs from the configured one after a replacement.
   */
  private Map<Integer, Integer> fetchGroupIds(Map<Integer, NodeStatus> statuses) {
    Map<Integer, Topology> topologies = new ConcurrentHashMap<>();
    if (hasSpares()) {
      ConcurrentTasks.tryForEach(
          statuses.keySet(),
          nodeId ->
              topologies.put(
                  nodeId,
                  connector
                      .createClient(configs.get(nodeId).clientAddress())
                      .fetchPlan(NodeClient.STATUS_TIMEOUT)
                      .topology()));
    }
    return topologies.values().stream().max(Comparator.comparingLong(Topology::version)).stream()
        .flatMap(topology -> topology.nodes().stream())
        .collect(Collectors.toMap(NodeMetadata::nodeId, NodeMetadata::groupId));
  }

  private boolean hasSpares() {
    return configs.stream().anyMatch(NodeConfig::isSpare);
  }

  private Map<Integer, Integer> fetchGroupIds() {
    return hasSpares() ? fetchGroupIds(fetchStatuses(listNodeIds())) : Map.of();
  }

  /** Returns the nodes that belong to a group now, or else those that were configured for it. */
  public List<Integer> listGroupNodeIds(int groupId) {
    Map<Integer, Integer> groupIds = fetchGroupIds();
    return IntStream.range(0, configs.size())
        .filter(nodeId -> groupIds.getOrDefault(nodeId, getStoredGroupId(nodeId)) == groupId)
        .boxed()
        .toList();
  }

  private int getStoredGroupId(int nodeId) {
    try {
      return NodeDirectory.applyStoredGroup(configs.get(nodeId), new LocalFileSystem()).groupId();
    } catch (IOException _) {
      return configs.get(nodeId).groupId();
    }
  }

  /**
   * Starts the nodes that are not running, and returns when the cluster accepts sends. After a
   * failure, it stops the nodes that it started.
   */
  public void startNodes() throws IOException, InterruptedException {
    List<LocalNode> stoppedNodes =
        nodes.stream().filter(node -> node.findProcess().isEmpty()).toList();
    try {
      // Checked first: beside another cluster, a node on the ports of one that is down would join
      // it.
      checkNoOtherCluster();
      checkNodesAreManaged(listNodeIds());
      startProcesses(listNodeIds());
      bootstrapCluster();
      int controllerLeaderId =
          awaitResult(
              "a leader of the controller",
              () -> {
                checkRunning(listNodeIds());
                return findLeaderId(fetchStatuses(listNodeIds()).values(), NodeStatus::controller);
              });
      retireRemovedGroups(controllerLeaderId, fetchStatuses(listNodeIds()).values());
      awaitLeaders(listNodeIds());
      ConfirmationWait.awaitNodes(connector, listAddresses(listNodeIds()));
    } catch (IOException | InterruptedException | RuntimeException e) {
      ConcurrentTasks.tryForEach(stoppedNodes, LocalNode::stopProcess).forEach(e::addSuppressed);
      throw e;
    }
  }

  /** Starts one node unless it is running, and returns when it answers; it may have no leader. */
  public void startNode(int nodeId) throws IOException, InterruptedException {
    checkNodesAreManaged(List.of(checkNodeId(nodeId)));
    Collection<NodeStatus> statuses = startProcesses(List.of(nodeId));
    // A new local cluster whose nodes are started one by one is complete with the last of them.
    if (statuses.stream().anyMatch(status -> status.clusterId() == null)
        && listNodeIds().stream().allMatch(id -> findPid(id).isPresent())
        && fetchStatuses(listNodeIds()).size() == listNodeIds().size()
        && !hasNodeAtNewAddress()) {
      bootstrapCluster();
    }
  }

  /** Such a node must stay empty until a replacement or a promotion publishes its address. */
  private boolean hasNodeAtNewAddress() throws IOException {
    Collection<NodeStatus> statuses = fetchStatuses(listNodeIds()).values();
    List<Integer> memberIds =
        statuses.stream()
            .filter(status -> status.clusterId() != null)
            .map(status -> status.node().nodeId())
            .toList();
    if (memberIds.isEmpty()) {
      return false;
    }
    Topology topology =
        connector.fetchPlan(listAddresses(memberIds), NodeClient.BOOTSTRAP_TIMEOUT).topology();
    return statuses.stream()
        .map(status -> status.node().toMetadata())
        .anyMatch(
            node -> {
              NodeMetadata listed = topology.findNode(node.nodeId());
              return listed != null && !listed.equals(node.withGroupId(listed.groupId()));
            });
  }

  /**
   * Starts new groups on this machine and creates them, or finishes doing so for those of an
   * interrupted call. Returns the addresses of their nodes, which own no keys yet.
   */
  public List<HostPort> addGroups(int groupCount) throws IOException, InterruptedException {
    List<Integer> nodeIds = configureGroups(groupCount);
    createGroups(nodeIds);
    return listAddresses(nodeIds);
  }

  /** The first half of {@link #addGroups}: writes the configuration, and returns the node ids. */
  public List<Integer> configureGroups(int groupCount) throws IOException {
    List<ClusterHost> hosts = listLocalHosts();
    Topology topology =
        connector.fetchPlan(listAddresses(listNodeIds()), NodeClient.STATUS_TIMEOUT).topology();
    int lastCreatedId =
        configs.stream()
            .filter(
                config ->
                    config.isSpare()
                        || topology.findNode(config.nodeId()) != null
                        || directory.isRemoved(config.nodeId())
                        || Files.exists(config.getPlanFile()))
            .mapToInt(NodeConfig::nodeId)
            .max()
            .orElseThrow();
    if (lastCreatedId == configs.size() - 1
        || ClusterExtension.listCompleteNodes(configs).size() < configs.size()) {
      ClusterExtension.writeGroups(directory, hosts, groupCount, this::checkFinalized);
      loadAddedNodes();
    }
    return IntStream.range(lastCreatedId + 1, configs.size()).boxed().toList();
  }

  /**
   * Starts new spares on this machine and registers them. Returns their addresses.
   *
   * @param zone null to spread them over the cluster's zones
   */
  public List<HostPort> addSpares(int spareCount, @Nullable String zone)
      throws IOException, InterruptedException {
    List<ClusterHost> hosts =
        listLocalHosts().stream()
            .map(host -> zone == null ? host : new ClusterHost(host.name(), zone))
            .toList();
    List<Integer> nodeIds =
        ClusterExtension.writeSpares(directory, hosts, spareCount, this::checkFinalized).stream()
            .map(NodeConfig::nodeId)
            .toList();
    loadAddedNodes();
    registerNodes(nodeIds);
    return listAddresses(nodeIds);
  }

  private void checkFinalized(String feature) throws IOException {
    UpgradeFinalization.checkFinalized(connector, listAddresses(listNodeIds()), feature);
  }

  private List<ClusterHost> listLocalHosts() {
    List<ClusterHost> hosts = configs.stream().map(ClusterHost::ofNode).distinct().toList();
    if (!hosts.stream().map(ClusterHost::name).allMatch(HostPort::isLoopback)) {
      throw new ConfigurationException(
          "the cluster in "
              + directory.path()
              + " runs on several machines; pass --hosts, and then --nodes");
    }
    return hosts;
  }

  private void loadAddedNodes() throws IOException {
    LaunchOptions options =
        new LaunchOptions(
            "", LaunchOptions.readFile(nodes.getLast().getLaunchOptionsFile()).jvmOptions());
    for (LocalNode node : listNodes(directory).stream().skip(nodes.size()).toList()) {
      options.writeFile(node.getLaunchOptionsFile());
      nodes.add(node);
    }
    configs.addAll(directory.readConfigs().stream().skip(configs.size()).toList());
  }

  private void registerNodes(List<Integer> nodeIds) throws IOException, InterruptedException {
    checkNoOtherCluster();
    startProcesses(nodeIds);
    ClusterBootstrap.addGroups(connector, listAddresses(listNodeIds()), listAddresses(nodeIds));
  }

  /** The second half of {@link #addGroups}; it returns when the new groups have leaders. */
  public void createGroups(List<Integer> nodeIds) throws IOException, InterruptedException {
    registerNodes(nodeIds);
    for (int groupId :
        nodeIds.stream().map(nodeId -> configs.get(nodeId).groupId()).distinct().toList()) {
      awaitLeader(groupId);
    }
  }

  /**
   * Records that the controller has removed a group, and stops those of its nodes that run on this
   * machine. Returns whether the directory has the group, and none of its nodes answers any longer.
   */
  public boolean retireGroup(int groupId) throws IOException {
    return retireNodes(listGroupNodeIds(groupId));
  }

  /** As {@link #retireGroup}, for any nodes that the controller has removed. */
  public boolean retireNodes(List<Integer> nodeIds) throws IOException {
    nodeIds.forEach(this::checkNodeId);
    for (int nodeId : nodeIds) {
      directory.markRemoved(nodeId);
    }
    stopProcesses(nodeIds.stream().map(nodes::get).toList());
    return !nodeIds.isEmpty() && fetchStatuses(nodeIds).isEmpty();
  }

  /** Retires the groups whose removal ended when no command was waiting for it. */
  private void retireRemovedGroups(int controllerLeaderId, Collection<NodeStatus> statuses)
      throws IOException {
    Topology topology =
        connector
            .createClient(configs.get(controllerLeaderId).clientAddress())
            .fetchPlan(NodeClient.BOOTSTRAP_TIMEOUT)
            .topology();
    for (NodeStatus status : statuses) {
      if (status.clusterId() != null && topology.findNode(status.node().nodeId()) == null) {
        retireNodes(
            status.isSpare()
                ? List.of(status.node().nodeId())
                : listGroupNodeIds(status.node().groupId()));
      }
    }
  }

  private List<HostPort> listAddresses(List<Integer> nodeIds) {
    return nodeIds.stream().map(nodeId -> configs.get(nodeId).clientAddress()).toList();
  }

  /** Starts the nodes that advertise {@code host}, and returns their states when they answer. */
  public List<NodeState> startNodesOfHost(String host) throws IOException, InterruptedException {
    List<Integer> nodeIds =
        listNodeIds().stream()
            .filter(nodeId -> configs.get(nodeId).clientAddress().host().equalsIgnoreCase(host))
            .toList();
    if (nodeIds.isEmpty()) {
      throw new IllegalArgumentException(
          "no node in " + directory.path() + " has the advertised-host '" + host + "'");
    }
    checkNodesAreManaged(nodeIds);
    return startProcesses(nodeIds).stream()
        .map(status -> NodeState.fromStatus(status, configs.get(status.node().nodeId()).zone()))
        .sorted(Comparator.comparingInt(NodeState::nodeId))
        .toList();
  }

  /** Stops a node gracefully and waits for its exit. Returns whether it was running. */
  public boolean stopNode(int nodeId) throws IOException {
    checkNodesAreManaged(List.of(checkNodeId(nodeId)));
    return stopProcesses(List.of(nodes.get(nodeId))) > 0;
  }

  /**
   * Fails if one of the nodes answers, but has no process of this directory: starting or stopping
   * it would have no effect.
   */
  public void checkNodesAreManaged(List<Integer> nodeIds) throws IOException {
    List<Integer> unmanagedIds = nodeIds.stream().filter(id -> findPid(id).isEmpty()).toList();
    for (NodeStatus status : fetchStatuses(unmanagedIds).values()) {
      int nodeId = status.node().nodeId();
      // A concurrent command may have started it.
      if (unmanagedIds.contains(nodeId) && findPid(nodeId).isEmpty()) {
        throw new IOException(
            "node %d runs at %s with pid %d, but 'cluster start' did not start it from %s on this machine; use its supervisor on its host, as in 'systemctl restart pomelo'"
                .formatted(
                    nodeId, configs.get(nodeId).clientAddress(), status.pid(), directory.path()));
      }
    }
  }

  /** Sends SIGKILL to a node, and returns when it has exited. */
  public void killNode(int nodeId) throws IOException {
    nodes.get(checkNodeId(nodeId)).killProcess();
  }

  /** Kills nodes at the same time, and returns when they have exited. */
  public void killNodes(List<Integer> nodeIds) throws IOException {
    ConcurrentTasks.runForEach(nodeIds, this::killNode);
  }

  /**
   * Starts stopped nodes of a bootstrapped cluster at the same time, and returns when they answer.
   */
  public void restartNodes(List<Integer> nodeIds) throws IOException, InterruptedException {
    nodeIds.forEach(this::checkNodeId);
    startProcesses(nodeIds);
  }

  /** Waits until a group has a leader, and returns its node id. */
  public int awaitLeader(int groupId) throws IOException, InterruptedException {
    List<Integer> memberIds =
        listGroupNodeIds(groupId).stream().filter(nodeId -> !directory.isRemoved(nodeId)).toList();
    if (memberIds.isEmpty()) {
      throw new IllegalArgumentException("the cluster has no group " + groupId);
    }
    return awaitResult(
        "a leader of group " + groupId,
        () -> findLeaderId(fetchStatuses(memberIds).values(), NodeStatus::broker));
  }

  /** Waits until every group and the controller have a leader. */
  public void awaitReady() throws IOException, InterruptedException {
    awaitLeaders(List.of());
  }

  /** Stops all nodes, and keeps their data. */
  @Override
  public void close() throws IOException {
    stopProcesses(nodes);
  }

  private static int stopProcesses(List<LocalNode> nodes) throws IOException {
    List<LocalNode> runningNodes =
        nodes.stream().filter(node -> node.findProcess().isPresent()).toList();
    ConcurrentTasks.runForEach(runningNodes, LocalNode::stopProcess);
    return runningNodes.size();
  }

  private Collection<NodeStatus> startProcesses(List<Integer> nodeIds)
      throws IOException, InterruptedException {
    for (int nodeId : nodeIds) {
      nodes.get(nodeId).startProcess(configs.get(nodeId), detached);
    }
    Map<Integer, NodeStatus> statuses = new HashMap<>();
    return awaitResult(
        "the nodes to answer",
        () -> {
          statuses.putAll(
              fetchStatuses(
                  nodeIds.stream().filter(nodeId -> !statuses.containsKey(nodeId)).toList()));
          checkRunning(nodeIds);
          return statuses.size() == nodeIds.size()
              ? Optional.of(statuses.values())
              : Optional.empty();
        });
  }

  /** Fails as soon as one of {@code requiredNodeIds} exits. */
  private void awaitLeaders(List<Integer> requiredNodeIds)
      throws IOException, InterruptedException {
    Set<Integer> leaderlessGroupIds = listCurrentGroupIds();
    awaitResult(
        "a leader of every group and of the controller",
        () -> {
          checkRunning(requiredNodeIds);
          Collection<NodeStatus> statuses = fetchStatuses(listNodeIds()).values();
          statuses.stream()
              .filter(
                  status -> status.broker() != null && status.broker().role() == NodeRole.LEADER)
              .forEach(status -> leaderlessGroupIds.remove(status.node().groupId()));
          return findLeaderId(statuses, NodeStatus::controller)
              .filter(_ -> leaderlessGroupIds.isEmpty());
        });
  }

  private Set<Integer> listCurrentGroupIds() {
    Map<Integer, Integer> groupIds = fetchGroupIds();
    return listNodeIds().stream()
        .map(nodeId -> groupIds.getOrDefault(nodeId, configs.get(nodeId).groupId()))
        .filter(groupId -> groupId != NodeMetadata.NO_GROUP)
        .collect(Collectors.toCollection(HashSet::new));
  }

  private void checkRunning(List<Integer> nodeIds) throws IOException {
    for (int nodeId : nodeIds) {
      LocalNode node = nodes.get(nodeId);
      if (node.findProcess().isEmpty()) {
        throw new IOException(
            "node "
                + nodeId
                + " exited: "
                + node.readExitReason()
                + " (see "
                + node.getLogFile()
                + ")");
      }
    }
  }

  private void bootstrapCluster() throws IOException {
    // A node that was replaced while it was down closes its ports while it becomes a spare.
    Retries.runWithRetries(
        hasSpares() ? GROUP_CHANGE_TIMEOUT : Duration.ZERO,
        () -> ClusterBootstrap.bootstrapCluster(connector, listAddresses(listNodeIds())));
  }

  private Map<Integer, NodeStatus> fetchStatuses(List<Integer> nodeIds) {
    Map<Integer, NodeStatus> statuses = new ConcurrentHashMap<>();
    ConcurrentTasks.tryForEach(
        nodeIds,
        nodeId -> {
          NodeConfig config = configs.get(nodeId);
          NodeStatus status = connector.createClient(config.clientAddress()).fetchStatus(false);
          if (isOwnNode(config, status)) {
            statuses.put(nodeId, status);
          }
        });
    return statuses;
  }

  void checkNoOtherCluster() throws IOException {
    Map<HostPort, NodeStatus> statuses = connector.fetchStatuses(listAddresses(listNodeIds()));
    for (NodeConfig config : configs) {
      NodeStatus status = statuses.get(config.clientAddress());
      if (status != null && !isOwnNode(config, status)) {
        throw new IOException(
            config.clientAddress()
                + " is in use by the node with pid "
                + status.pid()
                + " and data directory "
                + status.dataDirectory()
                + "; stop it or choose another --base-port");
      }
    }
  }

  /** Another cluster on this machine may be listening on the same port. */
  private static boolean isOwnNode(NodeConfig config, NodeStatus status) {
    try {
      return !HostPort.isLoopback(config.clientAddress().host())
          || Files.isSameFile(config.dataDirectory(), Path.of(status.dataDirectory()));
    } catch (IOException e) {
      return false;
    }
  }

  private static Optional<Integer> findLeaderId(
      Collection<NodeStatus> statuses, Function<NodeStatus, @Nullable ReplicaSummary> replica) {
    return statuses.stream()
        .flatMap(status -> Optional.ofNullable(replica.apply(status)).stream())
        .filter(summary -> summary.role() == NodeRole.LEADER)
        .max(Comparator.comparingLong(ReplicaSummary::term))
        .map(ReplicaSummary::leaderId);
  }

  private <T> T awaitResult(String description, Probe<T> probe)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < TIMEOUT.toNanos()) {
      Optional<T> result = probe.findResult();
      if (result.isPresent()) {
        return result.get();
      }
      Thread.sleep(POLL_INTERVAL);
    }
    throw new IOException(
        "timed out after "
            + Units.formatDuration(TIMEOUT)
            + " waiting for "
            + description
            + "; see the node.log files in "
            + directory.path());
  }

  /** Returns the ids of all nodes except removed ones. */
  public List<Integer> listNodeIds() {
    return IntStream.range(0, configs.size())
        .filter(nodeId -> !directory.isRemoved(nodeId))
        .boxed()
        .toList();
  }

  private int checkNodeId(int nodeId) {
    if (nodeId < 0 || nodeId >= nodes.size()) {
      throw new IllegalArgumentException(
          "node id " + nodeId + " must be from 0 to " + (nodes.size() - 1));
    }
    return nodeId;
  }
}
