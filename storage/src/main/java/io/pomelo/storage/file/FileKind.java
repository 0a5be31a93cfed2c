package io.pomelo.storage.file;

import java.nio.file.Path;
import java.util.Locale;

/** The kinds of a data directory's files, for the accounting of writes. */
public enum FileKind {
  LOG,
  ZEROS,
  MARKER,
  INDEX,
  SCHEDULE,
  TIMER_BODIES,
  COMPACTED,
  CHECKPOINT,
  OTHER;

  /** Classifies {@code file} by the names in docs/formats/storage.md and queue-files.md. */
  static FileKind classifyFile(Path file) {
    String name = String.valueOf(file.getFileName());
    if (name.endsWith(".queue") || name.endsWith(".journal")) {
      return file.resolveSibling("").endsWith("schedule") ? SCHEDULE : INDEX;
    }
    return switch (name) {
      case "spare", "reserve" -> ZEROS;
      case "marker" -> MARKER;
      case "timer-bodies", "timer-body-slots" -> TIMER_BODIES;
      case String other when other.endsWith(".log") -> LOG;
      case String other when other.endsWith(".keys") -> INDEX;
      case String other when other.endsWith(".records") || other.endsWith(".segment") -> COMPACTED;
      case String other when other.startsWith("checkpoint") -> CHECKPOINT;
      default -> OTHER;
    };
  }

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
