package io.pomelo.storage.staging;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.pomelo.storage.ShardedLongMap;
import io.pomelo.storage.log.RecordReader;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Allocates pages within the memory budget, and finds the records of indexed ones by position. */
final class BodyCache {
  private static final int CACHE_LINE_BYTES = 64;

  /** The processor's own prefetcher loads the rest of a longer record. */
  private static final int PREFETCHED_BYTES = 4 * CACHE_LINE_BYTES;

  private final StagingLimits limits;
  private final ByteBufAllocator allocator;
  private final Int2ObjectHashMap<BodyPage> indexedPages = new Int2ObjectHashMap<>();

  /** Maps a log position to an address, which is a page id followed by an offset. */
  private final ShardedLongMap addresses = new ShardedLongMap();

  private int allocatedPageCount;
  private int nextPageId;

  BodyCache(StagingLimits limits, ByteBufAllocator allocator) {
    this.limits = limits;
    this.allocator = allocator;
  }

  long getMemoryBytes() {
    return (long) allocatedPageCount * limits.getPageSize();
  }

  int getUnindexedPageCount() {
    return allocatedPageCount - indexedPages.size();
  }

  /** Returns whether the pages or the index use at least {@code share} of their limit. */
  boolean hasReachedShare(double share) {
    return allocatedPageCount >= limits.getMaxPageCount() * share
        || addresses.getSize() >= limits.getMaxIndexedRecords() * share;
  }

  /** Returns an empty page, or null if the budget is exhausted. */
  @Nullable BodyPage allocatePage() {
    if (hasReachedShare(1)) {
      return null;
    }
    allocatedPageCount++;
    int pageSize = limits.getPageSize();
    return new BodyPage(nextPageId++, allocator.directBuffer(pageSize, pageSize));
  }

  /** Appends a record, which the index includes if it includes {@code page}. */
  boolean appendRecord(BodyPage page, long position, int size, RecordSource source) {
    int offset = page.appendRecord(position, size, source);
    if (offset >= 0 && page.isIndexed) {
      indexRecord(page, position, offset);
    }
    return offset >= 0;
  }

  void indexPage(BodyPage page) {
    page.isIndexed = true;
    indexedPages.put(page.getPageId(), page);
    page.visitRecords((position, offset) -> indexRecord(page, position, offset));
  }

  void releasePage(BodyPage page) {
    if (page.isIndexed) {
      indexedPages.remove(page.getPageId());
      page.visitRecords((position, _) -> addresses.remove(position));
    }
    releaseBuffer(page);
  }

  /** Releases one reference to the page's buffer, which a write may retain beyond the page. */
  void releaseBuffer(BodyPage page) {
    if (page.getBuffer().release()) {
      allocatedPageCount--;
    }
  }

  boolean containsRecord(long position) {
    return addresses.containsKey(position);
  }

  boolean copyRecord(long position, int size, ByteBuf target) {
    long address = addresses.get(position);
    if (address == ShardedLongMap.MISSING_VALUE) {
      return false;
    }
    target.writeBytes(getPage(address).getBuffer(), (int) address, size);
    return true;
  }

  /**
   * See {@link RecordReader#prefetchCached}. Finding a record is a chain of cache misses. Each loop
   * here follows one link for all records, so that their misses overlap.
   */
  long prefetchRecords(long[] positions, int count) {
    long[] foundAddresses = positions;
    int foundCount = 0;
    for (int i = 0; i < count; i++) {
      long address = addresses.get(positions[i]);
      if (address != ShardedLongMap.MISSING_VALUE) {
        foundAddresses[foundCount++] = address;
      }
    }
    ByteBuffer[] views = new ByteBuffer[foundCount];
    for (int i = 0; i < foundCount; i++) {
      views[i] = getPage(foundAddresses[i]).getView();
    }
    long sum = 0;
    for (int offset = 0; offset < PREFETCHED_BYTES; offset += CACHE_LINE_BYTES) {
      for (int i = 0; i < foundCount; i++) {
        sum += views[i].get(Math.min((int) foundAddresses[i] + offset, views[i].limit() - 1));
      }
    }
    for (int i = 0; i < foundCount; i++) {
      sum += getPage(foundAddresses[i]).getBuffer().refCnt();
    }
    return sum;
  }

  private BodyPage getPage(long address) {
    return Objects.requireNonNull(indexedPages.get((int) (address >>> Integer.SIZE)));
  }

  private void indexRecord(BodyPage page, long position, int offset) {
    addresses.put(position, ((long) page.getPageId() << Integer.SIZE) | offset);
  }
}
