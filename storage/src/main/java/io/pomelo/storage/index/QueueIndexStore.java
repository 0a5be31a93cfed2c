package io.pomelo.storage.index;

import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.QueueIds;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import io.pomelo.storage.log.RecordReader;
import io.pomelo.storage.queue.QueueKind;
import io.pomelo.storage.queue.QueueStore;
import io.pomelo.storage.queue.QueueStoreContext;
import io.pomelo.storage.repair.RepairableStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The indexes of all queues of a replica. Queues start at offset 0, and those of {@linkplain
 * QueueIds generation} 0 exist implicitly. A queue whose row belongs to another one is empty. The
 * lower offsets of a queue that was split or moved are in {@link IndexPart}s, which reads include.
 *
 * <p>End offsets, parts and entries are replicated state. Start offsets, cache contents and sizes
 * are local, so apply must not depend on them. Everything runs on the replica thread.
 */
public final class QueueIndexStore {
  /** Receives the result of {@link #readEntries}, after that call has returned. */
  public interface ReadCallback {
    /** Ownership of {@code entries} moves to the callback. */
    void onEntries(IndexEntries entries);

    /** Reports a damaged or unreadable index file. */
    void onFailure(IOException failure);
  }

  private static final int IMPORTED_MEMORY_DIVISOR = 8;
  private static final long MIN_IMPORTED_MEMORY_BYTES = 64 << 10;

  private final QueueStore queues;
  private final QueueStore imported;
  private final ArchivedRows archivedRows;
  private final TieredRows ownTiers;
  private final TieredRows importedTiers;
  private final QueueRows rows;
  private final LayoutTable layouts;
  private final PartReader parts;
  private final StoredRows storedRows;
  private final IndexEditor editor;
  private final OriginIndex origins;
  private @Nullable ArchiveIndex archive;

  private QueueIndexStore(QueueStore queues, QueueStore imported, Checkpoint checkpoint) {
    this.queues = queues;
    this.imported = imported;
    rows = new QueueRows(checkpoint);
    layouts = new LayoutTable(checkpoint);
    archivedRows = new ArchivedRows(checkpoint);
    ownTiers = new TieredRows(queues, archivedRows, /* isImported= */ false);
    importedTiers = new TieredRows(imported, archivedRows, /* isImported= */ true);
    parts = new PartReader(ownTiers, importedTiers);
    storedRows = new StoredRows(queues, imported, rows, layouts, archivedRows);
    editor = new IndexEditor(queues, imported, rows, layouts);
    origins = new OriginIndex(imported, layouts);
  }

  /** Restores every index to its state at {@code checkpoint}. This call blocks. */
  public static QueueIndexStore open(
      QueueStoreContext context,
      long memoryBudgetBytes,
      Checkpoint checkpoint,
      IntSupplier formatVersion)
      throws IOException {
    long importedBytes =
        Math.max(MIN_IMPORTED_MEMORY_BYTES, memoryBudgetBytes / IMPORTED_MEMORY_DIVISOR);
    return new QueueIndexStore(
        QueueStore.open(context, QueueKind.INDEX, memoryBudgetBytes, checkpoint, formatVersion),
        QueueStore.open(context, QueueKind.IMPORTED, importedBytes, checkpoint, formatVersion),
        checkpoint);
  }

  /** Must precede the first read of a queue that has parts. */
  public void setPartSources(RecordReader recordReader, RemoteIndex remoteIndex) {
    parts.setSources(recordReader, remoteIndex);
  }

  /** Must precede the first read of an archived entry. */
  public void setArchive(ArchiveIndex archive) {
    this.archive = archive;
    ownTiers.setArchive(archive);
    importedTiers.setArchive(archive);
  }

  public ArchiveIndex getArchive() {
    return Objects.requireNonNull(archive);
  }

  public ArchivedRows getArchivedRows() {
    return archivedRows;
  }

  public IndexEditor getEditor() {
    return editor;
  }

  public StoredRows getStoredRows() {
    return storedRows;
  }

  public OriginIndex getOrigins() {
    return origins;
  }

  /** {@code queueId} may be any number. */
  public QueueLayout getLayout(int queueId) {
    return layouts.getLayout(queueId);
  }

  /** Returns the ids of the queues that have a remote prefix, as a read-only view. */
  public NavigableSet<Integer> listRemoteQueueIds() {
    return Collections.unmodifiableNavigableSet(layouts.getRemoteQueueIds());
  }

  /** Returns the count of layouts and of their parts. */
  public long countLayoutElements() {
    return layouts.getElementCount();
  }

  public long countLayoutParts() {
    return layouts.getPartCount();
  }

  /** See {@link IndexEditor#openQueue}. */
  public void openQueue(int queueId) {
    editor.openQueue(queueId, 0);
  }

