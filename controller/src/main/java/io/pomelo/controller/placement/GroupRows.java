package io.pomelo.controller.placement;

import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.memory.MemoryUse;
import io.pomelo.protocol.metadata.QueueIds;
import io.pomelo.protocol.metadata.QueueRange;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** The {@linkplain QueueIds rows} that the open and sealed queues of one broker group occupy. */
public final class GroupRows {
  /**
   * A generation spans at least this many rows, and otherwise twice those in use. That keeps the
   * replicas' arrays short and the reuse of an id rare.
   */
  static final int MIN_GENERATION_ROWS = 1 << 18;

  private static final int NO_ROW = -1;

  private final int groupId;
  private final NavigableMap<Integer, Integer> endRowsByFirstRow = new TreeMap<>();
  private long usedCount;

  GroupRows(int groupId) {
    this.groupId = groupId;
  }

  public static int computeRowLimit(long budgetBytes) {
    return (int)
        Math.min(
            QueueIds.ROW_COUNT,
            MemoryUse.QUEUES.getLimitBytes(budgetBytes) / MemoryUse.QUEUE_BYTES);
  }

  void addRange(QueueRange range) {
    int firstRow = QueueIds.getRow(range.firstQueueId());
    endRowsByFirstRow.put(firstRow, firstRow + range.queueCount());
    usedCount += range.queueCount();
  }

  /**
   * Returns the first of {@code queueCount} consecutive ids from {@code minQueueId} whose rows are
   * free, or throws LIMIT_EXCEEDED.
   */
  int findFirstQueueId(int minQueueId, int queueCount, long budgetBytes) {
    MemoryUse.QUEUES.checkLimit(
        groupId, (usedCount + queueCount) * MemoryUse.QUEUE_BYTES, budgetBytes);
    int rowLimit = computeRowLimit(budgetBytes);
    int generation = QueueIds.getGeneration(minQueueId);
    int minRow = QueueIds.getRow(minQueueId);
    int row =
        findFreeRows(
            minRow,
            queueCount,
            Math.min(rowLimit, Math.max(MIN_GENERATION_ROWS, 2 * (usedCount + queueCount))));
    if (row == NO_ROW) {
      row = findFreeRows(0, queueCount, rowLimit);
    }
    if (row == NO_ROW) {
      throw new PomeloException(
          ErrorCode.LIMIT_EXCEEDED,
          "broker group %d has %d queues, and no %d consecutive free rows among the %d that its smallest memory-budget allows; delete topics, or raise that budget"
              .formatted(groupId, usedCount, queueCount, rowLimit));
    }
    return QueueIds.of(
        row < minRow ? (generation + 1) % QueueIds.GENERATION_COUNT : generation, row);
  }

  private int findFreeRows(int minRow, int count, long rowLimit) {
    int row = minRow;
    for (Map.Entry<Integer, Integer> used :
        endRowsByFirstRow
            .tailMap(Objects.requireNonNullElse(endRowsByFirstRow.floorKey(minRow), minRow))
            .entrySet()) {
      if (used.getKey() >= row + count) {
        break;
      }
      row = Math.max(row, used.getValue());
    }
    return row + count <= rowLimit ? row : NO_ROW;
  }
}
