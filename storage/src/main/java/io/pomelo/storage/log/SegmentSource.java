package io.pomelo.storage.log;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Offers whole segments for hard links, which keep their content after the log has deleted them.
 * The log never changes a segment file that has another link, except to repair an entry. Called on
 * the replica thread.
 */
public interface SegmentSource {
  /**
   * A segment whose edges were intact.
   *
   * @param isRetained whether the log still has the same segment. Until a link exists, the log may
   *     reuse {@code file}, so a link is valid only if this holds after its creation
   */
  record Candidate(Path file, SegmentLayout layout, BooleanSupplier isRetained) {}

  /**
   * Returns whether the segment is durable, has many entries and only one term, and has no known
   * damage.
   */
  boolean isLinkable(long basePosition);

  /** Reads and verifies the entries at the edges of a segment, and runs one callback later. */
  void inspectSegment(
      long basePosition, Consumer<Candidate> onSuccess, Consumer<IOException> onFailure);
}
