package io.pomelo.storage.index;

import io.pomelo.protocol.history.HistorySource;
import io.pomelo.protocol.history.RetainedHistory;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.QueueIds;
import io.pomelo.storage.queue.QueueStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Opens, splits, hands over and imports queue indexes, during apply. Only an import adds entries.
 */
public final class IndexEditor {
  /** What only the table of queues knows about a queue whose own index is to become a part. */
  public record QueueState(HashRange range, long expiredPosition, long lastVisiblePosition) {}

  /** A queue whose messages between two offsets are the imported ones with {@code keyRange}. */
  public record SharedImport(int queueId, HashRange keyRange, long startOffset, long endOffset) {}

  /** The time of an imported entry may be late by this much in any case. */
  private static final long MAX_TIME_ERROR_MS = 1000;

  private final QueueStore queues;
  private final QueueStore imported;
  private final QueueRows rows;
  private final LayoutTable layouts;

  IndexEditor(QueueStore queues, QueueStore imported, QueueRows rows, LayoutTable layouts) {
    this.queues = queues;
    this.imported = imported;
    this.rows = rows;
    this.layouts = layouts;
  }

  /**
   * Gives the new queue {@code queueId} its row, and deletes the row's previous queue, which may
   * have had the same id. Its first entry gets {@code startOffset}.
   */
  void openQueue(int queueId, long startOffset) {
    int row = QueueIds.getRow(queueId);
    int previousId = rows.getQueueId(row);
    layouts.removeLayout(previousId);
    if (previousId != queueId || getOwnEndOffset(row) > 0 || startOffset > 0) {
      deleteQueue(previousId);
      setOwnEndOffset(queueId, startOffset);
    }
  }

  /** Removes the queue's entries, except those that other queues have inherited. */
  void deleteQueue(int queueId) {
    layouts.removeLayout(queueId);
    int row = QueueIds.getRow(queueId);
    if (rows.getQueueId(row) != queueId) {
      return;
    }
    if (layouts.inheritedRows.usedRows.get(row)) {
      setOwnEndOffset(queueId, 0);
      layouts.inheritedRows.changedRows.set(row);
    } else {
      queues.clearQueue(row);
    }
  }

  /** Narrows a queue to {@code keptRange}, and returns the entries that its children inherit. */
  public QueueLayout splitQueue(int parentId, QueueState state, HashRange keptRange) {
    QueueLayout shared = closeOwnIndex(parentId, state);
    KeyFilter filter = shared.filter();
    layouts.putLayout(
        parentId,
        shared.withFilter(
            filter == null
                ? new KeyFilter(keptRange, state.range(), 0)
                : new KeyFilter(keptRange, filter.firstRange(), filter.openedOffset())));
    return shared;
  }

  /** Opens a child with the result of {@link #splitQueue}, whose parts a queue must still read. */
  public void openChild(int childId, QueueLayout inherited, HashRange range) {
    reopenQueue(
        childId, inherited.withFilter(new KeyFilter(range, range, inherited.ownStartOffset())));
  }

  /** Opens a queue that continues after the parts of {@code layout}. */
  public void reopenQueue(int queueId, QueueLayout layout) {
    openQueue(queueId, layout.ownStartOffset());
    layouts.putLayout(queueId, layout);
  }

  /**
   * Makes the present entries of a queue readable as {@code historyQueueId}, which is negative.
   * They then outlive the queue and its row.
   */
  public void retainHistory(int queueId, QueueState state, int historyQueueId) {
    layouts.putLayout(historyQueueId, closeOwnIndex(queueId, state));
  }

  /** Makes another group's {@code history}, which is not empty, readable as a negative id. */
  public void relayHistory(
      int historyQueueId, RetainedHistory history, long commandPosition, long timestampMs) {
    long endOffset = history.endOffset();
    PrefixScale prefix =
        PrefixScale.create(history.startOffset(), endOffset, commandPosition, timestampMs);
    layouts.putLayout(
        historyQueueId,
        new QueueLayout(
            List.of(new IndexPart.Remote(history.startOffset(), endOffset, history.source())),
            endOffset,
            endOffset,
            prefix.firstPosition(),
            null,
            prefix));
  }

  /** Drops the offsets below {@code offset}, whose entry has {@code visiblePosition}. */
  public void trimHistory(int historyQueueId, long offset, long visiblePosition) {
    layouts.putLayout(
        historyQueueId,
        layouts.getLayout(historyQueueId).dropOffsetsBelow(offset).expireBefore(visiblePosition));
  }

  /** Opens or empties a queue that is to be imported. */
  public void beginImport(
      int queueId, HistorySource source, long historyStartOffset, long startOffset) {
    openQueue(queueId, startOffset);
    layouts.putLayout(
        queueId,
        new QueueLayout(
            List.of(new IndexPart.Remote(historyStartOffset, startOffset, source)),
            startOffset,
            startOffset,
            0,
            null,
            PrefixScale.HIDDEN));
  }

