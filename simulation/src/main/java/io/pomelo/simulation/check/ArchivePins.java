package io.pomelo.simulation.check;

import io.pomelo.broker.archive.ArchiveService;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.history.PinArchiveRequest;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.cluster.ReplicaGroup;
import io.pomelo.simulation.cluster.SimulatedCluster;
import io.pomelo.simulation.cluster.SingleRequest;
import io.pomelo.simulation.kernel.EventLoop;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.kernel.SimulatedProcess;
import io.pomelo.simulation.network.Host;
import io.pomelo.storage.archive.Manifest;
import io.pomelo.storage.archive.ManifestTree;
import io.pomelo.storage.object.MemoryObjectStore;
import io.pomelo.storage.object.ObjectStoreException;
import java.util.ArrayList;
import java.util.List;

/**
 * Pins manifests as backups do, and checks each second that the store has every object of the
 * leaders' manifests and of the pins that have not ended.
 */
public final class ArchivePins {
  private static final double PIN_SHARE = 0.2;
  private static final int MAX_DURATION_MS = 60_000;

  private record Pin(int groupId, Manifest manifest, long endMs) {}

  private final Kernel kernel;
  private final SimulatedCluster cluster;
  private final MemoryObjectStore store;
  private final Host host;
  private final EventLoop eventLoop;
  private final List<Pin> pins = new ArrayList<>();

  public ArchivePins(Kernel kernel, SimulatedCluster cluster, MemoryObjectStore store) {
    this.kernel = kernel;
    this.cluster = cluster;
    this.store = store;
    host = new Host(kernel, "backup", Kernel.MILLISECOND);
    eventLoop =
        new EventLoop(
            new SimulatedProcess(
                kernel,
                host.getName(),
                failure -> kernel.failRun("the backup failed: " + failure, failure)),
            () -> {});
  }

  /** Adds pins until {@code endNanos}, and continues the checks until the last one has ended. */
  public void scheduleChecks(long endNanos) {
    pins.removeIf(pin -> pin.endMs() <= kernel.getWallTimeMs());
    // The copy has no faults.
    MemoryObjectStore copy = new MemoryObjectStore();
    copy.getObjects().putAll(store.getObjects());
    pins.forEach(pin -> checkObjects(copy, pin.groupId(), pin.manifest(), "a pin"));
    boolean isPinning = kernel.getTimeNanos() < endNanos;
    List<ReplicaGroup> groups = cluster.getBrokerGroups();
    for (int groupId = 0; isPinning && groupId < groups.size(); groupId++) {
      Machine leader = groups.get(groupId).findLeader().orElse(null);
      if (leader != null) {
        visitLeader(copy, groupId, leader);
      }
    }
    if (isPinning || !pins.isEmpty()) {
      kernel.scheduleEvent(Kernel.SECOND, () -> scheduleChecks(endNanos));
    }
  }

  private void visitLeader(MemoryObjectStore copy, int groupId, Machine leader) {
    var replica = leader.findReplicas().orElseThrow().getBrokerReplica();
    ArchiveService archive = replica.getStateMachine().getArchive();
    checkObjects(copy, groupId, archive.getManifest(), "the leader");
    if (archive.wasOpened() && kernel.getRandom().nextBoolean(PIN_SHARE)) {
      int durationMs = kernel.getRandom().nextInt(1, MAX_DURATION_MS);
      long endMs = kernel.getWallTimeMs() + durationMs;
      SingleRequest.sendRequest(
          host,
          eventLoop,
          leader,
          FrameType.PIN_ARCHIVE,
          new PinArchiveRequest(replica.getStatus().commitPosition(), durationMs),
          body -> pins.add(new Pin(groupId, Manifest.decode(body), endMs)),
          (_, _) -> {});
    }
  }

  private void checkObjects(MemoryObjectStore copy, int groupId, Manifest manifest, String holder) {
    try {
      ManifestTree.checkObjects(copy, groupId, manifest);
    } catch (ObjectStoreException e) {
      kernel.failRun(holder + " of group " + groupId + " lists a missing object", e);
    }
  }
}
