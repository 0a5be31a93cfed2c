package io.pomelo.simulation.check;

import io.pomelo.broker.Broker;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.raft.Replica;
import io.pomelo.raft.ReplicaStatus;
import io.pomelo.raft.Role;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.storage.file.Blocks;
import io.pomelo.storage.index.IndexEntries;
import io.pomelo.storage.index.IndexPart;
import io.pomelo.storage.index.QueueIndexStore;
import io.pomelo.storage.index.RemoteIndex;
import io.pomelo.storage.log.LogRangeException;
import io.pomelo.storage.repair.RepairableStore;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Follows one broker from its recovery or snapshot on. It reads each index entry once, starting
 * with the recovered ones, and compares entries and state with those of the other replicas.
 */
final class BrokerAudit {
  private static final int READ_ENTRY_COUNT = 128;

  /** State is compared at the positions that are multiples of this, which all replicas agree on. */
  private static final long SAMPLE_INTERVAL_BYTES = 8 * Blocks.SIZE;

  private record Expiry(long topicVersion, long position) {}

  private final Kernel kernel;
  private final Machine machine;
  private final Replica<Broker> replica;
  private final Broker broker;
  private final GroupHistory history;
  private final OffsetHistory offsets;
  private final MovedHistoryAudit movedHistory;
  private final IndexEntries cachedEntries = new IndexEntries(READ_ENTRY_COUNT);
  private final Map<Integer, Long> nextOffsetsByQueueId = new HashMap<>();
  private final Map<Integer, Expiry> expiriesByQueueId = new HashMap<>();
  private long sampledPosition = -1;
  private boolean isReading;

  /** From winning an election until the replica follows and has synced all that is committed. */
  private boolean mayApplyUnsynced;

  BrokerAudit(
      Kernel kernel,
      Machine machine,
      Replica<Broker> replica,
      GroupHistory history,
      OffsetHistory offsets) {
    this.kernel = kernel;
    this.machine = machine;
    this.replica = replica;
    this.history = history;
    this.offsets = offsets;
    broker = replica.getStateMachine();
    movedHistory =
        new MovedHistoryAudit(broker.getQueues(), this::checkOffsets, this::checkReadFailure);
    history.addQueueTable(broker.getQueues());
  }

  boolean isAuditOf(Broker candidate) {
    return broker.equals(candidate);
  }

  void onElectionWon() {
    mayApplyUnsynced = true;
  }

  void checkSample(ReplicaStatus status) {
    history.checkCommit(machine, status);
    if (status.role() == Role.FOLLOWER && status.durablePosition() >= status.commitPosition()) {
      mayApplyUnsynced = false;
    }
    long position = status.appliedPosition();
    // A replica with more to apply may have stopped in the middle of an entry.
    boolean isBetweenEntries = position >= getApplyLimit(status);
    if (isBetweenEntries
        && broker.listStores().stream().allMatch(RepairableStore::isRecovered)
        && position != sampledPosition
        && (sampledPosition < 0 || position % SAMPLE_INTERVAL_BYTES == 0)) {
      sampledPosition = position;
      history.checkDigest(machine, position, StateDigest.digestRunningBroker(broker));
      checkMemory();
      checkMinRetention();
      readIndexes();
      if (offsets.isEnabled()) {
        movedHistory.readParts();
      }
    }
  }

  /** Compares the complete state of an idle broker that is about to stop. */
  void checkFinalState() {
    checkMemory();
    history.checkDigest(
        machine, replica.getStatus().appliedPosition(), StateDigest.digestStoppingBroker(broker));
  }

  private void checkMemory() {
    List<String> discrepancies = broker.getMemory().listDiscrepancies();
    if (!discrepancies.isEmpty()) {
      kernel.failRun("the memory ledger of " + machine + " is wrong: " + discrepancies);
    }
  }

  /** No message expires while the run is far younger than its topic's min-retention. */
  private void checkMinRetention() {
    QueueTable queues = broker.getQueues();
    for (int queueId : queues.streamQueueIds().toArray()) {
      TopicMetadata topic = Objects.requireNonNull(queues.findTopic(queueId));
      if (topic.config().minRetentionMs() / 2 <= history.getAgeMs()) {
        continue;
      }
      Expiry current = new Expiry(topic.version(), queues.getExpiredPosition(queueId));
      Expiry previous = expiriesByQueueId.put(queueId, current);
      if (previous != null
          && previous.topicVersion() == current.topicVersion()
          && previous.position() < current.position()
          && history.hasMessageBetween(queueId, previous.position(), current.position())) {
        kernel.failRun(
            "min-retention: "
                + machine
                + " expired queue "
                + queueId
                + " of "
                + topic.name()
                + " from position "
                + previous.position()
                + " to "
                + current.position());
      }
    }
  }

