package io.pomelo.storage.compaction;

import java.util.function.LongUnaryOperator;

/** Lets the owner of a pass postpone its copying. Called on the replica thread. */
public interface CompactionPolicy {
  /** Copies whatever the goal selects, without a pause. */
  CompactionPolicy IMMEDIATE = new CompactionPolicy() {};

  /**
   * Returns whether the log below {@code boundary} should be copied in this pass.
   *
   * @param liveBytesBelow maps a position to the bytes of the log's live records below it
   */
  default boolean shouldCopyPrefix(long boundary, LongUnaryOperator liveBytesBelow) {
    return true;
  }

  /**
   * Follows an agreement to copy a prefix. {@code byteCount} is in the unit of {@link
   * CompactedStore#getProgressBytes}.
   */
  default void onCopyPlanned(long byteCount) {}

  /** Returns whether the next batch may start. It is asked again at each poll until it agrees. */
  default boolean tryStartBatch() {
    return true;
  }
}
