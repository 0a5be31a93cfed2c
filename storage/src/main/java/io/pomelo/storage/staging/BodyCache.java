package io.pomelo.storage.staging;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.pomelo.storage.ShardedLongMap;
import java.util.Objects;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Allocates pages within the memory budget, and finds the records of indexed ones by position. */
final class BodyCache {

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
    BodyPage page = Objects.requireNonNull(indexedPages.get((int) (address >>> Integer.SIZE)));
    target.writeBytes(page.getBuffer(), (int) address, size);
    return true;
  }

  private void indexRecord(BodyPage page, long position, int offset) {
    addresses.put(position, ((long) page.getPageId() << Integer.SIZE) | offset);
  }
}