  /** Returns the id of the queue that {@code row} belongs to, which may be deleted. */
  public int getQueueId(int row) {
    return rows.getQueueId(row);
  }

  public boolean ownsRow(int queueId) {
    return rows.getQueueId(QueueIds.getRow(queueId)) == queueId;
  }

  public RepairableStore getRepairableStore() {
    return queues.getRepairableStore();
  }

  public RepairableStore getImportedStore() {
    return imported.getRepairableStore();
  }

  /** See {@link QueueStore#locateEntry}. */
  public Path locateEntry(int queueId, long offset) {
    if (layouts.getLayout(queueId).findPart(offset) instanceof IndexPart.Local part) {
      return (part instanceof IndexPart.Imported ? imported : queues)
          .locateEntry(part.row(), part.baseOffset() + offset);
    }
    return queues.locateEntry(QueueIds.getRow(queueId), getBaseOffset(queueId) + offset);
  }

  /**
   * Returns whether the next command may be applied; one command may append any number of entries.
   */
  public boolean hasCapacity() {
    return queues.hasCapacity() && imported.hasCapacity();
  }

  /**
   * Appends an entry and returns its offset.
   *
   * @param visiblePosition the position of the command being applied, which never decreases
   */
  public long append(
      int queueId,
      long position,
      int size,
      int checksum,
      int tagHash,
      long keyHash,
      long visiblePosition) {
    return queues.appendEntry(
            QueueIds.getRow(queueId), position, size, checksum, tagHash, keyHash, visiblePosition)
        - getBaseOffset(queueId);
  }

  /** Returns the lowest offset that a read can return. The first entries may be expired. */
  public long getStartOffset(int queueId) {
    QueueLayout layout = layouts.getLayout(queueId);
    for (int index = 0; index < layout.parts().size(); index++) {
      long offset = parts.findStoredOffset(layout.parts().get(index), 0);
      if (offset < layout.parts().get(index).endOffset()) {
        return offset;
      }
    }
    return ownsRow(queueId)
        ? ownTiers.findStoredOffset(
                QueueIds.getRow(queueId), toStoredOffset(queueId, layout.ownStartOffset()))
            - getBaseOffset(queueId)
        : layout.ownStartOffset();
  }

  /** Returns whether a read from {@code offset} begins in another group or in the archive. */
  public boolean isRemote(int queueId, long offset) {
    QueueLayout layout = layouts.getLayout(queueId);
    if (archivedRows.getEndPosition() == 0) {
      return layout.isRemote(offset);
    }
    for (IndexPart part = layout.findPart(offset);
        part != null;
        part = layout.findPart(part.endOffset())) {
      long storedOffset = parts.findStoredOffset(part, offset);
      if (storedOffset < part.endOffset()) {
        return parts.isRemote(part, storedOffset);
      }
    }
    return ownsRow(queueId)
        && ownTiers.isArchived(
            QueueIds.getRow(queueId),
            toStoredOffset(queueId, Math.max(offset, layout.ownStartOffset())));
  }

  /**
   * Returns the first offset after the queue's prefix that became visible above the archive, or 0
   * without one.
   */
  public long findUnarchivedOffset(int queueId) {
    for (IndexPart.Inherited part : listInheritedParts(queueId).reversed()) {
      long offset = ownTiers.getArchivedEndOffset(part.row()) - part.baseOffset();
      if (offset > part.startOffset()) {
        return Math.min(offset, part.endOffset());
      }
    }
    return 0;
  }

  /**
   * Finds the first offset after the queue's prefix from a visible position on, which is in the
   * archive. It may call {@code onFound} before it returns.
   */
  public void findArchivedOffset(
      int queueId, long visiblePosition, LongConsumer onFound, Consumer<IOException> onFailure) {
    for (IndexPart.Inherited part : listInheritedParts(queueId)) {
      if (part.lastVisiblePosition() < visiblePosition) {
        continue;
      }
      LongConsumer onStoredOffset =
          stored ->
              onFound.accept(
                  Math.clamp(stored - part.baseOffset(), part.startOffset(), part.endOffset()));
      if (ownTiers.isArchived(part.row(), part.baseOffset() + part.startOffset())) {
        getArchive()
            .findOffset(
                ArchivedRows.toStream(part.row(), /* isImported= */ false),
                visiblePosition,
                onStoredOffset,
                onFailure);
      } else {
        onStoredOffset.accept(ownTiers.getArchivedEndOffset(part.row()));
      }
      return;
    }
    onFound.accept(getEndOffset(queueId));
  }

