package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.ArrayList;
import java.util.List;

/**
 * COMMIT_PROGRESS: adds to the acknowledged offsets of the queues that have changed. The broker
 * stores the union with what it has, so repeated and reordered commits are harmless. A commit needs
 * no lease and renews none. The response is a {@link CommitProgressResponse}, or UNKNOWN_MEMBER.
 *
 * @param commits at most one per queue, in any order; ascending queue ids encode shortest
 */
public record CommitProgressRequest(long membershipId, List<QueueCommit> commits)
    implements Encodable {
  /**
   * Receives the fields of each {@link QueueCommit}, so that decoding needs no object per queue.
   */
  @FunctionalInterface
  public interface CommitVisitor {
    void visitCommit(
        int queueId, int epoch, long watermark, List<OffsetRange> ranges, boolean release);
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(membershipId);
    Wire.writeVarInt(target, commits.size());
    int previousQueueId = 0;
    for (QueueCommit commit : commits) {
      Wire.writeVarInt(target, commit.queueId() ^ previousQueueId);
      Wire.writeVarInt(target, commit.epoch());
      commit.progress().encode(target);
      target.writeBoolean(commit.release());
      previousQueueId = commit.queueId();
    }
  }

  /** Returns the membership id of an encoded request, without moving the reader index. */
  public static long getMembershipId(ByteBuf source) {
    return source.getLong(source.readerIndex());
  }

  /** Reads a whole encoded request. */
  public static void readCommits(ByteBuf source, CommitVisitor visitor) {
    source.skipBytes(Long.BYTES);
    int queueId = 0;
    for (int remaining = Wire.readCount(source); remaining > 0; remaining--) {
      queueId ^= Wire.readVarInt(source);
      int epoch = Wire.readVarInt(source);
      long watermark = QueueProgress.readOffset(source);
      visitor.visitCommit(
          queueId,
          epoch,
          watermark,
          QueueProgress.readRanges(source, watermark),
          source.readBoolean());
    }
  }

  /** Checks an untrusted request, and returns {@code source} with its indexes unchanged. */
  public static ByteBuf validate(ByteBuf source) {
    ByteBuf unread = source.slice();
    readCommits(unread, (queueId, epoch, watermark, ranges, release) -> {});
    if (unread.isReadable()) {
      throw Wire.newMalformedException(unread.readableBytes() + " bytes follow the last commit");
    }
    return source;
  }

  public static CommitProgressRequest decode(ByteBuf source) {
    long membershipId = getMembershipId(source);
    List<QueueCommit> commits = new ArrayList<>();
    readCommits(
        source,
        (queueId, epoch, watermark, ranges, release) ->
            commits.add(
                new QueueCommit(queueId, epoch, new QueueProgress(watermark, ranges), release)));
    return new CommitProgressRequest(membershipId, commits);
  }
}
