package io.pomelo.broker.archive;

import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.storage.archive.ArchiveHolds;
import io.pomelo.storage.archive.FileId;
import io.pomelo.storage.archive.Manifest;
import io.pomelo.storage.object.ObjectStoreException;
import io.pomelo.storage.object.StoreMarker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Deletes, for one term of the leader, the objects that nothing refers to and nothing ever will. A
 * deposed leader may go on with it: it spares the files of later epochs, and any other file that
 * its outdated state lacks is in no later state either.
 */
final class GarbageCollector {
  /** Lets the running reads end, and followers apply the removal. */
  private static final long DELETION_DELAY_MS = 10_000;

  /** A request that has failed, or that an earlier leader has sent, may take effect this late. */
  private static final long LATE_UPLOAD_MS = 90_000;

  private static final long SCAN_INTERVAL_MS = 3_600_000;
  private static final long RETRY_INTERVAL_MS = 5000;
  private static final long WAIT_REPORT_DELAY_MS = 60_000;
  private static final int MAX_CANDIDATES = 4096;

  private record Candidate(String keyPrefix, long dueMs) {}

  /** What decides about one page of a listing. */
  private record Snapshot(
      StoreMarker marker,
      long ownerId,
      long epoch,
      long finishedNumber,
      long removalPosition,
      List<Manifest> manifests) {
    /** Returns whether the file is the owner's, and its operation has ended. */
    boolean isDecided(FileId id) {
      return id.ownerId() == ownerId
          && (id.epoch() < epoch || (id.epoch() == epoch && id.number() <= finishedNumber));
    }
  }

  private final BrokerContext context;
  private final QueueTable queues;
  private final ArchiveState state;
  private final StoreClient client;
  private final ArrayDeque<Candidate> candidates = new ArrayDeque<>();

  /** The times at which all of the owner's objects are listed. */
  private final TreeSet<Long> scanTimesMs = new TreeSet<>();

  // The running listing.
  private @Nullable String keyPrefix;
  private String previousKey = "";

  private @Nullable Snapshot nextSnapshot;
  private long nextSnapshotPosition;
  private List<Integer> awaitedNodeIds = List.of();
  private long waitStartMs;

  /** Present in a restored group once it is written. */
  private @Nullable InheritanceHold hold;

  private boolean hasScanned;
  private boolean isWorking;
  private long retryAtMs = Long.MIN_VALUE;
  private @Nullable ObjectStoreException failure;

  GarbageCollector(
      BrokerContext context, QueueTable queues, ArchiveState state, StoreClient client) {
    this.context = context;
    this.queues = queues;
    this.state = state;
    this.client = client;
  }

  /** Returns why objects are not deleted, or null. */
  @Nullable String findFailure() {
    if (!awaitedNodeIds.isEmpty()
        && context.clock().getMonotonicMs() - waitStartMs >= WAIT_REPORT_DELAY_MS) {
      return "the deletion of objects waits for node %d, which may still need them; start or replace it"
          .formatted(awaitedNodeIds.getFirst());
    }
    return failure == null ? null : failure.getMessage();
  }

  /** Returns true until the first scan has ended, and while any candidate awaits its check. */
  boolean hasPendingWork() {
    return !hasScanned || keyPrefix != null || !candidates.isEmpty();
  }

  /** Looks for the objects of earlier leaders and of failed operations. */
  void scheduleScans() {
    long nowMs = context.clock().getMonotonicMs();
    scheduleScan(nowMs + DELETION_DELAY_MS);
    scheduleScan(nowMs + LATE_UPLOAD_MS);
  }

  /**
   * Checks a file of an operation whose outcome is applied. An inherited one may release the hold.
   */
  void addCandidate(FileId id) {
    long dueMs = context.clock().getMonotonicMs() + DELETION_DELAY_MS;
    if (candidates.size() >= MAX_CANDIDATES) {
      scheduleScan(dueMs);
    } else {
      candidates.add(new Candidate(id.formatKeyPrefix(context.groupId()), dueMs));
    }
  }

  /** The state has the outcomes of this epoch's operations up to {@code finishedNumber}. */
  void poll(long finishedNumber) {
    long nowMs = context.clock().getMonotonicMs();
    if (isWorking || nowMs < retryAtMs) {
      return;
    }
    if (hold == null && !state.isOriginalOwner()) {
      acquireHold(takeSnapshot(finishedNumber));
      return;
    }
    if (keyPrefix == null && !candidates.isEmpty() && candidates.element().dueMs() <= nowMs) {
      keyPrefix = candidates.remove().keyPrefix();
    } else if (keyPrefix == null && !scanTimesMs.isEmpty() && scanTimesMs.first() <= nowMs) {
      hasScanned = true;
      scanTimesMs.headSet(nowMs, true).clear();
      if (scanTimesMs.isEmpty()) {
        scheduleScan(nowMs + SCAN_INTERVAL_MS);
      }
      keyPrefix = FileId.formatOwnerPrefix(context.groupId(), state.getOwnerId());
    }
    if (keyPrefix == null) {
      return;
    }
    if (nextSnapshot == null) {
      nextSnapshot = takeSnapshot(finishedNumber);
      waitStartMs = nowMs;
      nextSnapshotPosition = context.log().getAppliedPosition() + context.log().getUnappliedBytes();
    }
    if (isSnapshotReplicated(nextSnapshot)) {
      collectPage(keyPrefix, previousKey, nextSnapshot);
      nextSnapshot = null;
    }
  }

