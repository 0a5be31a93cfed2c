package io.pomelo.storage.file;

import java.nio.ByteBuffer;

/** The alignment unit of direct I/O, and the largest unit that an interrupted write may damage. */
public final class Blocks {
  public static final int SIZE = 4096;

  private Blocks() {}

  /** Rounds {@code value} up to a multiple of {@link #SIZE}. */
  public static long alignUp(long value) {
    return (value + SIZE - 1) & -SIZE;
  }

  /** Returns a zeroed, aligned off-heap buffer; {@code capacity} is a multiple of {@link #SIZE}. */
  public static ByteBuffer allocateAligned(int capacity) {
    if (CLibrary.IS_LINUX && capacity >= HugePages.SIZE / 2) {
      return HugePages.allocateBuffer(capacity);
    }
    return ByteBuffer.allocateDirect(capacity + SIZE).alignedSlice(SIZE).slice(0, capacity);
  }
}
