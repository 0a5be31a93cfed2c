package io.pomelo.storage.repair;

import io.netty.buffer.ByteBuf;
import io.pomelo.storage.CorruptionException;
import java.util.function.Consumer;

/**
 * Files whose content the other replicas also hold, though possibly in another layout. A request
 * therefore names log positions or queue offsets, and never a file.
 */
public interface RepairableStore extends ScrubTarget {
  /** The size of a copy, unless one log entry or one batch of records is larger. */
  int COPY_BYTES = 256 << 10;

  /** Returns a name that is unique in a replica, and the same on all replicas. */
  String getName();

  /** Returns the damage that waits for a copy. */
  DamageQueue getDamageQueue();

  /**
   * Reads the data that {@link Damage#encodeRequest} names. {@code request} is borrowed for the
   * call.
   *
   * @param appliedPosition a position below which the local log is committed
   */
  void readCopy(ByteBuf request, long appliedPosition, Consumer<DataCopy> callback);

  /**
   * Returns false if damage has kept the store from recovering. Only the methods of this interface
   * may then be used, and the store must be opened again once its damage queue is empty.
   */
  default boolean isRecovered() {
    return true;
  }

  /** Returns whether damage has been found that is not yet repaired. */
  default boolean hasDamage() {
    return !getDamageQueue().isEmpty();
  }

  /** Reports that another reader has met damage in a file, which need not belong to this store. */
  default void reportDamage(CorruptionException failure) {}

  /** Returns whether damage has been found whose repair is not yet durable. */
  default boolean hasPendingRepair() {
    return hasDamage() || needsCheckpoint();
  }

  /** Keeps all replaced files while {@code isPaused}, because a snapshot may still include them. */
  default void setDeletionPaused(boolean isPaused) {}

  /** Returns whether a further checkpoint is needed before a replaced file can be deleted. */
  default boolean needsCheckpoint() {
    return false;
  }
}
