package io.pomelo.broker.archive;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.storage.archive.FileEncoder;
import io.pomelo.storage.archive.Manifest;
import io.pomelo.storage.archive.SegmentEncoder;
import io.pomelo.storage.archive.TimeMarks;
import io.pomelo.storage.index.ArchivedRows;
import io.pomelo.storage.index.RowReaders;
import io.pomelo.storage.log.ReadCallback;
import io.pomelo.storage.queue.EntryBatch;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Uploads the messages that became visible between the archive's end and a later position. Index
 * reads, record reads and uploads overlap, in bounded memory.
 */
final class SegmentUpload {
  private static final int MAX_PENDING_BATCHES = 2;
  private static final int MAX_PENDING_OBJECTS = 3;
  private static final int MAX_BATCH_ITEMS = 2048;
  private static final int NO_STREAM = -1;

  private final BrokerContext context;
  private final QueueTable queues;
  private final ArchiveState state;
  private final StoreClient client;
  private final Operation operation;
  private final ArchivedRows archived;
  private final long endPosition;
  private final StreamScan scan;
  private final SegmentEncoder writer;
  private final ArrayDeque<Batch> pendingBatches = new ArrayDeque<>();
  private final List<ArchivedRows.StreamRange> ranges = new ArrayList<>();
  private final Map<Integer, Long> totalBytesByTopicId;
  private @Nullable Batch openBatch;
  private int pendingObjectCount;

  /** The first live offset of the stream that is being written. */
  private long firstOffset = Long.MAX_VALUE;

  SegmentUpload(
      BrokerContext context,
      QueueTable queues,
      ArchiveState state,
      StoreClient client,
      Operation operation,
      TimeMarks times,
      long endPosition) {
    this.context = context;
    this.queues = queues;
    this.state = state;
    this.client = client;
    this.operation = operation;
    this.endPosition = endPosition;
    archived = queues.getIndexStore().getArchivedRows();
    scan =
        new StreamScan(
            queues.getIndexStore(), endPosition, this::advanceUpload, operation::failWith);
    writer =
        new SegmentEncoder(
            context.groupId(), operation.createId(endPosition, 0), client.getLimits(), times);
    totalBytesByTopicId = new HashMap<>(state.getTotalBytesByTopicId());
    openBatch = new Batch();
  }

  /** Runs after each completed read or upload. */
  void advanceUpload() {
    if (operation.hasEnded()) {
      return;
    }
    FileEncoder encoder = writer.getEncoder();
    while (pendingObjectCount < MAX_PENDING_OBJECTS) {
      if (encoder.hasObject()) {
        uploadObject(encoder.takeObject());
      } else if (!pendingBatches.isEmpty() && pendingBatches.element().records != null) {
        pendingBatches.remove().writeItems();
      } else {
        break;
      }
    }
    while (openBatch != null && pendingBatches.size() < MAX_PENDING_BATCHES) {
      Batch batch = openBatch;
      boolean isComplete = scan.visitEntries(batch);
      if (!isComplete && !batch.isFull()) {
        break;
      }
      openBatch = isComplete ? null : new Batch();
      pendingBatches.add(batch);
      batch.readRecords();
    }
    if (openBatch == null && pendingBatches.isEmpty() && pendingObjectCount == 0) {
      finishUpload();
    }
  }

  private void uploadObject(FileEncoder.EncodedObject object) {
    pendingObjectCount++;
    client.submitWork(
        () -> {
          object.uploadTo(client.getStore());
          return object;
        },
        _ -> {
          pendingObjectCount--;
          advanceUpload();
        },
        operation::failWith);
  }

  private void finishUpload() {
    totalBytesByTopicId.keySet().removeIf(topicId -> queues.findTopicById(topicId) == null);
    Manifest manifest = state.getManifest();
    long startPosition = archived.getEndPosition();
    client.submitEdit(
        operation,
        () ->
            writer.isEmpty()
                ? manifest
                : client
                    .getReader()
                    .getTree()
                    .addSegment(
                        manifest,
                        writer.finishSegment(client.getStore(), startPosition, totalBytesByTopicId),
                        operation::createId),
        extended ->
            new ArchiveUpdate(
                extended, /* isRemoval= */ false, endPosition, ranges, totalBytesByTopicId));
  }