  /** Includes the queue's own index, as if it were a part. */
  private List<IndexPart.Inherited> listInheritedParts(int queueId) {
    QueueLayout layout = layouts.getLayout(queueId);
    List<IndexPart.Inherited> inherited = new ArrayList<>();
    for (IndexPart part : layout.parts()) {
      if (part instanceof IndexPart.Inherited closed) {
        inherited.add(closed);
      }
    }
    if (ownsRow(queueId)) {
      inherited.add(
          new IndexPart.Inherited(
              layout.ownStartOffset(),
              getEndOffset(queueId),
              QueueIds.getRow(queueId),
              getBaseOffset(queueId),
              Long.MAX_VALUE,
              HashRange.ALL));
    }
    return inherited;
  }

  /** Returns the offset of the queue's next entry. */
  public long getEndOffset(int queueId) {
    return ownsRow(queueId)
        ? queues.getEndOffset(QueueIds.getRow(queueId)) - getBaseOffset(queueId)
        : layouts.getLayout(queueId).ownStartOffset();
  }

  /**
   * Reads from memory, as {@link QueueStore#readCached} specifies, but at most to the end of a
   * part.
   */
  public boolean readCached(int queueId, long offset, int maxCount, IndexEntries target) {
    return readCached(queueId, offset, maxCount, ReadMode.EXACT, target);
  }

  boolean readCached(int queueId, long offset, int maxCount, ReadMode mode, IndexEntries target) {
    QueueLayout layout = layouts.getLayout(queueId);
    if (offset < layout.ownStartOffset()) {
      IndexPart part = layout.findPart(offset);
      return part != null && parts.readCached(layout, part, offset, maxCount, mode, target);
    }
    target.setPart(null);
    if (!ownsRow(queueId)) {
      target.reset(offset);
      return true;
    }
    boolean isCached =
        ownTiers.readCached(
            QueueIds.getRow(queueId), toStoredOffset(queueId, offset), maxCount, target);
    if (isCached) {
      target.shiftOffsets(offset - target.getFirstOffset());
    }
    return isCached;
  }

  /**
   * Reads from wherever the entries are, as {@link QueueStore#readEntries} specifies. A remote
   * prefix may fail with a {@link RemoteIndex.UnavailableException}.
   */
  public void readEntries(int queueId, long offset, int maxCount, ReadCallback callback) {
    IndexEntries entries = new IndexEntries(maxCount);
    readEntries(
        queueId,
        offset,
        maxCount,
        ReadMode.EXACT,
        entries,
        () -> callback.onEntries(entries),
        callback::onFailure);
  }

  /** As the other overload. Until a callback runs, {@code target} belongs to the store. */
  public void readEntries(
      int queueId,
      long offset,
      int maxCount,
      ReadMode mode,
      IndexEntries target,
      Runnable onSuccess,
      Consumer<IOException> onFailure) {
    QueueLayout layout = layouts.getLayout(queueId);
    IndexPart part = layout.findPart(offset);
    if (mode.isLocal() && part instanceof IndexPart.Remote) {
      part = layout.findPart(part.endOffset());
    }
    if (part == null || maxCount == 0) {
      readOwnEntries(
          queueId,
          Math.max(offset, layout.ownStartOffset()),
          maxCount,
          mode,
          target,
          onSuccess,
          onFailure);
      return;
    }
    long startOffset = Math.max(offset, part.startOffset());
    LongConsumer retry =
        next -> readEntries(queueId, next, maxCount, mode, target, onSuccess, onFailure);
    Runnable completion =
        () -> {
          if (!layouts.hasLayout(queueId)) {
            target.reset(offset);
            onSuccess.run();
          } else if (target.getCount() == 0) {
            retry.accept(target.getFirstOffset());
          } else {
            onSuccess.run();
          }
        };
    parts.readEntries(
        layout,
        part,
        startOffset,
        maxCount,
        mode,
        target,
        completion,
        failure -> {
          // What the read has missed may have expired, or have been copied here, meanwhile.
          if (layouts.getLayout(queueId).isChangedAt(startOffset, layout)) {
            retry.accept(offset);
          } else {
            onFailure.accept(failure);
          }
        });
  }

  private void readOwnEntries(
      int queueId,
      long offset,
      int maxCount,
      ReadMode mode,
      IndexEntries target,
      Runnable onSuccess,
      Consumer<IOException> onFailure) {
    boolean ownedRow = ownsRow(queueId);
    long baseOffset = getBaseOffset(queueId);
    long storedOffset = ownedRow ? toStoredOffset(queueId, offset) : Long.MAX_VALUE;
    target.setPart(null);
    ownTiers.readEntries(
        QueueIds.getRow(queueId),
        storedOffset,
        storedRows.getExpiredPosition(QueueIds.getRow(queueId)),
        /* filter= */ null,
        maxCount,
        mode,
        target,
        () -> {
          if (ownedRow && ownsRow(queueId) && getBaseOffset(queueId) == baseOffset) {
            target.shiftOffsets(offset - storedOffset);
          } else {
            target.reset(offset);
          }
          onSuccess.run();
        },
        onFailure);
  }

