package io.pomelo.storage.log;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.metrics.LatencyHistogram;
import io.pomelo.storage.DiskFullException;
import io.pomelo.storage.StorageExecutors;
import io.pomelo.storage.WriteQueue;
import io.pomelo.storage.file.MirroredFile;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes entries durable. The log writer writes and syncs everything that was submitted during its
 * previous sync, and then syncs a marker for it. A marker that {@linkplain MarkerPayload embeds}
 * all unsynced entries need not wait for them, so the marker writer syncs it at the same time.
 * Entries are durable when both syncs have covered them.
 *
 * <p>A stage that lacks disk space is repeated, with all of its writes. Any other failure stops all
 * stages: a sync that is retried can succeed although the data is lost.
 */
final class WritePipeline implements Closeable {
  /** Consecutive entries that end at the point of {@code marker}. It owns its buffers. */
  private record Batch(List<ByteBuf> buffers, SyncMarker marker, boolean isMarkerSubmitted) {
    void release() {
      buffers.forEach(ByteBuf::release);
    }
  }

  private final StorageExecutors executors;
  private final Clock clock;
  private final WriteQueue entryWrites;
  private final WriteQueue markerWrites;
  private final WriteQueue manifestWrites;
  private final SegmentWriter segmentWriter;
  private final SyncMarkerFile markerFile;
  private final MirroredFile manifestFile;
  private final Consumer<SyncMarker> onDurable;
  private final Queue<Batch> batches = new ConcurrentLinkedQueue<>();
  private final AtomicReference<@Nullable MarkerPayload> unwrittenMarker = new AtomicReference<>();
  private final AtomicBoolean isGroupQueued = new AtomicBoolean();
  private volatile boolean isStopped;

  // Owned by the replica thread.
  private final LatencyHistogram syncLatency = new LatencyHistogram();
  private int unsyncedBatchCount;
  private SyncMarker syncedEntriesEnd = SyncMarker.VOID;
  private SyncMarker syncedMarker = SyncMarker.VOID;

  /** Takes ownership of the files. {@code onDurable} runs on the replica thread. */
  WritePipeline(
      StorageExecutors executors,
      Clock clock,
      SegmentWriter segmentWriter,
      SyncMarkerFile markerFile,
      MirroredFile manifestFile,
      Consumer<SyncMarker> onDurable) {
    this.executors = executors;
    this.clock = clock;
    this.entryWrites = new WriteQueue(executors, executors.logWriter());
    this.markerWrites = new WriteQueue(executors, executors.markerWriter());
    this.manifestWrites = new WriteQueue(executors, executors.preallocation());
    this.segmentWriter = segmentWriter;
    this.markerFile = markerFile;
    this.manifestFile = manifestFile;
    this.onDurable = onDurable;
  }

  /** Takes ownership of {@code buffers}, whose entries end at the point of {@code marker}. */
  void submitEntries(List<ByteBuf> buffers, SyncMarker marker, boolean mayEmbedEntries) {
    // Without unsynced batches, the log writer has submitted all of its markers.
    MarkerPayload payload =
        mayEmbedEntries && unsyncedBatchCount == 0
            ? MarkerPayload.tryEmbedEntries(marker, buffers)
            : null;
    if (payload != null) {
      submitMarker(payload);
    }
    unsyncedBatchCount++;
    batches.add(new Batch(buffers, marker, payload != null));
    // One task per batch would accumulate under load, and delay the manifest without a bound.
    if (!isGroupQueued.getAndSet(true)) {
      executeStage(entryWrites, segmentWriter, this::writeGroup);
    }
  }

  /**
   * Durably replaces damaged entries, and returns false if space is lacking. Called on the log
   * writer.
   */
  boolean tryOverwriteEntries(ByteBuf entries, int writeEpoch) throws IOException {
    synchronized (segmentWriter) {
      if (isStopped) {
        return false;
      }
      try {
        segmentWriter.rewind();
        segmentWriter.writeEntries(entries, writeEpoch);
        segmentWriter.sync();
        return true;
      } catch (DiskFullException e) {
        return false;
      } catch (IOException | RuntimeException | Error e) {
        isStopped = true;
        throw e;
      } finally {
        segmentWriter.rewind();
      }
    }
  }

