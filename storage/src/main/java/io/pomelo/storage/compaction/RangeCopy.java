package io.pomelo.storage.compaction;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.StorageExecutors;
import io.pomelo.storage.file.Blocks;
import io.pomelo.storage.log.LogRangeException;
import io.pomelo.storage.log.ReadCallback;
import io.pomelo.storage.log.SegmentSource;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Copies the live records of one range into new files, and installs them if all were readable. One
 * batch is read, written and synced at a time, so a log sync never queues behind more than one
 * batch. A range that is one segment may be linked, so that only its last record is copied.
 */
final class RangeCopy implements ReadCallback {
  private static final int BATCH_BYTES = 512 << 10;

  private final CompactedStore store;
  private final PositionRange range;
  private final long fileBytes;
  private final @Nullable SegmentSource linkSource;
  private final Executor batchScheduler;
  private final Consumer<@Nullable IOException> onFinished;
  private final ReferenceSet references = new ReferenceSet();
  private final List<CompactedFile> files = new ArrayList<>();
  private ReferenceSet.Batch batch = new ReferenceSet.Batch(new PositionMap(), new int[0]);
  private @Nullable CompactedFileEncoder openFile;

  /**
   * {@code batchScheduler} decides when each further batch starts. {@code onFinished} receives
   * null, or the read failure that left the store unchanged. The range is linked if there is a
   * {@code linkSource}.
   */
  RangeCopy(
      CompactedStore store,
      PositionRange range,
      long fileBytes,
      @Nullable SegmentSource linkSource,
      Executor batchScheduler,
      Consumer<@Nullable IOException> onFinished) {
    this.store = store;
    this.range = range;
    this.fileBytes = fileBytes;
    this.linkSource = linkSource;
    this.batchScheduler = batchScheduler;
    this.onFinished = onFinished;
  }

  /** Includes a record that is not below the range, unless it is above it or a link holds it. */
  void addReference(long position, int size, int checksum) {
    if (position < range.end() && (linkSource == null || position + size > range.end())) {
      references.addReference(position, size, checksum);
    }
  }

  void startCopy(StorageExecutors executors) {
    executors.executeIo(executors.coldRead(), references::sortReferences, this::startFirstStep);
  }

  PositionRange getRange() {
    return range;
  }

  boolean isLink() {
    return linkSource != null;
  }

  private void startFirstStep() {
    if (linkSource == null) {
      readNextBatch();
    } else {
      linkSource.inspectSegment(range.start(), this::linkSegment, this::abandonFiles);
    }
  }

  private void linkSegment(SegmentSource.Candidate candidate) {
    CompactedFile file = CompactedFile.describeLink(store.allocateFileId(), candidate.layout());
    files.add(file);
    store.linkFile(
        file,
        candidate.file(),
        failure -> {
          if (!candidate.isRetained().getAsBoolean()) {
            abandonFiles(new LogRangeException(candidate.file() + " has left the log"));
          } else if (failure != null) {
            abandonFiles(failure);
          } else {
            batchScheduler.execute(this::readNextBatch);
          }
        });
  }

  private void readNextBatch() {
    if (!references.hasRemaining()) {
      store.replaceRange(range, files);
      onFinished.accept(null);
      return;
    }
    batch = references.takeBatch(Math.min(BATCH_BYTES, fileBytes));
    batch.records().readRecords(store.getRecordReader(), 0, batch.checksums(), this);
  }

  @Override
  public void onRead(ByteBuf records) {
    CompactedFileEncoder file =
        openFile != null ? openFile : new CompactedFileEncoder(store.allocateFileId());
    long offset = file.getLength();
    ByteBuf content =
        Unpooled.buffer(
            records.readableBytes() + Long.BYTES * batch.records().getCount() + Blocks.SIZE);
    file.encodePages(batch.records(), records, content);
    records.release();
    openFile = file;
    if (file.getLength() >= fileBytes || !references.hasRemaining()) {
      files.add(file.encodeDirectory(content));
      openFile = null;
    }
    store.writeFile(
        file.getFileId(), offset, content, () -> batchScheduler.execute(this::readNextBatch));
  }

  @Override
  public void onFailure(IOException failure) {
    if (failure instanceof CorruptionException corruption) {
      store
          .getRepairableStore()
          .getDamageQueue()
          .addDamage(range, new RecordDamage(batch, corruption, this));
    } else {
      abandonFiles(failure);
    }
  }

  private void abandonFiles(IOException failure) {
    files.forEach(file -> store.deleteFile(file.getName()));
    if (openFile != null) {
      store.deleteFile(CompactedFile.formatName(openFile.getFileId()));
    }
    onFinished.accept(failure);
  }
}