  /** Ends the import of a queue, and returns its prefix, or null if that is empty. */
  public @Nullable PrefixScale finishImport(int queueId, long commandPosition, long timestampMs) {
    QueueLayout layout = layouts.getLayout(queueId);
    PrefixScale prefix =
        layout.parts().isEmpty()
            ? null
            : PrefixScale.create(
                layout.parts().getFirst().startOffset(),
                layout.ownStartOffset(),
                commandPosition,
                timestampMs);
    layouts.putLayout(
        queueId,
        new QueueLayout(
            layout.parts(), layout.ownStartOffset(), layout.denseStartOffset(), 0, null, prefix));
    return prefix;
  }

  /** Gives an empty prefix to a queue for which {@link #finishImport} has returned null. */
  public void recordActivation(int queueId, long commandPosition, long timestampMs) {
    QueueLayout layout = layouts.getLayout(queueId);
    long offset = layout.ownStartOffset();
    PrefixScale prefix = PrefixScale.createEmpty(offset, commandPosition, timestampMs);
    layouts.putLayout(
        queueId, new QueueLayout(List.of(), offset, layout.denseStartOffset(), 0, null, prefix));
  }

  /** Continues the import of a hidden queue at {@code offset}, below which all has expired. */
  public void restartImport(int queueId, long offset) {
    setOwnEndOffset(queueId, offset);
    layouts.putLayout(
        queueId, new QueueLayout(List.of(), offset, offset, 0, null, PrefixScale.HIDDEN));
  }

  /**
   * Adds entries at the end of a hidden queue, or in place of the start of a remote prefix. The
   * attribute of each is from {@link IndexEntries#toImportedAttribute}. An empty batch only removes
   * the remote offsets below it.
   */
  public void importEntries(int queueId, IndexEntries entries) {
    advanceImport(
        queueId,
        entries.getEndOffset(),
        findDenseStartOffset(layouts.getLayout(queueId), entries),
        parts -> appendEntries(parts, entries));
  }

  /**
   * Like {@link #importEntries} for each of {@code members}, which get one row for all {@code
   * entries}. That is the row of their previous import, if these entries continue it.
   */
  public void importSharedEntries(List<SharedImport> members, IndexEntries entries) {
    long firstOffset = entries.getFirstOffset();
    IndexPart.Imported previous =
        members.stream()
            .flatMap(member -> layouts.getLayout(member.queueId()).parts().stream())
            .filter(part -> part.endOffset() == firstOffset && isAtEndOfSharedRow(part))
            .map(IndexPart.Imported.class::cast)
            .findFirst()
            .orElseGet(() -> openPart(firstOffset));
    long timeMs = appendToRow(previous, entries, 0);
    for (SharedImport member : members) {
      advanceImport(
          member.queueId(),
          member.endOffset(),
          Math.max(layouts.getLayout(member.queueId()).denseStartOffset(), member.endOffset()),
          parts -> {
            long startOffset = Math.max(member.startOffset(), firstOffset);
            for (IndexPart part : List.copyOf(parts)) {
              if (part.endOffset() == startOffset
                  && part instanceof IndexPart.Imported own
                  && own.keyRange() != null
                  && own.row() == previous.row()
                  && own.baseOffset() == previous.baseOffset()) {
                parts.remove(part);
                startOffset = part.startOffset();
              }
            }
            parts.add(
                new IndexPart.Imported(
                    startOffset,
                    member.endOffset(),
                    previous.row(),
                    previous.baseOffset(),
                    timeMs,
                    true,
                    member.keyRange()));
            parts.sort(Comparator.comparingLong(IndexPart::startOffset));
          });
    }
  }

  private boolean isAtEndOfSharedRow(IndexPart part) {
    return part instanceof IndexPart.Imported shared
        && shared.keyRange() != null
        && imported.getEndOffset(shared.row()) == shared.baseOffset() + shared.endOffset();
  }

  /** Moves a queue's import to {@code endOffset}. {@code partEditor} adds the new entries. */
  private void advanceImport(
      int queueId, long endOffset, long denseStartOffset, Consumer<List<IndexPart>> partEditor) {
    QueueLayout layout = layouts.getLayout(queueId);
    List<IndexPart> parts = new ArrayList<>(layout.parts());
    if (endOffset > layout.ownStartOffset()) {
      setOwnEndOffset(queueId, endOffset);
    } else if (!PrefixScale.HIDDEN.equals(layout.prefix())) {
      parts.replaceAll(
          part ->
              part instanceof IndexPart.Remote && part.startOffset() < endOffset
                  ? part.withStartOffset(endOffset)
                  : part);
    }
    partEditor.accept(parts);
    layouts.putLayout(
        queueId,
        new QueueLayout(
            parts,
            Math.max(endOffset, layout.ownStartOffset()),
            denseStartOffset,
            layout.expiredPosition(),
            layout.filter(),
            layout.prefix()));
  }

