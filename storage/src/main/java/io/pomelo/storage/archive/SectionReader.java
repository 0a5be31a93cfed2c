package io.pomelo.storage.archive;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.storage.archive.ReadPlan.Range;
import io.pomelo.storage.object.ObjectStoreException;
import io.pomelo.storage.object.ObjectStoreException.Reason;
import io.pomelo.storage.object.StoreConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Reads verified sections of one group's files, and blocks. */
public final class SectionReader {
  /** Leaves threads of {@link StoreConnection#readers} for the reads that clients wait for. */
  private static final int MAX_PENDING_PREFETCHES = 20;

  private final StoreConnection connection;
  private final int groupId;
  private final LoadingCache<Range, byte[]> cache;
  private final ReadPlan plan;
  private final AtomicInteger pendingPrefetchCount = new AtomicInteger();

  public SectionReader(StoreConnection connection, int groupId, ArchiveLimits limits) {
    this.connection = connection;
    this.groupId = groupId;
    cache = new LoadingCache<>(limits.cacheBytes(), content -> content.length);
    plan = new ReadPlan(limits, cache);
  }

  /** Returns the content of the last section. */
  ByteBuf readHead(ArchiveFile file) throws ObjectStoreException {
    return readSection(file, file.headOffset(), file.length());
  }

  /** Returns the content of the section between two offsets, and bypasses the cache. */
  ByteBuf readSection(ArchiveFile file, long offset, long endOffset) throws ObjectStoreException {
    byte[] section = new byte[Math.toIntExact(endOffset - offset)];
    for (long next = offset; next < endOffset; ) {
      long objectEnd = ((next >> file.objectShift()) + 1) << file.objectShift();
      byte[] piece = readRange(file, next, Math.min(endOffset, objectEnd));
      System.arraycopy(piece, 0, section, (int) (next - offset), piece.length);
      next += piece.length;
    }
    return verifySection(file, offset, Unpooled.wrappedBuffer(section));
  }

  /** Like {@link #readSection}, through the cache and the {@link ReadPlan}. */
  ByteBuf readBlock(ArchiveFile file, long offset, long endOffset) throws ObjectStoreException {
    boolean isPlanned = plan.isPlanned(file, offset);
    List<Range> ranges = new ArrayList<>();
    for (long next = offset; next < endOffset; next = plan.getChunkEndOffset(file, next)) {
      long end = Math.min(endOffset, plan.getChunkEndOffset(file, next));
      ranges.add(plan.selectRange(file, next, end));
    }
    if (isPlanned) {
      int maxCount = MAX_PENDING_PREFETCHES - pendingPrefetchCount.get();
      plan.takePrefetchRanges(file, endOffset - 1, maxCount).forEach(this::prefetchRange);
    }
    ByteBuf[] pieces = new ByteBuf[ranges.size()];
    for (int index = 0; index < pieces.length; index++) {
      Range range = ranges.get(index);
      long start = Math.max(offset, range.offset());
      long end = Math.min(endOffset, range.endOffset());
      pieces[index] =
          Unpooled.wrappedBuffer(
              loadRange(range), (int) (start - range.offset()), (int) (end - start));
    }
    try {
      return verifySection(
          file, offset, pieces.length == 1 ? pieces[0] : Unpooled.copiedBuffer(pieces));
    } catch (ObjectStoreException e) {
      // An operator may replace the object.
      ranges.forEach(cache::removeKey);
      throw e;
    }
  }

  /** See {@link ReadPlan#announceRead}. */
  void announceBlocks(ArchiveFile file, long offset, long endOffset) {
    plan.announceRead(file, offset, endOffset);
  }

  private void prefetchRange(Range range) {
    pendingPrefetchCount.incrementAndGet();
    connection
        .readers()
        .execute(
            () -> {
              try {
                loadRange(range);
              } catch (ObjectStoreException _) {
                // The read that needs the range reports its own failure.
              } finally {
                pendingPrefetchCount.decrementAndGet();
              }
            });
  }

  private byte[] loadRange(Range range) throws ObjectStoreException {
    try {
      return cache.getValue(
          range, () -> readRange(range.file(), range.offset(), range.endOffset()));
    } catch (ObjectStoreException e) {
      // In a truncated object, a shorter range may be readable.
      cache.removeKey(range);
      throw e;
    }
  }

  /** The range is within one object. */
  private byte[] readRange(ArchiveFile file, long offset, long endOffset)
      throws ObjectStoreException {
    String key = file.formatKey(groupId, offset);
    int length = (int) (endOffset - offset);
    byte[] content = connection.store().readRange(key, offset % (1L << file.objectShift()), length);
    if (content.length != length) {
      throw new ObjectStoreException(
          Reason.DAMAGED, connection.store().formatUrl(key), "it is truncated");
    }
    return content;
  }

  private ByteBuf verifySection(ArchiveFile file, long offset, ByteBuf section)
      throws ObjectStoreException {
    ByteBuf content = section.slice(0, section.readableBytes() - Integer.BYTES);
    if (file.id().computeChecksum(offset, content) == section.getInt(content.readableBytes())) {
      return content;
    }
    String key = file.formatKey(groupId, offset);
    String lastKey = file.formatKey(groupId, offset + section.readableBytes() - 1);
    throw new ObjectStoreException(
        Reason.DAMAGED,
        connection.store().formatUrl(key),
        "the section at byte %d%s fails its checksum"
            .formatted(
                offset % (1L << file.objectShift()),
                key.equals(lastKey) ? "" : ", which ends in " + lastKey + ","));
  }
}
