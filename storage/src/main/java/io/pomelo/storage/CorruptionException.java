package io.pomelo.storage;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Bytes that were once durable are missing, unreadable or fail validation. */
public final class CorruptionException extends IOException {
  private static final long serialVersionUID = 1;

  private final transient Path file;
  private final long fileOffset;
  private final String reason;

  public CorruptionException(Path file, long fileOffset, String reason) {
    super("file " + file + " is corrupt at offset " + fileOffset + ": " + reason);
    this.file = file;
    this.fileOffset = fileOffset;
    this.reason = reason;
  }

  /**
   * Returns {@code failure} itself, or else a report that {@code file} is unreadable at {@code
   * fileOffset}.
   */
  public static CorruptionException fromReadFailure(
      Path file, long fileOffset, IOException failure) {
    return failure instanceof CorruptionException corruption
        ? corruption
        : new CorruptionException(file, fileOffset, describeReadFailure(failure));
  }

  /** Returns the reason to report for a failed read. */
  public static String describeReadFailure(IOException failure) {
    return switch (failure) {
      case NoSuchFileException _ -> "the file is missing";
      case EOFException _ -> "the file is too short";
      default -> "the read failed with " + failure;
    };
  }

  public Path getFile() {
    return file;
  }

  public long getFileOffset() {
    return fileOffset;
  }

  public String getReason() {
    return reason;
  }

  /** Returns the error with which a node stops if it cannot start with this damage. */
  public IOException toStartupFailure() {
    return new IOException(
        getMessage()
            + "; the node cannot repair this. While the other nodes of its group are healthy, move its data directory away and start it again, and they rebuild it",
        this);
  }
}