  /**
   * Appends {@code entries}, whatever their offsets, to a prefix that {@link #replacePrefix} gives
   * to a queue. {@code stagedId} is negative, and attributes are those of {@link #importEntries}.
   */
  public void stageEntries(int stagedId, IndexEntries entries) {
    QueueLayout layout = layouts.getLayout(stagedId);
    List<IndexPart> parts = new ArrayList<>(layout.parts());
    entries.shiftOffsets(layout.ownStartOffset() - entries.getFirstOffset());
    appendEntries(parts, entries);
    layouts.putLayout(
        stagedId,
        new QueueLayout(
            parts,
            entries.getEndOffset(),
            findDenseStartOffset(layout, entries),
            0,
            null,
            PrefixScale.HIDDEN));
  }

  /**
   * Replaces the offsets of a queue below {@code keptOffset} by the staged entries, which start at
   * {@code startOffset}. The kept entries follow them, and became visible after the command at
   * {@code commandPosition}.
   */
  public void replacePrefix(
      int queueId,
      long keptOffset,
      int stagedId,
      long startOffset,
      long commandPosition,
      long timestampMs) {
    QueueLayout staged = layouts.getLayout(stagedId);
    int row = QueueIds.getRow(queueId);
    long ownStartOffset = startOffset + staged.ownStartOffset();
    setOwnEndOffset(queueId, ownStartOffset + getOwnEndOffset(row) - keptOffset);
    layouts.putLayout(
        queueId,
        new QueueLayout(
            staged.parts().stream()
                .<IndexPart>map(part -> ((IndexPart.Imported) part).shiftOffsets(startOffset))
                .toList(),
            ownStartOffset,
            startOffset + staged.denseStartOffset(),
            0,
            null,
            PrefixScale.HIDDEN));
    layouts.removeLayout(stagedId);
    layouts.inheritedRows.changedRows.set(row);
    finishImport(queueId, commandPosition, timestampMs);
  }

  public void discardStagedEntries(int stagedId) {
    layouts.removeLayout(stagedId);
  }

  private static long findDenseStartOffset(QueueLayout layout, IndexEntries added) {
    long denseStartOffset = layout.denseStartOffset();
    for (int index = 0; index < added.getCount(); index++) {
      if (!added.isPresent(index)) {
        denseStartOffset = Math.max(denseStartOffset, added.getFirstOffset() + index + 1);
      }
    }
    return denseStartOffset;
  }

  /** Extends the part that ends at the entries, or adds one from the first present entry. */
  private void appendEntries(List<IndexPart> parts, IndexEntries entries) {
    IndexPart.Imported part = null;
    for (IndexPart candidate : parts) {
      if (candidate instanceof IndexPart.Imported open
          && !open.isShared()
          && open.endOffset() == entries.getFirstOffset()) {
        part = open;
      }
    }
    int index = 0;
    if (part == null) {
      while (index < entries.getCount() && !entries.isPresent(index)) {
        index++;
      }
      part = openPart(entries.getFirstOffset() + index);
    }
    parts.remove(part);
    long timeMs = appendToRow(part, entries, index);
    parts.add(
        new IndexPart.Imported(
            part.startOffset(),
            entries.getEndOffset(),
            part.row(),
            part.baseOffset(),
            timeMs,
            false,
            null));
    parts.sort(Comparator.comparingLong(IndexPart::startOffset));
  }

  /** Returns an empty part in a free row. */
  private IndexPart.Imported openPart(long offset) {
    int row = layouts.importedRows.usedRows.nextClearBit(OriginIndex.ROW_COUNT);
    return new IndexPart.Imported(
        offset, offset, row, imported.getEndOffset(row) - offset, 1, false, null);
  }

  /** Stores the entries from {@code firstIndex} after {@code part}, and returns the last time. */
  private long appendToRow(IndexPart.Imported part, IndexEntries entries, int firstIndex) {
    long timeMs = part.lastTimeMs();
    for (int index = firstIndex; index < entries.getCount(); index++) {
      long ownTimeMs = entries.getAttribute(index) >>> 1;
      timeMs = Math.max(timeMs, ownTimeMs);
      // A search by time must not skip a message because its predecessor has raised its time.
      boolean mayBeLate =
          (entries.getAttribute(index) & 1) != 0 || timeMs - ownTimeMs > MAX_TIME_ERROR_MS;
      imported.appendEntry(
          part.row(),
          entries.getPosition(index),
          entries.getSize(index),
          entries.getChecksum(index),
          entries.getTagHash(index),
          entries.getStoredKeyHash(index),
          IndexEntries.toImportedAttribute(timeMs, mayBeLate));
    }
    return timeMs;
  }

  private QueueLayout closeOwnIndex(int queueId, QueueState state) {
    QueueLayout layout = layouts.getLayout(queueId);
    int row = QueueIds.getRow(queueId);
    return layout.closeOwnIndex(
        new IndexPart.Inherited(
            layout.ownStartOffset(),
            getOwnEndOffset(row),
            row,
            rows.getBaseOffset(row),
            state.lastVisiblePosition(),
            state.range()),
        state.expiredPosition());
  }

  private long getOwnEndOffset(int row) {
    return queues.getEndOffset(row) - rows.getBaseOffset(row);
  }

  private void setOwnEndOffset(int queueId, long offset) {
    rows.assignRow(queueId, queues.getEndOffset(QueueIds.getRow(queueId)) - offset);
  }
}
