package io.pomelo.raft.apply;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import io.pomelo.storage.log.LogPoint;

/**
 * The section that ties a checkpoint to the log.
 *
 * @param applied the last entry that the checkpoint includes
 * @param retainedPosition the lowest position that recovery from this checkpoint needs
 * @param previousRetainedPosition the same for the preceding checkpoint, which is the fallback
 */
public record CheckpointPositions(
    LogPoint applied, long retainedPosition, long previousRetainedPosition) {
  private static final String SECTION_NAME = "raft";

  public static CheckpointPositions readFrom(Checkpoint checkpoint) {
    ByteBuf section = checkpoint.getSection(SECTION_NAME);
    return section == null
        ? new CheckpointPositions(LogPoint.ORIGIN, 0, 0)
        : new CheckpointPositions(LogPoint.decode(section), section.readLong(), section.readLong());
  }

  void addTo(CheckpointBuilder builder) {
    ByteBuf section = Unpooled.buffer();
    applied.encode(section);
    builder.addSection(
        SECTION_NAME, section.writeLong(retainedPosition).writeLong(previousRetainedPosition));
  }
}
