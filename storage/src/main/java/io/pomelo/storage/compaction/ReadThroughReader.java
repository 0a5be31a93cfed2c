package io.pomelo.storage.compaction;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.StorageExecutors;
import io.pomelo.storage.file.FileSystem;
import io.pomelo.storage.log.CachedRange;
import io.pomelo.storage.log.LinkedSegment;
import io.pomelo.storage.log.LinkedSegment.RecordRequest;
import io.pomelo.storage.log.PartialRead;
import io.pomelo.storage.log.ReadCallback;
import io.pomelo.storage.log.RecordReader;
import io.pomelo.storage.log.ReferenceChecksum;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads records below the compaction boundary from compacted files, and all others from the log.
 */
final class ReadThroughReader implements RecordReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReadThroughReader.class);

  private final CompactedStore store;
  private final RecordReader log;
  private final FileSystem fileSystem;
  private final StorageExecutors executors;
  private final ByteBufAllocator allocator;

  ReadThroughReader(
      CompactedStore store,
      RecordReader log,
      FileSystem fileSystem,
      StorageExecutors executors,
      ByteBufAllocator allocator) {
    this.store = store;
    this.log = log;
    this.fileSystem = fileSystem;
    this.executors = executors;
    this.allocator = allocator;
  }

  @Override
  public boolean copyCached(long position, int size, ByteBuf target) {
    return log.copyCached(position, size, target);
  }

  @Override
  public @Nullable CachedRange findCachedRange(long position) {
    return log.findCachedRange(position);
  }

  @Override
  public void readRecords(
      long[] positions, int[] sizes, int[] checksums, int count, ReadCallback callback) {
    if (!hasCompactedRecord(positions, count)) {
      log.readRecords(positions, sizes, checksums, count, callback);
      return;
    }
    SplitRead read = new SplitRead(count);
    int totalBytes = 0;
    for (int i = 0; i < count; i++) {
      if (!read.tryAddRecord(positions[i], sizes[i], checksums[i], totalBytes)) {
        IOException failure = CompactedFileReader.newMissingRecordException(positions[i]);
        executors.replica().execute(() -> callback.onFailure(failure));
        return;
      }
      totalBytes = Math.addExact(totalBytes, sizes[i]);
    }
    read.readInto(allocator.directBuffer(totalBytes).writerIndex(totalBytes), callback);
  }

  @Override
  public void readVerifiedHeader(long position, ReadCallback callback) {
    CompactedFile file = findFile(position);
    if (file == null) {
      log.readVerifiedHeader(position, callback);
    } else {
      readFileHeader(file, position, /* isVerified= */ true, callback);
    }
  }

  private @Nullable CompactedFile findFile(long position) {
    return position < store.getBoundary() ? store.findFile(position) : null;
  }

  @Override
  public void readHeader(long position, ReadCallback callback) {
    CompactedFile file = findFile(position);
    if (file == null) {
      log.readHeader(position, callback);
    } else {
      readFileHeader(file, position, /* isVerified= */ false, callback);
    }
  }

  /** Blocks. */
  private ByteBuf findHeader(CompactedFile file, long position, boolean isVerified)
      throws IOException {
    LinkedSegment segment = store.openSegment(file);
    ByteBuf record =
        segment == null
            ? CompactedFileReader.readRecord(fileSystem, store.resolveFile(file), file, position)
            : segment.findHeader(position, isVerified);
    if (record == null) {
      throw CompactedFileReader.newMissingRecordException(position);
    }
    return record;
  }

  private void readFileHeader(
      CompactedFile file, long position, boolean isVerified, ReadCallback callback) {
    Runnable unpinFile = store.pinFiles(Set.of(file));
    executors.executeIo(
        executors.coldRead(),
        () -> {
          try {
            ByteBuf record = findHeader(file, position, isVerified);
            executors.replica().execute(() -> callback.onRead(record));
          } catch (IOException e) {
            executors
                .replica()
                .execute(
                    () -> {
                      reportIfDamage(e);
                      callback.onFailure(e);
                    });
          }
        },
        unpinFile);
  }

  @Override
  public void prefetchRecords(long[] positions, int[] sizes, int count, Runnable onComplete) {
    if (!hasCompactedRecord(positions, count)) {
      log.prefetchRecords(positions, sizes, count, onComplete);
      return;
    }
    SplitRead read = new SplitRead(count);
    int maxSize = 0;
    for (int i = 0; i < count; i++) {
      if (read.tryAddRecord(positions[i], sizes[i], ReferenceChecksum.ANY, 0)) {
        maxSize = Math.max(maxSize, sizes[i]);
      }
    }
    read.prefetchInto(Unpooled.buffer(maxSize), onComplete);
  }

  private void reportIfDamage(IOException failure) {
    if (failure instanceof CorruptionException corruption) {
      store.reportDamage(corruption);
    }
  }

  private boolean hasCompactedRecord(long[] positions, int count) {
    for (int i = 0; i < count; i++) {
      if (positions[i] < store.getBoundary()) {
        return true;
      }
    }
    return false;
  }

  /** One request, divided between the log and the compacted files. The log is read first. */
  private final class SplitRead {
    private final Map<CompactedFile, List<RecordRequest>> requestsByFile = new LinkedHashMap<>();
    private final PartialRead logRead;

    SplitRead(int capacity) {
      logRead = new PartialRead(capacity);
    }

    /** Returns false if neither the log nor a file can hold the record. */
    boolean tryAddRecord(long position, int size, int checksum, int targetOffset) {
      if (position >= store.getBoundary()) {
        logRead.addRecord(position, size, checksum, targetOffset);
        return true;
      }
      CompactedFile file = store.findFile(position);
      if (file != null) {
        requestsByFile
            .computeIfAbsent(file, _ -> new ArrayList<>())
            .add(new RecordRequest(position, size, checksum, targetOffset));
      }
      return file != null;
    }

    /** Takes ownership of {@code content}. */
    void readInto(ByteBuf content, ReadCallback callback) {
      Runnable unpinFiles = store.pinFiles(requestsByFile.keySet());
      logRead.readInto(
          log,
          content,
          new ReadCallback() {
            @Override
            public void onRead(ByteBuf content) {
              executors.executeIo(
                  executors.coldRead(),
                  () -> {
                    try {
                      copyFromFiles(content);
                      executors
                          .replica()
                          .execute(
                              () -> {
                                unpinFiles.run();
                                callback.onRead(content);
                              });
                    } catch (IOException e) {
                      executors
                          .replica()
                          .execute(
                              () -> {
                                reportIfDamage(e);
                                content.release();
                                onFailure(e);
                              });
                    }
                  });
            }

            @Override
            public void onFailure(IOException failure) {
              unpinFiles.run();
              callback.onFailure(failure);
            }
          });
    }

    void prefetchInto(ByteBuf scratch, Runnable onComplete) {
      executors.executeIo(
          executors.coldRead(),
          () -> {
            try {
              copyFromFiles(scratch);
            } catch (IOException e) {
              LOGGER.debug("Prefetch from compacted files failed: {}", e.getMessage());
            }
          },
          () -> logRead.prefetchRecords(log, onComplete));
    }

    private void copyFromFiles(ByteBuf target) throws IOException {
      for (Map.Entry<CompactedFile, List<RecordRequest>> entry : requestsByFile.entrySet()) {
        CompactedFile file = entry.getKey();
        LinkedSegment segment = store.openSegment(file);
        if (segment == null) {
          CompactedFileReader.copyRecords(
              fileSystem, store.resolveFile(file), file, entry.getValue(), target);
        } else {
          segment.copyRecords(entry.getValue(), target);
        }
      }
    }
  }
}
