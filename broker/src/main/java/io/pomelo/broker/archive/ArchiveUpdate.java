package io.pomelo.broker.archive;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.storage.archive.Manifest;
import io.pomelo.storage.archive.SegmentDirectory;
import io.pomelo.storage.index.ArchivedRows;
import java.util.List;
import java.util.Map;

/**
 * The result of an upload or a sweep. A leader has one in flight, so each replaces what it has
 * read.
 *
 * @param isRemoval whether {@code manifest} lacks a file of the previous one
 * @param endPosition see {@link ArchivedRows#getEndPosition}
 * @param ranges those that have changed
 * @param totalBytesByTopicId the size of all records that have ever been uploaded, except imported
 *     ones
 */
record ArchiveUpdate(
    Manifest manifest,
    boolean isRemoval,
    long endPosition,
    List<ArchivedRows.StreamRange> ranges,
    Map<Integer, Long> totalBytesByTopicId)
    implements Encodable {
  static ArchiveUpdate decode(ByteBuf source) {
    return new ArchiveUpdate(
        Manifest.decode(source),
        source.readBoolean(),
        source.readLong(),
        Wire.readList(source, ArchivedRows.StreamRange::decode),
        SegmentDirectory.decodeTopicBytes(source));
  }

  @Override
  public void encode(ByteBuf target) {
    manifest.encode(target);
    Wire.writeList(target.writeBoolean(isRemoval).writeLong(endPosition), ranges);
    SegmentDirectory.encodeTopicBytes(target, totalBytesByTopicId);
  }
}
