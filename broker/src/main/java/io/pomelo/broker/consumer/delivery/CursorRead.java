package io.pomelo.broker.consumer.delivery;

import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.frame.ClientConnection;
import io.pomelo.storage.index.IndexEntries;
import io.pomelo.storage.index.ReadMode;

/** One read of the next index entries of one cursor, and then of their records. */
abstract class CursorRead implements BatchRead.Listener {
  private final ReadScheduler readScheduler;
  private final QueueTable queueTable;
  private final ClientConnection connection;
  private final QueueCursor cursor;
  private final int entryCount;
  private final int maxBytes;

  CursorRead(
      ReadScheduler readScheduler,
      ClientConnection connection,
      QueueCursor cursor,
      int entryCount,
      int maxBytes) {
    this.readScheduler = readScheduler;
    this.connection = connection;
    this.cursor = cursor;
    this.entryCount = entryCount;
    this.maxBytes = maxBytes;
    queueTable = readScheduler.getQueueTable();
  }

  /** {@code firstRecordBytes} is 0 if unknown. */
  final void submitRead(int firstRecordBytes) {
    boolean isRemote = queueTable.getIndexStore().isRemote(cursor.getQueueId(), cursor.getOffset());
    readScheduler.submitRead(connection, maxBytes, firstRecordBytes, isRemote, this::startRead);
  }

  private void startRead(BatchRead read) {
    IndexEntries entries = new IndexEntries(entryCount);
    queueTable
        .getIndexStore()
        .readEntries(
            cursor.getQueueId(),
            cursor.getOffset(),
            entryCount,
            ReadMode.SKIPPING,
            entries,
            () -> loadRecords(read, entries),
            failure -> onFailed(read, failure));
  }

  private void loadRecords(BatchRead read, IndexEntries entries) {
    read.selectEntries(
        cursor,
        entries,
        cursor.getOffset(),
        entries.getEndOffset(),
        queueTable.getExpiredPosition(cursor.getQueueId()));
    if (read.getRecordBytes() == 0 && read.getRefusedRecordBytes() > 0 && connection.isOpen()) {
      read.release();
      submitRead(read.getRefusedRecordBytes());
    } else {
      read.loadRecords(this);
    }
  }
}
