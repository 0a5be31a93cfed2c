package io.pomelo.storage.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Wire;
import io.pomelo.storage.file.FileFormat;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The content of a marker slot. A marker that embeds the last entries that it covers may be synced
 * before they are, because recovery completes their write from the embedded copy.
 *
 * @param entries a heap buffer of consecutive entries that end at the marker; empty if the marker
 *     was written after all of its entries were synced
 */
record MarkerPayload(SyncMarker marker, ByteBuf entries) {
  /** What remains of half a block after the envelope, the marker and the trailer. */
  static final int MAX_EMBEDDED_BYTES =
      SyncMarkerFile.COPY_OFFSET
          - FileFormat.HEADER_SIZE
          - SyncMarker.ENCODED_SIZE
          - MarkerTrailer.ENCODED_SIZE;

  MarkerPayload(SyncMarker marker) {
    this(marker, Unpooled.EMPTY_BUFFER);
  }

  /** Returns {@code marker} with a copy of {@code buffers}, or null if they do not fit. */
  static @Nullable MarkerPayload tryEmbedEntries(SyncMarker marker, List<ByteBuf> buffers) {
    long byteCount = buffers.stream().mapToLong(ByteBuf::writerIndex).sum();
    if (byteCount > MAX_EMBEDDED_BYTES) {
      return null;
    }
    ByteBuf entries = Unpooled.buffer((int) byteCount);
    buffers.forEach(buffer -> entries.writeBytes(buffer, 0, buffer.writerIndex()));
    return new MarkerPayload(marker, entries);
  }

  static MarkerPayload readFrom(ByteBuf source) {
    SyncMarker marker = SyncMarker.decode(source);
    ByteBuf entries = source.readSlice(source.readableBytes());
    LogPoint last = null;
    for (int offset = 0;
        offset < entries.writerIndex();
        offset += LogEntry.getSize(entries, offset)) {
      if (!LogEntry.isIntact(entries, offset)
          || LogEntry.getPosition(entries, offset) < 0
          || (last != null && !LogEntry.isSuccessor(entries, offset, last))) {
        throw Wire.newMalformedException("the embedded entry at offset " + offset + " is invalid");
      }
      last = LogEntry.getPoint(entries, offset);
    }
    if (last != null && !last.equals(marker.point())) {
      throw Wire.newMalformedException(
          "the embedded entries end at " + last + ", expected " + marker.point());
    }
    return new MarkerPayload(marker, entries);
  }

  void writeTo(ByteBuf target) {
    marker.encode(target);
    target.writeBytes(entries, 0, entries.writerIndex());
  }

  /**
   * Writes the embedded entries to their segments and syncs them, even if they are readable there:
   * after a kill or a failed sync, they may exist only in the page cache. Blocks.
   */
  void restoreEntries(SegmentFiles files) throws IOException {
    if (!entries.isReadable()) {
      return;
    }
    try (SegmentPool pool = new SegmentPool(files, files.segmentSize());
        SegmentWriter writer = new SegmentWriter(files, pool)) {
      writer.writeEntries(entries, marker.writeEpoch());
      writer.sync();
    }
  }
}
