package io.pomelo.broker.move;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.pomelo.broker.shard.MovingShard;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.metadata.QueueMapping;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.ShardMove;
import java.util.ArrayList;
import java.util.List;

/** A move of this group that is not decided, with what both sides derive from its metadata. */
record PendingMove(ShardMove move, MovingShard shard, long layoutHash) {
  static PendingMove ofMove(ShardMove move) {
    List<MovingShard.Queue> queues = new ArrayList<>();
    ByteBuf layout = Unpooled.buffer();
    for (QueueMapping mapping : move.mappings()) {
      QueueRange range = mapping.sourceRange();
      layout
          .writeInt(mapping.topicId())
          .writeInt(range.firstQueueId())
          .writeInt(range.queueCount())
          .writeInt(mapping.firstTargetQueueId());
      for (int index = 0; index < range.queueCount(); index++) {
        queues.add(
            new MovingShard.Queue(
                mapping.topicId(),
                range.firstQueueId() + index,
                mapping.firstTargetQueueId() + index));
      }
    }
    return new PendingMove(
        move,
        new MovingShard(
            move.moveId(), move.sourceGroupId(), move.targetGroupId(), List.copyOf(queues)),
        KeyHash.hashKey(ByteBufUtil.getBytes(layout)));
  }

  long getId() {
    return move.moveId();
  }

  boolean isCopying() {
    return move.state() == ShardMove.State.COPYING;
  }
}
