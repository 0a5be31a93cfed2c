package io.pomelo.storage;

import java.io.IOException;
import java.nio.file.Path;

/** Bytes that were once durable are missing or fail validation. */
public final class CorruptionException extends IOException {
  private static final long serialVersionUID = 1;

  public CorruptionException(Path file, long fileOffset, String reason) {
    super("file " + file + " is corrupt at offset " + fileOffset + ": " + reason);
  }
}