  private void finishStream(int stream, long endOffset) {
    writer.finishStream(stream, endOffset);
    long previousStart = archived.getStartOffset(stream);
    long previousEnd = archived.getEndOffset(stream);
    if (endOffset > previousEnd) {
      ranges.add(
          new ArchivedRows.StreamRange(
              stream,
              previousStart < previousEnd ? previousStart : Math.min(firstOffset, endOffset),
              endOffset));
    }
    firstOffset = Long.MAX_VALUE;
  }

  /** Entries and ends of streams, whose records are read together. */
  private final class Batch implements StreamScan.Visitor, ReadCallback {
    // By item.
    private final int[] endedStreams = new int[MAX_BATCH_ITEMS];
    private final long[] offsets = new long[MAX_BATCH_ITEMS];
    private final long[] attributes = new long[MAX_BATCH_ITEMS];
    private final boolean[] areLive = new boolean[MAX_BATCH_ITEMS];

    // By record.
    private final int[] queueIds = new int[MAX_BATCH_ITEMS];
    private final long[] positions = new long[MAX_BATCH_ITEMS];
    private final int[] sizes = new int[MAX_BATCH_ITEMS];
    private final int[] checksums = new int[MAX_BATCH_ITEMS];

    private int itemCount;
    private int recordCount;
    private int recordBytes;

    // The latest run of one queue's records, which its topic's total still lacks.
    private int queueId = QueueTable.NO_QUEUE;
    private long queueBytes;

    /** Null until they are read. A copy on the heap, so an abandoned upload leaks nothing. */
    private @Nullable ByteBuf records;

    @Override
    public void visitEntry(EntryBatch entries, int index, RowReaders.@Nullable Reader reader) {
      endedStreams[itemCount] = NO_STREAM;
      offsets[itemCount] = entries.getFirstOffset() + index;
      attributes[itemCount] = entries.getAttribute(index);
      areLive[itemCount++] = reader != null;
      if (reader != null) {
        queueIds[recordCount] = reader.queueId();
        positions[recordCount] = entries.getPosition(index);
        sizes[recordCount] = entries.getSize(index);
        checksums[recordCount++] = entries.getChecksum(index);
        recordBytes += entries.getSize(index);
      }
    }

    @Override
    public void visitStreamEnd(int stream, long endOffset) {
      endedStreams[itemCount] = stream;
      offsets[itemCount++] = endOffset;
    }

    /** Leaves space for the end of a stream. */
    @Override
    public boolean isFull() {
      return itemCount >= MAX_BATCH_ITEMS - 1 || recordBytes >= 2 * client.getLimits().blockBytes();
    }

    void readRecords() {
      if (recordCount == 0) {
        onRead(Unpooled.EMPTY_BUFFER);
      } else {
        context.recordReader().readRecords(positions, sizes, checksums, recordCount, this);
      }
    }

    @Override
    public void onRead(ByteBuf content) {
      ByteBuf copy = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(content));
      content.release();
      context
          .executors()
          .replica()
          .execute(
              () -> {
                records = copy;
                advanceUpload();
              });
    }

    @Override
    public void onFailure(IOException failure) {
      operation.failWith(failure);
    }

    void writeItems() {
      for (int item = 0, record = 0; item < itemCount; item++) {
        if (endedStreams[item] != NO_STREAM) {
          finishStream(endedStreams[item], offsets[item]);
        } else if (areLive[item]) {
          firstOffset = Math.min(firstOffset, offsets[item]);
          countRecord(record, Objects.requireNonNull(records));
          writer.addEntry(offsets[item], positions[record++], attributes[item], records);
        } else {
          writer.addDeadEntry(offsets[item], attributes[item]);
        }
      }
      countQueueBytes();
    }

    /** Counts the next record of {@code content}, unless it is a copy that a move has made. */
    private void countRecord(int record, ByteBuf content) {
      if (queueIds[record] != queueId) {
        countQueueBytes();
        queueId = queueIds[record];
      }
      if (!MessageRecord.hasFlag(content, content.readerIndex(), MessageRecord.FLAG_IMPORTED)) {
        queueBytes += sizes[record];
      }
    }

    private void countQueueBytes() {
      TopicMetadata topic = queueId < 0 ? null : queues.findTopic(queueId);
      if (topic != null) {
        totalBytesByTopicId.merge(topic.topicId(), queueBytes, Long::sum);
      }
      queueBytes = 0;
    }
  }
}
