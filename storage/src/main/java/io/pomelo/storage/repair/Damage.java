package io.pomelo.storage.repair;

import io.netty.buffer.ByteBuf;
import io.pomelo.storage.CorruptionException;
import java.util.function.Consumer;

/**
 * One damaged range of a {@link RepairableStore}. Methods and callbacks run on the replica thread.
 */
public interface Damage {
  CorruptionException getCause();

  /** Returns false once the range is repaired or deleted. */
  boolean isPending();

  /** Returns whether commands after {@code appliedPosition} may need the range. */
  default boolean canBlockApply(long appliedPosition) {
    return false;
  }

  /**
   * Returns the retained position at which the log would delete the range, or 0 if it is not in the
   * log.
   */
  default long getReleasePosition() {
    return 0;
  }

  /** Begins an attempt, by writing a request for {@link RepairableStore#readCopy}. */
  void encodeRequest(ByteBuf target);

  /**
   * Validates one response to the latest request, and durably writes what is usable. {@code
   * callback} receives true if the range has shrunk, which ends the attempt.
   */
  void acceptCopy(DataCopy copy, Consumer<Boolean> callback);

  /** Ends an attempt in which no copy has shrunk the range. */
  default void onAttemptFailed() {}
}
