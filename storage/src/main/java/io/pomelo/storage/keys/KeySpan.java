package io.pomelo.storage.keys;

import io.pomelo.storage.file.Blocks;
import org.agrona.collections.IntArrayList;

/**
 * The state of one {@link KeyFile}. From the file's start, its offsets are written, being written,
 * in the open page, and not indexed, in that order.
 */
public final class KeySpan {
  /** The completed writes. */
  KeyFile.Extent written;

  /** The length of the file after all submitted writes. */
  long byteCount;

  long openStartOffset;
  long nextOffset;
  IntArrayList openEntries = new IntArrayList();
  boolean isRemoved;

  KeySpan(KeyFile.Extent written) {
    this.written = written;
    byteCount = written.byteCount();
    openStartOffset = written.endOffset();
    nextOffset = written.endOffset();
  }

  public KeyFile getFile() {
    return written.file();
  }

  /** Returns the first offset that is not indexed. */
  public long getNextOffset() {
    return nextOffset;
  }

  public boolean isRemoved() {
    return isRemoved;
  }

  long getDiskBytes() {
    return Math.ceilDiv(byteCount, Blocks.SIZE) * Blocks.SIZE;
  }
}
