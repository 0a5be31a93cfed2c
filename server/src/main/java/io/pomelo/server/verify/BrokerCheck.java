package io.pomelo.server.verify;

import io.pomelo.broker.Broker;
import io.pomelo.broker.queue.QueueListener;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.FormatVersion;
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
import io.pomelo.storage.index.RowReaders;
import io.pomelo.storage.index.StoredRows;
import io.pomelo.storage.queue.EntryBatch;
import io.pomelo.storage.queue.QueueStore;
import io.pomelo.storage.repair.Findings;
import io.pomelo.storage.repair.Findings.Invariant;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;

/**
 * Checks the broker state of the newest checkpoint against the log. All checksums must be valid.
 */
final class BrokerCheck {
  /** Checkpoints of the replaying broker bound its temporary files. */
  private static final long CHECKPOINT_INTERVAL_MESSAGES = 1 << 20;

  private static final String COMPACTED_DIRECTORY = "compacted/";

  private final OfflineReplica replica;
  private final Broker stored;
  private final QueueTable storedQueues;
  private final Findings findings;

  /** The earliest state from which the retained log can be replayed. */
  private final StoredCheckpoint replayStart;

  private final long replayStartPosition;

  private final StoredRows storedRows;

  /** An entry that the children of a split share is checked once, for any that reads it. */
  private final List<RowReaders> readersByRow;

  private final IndexDigests storedDigests;
  private final IndexDigests replayedDigests;

  /** For each row, the stored offset after the last entry that a repair has marked as expired. */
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
    storedRows = storedQueues.getIndexStore().getStoredRows();
    int rowCount = Math.max(storedQueues.getRowLimit(), storedRows.getRowLimit());
    readersByRow = IntStream.range(0, rowCount).mapToObj(storedRows::findReaders).toList();
    storedDigests = new IndexDigests(rowCount);
    replayedDigests = new IndexDigests(rowCount);
    firstComparedOffsets = new long[rowCount];
  }

  /** Checks every reference against its record, and returns their count. */
  long checkReferences(Scratch scratch) throws IOException {
    ReferenceSorter sorter = new ReferenceSorter(scratch);
    for (int row = 0; row < readersByRow.size(); row++) {
      int visitedRow = row;
      storedRows.visitEntries(row, entries -> collectEntries(visitedRow, entries, sorter));
    }
    storedRows.visitImportedEntries(
        (readers, entries) -> {
          for (int i = 0; i < entries.getCount(); i++) {
            tryAddReference(readers, entries, i, sorter);
          }
        });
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

  private void collectEntries(int row, EntryBatch entries, ReferenceSorter sorter) {
    for (int i = 0; i < entries.getCount(); i++) {
      long visiblePosition = entries.getAttribute(i);
      if (visiblePosition == 0) {
        firstComparedOffsets[row] = entries.getFirstOffset() + i + 1;
        storedDigests.clearRow(row);
      } else if (tryAddReference(readersByRow.get(row), entries, i, sorter)
          && visiblePosition > replayStartPosition) {
        storedDigests.addEntry(row, entries, i);
      }
    }
  }

  /** Returns false if the entry has expired in all queues. */
  private static boolean tryAddReference(
      RowReaders readers, EntryBatch entries, int index, ReferenceSorter sorter) {
    RowReaders.Reader reader = readers.findReader(entries, index);
    if (reader != null) {
      sorter.addReference(
          new Reference(
              entries.getPosition(index),
              entries.getSize(index),
              entries.getChecksum(index),
              reader.queueId(),
              entries.getTagHash(index),
              entries.getStoredKeyHash(index),
              entries.getFirstOffset() + index - reader.baseOffset()));
    }
    return reader != null;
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
      if (mayReadRecords(replayed)) {
        for (CheckpointFile file : replayStart.files()) {
          if (file.relativePath().startsWith(COMPACTED_DIRECTORY)) {
            scratch.copyFile(source, replica.getStateDirectory(), file);
          }
        }
      }
      replayed
          .getQueues()
          .getListeners()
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

  /** A timer from before format version 4 fires into a split queue by the key in its record. */
  private boolean mayReadRecords(Broker replayed) throws IOException {
    if (!storedQueues.getMetadata().getShards().isEnabled()) {
      return false;
    }
    AtomicBoolean hasOldTimers =
        new AtomicBoolean(replayStart.content().getFormatVersion() < FormatVersion.V4);
    replayed
        .getTimers()
        .visitTimers(
            (_, _, _, checksum, _, keyHash) -> {
              if (!EntryBatch.hasRoutingHash(checksum, keyHash)) {
                hasOldTimers.set(true);
              }
            });
    return hasOldTimers.get();
  }

  private void collectReplayedEntry(int queueId, QueueIndexStore index) {
    long offset = index.getEndOffset(queueId) - 1;
    index.readCached(queueId, offset, 1, replayedEntry);
    replayedEntry.shiftOffsets(index.getBaseOffset(queueId));
    long visiblePosition = replayedEntry.getVisiblePosition(0);
    int row = QueueIds.getRow(queueId);
    RowReaders.Reader reader =
        row < readersByRow.size() ? readersByRow.get(row).findReader(replayedEntry, 0) : null;
    // A given-up queue has a negative id.
    if (reader != null
        && (reader.queueId() < 0 || storedQueues.findTopic(reader.queueId()) != null)
        && replayedEntry.getFirstOffset() >= firstComparedOffsets[row]) {
      replayedDigests.addEntry(row, replayedEntry, 0);
    }
    index.getStoredRows().expireOwnEntries(row, visiblePosition + 1);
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
    for (int row = 0; row < readersByRow.size(); row++) {
      int queueId = storedQueues.getQueueId(row);
      long endOffset = index.getEndOffset(queueId);
      long expectedEndOffset = replayed.getQueues().getIndexStore().getEndOffset(queueId);
      if (endOffset != expectedEndOffset || !storedDigests.isRowEqual(row, replayedDigests)) {
        long firstOffset = endOffset - storedDigests.getCount(row);
        findings.addFinding(
            Invariant.I2,
            storedRows.locateEntry(row, index.getBaseOffset(queueId) + firstOffset),
            "offsets %d to %d of queue %d differ from the offsets %d to %d that the log publishes from position %d"
                .formatted(
                    firstOffset,
                    endOffset,
                    queueId,
                    expectedEndOffset - replayedDigests.getCount(row),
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
