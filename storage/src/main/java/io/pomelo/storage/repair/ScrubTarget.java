package io.pomelo.storage.repair;

import java.util.function.Consumer;

/** Files that are verified in steps. Methods and callbacks run on the replica thread. */
@FunctionalInterface
public interface ScrubTarget {
  /**
   * Verifies a bounded amount of data, and starts the repair of any damage in it.
   *
   * @param cursor 0 to start a pass, or the result of an earlier step, possibly of an earlier
   *     process
   */
  void scrubFrom(long cursor, Consumer<ScrubResult> callback);
}
