package io.pomelo.broker.producer;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.ShardFreeze;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.metadata.ShardMove;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.producer.ProduceBatch;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.record.RecordHeader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the sends that a move of a shard affects. It costs nothing while there is no move. */
final class MoveGuard {
  private final int groupId;
  private final QueueTable queues;
  private final ShardFreeze freeze;

  MoveGuard(int groupId, QueueTable queues, ShardFreeze freeze) {
    this.freeze = freeze;
    this.groupId = groupId;
    this.queues = queues;
  }

  /**
   * Throws the retryable METADATA_STALE if a PRODUCE body names a hidden queue. Its producer has
   * learned of the handover from the source, a moment before this group.
   */
  void checkNoHiddenQueue(ByteBuf body) {
    if (listMoves().isEmpty()) {
      return;
    }
    for (int index = body.readerIndex() + ProduceBatch.HEADER_SIZE,
            count = ProduceBatch.getRecordCount(body);
        count > 0;
        count--, index += MessageRecord.getSize(body, index)) {
      if (queues
          .getMoves()
          .isHidden(MessageRecord.getQueueId(body, index) & ~MessageRecord.DENIED_QUEUE_BIT)) {
        throw new PomeloException(
            ErrorCode.METADATA_STALE,
            "broker group " + groupId + " has not yet learned that it owns the shard");
      }
    }
  }

  /**
   * Returns the move that has taken a key of {@code queueId} away, if the metadata still has it.
   */
  @Nullable ShardMove findHandover(int queueId, long keyHash) {
    TopicMetadata topic = queues.findTopic(queueId);
    for (ShardMove move : listMoves()) {
      if (!move.isPending()
          && move.sourceGroupId() == groupId
          && (topic == null
              ? move.findTargetQueueId(queueId) != ShardMove.NO_QUEUE
              : move.shardId() == topic.routeKey(keyHash).shardId())) {
        return move;
      }
    }
    return null;
  }

  /**
   * Returns whether a pending move takes only some records of the transaction between {@code start}
   * and {@code end}, which is being applied at {@code position}.
   */
  boolean spansMove(ByteBuf records, int start, int end, long position) {
    if (!MessageRecord.hasFlag(records, start, MessageRecord.FLAG_TRANSACTION_CONTINUES)
        || listMoves().isEmpty()) {
      return false;
    }
    long firstMoveId = findMoveId(records, start, position);
    for (int index = start; index < end; index += MessageRecord.getSize(records, index)) {
      if (findMoveId(records, index, position) != firstMoveId) {
        return true;
      }
    }
    return false;
  }

  boolean hasFrozenShard() {
    return freeze.isFrozen();
  }

  /** Returns whether a record that is being applied at {@code position} is of the frozen shard. */
  boolean isFrozen(RecordHeader header, long position) {
    return freeze.isFrozen(
        queues.getResolver().resolveQueue(header.getQueueId(), position, header.getKeyHash()));
  }

  /** Returns 0 for a record that stays. */
  private long findMoveId(ByteBuf records, int index, long position) {
    int queueId =
        queues
            .getResolver()
            .resolveQueue(
                MessageRecord.getQueueId(records, index),
                position,
                MessageRecord.getKeyHash(records, index));
    List<ShardMove> moves = listMoves();
    for (int i = 0; i < moves.size(); i++) {
      ShardMove move = moves.get(i);
      if (move.state() == ShardMove.State.COPYING
          && move.sourceGroupId() == groupId
          && move.findTargetQueueId(queueId) != ShardMove.NO_QUEUE) {
        return move.moveId();
      }
    }
    return 0;
  }

  private List<ShardMove> listMoves() {
    return queues.getMetadata().getShards().moves();
  }
}
