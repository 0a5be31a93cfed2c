package io.pomelo.broker.move;

import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.metadata.ShardMove;
import io.pomelo.protocol.metadata.ShardTable;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** The pending moves from and to this group, as of its current metadata. */
final class PendingMoves {
  private final int groupId;
  private final QueueTable queues;
  private ShardTable table = ShardTable.EMPTY;
  private List<PendingMove> outgoingMoves = List.of();
  private List<PendingMove> incomingMoves = List.of();

  PendingMoves(int groupId, QueueTable queues) {
    this.groupId = groupId;
    this.queues = queues;
  }

  List<PendingMove> listOutgoingMoves() {
    refreshMoves();
    return outgoingMoves;
  }

  List<PendingMove> listIncomingMoves() {
    refreshMoves();
    return incomingMoves;
  }

  @Nullable PendingMove findOutgoingMove(long moveId) {
    return findMove(listOutgoingMoves(), moveId);
  }

  @Nullable PendingMove findIncomingMove(long moveId) {
    return findMove(listIncomingMoves(), moveId);
  }

  private static @Nullable PendingMove findMove(List<PendingMove> moves, long moveId) {
    return moves.stream().filter(move -> move.getId() == moveId).findFirst().orElse(null);
  }

  @SuppressWarnings("ReferenceEquality") // Each poll calls this, and a table is immutable.
  private void refreshMoves() {
    if (table != queues.getMetadata().getShards()) {
      table = queues.getMetadata().getShards();
      outgoingMoves = selectMoves(ShardMove::sourceGroupId);
      incomingMoves = selectMoves(ShardMove::targetGroupId);
    }
  }

  private List<PendingMove> selectMoves(ToIntFunction<ShardMove> side) {
    return table.moves().stream()
        .filter(move -> move.isPending() && side.applyAsInt(move) == groupId)
        .map(PendingMove::ofMove)
        .toList();
  }
}
