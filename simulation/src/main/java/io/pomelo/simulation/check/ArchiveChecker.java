package io.pomelo.simulation.check;

import io.pomelo.broker.archive.ArchiveService;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.cluster.SimulatedCluster;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.kernel.RecoveryPath;
import io.pomelo.storage.archive.ArchiveLimits;
import io.pomelo.storage.archive.ArchiveReader;
import io.pomelo.storage.archive.FileId;
import io.pomelo.storage.archive.Manifest;
import io.pomelo.storage.archive.ManifestTree;
import io.pomelo.storage.object.MemoryObjectStore;
import io.pomelo.storage.object.ObjectStoreException;
import io.pomelo.storage.object.StoreConnection;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Compares the object store with the manifests of a cluster without faults. */
public final class ArchiveChecker {
  /** Covers the last scan for late uploads. */
  private static final long TIMEOUT_NANOS = 240 * Kernel.SECOND;

  private final Kernel kernel;
  private final SimulatedCluster cluster;
  private final MemoryObjectStore store;

  public ArchiveChecker(Kernel kernel, SimulatedCluster cluster, MemoryObjectStore store) {
    this.kernel = kernel;
    this.cluster = cluster;
    this.store = store;
  }

  /** Runs until each group has exactly the objects that its manifest lists, and verifies them. */
  public void checkObjects() {
    long deadlineNanos = kernel.getTimeNanos() + TIMEOUT_NANOS;
    for (GroupMetadata group : cluster.getTopology().groups()) {
      for (String orphan = findOrphan(group.groupId());
          orphan != null;
          orphan = findOrphan(group.groupId())) {
        if (kernel.getTimeNanos() >= deadlineNanos) {
          kernel.failRun("the object store keeps the orphan " + orphan);
          return;
        }
        kernel.runFor(Kernel.SECOND);
      }
    }
  }

  /** Returns whether each group's leader knows its store, and so can tell it from another. */
  public boolean isOpenInAllGroups() {
    return cluster.getTopology().groups().stream()
        .allMatch(
            group -> findArchive(group.groupId()).filter(ArchiveService::wasOpened).isPresent());
  }

  private Optional<ArchiveService> findArchive(int groupId) {
    return cluster
        .getBrokerGroups()
        .get(groupId)
        .findLeader()
        .flatMap(Machine::findReplicas)
        .map(replicas -> replicas.getBrokerReplica().getStateMachine().getArchive());
  }

  /** Fails the run if a listed object is missing. */
  private @Nullable String findOrphan(int groupId) {
    ArchiveService archive = findArchive(groupId).orElse(null);
    if (archive == null) {
      return "(unknown, since group " + groupId + " has no leader)";
    }
    Manifest manifest = archive.getManifest();
    ManifestTree tree =
        new ArchiveReader(
                new StoreConnection(store, Runnable::run, Runnable::run),
                groupId,
                ArchiveLimits.deriveFrom(1 << 30, 1 << 30))
            .getTree();
    String orphan = null;
    long listedBytes = 0;
    try {
      for (Map.Entry<String, byte[]> object : store.getObjects().entrySet()) {
        if (!object.getKey().startsWith("group-" + groupId + "/")) {
          continue;
        }
        FileId id = Objects.requireNonNull(FileId.parseKey(object.getKey()));
        if (tree.containsFile(manifest, id)) {
          listedBytes += object.getValue().length;
        } else if (id.ownerId() == archive.getOwnerId()) {
          orphan = object.getKey();
        }
      }
    } catch (ObjectStoreException e) {
      kernel.failRun("the manifest of group " + groupId + " is unreadable", e);
    }
    if (listedBytes != manifest.countBytes()) {
      kernel.failRun(
          "group "
              + groupId
              + " lists "
              + manifest.countBytes()
              + " bytes, but the object store has "
              + listedBytes
              + " of them");
    }
    if (listedBytes > 0) {
      kernel.getTrace().countEvent(RecoveryPath.MESSAGES_ARCHIVED);
    }
    return orphan;
  }
}
