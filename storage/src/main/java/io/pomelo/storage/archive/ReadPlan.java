package io.pomelo.storage.archive;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides which ranges of segments are requested, for any thread. Each read of a block announces
 * its stream's next blocks. Announced blocks of one chunk share a request, which is sent ahead of a
 * reader that follows the order of the archive.
 */
final class ReadPlan {
  private static final int MAX_CHUNKS = 8192;
  private static final int MAX_CHUNK_RANGES = 8;
  private static final int MAX_PREFETCH_CHUNKS = 32;

  /** A chunk may still grow until this many announcements have not extended it. */
  private static final int SETTLING_ANNOUNCEMENTS = 16;

  /** An unannounced read that follows a range requests this multiple of that range's length. */
  private static final int GROWTH_FACTOR = 4;

  /** The bytes of one request, which are within one chunk. */
  record Range(ArchiveFile file, long offset, long endOffset) {
    long getLength() {
      return endOffset - offset;
    }
  }

  /** Ordered by {@code position}, the end of the segment's visible positions. */
  private record ChunkKey(long position, long offset) {}

  private static final class Chunk {
    final ArchiveFile file;
    final List<Range> ranges = new ArrayList<>();

    // The announced bytes that no range has yet.
    long announcedOffset = Long.MAX_VALUE;
    long announcedEndOffset;

    /** The number of the announcement that last extended them. */
    long announcementNumber;

    Chunk(ArchiveFile file) {
      this.file = file;
    }

    Range addRange(long offset, long endOffset) {
      if (ranges.size() == MAX_CHUNK_RANGES) {
        ranges.removeFirst();
      }
      ranges.add(new Range(file, offset, endOffset));
      return ranges.getLast();
    }

    /** The range also covers the bytes from {@code offset} to {@code endOffset}. */
    Range takeAnnouncedRange(long offset, long endOffset) {
      Range range =
          addRange(Math.min(offset, announcedOffset), Math.max(endOffset, announcedEndOffset));
      announcedOffset = Long.MAX_VALUE;
      announcedEndOffset = 0;
      return range;
    }
  }

  private final int maxChunkBytes;
  private final long windowBytes;
  private final LoadingCache<Range, ?> cache;
  private final NavigableMap<ChunkKey, Chunk> chunks =
      new TreeMap<>(
          Comparator.comparingLong(ChunkKey::position).thenComparingLong(ChunkKey::offset));
  private final LinkedHashMap<ChunkKey, Chunk> chunksByUse = new LinkedHashMap<>(16, 0.75f, true);
  private long announcementCount;

  /** Each selected range is marked in {@code cache}, and is forgotten once that evicts it. */
  ReadPlan(ArchiveLimits limits, LoadingCache<Range, ?> cache) {
    this.cache = cache;
    maxChunkBytes = limits.chunkBytes();
    windowBytes = limits.cacheBytes() / 4;
  }

  long getChunkEndOffset(ArchiveFile file, long offset) {
    return (offset | (getChunkBytes(file) - 1)) + 1;
  }

  /** Returns whether the byte at {@code offset} is announced or has been requested. */
  synchronized boolean isPlanned(ArchiveFile file, long offset) {
    Chunk chunk = getChunk(file, offset);
    return (offset >= chunk.announcedOffset && offset < chunk.announcedEndOffset)
        || findRange(chunk, offset, offset + 1) != null;
  }

  /** Returns the range from which to take bytes that are within one chunk. */
  synchronized Range selectRange(ArchiveFile file, long offset, long endOffset) {
    Chunk chunk = getChunk(file, offset);
    Range requested = findRange(chunk, offset, endOffset);
    if (requested != null) {
      return requested;
    }
    Range range =
        offset >= chunk.announcedOffset && offset < chunk.announcedEndOffset
            ? chunk.takeAnnouncedRange(offset, endOffset)
            : chunk.addRange(offset, Math.max(endOffset, extendUnannouncedRead(chunk, offset)));
    cache.markKey(range);
    return range;
  }

