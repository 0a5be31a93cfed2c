package io.pomelo.storage.index;

import io.pomelo.storage.archive.Block;
import io.pomelo.storage.queue.QueueStore;
import java.io.IOException;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of one {@link QueueStore}, whose lower offsets may be archived. The files can
 * still have such an entry when its record is gone, so they are never read for it.
 */
final class TieredRows {
  private final QueueStore local;
  private final ArchivedRows archived;
  private final boolean isImported;
  private @Nullable ArchiveIndex archive;

  TieredRows(QueueStore local, ArchivedRows archived, boolean isImported) {
    this.local = local;
    this.archived = archived;
    this.isImported = isImported;
    local.setArchivedEndOffsets(this::getArchivedEndOffset);
  }

  void setArchive(ArchiveIndex archive) {
    this.archive = archive;
  }

  /** Returns whether a read from {@code offset} begins in the archive. */
  boolean isArchived(int row, long offset) {
    return archived.isArchived(toStream(row), offset);
  }

  long getArchivedEndOffset(int row) {
    return archived.getEndOffset(toStream(row));
  }

  /** See {@link QueueStore#findStoredOffset}. */
  long findStoredOffset(int row, long offset) {
    return isArchived(row, offset)
        ? Math.max(offset, archived.getStartOffset(toStream(row)))
        : local.findStoredOffset(row, Math.max(offset, getArchivedEndOffset(row)));
  }

  /** See {@link QueueStore#readCached}. */
  boolean readCached(int row, long offset, int maxCount, IndexEntries target) {
    target.setBlock(null);
    return offset >= getArchivedEndOffset(row) && local.readCached(row, offset, maxCount, target);
  }

  /**
   * See {@link QueueStore#readEntries}.
   *
   * @param expiredPosition archived entries below this visible position may be skipped
   * @param filter archived entries that it does not select may be skipped too
   */
  void readEntries(
      int row,
      long offset,
      long expiredPosition,
      Block.@Nullable Filter filter,
      int maxCount,
      ReadMode mode,
      IndexEntries target,
      Runnable onSuccess,
      Consumer<IOException> onFailure) {
    target.setBlock(null);

    long archivedEndOffset = getArchivedEndOffset(row);
    LongConsumer continuation =
        next ->
            readEntries(
                row, next, expiredPosition, filter, maxCount, mode, target, onSuccess, onFailure);
    if (mode == ReadMode.ON_DISK || maxCount == 0 || !isArchived(row, offset)) {
      long localOffset = Math.max(offset, archivedEndOffset);
      local.readEntries(
          row,
          localOffset,
          maxCount,
          target,
          () -> {
            // The store skips what it has discarded, which may have been archived meanwhile.
            if (getArchivedEndOffset(row) > localOffset) {
              continuation.accept(offset);
            } else {
              onSuccess.run();
            }
          },
          onFailure);
      return;
    }
    Objects.requireNonNull(archive)
        .findBlock(
            toStream(row),
            Math.max(offset, archived.getStartOffset(toStream(row))),
            expiredPosition,
            filter,
            block -> {
              if (block == null) {
                continuation.accept(archivedEndOffset);
              } else {
                block.copyEntries(offset, maxCount, target);
                target.setBlock(block);
                onSuccess.run();
              }
            },
            onFailure);
  }

  private int toStream(int row) {
    return ArchivedRows.toStream(row, isImported);
  }
}
