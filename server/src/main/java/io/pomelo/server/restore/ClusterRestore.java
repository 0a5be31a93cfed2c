package io.pomelo.server.restore;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.ShardTable;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.raft.Replica;
import io.pomelo.raft.config.Membership;
import io.pomelo.raft.config.ReplicaOptions;
import io.pomelo.raft.config.Voter;
import io.pomelo.server.NodeDirectory;
import io.pomelo.server.ReplicaFactory;
import io.pomelo.server.ReplicaLimits;
import io.pomelo.server.admin.ClusterView;
import io.pomelo.server.admin.LostMoveCheck;
import io.pomelo.server.backup.BackupDirectory;
import io.pomelo.server.backup.BackupManifest;
import io.pomelo.server.backup.BackupObjects;
import io.pomelo.server.backup.BackupSummary;
import io.pomelo.server.config.ConfigurationException;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.layout.ClusterDirectory;
import io.pomelo.server.layout.ClusterSecurity;
import io.pomelo.server.layout.ClusterShape;
import io.pomelo.server.security.PrivateFiles;
import io.pomelo.storage.file.FileSystem;
import io.pomelo.storage.file.LocalFileSystem;
import io.pomelo.storage.log.LogOptions;
import io.pomelo.storage.object.ObjectStore;
import io.pomelo.storage.object.ObjectStoreException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the data directories of a cluster from a verified backup. What the nodes must agree on
 * follows from the backup and their addresses, so each host can restore its own nodes.
 */
public final class ClusterRestore {
  private static final long TAIL_CACHE_BYTES = 8 << 20;

  private final FileSystem fileSystem = new LocalFileSystem();
  private final BackupDirectory backup;
  private final int number;
  private final BackupManifest manifest;
  private boolean acceptsLostMoves;

  private ClusterRestore(BackupDirectory backup, int number) throws IOException {
    this.backup = backup;
    this.number = number;
    manifest = backup.readManifest(number);
  }

  /** Reads all files of backup {@code number}, or of the newest, and names the first bad one. */
  public static ClusterRestore verifyBackup(BackupDirectory backup, @Nullable Integer number)
      throws IOException {
    List<Integer> numbers = backup.listNumbers();
    if (number == null && numbers.isEmpty()) {
      throw new IOException(backup + " holds no backup: it has no backup-NUMBER.manifest");
    }
    ClusterRestore restore =
        new ClusterRestore(backup, number == null ? numbers.getLast() : number);
    restore.verifyContent(new HashSet<>());
    return restore;
  }

  /** As {@link #verifyBackup}, for every backup in {@code directory}. Returns the newest first. */
  public static List<ClusterRestore> verifyAllBackups(BackupDirectory directory)
      throws IOException {
    ClusterRestore newest = verifyBackup(directory, null);
    List<ClusterRestore> backups = new ArrayList<>(List.of(newest));
    Set<String> verifiedChunks = newest.manifest.listChunks();
    for (int number : newest.backup.listNumbers()) {
      if (number < newest.number) {
        ClusterRestore older = new ClusterRestore(newest.backup, number);
        older.verifyContent(verifiedChunks);
        backups.add(older);
      }
    }
    return backups;
  }

  /** Throws with the name of an uploaded object that the backup refers to, and that is missing. */
  public void checkArchives(ObjectStore store) throws ObjectStoreException {
    new BackupObjects(store).checkObjects(manifest);
  }

  private void verifyContent(Set<String> verifiedChunks) throws IOException {
    for (String chunk : manifest.listChunks()) {
      if (verifiedChunks.add(chunk)) {
        backup.readChunk(chunk);
      }
    }
    for (BackupManifest.GroupCopy group : manifest.groups()) {
      new GroupCopyReader(backup, group).checkHistory(number);
    }
  }

  /** Returns whether the backed-up cluster may have been secured. */
  public boolean mayBeSecured() {
    return !Boolean.FALSE.equals(manifest.secured());
  }

  /** Returns false for a backup of release 0.2.0, which does not say whether it was secured. */
  public boolean isSecurityKnown() {
    return manifest.secured() != null;
  }

