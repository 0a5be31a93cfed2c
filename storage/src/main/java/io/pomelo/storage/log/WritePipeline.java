package io.pomelo.storage.log;

import io.netty.buffer.ByteBuf;
import io.pomelo.storage.StorageExecutors;
import io.pomelo.storage.file.MirroredFile;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes entries durable in two overlapping stages. The log writer writes and syncs everything that
 * was submitted during its previous sync; the marker writer then syncs a marker for it, while the
 * log writer continues with the next group.
 *
 * <p>The first failure stops all stages: a sync that is retried can succeed although the data is
 * lost.
 */
final class WritePipeline implements Closeable {
  /** Consecutive entries that end at the point of {@code marker}. It owns its buffers. */
  private record Batch(List<ByteBuf> buffers, SyncMarker marker) {
    void release() {
      buffers.forEach(ByteBuf::release);
    }
  }

  private final StorageExecutors executors;
  private final SegmentWriter segmentWriter;
  private final SyncMarkerFile markerFile;
  private final MirroredFile manifestFile;
  private final Consumer<SyncMarker> onDurable;
  private final Queue<Batch> batches = new ConcurrentLinkedQueue<>();
  private final AtomicReference<@Nullable SyncMarker> unwrittenMarker = new AtomicReference<>();
  private volatile boolean isStopped;

  /** Belongs to the replica thread. */
  private int unsyncedBatchCount;

  /** Takes ownership of the files. {@code onDurable} runs on the replica thread. */
  WritePipeline(
      StorageExecutors executors,
      SegmentWriter segmentWriter,
      SyncMarkerFile markerFile,
      MirroredFile manifestFile,
      Consumer<SyncMarker> onDurable) {
    this.executors = executors;
    this.segmentWriter = segmentWriter;
    this.markerFile = markerFile;
    this.manifestFile = manifestFile;
    this.onDurable = onDurable;
  }

  /** Takes ownership of {@code buffers}, whose entries end at the point of {@code marker}. */
  void submitEntries(List<ByteBuf> buffers, SyncMarker marker) {
    unsyncedBatchCount++;
    batches.add(new Batch(buffers, marker));
    executeStage(executors.logWriter(), segmentWriter, this::writeGroup);
  }

  boolean hasUnsyncedEntries() {
    return unsyncedBatchCount > 0;
  }

  /** Writes {@code manifest} once all submitted entries are synced, without delaying later ones. */
  void submitManifest(LogManifest manifest, Runnable onWritten) {
    executors
        .logWriter()
        .execute(
            () ->
                executeStage(
                    executors.preallocation(),
                    manifestFile,
                    () -> {
                      manifestFile.write(manifest);
                      executors.replica().execute(onWritten);
                    }));
  }

  private void writeGroup() throws IOException {
    SyncMarker marker = null;
    // Batches that arrive meanwhile wait for the next group, or they could postpone the sync
    // forever.
    int batchCount = batches.size();
    for (int i = 0; i < batchCount; i++) {
      Batch batch = batches.remove();
      marker = batch.marker();
      try {
        for (ByteBuf entries : batch.buffers()) {
          segmentWriter.writeEntries(entries, marker.writeEpoch());
        }
      } finally {
        batch.release();
      }
    }
    if (marker != null) {
      segmentWriter.sync();
      unwrittenMarker.set(marker);
      executeStage(executors.markerWriter(), markerFile, this::writeMarker);
      executors.replica().execute(() -> unsyncedBatchCount -= batchCount);
    }
  }

  private void writeMarker() throws IOException {
    SyncMarker marker = unwrittenMarker.getAndSet(null);
    if (marker != null) {
      markerFile.writeMarker(marker);
      executors.replica().execute(() -> onDurable.accept(marker));
    }
  }

  /**
   * Runs {@code stage} under the monitor of its resource, for which only {@link #close} contends.
   */
  private void executeStage(Executor executor, Object resource, StorageExecutors.IoTask stage) {
    executors.executeIo(
        executor,
        () -> {
          synchronized (resource) {
            try {
              if (!isStopped) {
                stage.run();
              }
            } catch (IOException | RuntimeException | Error e) {
              isStopped = true;
              throw e;
            }
          }
        });
  }

  /** Waits for the stages that are running, and abandons those that have not started. */
  @Override
  public void close() throws IOException {
    synchronized (manifestFile) {
      isStopped = true;
    }
    synchronized (segmentWriter) {
      batches.forEach(Batch::release);
      batches.clear();
      segmentWriter.close();
    }
    synchronized (markerFile) {
      markerFile.close();
    }
  }
}
