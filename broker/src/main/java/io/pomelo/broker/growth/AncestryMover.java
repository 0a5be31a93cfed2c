package io.pomelo.broker.growth;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.shard.MoveParticipant;
import io.pomelo.broker.shard.MovingShard;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.consumer.OffsetEpoch;
import io.pomelo.protocol.consumer.QueueAncestry;
import java.util.List;
import java.util.stream.Gatherers;

/** Moves each queue's offset bases and ancestry, so that Remoting clients' offsets stay valid. */
public final class AncestryMover implements MoveParticipant {
  /** A queue takes less than 256 bytes. */
  private static final int QUEUES_PER_PART = MAX_PART_BYTES / 256;

  private final QueueTable queues;

  public AncestryMover(QueueTable queues) {
    this.queues = queues;
  }

  @Override
  public List<byte[]> exportState(MovingShard shard) {
    return shard.queues().stream()
        .filter(queue -> queues.findTopic(queue.sourceQueueId()) != null)
        .gather(Gatherers.windowFixed(QUEUES_PER_PART))
        .map(this::encodePart)
        .toList();
  }

  private byte[] encodePart(List<MovingShard.Queue> movingQueues) {
    ByteBuf part = Unpooled.buffer();
    for (MovingShard.Queue queue : movingQueues) {
      queues
          .getEpochs()
          .getAncestry(queue.sourceQueueId())
          .encode(part.writeInt(queue.targetQueueId()));
      Wire.writeList(part, queues.getEpochs().listOffsetEpochs(queue.sourceQueueId()));
    }
    return ByteBufUtil.getBytes(part);
  }

  @Override
  public void importState(MovingShard shard, List<byte[]> parts) {
    ByteBuf source = Unpooled.wrappedBuffer(parts.toArray(byte[][]::new));
    while (source.isReadable()) {
      queues
          .getEpochs()
          .importAncestry(
              source.readInt(),
              QueueAncestry.decode(source),
              Wire.readList(source, OffsetEpoch::decode));
    }
  }

  /** The removal of each queue discards its entry. */
  @Override
  public void discardState(MovingShard shard) {}
}