  /**
   * Returns until when the cluster keeps the objects that the backup refers to, if there are any.
   */
  public Optional<Instant> findObjectsKeptUntil() {
    return Optional.ofNullable(manifest.objectsKeptUntilMs()).map(Instant::ofEpochMilli);
  }

  public BackupSummary getSummary() {
    return BackupSummary.summarizeManifest(number, manifest);
  }

  public List<Integer> listGroupIds() {
    return manifest.decodePlan().topology().groups().stream().map(GroupMetadata::groupId).toList();
  }

  public boolean hasNode(int nodeId) {
    return manifest.decodePlan().topology().findNode(nodeId) != null;
  }

  /** Returns what a cluster directory needs, including removed groups and nodes below the last. */
  public ClusterShape getConfiguredShape() {
    Topology topology = manifest.decodePlan().topology();
    int lastGroupId = topology.groups().getLast().groupId();
    int replicaCount =
        Math.max(topology.listGroupNodes(lastGroupId).size(), NodeConfig.NODES_PER_GROUP);
    return new ClusterShape(
        lastGroupId + 1,
        replicaCount,
        Math.max(0, topology.nodes().getLast().nodeId() + 1 - (lastGroupId + 1) * replicaCount));
  }

  /** Permits the restore of a group that has received shards since the backup, beside others. */
  public void setAcceptsLostMoves(boolean acceptsLostMoves) {
    this.acceptsLostMoves = acceptsLostMoves;
  }

  /**
   * Restores the nodes of {@code cluster} that match {@code filter}, and returns them.
   *
   * @param abandonedGroupIds the groups that were added after the backup and may be given up
   */
  public List<NodeConfig> restoreNodes(
      ClusterDirectory cluster, Predicate<NodeConfig> filter, Set<Integer> abandonedGroupIds)
      throws IOException {
    long nowMs = System.currentTimeMillis();
    if (nowMs < manifest.timeMs()) {
      throw new IOException(
          "the clock shows "
              + Instant.ofEpochMilli(nowMs)
              + ", but the backup is from "
              + getSummary().takenAt()
              + "; correct the clocks, or ids could repeat");
    }
    BootstrapPlan oldPlan = manifest.decodePlan();
    List<NodeConfig> configs = cluster.readConfigs();
    List<NodeMetadata> addresses =
        oldPlan.topology().nodes().stream().map(node -> findNewAddresses(node, configs)).toList();
    List<NodeConfig> candidates =
        configs.stream().filter(config -> hasNode(config.nodeId())).filter(filter).toList();
    if (candidates.isEmpty()) {
      throw new ConfigurationException("no node of the backup is selected in " + cluster.path());
    }
    for (NodeConfig config : candidates) {
      checkEmpty(config.dataDirectory());
    }
    ClusterView view = fetchRunningCluster(cluster, oldPlan, candidates);
    // A replacement gives a node another group than its configuration has, before or after a
    // backup.
    Topology assignment = view == null ? oldPlan.topology() : view.plan().topology();
    List<NodeMetadata> nodes =
        addresses.stream()
            .map(
                node ->
                    node.withGroupId(
                        Objects.requireNonNullElse(assignment.findNode(node.nodeId()), node)
                            .groupId()))
            .toList();
    // With the current time, the plan of a node that is restored late would override newer ones.
    BootstrapPlan backupPlan = oldPlan.relocateNodes(nodes, manifest.timeMs());
    List<NodeConfig> selected =
        candidates.stream()
            .map(
                config ->
                    config.withGroupId(
                        Objects.requireNonNull(backupPlan.topology().findNode(config.nodeId()))
                            .groupId()))
            .toList();
    for (NodeConfig config : selected) {
      if (manifest.objectsKeptUntilMs() != null && config.objectStore() == null) {
        throw new ConfigurationException(
            "the backup refers to history in an object store, but node "
                + config.nodeId()
                + " has no object-store; set it to that of the backed-up cluster");
      }
    }
    List<NodeMetadata> otherNodes =
        backupPlan.topology().nodes().stream()
            .filter(
                node -> selected.stream().noneMatch(config -> config.groupId() == node.groupId()))
            .toList();

    boolean isControllerIntact =
        view != null
            && view.hasSurvivingController(selected.stream().map(NodeConfig::nodeId).toList());
    if (!isControllerIntact
        && otherNodes.stream()
            .noneMatch(node -> oldPlan.topology().controllerNodeIds().contains(node.nodeId()))) {
      checkNoAddedNodesOmitted(cluster, oldPlan.topology(), view, abandonedGroupIds);
    }
    BootstrapPlan plan = backupPlan;
    if (view != null
        && (isControllerIntact
            || otherNodes.stream().anyMatch(node -> view.reports().containsKey(node.nodeId())))) {
      checkRunningNodes(cluster, view, otherNodes);
      if (isControllerIntact) {
        checkStillInCluster(view, selected);
      }
      if (!acceptsLostMoves) {
        checkNoMoveLost(view, selected);
      }
      plan = reconcileWithRunningNodes(view, backupPlan, selected, otherNodes);
    }
    if (!isControllerIntact) {
      checkNoGroupDropped(cluster, plan.topology(), abandonedGroupIds);
    }
    updateRemovalMarkers(
        cluster, plan.topology(), selected, isControllerIntact || selected.size() == nodes.size());
    for (NodeConfig config : selected) {
      // A spare stays empty, and gets its plan from the controller.
      if (!config.isSpare()) {
        restoreNode(config, plan, isControllerIntact);
      }
    }
    return selected;
  }

