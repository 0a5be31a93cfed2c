package io.pomelo.broker.inspection;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.history.HistorySource;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.storage.index.IndexEntries;
import io.pomelo.storage.index.QueueIndexStore;
import io.pomelo.storage.keys.KeyIndexStore;
import io.pomelo.storage.keys.KeySpan;
import io.pomelo.storage.log.ReadCallback;
import io.pomelo.storage.log.RecordReader;
import io.pomelo.storage.log.ReferenceChecksum;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** Reads a queue's next messages into a span of the key index, wherever they are stored. */
final class SpanReader {
  private static final int MAX_CACHED_ENTRIES = 128;
  private static final int MAX_STORED_ENTRIES = 1024;
  private static final int MAX_READ_BYTES = 256 << 10;

  private final QueueTable queues;
  private final QueueIndexStore indexStore;
  private final RecordReader recordReader;
  private final KeyIndexStore store;
  private final IndexEntries cachedEntries = new IndexEntries(MAX_CACHED_ENTRIES);
  private final ByteBuf cachedRecord = Unpooled.buffer();

  SpanReader(BrokerContext context, QueueTable queues, KeyIndexStore store) {
    this.queues = queues;
    this.store = store;
    indexStore = queues.getIndexStore();
    recordReader = context.recordReader();
  }

  /** Returns how many offsets of the span exist and are not indexed. */
  long countPendingOffsets(KeySpan span) {
    long queueEndOffset = indexStore.getEndOffset(span.getFile().queueId());
    return span.isRemoved()
        ? 0
        : Math.max(
            0, Math.min(queueEndOffset, span.getFile().getEndOffset()) - span.getNextOffset());
  }

  /** Indexes a batch of messages that are in memory. Returns their bytes, or 0 without progress. */
  int readCached(KeySpan span) {
    int queueId = span.getFile().queueId();
    int maxCount = (int) countPendingOffsets(span);
    if (!indexStore.readCached(queueId, span.getNextOffset(), maxCount, cachedEntries)) {
      return 0;
    }
    int byteCount = 0;
    for (int index = 0; index < cachedEntries.getCount() && byteCount < MAX_READ_BYTES; index++) {
      long offset = cachedEntries.getFirstOffset() + index;
      if (!isRetained(queueId, cachedEntries, index)) {
        store.advanceSpan(span, offset + 1);
      } else if (tryCopyRecord(index)) {
        store.addRecord(span, offset, cachedRecord, 0);
      } else {
        break;
      }
      byteCount += IndexEntries.ENTRY_BYTES + cachedEntries.getSize(index);
    }
    return byteCount;
  }

  /**
   * Indexes a batch of messages, and passes their bytes to {@code onSuccess}. Either callback runs
   * after this call has returned. Nothing else may advance the span meanwhile.
   */
  void readStored(KeySpan span, IntConsumer onSuccess, Consumer<IOException> onFailure) {
    long endOffset = span.getNextOffset() + countPendingOffsets(span);
    indexStore.readEntries(
        span.getFile().queueId(),
        span.getNextOffset(),
        (int) Math.min(countPendingOffsets(span), MAX_STORED_ENTRIES),
        new StoredRead(span, endOffset, onSuccess, onFailure));
  }

  private boolean tryCopyRecord(int index) {
    int size = cachedEntries.getSize(index);
    return size <= MAX_READ_BYTES
        && recordReader.copyCached(cachedEntries.getPosition(index), size, cachedRecord.clear())
        && ReferenceChecksum.retainIfMatching(cachedEntries.getChecksum(index), cachedRecord, size);
  }

  private boolean isRetained(int queueId, IndexEntries entries, int index) {
    return entries.isPresent(index)
        && entries.getVisiblePosition(index) >= queues.getExpiredPosition(queueId);
  }

  private final class StoredRead implements QueueIndexStore.ReadCallback, ReadCallback {
    private final KeySpan span;
    private final IntConsumer onSuccess;
    private final Consumer<IOException> onFailure;
    private final List<Long> offsets = new ArrayList<>();
    private long endOffset;

    StoredRead(
        KeySpan span, long endOffset, IntConsumer onSuccess, Consumer<IOException> onFailure) {
      this.span = span;
      this.endOffset = endOffset;
      this.onSuccess = onSuccess;
      this.onFailure = onFailure;
    }

    @Override
    public void onEntries(IndexEntries entries) {
      int queueId = span.getFile().queueId();
      if (queues.findTopic(queueId) == null || entries.getEndOffset() <= span.getNextOffset()) {
        onFailure(new IOException("queue " + queueId + " was removed"));
        return;
      }
      endOffset = Math.min(endOffset, entries.getEndOffset());
      List<Integer> indexes = new ArrayList<>();
      for (int index = 0, byteCount = 0; entries.getFirstOffset() + index < endOffset; index++) {
        if (byteCount >= MAX_READ_BYTES) {
          endOffset = entries.getFirstOffset() + index;
        } else if (isRetained(queueId, entries, index)) {
          indexes.add(index);
          offsets.add(entries.getFirstOffset() + index);
          byteCount += entries.getSize(index);
        }
      }
      HistorySource source = entries.findRemoteSource();
      if (indexes.isEmpty()) {
        onRead(Unpooled.EMPTY_BUFFER);
      } else if (source == null) {
        entries.readRecords(recordReader, indexes, this);
      } else {
        queues.getRemoteHistory().readRecords(source, offsets, queueId, this);
      }
    }

    @Override
    public void onRead(ByteBuf records) {
      int byteCount = records.readableBytes();
      if (!span.isRemoved()) {
        int index = records.readerIndex();
        for (long offset : offsets) {
          store.addRecord(span, offset, records, index);
          index += MessageRecord.getSize(records, index);
        }
        store.advanceSpan(span, endOffset);
      }
      records.release();
      onSuccess.accept(byteCount);
    }

    @Override
    public void onFailure(IOException failure) {
      onFailure.accept(failure);
    }
  }
}
