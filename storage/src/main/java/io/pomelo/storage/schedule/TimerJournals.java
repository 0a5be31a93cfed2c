package io.pomelo.storage.schedule;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import io.pomelo.storage.queue.EntryBatch;
import io.pomelo.storage.queue.QueueStore;
import org.agrona.collections.IntArrayList;

/**
 * The queues that record each new timer and each cancellation while a shard is copied. A bucket
 * cannot serve for that, because a split or purge replaces it. This is replicated state.
 *
 * <p>An entry has the timer's queue id as its tag hash. Its attribute is twice the due time, plus
 * one for a cancellation.
 */
public final class TimerJournals {
  private static final String SECTION = "timer-journals";

  private final QueueStore queues;
  private final BucketTable table;
  private final IntArrayList queueIds = new IntArrayList();

  TimerJournals(QueueStore queues, BucketTable table, Checkpoint checkpoint) {
    this.queues = queues;
    this.table = table;
    ByteBuf section = checkpoint.getSection(SECTION);
    while (section != null && section.isReadable()) {
      queueIds.addInt(section.readInt());
      table.reserveQueueId(queueIds.getLast());
    }
  }

  /** Begins a journal during apply, and returns its id. */
  public int openJournal() {
    queueIds.addInt(table.allocateQueueId());
    return queueIds.getLast();
  }

  /** Deletes a journal during apply. */
  public void closeJournal(int journalId) {
    queueIds.removeInt(journalId);
    table.releaseQueueId(journalId);
    queues.releaseObsoleteFiles();
  }

  /** Returns the offset of the journal's next entry. */
  public long getEndOffset(int journalId) {
    return queues.getEndOffset(journalId);
  }

  void appendTimer(
      long dueMs, int targetQueueId, long position, int size, int checksum, long keyHash) {
    for (int i = 0; i < queueIds.size(); i++) {
      queues.appendEntry(
          queueIds.getInt(i), position, size, checksum, targetQueueId, keyHash, 2 * dueMs);
    }
  }

  /**
   * Omits one that firing may have overtaken, so each recorded one has kept its timer from firing.
   */
  void appendCancellation(long dueMs, long position) {
    if (dueMs > table.getHighestFiredMs() && table.hasPendingTimers(dueMs)) {
      for (int i = 0; i < queueIds.size(); i++) {
        queues.appendEntry(queueIds.getInt(i), position, 0, 0, 0, 0, 2 * dueMs + 1);
      }
    }
  }

  void captureCheckpoint(CheckpointBuilder builder) {
    if (!queueIds.isEmpty()) {
      ByteBuf section = Unpooled.buffer();
      queueIds.forEachInt(section::writeInt);
      builder.addSection(SECTION, section);
    }
  }

  static boolean isCancellation(EntryBatch entries, int index) {
    return entries.getAttribute(index) % 2 == 1;
  }

  /** Returns the timer of an entry. That of a cancellation has only a due time and a position. */
  static StoredTimer getTimer(EntryBatch entries, int index) {
    return StoredTimer.ofEntry(
        entries.getAttribute(index) / 2, entries.getTagHash(index), entries, index);
  }
}
