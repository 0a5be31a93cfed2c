package io.pomelo.storage.compaction;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.storage.checkpoint.Checkpoint;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/**
 * The checkpoint section of a {@link CompactedStore}. It is local state: replicas differ in it.
 *
 * @param checkpointPosition a position below which this checkpoint has applied every command
 * @param olderCheckpointPosition the same for the preceding checkpoint
 * @param retiredFiles absent from {@code files}, but possibly referenced by the preceding
 *     checkpoint
 */
record CompactionSection(
    long boundary,
    long checkpointPosition,
    long olderCheckpointPosition,
    long nextFileId,
    List<CompactedFile> files,
    List<CompactedFile> retiredFiles)
    implements Encodable {
  static final String NAME = "compaction";
  private static final int FORMAT_VERSION = 1;

  /** Replaces that version if a file is linked, which needs format version 5. */
  private static final int LINKED_FORMAT_VERSION = 2;

  static CompactionSection readFrom(Checkpoint checkpoint) throws IOException {
    ByteBuf source = checkpoint.getSection(NAME);
    if (source == null) {
      return new CompactionSection(0, 0, 0, 0, List.of(), List.of());
    }
    int version = source.readUnsignedByte();
    if (version != FORMAT_VERSION && version != LINKED_FORMAT_VERSION) {
      throw new IOException(
          "compaction section version is "
              + version
              + ", expected "
              + FORMAT_VERSION
              + " or "
              + LINKED_FORMAT_VERSION);
    }
    return new CompactionSection(
        source.readLong(),
        source.readLong(),
        source.readLong(),
        source.readLong(),
        Wire.readList(source, CompactedFile::decode),
        Wire.readList(source, CompactedFile::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    boolean hasLinks =
        Stream.concat(files.stream(), retiredFiles.stream()).anyMatch(CompactedFile::isLinked);
    target
        .writeByte(hasLinks ? LINKED_FORMAT_VERSION : FORMAT_VERSION)
        .writeLong(boundary)
        .writeLong(checkpointPosition)
        .writeLong(olderCheckpointPosition)
        .writeLong(nextFileId);
    Wire.writeList(target, files);
    Wire.writeList(target, retiredFiles);
  }
}
