package io.pomelo.raft.repair;

import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.RecoveryEvent;
import io.pomelo.protocol.TokenBucket;
import io.pomelo.raft.message.RepairMessage;
import io.pomelo.raft.message.RepairMessage.RepairRequest;
import io.pomelo.raft.message.RepairMessage.RepairResponse;
import io.pomelo.raft.state.GroupView;
import io.pomelo.raft.state.LocalHealth;
import io.pomelo.raft.state.LogPositions;
import io.pomelo.raft.state.PeerMessenger;
import io.pomelo.raft.state.PersistentState;
import io.pomelo.raft.state.ReplicaContext;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.log.CommitLog;
import io.pomelo.storage.repair.Damage;
import io.pomelo.storage.repair.DamageQueue;
import io.pomelo.storage.repair.RepairableStore;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs the replica's stores from its peers, one range at a time, and serves their repairs.
 * Neither needs a leader, so a group in which every replica is damaged recovers.
 */
public final class Repairer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Repairer.class);
  private static final long RETRY_INTERVAL_MS = 500;
  private static final long FAILURE_LOG_INTERVAL_MS = 10_000;

  /** Each request to release a damaged entry causes a checkpoint, and none may ever succeed. */
  private static final long RELEASE_INTERVAL_MS = 5000;

  /** Gives the peers time to repair their own copies. */
  private static final int MAX_CONCLUSIVE_FAILURES = 20;

  /** Longer than a repair normally takes. */
  private static final long APPLY_STALL_MS = 300;

  /** How long a follower's apply waits for the repair of a record before it needs a snapshot. */
  private static final long RECORD_REPAIR_TIMEOUT_MS = 10_000;

  private final ReplicaContext context;
  private final CommitLog log;
  private final PersistentState persistentState;
  private final GroupView group;
  private final LogPositions positions;
  private final LocalHealth health;
  private final PeerMessenger messenger;
  private final TokenBucket rate;
  private List<RepairableStore> stores = List.of();
  private LongConsumer logReleaser = _ -> {};
  private int storeIndex;
  private @Nullable RepairAttempt attempt;
  private boolean isRecovered;
  private long appliedPosition;
  private long applyProgressTimeMs;
  private long recordWaitStartMs;
  private long nextLogTimeMs;
  private long nextFailureLogTimeMs;
  private long nextReleaseTimeMs;
  private long repairCount;

  public Repairer(
      ReplicaContext context,
      CommitLog log,
      PersistentState persistentState,
      GroupView group,
      LogPositions positions,
      LocalHealth health,
      PeerMessenger messenger) {
    this.context = context;
    this.log = log;
    this.persistentState = persistentState;
    this.group = group;
    this.positions = positions;
    this.health = health;
    this.messenger = messenger;
    rate = context.createTokenBucket(context.options().rebuildBytesPerSecond());
  }

  /** Replaces the stores. {@code logReleaser} asks for the log to be deleted below a position. */
  public void setStores(List<RepairableStore> newStores, LongConsumer newLogReleaser) {
    stores = newStores;
    logReleaser = newLogReleaser;
    isRecovered = stores.stream().allMatch(RepairableStore::isRecovered);
    if (attempt != null && !stores.contains(attempt.store)) {
      attempt = null;
    }
  }

  /**
   * Returns false if the state machine is unusable, because damage has interrupted its recovery.
   */
  public boolean isRecovered() {
    return isRecovered;
  }

  public boolean hasDamage() {
    return stores.stream().anyMatch(RepairableStore::hasDamage);
  }

  /** Returns whether the damage that interrupted the recovery is repaired. */
  public boolean canRepeatRecovery() {
    return !isRecovered
        && stores.stream()
            .allMatch(store -> store.isRecovered() || store.getDamageQueue().isEmpty());
  }

  public void handleMessage(int peerId, RepairMessage message) {
    if (message instanceof RepairRequest request) {
      stores.stream()
          .filter(store -> store.getName().equals(request.storeName()))
          .forEach(store -> serveRequest(peerId, request, store));
    } else if (message instanceof RepairResponse response && attempt != null) {
      rate.removeTokens(response.copy().content().readableBytes());
      attempt.handleResponse(peerId, response);
    }
  }

  private void serveRequest(int peerId, RepairRequest request, RepairableStore store) {
    try {
      store.readCopy(
          request.range(),
          appliedPosition,
          copy -> messenger.sendMessage(peerId, new RepairResponse(request.requestId(), copy)));
    } catch (PomeloException | IndexOutOfBoundsException e) {
      LOGGER.warn(
          "{} drops a repair request from node {}: {}", context.name(), peerId, e.getMessage());
    }
  }

  public void poll(long newAppliedPosition, boolean isWaitingForCorruptRecord) {
    if (newAppliedPosition != appliedPosition
        || newAppliedPosition >= positions.getDurableCommitPosition()) {
      appliedPosition = newAppliedPosition;
      applyProgressTimeMs = context.getTimeMs();
    }
    if (attempt != null) {
      advanceAttempt(attempt);
    }
    if (!isWaitingForCorruptRecord || group.isLocalLeader()) {
      recordWaitStartMs = context.getTimeMs();
    } else {
      rebuildIfRecordRepairTimedOut();
    }
    boolean isBlocked = isWaitingForCorruptRecord;
    for (int i = 0; i < stores.size(); i++) {
      RepairableStore store = stores.get(i);
      isBlocked |= !store.getDamageQueue().isEmpty() && isApplyBlockedBy(store);
      if (attempt == null) {
        storeIndex = (storeIndex + 1) % stores.size();
        startAttemptIfDue(stores.get(storeIndex));
      }
    }
    health.setBlockedByDamage(isBlocked);
  }

  private void rebuildIfRecordRepairTimedOut() {
    if (context.getTimeMs() - recordWaitStartMs >= RECORD_REPAIR_TIMEOUT_MS
        && group.hasRecentLeaderContact()
        && !persistentState.isRebuilding()) {
      LOGGER.warn(
          RecoveryEvent.DAMAGED_STATE_REBUILT.getMarker(),
          "{} needs a snapshot, because apply has waited {} ms for a corrupt record",
          context.name(),
          RECORD_REPAIR_TIMEOUT_MS);
      persistentState.beginRebuild(log);
    }
  }

  private boolean isApplyBlockedBy(RepairableStore store) {
    return isAwaitedByApply(store)
        && store.getDamageQueue().hasDamage(damage -> damage.canBlockApply(appliedPosition));
  }

  /**
   * Apply certainly needs its log and a recovered state. Whether it needs another file now shows
   * only by a stall.
   */
  private boolean isAwaitedByApply(RepairableStore store) {
    return store.equals(log.getRepairableStore())
        || !store.isRecovered()
        || context.getTimeMs() - applyProgressTimeMs >= APPLY_STALL_MS;
  }

  private void startAttemptIfDue(RepairableStore store) {
    DamageQueue.Item item = store.getDamageQueue().findDueItem(context.getTimeMs());
    if (item != null && rate.hasTokens(context.getTimeMs())) {
      attempt = new RepairAttempt(context, group, messenger, store, item);
    }
  }

  private void advanceAttempt(RepairAttempt current) {
    RepairAttempt.Outcome outcome = current.advanceAttempt(appliedPosition);
    if (outcome == RepairAttempt.Outcome.RUNNING) {
      return;
    }
    attempt = null;
    if (outcome == RepairAttempt.Outcome.FAILED) {
      handleFailure(current);
      return;
    }
    repairCount++;
    if (context.getTimeMs() >= nextLogTimeMs) {
      nextLogTimeMs = context.getTimeMs() + RETRY_INTERVAL_MS;
      LOGGER.warn(
          RecoveryEvent.DAMAGE_REPAIRED.getMarker(),
          "{} has completed repair {}: {}",
          context.name(),
          repairCount,
          current.item.getDamage().getCause().getMessage());
    }
  }

  private void handleFailure(RepairAttempt failed) {
    Damage damage = failed.item.getDamage();
    boolean blocksApply = isAwaitedByApply(failed.store) && damage.canBlockApply(appliedPosition);
    // Compaction then fetches the records that are still live, and reports any that it cannot get.
    boolean isResolvedByCompaction =
        !blocksApply
            && failed.isDiscardedByAnyPeer()
            && damage.getReleasePosition() <= appliedPosition;
    if (!isResolvedByCompaction && context.getTimeMs() >= nextFailureLogTimeMs) {
      nextFailureLogTimeMs = context.getTimeMs() + FAILURE_LOG_INTERVAL_MS;
      LOGGER.error(
          "{} has no intact copy yet ({}), and keeps asking: {}",
          context.name(),
          failed.describeResponses(),
          damage.getCause().getMessage());
    }
    failed
        .store
        .getDamageQueue()
        .postponeItem(
            failed.item, context.getTimeMs() + RETRY_INTERVAL_MS, failed.isDamagedEverywhere());
    if (!persistentState.isRebuilding()) {
      if (blocksApply) {
        handleBlockingFailure(failed, damage.getCause());
      } else if (isResolvedByCompaction) {
        logReleaser.accept(damage.getReleasePosition());
      } else if (failed.isDamagedWhereStored()) {
        requestRelease(damage.getReleasePosition());
      }
    }
    damage.onAttemptFailed();
  }

  /** Compaction removes an unrepairable entry as soon as none of its damaged records is live. */
  private void requestRelease(long position) {
    if (position > 0 && position <= appliedPosition && context.getTimeMs() >= nextReleaseTimeMs) {
      nextReleaseTimeMs = context.getTimeMs() + RELEASE_INTERVAL_MS;
      logReleaser.accept(position);
    }
  }

  private void handleBlockingFailure(RepairAttempt failed, CorruptionException cause) {
    if (failed.isDiscardedBy(group.getLeaderId())) {
      LOGGER.warn(
          RecoveryEvent.DAMAGED_STATE_REBUILT.getMarker(),
          "{} needs a snapshot, because its leader has deleted the data: {}",
          context.name(),
          cause.getMessage());
      persistentState.beginRebuild(log);
    } else if (failed.item.getConclusiveFailureCount() >= MAX_CONCLUSIVE_FAILURES) {
      throw new UncheckedIOException(
          cause.getMessage()
              + "; the replica cannot continue without this data, and no other replica has an intact copy. Restore that file on one node, or the data directories of the whole group, from a backup",
          cause);
    }
  }
}
