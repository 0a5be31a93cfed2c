package io.pomelo.raft.export;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.storage.log.LogPoint;

/**
 * The response to DESCRIBE_LOG.
 *
 * @param recent a point before the last entry, and within about a segment of it
 * @param commitPosition the end of the entries that are both committed and on this replica's disk
 * @param isIntact false while the replica lacks a checkpoint or entries, or waits for a repair
 * @param missingCommit describes a witnessed commit that the log lacks; empty if there is none
 * @param isImported whether a restore has appended the last entry, which then follows {@code
 *     recent}
 * @param formatVersion as of the last applied command
 */
public record LogDescription(
    LogPoint start,
    LogPoint recent,
    LogPoint last,
    long commitPosition,
    boolean isIntact,
    String missingCommit,
    boolean isImported,
    int formatVersion)
    implements Encodable {
  public static LogDescription decode(ByteBuf source) {
    return new LogDescription(
        LogPoint.decode(source),
        LogPoint.decode(source),
        LogPoint.decode(source),
        source.readLong(),
        source.readBoolean(),
        Wire.readString(source),
        source.readBoolean(),
        source.readInt());
  }

  /** Returns the end of the entries that a leader has written. */
  public LogPoint getLastReplicatedPoint() {
    return isImported ? recent : last;
  }

  @Override
  public void encode(ByteBuf target) {
    start.encode(target);
    recent.encode(target);
    last.encode(target);
    Wire.writeString(target.writeLong(commitPosition).writeBoolean(isIntact), missingCommit);
    target.writeBoolean(isImported).writeInt(formatVersion);
  }
}
