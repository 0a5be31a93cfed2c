package io.pomelo.storage.compaction;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.storage.file.FileFormat;
import io.pomelo.storage.log.SegmentLayout;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Describes an immutable file of records in position order. It consists of pages, each a position
 * map followed by its records, and ends with a directory of those pages. A <i>linked</i> file is a
 * whole log segment instead.
 *
 * @param firstPosition the log position of the first record
 * @param recordBytes the total size of the records
 * @param segment present for a linked file
 */
record CompactedFile(
    long fileId,
    long firstPosition,
    long recordBytes,
    long directoryOffset,
    long length,
    @Nullable SegmentLayout segment)
    implements Encodable {
  static final String NAME_SUFFIX = ".records";

  /** The name of a linked file has its layout, so that a backup can verify the file by itself. */
  private static final Pattern LINK_NAME_PATTERN =
      Pattern.compile("\\d+-((?:\\d+-){5}\\d+)\\.segment");

  /** A {@link PositionMap} of a page's records. */
  static final FileFormat PAGE_FORMAT = new FileFormat("PCPG", 1);

  /**
   * A {@link PositionMap} of the pages: the position of the first record, and the size with the
   * page's map.
   */
  static final FileFormat DIRECTORY_FORMAT = new FileFormat("PCDR", 1);

  CompactedFile(
      long fileId, long firstPosition, long recordBytes, long directoryOffset, long length) {
    this(fileId, firstPosition, recordBytes, directoryOffset, length, null);
  }

  static CompactedFile describeLink(long fileId, SegmentLayout segment) {
    return new CompactedFile(
        fileId, segment.basePosition(), segment.size(), 0, segment.size(), segment);
  }

  /** Returns null unless {@code path} has the name of a linked file. */
  static @Nullable SegmentLayout parseLayout(Path path) {
    Matcher matcher = LINK_NAME_PATTERN.matcher(String.valueOf(path.getFileName()));
    return matcher.matches() ? SegmentLayout.parseFields(matcher.group(1)) : null;
  }

  static CompactedFile decode(ByteBuf source) {
    CompactedFile file =
        new CompactedFile(
            Wire.readVarLong(source),
            Wire.readVarLong(source),
            Wire.readVarLong(source),
            Wire.readVarLong(source),
            Wire.readVarLong(source));
    // Any other file has a page before its directory.
    return file.directoryOffset() == 0
        ? describeLink(file.fileId(), SegmentLayout.decode(source))
        : file;
  }

  static String formatName(long fileId) {
    return fileId + NAME_SUFFIX;
  }

  String getName() {
    return segment == null
        ? formatName(fileId)
        : fileId + "-" + segment.formatFields() + ".segment";
  }

  boolean isLinked() {
    return segment != null;
  }

  @Override
  public void encode(ByteBuf target) {
    LongStream.of(fileId, firstPosition, recordBytes, directoryOffset, length)
        .forEach(value -> Wire.writeVarLong(target, value));
    if (segment != null) {
      segment.encode(target);
    }
  }
}
