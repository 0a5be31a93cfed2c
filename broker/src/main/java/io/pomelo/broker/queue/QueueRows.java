package io.pomelo.broker.queue;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.metadata.QueueIds;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.Arrays;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/** The state of a group's queues, in arrays that are indexed by {@linkplain QueueIds row}. */
final class QueueRows {
  private @Nullable TopicMetadata[] topics = new TopicMetadata[0];
  private long[] expiredPositions = new long[0];
  private long[] visibleEndPositions = new long[0];

  /** The position of the command that opened the queue; 0 before format version 2. */
  private long[] openedPositions = new long[0];

  private long[] publishedBytes = new long[0];

  /** The part of {@link #publishedBytes} that moves have added. Few rows have one. */
  private final Long2LongHashMap originBytesByRow = new Long2LongHashMap(0);

  private int rowLimit;
  private long totalPublishedBytes;
  private long totalDeletedBytes;

  int getRowLimit() {
    return rowLimit;
  }

  /** Returns null if {@code row} is unused. */
  @Nullable TopicMetadata findTopic(int row) {
    return row < rowLimit ? topics[row] : null;
  }

  long getExpiredPosition(int queueId) {
    return getElement(expiredPositions, queueId, Long.MAX_VALUE);
  }

  long getRowExpiredPosition(int row) {
    return expiredPositions[row];
  }

  long getVisibleEndPosition(int queueId) {
    return getElement(visibleEndPositions, queueId, 0);
  }

  long getOpenedPosition(int queueId) {
    return getElement(openedPositions, queueId, 0);
  }

  long getPublishedBytes(int queueId) {
    return getElement(publishedBytes, queueId, 0);
  }

  long getPublishedOriginBytes(int queueId) {
    return originBytesByRow.get(QueueIds.getRow(queueId));
  }

  long getTotalPublishedBytes() {
    return totalPublishedBytes;
  }

  long getTotalDeletedBytes() {
    return totalDeletedBytes;
  }

  void setTopic(int row, TopicMetadata topic) {
    topics[row] = topic;
  }

  void setExpiredPosition(int row, long position) {
    expiredPositions[row] = position;
  }

  void setVisibleEndPosition(int row, long position) {
    visibleEndPositions[row] = position;
  }

  /** Reads what {@link #recordMessage} writes; {@code row} must be below the row limit. */
  long prefetchRow(int row) {
    return visibleEndPositions[row] + publishedBytes[row];
  }

  void recordMessage(int queueId, long visiblePosition, int size) {
    int row = QueueIds.getRow(queueId);
    visibleEndPositions[row] = visiblePosition + 1;
    publishedBytes[row] += size;
    totalPublishedBytes += size;
  }

  void addOriginBytes(int queueId, int byteCount) {
    if (byteCount > 0) {
      originBytesByRow.put(QueueIds.getRow(queueId), getPublishedOriginBytes(queueId) + byteCount);
    }
  }

  void openRow(int row, TopicMetadata topic, long openedPosition, long expiredPosition) {
    if (row >= topics.length) {
      resizeRows(2 * Integer.highestOneBit(row | 1));
    }
    expiredPositions[row] = expiredPosition;
    openedPositions[row] = openedPosition;
    topics[row] = topic;
    rowLimit = Math.max(rowLimit, row + 1);
  }

  void closeRow(int row) {
    topics[row] = null;
    visibleEndPositions[row] = 0;
    openedPositions[row] = 0;
    totalDeletedBytes += publishedBytes[row];
    publishedBytes[row] = 0;
    originBytesByRow.remove(row);
  }

  /** Shortens the arrays once deletions have emptied most of them, and returns whether it has. */
  boolean releaseUnusedRows() {
    while (rowLimit > 0 && topics[rowLimit - 1] == null) {
      rowLimit--;
    }
    if (rowLimit >= topics.length / 4) {
      return false;
    }
    resizeRows(rowLimit);
    return true;
  }

  /**
   * Returns the lowest expired position of the queues with retained messages, or Long.MAX_VALUE.
   */
  long findLowestVisiblePosition() {
    long lowestVisiblePosition = Long.MAX_VALUE;
    for (int row = 0; row < rowLimit; row++) {
      if (visibleEndPositions[row] > expiredPositions[row]) {
        lowestVisiblePosition = Math.min(lowestVisiblePosition, expiredPositions[row]);
      }
    }
    return lowestVisiblePosition;
  }

  Encodable takeSnapshot() {
    @Nullable TopicMetadata[] topicsCopy = Arrays.copyOf(topics, rowLimit);
    long[] visibleEndsCopy = Arrays.copyOf(visibleEndPositions, rowLimit);
    long[] expiredCopy = Arrays.copyOf(expiredPositions, rowLimit);
    long[] openedCopy = Arrays.copyOf(openedPositions, rowLimit);
    return target -> {
      for (int row = 0; row < topicsCopy.length; row++) {
        if (topicsCopy[row] != null) {
          target.writeLong(visibleEndsCopy[row]).writeLong(expiredCopy[row]);
        }
      }
      encodeRuns(target, openedCopy);
    };
  }

  /** Restores the open rows, except for their expired positions, which it returns by row. */
  long[] restore(ByteBuf source) {
    long[] positions = new long[rowLimit];
    for (int row = 0; row < rowLimit; row++) {
      if (topics[row] != null) {
        visibleEndPositions[row] = source.readLong();
        positions[row] = source.readLong();
      }
    }
    while (source.isReadable()) {
      Arrays.fill(openedPositions, source.readInt(), source.readInt(), source.readLong());
    }
    return positions;
  }

  /** Writes the runs of equal values other than 0, so nothing at format version 1. */
  private static void encodeRuns(ByteBuf target, long[] values) {
    int start = 0;
    for (int end = 1; end <= values.length; end++) {
      if (end == values.length || values[end] != values[start]) {
        if (values[start] != 0) {
          target.writeInt(start).writeInt(end).writeLong(values[start]);
        }
        start = end;
      }
    }
  }

  private void resizeRows(int capacity) {
    topics = Arrays.copyOf(topics, capacity);
    expiredPositions = Arrays.copyOf(expiredPositions, capacity);
    visibleEndPositions = Arrays.copyOf(visibleEndPositions, capacity);
    publishedBytes = Arrays.copyOf(publishedBytes, capacity);
    openedPositions = Arrays.copyOf(openedPositions, capacity);
  }

  /** A read or scan may outlast its queue, and then the queue's row. */
  private static long getElement(long[] byRow, int queueId, long releasedValue) {
    int row = QueueIds.getRow(queueId);
    return row < byRow.length ? byRow[row] : releasedValue;
  }
}
