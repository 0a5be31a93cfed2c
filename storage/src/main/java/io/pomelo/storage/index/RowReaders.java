package io.pomelo.storage.index;

import io.pomelo.storage.queue.EntryBatch;
import io.pomelo.storage.queue.RetainedRange;
import java.util.List;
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
          layout.filter());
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

  static final RowReaders NONE = new RowReaders(List.of());

  private final List<Reader> readers;
  private final long highestMinAttribute;

  RowReaders(List<Reader> readers) {
    this.readers =
        readers.stream()
            .filter(reader -> reader.range().startOffset() < reader.range().endOffset())
            .toList();
    highestMinAttribute =
        readers.stream().mapToLong(reader -> reader.range().minAttribute()).max().orElse(0);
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
