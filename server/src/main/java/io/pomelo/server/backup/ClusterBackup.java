package io.pomelo.server.backup;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.metadata.ShardTable;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.region.RegionPlan;
import io.pomelo.server.admin.ClusterView;
import io.pomelo.server.admin.LostMoveCheck;
import io.pomelo.server.admin.NodeClient;
import io.pomelo.server.admin.RegionView;
import io.pomelo.server.admin.RemoteReplica;
import io.pomelo.server.backup.BackupManifest.GroupCopy;
import io.pomelo.server.support.ConcurrentTasks;
import io.pomelo.server.support.Retries;
import io.pomelo.storage.archive.Manifest;
import io.pomelo.storage.object.ObjectStore;
import io.pomelo.storage.object.StoreMarker;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Takes one backup of a running cluster. Once every group's bulk is copied, it ends each log at a
 * {@link ConsistentCut}.
 */
public final class ClusterBackup {
  private static final Duration DEFAULT_HISTORY_DURATION = Duration.ofDays(7);
  private static final int MAX_ATTEMPTS = 3;
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(30);

  private final ClusterView cluster;
  private final ConsistentCut cut;
  private final BackupDirectory directory;

  /** Null unless the backup goes to the cluster's object store. */
  private final @Nullable UUID storeId;

  private final long bytesPerSecond;
  private final LongAdder copiedBytes = new LongAdder();
  private final Map<Integer, Long> endPositionsByGroupId = new ConcurrentHashMap<>();
  private final Set<Integer> failedNodeIds = ConcurrentHashMap.newKeySet();
  private BootstrapPlan plan;
  private ShardTable shards = ShardTable.EMPTY;
  private RegionPlan regions = RegionPlan.NONE;
  private long timeMs;
  private @Nullable Duration historyDuration;
  private final Map<Integer, String> archivesByGroupId = new ConcurrentSkipListMap<>();

  /** {@code bytesPerSecond} is how much faster than its log grows each group is read. */
  public ClusterBackup(ClusterView cluster, Path directory, long bytesPerSecond) {
    this(cluster, new BackupDirectory(directory.toAbsolutePath()), null, bytesPerSecond);
  }

  /** Returns a backup that the nodes write into {@code store}, which must be their own. */
  public static ClusterBackup toObjectStore(
      ClusterView cluster, ObjectStore store, long bytesPerSecond) throws IOException {
    StoreMarker marker = StoreMarker.readMarker(store);
    if (marker == null) {
      throw new IOException(
          store.formatUrl("")
              + " is not the object-store of this cluster, which a backup to a URL must name");
    }
    marker.checkCluster(store, cluster.plan().clusterId());
    return new ClusterBackup(cluster, new BackupDirectory(store), marker.storeId(), bytesPerSecond);
  }

  private ClusterBackup(
      ClusterView cluster, BackupDirectory directory, @Nullable UUID storeId, long bytesPerSecond) {
    this.cluster = cluster;
    this.storeId = storeId;
    cut = new ConsistentCut(cluster);
    this.directory = directory;
    this.bytesPerSecond = bytesPerSecond;
    plan = cluster.plan();
  }

  /**
   * Sets for how long the cluster keeps the uploaded history that the backup refers to. With null,
   * that is as long as a backup in the object store exists, and 7 days for one in a directory.
   */
  public void setHistoryDuration(@Nullable Duration duration) {
    historyDuration = duration;
  }

  /** Returns, after the backup, {@link BackupManifest#objectsKeptUntilMs}. */
  public @Nullable Long findObjectsKeptUntilMs() {
    if (archivesByGroupId.isEmpty()) {
      return null;
    }
    return storeId != null && historyDuration == null
        ? BackupManifest.WHILE_BACKUP_EXISTS
        : timeMs + getPinDuration().toMillis();
  }

  private Duration getPinDuration() {
    return Objects.requireNonNullElse(historyDuration, DEFAULT_HISTORY_DURATION);
  }

  /** Any thread may call this. */
  public long getCopiedBytes() {
    return copiedBytes.sum();
  }

  /** Adds a backup to the directory, and then deletes all but the newest {@code keptCount}. */
  public BackupSummary takeBackup(int keptCount) throws IOException {
    for (int groupId : cluster.listRaftGroupIds()) {
      cluster.getLeader(groupId);
    }
    try (Closeable _ = directory.lockForWriting()) {
      directory.checkOwner(plan.clusterId());
      directory.deleteLeftovers(plan);
      try {
        BackupSummary summary = writeWithRetries();
        directory.pruneBackups(keptCount, new BackupOrigin(plan.topology(), regions));
        return summary;
      } catch (IOException | RuntimeException e) {
        try {
          directory.deleteLeftovers(plan);
        } catch (IOException deletionFailure) {
          e.addSuppressed(deletionFailure);
        }
        throw e;
      }
    }
  }

  /** A node's copy ends with the node, and another's may begin beyond the cut. */
  private BackupSummary writeWithRetries() throws IOException {
    for (int attempt = 1; ; attempt++) {
      int failedCount = failedNodeIds.size();
      try {
        return writeBackup();
      } catch (IOException e) {
        if (attempt == MAX_ATTEMPTS || failedNodeIds.size() == failedCount) {
          throw e;
        }
      }
    }
  }

