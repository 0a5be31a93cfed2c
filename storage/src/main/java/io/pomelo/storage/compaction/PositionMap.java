package io.pomelo.storage.compaction;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.storage.log.ReadCallback;
import io.pomelo.storage.log.RecordReader;
import java.util.Arrays;

/** Maps ascending log positions to byte ranges that follow each other from offset 0. */
final class PositionMap implements Encodable {
  private long[] positions = new long[16];

  /** Element {@code count} is the end of the last range. */
  private long[] offsets = new long[16];

  private int count;

  static PositionMap decode(ByteBuf source) {
    PositionMap map = new PositionMap();
    long position = 0;
    for (int remaining = Wire.readCount(source); remaining > 0; remaining--) {
      position += Wire.readVarLong(source);
      map.addRange(position, Wire.readVarInt(source));
    }
    return map;
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target, count);
    for (int i = 0; i < count; i++) {
      Wire.writeVarLong(target, positions[i] - (i == 0 ? 0 : positions[i - 1]));
      Wire.writeVarInt(target, getSize(i));
    }
  }

  void addRange(long position, int size) {
    if (count + 1 == offsets.length) {
      positions = Arrays.copyOf(positions, 2 * positions.length);
      offsets = Arrays.copyOf(offsets, 2 * offsets.length);
    }
    positions[count] = position;
    offsets[count + 1] = offsets[count] + size;
    count++;
  }

  /** Reads as many records from {@code firstIndex} as {@code checksums} has elements. */
  void readRecords(RecordReader reader, int firstIndex, int[] checksums, ReadCallback callback) {
    int recordCount = checksums.length;
    int[] sizes = new int[recordCount];
    Arrays.setAll(sizes, i -> getSize(firstIndex + i));
    reader.readRecords(
        Arrays.copyOfRange(positions, firstIndex, firstIndex + recordCount),
        sizes,
        checksums,
        recordCount,
        callback);
  }

  int getCount() {
    return count;
  }

  long getPosition(int index) {
    return positions[index];
  }

  long getOffset(int index) {
    return offsets[index];
  }

  int getSize(int index) {
    return (int) (offsets[index + 1] - offsets[index]);
  }

  long getTotalBytes() {
    return offsets[count];
  }

  /** Returns the index of the last range whose position is at most {@code position}, or -1. */
  int findFloorIndex(long position) {
    return findFloorIndex(positions, count, position);
  }

  /**
   * As {@link #findFloorIndex(long)}, for the first {@code count} of the ascending {@code
   * positions}.
   */
  static int findFloorIndex(long[] positions, int count, long position) {
    int match = Arrays.binarySearch(positions, 0, count, position);
    return match >= 0 ? match : -match - 2;
  }
}
