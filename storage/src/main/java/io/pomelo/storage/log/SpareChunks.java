package io.pomelo.storage.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.pomelo.storage.StorageExecutors;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Allocates the buffers of a growing {@link TailCache} in advance. The page faults of a new 4 MiB
 * buffer take several milliseconds on a virtual machine, for which no commit should wait.
 */
final class SpareChunks {
  private final ByteBufAllocator allocator;
  private final StorageExecutors executors;
  private final int chunkSize;
  private final Deque<ByteBuf> buffers = new ArrayDeque<>();

  /** The buffers that are ready or being allocated. */
  private int requestedCount;

  private boolean isClosed;

  SpareChunks(ByteBufAllocator allocator, StorageExecutors executors, int chunkSize) {
    this.allocator = allocator;
    this.executors = executors;
    this.chunkSize = chunkSize;
  }

  /** Returns an empty buffer, and has {@code spareCount} others allocated for later calls. */
  ByteBuf takeBuffer(int spareCount) {
    ByteBuf buffer = pollBuffer();
    if (buffer != null) {
      requestedCount--;
    }
    for (; requestedCount < spareCount; requestedCount++) {
      executors.executeIo(executors.preallocation(), () -> addBuffer(allocateBuffer()));
    }
    return buffer != null ? buffer : allocateBuffer();
  }

  synchronized void close() {
    isClosed = true;
    buffers.forEach(ByteBuf::release);
    buffers.clear();
  }

  private ByteBuf allocateBuffer() {
    return allocator.directBuffer(chunkSize, chunkSize);
  }

  private synchronized @Nullable ByteBuf pollBuffer() {
    return buffers.poll();
  }

  private synchronized void addBuffer(ByteBuf buffer) {
    if (isClosed) {
      buffer.release();
    } else {
      buffers.add(buffer);
    }
  }
}
