package io.pomelo.storage.index;

import io.pomelo.protocol.metadata.HashRange;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What one queue has of a stored part that other queues may read too, at one moment. */
public record PartShare(QueueLayout layout, IndexPart.Local part, KeyFilter filter) {
  /**
   * Identifies the stored entries. The shares of one imported row can end at different offsets.
   *
   * @param endOffset 0 for an imported row
   */
  public record Key(int row, long baseOffset, long endOffset) {}

  /** Returns null unless {@code part} of {@code layout} is stored here and may be shared. */
  public static @Nullable PartShare findShare(QueueLayout layout, @Nullable IndexPart part) {
    KeyFilter filter = part == null ? null : layout.findFilter(part);
    return filter != null && part instanceof IndexPart.Local local
        ? new PartShare(layout, local, filter)
        : null;
  }

  /** Like {@link #findShare}, if the queue has only messages with its keys in the part. */
  public static @Nullable PartShare findKeyedShare(QueueLayout layout, @Nullable IndexPart part) {
    PartShare share = findShare(layout, part);
    return share == null || share.findKeyRange() == null ? null : share;
  }

  public static PartShare getShare(QueueLayout layout, IndexPart part) {
    return Objects.requireNonNull(findShare(layout, part));
  }

  /** Returns a layout whose only part has the entries of all {@code shares}, which have one key. */
  static QueueLayout combineShares(List<PartShare> shares) {
    long startOffset = Long.MAX_VALUE;
    long endOffset = 0;
    long expiredPosition = Long.MAX_VALUE;
    for (PartShare share : shares) {
      startOffset = Math.min(startOffset, share.part.startOffset());
      endOffset = Math.max(endOffset, share.part.endOffset());
      expiredPosition = Math.min(expiredPosition, share.layout.expiredPosition());
    }
    IndexPart.Local first = shares.getFirst().part;
    // The queues' prefixes have different positions, and expire by their parts' start offsets.
    return first instanceof IndexPart.Imported
        ? new QueueLayout(
            List.of(
                new IndexPart.Imported(
                    startOffset, endOffset, first.row(), first.baseOffset(), 1, true, null)),
            endOffset,
            endOffset,
            0,
            null,
            PrefixScale.HIDDEN)
        : new QueueLayout(
            List.of(first.withStartOffset(startOffset)),
            endOffset,
            endOffset,
            expiredPosition,
            null,
            null);
  }

  public Key getKey() {
    return new Key(
        part.row(), part.baseOffset(), part instanceof IndexPart.Imported ? 0 : part.endOffset());
  }

  /** Returns the hashes of all the queue's messages in the part, or null if it can have others. */
  public @Nullable HashRange findKeyRange() {
    return filter.findKeyRange(part.endOffset());
  }

  /** Returns whether an entry of the combined layout is an unexpired message of the queue. */
  public boolean hasEntry(IndexEntries entries, int index, long keyHash) {
    long offset = entries.getFirstOffset() + index;
    return offset >= part.startOffset()
        && offset < part.endOffset()
        && getVisiblePosition(entries, index) >= layout.expiredPosition()
        && filter.matchesEntry(offset, keyHash);
  }

  long getVisiblePosition(IndexEntries entries, int index) {
    return part instanceof IndexPart.Imported
        ? Objects.requireNonNull(layout.prefix()).toPosition(entries.getFirstOffset() + index)
        : entries.getVisiblePosition(index);
  }
}