  /**
   * @param isTopologyFinal false if nodes that do not run may know of later additions and removals
   */
  private static void updateRemovalMarkers(
      ClusterDirectory cluster,
      Topology topology,
      List<NodeConfig> selected,
      boolean isTopologyFinal)
      throws IOException {
    for (NodeConfig config : cluster.readConfigs()) {
      if (topology.findNode(config.nodeId()) == null) {
        if (isTopologyFinal
            || (!config.isSpare() && config.groupId() < topology.groups().getLast().groupId())) {
          cluster.markRemoved(config.nodeId());
        }
      } else if (isTopologyFinal
          || selected.stream().anyMatch(other -> other.groupId() == config.groupId())) {
        cluster.unmarkRemoved(config.nodeId());
      }
    }
  }

  /** Returns the view of the cluster that the unselected nodes run, if it is that of the backup. */
  private static @Nullable ClusterView fetchRunningCluster(
      ClusterDirectory cluster, BootstrapPlan plan, List<NodeConfig> selected) throws IOException {
    List<HostPort> addresses =
        cluster.readConfigs().stream()
            .filter(config -> !isSelected(config.nodeId(), selected))
            .map(NodeConfig::clientAddress)
            .toList();
    try {
      ClusterView view =
          ClusterView.fetchView(new ClusterSecurity(cluster).createConnector(selected), addresses);
      // A node that has missed its own removal still reports its role in an older topology.
      boolean isCurrent = view.plan().topology().version() >= plan.topology().version();
      return view.plan().hasSameOrigin(plan) && isCurrent ? view : null;
    } catch (IOException _) {
      // No other node runs.
      return null;
    }
  }

  private static boolean isSelected(int nodeId, List<NodeConfig> selected) {
    return selected.stream().anyMatch(config -> config.nodeId() == nodeId);
  }

  /**
   * The restored nodes elect the backup's controller by themselves, although the cluster's may have
   * moved to a group that was added later.
   */
  private static void checkNoAddedNodesOmitted(
      ClusterDirectory cluster,
      Topology topology,
      @Nullable ClusterView view,
      Set<Integer> abandonedGroupIds)
      throws IOException {
    List<Integer> nodeIds =
        cluster.listNodesAddedAfter(topology).stream()
            .filter(config -> !abandonedGroupIds.contains(config.groupId()))
            .map(NodeConfig::nodeId)
            .filter(
                nodeId ->
                    view == null || view.plan().topology().controllerNodeIds().contains(nodeId))
            .toList();
    if (!nodeIds.isEmpty()) {
      throw new ConfigurationException(
          "nodes %s were added after the backup, may have the controller, and do not answer; start them, or to continue without them and their messages, name their groups in --abandon-groups"
              .formatted(nodeIds));
    }
  }

