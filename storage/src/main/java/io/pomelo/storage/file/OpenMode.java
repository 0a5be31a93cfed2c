package io.pomelo.storage.file;

/** How {@link FileSystem#open} opens a file. */
public enum OpenMode {
  /** For reading. The file must exist. */
  READ,

  /** As {@link #READ}, but without read-ahead and in small requests, so that syncs do not wait. */
  BACKGROUND_READ,

  /** For reading and writing. A missing file is created; an existing one keeps its content. */
  WRITE,

  /**
   * As {@link #WRITE}, but bypasses the page cache if the file system supports that. Offsets,
   * lengths and buffer addresses must be multiples of {@link Blocks#SIZE}.
   */
  DIRECT_WRITE;

  public boolean isReadOnly() {
    return this == READ || this == BACKGROUND_READ;
  }
}
