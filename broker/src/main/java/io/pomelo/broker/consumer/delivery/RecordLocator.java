package io.pomelo.broker.consumer.delivery;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.pomelo.storage.log.CachedRange;
import io.pomelo.storage.log.RecordReader;
import org.jspecify.annotations.Nullable;

/**
 * Finds records in memory. Consecutive records mostly share a log entry, so the last one is kept.
 */
final class RecordLocator {
  private static final CachedRange NO_RANGE = new CachedRange(Unpooled.EMPTY_BUFFER, 0, 0, 0);
  private static final int COPY_BUFFER_BYTES = 32 << 10;

  private final RecordReader recordReader;
  private final ByteBufAllocator allocator;

  /** Its buffer is retained, or the log could reuse it. */
  private CachedRange lastEntry = NO_RANGE;

  /** Holds the bodies of fired timers, whose own memory cannot be retained. */
  private ByteBuf copyBuffer = Unpooled.EMPTY_BUFFER;

  private CachedRange lastCopy = NO_RANGE;

  RecordLocator(RecordReader recordReader, ByteBufAllocator allocator) {
    this.recordReader = recordReader;
    this.allocator = allocator;
  }

  /** Returns a range that contains the record and is valid until the next call, or null. */
  @Nullable CachedRange findRecord(long position, int size) {
    if (lastEntry.containsBytes(position, size)) {
      return lastEntry;
    }
    if (lastCopy.containsBytes(position, size)) {
      return lastCopy;
    }
    CachedRange entry = recordReader.findCachedRange(position);
    if (entry == null || !entry.containsBytes(position, size)) {
      return copyRecord(position, size);
    }
    entry.buffer().retain();
    lastEntry.buffer().release();
    lastEntry = entry;
    return entry;
  }

  void releaseBuffers() {
    lastEntry.buffer().release();
    lastEntry = NO_RANGE;
    replaceCopyBuffer(Unpooled.EMPTY_BUFFER);
  }

  private @Nullable CachedRange copyRecord(long position, int size) {
    if (copyBuffer.writableBytes() < size) {
      // A larger record grows the buffer, which no other thread can be reading yet.
      replaceCopyBuffer(allocator.buffer(COPY_BUFFER_BYTES));
    }
    int index = copyBuffer.writerIndex();
    if (!recordReader.copyCached(position, size, copyBuffer)) {
      return null;
    }
    lastCopy = new CachedRange(copyBuffer, index, position, size);
    return lastCopy;
  }

  private void replaceCopyBuffer(ByteBuf buffer) {
    copyBuffer.release();
    copyBuffer = buffer;
    lastCopy = NO_RANGE;
  }
}