  /** The restored controller continues without a group that no plan lists. */
  private static void checkNoGroupDropped(
      ClusterDirectory cluster, Topology topology, Set<Integer> abandonedGroupIds)
      throws IOException {
    List<Integer> groupIds =
        cluster.listGroupsAddedAfter(topology).stream()
            .filter(groupId -> !abandonedGroupIds.contains(groupId))
            .toList();
    if (!groupIds.isEmpty()) {
      throw new ConfigurationException(
          "groups %s of %s were added after the backup, and the restored cluster may lack them and their messages; start a node of another group that knows them, or name them in --abandon-groups"
              .formatted(groupIds, cluster.path()));
    }
  }

  /** The running cluster keeps the moves, and their sources have dropped what they handed over. */
  private void checkNoMoveLost(ClusterView view, List<NodeConfig> selected) {
    ShardTable current = LostMoveCheck.fetchShards(view);
    ShardTable earlier = manifest.decodeShards();
    List<String> losses =
        selected.stream()
            .map(NodeConfig::groupId)
            .distinct()
            .flatMap(groupId -> LostMoveCheck.describeLoss(groupId, earlier, current).stream())
            .toList();
    if (!losses.isEmpty()) {
      throw new ConfigurationException(
          "backup %d %s. %s Select a later backup, or stop all nodes and restore the whole cluster, or pass --accept-lost-moves"
              .formatted(
                  number,
                  manifest.shards() == null
                      ? "does not record the owners of shards"
                      : "precedes moves of the running cluster",
                  String.join(" ", losses)));
    }
  }

  /** The restored nodes would otherwise form a second cluster with the same id. */
  private static void checkStillInCluster(ClusterView view, List<NodeConfig> selected) {
    for (NodeConfig config : selected) {
      if (view.plan().topology().findNode(config.nodeId()) == null) {
        throw new ConfigurationException(
            "the running cluster has removed node %d; select other nodes, or stop nodes %s"
                .formatted(config.nodeId(), new TreeSet<>(view.reports().keySet())));
      }
    }
  }

  /** Returns {@code plan}, or one that moves the selected groups within the running cluster. */
  private BootstrapPlan reconcileWithRunningNodes(
      ClusterView view,
      BootstrapPlan plan,
      List<NodeConfig> selected,
      List<NodeMetadata> otherNodes) {
    Topology running = view.plan().topology();
    if (selected.stream().anyMatch(config -> running.findNode(config.nodeId()) == null)) {
      return plan;
    }
    List<NodeMetadata> movedNodes =
        plan.topology().nodes().stream()
            .filter(node -> !otherNodes.contains(node))
            .filter(node -> !running.nodes().contains(node))
            // The file of a node that serves in its group is outdated.
            .filter(
                node ->
                    isSelected(node.nodeId(), selected)
                        || view.findReplica(node.groupId(), node)
                            .filter(replica -> replica.leaderId() >= 0)
                            .isEmpty())
            .toList();
    if (movedNodes.isEmpty() && running.version() >= plan.topology().version()) {
      return view.plan();
    }
    // Groups that are restored one after another get equal versions, and need equal addresses.
    List<NodeMetadata> backupNodes = manifest.decodePlan().topology().nodes();
    return view.plan()
        .relocateNodes(
            Stream.concat(
                    movedNodes.stream(),
                    otherNodes.stream()
                        .filter(
                            node ->
                                !backupNodes.contains(node) && !view.isLeaderKnown(node.groupId())))
                .toList(),
            manifest.timeMs());
  }

