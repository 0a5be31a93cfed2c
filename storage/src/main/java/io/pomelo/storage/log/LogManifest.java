package io.pomelo.storage.log;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.storage.file.Blocks;
import io.pomelo.storage.file.FileFormat;
import io.pomelo.storage.file.FileSystem;
import io.pomelo.storage.file.MirroredFile;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The log's durable metadata, rewritten about once per segment.
 *
 * <p>Within one <i>write epoch</i>, each log position is written at most once. Opening, truncating
 * or resetting the log starts a new epoch, whose manifest is durable before any of its entries is
 * written. That single atomic write invalidates the sync markers of earlier epochs, and all their
 * entries above {@code marker}, before they are erased.
 *
 * @param marker the current write epoch, and a point up to which the log is synced
 * @param points the {@link PointIndex} up to {@code marker}; the first is the start of the log
 * @param lostPoint see {@link CommitLog#getLostPoint}
 */
record LogManifest(
    long segmentSize, SyncMarker marker, List<LogPoint> points, @Nullable LogPoint lostPoint)
    implements Encodable {
  private static final FileFormat FORMAT = new FileFormat("PLOG", 1);

  static MirroredFile newFile(FileSystem fileSystem, Path directory) {
    return new MirroredFile(fileSystem, directory, "manifest", FORMAT);
  }

  static LogManifest decode(ByteBuf source) {
    return new LogManifest(
        source.readLong(),
        SyncMarker.decode(source),
        Wire.readList(source, LogPoint::decode),
        source.readBoolean() ? LogPoint.decode(source) : null);
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(segmentSize);
    marker.encode(target);
    Wire.writeList(target, points);
    target.writeBoolean(lostPoint != null);
    if (lostPoint != null) {
      lostPoint.encode(target);
    }
  }

  /** Returns whether the values can describe a log, which a valid checksum does not prove. */
  boolean isConsistent() {
    LogPoint previous = LogPoint.ORIGIN;
    for (LogPoint point : points) {
      if (!point.canFollow(previous)) {
        return false;
      }
      previous = point;
    }
    return segmentSize > 0
        && segmentSize % Blocks.SIZE == 0
        && !points.isEmpty()
        && marker.point().canFollow(previous);
  }

  long getStartPosition() {
    return points.getFirst().endPosition();
  }
}
