package io.pomelo.server.verify;

import io.pomelo.broker.Broker;
import io.pomelo.broker.queue.QueueListener;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.metadata.QueueIds;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.raft.OfflineReplica;
import io.pomelo.raft.OfflineReplica.StoredCheckpoint;
import io.pomelo.raft.machine.StateMachineFactory;
import io.pomelo.storage.StorageExecutors;
import io.pomelo.storage.checkpoint.CheckpointFile;
import io.pomelo.storage.checkpoint.CheckpointStore;
import io.pomelo.storage.compaction.ReferenceScan;
import io.pomelo.storage.compaction.ScanStatus;
import io.pomelo.storage.file.FileSystem;
import io.pomelo.storage.index.IndexEntries;
import io.pomelo.storage.index.QueueIndexStore;
import io.pomelo.storage.queue.EntryBatch;
import io.pomelo.storage.queue.QueueStore;
import io.pomelo.storage.repair.Findings;
import io.pomelo.storage.repair.Findings.Invariant;
import java.io.IOException;

/**
 * Checks the broker state of the newest checkpoint against the log. All checksums must be valid.
 */
final class BrokerCheck {
  /** Checkpoints of the replaying broker bound its temporary files. */
  private static final long CHECKPOINT_INTERVAL_MESSAGES = 1 << 20;

  private final OfflineReplica replica;
  private final Broker stored;
  private final QueueTable storedQueues;
  private final Findings findings;

  /** The earliest state from which the retained log can be replayed. */
  private final StoredCheckpoint replayStart;

  private final long replayStartPosition;

  private final IndexDigests storedDigests;
  private final IndexDigests replayedDigests;

  /** For each queue, the offset after the last entry that a repair has marked as expired. */
  private final long[] firstComparedOffsets;

  private final IndexEntries replayedEntry = new IndexEntries(1);
  private long messagesSinceCheckpoint;

  BrokerCheck(OfflineReplica replica, Broker stored, Findings findings) {
    this.replica = replica;
    this.stored = stored;
    this.findings = findings;
    storedQueues = stored.getQueues();
    replayStart =
        replica.getLog().getStartPosition() == 0
            ? StoredCheckpoint.EMPTY
            : replica.getCheckpoints().getFirst();
    replayStartPosition = replayStart.getAppliedPosition();
    storedDigests = new IndexDigests(storedQueues.getRowLimit());
    replayedDigests = new IndexDigests(storedQueues.getRowLimit());
    firstComparedOffsets = new long[storedQueues.getRowLimit()];
  }

  /** Checks every reference against its record, and returns their count. */
  long checkReferences(Scratch scratch) throws IOException {
    ReferenceSorter sorter = new ReferenceSorter(scratch);
    for (int row = 0; row < storedQueues.getRowLimit(); row++) {
      int queueId = storedQueues.getQueueId(row);
      storedQueues
          .getIndexStore()
          .visitEntries(queueId, entries -> collectEntries(queueId, entries, sorter));
    }
    stored
        .getTimers()
        .visitTimers(
            (queueId, position, size, checksum, tagHash, keyHash) ->
                sorter.addReference(
                    new Reference(
                        position, size, checksum, queueId, tagHash, keyHash, Reference.TIMER)));
    ReferenceScan heldMessages = stored.getTransactions().scanReferences();
    ScanStatus status;
    do {
      status =
          heldMessages.advanceScan(
              (position, size, checksum) ->
                  sorter.addReference(
                      new Reference(position, size, checksum, 0, 0, 0, Reference.HELD_MESSAGE)));
    } while (status != ScanStatus.COMPLETE);
    ReferenceCheck check = new ReferenceCheck(replica, stored, findings);
    sorter.visitReferences(check::checkReference);
    check.flushBatch();
    return sorter.getReferenceCount();
  }

  private void collectEntries(int queueId, EntryBatch entries, ReferenceSorter sorter) {
    for (int i = 0; i < entries.getCount(); i++) {
      long offset = entries.getFirstOffset() + i;
      long visiblePosition = entries.getAttribute(i);
      if (visiblePosition == 0) {
        firstComparedOffsets[QueueIds.getRow(queueId)] = offset + 1;
        storedDigests.clearQueue(queueId);
      } else if (visiblePosition >= storedQueues.getExpiredPosition(queueId)) {
        sorter.addReference(
            new Reference(
                entries.getPosition(i),
                entries.getSize(i),
                entries.getChecksum(i),
                queueId,
                entries.getTagHash(i),
                entries.getStoredKeyHash(i),
                offset));
        if (visiblePosition > replayStartPosition) {
          storedDigests.addEntry(queueId, entries, i);
        }
      }
    }
  }

