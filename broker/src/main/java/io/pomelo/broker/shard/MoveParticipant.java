package io.pomelo.broker.shard;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A component whose in-memory state of a shard moves with it. The state is exported while the shard
 * is frozen, and imported at the activation, so a participant never has to undo an import.
 *
 * <p>A command that changes exported state must call {@link
 * io.pomelo.broker.core.ShardFreeze#recordChange}.
 */
public interface MoveParticipant {
  /** The limit for each element of an exported state. */
  int MAX_PART_BYTES = 1 << 20;

  /**
   * Returns, on the source, the lowest offset that the participant has yet to consume. Messages
   * below the minimum of all participants are history, which follows after the handover.
   */
  default long getLiveStartOffset(int sourceQueueId) {
    return Long.MAX_VALUE;
  }

  /**
   * Returns, on the source's leader, why the shard may not freeze now, or null. It is called
   * repeatedly once the copy has caught up, and may propose commands. The freeze may never follow.
   */
  default @Nullable String prepareFreeze(MovingShard shard) {
    return null;
  }

  /** Returns the state of a frozen shard, on the source's leader. It changes no state. */
  List<byte[]> exportState(MovingShard shard);

  /**
   * Runs during apply on the target, before the source may hand over. It changes no state.
   *
   * @throws io.pomelo.protocol.PomeloException if the state does not fit, which delays the move
   */
  default void checkImport(MovingShard shard, List<byte[]> parts) {}

  /**
   * Runs during apply on the target, once the queues are visible, and cannot fail. {@code shard}
   * may have lost or gained topics since the export. {@code parts} is empty if a restored group has
   * lost the import.
   */
  void importState(MovingShard shard, List<byte[]> parts);

  /**
   * Runs during apply on the source, before it gives up the queues. A restored group may call it
   * without an export, or lose queues without this call.
   */
  void discardState(MovingShard shard);
}
