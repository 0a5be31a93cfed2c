package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * COMMIT_OFFSETS: stores watermarks for consumers that divide queues among themselves instead of
 * joining, and creates missing subscriptions. The response is a {@link CommitOffsetsResponse},
 * METADATA_STALE or LIMIT_EXCEEDED.
 *
 * <p>A commit is ignored if its queue does not exist or ends below it, if another holder has locked
 * the queue, or if the subscription has members. After CHANGE_PROGRESS, holders' commits are also
 * ignored until one confirms the new watermark. From format version 3, each client has to.
 *
 * @param sources the source of the commit with the same index; empty from release 0.2.0 and earlier
 * @param unverifiedIndexes the commits that a client has sent by itself, so that their offsets may
 *     predate a reset; ignored below format version 3
 * @param inheritedCommits applied before {@code commits}; ignored below format version 4
 */
public record CommitOffsetsRequest(
    String consumerGroup,
    long requiredMetadataVersion,
    List<OffsetCommit> commits,
    List<CommitSource> sources,
    List<Integer> unverifiedIndexes,
    List<InheritedCommit> inheritedCommits)
    implements Encodable {
  public static final int MAX_COMMITS = 2048;

  /** The holder id of a client that has not identified itself, such as an operator's tool. */
  public static final long NO_HOLDER = 0;

  /**
   * The watermark of one queue.
   *
   * @param holderId as in {@link LockQueuesRequest}
   * @param allowsRewind whether {@code offset} also replaces a higher watermark
   * @param confirmsReset whether the consumer starts at {@code offset} because it has learned of a
   *     reset, unless the commit {@linkplain #isResumption is a resumption}
   */
  public record OffsetCommit(
      int queueId, long holderId, long offset, boolean allowsRewind, boolean confirmsReset)
      implements Encodable {
    /**
     * Returns whether a push consumer has regained a lock, and continues at its own offset. That
     * replaces a higher watermark, but is otherwise an ordinary commit.
     */
    public boolean isResumption() {
      return allowsRewind && confirmsReset;
    }

    public boolean isStart() {
      return confirmsReset && !allowsRewind;
    }

    public boolean isFromTool() {
      return allowsRewind && holderId == NO_HOLDER;
    }

    /** Returns whether this may be the first commit after a reset to {@code watermark}. */
    public boolean followsReset(long watermark) {
      return confirmsReset ? offset == watermark : isFromTool();
    }

    static OffsetCommit decode(ByteBuf source) {
      return new OffsetCommit(
          Wire.readVarInt(source),
          source.readLong(),
          QueueProgress.readOffset(source),
          source.readBoolean(),
          source.readBoolean());
    }

    @Override
    public void encode(ByteBuf target) {
      Wire.writeVarInt(target, queueId);
      Wire.writeVarLong(target.writeLong(holderId), offset);
      target.writeBoolean(allowsRewind).writeBoolean(confirmsReset);
    }
  }

  /**
   * States that a client has handled a queue's messages from {@code startOffset} to {@code
   * endOffset}, which it read from an ancestor before a split. It counts only if the watermark has
   * reached {@code startOffset}.
   *
   * @param isFinal whether the client has no further message of the queue, so that it may be locked
   */
  public record InheritedCommit(
      int queueId, long startOffset, long endOffset, boolean isFinal, CommitSource source)
      implements Encodable {
    static InheritedCommit decode(ByteBuf buffer) {
      return new InheritedCommit(
          Wire.readVarInt(buffer),
          QueueProgress.readOffset(buffer),
          QueueProgress.readOffset(buffer),
          buffer.readBoolean(),
          CommitSource.decode(buffer));
    }

    @Override
    public void encode(ByteBuf target) {
      Wire.writeVarInt(target, queueId);
      Wire.writeVarLong(target, startOffset);
      Wire.writeVarLong(target, endOffset);
      source.encode(target.writeBoolean(isFinal));
    }
  }

  public CommitOffsetsRequest {
    Limits.checkName("consumer group", consumerGroup);
  }

  public CommitOffsetsRequest(
      String consumerGroup, long requiredMetadataVersion, List<OffsetCommit> commits) {
    this(consumerGroup, requiredMetadataVersion, commits, List.of(), List.of(), List.of());
  }

  public static CommitOffsetsRequest decode(ByteBuf source) {
    return new CommitOffsetsRequest(
        Wire.readString(source),
        source.readLong(),
        Wire.readList(source, MAX_COMMITS, OffsetCommit::decode),
        source.isReadable() ? Wire.readList(source, MAX_COMMITS, CommitSource::decode) : List.of(),
        source.isReadable() ? Wire.readList(source, MAX_COMMITS, Wire::readVarInt) : List.of(),
        source.isReadable()
            ? Wire.readList(source, MAX_COMMITS, InheritedCommit::decode)
            : List.of());
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeString(target, consumerGroup);
    Wire.writeList(target.writeLong(requiredMetadataVersion), commits);
    Wire.writeList(target, sources);
    Wire.writeList(target, unverifiedIndexes, Wire::writeVarInt);
    if (!inheritedCommits.isEmpty()) {
      Wire.writeList(target, inheritedCommits);
    }
  }
}
