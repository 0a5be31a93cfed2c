package io.pomelo.raft;

import io.pomelo.protocol.PomeloException;
import io.pomelo.raft.message.RepairMessage;
import io.pomelo.raft.message.RepairMessage.RepairRequest;
import io.pomelo.raft.message.RepairMessage.RepairResponse;
import io.pomelo.storage.CorruptionException;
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
final class Repairer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Repairer.class);
  private static final long RETRY_INTERVAL_MS = 500;
  private static final long FAILURE_LOG_INTERVAL_MS = 10_000;

  /** Gives the peers time to repair their own copies. */
  private static final int MAX_CONCLUSIVE_FAILURES = 20;

  /** Longer than a repair normally takes. */
  private static final long APPLY_STALL_MS = 300;

  private final RaftNode node;
  private final TokenBucket rate;
  private List<RepairableStore> stores = List.of();
  private LongConsumer logReleaser = _ -> {};
  private int storeIndex;
  private @Nullable RepairAttempt attempt;
  private boolean isRecovered;
  private long appliedPosition;
  private long applyProgressTimeMs;
  private long nextLogTimeMs;
  private long nextFailureLogTimeMs;
  private long repairCount;

  Repairer(RaftNode node) {
    this.node = node;
    rate = new TokenBucket(node.options.rebuildBytesPerSecond());
  }

  /** Replaces the stores. {@code logReleaser} asks for the log to be deleted below a position. */
  void setStores(List<RepairableStore> newStores, LongConsumer newLogReleaser) {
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
  boolean isRecovered() {
    return isRecovered;
  }

  boolean hasDamage() {
    return stores.stream().anyMatch(store -> !store.getDamageQueue().isEmpty());
  }

  /** Returns whether the damage that interrupted the recovery is repaired. */
  boolean canRepeatRecovery() {
    return !isRecovered
        && stores.stream()
            .allMatch(store -> store.isRecovered() || store.getDamageQueue().isEmpty());
  }

  void handleMessage(int peerId, RepairMessage message) {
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
          copy -> node.sendMessage(peerId, new RepairResponse(request.requestId(), copy)));
    } catch (PomeloException | IndexOutOfBoundsException e) {
      LOGGER.warn("{} drops a repair request from node {}: {}", node.name, peerId, e.getMessage());
    }
  }

  void poll(long newAppliedPosition) {
    if (newAppliedPosition != appliedPosition
        || newAppliedPosition >= node.getDurableCommitPosition()) {
      appliedPosition = newAppliedPosition;
      applyProgressTimeMs = node.getTimeMs();
    }
    if (attempt != null) {
      advanceAttempt(attempt);
    }
    boolean isBlocked = false;
    for (int i = 0; i < stores.size(); i++) {
      RepairableStore store = stores.get(i);
      isBlocked |= !store.getDamageQueue().isEmpty() && isApplyBlockedBy(store);
      if (attempt == null) {
        storeIndex = (storeIndex + 1) % stores.size();
        startAttemptIfDue(stores.get(storeIndex));
      }
    }
    node.setBlockedByDamage(isBlocked);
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
    return store.equals(node.log.getRepairableStore())
        || !store.isRecovered()
        || node.getTimeMs() - applyProgressTimeMs >= APPLY_STALL_MS;
  }

  private void startAttemptIfDue(RepairableStore store) {
    DamageQueue.Item item = store.getDamageQueue().findDueItem(node.getTimeMs());
    if (item != null && rate.hasTokens(node.getTimeMs())) {
      attempt = new RepairAttempt(node, store, item);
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
    if (node.getTimeMs() >= nextLogTimeMs) {
      nextLogTimeMs = node.getTimeMs() + RETRY_INTERVAL_MS;
      LOGGER.warn(
          "{} has completed repair {}: {}",
          node.name,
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
    if (!isResolvedByCompaction && node.getTimeMs() >= nextFailureLogTimeMs) {
      nextFailureLogTimeMs = node.getTimeMs() + FAILURE_LOG_INTERVAL_MS;
      LOGGER.error(
          "{} has no intact copy yet ({}), and keeps asking: {}",
          node.name,
          failed.describeResponses(),
          damage.getCause().getMessage());
    }
    failed
        .store
        .getDamageQueue()
        .postponeItem(
            failed.item, node.getTimeMs() + RETRY_INTERVAL_MS, failed.isDamagedEverywhere());
    if (!node.isRebuilding()) {
      if (blocksApply) {
        handleBlockingFailure(failed, damage.getCause());
      } else if (isResolvedByCompaction) {
        logReleaser.accept(damage.getReleasePosition());
      }
    }
    damage.onAttemptFailed();
  }

  private void handleBlockingFailure(RepairAttempt failed, CorruptionException cause) {
    if (failed.isDiscardedBy(node.getRoleState().getLeaderId())) {
      LOGGER.warn(
          "{} needs a snapshot, because its leader has deleted the data: {}",
          node.name,
          cause.getMessage());
      node.beginRebuild();
    } else if (failed.item.getConclusiveFailureCount() >= MAX_CONCLUSIVE_FAILURES) {
      throw new UncheckedIOException(
          cause.getMessage()
              + "; the replica cannot continue without this data, and no other replica has an intact copy. Restore that file on one node, or the data directories of the whole group, from a backup",
          cause);
    }
  }
}
