package io.pomelo.broker.consumer.delivery;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.consumer.DeliveryEntries;
import io.pomelo.storage.index.IndexEntries;
import io.pomelo.storage.index.QueueIndexStore;
import io.pomelo.storage.log.ReadCallback;
import io.pomelo.storage.log.RecordReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One asynchronous read for several cursors. It loads their index entries, selects records up to a
 * byte limit, and loads those with one call. Its cursors must not move until it completes.
 */
final class BatchRead {
  /** The selection ends with the record that reaches this size. */
  static final int MAX_BYTES = 512 << 10;

  static final int MAX_ENTRY_COUNT = 4096;

  /** Receives one outcome, on the replica thread. */
  interface Listener {
    /** Reports success. {@link #writeEntries} may be called once, during this call. */
    void onLoaded(BatchRead read);

    /** Reports that an index entry or record is unreadable. No cursor has moved. */
    void onFailed(String message);
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(BatchRead.class);

  /** The part of the read that belongs to one cursor. */
  private static final class Part {
    final QueueCursor cursor;
    final int maxEntryCount;
    @Nullable IndexEntries entries;

    /** Fixed at selection, so that the scan that writes the entries selects the same records. */
    long expiredPosition;

    int recordBytes;

    Part(QueueCursor cursor, int maxEntryCount) {
      this.cursor = cursor;
      this.maxEntryCount = maxEntryCount;
    }

    long scanEntries(QueueCursor.EntryVisitor visitor) {
      return cursor.scanEntries(Objects.requireNonNull(entries), expiredPosition, visitor);
    }
  }

  private final QueueTable queueTable;
  private final RecordReader recordReader;
  private final Listener listener;
  private final Runnable onFinished;
  private final RecordSelection selection;
  private final List<Part> parts = new ArrayList<>();
  private int finishedPartCount;
  private @Nullable IOException indexFailure;
  private ByteBuf records = Unpooled.EMPTY_BUFFER;

  BatchRead(
      QueueTable queueTable,
      RecordReader recordReader,
      RecordSelection selection,
      Listener listener,
      Runnable onFinished) {
    this.queueTable = queueTable;
    this.recordReader = recordReader;
    this.listener = listener;
    this.onFinished = onFinished;
    this.selection = selection;
  }

  /** Adds a cursor that is below the end of its queue. Earlier cursors get the byte limit first. */
  void addCursor(QueueCursor cursor, int maxEntryCount) {
    parts.add(new Part(cursor, maxEntryCount));
  }

  void start() {
    parts.forEach(this::loadEntries);
  }

  /** Returns an upper bound of the bytes that {@link #writeEntries} appends. */
  int getEncodedSize() {
    return selection.getEncodedSize();
  }

  /**
   * Appends the entries of the open cursors, advances them, and returns the bytes of the records.
   */
  int writeEntries(ByteBuf frame) {
    int writtenBytes = 0;
    for (Part part : parts) {
      ByteBuf partRecords = records.readSlice(part.recordBytes);
      if (!part.cursor.isClosed()) {
        part.cursor.setOffset(part.scanEntries(new EntryCopier(partRecords, frame)));
        writtenBytes += part.recordBytes;
      }
    }
    return writtenBytes;
  }

  private void loadEntries(Part part) {
    queueTable
        .getIndexStore()
        .readEntries(
            part.cursor.getQueueId(),
            part.cursor.getOffset(),
            part.maxEntryCount,
            new QueueIndexStore.ReadCallback() {
              @Override
              public void onEntries(IndexEntries entries) {
                part.entries = entries;
                finishPart();
              }

              @Override
              public void onFailure(IOException failure) {
                indexFailure = failure;
                finishPart();
              }
            });
  }

  private void finishPart() {
    if (++finishedPartCount < parts.size()) {
      return;
    }
    if (indexFailure != null) {
      reportStorageFailure(indexFailure);
      return;
    }
    for (Part part : parts) {
      int previousBytes = selection.getRecordBytes();
      part.expiredPosition = queueTable.getExpiredPosition(part.cursor.getQueueId());
      part.scanEntries(selection);
      part.recordBytes = selection.getRecordBytes() - previousBytes;
    }
    if (selection.getRecordBytes() == 0) {
      reportRecords(Unpooled.EMPTY_BUFFER);
    } else {
      loadRecords();
    }
  }

  private void loadRecords() {
    selection.readRecords(
        recordReader,
        new ReadCallback() {
          @Override
          public void onRead(ByteBuf content) {
            reportRecords(content);
          }

          @Override
          public void onFailure(IOException failure) {
            reportStorageFailure(failure);
          }
        });
  }

  private void reportRecords(ByteBuf content) {
    records = content;
    try {
      listener.onLoaded(this);
    } finally {
      content.release();
    }
    onFinished.run();
  }

  private void reportStorageFailure(IOException failure) {
    LOGGER.warn("Cannot read messages for a consumer: {}", failure.toString());
    listener.onFailed("the replica cannot read the messages: " + failure.getMessage());
    onFinished.run();
  }

  /** Writes entries until it has used all of {@code records}. */
  private record EntryCopier(ByteBuf records, ByteBuf frame) implements QueueCursor.EntryVisitor {
    @Override
    public boolean visitRecord(long offset, long position, int size, long visiblePosition) {
      if (!records.isReadable()) {
        return false;
      }
      DeliveryEntries.writeRecordPrefix(frame, offset, position);
      frame.writeBytes(records, size);
      return true;
    }

    @Override
    public void visitGap(int queueId, long startOffset, long endOffset) {
      DeliveryEntries.writeGap(frame, queueId, startOffset, endOffset);
    }
  }
}
