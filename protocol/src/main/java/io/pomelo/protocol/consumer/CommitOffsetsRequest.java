package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * COMMIT_OFFSETS: stores watermarks for consumers that divide queues among themselves instead of
 * joining, and creates missing subscriptions. The response is empty, METADATA_STALE or
 * LIMIT_EXCEEDED.
 *
 * <p>A commit is ignored if its queue does not exist or ends below it, if another holder has locked
 * the queue, or if the subscription has members.
 */
public record CommitOffsetsRequest(
    String consumerGroup, long requiredMetadataVersion, List<OffsetCommit> commits)
    implements Encodable {
  public static final int MAX_COMMITS = 2048;

  /**
   * The watermark of one queue.
   *
   * @param holderId as in {@link LockQueuesRequest}
   * @param allowsRewind whether {@code offset} also replaces a higher watermark
   */
  public record OffsetCommit(int queueId, long holderId, long offset, boolean allowsRewind)
      implements Encodable {
    static OffsetCommit decode(ByteBuf source) {
      return new OffsetCommit(
          Wire.readVarInt(source),
          source.readLong(),
          QueueProgress.readOffset(source),
          source.readBoolean());
    }

    @Override
    public void encode(ByteBuf target) {
      Wire.writeVarInt(target, queueId);
      Wire.writeVarLong(target.writeLong(holderId), offset);
      target.writeBoolean(allowsRewind);
    }
  }

  public CommitOffsetsRequest {
    Limits.checkName("consumer group", consumerGroup);
  }

  public static CommitOffsetsRequest decode(ByteBuf source) {
    return new CommitOffsetsRequest(
        Wire.readString(source),
        source.readLong(),
        Wire.readList(source, MAX_COMMITS, OffsetCommit::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeString(target, consumerGroup);
    Wire.writeList(target.writeLong(requiredMetadataVersion), commits);
  }
}
