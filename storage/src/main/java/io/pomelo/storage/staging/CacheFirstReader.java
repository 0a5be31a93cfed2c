package io.pomelo.storage.staging;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.pomelo.storage.log.CachedRange;
import io.pomelo.storage.log.PartialRead;
import io.pomelo.storage.log.ReadCallback;
import io.pomelo.storage.log.RecordReader;
import io.pomelo.storage.log.ReferenceChecksum;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads records from a {@link BodyCache} if possible, and otherwise from the log. */
final class CacheFirstReader implements RecordReader {
  private final BodyCache cache;
  private final FiredSeconds firedSeconds;
  private final RecordReader log;
  private final ByteBufAllocator allocator;

  /**
   * Reads that missed the cache while fired bodies were loading. Going to the log at once would
   * cost a disk read per body, and slow that load.
   */
  private final List<Runnable> deferredReads = new ArrayList<>();

  CacheFirstReader(
      BodyCache cache, FiredSeconds firedSeconds, RecordReader log, ByteBufAllocator allocator) {
    this.cache = cache;
    this.firedSeconds = firedSeconds;
    this.log = log;
    this.allocator = allocator;
  }

  /** Starts the deferred reads that no longer have to wait. */
  void resumeReads() {
    List<Runnable> reads = List.copyOf(deferredReads);
    deferredReads.clear();
    reads.forEach(Runnable::run);
  }

  @Override
  public boolean copyCached(long position, int size, ByteBuf target) {
    return log.copyCached(position, size, target) || cache.copyRecord(position, size, target);
  }

  @Override
  public long prefetchCached(long[] positions, int count) {
    return cache.prefetchRecords(positions, count);
  }

  @Override
  public @Nullable CachedRange findCachedRange(long position) {
    return log.findCachedRange(position);
  }

  @Override
  public void readRecords(
      long[] positions, int[] sizes, int[] checksums, int count, ReadCallback callback) {
    if (firedSeconds.isLoading()
        && !Arrays.stream(positions, 0, count).allMatch(cache::containsRecord)) {
      long[] retainedPositions = Arrays.copyOf(positions, count);
      int[] retainedSizes = Arrays.copyOf(sizes, count);
      int[] retainedChecksums = Arrays.copyOf(checksums, count);
      deferredReads.add(
          () -> readRecords(retainedPositions, retainedSizes, retainedChecksums, count, callback));
      return;
    }
    if (Arrays.stream(positions, 0, count).noneMatch(cache::containsRecord)) {
      log.readRecords(positions, sizes, checksums, count, callback);
      return;
    }
    ByteBuf content =
        allocator.directBuffer(Arrays.stream(sizes, 0, count).reduce(0, Math::addExact));
    PartialRead logRead = new PartialRead(count);
    for (int i = 0; i < count; i++) {
      if (!cache.copyRecord(positions[i], sizes[i], content)
          || !ReferenceChecksum.retainIfMatching(checksums[i], content, sizes[i])) {
        logRead.addRecord(positions[i], sizes[i], checksums[i], content.writerIndex());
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
  public void readVerifiedHeader(long position, ReadCallback callback) {
    log.readVerifiedHeader(position, callback);
  }

  @Override
  public void prefetchRecords(long[] positions, int[] sizes, int count, Runnable onComplete) {
    log.prefetchRecords(positions, sizes, count, onComplete);
  }
}