  private void readIndexes() {
    QueueTable queues = broker.getQueues();
    for (int row = 0; row < queues.getRowLimit() && !isReading; row++) {
      int queueId = queues.getQueueId(row);
      if (queues.findTopic(queueId) != null) {
        readIndex(queues.getIndexStore(), queueId);
      }
    }
  }

  private void readIndex(QueueIndexStore store, int queueId) {
    long offset =
        Math.max(store.getStartOffset(queueId), nextOffsetsByQueueId.getOrDefault(queueId, 0L));
    while (offset < store.getEndOffset(queueId)) {
      if (store.getLayout(queueId).findPart(offset) instanceof IndexPart.Remote remote) {
        offset = remote.endOffset();
        continue;
      }
      if (!store.readCached(queueId, offset, READ_ENTRY_COUNT, cachedEntries)) {
        isReading = true;
        store.readEntries(queueId, offset, READ_ENTRY_COUNT, new DiskRead(queueId, offset));
        return;
      }
      checkEntries(queueId, cachedEntries);
      offset = cachedEntries.getEndOffset();
    }
  }

  private void checkEntries(int queueId, IndexEntries entries) {
    nextOffsetsByQueueId.put(queueId, entries.getEndOffset());
    if (broker.getQueues().getIndexStore().getLayout(queueId).filter() != null) {
      history.recordSplitQueue(queueId);
    }
    TopicMetadata topic = broker.getQueues().findTopic(queueId);
    if (topic != null && !topic.sealedRanges().isEmpty()) {
      topic
          .listQueues(machine.getConfig().groupId())
          .forEach(queue -> history.recordMergingQueue(queue.queueId()));
    }
    history.checkIndexEntries(machine, queueId, entries);
    checkOffsets(queueId, entries);
    long limit = getApplyLimit(replica.getStatus());
    // A flipped bit can shorten the log below the checkpoint. The replica then serves no reads.
    boolean isRepairingLog =
        machine.getDisk().mayHoldDamage() && !replica.getLog().hasRecentLeaderContact();
    for (int index = 0; index < entries.getCount() && !isRepairingLog; index++) {
      if (entries.getPosition(index) + entries.getSize(index) > limit
          || entries.getVisiblePosition(index) >= limit) {
        kernel.failRun(
            "I1: offset "
                + (entries.getFirstOffset() + index)
                + " of queue "
                + queueId
                + " on "
                + machine
                + " points past the durable, committed position "
                + limit);
      }
    }
  }

  private void checkOffsets(int queueId, IndexEntries entries) {
    offsets.checkEntries(machine, broker.getQueues(), queueId, entries);
  }

  /** Only a leader applies what it has not synced, and none of that may survive its process. */
  private long getApplyLimit(ReplicaStatus status) {
    return mayApplyUnsynced
        ? status.commitPosition()
        : Math.min(status.commitPosition(), status.durablePosition());
  }

  private void checkReadFailure(int queueId, long offset, IOException failure) {
    ReplicaStatus status = replica.getStatus();
    // A replica that awaits a snapshot has dropped its log, and a stopped one has closed it.
    boolean isLogDropped =
        failure instanceof LogRangeException
            && (status.startPosition() > status.appliedPosition()
                || machine.findReplicas().isEmpty());
    if (!machine.isInjectedFailure(failure)
        && !isLogDropped
        && !(failure instanceof RemoteIndex.UnavailableException)) {
      kernel.failRun(
          "I3: "
              + machine
              + " cannot read offset "
              + offset
              + " of queue "
              + queueId
              + " from an intact disk",
          failure);
    }
  }

  private final class DiskRead implements QueueIndexStore.ReadCallback {
    private final int queueId;
    private final long offset;

    DiskRead(int queueId, long offset) {
      this.queueId = queueId;
      this.offset = offset;
    }

    @Override
    public void onEntries(IndexEntries entries) {
      isReading = false;
      checkEntries(queueId, entries);
      readIndexes();
    }

    @Override
    public void onFailure(IOException failure) {
      isReading = false;
      nextOffsetsByQueueId.put(queueId, offset + READ_ENTRY_COUNT);
      checkReadFailure(queueId, offset, failure);
    }
  }
}