  /** An outdated configuration file could undo the replacement of a node in another group. */
  private static void checkRunningNodes(
      ClusterDirectory cluster, ClusterView view, List<NodeMetadata> otherNodes) {
    for (NodeMetadata node : otherNodes) {
      if (view.reports().containsKey(node.nodeId()) && !view.getNode(node.nodeId()).equals(node)) {
        throw new ConfigurationException(
            "node %d runs at %s, but %s has %s; correct that file, or stop the node"
                .formatted(
                    node.nodeId(),
                    view.getNode(node.nodeId()).clientAddress(),
                    cluster.getConfigFile(node.nodeId()),
                    node.clientAddress()));
      }
    }
  }

  private NodeMetadata findNewAddresses(NodeMetadata node, List<NodeConfig> configs) {
    return configs.stream()
        .filter(config -> config.nodeId() == node.nodeId())
        .map(
            config ->
                new NodeMetadata(
                    node.nodeId(),
                    node.groupId(),
                    config.clientAddress().toString(),
                    config.peerAddress().toString()))
        .findFirst()
        .orElseThrow(
            () ->
                new ConfigurationException(
                    "the cluster directory lacks node %d of group %s; create it with %s"
                        .formatted(
                            node.nodeId(),
                            NodeConfig.formatGroupId(node.groupId()),
                            getConfiguredShape().formatOptions())));
  }

  private void checkEmpty(Path directory) throws IOException {
    if (fileSystem.exists(directory)
        && !Set.of("lost+found").containsAll(fileSystem.listNames(directory))) {
      throw new IOException(
          "data directory "
              + directory
              + " is not empty; stop its node, and move or delete its content");
    }
  }

  private void restoreNode(NodeConfig config, BootstrapPlan plan, boolean isControllerIntact)
      throws IOException {
    Path path = config.dataDirectory();
    PrivateFiles.restrictDataDirectory(path);
    ReplicaLimits limits = ReplicaLimits.deriveFrom(config.budgets(), config.scrub(), config.io());
    List<Integer> controllerNodeIds = plan.topology().controllerNodeIds();
    restoreReplica(
        config.groupId(),
        path.resolve(ReplicaFactory.BROKER_NAME),
        limits.brokerReplica(),
        createMembership(
            plan,
            plan.topology().listGroupNodes(config.groupId()).stream()
                .map(NodeMetadata::nodeId)
                .toList()));
    // A founding member keeps its replica after it has left the controller.
    if (controllerNodeIds.contains(config.nodeId())
        || plan.controllerNodeIds().contains(config.nodeId())) {
      Path directory = path.resolve(ReplicaFactory.CONTROLLER_NAME);
      if (isControllerIntact) {
        // With the backup's log, the restored members could not elect the survivor.
        Replica.createEmptyVoter(directory, fileSystem);
      } else {
        restoreReplica(
            ClusterView.CONTROLLER,
            directory,
            limits.controllerReplica(),
            createMembership(plan, controllerNodeIds));
      }
    }
    NodeDirectory.completeRestore(path, fileSystem, plan, createVoter(plan, config.nodeId()));
  }

  private void restoreReplica(
      int groupId, Path directory, ReplicaOptions options, Membership membership)
      throws IOException {
    new ReplicaRestore(backup, manifest.findGroup(groupId).orElseThrow(), fileSystem)
        .writeReplica(
            directory,
            new LogOptions(
                options.log().segmentSize(), TAIL_CACHE_BYTES, 0, options.log().directIo()),
            membership);
  }

  private Membership createMembership(BootstrapPlan plan, List<Integer> nodeIds) {
    return new Membership(nodeIds.stream().map(nodeId -> createVoter(plan, nodeId)).toList());
  }

  /** The id is new, so that a copy on the original's host does not share its witness file. */
  private Voter createVoter(BootstrapPlan plan, int nodeId) {
    NodeMetadata node = Objects.requireNonNull(plan.topology().findNode(nodeId));
    String name = plan.clusterId() + " " + manifest.timeMs() + " " + node.peerAddress();
    return new Voter(nodeId, UUID.nameUUIDFromBytes(name.getBytes(UTF_8)));
  }
}
