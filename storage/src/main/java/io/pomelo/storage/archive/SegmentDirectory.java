package io.pomelo.storage.archive;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Wire;
import io.pomelo.storage.object.ObjectStoreException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * The last section of a segment: where its blocks and other sections are. It also has the end
 * offset of every stream so far, even of one without a block here, so a binary search over the
 * segments finds any offset.
 */
public final class SegmentDirectory {
  private final int[] streams;
  private final long[] endOffsets;

  /** By the index of a stream, and then the count of blocks. */
  private final int[] firstBlocks;

  // By block.
  private final long[] startOffsets;
  private final int[] entryCounts;
  private final long[] lastAttributes;

  /** Those of the blocks, of the pages of ids, and of the time marks. */
  private final long[] fileOffsets;

  private final long[] firstIds;
  private final Map<Integer, Long> totalBytesByTopicId;

  SegmentDirectory(ByteBuf source) {
    streams = new int[Wire.readVarInt(source)];
    endOffsets = new long[streams.length];
    firstBlocks = new int[streams.length + 1];
    int blockCount = Wire.readVarInt(source);
    firstIds = new long[Wire.readVarInt(source)];
    startOffsets = new long[blockCount];
    entryCounts = new int[blockCount];
    lastAttributes = new long[blockCount];
    fileOffsets = new long[blockCount + firstIds.length + 1];
    for (int index = 0; index < streams.length; index++) {
      streams[index] = Wire.readVarInt(source);
      endOffsets[index] = Wire.readVarLong(source);
      firstBlocks[index + 1] = firstBlocks[index] + Wire.readVarInt(source);
    }
    for (int block = 0; block < blockCount; block++) {
      startOffsets[block] = Wire.readVarLong(source);
      entryCounts[block] = Wire.readVarInt(source);
      lastAttributes[block] = Wire.readVarLong(source);
      fileOffsets[block + 1] = fileOffsets[block] + Wire.readVarInt(source);
    }
    for (int page = 0; page < firstIds.length; page++) {
      firstIds[page] = source.readLong();
      fileOffsets[blockCount + page + 1] = fileOffsets[blockCount + page] + Wire.readVarInt(source);
    }
    totalBytesByTopicId = decodeTopicBytes(source);
  }

  public static Map<Integer, Long> decodeTopicBytes(ByteBuf source) {
    Map<Integer, Long> bytesByTopicId = new TreeMap<>();
    for (int count = Wire.readCount(source); count > 0; count--) {
      bytesByTopicId.put(source.readInt(), source.readLong());
    }
    return bytesByTopicId;
  }

  public static void encodeTopicBytes(ByteBuf target, Map<Integer, Long> bytesByTopicId) {
    Wire.writeList(
        target,
        new TreeMap<>(bytesByTopicId).entrySet(),
        (buffer, entry) -> buffer.writeInt(entry.getKey()).writeLong(entry.getValue()));
  }

  public int getStreamCount() {
    return streams.length;
  }

  public int getStream(int index) {
    return streams[index];
  }

  /** Returns the stored offset below which this and earlier segments have the stream's entries. */
  public long getEndOffset(int stream) {
    int index = Arrays.binarySearch(streams, stream);
    return index < 0 ? 0 : endOffsets[index];
  }

  /** Returns the first block of {@code stream} that meets {@code condition}, or -1. */
  public int findBlock(int stream, IntPredicate condition) {
    int index = Arrays.binarySearch(streams, stream);
    for (int block = index < 0 ? 0 : firstBlocks[index];
        index >= 0 && block < firstBlocks[index + 1];
        block++) {
      if (condition.test(block)) {
        return block;
      }
    }
    return -1;
  }

  public long getBlockStartOffset(int block) {
    return startOffsets[block];
  }

  public long getBlockEndOffset(int block) {
    return startOffsets[block] + entryCounts[block];
  }

  /** Returns the highest attribute in a block. */
  public long getLastAttribute(int block) {
    return lastAttributes[block];
  }

  /** Returns the size of the topic's records in this segment and all earlier ones. */
  long getTotalBytes(int topicId) {
    return totalBytesByTopicId.getOrDefault(topicId, 0L);
  }

  long getFileOffset(int block) {
    return fileOffsets[block];
  }

  /** Returns the file offset after the last block of {@code stream}, which has one. */
  long getStreamEndFileOffset(int stream) {
    return fileOffsets[firstBlocks[Arrays.binarySearch(streams, stream) + 1]];
  }

  long estimateMemoryBytes() {
    return 16L * streams.length + 28L * fileOffsets.length + 80L * totalBytesByTopicId.size();
  }

  Block readBlock(SectionReader sections, ArchiveFile file, int block) throws ObjectStoreException {
    return new Block(
        startOffsets[block],
        entryCounts[block],
        sections.readBlock(file, fileOffsets[block], fileOffsets[block + 1]));
  }

  TimeMarks readTimeMarks(SectionReader sections, ArchiveFile file) throws ObjectStoreException {
    return TimeMarks.decode(
        sections.readSection(file, fileOffsets[fileOffsets.length - 1], file.headOffset()));
  }

  /** Returns the blocks that may have a record with the position or original id {@code key}. */
  List<Integer> listBlocksOfRecord(SectionReader sections, ArchiveFile file, long key)
      throws ObjectStoreException {
    long lowestId = SegmentEncoder.toId(key, 0);
    long highestId = SegmentEncoder.toId(key, SegmentEncoder.MAX_BLOCK);
    List<Integer> blocks = new ArrayList<>();
    for (int page = 0; page < firstIds.length && firstIds[page] <= highestId; page++) {
      if (page + 1 < firstIds.length && firstIds[page + 1] < lowestId) {
        continue;
      }
      int section = startOffsets.length + page;
      ByteBuf ids = sections.readSection(file, fileOffsets[section], fileOffsets[section + 1]);
      while (ids.isReadable()) {
        long id = ids.readLong();
        if (id >= lowestId && id <= highestId) {
          blocks.add((int) (id - lowestId));
        }
      }
    }
    return blocks;
  }
}
