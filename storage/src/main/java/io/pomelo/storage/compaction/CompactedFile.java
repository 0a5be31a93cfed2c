package io.pomelo.storage.compaction;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.storage.file.FileFormat;
import java.util.stream.LongStream;

/**
 * Describes an immutable file of records in position order. It consists of pages, each a position
 * map followed by its records, and ends with a directory of those pages.
 *
 * @param firstPosition the log position of the first record
 * @param recordBytes the total size of the records
 */
record CompactedFile(
    long fileId, long firstPosition, long recordBytes, long directoryOffset, long length)
    implements Encodable {
  static final String NAME_SUFFIX = ".records";

  /** A {@link PositionMap} of a page's records. */
  static final FileFormat PAGE_FORMAT = new FileFormat("PCPG", 1);

  /**
   * A {@link PositionMap} of the pages: the position of the first record, and the size with the
   * page's map.
   */
  static final FileFormat DIRECTORY_FORMAT = new FileFormat("PCDR", 1);

  static CompactedFile decode(ByteBuf source) {
    return new CompactedFile(
        Wire.readVarLong(source),
        Wire.readVarLong(source),
        Wire.readVarLong(source),
        Wire.readVarLong(source),
        Wire.readVarLong(source));
  }

  static String formatName(long fileId) {
    return fileId + NAME_SUFFIX;
  }

  String getName() {
    return formatName(fileId);
  }

  @Override
  public void encode(ByteBuf target) {
    LongStream.of(fileId, firstPosition, recordBytes, directoryOffset, length)
        .forEach(value -> Wire.writeVarLong(target, value));
  }
}
