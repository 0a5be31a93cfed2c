package io.pomelo.storage.queue;

/** The entries of a queue between two offsets whose attribute is at least {@code minAttribute}. */
public record RetainedRange(long startOffset, long endOffset, long minAttribute) {
  public boolean containsEntry(long offset, long attribute) {
    return offset >= startOffset && offset < endOffset && attribute >= minAttribute;
  }

  boolean mayIncludeEntryOf(QueueFile file) {
    return file.firstOffset() < endOffset
        && file.endOffset() > startOffset
        && file.lastAttribute() >= minAttribute;
  }
}
