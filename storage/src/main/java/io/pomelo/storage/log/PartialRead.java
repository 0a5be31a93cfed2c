package io.pomelo.storage.log;

import io.netty.buffer.ByteBuf;
import java.io.IOException;

/** Those records of a larger request that one {@link RecordReader} has to supply. */
public final class PartialRead {
  private final long[] positions;
  private final int[] sizes;
  private final int[] checksums;
  private final int[] targetOffsets;
  private int count;

  public PartialRead(int capacity) {
    positions = new long[capacity];
    sizes = new int[capacity];
    checksums = new int[capacity];
    targetOffsets = new int[capacity];
  }

  public void addRecord(long position, int size, int checksum, int targetOffset) {
    positions[count] = position;
    sizes[count] = size;
    checksums[count] = checksum;
    targetOffsets[count++] = targetOffset;
  }

  public boolean isEmpty() {
    return count == 0;
  }

  /**
   * Copies each record to its offset in {@code content}, and passes that buffer to {@code
   * callback}. A failure releases it.
   */
  public void readInto(RecordReader reader, ByteBuf content, ReadCallback callback) {
    reader.readRecords(
        positions,
        sizes,
        checksums,
        count,
        new ReadCallback() {
          @Override
          public void onRead(ByteBuf records) {
            for (int i = 0; i < count; i++) {
              content.setBytes(targetOffsets[i], records, sizes[i]);
            }
            records.release();
            callback.onRead(content);
          }

          @Override
          public void onFailure(IOException failure) {
            content.release();
            callback.onFailure(failure);
          }
        });
  }

  /** See {@link RecordReader#prefetchRecords}. */
  public void prefetchRecords(RecordReader reader, Runnable onComplete) {
    reader.prefetchRecords(positions, sizes, count, onComplete);
  }
}
