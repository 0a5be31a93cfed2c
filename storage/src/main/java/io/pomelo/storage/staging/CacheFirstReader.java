package io.pomelo.storage.staging;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.pomelo.storage.log.PartialRead;
import io.pomelo.storage.log.ReadCallback;
import io.pomelo.storage.log.RecordReader;
import java.util.Arrays;

/** Reads records from a {@link BodyCache} if possible, and otherwise from the log. */
record CacheFirstReader(BodyCache cache, RecordReader log, ByteBufAllocator allocator)
    implements RecordReader {
  @Override
  public boolean copyCached(long position, int size, ByteBuf target) {
    return log.copyCached(position, size, target) || cache.copyRecord(position, size, target);
  }

  @Override
  public void readRecords(long[] positions, int[] sizes, int count, ReadCallback callback) {
    if (Arrays.stream(positions, 0, count).noneMatch(cache::containsRecord)) {
      log.readRecords(positions, sizes, count, callback);
      return;
    }
    ByteBuf content =
        allocator.directBuffer(Arrays.stream(sizes, 0, count).reduce(0, Math::addExact));
    PartialRead logRead = new PartialRead(count);
    for (int i = 0; i < count; i++) {
      if (!cache.copyRecord(positions[i], sizes[i], content)) {
        logRead.addRecord(positions[i], sizes[i], content.writerIndex());
        content.writerIndex(content.writerIndex() + sizes[i]);
      }
    }
    logRead.readInto(log, content, callback);
  }

  @Override
  public void readHeader(long position, ReadCallback callback) {
    log.readHeader(position, callback);
  }

  @Override
  public void prefetchRecords(long[] positions, int[] sizes, int count, Runnable onComplete) {
    log.prefetchRecords(positions, sizes, count, onComplete);
  }
}
