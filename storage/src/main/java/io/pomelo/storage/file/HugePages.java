package io.pomelo.storage.file;

import static io.pomelo.storage.file.CLibrary.callFunction;
import static io.pomelo.storage.file.CLibrary.linkFunction;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;

/**
 * Buffers in Linux's transparent huge pages. Direct I/O passes the device one segment for each
 * physically contiguous range, and 4 KiB segments halve a virtual disk's bandwidth; see
 * journal/hot-path.md. The JDK cannot allocate these, because it touches new memory at once.
 */
@SuppressWarnings("restricted")
final class HugePages {
  static final int SIZE = 2 << 20;

  private static final int PROT_READ_WRITE = 0x3;
  private static final int MAP_PRIVATE_ANONYMOUS = 0x22;
  private static final long MAP_FAILED = -1;
  private static final int MADV_HUGEPAGE = 14;

  private static final MethodHandle MMAP =
      linkFunction("mmap", ADDRESS, ADDRESS, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
  private static final MethodHandle MADVISE =
      linkFunction("madvise", JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT);
  private static final MethodHandle MUNMAP = linkFunction("munmap", JAVA_INT, ADDRESS, JAVA_LONG);

  private HugePages() {}

  /** Returns a zeroed buffer that the garbage collector frees. */
  static ByteBuffer allocateBuffer(int capacity) {
    long pageBytes = (long) Math.ceilDiv(capacity, SIZE) * SIZE;
    long mappedBytes = pageBytes + SIZE;
    MemorySegment address =
        (MemorySegment)
            callFunction(
                MMAP,
                MemorySegment.NULL,
                mappedBytes,
                PROT_READ_WRITE,
                MAP_PRIVATE_ANONYMOUS,
                -1,
                0L);
    if (address.address() == MAP_FAILED) {
      throw new OutOfMemoryError("cannot map " + mappedBytes + " bytes");
    }
    MemorySegment pages =
        address
            .reinterpret(
                mappedBytes, Arena.ofAuto(), mapping -> callFunction(MUNMAP, mapping, mappedBytes))
            .asSlice(Math.floorMod(-address.address(), SIZE), pageBytes);
    // A kernel that refuses the advice provides ordinary pages.
    callFunction(MADVISE, pages, pageBytes, MADV_HUGEPAGE);
    return pages.asSlice(0, capacity).asByteBuffer();
  }
}