  /** Runs {@code task} after the submitted entries are written, and before any later ones. */
  void submitSegmentTask(StorageExecutors.IoTask task) {
    executeStage(entryWrites, segmentWriter, task);
  }

  /** Writes the latest marker to both slots. */
  void submitMarkerRewrite() {
    executeStage(markerWrites, markerFile, markerFile::rewriteSlots);
  }

  LatencyHistogram getSyncLatency() {
    return syncLatency;
  }

  boolean hasUnsyncedEntries() {
    return unsyncedBatchCount > 0;
  }

  /** Writes {@code manifest} once all submitted entries are synced, without delaying later ones. */
  void submitManifest(LogManifest manifest, Runnable onWritten) {
    entryWrites.submitTask(
        () ->
            executeStage(
                manifestWrites,
                manifestFile,
                () -> {
                  manifestFile.write(manifest);
                  executors.replica().execute(onWritten);
                }));
  }

  private void writeGroup() throws IOException {
    isGroupQueued.set(false);
    // Batches that arrive meanwhile wait for the next group, or they could postpone the sync
    // forever.
    List<Batch> group = List.copyOf(batches);
    if (group.isEmpty()) {
      return;
    }
    long startNanos = clock.getMonotonicNanos();
    try {
      for (Batch batch : group) {
        for (ByteBuf entries : batch.buffers()) {
          segmentWriter.writeEntries(entries, batch.marker().writeEpoch());
        }
      }
      segmentWriter.sync();
    } catch (DiskFullException e) {
      segmentWriter.rewind();
      throw e;
    }
    long durationNanos = clock.getMonotonicNanos() - startNanos;
    SyncMarker end = group.getLast().marker();
    boolean isMarkerSynced = !group.getLast().isMarkerSubmitted() && tryWriteMarker(end);
    executors
        .replica()
        .execute(() -> completeEntrySync(end, isMarkerSynced, group.size(), durationNanos));
    group.forEach(_ -> batches.remove().release());
  }

  /** Returns false, and leaves {@code marker} to the marker writer, if disk space is lacking. */
  private boolean tryWriteMarker(SyncMarker marker) throws IOException {
    MarkerPayload payload = new MarkerPayload(marker);
    synchronized (markerFile) {
      // An older marker that is still waiting for the marker writer must not follow this one.
      unwrittenMarker.set(null);
      if (isStopped) {
        return false;
      }
      try {
        markerFile.writeMarker(payload);
        return true;
      } catch (DiskFullException e) {
        submitMarker(payload);
        return false;
      }
    }
  }

  private void submitMarker(MarkerPayload payload) {
    unwrittenMarker.set(payload);
    executeStage(markerWrites, markerFile, this::writeMarker);
  }

  private void writeMarker() throws IOException {
    MarkerPayload payload = unwrittenMarker.get();
    if (payload != null) {
      markerFile.writeMarker(payload);
      unwrittenMarker.compareAndSet(payload, null);
      executors.replica().execute(() -> completeMarkerSync(payload.marker()));
    }
  }

  private void completeEntrySync(
      SyncMarker end, boolean isMarkerSynced, int batchCount, long durationNanos) {
    syncLatency.recordDuration(durationNanos, 1);
    unsyncedBatchCount -= batchCount;
    syncedEntriesEnd = end;
    if (isMarkerSynced) {
      syncedMarker = end;
    }
    reportDurablePoint();
  }

  private void completeMarkerSync(SyncMarker marker) {
    syncedMarker = marker;
    reportDurablePoint();
  }

  private void reportDurablePoint() {
    if (syncedMarker.writeEpoch() == syncedEntriesEnd.writeEpoch()) {
      onDurable.accept(
          syncedMarker.isExtensionOf(syncedEntriesEnd) ? syncedEntriesEnd : syncedMarker);
    }
  }

  /**
   * Runs {@code stage} under the monitor of its resource, for which only {@link #close} contends.
   */
  private void executeStage(WriteQueue writes, Object resource, StorageExecutors.IoTask stage) {
    writes.submitTask(
        () -> {
          synchronized (resource) {
            try {
              if (!isStopped) {
                stage.run();
              }
            } catch (IOException | RuntimeException | Error e) {
              if (!(e instanceof DiskFullException)) {
                isStopped = true;
              }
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
    // Waiting writes of closed components release their buffers when they run.
    executors.diskSpaceWaiters().resumeAll();
  }
}
