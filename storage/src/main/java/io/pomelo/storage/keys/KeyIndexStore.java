package io.pomelo.storage.keys;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.consumer.OffsetRange;
import io.pomelo.protocol.record.LookupKeys;
import io.pomelo.storage.StorageExecutors;
import io.pomelo.storage.file.FileSystem;
import io.pomelo.storage.queue.QueueStoreContext;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The hashes of messages' lookup keys, by queue and offset. It only excludes offsets from a scan,
 * so a file may be lost at any time: no checkpoint lists it, it is never synced, and it is removed
 * if a write or a search fails. Everything runs on the replica thread.
 */
public final class KeyIndexStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(KeyIndexStore.class);

  /** A message with more words matches every key, which bounds a file at 9 MiB. */
  private static final int MAX_MESSAGE_ENTRIES = 32;

  private static final int MIN_PAGE_ENTRIES = 16;
  private static final int MAX_PENDING_WRITES = 256;

  /** Above this count, the matches of a file become one range. */
  private static final int MAX_FILE_MATCHES = 256;

  private final FileSystem fileSystem;
  private final StorageExecutors executors;
  private final Path directory;
  private final long maxOpenEntries;
  private final NavigableMap<Integer, NavigableMap<Long, KeySpan>> spansByQueueId = new TreeMap<>();
  private final IntArrayList fingerprints = new IntArrayList();
  private long diskBytes;
  private int pendingWriteCount;
  private long failedWriteCount;
  private boolean isLoaded;
  private boolean isClosed;

  /** Lists the existing files in the background. {@code memoryBytes} is for the open pages. */
  public KeyIndexStore(QueueStoreContext context, long memoryBytes) {
    fileSystem = context.fileSystem();
    executors = context.executors();
    directory = context.stateDirectory().resolve("keys");
    maxOpenEntries = memoryBytes / Integer.BYTES;
    executors.supplyIo(
        executors.coldRead(),
        this::readExtents,
        extents -> {
          extents.forEach(this::putSpan);
          isLoaded = true;
        });
  }

  /** Returns whether spans may be added and extended now. */
  public boolean isWritable() {
    return isLoaded && !isClosed && pendingWriteCount < MAX_PENDING_WRITES;
  }

  public long getDiskBytes() {
    return diskBytes;
  }

  public long getFailedWriteCount() {
    return failedWriteCount;
  }

  /** Returns the lowest id above {@code queueId} of a queue with a span, or null. */
  public @Nullable Integer findNextQueueId(int queueId) {
    return spansByQueueId.higherKey(queueId);
  }

  /** Returns a queue's spans by start offset, which the caller must not change. */
  public NavigableMap<Long, KeySpan> getSpans(int queueId) {
    return spansByQueueId.getOrDefault(queueId, Collections.emptyNavigableMap());
  }

  /** Adds an empty span. The queue must have none at that offset. */
  public KeySpan addSpan(KeyFile file) {
    return putSpan(new KeyFile.Extent(file, 0, file.startOffset()));
  }

  /** Indexes the record at {@code index}. The offsets that the span skips hold no message. */
  public void addRecord(KeySpan span, long offset, ByteBuf records, int index) {
    advanceSpan(span, offset);
    fingerprints.clear();
    LookupKeys.visitWordHashes(records, index, this::addFingerprint);
    if (fingerprints.size() > MAX_MESSAGE_ENTRIES) {
      span.openEntries.addInt(KeyFile.toEntry(KeyFile.ANY_KEY, offset));
    } else {
      for (int i = 0; i < fingerprints.size(); i++) {
        span.openEntries.addInt(KeyFile.toEntry(fingerprints.getInt(i), offset));
      }
    }
    advanceSpan(span, offset + 1);
    if (span.openEntries.size()
        >= Math.max(MIN_PAGE_ENTRIES, maxOpenEntries / spansByQueueId.size())) {
      writeOpenPage(span);
    }
  }

  /** Notes that the offsets from the span's next one up to {@code offset} hold no message. */
  public void advanceSpan(KeySpan span, long offset) {
    long endOffset = Math.min(offset, span.getFile().getEndOffset());
    if (endOffset <= span.nextOffset) {
      return;
    }
    long windowEnd = (span.nextOffset | (KeyFile.WINDOW_OFFSETS - 1)) + 1;
    if (endOffset >= windowEnd && !span.openEntries.isEmpty()) {
      span.nextOffset = windowEnd;
      writeOpenPage(span);
    }
    span.nextOffset = endOffset;
    if (endOffset == span.getFile().getEndOffset() && span.openStartOffset < endOffset) {
      writeOpenPage(span);
    }
  }

  public void removeSpan(KeySpan span) {
    if (span.isRemoved || isClosed) {
      return;
    }
    span.isRemoved = true;
    diskBytes -= span.getDiskBytes();
    KeyFile file = span.getFile();
    spansByQueueId.computeIfPresent(
        file.queueId(),
        (_, spans) -> {
          spans.remove(file.startOffset());
          return spans.isEmpty() ? null : spans;
        });
    executors.background().execute(() -> deleteFile(file.resolvePath(directory)));
  }

  /** Removes the lowest span of the queue that has the most. */
  public void evictSpan() {
    spansByQueueId.values().stream()
        .max(Comparator.comparingInt(NavigableMap::size))
        .ifPresent(spans -> removeSpan(spans.firstEntry().getValue()));
  }

  /**
   * Finds the offsets of {@code spans} that are known to lack a word with {@code wordHash}, as
   * ascending ranges. It calls {@code onFound} after it has returned.
   */
  public void findExcludedRanges(
      List<KeySpan> spans, long wordHash, Consumer<List<OffsetRange>> onFound) {
    int fingerprint = KeyFile.toFingerprint(wordHash);
    List<OffsetRange> excluded = new ArrayList<>();
    for (KeySpan span : spans) {
      LongArrayList matches = new LongArrayList();
      span.openEntries.forEachInt(
          entry -> KeyFile.matchEntry(entry, span.nextOffset, fingerprint, matches::addLong));
      excludeOthers(span.openStartOffset, span.nextOffset, matches, excluded);
    }
    List<KeyFile.Extent> extents = spans.stream().map(span -> span.written).toList();
    executors.supplyIo(
        executors.coldRead(),
        () -> searchFiles(extents, fingerprint, excluded),
        failedIndexes -> {
          failedIndexes.forEach(index -> removeSpan(spans.get(index)));
          excluded.sort(Comparator.comparingLong(OffsetRange::startOffset));
          if (!isClosed) {
            onFound.accept(excluded);
          }
        });
  }

  public void close() {
    isClosed = true;
  }

  /** Blocks. Returns the indexes of the unreadable files. */
  private List<Integer> searchFiles(
      List<KeyFile.Extent> extents, int fingerprint, List<OffsetRange> excluded) {
    List<Integer> failedIndexes = new ArrayList<>();
    for (int index = 0; index < extents.size(); index++) {
      KeyFile.Extent extent = extents.get(index);
      LongArrayList matches = new LongArrayList();
      try {
        if (extent.byteCount() > 0) {
          KeyFile.searchPages(fileSystem, directory, extent, fingerprint, matches::addLong);
          excludeOthers(extent.file().startOffset(), extent.endOffset(), matches, excluded);
        }
      } catch (IOException e) {
        LOGGER.info("Discarding a file of the key index: {}", e.toString());
        failedIndexes.add(index);
      }
    }
    return failedIndexes;
  }

  private static void excludeOthers(
      long startOffset, long endOffset, LongArrayList matches, List<OffsetRange> excluded) {
    long[] offsets = matches.longStream().sorted().toArray();
    long nextOffset = startOffset;
    for (int index = 0; index < offsets.length; index++) {
      if (nextOffset < offsets[index] && (index == 0 || offsets.length <= MAX_FILE_MATCHES)) {
        excluded.add(new OffsetRange(nextOffset, offsets[index]));
      }
      nextOffset = offsets[index] + 1;
    }
    if (nextOffset < endOffset) {
      excluded.add(new OffsetRange(nextOffset, endOffset));
    }
  }

  private void addFingerprint(long wordHash) {
    int fingerprint = KeyFile.toFingerprint(wordHash);
    if (fingerprints.size() <= MAX_MESSAGE_ENTRIES && !fingerprints.containsInt(fingerprint)) {
      fingerprints.addInt(fingerprint);
    }
  }

  private void writeOpenPage(KeySpan span) {
    int[] entries = span.openEntries.toIntArray();
    long fileOffset = span.byteCount;
    long startOffset = span.openStartOffset;
    diskBytes -= span.getDiskBytes();
    span.byteCount += (long) entries.length * Integer.BYTES + KeyFile.TRAILER_BYTES;
    diskBytes += span.getDiskBytes();
    span.openEntries = new IntArrayList();
    span.openStartOffset = span.nextOffset;
    KeyFile.Extent extent = new KeyFile.Extent(span.getFile(), span.byteCount, span.nextOffset);
    pendingWriteCount++;
    executors.supplyIo(
        executors.background(),
        () -> {
          try {
            if (fileOffset == 0 && !fileSystem.exists(directory)) {
              fileSystem.createDirectories(directory);
            }
            extent
                .file()
                .writePage(
                    fileSystem, directory, fileOffset, entries, startOffset, extent.endOffset());
            return true;
          } catch (IOException e) {
            LOGGER.debug("Cannot write to the key index: {}", e.toString());
            return false;
          }
        },
        isWritten -> {
          pendingWriteCount--;
          if (isWritten) {
            span.written = extent;
          } else {
            failedWriteCount++;
            removeSpan(span);
          }
        });
  }

  private KeySpan putSpan(KeyFile.Extent extent) {
    KeySpan span = new KeySpan(extent);
    KeyFile file = extent.file();
    KeySpan replaced = getSpans(file.queueId()).get(file.startOffset());
    if (replaced != null) {
      removeSpan(replaced);
    }
    spansByQueueId
        .computeIfAbsent(file.queueId(), _ -> new TreeMap<>())
        .put(file.startOffset(), span);
    diskBytes += span.getDiskBytes();
    return span;
  }

  /** Blocks. */
  private List<KeyFile.Extent> readExtents() {
    List<KeyFile.Extent> extents = new ArrayList<>();
    for (String name : listNames()) {
      KeyFile file = KeyFile.parseName(name);
      try {
        if (file != null) {
          extents.add(file.readExtent(fileSystem, directory));
        }
      } catch (IOException _) {
        deleteFile(directory.resolve(name));
      }
    }
    return extents;
  }

  private List<String> listNames() {
    try {
      return fileSystem.exists(directory) ? fileSystem.listNames(directory) : List.of();
    } catch (IOException e) {
      LOGGER.warn("Cannot list the key index in {}: {}", directory, e.toString());
      return List.of();
    }
  }

  private void deleteFile(Path path) {
    try {
      fileSystem.delete(path);
    } catch (IOException e) {
      LOGGER.warn("Cannot delete {}: {}", path, e.toString());
    }
  }
}