  /**
   * Replays the log in a second broker, whose files are in {@code scratch}, and compares what that
   * publishes with the indexes. It follows {@link #checkReferences}, and returns the bytes
   * replayed.
   */
  long checkReplay(
      FileSystem source,
      Scratch scratch,
      StateMachineFactory<Broker> factory,
      StorageExecutors executors)
      throws IOException {
    long endPosition = replica.getCheckpoints().getLast().getAppliedPosition();
    if (endPosition == replayStartPosition) {
      return 0;
    }
    for (CheckpointFile file : replayStart.files()) {
      if (QueueStore.isNeededForReplay(file)) {
        scratch.copyFile(source, replica.getStateDirectory(), file);
      }
    }
    Broker replayed = replica.createMachine(factory, replayStart.content(), scratch.directory());
    try (CheckpointStore checkpoints =
        CheckpointStore.open(scratch.directory(), scratch.fileSystem(), executors)) {
      replayed
          .getQueues()
          .addListener(
              new QueueListener() {
                @Override
                public void onMessagePublished(
                    int queueId, long offset, long position, int size, int checksum, int tagHash) {
                  collectReplayedEntry(queueId, replayed.getQueues().getIndexStore());
                }

                @Override
                public void onTopicDeleted(TopicMetadata topic) {}
              });
      replica.replayEntries(
          replayed, replayStartPosition, endPosition, () -> pollStores(replayed, checkpoints));
      compareStates(replayed);
    } finally {
      replayed.close();
    }
    return endPosition - replayStartPosition;
  }

  private void collectReplayedEntry(int queueId, QueueIndexStore index) {
    long offset = index.getEndOffset(queueId) - 1;
    index.readCached(queueId, offset, 1, replayedEntry);
    long visiblePosition = replayedEntry.getVisiblePosition(0);
    if (storedQueues.findTopic(queueId) != null
        && offset >= firstComparedOffsets[QueueIds.getRow(queueId)]
        && visiblePosition >= storedQueues.getExpiredPosition(queueId)) {
      replayedDigests.addEntry(queueId, replayedEntry, 0);
    }
    index.discardBefore(queueId, visiblePosition + 1);
    messagesSinceCheckpoint++;
  }

  /** Omits the other components, which would compact. */
  private void pollStores(Broker replayed, CheckpointStore checkpoints) {
    replayed.getQueues().poll();
    replayed.getTimers().poll();
    if (messagesSinceCheckpoint >= CHECKPOINT_INTERVAL_MESSAGES) {
      messagesSinceCheckpoint = 0;
      checkpoints.publish(replayed::captureCheckpoint);
    }
  }

  private void compareStates(Broker replayed) {
    QueueIndexStore index = storedQueues.getIndexStore();
    for (int row = 0; row < storedQueues.getRowLimit(); row++) {
      int queueId = storedQueues.getQueueId(row);
      long endOffset = index.getEndOffset(queueId);
      long expectedEndOffset = replayed.getQueues().getIndexStore().getEndOffset(queueId);
      if (endOffset != expectedEndOffset || !storedDigests.isQueueEqual(queueId, replayedDigests)) {
        long firstOffset = endOffset - storedDigests.getCount(queueId);
        findings.addFinding(
            Invariant.I2,
            index.locateEntry(queueId, firstOffset),
            "offsets %d to %d of queue %d differ from the offsets %d to %d that the log publishes from position %d"
                .formatted(
                    firstOffset,
                    endOffset,
                    queueId,
                    expectedEndOffset - replayedDigests.getCount(queueId),
                    expectedEndOffset,
                    replayStartPosition));
      }
    }
    long expectedTimerCount = replayed.getTimers().getPendingCount();
    if (stored.getTimers().getPendingCount() != expectedTimerCount) {
      findings.addFinding(
          Invariant.I2,
          replica.getStateDirectory(),
          "the checkpoint has "
              + stored.getTimers().getPendingCount()
              + " pending timers, but the log leaves "
              + expectedTimerCount);
    }
  }
}
