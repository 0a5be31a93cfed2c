package io.pomelo.storage.log;

import org.jspecify.annotations.Nullable;

/** The local log's extent and disk space. Called on the replica thread; does no I/O. */
public interface LogRetention {
  /**
   * Returns the position of the first retained entry. Prefix deletion moves it to the first entry
   * boundary of a segment, so it can trail the requested position by a segment and an entry.
   */
  long getStartPosition();

  /** Returns the position of the next entry. */
  long getEndPosition();

  long getSegmentSize();

  /** Returns the most disk space that the log needs besides its entries. */
  long getSpareBytes();

  /**
   * Returns the device's free space as of about a second ago; 0 while preallocation lacks space.
   */
  long getUsableDiskBytes();

  /**
   * As {@link #getUsableDiskBytes}, but includes free segments, and ignores a brief series of
   * failed writes.
   */
  default long getAvailableDiskBytes() {
    return getUsableDiskBytes();
  }

  /** Returns null if the log has no segment files. */
  default @Nullable SegmentSource getSegmentSource() {
    return null;
  }
}