  /** Rounds the time up, so that many requests share a scan. */
  private void scheduleScan(long timeMs) {
    scanTimesMs.add(Math.ceilDiv(timeMs, DELETION_DELAY_MS) * DELETION_DELAY_MS);
  }

  /** A promotion continues from any member's state, and a failover from the standby's. */
  private boolean isSnapshotReplicated(Snapshot snapshot) {
    // A dead node must not block the removal of a group whose messages have moved.
    boolean isDrained =
        queues.getGroupStatus() != GroupStatus.ACTIVE && state.getManifest().entries().isEmpty();
    awaitedNodeIds =
        isDrained ? List.of() : context.log().listMembersLacking(snapshot.removalPosition());
    return awaitedNodeIds.isEmpty() && context.log().getStandbyPosition() >= nextSnapshotPosition;
  }

  private Snapshot takeSnapshot(long finishedNumber) {
    return new Snapshot(
        state.getMarker(),
        state.getOwnerId(),
        state.getEpoch(),
        finishedNumber,
        state.getLastRemovalPosition(),
        state.listLiveManifests());
  }

  private void acquireHold(Snapshot snapshot) {
    InheritanceHold created = new InheritanceHold(client, context.groupId(), snapshot.ownerId());
    submitWork(
        () -> {
          created.acquireHold(snapshot.marker(), snapshot.manifests());
          return created;
        },
        acquired -> hold = acquired);
  }

  private void collectPage(String prefix, String afterKey, Snapshot snapshot) {
    InheritanceHold acquired = hold;
    submitWork(
        () -> {
          List<String> keys = client.getStore().listKeys(prefix, afterKey);
          deleteGarbage(keys, snapshot);
          if (acquired != null) {
            acquired.releaseIfUnused(snapshot.manifests());
          }
          return keys.isEmpty() ? "" : keys.getLast();
        },
        lastKey -> {
          previousKey = lastKey;
          keyPrefix = lastKey.isEmpty() ? null : prefix;
        });
  }

  private <T> void submitWork(StoreClient.Task<T> task, Consumer<T> onSuccess) {
    isWorking = true;
    client.submitWork(
        task,
        result -> {
          isWorking = false;
          failure = null;
          onSuccess.accept(result);
        },
        cause -> {
          isWorking = false;
          failure = cause;
          retryAtMs = context.clock().getMonotonicMs() + RETRY_INTERVAL_MS;
        });
  }

  /** Blocks. A hold is written while a pin keeps its files, so it is listed after the snapshot. */
  private void deleteGarbage(List<String> keys, Snapshot snapshot) throws ObjectStoreException {
    Map<FileId, List<String>> garbageKeysByFile = new LinkedHashMap<>();
    for (String key : keys) {
      FileId id = FileId.parseKey(key);
      if (id != null && snapshot.isDecided(id)) {
        garbageKeysByFile.computeIfAbsent(id, _ -> new ArrayList<>()).add(key);
      }
    }
    removeListedFiles(garbageKeysByFile.keySet(), snapshot.manifests());
    if (!garbageKeysByFile.isEmpty()) {
      ArchiveHolds holds = client.getReader().getHolds();
      for (String holdKey : holds.listKeys()) {
        if (!garbageKeysByFile.isEmpty()) {
          removeListedFiles(garbageKeysByFile.keySet(), holds.readHold(holdKey));
        }
      }
    }
    // The listings of another store have neither the garbage nor the holds.
    snapshot.marker().checkPresence(client.getStore());
    if (!garbageKeysByFile.isEmpty()) {
      client
          .getStore()
          .deleteObjects(garbageKeysByFile.values().stream().flatMap(List::stream).toList());
    }
  }

  private void removeListedFiles(Set<FileId> ids, List<Manifest> manifests)
      throws ObjectStoreException {
    for (FileId id : List.copyOf(ids)) {
      if (mayBeListed(id, manifests)) {
        ids.remove(id);
      }
    }
  }

  private boolean mayBeListed(FileId id, List<Manifest> manifests) throws ObjectStoreException {
    try {
      for (Manifest manifest : manifests) {
        if (client.getReader().getTree().containsFile(manifest, id)) {
          return true;
        }
      }
      return false;
    } catch (ObjectStoreException e) {
      // An unreadable page may list the file.
      if (e.isOfOneObject()) {
        return true;
      }
      throw e;
    }
  }
}
