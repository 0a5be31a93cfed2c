package io.pomelo.storage.index;

import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.storage.queue.EntryBatch;
import io.pomelo.storage.queue.RetainedRange;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The queues that read one stored row, at one moment. Later commands only divide or reduce what
 * they read of its present entries, so a scan of rows misses no entry although queues split or move
 * meanwhile.
 */
public final class RowReaders {
  /** With more readers, an entry that none has expired counts as live without a search. */
  private static final int MAX_SEARCHED_READERS = 8;

  /**
   * One queue's share of the row.
   *
   * @param range in stored offsets
   */
  public record Reader(
      int queueId, long baseOffset, RetainedRange range, @Nullable KeyFilter filter) {
    static Reader ofPart(int queueId, QueueLayout layout, IndexPart.Local part) {
      return new Reader(
          queueId,
          part.baseOffset(),
          new RetainedRange(
              part.baseOffset() + part.startOffset(),
              part.baseOffset() + part.endOffset(),
              part instanceof IndexPart.Imported ? 1 : layout.expiredPosition()),
          layout.findFilter(part));
    }

    private Reader withStartOffset(long offset) {
      return new Reader(
          queueId,
          baseOffset,
          new RetainedRange(
              Math.max(offset, range.startOffset()), range.endOffset(), range.minAttribute()),
          filter);
    }

    private @Nullable HashRange findKeyRange() {
      return filter == null ? null : filter.findKeyRange(range.endOffset() - baseOffset);
    }

    /** An entry without a routing hash may belong to any queue. */
    private boolean readsEntry(EntryBatch entries, int index) {
      long offset = entries.getFirstOffset() + index;
      return range.containsEntry(offset, entries.getAttribute(index))
          && (filter == null
              || !entries.hasRoutingHash(index)
              || filter.matchesEntry(offset - baseOffset, entries.getStoredKeyHash(index)));
    }
  }

  public static final RowReaders NONE = new RowReaders(List.of());

  private final List<Reader> readers;
  private final long highestMinAttribute;
  private @Nullable OwnerIndex<Reader> owners;

  RowReaders(List<Reader> readers) {
    this.readers =
        readers.stream()
            .filter(reader -> reader.range().startOffset() < reader.range().endOffset())
            .toList();
    highestMinAttribute =
        readers.stream().mapToLong(reader -> reader.range().minAttribute()).max().orElse(0);
  }

  /** Returns the readers of the entries from a stored offset on. */
  RowReaders skipOffsetsBelow(long offset) {
    return offset == 0
        ? this
        : new RowReaders(readers.stream().map(reader -> reader.withStartOffset(offset)).toList());
  }

  /**
   * Returns whether a queue may read an entry between two stored offsets whose attributes are at
   * most {@code lastAttribute}. A row keeps the range of its deleted queue, so {@code
   * isExistingQueue} must tell.
   */
  public boolean mayReadRange(
      long startOffset, long endOffset, long lastAttribute, IntPredicate isExistingQueue) {
    return readers.stream()
        .filter(reader -> isExistingQueue.test(reader.queueId()))
        .map(Reader::range)
        .anyMatch(
            range ->
                startOffset < range.endOffset()
                    && endOffset > range.startOffset()
                    && lastAttribute >= range.minAttribute());
  }

  long getStartOffset() {
    return readers.stream().mapToLong(reader -> reader.range().startOffset()).min().orElse(0);
  }

  long getEndOffset() {
    return readers.stream().mapToLong(reader -> reader.range().endOffset()).max().orElse(0);
  }

  List<RetainedRange> listRanges() {
    return readers.stream().map(Reader::range).toList();
  }

  /** Returns a queue for which the stored entry is unexpired, or null. */
  public @Nullable Reader findReader(EntryBatch entries, int index) {
    if (readers.size() > MAX_SEARCHED_READERS
        && entries.getSize(index) > 0
        && entries.hasRoutingHash(index)) {
      if (owners == null) {
        owners = new OwnerIndex<>(readers, Reader::findKeyRange);
      }
      return owners.findOwner(
          entries.getStoredKeyHash(index), reader -> reader.readsEntry(entries, index));
    }
    for (int i = 0; entries.getSize(index) > 0 && i < readers.size(); i++) {
      if (readers.get(i).readsEntry(entries, index)) {
        return readers.get(i);
      }
    }
    return null;
  }

  /** Returns true at least if {@link #findReader} would find one. */
  boolean mayBeLive(EntryBatch entries, int index) {
    return (readers.size() > MAX_SEARCHED_READERS
            && entries.getSize(index) > 0
            && entries.getAttribute(index) >= highestMinAttribute)
        || findReader(entries, index) != null;
  }
}