  /** Notes that the bytes from {@code offset} are likely to be read. */
  synchronized void announceRead(ArchiveFile file, long offset, long endOffset) {
    announcementCount++;
    long limit = Math.min(endOffset, offset + windowBytes);
    for (long next = offset; next < limit; next = getChunkEndOffset(file, next)) {
      Chunk chunk = getChunk(file, next);
      long end = Math.min(endOffset, getChunkEndOffset(file, next));
      if ((next < chunk.announcedOffset || end > chunk.announcedEndOffset)
          && findRange(chunk, next, end) == null) {
        chunk.announcementNumber = announcementCount;
        chunk.announcedOffset = Math.min(chunk.announcedOffset, next);
        chunk.announcedEndOffset = Math.max(chunk.announcedEndOffset, end);
      }
    }
  }

  /** Returns the settled ranges in the window after {@code offset}, which the caller must load. */
  synchronized List<Range> takePrefetchRanges(ArchiveFile file, long offset, int maxCount) {
    List<Range> ranges = new ArrayList<>();
    long byteCount = 0;
    int chunkCount = 0;
    for (Chunk chunk : chunks.tailMap(toKey(file, offset), false).values()) {
      if (ranges.size() >= maxCount
          || byteCount >= windowBytes
          || ++chunkCount > MAX_PREFETCH_CHUNKS) {
        break;
      }
      for (Range range : chunk.ranges) {
        byteCount += cache.containsKey(range) ? range.getLength() : 0;
      }
      long announcedBytes = chunk.announcedEndOffset - chunk.announcedOffset;
      if (announcedBytes == getChunkBytes(chunk.file)
          || (announcedBytes > 0
              && announcementCount - chunk.announcementNumber >= SETTLING_ANNOUNCEMENTS)) {
        ranges.add(chunk.takeAnnouncedRange(Long.MAX_VALUE, 0));
        cache.markKey(ranges.getLast());
        byteCount += announcedBytes;
      }
    }
    return ranges;
  }

  /** Returns the end of a request at {@code offset}, which grows while reads follow each other. */
  private long extendUnannouncedRead(Chunk chunk, long offset) {
    long length = 0;
    long limit = Math.min(getChunkEndOffset(chunk.file, offset), chunk.file.headOffset());
    for (Range range : chunk.ranges) {
      if (range.offset() > offset) {
        limit = Math.min(limit, range.offset());
      } else if (offset - range.endOffset() <= maxChunkBytes / 16) {
        length = Math.max(length, Math.max(maxChunkBytes / 16, GROWTH_FACTOR * range.getLength()));
      }
    }
    return Math.min(offset + length, limit);
  }

  private static @Nullable Range findRange(Chunk chunk, long offset, long endOffset) {
    for (Range range : chunk.ranges) {
      if (range.offset() <= offset && endOffset <= range.endOffset()) {
        return range;
      }
    }
    return null;
  }

  private Chunk getChunk(ArchiveFile file, long offset) {
    ChunkKey key = toKey(file, offset);
    Chunk chunk = chunksByUse.get(key);
    if (chunk == null || !chunk.file.equals(file)) {
      chunk = new Chunk(file);
      chunks.put(key, chunk);
      chunksByUse.put(key, chunk);
      if (chunks.size() > MAX_CHUNKS) {
        chunks.remove(chunksByUse.pollFirstEntry().getKey());
      }
    }
    chunk.ranges.removeIf(range -> !cache.containsKey(range));
    return chunk;
  }

  private ChunkKey toKey(ArchiveFile file, long offset) {
    return new ChunkKey(file.id().position(), offset & -getChunkBytes(file));
  }

  private long getChunkBytes(ArchiveFile file) {
    return Math.min(maxChunkBytes, 1L << file.objectShift());
  }
}
