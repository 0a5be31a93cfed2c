package io.pomelo.storage.index;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.storage.archive.Block;
import io.pomelo.storage.log.ReadCallback;
import io.pomelo.storage.log.RecordReader;
import java.io.IOException;
import java.util.Objects;
import java.util.function.Consumer;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Reads one part of a queue, and marks the entries that are not the queue's as absent. */
final class PartReader {
  /** Bounds the records that one read loads for their routing hashes. */
  private static final int MAX_RECORD_BYTES = 512 << 10;

  private final TieredRows inheritedStore;
  private final TieredRows importedStore;
  private @Nullable RecordReader recordReader;
  private @Nullable RemoteIndex remoteIndex;

  PartReader(TieredRows inheritedStore, TieredRows importedStore) {
    this.inheritedStore = inheritedStore;
    this.importedStore = importedStore;
  }

  void setSources(RecordReader recordReader, RemoteIndex remoteIndex) {
    this.recordReader = recordReader;
    this.remoteIndex = remoteIndex;
  }

  /** Returns the first offset from {@code offset} on that {@code part} stores, or else its end. */
  long findStoredOffset(IndexPart part, long offset) {
    long startOffset = Math.max(offset, part.startOffset());
    if (part instanceof IndexPart.Local local) {
      long storedOffset =
          getStore(local).findStoredOffset(local.row(), local.baseOffset() + startOffset);
      return Math.min(storedOffset - local.baseOffset(), part.endOffset());
    }
    return startOffset;
  }

  /** Returns whether another group or the archive has {@code offset}, which is in {@code part}. */
  boolean isRemote(IndexPart part, long offset) {
    return !(part instanceof IndexPart.Local local)
        || getStore(local).isArchived(local.row(), local.baseOffset() + offset);
  }

  /** Returns false if the result needs a read of a file or of another group. */
  boolean readCached(
      QueueLayout layout,
      IndexPart part,
      long offset,
      int maxCount,
      ReadMode mode,
      IndexEntries target) {
    if (!(part instanceof IndexPart.Local local)
        || offset < part.startOffset()
        || !getStore(local)
            .readCached(
                local.row(),
                local.baseOffset() + offset,
                limitCount(part, offset, maxCount),
                target)) {
      return false;
    }
    target.shiftOffsets(-local.baseOffset());
    prepareEntries(layout, part, target);
    if (needsRoutingHashes(layout, mode)) {
      for (int index = 0; index < target.getCount(); index++) {
        if (lacksRoutingHash(target, index)) {
          return false;
        }
      }
    }
    filterEntries(layout, part, mode, target);
    return true;
  }

  /**
   * Fills {@code target} from {@code offset}, which is in {@code part}, or from a higher offset if
   * the entries between are discarded. An empty result starts at the offset to continue from.
   */
  void readEntries(
      QueueLayout layout,
      IndexPart part,
      long offset,
      int maxCount,
      ReadMode mode,
      IndexEntries target,
      Runnable onSuccess,
      Consumer<IOException> onFailure) {
    int count = limitCount(part, offset, maxCount);
    Runnable filter =
        () -> {
          filterEntries(layout, part, mode, target);
          onSuccess.run();
        };
    switch (part) {
      case IndexPart.Remote remote -> {
        target.reset(offset);
        target.setBlock(null);
        Objects.requireNonNull(remoteIndex)
            .readEntries(
                remote.source(),
                count,
                needsRoutingHashes(layout, mode),
                target,
                () -> {
                  prepareEntries(layout, part, target);
                  filter.run();
                },
                onFailure);
      }
      case IndexPart.Local local ->
          getStore(local)
              .readEntries(
                  local.row(),
                  local.baseOffset() + offset,
                  part instanceof IndexPart.Inherited ? layout.expiredPosition() : 0,
                  mode == ReadMode.SKIPPING ? createBlockFilter(layout, local) : null,
                  count,
                  mode,
                  target,
                  () -> {
                    target.shiftOffsets(-local.baseOffset());
                    prepareEntries(layout, part, target);
                    if (needsRoutingHashes(layout, mode)) {
                      readRoutingHashes(target, filter, onFailure);
                    } else {
                      filter.run();
                    }
                  },
                  onFailure);
    }
  }

