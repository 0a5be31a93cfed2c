package io.pomelo.storage.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.StorageExecutors;
import io.pomelo.storage.file.Blocks;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves reads from the tail cache, or else from disk on the cold read executor. A disk read shares
 * no lock or descriptor with the writer, and pins its segments against recycling until it
 * completes. Belongs to the replica thread.
 */
final class LogReader implements RecordReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogReader.class);

  /** Fills a buffer on a cold read thread. */
  interface DiskRead {
    void readInto(ByteBuf target) throws IOException;
  }

  private final SegmentFiles files;
  private final TailCache cache;
  private final StorageExecutors executors;
  private final ByteBufAllocator allocator;
  private final PointIndex index;
  private final LongSupplier durablePosition;
  private final Consumer<CorruptionException> damageListener;

  /** Ordered by start position, so that the first one determines which segments are pinned. */
  private final NavigableSet<PendingRead> pendingReads =
      new TreeSet<>(
          Comparator.<PendingRead>comparingLong(read -> read.position)
              .thenComparingLong(read -> read.readId));

  /** A truncation replaces this, so that a running read cannot add a removed entry. */
  private VerifiedEntries verifiedEntries = new VerifiedEntries();

  private long nextReadId;

  LogReader(
      SegmentFiles files,
      TailCache cache,
      StorageExecutors executors,
      ByteBufAllocator allocator,
      PointIndex index,
      LongSupplier durablePosition,
      Consumer<CorruptionException> damageListener) {
    this.files = files;
    this.cache = cache;
    this.executors = executors;
    this.allocator = allocator;
    this.index = index;
    this.durablePosition = durablePosition;
    this.damageListener = damageListener;
  }

  /** Returns the lowest position that a pending read needs, or {@link Long#MAX_VALUE}. */
  long getPinnedPosition() {
    return pendingReads.isEmpty() ? Long.MAX_VALUE : pendingReads.first().position;
  }

  /**
   * Fails the pending reads that extend beyond {@code position}, whose bytes may be overwritten.
   */
  void invalidateReadsAfter(long position) {
    verifiedEntries = new VerifiedEntries();
    for (PendingRead read : pendingReads) {
      read.isInvalid |= read.endPosition > position;
    }
  }

  @Override
  public boolean copyCached(long position, int size, ByteBuf target) {
    return cache.copyBytes(position, size, target);
  }

  @Override
  public @Nullable CachedRange findCachedRange(long position) {
    return cache.findRange(position);
  }

  @Override
  public void readRecords(
      long[] positions, int[] sizes, int[] checksums, int count, ReadCallback callback) {
    ByteBuf content =
        allocator.directBuffer(Arrays.stream(sizes, 0, count).reduce(0, Math::addExact));
    RecordRead read = new RecordRead(files, count);
    List<DiskRead> entryChecks = new ArrayList<>();
    long minPosition = Long.MAX_VALUE;
    for (int i = 0; i < count; i++) {
      if (!cache.copyBytes(positions[i], sizes[i], content)
          || !ReferenceChecksum.retainIfMatching(checksums[i], content, sizes[i])) {
        read.addRecord(positions[i], sizes[i], checksums[i], content.writerIndex());
        content.writerIndex(content.writerIndex() + sizes[i]);
        if (checksums[i] == ReferenceChecksum.NONE) {
          entryChecks.add(createEntryCheck(positions[i]));
          minPosition = Math.min(minPosition, findMinEntryPosition(positions[i]));
        }
      }
    }
    if (read.isEmpty()) {
      executors.replica().execute(() -> callback.onRead(content));
    } else {
      new PendingRead(
              Math.min(minPosition, read.getStartPosition()),
              read.getEndPosition(),
              content,
              callback)
          .start(
              target -> {
                read.copyRecords(allocator, target);
                for (DiskRead check : entryChecks) {
                  check.readInto(target);
                }
              });
    }
  }

  /** The check reads from {@link #findMinEntryPosition} on. */
  private DiskRead createEntryCheck(long position) {
    long minPosition = findMinEntryPosition(position);
    long term = index.findNextPoint(position).term();
    VerifiedEntries verified = verifiedEntries;
    return _ ->
        verified.verifyPosition(new EntryVerifier(files, allocator), position, minPosition, term);
  }

  private long findMinEntryPosition(long position) {
    return Math.max(index.getStart().endPosition(), position - LogEntry.MAX_SIZE);
  }

  @Override
  public void readHeader(long position, ReadCallback callback) {
    readHeaderAfter(_ -> {}, position, position, callback);
  }

  @Override
  public void readVerifiedHeader(long position, ReadCallback callback) {
    long minPosition = findMinEntryPosition(position);
    long term = index.findNextPoint(position).term();
    readHeaderAfter(
        _ -> new EntryVerifier(files, allocator).verifyEnclosingEntry(position, minPosition, term),
        minPosition,
        position,
        callback);
  }

  /** Runs {@code check}, which may read from {@code minPosition} on, before a read from disk. */
  private void readHeaderAfter(
      DiskRead check, long minPosition, long position, ReadCallback callback) {
    int size = MessageRecord.HEADER_SIZE;
    ByteBuf header = allocator.directBuffer(size);
    if (cache.copyBytes(position, size, header)) {
      executors.replica().execute(() -> callback.onRead(header));
      return;
    }
    new PendingRead(Math.min(minPosition, position), position + size, header, callback)
        .start(
            target -> {
              check.readInto(target);
              try (SegmentCursor cursor = new SegmentCursor(files)) {
                cursor.readBytes(position, size, size, target);
              }
            });
  }

  @Override
  public void prefetchRecords(long[] positions, int[] sizes, int count, Runnable onComplete) {
    // Cached records are included: they may be evicted before they are needed.
    RecordRead read = new RecordRead(files, count);
    for (int i = 0; i < count; i++) {
      if (isOnDisk(positions[i], positions[i] + sizes[i])) {
        read.addRecord(positions[i], sizes[i], ReferenceChecksum.NONE, 0);
      }
    }
    // No segment is pinned, because the bytes are discarded.
    executors.executeIo(
        executors.coldRead(),
        () -> {
          try {
            read.prefetchRecords(allocator);
          } catch (IOException e) {
            LOGGER.debug("Prefetch from position {} failed", read.getStartPosition(), e);
          }
        },
        onComplete);
  }

  /** Runs {@code read} while the segments between the two positions are pinned. */
  void readFromDisk(long position, long endPosition, DiskRead read, ReadCallback callback) {
    new PendingRead(position, endPosition, Unpooled.buffer(), callback).start(read);
  }

  /** See {@link CommitLog#readEntries}. */
  void readEntries(long position, int maxBytes, ReadCallback callback) {
    ByteBuf cached = cache.getEntries(position, maxBytes);
    if (cached != null) {
      executors.replica().execute(() -> callback.onRead(cached));
      return;
    }
    // The first entry's size is unknown, so the read may extend up to the durable position.
    long endPosition = Math.max(position + 1, durablePosition.getAsLong());
    int readSize = (int) Math.min(maxBytes, endPosition - position);
    new PendingRead(
            position, endPosition, allocator.directBuffer(readSize), new TermCheck(callback))
        .start(
            target -> {
              try (EntryScanner scanner = new EntryScanner(files, allocator, position, readSize)) {
                do {
                  target.writeBytes(scanner.readEntry());
                } while (scanner.hasBufferedEntry());
              }
            });
  }

  /** Reads the durable entry of {@code point}, searching backward for its header. Blocks. */
  ByteBuf readEntryEndingAt(LogPoint point) throws IOException {
    long minPosition =
        Math.max(index.getStart().endPosition(), point.endPosition() - LogEntry.MAX_SIZE);
    ByteBuf header = Unpooled.buffer(LogEntry.HEADER_SIZE);
    try (SegmentCursor cursor = new SegmentCursor(files)) {
      for (long position = point.endPosition() - Blocks.SIZE;
          position >= minPosition;
          position -= Blocks.SIZE) {
        cursor.readBytes(position, LogEntry.HEADER_SIZE, LogEntry.HEADER_SIZE, header.clear());
        if (LogEntry.getPoint(header, 0).equals(point)) {
          try (EntryScanner scanner = new EntryScanner(files, allocator, position, Blocks.SIZE)) {
            return Unpooled.copiedBuffer(scanner.readEntry());
          }
        }
      }
    }
    throw files.newCorruptionException(
        point.endPosition() - Blocks.SIZE, "the header of entry " + point.index() + " is missing");
  }

  private boolean isOnDisk(long position, long endPosition) {
    return position >= index.getStart().endPosition() && endPosition <= durablePosition.getAsLong();
  }

  /** Rejects a truncated entry, which is intact on disk if the write that replaced it was lost. */
  private final class TermCheck implements ReadCallback {
    private final ReadCallback callback;

    TermCheck(ReadCallback callback) {
      this.callback = callback;
    }

    @Override
    public void onRead(ByteBuf entries) {
      for (int offset = 0;
          offset < entries.writerIndex();
          offset += LogEntry.getSize(entries, offset)) {
        long position = LogEntry.getPosition(entries, offset);
        long term = LogEntry.getTerm(entries, offset);
        long expectedTerm = index.findNextPoint(position).term();
        if (term != expectedTerm) {
          entries.release();
          reportMismatch(position, files.newWrongTermException(position, term, expectedTerm));
          return;
        }
      }
      callback.onRead(entries);
    }

    private void reportMismatch(long position, CorruptionException failure) {
      if (position < index.getStart().endPosition()) {
        callback.onFailure(
            new LogRangeException("position " + position + " was deleted during a read"));
      } else {
        damageListener.accept(failure);
        callback.onFailure(failure);
      }
    }

    @Override
    public void onFailure(IOException failure) {
      callback.onFailure(failure);
    }
  }

  /** One disk read. It owns {@code content} until it completes. */
  private final class PendingRead {
    final long readId = nextReadId++;
    final long position;
    final long endPosition;
    final ByteBuf content;
    final ReadCallback callback;
    boolean isInvalid;

    PendingRead(long position, long endPosition, ByteBuf content, ReadCallback callback) {
      this.position = position;
      this.endPosition = endPosition;
      this.content = content;
      this.callback = callback;
    }

    void start(DiskRead diskRead) {
      if (!isOnDisk(position, endPosition)) {
        IOException failure =
            newRangeException(
                "are outside the durable log, which spans "
                    + index.getStart().endPosition()
                    + " to "
                    + durablePosition.getAsLong());
        executors.replica().execute(() -> complete(failure));
        return;
      }
      pendingReads.add(this);
      executors.executeIo(
          executors.coldRead(),
          () -> {
            try {
              diskRead.readInto(content);
              executors.replica().execute(() -> complete(null));
            } catch (IOException e) {
              executors.replica().execute(() -> complete(e));
            }
          });
    }

    private void complete(@Nullable IOException readFailure) {
      pendingReads.remove(this);
      IOException failure =
          isInvalid ? newRangeException("were removed from the log during a read") : readFailure;
      if (failure == null) {
        callback.onRead(content);
      } else {
        content.release();
        if (failure instanceof CorruptionException corruption) {
          damageListener.accept(corruption);
        }
        callback.onFailure(failure);
      }
    }

    private LogRangeException newRangeException(String reason) {
      return new LogRangeException("positions " + position + " to " + endPosition + " " + reason);
    }
  }
}