  private BackupSummary writeBackup() throws IOException {
    List<Integer> numbers = directory.listNumbers();
    List<GroupCopier> groups = prepareGroups(directory.findNewestIntactManifest());
    copyStates(groups);
    Retries.runWithRetries(LEADER_TIMEOUT, () -> readEndPositions(groups));
    Map<Integer, GroupCopy> copies = new ConcurrentSkipListMap<>();
    ConcurrentTasks.runForEach(
        groups,
        group ->
            copies.put(
                group.getGroupId(),
                group.finishCopy(
                    Objects.requireNonNull(endPositionsByGroupId.get(group.getGroupId())))));
    BackupManifest manifest =
        new BackupManifest(
            timeMs,
            BackupManifest.encodeBase64(plan),
            List.copyOf(copies.values()),
            cluster.connector().isSecured(),
            findObjectsKeptUntilMs(),
            archivesByGroupId,
            BackupManifest.encodeBase64(shards),
            storeId == null ? null : BackupManifest.encodeBase64(regions));
    int number = numbers.isEmpty() ? 1 : numbers.getLast() + 1;
    directory.writeManifest(number, manifest);
    BackupObjects objects = directory.findObjects();
    if (objects != null) {
      // The writes have also succeeded if the store's volume was unmounted.
      new StoreMarker(plan.clusterId(), Objects.requireNonNull(storeId))
          .checkPresence(objects.store());
    }
    return BackupSummary.summarizeManifest(number, manifest);
  }

  private List<GroupCopier> prepareGroups(Optional<BackupManifest> earlier) {
    return cluster.listRaftGroupIds().stream()
        .map(
            groupId ->
                earlier
                    .flatMap(manifest -> manifest.findGroup(groupId))
                    .orElse(new GroupCopy(groupId, -1, 0, List.of(), List.of())))
        .map(this::createCopier)
        .toList();
  }

  /** The controller's state is small. */
  private GroupCopier createCopier(GroupCopy earlier) {
    return storeId == null || earlier.groupId() == ClusterView.CONTROLLER
        ? new GroupBackup(cluster, directory, new CopyPacer(bytesPerSecond, copiedBytes), earlier)
        : new DelegatedCopy(
            cluster, directory, storeId, bytesPerSecond, copiedBytes, earlier, failedNodeIds);
  }

  private static void copyStates(List<GroupCopier> groups) throws IOException {
    AtomicInteger copyingCount = new AtomicInteger(groups.size());
    ConcurrentTasks.runForEach(
        groups,
        group -> {
          try {
            group.copyState();
          } finally {
            copyingCount.decrementAndGet();
          }
          group.followLog(() -> copyingCount.get() > 0);
        });
  }

  private void readEndPositions(List<GroupCopier> groups) throws IOException {
    // The sources may otherwise delete entries while the attempts fail.
    ConcurrentTasks.runForEach(groups, GroupCopier::copyNewEntries);
    shards = LostMoveCheck.fetchShards(cluster.fetchCurrentGroup(ClusterView.CONTROLLER));
    timeMs = System.currentTimeMillis();
    plan = fetchPlan();
    if (storeId != null) {
      regions = fetchRegions();
    }
    endPositionsByGroupId.putAll(cut.readPositions());
    if (!fetchPlan().equals(plan)) {
      throw new IOException("the cluster's nodes or groups change without a pause");
    }
    ConcurrentTasks.runForEach(plan.topology().groups(), group -> pinArchive(group.groupId()));
  }

  private void pinArchive(int groupId) throws IOException {
    ClusterView view = cluster.fetchCurrentGroup(groupId);
    try (RemoteReplica leader = new RemoteReplica(view, groupId, view.getLeader(groupId))) {
      if (leader.describeLog().formatVersion() >= FormatVersion.V4) {
        ByteBuf archive =
            leader.pinArchive(
                Objects.requireNonNull(endPositionsByGroupId.get(groupId)), getPinDuration());
        archivesByGroupId.remove(groupId);
        if (Manifest.decode(archive.slice()).countSegments() > 0) {
          archivesByGroupId.put(
              groupId, Base64.getEncoder().encodeToString(ByteBufUtil.getBytes(archive)));
        }
      }
    }
  }

  private NodeClient findControllerLeader() throws IOException {
    return cluster.createClient(
        cluster.fetchCurrentGroup(ClusterView.CONTROLLER).getLeader(ClusterView.CONTROLLER));
  }

  private RegionPlan fetchRegions() throws IOException {
    return Objects.requireNonNullElse(
        RegionView.fetchReport(findControllerLeader()).plan(), RegionPlan.NONE);
  }

  private BootstrapPlan fetchPlan() throws IOException {
    BootstrapPlan current = Objects.requireNonNull(findControllerLeader().fetchStatus(true).plan());
    if (!new ClusterView(cluster.connector(), current, Map.of())
        .listRaftGroupIds()
        .equals(cluster.listRaftGroupIds())) {
      throw new PomeloException(
          ErrorCode.METADATA_STALE,
          "a group was added or removed during the backup; repeat the command");
    }
    return current;
  }
}
