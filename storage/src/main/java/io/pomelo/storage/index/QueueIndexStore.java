package io.pomelo.storage.index;

import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import io.pomelo.storage.queue.EntryBatch;
import io.pomelo.storage.queue.EntryCursor;
import io.pomelo.storage.queue.Prefetch;
import io.pomelo.storage.queue.QueueKind;
import io.pomelo.storage.queue.QueueStore;
import io.pomelo.storage.queue.QueueStoreContext;
import io.pomelo.storage.repair.RepairableStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * The indexes of all queues of a replica. Queues exist implicitly, and start at offset 0.
 *
 * <p>End offsets and entries are replicated state. Start offsets, cache contents and sizes are
 * local, so apply must not depend on them. Everything runs on the replica thread.
 */
public final class QueueIndexStore {
  /** Receives the result of {@link #readEntries}, after that call has returned. */
  public interface ReadCallback {
    /** Ownership of {@code entries} moves to the callback. */
    void onEntries(IndexEntries entries);

    /** Reports a damaged or unreadable index file. */
    void onFailure(IOException failure);
  }

  private static final int MAX_DISCARDS_PER_POLL = 32;

  private final QueueStore queues;
  private final Executor replicaThread;
  private final BitSet queueIdsToDiscard = new BitSet();
  private long[] expiredPositions = {};
  private int nextDiscardQueueId;

  private QueueIndexStore(QueueStore queues, Executor replicaThread) {
    this.replicaThread = replicaThread;
    this.queues = queues;
  }

  /** Restores every index to its state at {@code checkpoint}. This call blocks. */
  public static QueueIndexStore open(
      QueueStoreContext context, long memoryBudgetBytes, Checkpoint checkpoint) throws IOException {
    return new QueueIndexStore(
        QueueStore.open(context, QueueKind.INDEX, memoryBudgetBytes, checkpoint),
        context.executors().replica());
  }

  public RepairableStore getRepairableStore() {
    return queues.getRepairableStore();
  }

  /** Passes all entries to {@code visitor}, as {@link QueueStore#visitEntries} specifies. */
  public void visitEntries(int queueId, Consumer<EntryBatch> visitor) throws IOException {
    queues.visitEntries(queueId, getStartOffset(queueId), visitor);
  }

  /** See {@link QueueStore#locateEntry}. */
  public Path locateEntry(int queueId, long offset) {
    return queues.locateEntry(queueId, offset);
  }

  /**
   * Returns whether the next command may be applied; one command may append any number of entries.
   */
  public boolean hasCapacity() {
    return queues.hasCapacity();
  }

  /**
   * Appends an entry and returns its offset.
   *
   * @param visiblePosition the position of the command being applied, which never decreases
   */
  public long append(
      int queueId, long position, int size, int tagHash, int keyHash, long visiblePosition) {
    return queues.appendEntry(queueId, position, size, tagHash, keyHash, visiblePosition);
  }

  public void prefetchQueues(Prefetch prefetch) {
    queues.prefetchQueues(prefetch);
  }

  /** Returns the lowest offset that this replica holds. The first entries may be expired. */
  public long getStartOffset(int queueId) {
    return queues.getStartOffset(queueId);
  }

  /** Returns the offset of the queue's next entry. */
  public long getEndOffset(int queueId) {
    return queues.getEndOffset(queueId);
  }

  /** Reads from memory, as {@link QueueStore#readCached} specifies. */
  public boolean readCached(int queueId, long offset, int maxCount, IndexEntries target) {
    return queues.readCached(queueId, offset, maxCount, target);
  }

  /** Reads from memory or disk, as {@link QueueStore#readEntries} specifies. */
  public void readEntries(int queueId, long offset, int maxCount, ReadCallback callback) {
    IndexEntries entries = new IndexEntries(maxCount);
    queues.readEntries(
        queueId, offset, maxCount, entries, () -> callback.onEntries(entries), callback::onFailure);
  }

  /** Returns a cursor, whose attribute is the visible position. */
  public EntryCursor newCursor(int batchEntries) {
    return new EntryCursor(queues, batchEntries);
  }

  /**
   * Lets later polls reclaim the queue's entries that became visible below {@code visiblePosition}.
   */
  public void discardBefore(int queueId, long visiblePosition) {
    if (queueId >= expiredPositions.length) {
      expiredPositions =
          Arrays.copyOf(expiredPositions, Math.max(queueId + 1, 2 * expiredPositions.length));
    }
    if (visiblePosition > expiredPositions[queueId]) {
      expiredPositions[queueId] = visiblePosition;
      queueIdsToDiscard.set(queueId);
    }
  }

  /** Removes all entries of the queue. Its start offset becomes its end offset. */
  public void deleteQueue(int queueId) {
    queues.clearQueue(queueId);
  }

  public long getMemoryBytes() {
    return queues.getMemoryBytes();
  }

  public long getDiskBytes() {
    return queues.getDiskBytes();
  }

  public long getRetiredDiskBytes() {
    return queues.getRetiredDiskBytes();
  }

  public void poll() {
    discardExpiredEntries();
    queues.poll();
  }

  public void captureCheckpoint(CheckpointBuilder builder) {
    queues.captureCheckpoint(builder);
  }

  public void close() {
    queues.close();
  }

  private void discardExpiredEntries() {
    for (int i = 0; i < MAX_DISCARDS_PER_POLL; i++) {
      int queueId = queueIdsToDiscard.nextSetBit(nextDiscardQueueId);
      nextDiscardQueueId = queueId + 1;
      if (queueId < 0) {
        return;
      }
      if (queues.tryDiscardEntries(queueId, expiredPositions[queueId])) {
        queueIdsToDiscard.clear(queueId);
      }
    }
    // A poll follows each task.
    replicaThread.execute(() -> {});
  }
}
