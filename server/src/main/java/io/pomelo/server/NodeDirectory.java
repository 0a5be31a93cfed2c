package io.pomelo.server;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.node.NodeDescriptor;
import io.pomelo.protocol.node.NodeProfile;
import io.pomelo.raft.Replica;
import io.pomelo.raft.config.Voter;
import io.pomelo.raft.state.StoredLog;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.DiskFullException;
import io.pomelo.storage.directory.DataDirectory;
import io.pomelo.storage.directory.NodeAssignment;
import io.pomelo.storage.file.ChecksummedFile;
import io.pomelo.storage.file.FileFormat;
import io.pomelo.storage.file.FileHandle;
import io.pomelo.storage.file.FileSystem;
import io.pomelo.storage.file.OpenMode;
import io.pomelo.storage.file.ReadOnlyFileSystem;
import io.pomelo.storage.log.DiskReserve;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's locked data directory. Joining a cluster has three durable steps, each repeatable after
 * a crash: store the plan, create the replicas' files, and record the assignment. The node takes
 * part in Raft only after the last, so replica files that are missing after it have been lost.
 */
public final class NodeDirectory implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeDirectory.class);
  private static final FileFormat PLAN_FORMAT = new FileFormat("PPLN", 1);

  /** An empty file, on a node that has created a controller replica after the bootstrap. */
  private static final String CONTROLLER_MARKER = "controller-created";

  /** An empty file, from the release of a replaced node until its replicas are erased. */
  private static final String RELEASE_MARKER = "released";

  /**
   * From a release until the next plan is stored: the cluster id and the topology version that has
   * released the node. It outlasts the erasure.
   */
  private static final String RELEASE_VERSION_FILE = "release-version";

  private static final FileFormat RELEASE_VERSION_FORMAT = new FileFormat("PRLV", 1);

  private final Path path;
  private final @Nullable Path witnessDirectory;
  private final FileSystem fileSystem;
  private final DataDirectory dataDirectory;
  private final ChecksummedFile planFile;
  private final ChecksummedFile releaseVersionFile;
  private final PlanCopy planCopy;
  private final NodeDescriptor descriptor;
  private volatile String rocketMqAddress;
  private final String httpAddress;
  private final NodeProfile profile;

  private NodeDirectory(NodeConfig config, FileSystem fileSystem, DataDirectory dataDirectory) {
    this.path = config.dataDirectory();
    this.witnessDirectory = config.witnessDirectory();
    this.profile =
        new NodeProfile(
            config.nodeId(),
            config.zone(),
            config.budgets().memoryBytes(),
            config.budgets().diskBytes());
    this.fileSystem = fileSystem;
    this.dataDirectory = dataDirectory;
    this.planFile = new ChecksummedFile(fileSystem, config.getPlanFile(), PLAN_FORMAT);
    this.releaseVersionFile =
        new ChecksummedFile(fileSystem, path.resolve(RELEASE_VERSION_FILE), RELEASE_VERSION_FORMAT);
    this.planCopy = new PlanCopy(path, fileSystem, dataDirectory.getDirectoryId());
    this.descriptor =
        new NodeDescriptor(
            config.nodeId(),
            config.groupId(),
            dataDirectory.getDirectoryId(),
            config.clientAddress().toString(),
            config.peerAddress().toString());
    this.rocketMqAddress = config.isSpare() ? "" : Objects.toString(config.findRouteAddress(), "");
    this.httpAddress = Objects.toString(config.httpAddress(), "");
  }

  /** Locks the directory. A new one gets its id from {@code random}. */
  public static NodeDirectory open(NodeConfig config, FileSystem fileSystem, RandomGenerator random)
      throws IOException {
    Path path = config.dataDirectory();
    DataDirectory dataDirectory =
        DiskReserve.runRecoveryStep(
            fileSystem,
            StoredLog.resolveDirectory(path.resolve(ReplicaFactory.BROKER_NAME)),
            () -> DataDirectory.open(path, fileSystem, random));
    try {
      if (fileSystem.exists(path.resolve(RELEASE_MARKER))) {
        eraseReplicas(path, fileSystem, dataDirectory, random);
      }
    } catch (IOException e) {
      dataDirectory.close();
      throw e;
    }
    return new NodeDirectory(config, fileSystem, dataDirectory);
  }

  /** The directory gets a new id, because a vote belongs to the data that it had. */
  private static void eraseReplicas(
      Path path, FileSystem fileSystem, DataDirectory dataDirectory, RandomGenerator random)
      throws IOException {
    for (Path file :
        List.of(
            NodeConfig.resolvePlanFile(path),
            path.resolve(PlanCopy.FILE_NAME),
            path.resolve(CONTROLLER_MARKER),
            path.resolve(ReplicaFactory.BROKER_NAME),
            path.resolve(ReplicaFactory.CONTROLLER_NAME))) {
      fileSystem.deleteRecursively(file);
    }
    fileSystem.syncDirectory(path);
    dataDirectory.renewIdentity(random);
    fileSystem.deleteRecursively(path.resolve(RELEASE_MARKER));
    fileSystem.syncDirectory(path);
  }

  /** Returns {@code config} with the group that a replacement has given the node, if any. */
  public static NodeConfig applyStoredGroup(NodeConfig config, FileSystem fileSystem)
      throws IOException {
    Path path = config.dataDirectory();
    if (!fileSystem.isDirectory(path) || fileSystem.exists(path.resolve(RELEASE_MARKER))) {
      return config;
    }
    try {
      BootstrapPlan plan = readStoredPlan(path, fileSystem);
      NodeMetadata node = plan.topology().findNode(config.nodeId());
      return node == null || (plan.isInFoundingGroup(node) && !config.isSpare())
          ? config
          : config.withGroupId(node.groupId());
    } catch (CorruptionException _) {
      // A peer supplies the plan.
      return config;
    }
  }

  /** Returns the plan in the data directory of a stopped node that has joined a cluster. */
  public static BootstrapPlan readStoredPlan(Path path, FileSystem fileSystem) throws IOException {
    Path file = NodeConfig.resolvePlanFile(path);
    ByteBuf payload = new ChecksummedFile(fileSystem, file, PLAN_FORMAT).read();
    if (payload == null) {
      throw new CorruptionException(file, 0, "the file is missing");
    }
    return BootstrapPlan.decode(payload);
  }

  /**
   * Returns whether the data directory of node {@code nodeId} has, or must have, a controller
   * replica.
   */
  public static boolean hasController(
      Path path, FileSystem fileSystem, BootstrapPlan plan, int nodeId) throws IOException {
    return plan.controllerNodeIds().contains(nodeId)
        || fileSystem.exists(path.resolve(CONTROLLER_MARKER));
  }

  /**
   * Replaces a replica of a stopped node by an empty one, which copies its group's log at the next
   * start. Returns the directory that now holds the old replica.
   */
  public static Path discardReplica(Path path, String replicaName, FileSystem fileSystem)
      throws IOException {
    try (Closeable _ = DataDirectory.lockExisting(path, new ReadOnlyFileSystem(fileSystem))) {
      return setReplicaAside(path, replicaName, fileSystem);
    }
  }

  /** Replaces all replicas as {@link #discardReplica} does, before the node opens them. */
  void discardReplicas() throws IOException {
    for (String name : List.of(ReplicaFactory.BROKER_NAME, ReplicaFactory.CONTROLLER_NAME)) {
      if (fileSystem.exists(path.resolve(name)) || fileSystem.exists(path.resolve(name + ".new"))) {
        LOGGER.warn(
            "Moved a replica to {}, which can be deleted", setReplicaAside(path, name, fileSystem));
      }
    }
  }

  private static Path setReplicaAside(Path path, String replicaName, FileSystem fileSystem)
      throws IOException {
    Path replica = path.resolve(replicaName);
    Path replacement = path.resolve(replicaName + ".new");
    int number = 1;
    while (fileSystem.exists(path.resolve(replicaName + ".discarded-" + number))) {
      number++;
    }
    // Only the replacement is left if an earlier call was interrupted between its two renames.
    if (fileSystem.exists(replica)) {
      Replica.createEmptyVoter(replacement, fileSystem);
      fileSystem.rename(replica, path.resolve(replicaName + ".discarded-" + number++));
    } else if (!fileSystem.exists(replacement)) {
      throw new IOException("data directory " + path + " has no " + replicaName + " replica");
    }
    fileSystem.rename(replacement, replica);
    fileSystem.syncDirectory(path);
    return path.resolve(replicaName + ".discarded-" + (number - 1));
  }

  /**
   * Records that the files of an added controller replica are complete, before it takes part in
   * Raft.
   */
  void recordController() throws IOException {
    writeMarker(path, CONTROLLER_MARKER, fileSystem);
  }

  /**
   * Makes the next start erase the replicas and the plan, and then refuse this cluster's plans
   * below {@code topologyVersion}.
   */
  void markReleased(UUID clusterId, long topologyVersion) throws IOException {
    try {
      releaseVersionFile.write(
          target -> {
            Wire.writeUuid(target, clusterId);
            target.writeLong(topologyVersion);
          });
    } catch (DiskFullException e) {
      // Only the erasure frees space. An outdated plan then costs one more release.
      LOGGER.warn("Omitting the topology version of the release: {}", e.getMessage());
    }
    writeMarker(path, RELEASE_MARKER, fileSystem);
  }

  /**
   * Throws METADATA_STALE if {@code plan} is older than the node's last release. Such a plan comes
   * from a removed or lagging peer, and would return the node to the group that it has left.
   */
  void checkPlanFollowsRelease(BootstrapPlan plan) throws IOException {
    ByteBuf payload;
    try {
      payload = releaseVersionFile.read();
    } catch (CorruptionException e) {
      // An outdated plan costs one more release, which writes the file again.
      LOGGER.warn("Ignoring the topology version of the last release: {}", e.getMessage());
      return;
    }
    if (payload != null && Wire.readUuid(payload).equals(plan.clusterId())) {
      long releaseVersion = payload.readLong();
      if (plan.topology().version() < releaseVersion) {
        throw new PomeloException(
            ErrorCode.METADATA_STALE,
            "node %d was released at topology version %d, and refuses a plan of version %d"
                .formatted(descriptor.nodeId(), releaseVersion, plan.topology().version()));
      }
    }
  }

  /**
   * On a node that has lost its plan, restores that from its copy if the directory holds a replica
   * of another group than {@code listedGroupId}, and returns whether it did. The replica may still
   * be a voter, and only the plan with which it was opened names its group.
   */
  boolean tryRestorePlan(int listedGroupId) throws IOException {
    if (dataDirectory.getAssignment() == null
        || !fileSystem.exists(path.resolve(ReplicaFactory.BROKER_NAME))) {
      return false;
    }
    BootstrapPlan copy = planCopy.readPlan();
    if (copy == null && listedGroupId == NodeMetadata.NO_GROUP) {
      throw new CorruptionException(
          planFile.path(),
          0,
          "the file and its copy are damaged or missing, and the node has been replaced, so the group of its replica is unknown; once 'pomelo cluster health' reports no other problem, delete all of "
              + path);
    }
    if (copy == null
        || Objects.requireNonNull(copy.topology().findNode(descriptor.nodeId())).groupId()
            == listedGroupId) {
      return false;
    }
    writePlan(copy);
    return true;
  }

  /**
   * Makes {@code path}, which holds complete replicas, the data directory of a node of {@code
   * plan}.
   */
  public static void completeRestore(
      Path path, FileSystem fileSystem, BootstrapPlan plan, Voter node) throws IOException {
    new ChecksummedFile(fileSystem, NodeConfig.resolvePlanFile(path), PLAN_FORMAT).write(plan);
    if (plan.topology().controllerNodeIds().contains(node.nodeId())) {
      writeMarker(path, CONTROLLER_MARKER, fileSystem);
    }
    DataDirectory.writeIdentity(
        path, fileSystem, node.directoryId(), new NodeAssignment(plan.clusterId(), node.nodeId()));
  }

  private static void writeMarker(Path path, String name, FileSystem fileSystem)
      throws IOException {
    try (FileHandle marker = fileSystem.open(path.resolve(name), OpenMode.WRITE)) {
      marker.sync();
    }
    fileSystem.syncDirectory(path);
  }

  String getZone() {
    return profile.zone();
  }

  NodeProfile getProfile() {
    return profile;
  }

  Path getPath() {
    return path;
  }

  @Nullable Path getWitnessDirectory() {
    return witnessDirectory;
  }

  public NodeDescriptor getDescriptor() {
    return descriptor;
  }

  /** Returns an empty string if the node has no RocketMQ port, or is stopping. */
  String getRocketMqAddress() {
    return rocketMqAddress;
  }

  /** Removes this node from the routes of RocketMQ clients. Any thread may call this. */
  void withdrawRocketMqAddress() {
    rocketMqAddress = "";
  }

  /** Returns an empty string if the node has no HTTP port. */
  String getHttpAddress() {
    return httpAddress;
  }

  /**
   * Returns the stored plan, or null if there is none or it is damaged; a peer then supplies it.
   */
  public @Nullable BootstrapPlan readPlan() throws IOException {
    ByteBuf payload;
    try {
      payload = planFile.read();
    } catch (CorruptionException e) {
      LOGGER.warn("Ignoring the stored bootstrap plan: {}", e.getMessage());
      return null;
    }
    if (payload == null) {
      return null;
    }
    try {
      BootstrapPlan plan = BootstrapPlan.decode(payload);
      checkPlan(plan);
      return plan;
    } catch (PomeloException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** Durably stores a plan that has passed {@link #checkPlan}. */
  void writePlan(BootstrapPlan plan) throws IOException {
    planFile.write(plan);
    fileSystem.deleteRecursively(path.resolve(RELEASE_VERSION_FILE));
  }

  /** Returns the directory of a replica, unless the replica has existed and its files are gone. */
  Path resolveReplicaDirectory(String replicaName) throws IOException {
    Path directory = path.resolve(replicaName);
    if (dataDirectory.getAssignment() != null
        && (!fileSystem.isDirectory(directory) || fileSystem.listNames(directory).isEmpty())) {
      throw new IOException(
          directory
              + " is missing or empty, so the node has lost its votes and log; delete all of "
              + path
              + " to rebuild it from the other nodes");
    }
    return directory;
  }

  /** Writes the identity and the plan again if they are damaged. Any thread may call it. */
  void repairFiles(BootstrapPlan plan) throws IOException {
    dataDirectory.repairIdentity();
    planFile.writeIfDamaged(plan);
    planCopy.updatePlan(plan);
  }

  void recordAssignment(BootstrapPlan plan) throws IOException {
    planCopy.updatePlan(plan);
    dataDirectory.assignNode(plan.clusterId(), descriptor.nodeId());
  }

  /** Returns this node as {@code plan} lists it, or throws a PomeloException if they disagree. */
  NodeMetadata checkPlan(BootstrapPlan plan) {
    NodeAssignment requested = new NodeAssignment(plan.clusterId(), descriptor.nodeId());
    NodeAssignment recorded = dataDirectory.getAssignment();
    if (recorded != null && !recorded.equals(requested)) {
      throw newMismatch(
          "data directory " + path + " belongs to " + recorded + ", not to " + requested);
    }
    NodeMetadata planned = plan.topology().findNode(descriptor.nodeId());
    if (planned == null) {
      throw newMismatch("cluster " + plan.clusterId() + " has no node " + descriptor.nodeId());
    }
    // A replacement may have given any other node its group.
    if (descriptor.groupId() != NodeMetadata.NO_GROUP && plan.isInFoundingGroup(planned)) {
      checkAttribute("group id", planned.groupId(), descriptor.groupId());
    }
    checkAttribute("client address", planned.clientAddress(), descriptor.clientAddress());
    checkAttribute("peer address", planned.peerAddress(), descriptor.peerAddress());
    plan.topology().nodes().forEach(HostPort::checkAddresses);
    return planned;
  }

  private void checkAttribute(String name, Object planned, Object configured) {
    if (!planned.equals(configured)) {
      throw newMismatch(
          "node "
              + descriptor.nodeId()
              + " is configured with "
              + name
              + " "
              + configured
              + ", but its cluster was bootstrapped with "
              + planned);
    }
  }

  private static PomeloException newMismatch(String message) {
    return new PomeloException(ErrorCode.CLUSTER_MISMATCH, message);
  }

  @Override
  public void close() {
    try {
      dataDirectory.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