  private static Block.@Nullable Filter createBlockFilter(
      QueueLayout layout, IndexPart.Local part) {
    KeyFilter filter = layout.findFilter(part);
    if (filter == null) {
      return null;
    }
    return (storedOffset, keyHash) -> {
      long offset = storedOffset - part.baseOffset();
      return offset >= part.endOffset() || filter.matchesEntry(offset, keyHash);
    };
  }

  private TieredRows getStore(IndexPart.Local part) {
    return part instanceof IndexPart.Imported ? importedStore : inheritedStore;
  }

  private static int limitCount(IndexPart part, long offset, int maxCount) {
    return (int) Math.min(maxCount, part.endOffset() - offset);
  }

  private static boolean needsRoutingHashes(QueueLayout layout, ReadMode mode) {
    return mode == ReadMode.ROUTED || (!mode.isLocal() && layout.filter() != null);
  }

  private static boolean lacksRoutingHash(IndexEntries entries, int index) {
    return entries.isPresent(index) && !entries.hasRoutingHash(index);
  }

  /** The record of an expired entry may be deleted, so such an entry becomes absent first. */
  private static void prepareEntries(QueueLayout layout, IndexPart part, IndexEntries entries) {
    entries.setPart(part);
    entries.truncateAt(part.endOffset());
    if (entries.getFirstOffset() > part.endOffset()) {
      entries.reset(part.endOffset());
    }
    if (!(part instanceof IndexPart.Inherited) && layout.prefix() != null) {
      entries.assignPositions(layout.prefix());
    }
    for (int index = 0; index < entries.getCount(); index++) {
      if (entries.getVisiblePosition(index) < layout.expiredPosition()) {
        entries.markAbsent(index);
      }
    }
  }

  private static void filterEntries(
      QueueLayout layout, IndexPart part, ReadMode mode, IndexEntries entries) {
    KeyFilter filter = layout.findFilter(part);
    for (int index = 0; filter != null && index < entries.getCount(); index++) {
      long keyHash =
          mode.isLocal() ? getLocalKeyHash(part, entries, index) : entries.getStoredKeyHash(index);
      if (!filter.matchesEntry(entries.getFirstOffset() + index, keyHash)) {
        entries.markAbsent(index);
      }
    }
  }

  /** Returns the hash by which {@link ReadMode#LOCAL} attributes an entry of {@code part}. */
  static long getLocalKeyHash(IndexPart part, IndexEntries entries, int index) {
    long keyHash = entries.getStoredKeyHash(index);
    return part instanceof IndexPart.Inherited inherited && !entries.hasRoutingHash(index)
        ? inventKeyHash(keyHash, inherited.storedRange())
        : keyHash;
  }

  /** Returns a hash in {@code range} that is the same for all siblings, or 0 for no key. */
  private static long inventKeyHash(long lowKeyHash, HashRange range) {
    return lowKeyHash == 0
        ? 0
        : ((range.start() + lowKeyHash % range.getWidth()) << Integer.SIZE) | lowKeyHash;
  }

  /** Reads whole records, because an unverified header could hide a message from its queue. */
  private void readRoutingHashes(
      IndexEntries entries, Runnable onSuccess, Consumer<IOException> onFailure) {
    IntArrayList indexes = new IntArrayList();
    long byteCount = 0;
    for (int index = 0; index < entries.getCount(); index++) {
      if (byteCount >= MAX_RECORD_BYTES) {
        entries.truncateAt(entries.getFirstOffset() + index);
      } else if (lacksRoutingHash(entries, index)) {
        indexes.addInt(index);
        byteCount += entries.getSize(index);
      }
    }
    if (indexes.isEmpty()) {
      onSuccess.run();
      return;
    }
    entries.readRecords(
        Objects.requireNonNull(recordReader),
        indexes,
        new ReadCallback() {
          @Override
          public void onRead(ByteBuf records) {
            for (int index : indexes) {
              entries.completeKeyHash(
                  index, MessageRecord.getKeyHash(records, records.readerIndex()));
              records.skipBytes(entries.getSize(index));
            }
            records.release();
            onSuccess.run();
          }

          @Override
          public void onFailure(IOException failure) {
            onFailure.accept(failure);
          }
        });
  }
}