  /**
   * Reads the result of {@link PartShare#combineShares}, as {@link PartReader#readEntries} does.
   */
  void readCombinedPart(
      QueueLayout layout,
      long offset,
      ReadMode mode,
      IndexEntries target,
      Runnable onSuccess,
      Consumer<IOException> onFailure) {
    parts.readEntries(
        layout,
        layout.parts().getFirst(),
        offset,
        target.getCapacity(),
        mode,
        target,
        onSuccess,
        onFailure);
  }

  /**
   * Reads the entries of all {@code shares}, which have one key, with their whole key hashes. The
   * result may start above {@code offset}, and {@link PartShare#hasEntry} tells whose each one is.
   */
  public void readShares(
      List<PartShare> shares,
      long offset,
      IndexEntries target,
      Runnable onSuccess,
      Consumer<IOException> onFailure) {
    QueueLayout layout = PartShare.combineShares(shares);
    long startOffset = Math.max(offset, layout.parts().getFirst().startOffset());
    readCombinedPart(layout, startOffset, ReadMode.ROUTED, target, onSuccess, onFailure);
  }

  /** Returns the ids of the layouts with a part in the row of {@code part}, in ascending order. */
  public List<Integer> listQueueIds(IndexPart.Local part) {
    return layouts.listQueueIds(part);
  }

  public IndexScan newScan(int batchEntries) {
    return new IndexScan(this, batchEntries);
  }

  public IndexCursor newCursor(int batchEntries) {
    return new IndexCursor(this, batchEntries);
  }

  /**
   * Lets later polls reclaim the queue's entries that became visible below {@code visiblePosition}.
   * It changes the replicated layout of a queue that has one, so it belongs to apply.
   */
  public void discardBefore(int queueId, long visiblePosition) {
    if (layouts.hasLayout(queueId)) {
      layouts.putLayout(queueId, layouts.getLayout(queueId).expireBefore(visiblePosition));
    }
    if (ownsRow(queueId)) {
      storedRows.expireOwnEntries(QueueIds.getRow(queueId), visiblePosition);
    }
  }

  /** Lets the polls until the next call discard entries of up to {@code queueCount} queues. */
  public void limitDiscards(int queueCount) {
    storedRows.limitDiscards(queueCount);
  }

  /** See {@link IndexEditor#deleteQueue}. */
  public void deleteQueue(int queueId) {
    editor.deleteQueue(queueId);
  }

  /**
   * Frees the memory of the rows from {@code rowLimit}, whose queues are deleted, but for their
   * offsets.
   */
  public void releaseRows(int rowLimit) {
    storedRows.releaseRows(rowLimit);
  }

  public long getMemoryBytes() {
    return queues.getMemoryBytes() + imported.getMemoryBytes();
  }

  public long getDiskBytes() {
    return queues.getDiskBytes() + imported.getDiskBytes();
  }

  /** See {@link QueueStore#estimateFileBytes}. It omits the queue's parts. */
  public long estimateFileBytes(int queueId, long offset) {
    long ownOffset = Math.max(offset, layouts.getLayout(queueId).ownStartOffset());
    return queues.estimateFileBytes(QueueIds.getRow(queueId), toStoredOffset(queueId, ownOffset));
  }

  /** See {@link QueueStore#countUnwrittenEntries}. */
  public long countUnwrittenEntries(int queueId) {
    return queues.countUnwrittenEntries(QueueIds.getRow(queueId));
  }

  public long getRetiredDiskBytes() {
    return queues.getRetiredDiskBytes() + imported.getRetiredDiskBytes();
  }

  /** See {@link QueueStore#getProtectedDiskBytes}. */
  public long getProtectedDiskBytes() {
    return queues.getProtectedDiskBytes() + imported.getProtectedDiskBytes();
  }

  public void poll() {
    storedRows.discardEntries();
    queues.poll();
    imported.poll();
  }

  public void captureCheckpoint(CheckpointBuilder builder) {
    queues.captureCheckpoint(builder);
    rows.captureCheckpoint(builder);
    layouts.captureCheckpoint(builder);
    archivedRows.captureCheckpoint(builder);
    if (imported.getQueueIdLimit() > 0) {
      imported.captureCheckpoint(builder);
    }
  }

  public void close() {
    queues.close();
    imported.close();
  }

  /** Returns what an offset of the queue's own index differs by from the stored one. */
  public long getBaseOffset(int queueId) {
    return rows.getBaseOffset(QueueIds.getRow(queueId));
  }

  /** Saturates, because a client may name any offset. */
  private long toStoredOffset(int queueId, long offset) {
    long baseOffset = getBaseOffset(queueId);
    return baseOffset + Math.min(offset, Long.MAX_VALUE - Math.max(0, baseOffset));
  }
}
