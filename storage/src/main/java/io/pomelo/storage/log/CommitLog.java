package io.pomelo.storage.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.metrics.LatencyHistogram;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.StorageExecutors;
import io.pomelo.storage.file.FileSystem;
import io.pomelo.storage.repair.RepairableStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The replicated log of one replica. All methods are called on the replica thread, and only {@link
 * #open}, {@link #readLastEntry} and {@link #close} block.
 *
 * <p>An entry is <i>appended</i> to the tail cache, <i>submitted</i> to the write pipeline by
 * {@link #poll}, and <i>durable</i> once both it and a sync marker that covers it are synced, so
 * {@code start <= durable <= submitted <= last}. Only durable entries count toward a commit. The
 * caller bounds the bytes that are not durable yet. A failed write or sync is rethrown on the
 * replica executor.
 */
public final class CommitLog implements LogRetention, AutoCloseable {
  private final Clock clock;
  private final PointIndex index;
  private final TailCache cache;
  private final LogReader reader;
  private final SegmentPool pool;
  private final Preallocator preallocator;
  private final WritePipeline pipeline;
  private final SegmentFiles files;
  private final LogRepair repair;
  private final SegmentSource segmentSource;
  private final boolean concurrentMarkers;

  /** Callbacks that wait for the manifest of the current write epoch. */
  private final List<Runnable> resetCallbacks = new ArrayList<>();

  private final long nominalSegmentSize;
  private int writeEpoch;
  private LogPoint submitted;
  private LogPoint durable;

  /**
   * The end of the entries that recovery has found. They are readable at once, but durable only
   * with the first manifest, because their marker's sync may have failed.
   */
  private long recoveredPosition;

  /** Discarded entries may be on disk up to here. At first, a crash may have left any. */
  private long discardedEndPosition = Long.MAX_VALUE;

  private @Nullable LogPoint lostPoint;
  private LogManifest durableManifest;
  private boolean isManifestOutdated;
  private boolean isWritingManifest;
  private long lastProgressNanos;
  private boolean isClosed;

  private CommitLog(
      LogRecovery.RecoveredLog recovered,
      LogOptions options,
      StorageExecutors executors,
      ByteBufAllocator allocator,
      Clock clock)
      throws IOException {
    this.files = recovered.files();
    this.clock = clock;
    this.concurrentMarkers = options.concurrentMarkers();
    this.durableManifest = recovered.durableManifest();
    this.writeEpoch = recovered.manifest().marker().writeEpoch();
    this.isManifestOutdated = !isEpochDurable();
    this.lastProgressNanos = clock.getMonotonicNanos();
    this.durable = durableManifest.marker().point();
    this.submitted = recovered.manifest().marker().point();
    this.recoveredPosition = submitted.endPosition();
    this.lostPoint = durableManifest.lostPoint();
    this.index = new PointIndex(recovered.manifest());
    this.cache = new TailCache(allocator, executors, options.tailCacheBytes());
    this.reader =
        new LogReader(
            files,
            cache,
            executors,
            allocator,
            index,
            () -> Math.max(durable.endPosition(), recoveredPosition),
            this::inspectFailure);
    this.nominalSegmentSize = options.getNominalSegmentSize(files.segmentSize());
    this.pool = new SegmentPool(files, nominalSegmentSize);
    this.preallocator = new Preallocator(files, pool, options, executors, clock);
    this.pipeline =
        new WritePipeline(
            executors,
            clock,
            new SegmentWriter(files, pool),
            recovered.markerFile(),
            recovered.manifestFile(),
            this::advanceDurable);
    this.repair =
        new LogRepair(this, index, new EntryVerifier(files, allocator), pipeline, executors);
    this.segmentSource = new SegmentInspector(this, index, reader, files, allocator, executors);
    if (!isEpochDurable()) {
      MarkerPayload payload = recovered.markerFile().getLastPayload();
      pipeline.submitSegmentTask(() -> payload.restoreEntries(files));
    }
    if (recovered.firstDamage() != null) {
      repair.repairRecoveredLog(recovered.firstDamage());
    }
  }

  /**
   * Opens or creates the log in {@code directory}, verifying the entries after {@code
   * checkpointPoint}. Damaged entries at the end shorten the log and set {@link #getLostPoint};
   * others wait for repair. The log need not contain {@code checkpointPoint}, as after an
   * interrupted snapshot installation: check with {@link #getTerm}.
   *
   * @throws CorruptionException if both copies of the manifest or of the sync marker are damaged
   */
  public static CommitLog open(
      Path directory,
      LogOptions options,
      LogPoint checkpointPoint,
      FileSystem fileSystem,
      StorageExecutors executors,
      ByteBufAllocator allocator,
      Clock clock)
      throws IOException {
    LogRecovery.RecoveredLog recovered =
        DiskReserve.runRecoveryStep(
            fileSystem,
            directory,
            () ->
                LogRecovery.recoverLog(directory, options, checkpointPoint, fileSystem, allocator));
    try {
      return new CommitLog(recovered, options, executors, allocator, clock);
    } catch (IOException | RuntimeException e) {
      recovered.markerFile().close();
      throw e;
    }
  }

  /** Returns the point before the first retained entry. */
  public LogPoint getStart() {
    return index.getStart();
  }

  public LogPoint getLast() {
    return index.getLast();
  }

  public LogPoint getDurable() {
    return durable;
  }

  /**
   * Returns the durable point from before corruption shortened the log, or null. The replica may
   * have acknowledged entries up to it, so it must vote by this point and must not lead. The point
   * survives restarts, and is cleared when the durable log is no longer older.
   */
  public @Nullable LogPoint getLostPoint() {
    return lostPoint;
  }

  /**
   * Returns the term at {@code entryIndex}, or -1 unless that is between the start and the last
   * point.
   */
  public long getTerm(long entryIndex) {
    return index.getTerm(entryIndex);
  }

  /**
   * Returns the closest point at or below {@code entryIndex} that is known without I/O, or else the
   * start. The result is exact for a cached entry and for the last entry of a term. Otherwise the
   * entry is within about one segment of the result, from which {@link #readEntries} finds it.
   */
  public LogPoint findPoint(long entryIndex) {
    LogPoint floor = index.findFloor(LogPoint::index, entryIndex);
    if (floor == null) {
      return getStart();
    }
    return Objects.requireNonNullElse(
        cache.findPoint(Math.min(entryIndex, getLast().index())), floor);
  }

  /**
   * Returns the last point whose term is at most {@code term}, or null if the start has a later
   * term.
   */
  public @Nullable LogPoint findTermEnd(long term) {
    return index.findFloor(LogPoint::term, term);
  }

  /**
   * Copies the entry at {@code offset} to the end of the log, and returns the new last point. The
   * caller has sealed the entry or checked it with {@link LogEntry#isIntact}.
   */
  public LogPoint append(ByteBuf source, int offset) {
    LogPoint point = LogEntry.getPoint(source, offset);
    if (!LogEntry.isSuccessor(source, offset, getLast())) {
      throw new IllegalArgumentException(
          "entry " + point + " does not follow the last point " + getLast());
    }
    if (!hasPendingEntries()) {
      lastProgressNanos = clock.getMonotonicNanos();
    }
    cache.append(source, offset, durable.endPosition());
    isManifestOutdated |= index.append(point);
    return point;
  }

  /**
   * Returns whole entries from the entry boundary {@code position} on, or null if that entry is not
   * in memory. The result has at least one entry, and otherwise at most {@code maxBytes}. The
   * caller releases it, on any thread, and does not modify it.
   */
  public @Nullable ByteBuf getCachedEntries(long position, int maxBytes) {
    return cache.getEntries(position, maxBytes);
  }

  /** As {@link #getCachedEntries}, but reads and verifies entries from disk if necessary. */
  public void readEntries(long position, int maxBytes, ReadCallback callback) {
    reader.readEntries(position, maxBytes, callback);
  }

  /**
   * Returns a heap copy of the last entry, or null if the log is empty. Blocks: for recovery only.
   */
  public @Nullable ByteBuf readLastEntry() throws IOException {
    return getLast().equals(getStart()) ? null : reader.readEntryEndingAt(getLast());
  }

  public RecordReader getRecordReader() {
    return reader;
  }

  public RepairableStore getRepairableStore() {
    return repair;
  }

  /** Writes the manifest and the sync markers again, which repairs any damage to them. */
  public void rewriteMetadata() {
    isManifestOutdated = true;
    pipeline.submitMarkerRewrite();
  }

  /** Returns a report of damage that names the file and offset of {@code position}. */
  public CorruptionException newCorruptionException(long position, String reason) {
    return files.newCorruptionException(position, reason);
  }

  /**
   * Removes the entries after {@code point}. Appends may follow at once: they are written only
   * after the truncation is durable.
   */
  public void truncateAfter(LogPoint point) {
    if (getTerm(point.index()) != point.term()) {
      throw new IllegalArgumentException(
          "point " + point + " is not in the log, which spans " + getStart() + " to " + getLast());
    }
    index.truncateAfter(point);
    cache.truncateAfter(point.index());
    if (point.index() < submitted.index()) {
      reader.invalidateReadsAfter(point.endPosition());
      durable = point.index() < durable.index() ? point : durable;
      startWriteEpoch(point);
    }
  }

  /**
   * Atomically replaces the log with an empty one that starts at {@code point}. Appends may follow
   * at once. {@link #getDurable} returns {@code point} from now on, but until {@code onDurable}
   * runs, a crash may restore the old log.
   */
  public void reset(LogPoint point, Runnable onDurable) {
    index.reset(point);
    cache.clear();
    reader.invalidateReadsAfter(0);
    durable = point;
    resetCallbacks.add(onDurable);
    startWriteEpoch(point);
  }

  /**
   * Deletes entries below {@code position}, in units of about a segment, but never the last of
   * them.
   */
  public void deletePrefix(long position) {
    isManifestOutdated |= index.deletePrefix(Math.min(position, durable.endPosition()) - 1);
  }

  /**
   * Lets deleted segments occupy {@code byteCount} until they are reused, if that is more than
   * {@link LogOptions#maxRecycledSegments}. Retention frees seconds of log at once, and each
   * segment that is deleted instead must be replaced by writing zeros. Further segments are deleted
   * at a limited rate, while all take at most twice {@code byteCount}. Unless {@code
   * isReuseExpected}, all segments above {@code maxRecycledSegments} are deleted in that way.
   */
  public void setRecyclableBytes(long byteCount, boolean isReuseExpected) {
    preallocator.setRecyclableBytes(byteCount, isReuseExpected);
  }

  /**
   * States that each reference to a record at or above the committed {@code position} has a {@link
   * ReferenceChecksum}. Recycled segments from there on are not erased. The lowest value holds.
   */
  public void setVerifiedPosition(long position) {
    pool.lowerVerifiedPosition(position);
  }

  /** Starts the I/O for all changes since the previous call. */
  public void poll() {
    if (discardedEndPosition > 0 && isEpochDurable()) {
      long startPosition = submitted.endPosition();
      long endPosition = Math.max(startPosition, discardedEndPosition);
      pipeline.submitSegmentTask(() -> pool.eraseEntries(startPosition, endPosition));
      discardedEndPosition = 0;
    }
    if (submitted.index() < getLast().index()
        && isEpochDurable()
        && preallocator.hasSpaceFor(getEndPosition())) {
      submitEntries();
    }
    if (isManifestOutdated && !isWritingManifest) {
      submitManifest();
    }
    // Recovery may still need every segment that the durable manifest includes.
    long retainedPosition = Math.min(getStartPosition(), durableManifest.getStartPosition());
    if (isEpochDurable()) {
      long pinnedPosition = Math.min(reader.getPinnedPosition(), repair.getPinnedPosition());
      preallocator.poll(Math.min(retainedPosition, pinnedPosition), getEndPosition());
    } else {
      preallocator.pollWaiters(getEndPosition());
    }
  }

  /**
   * Returns whether appended entries await the log writer; the marker's sync does not count. A task
   * on the replica executor ends that state, which is the best time to append the next batch.
   */
  public boolean isWriting() {
    return submitted.index() < getLast().index() || pipeline.hasUnsyncedEntries();
  }

  /**
   * Returns how long entries have been waiting without any becoming durable; 0 if none is waiting.
   */
  public long getWriteStallNanos() {
    return hasPendingEntries() ? clock.getMonotonicNanos() - lastProgressNanos : 0;
  }

  /** Returns the position up to which entries become durable even if the disk fills. */
  public long getPreparedPosition() {
    return preallocator.getPreparedPosition();
  }

  /** Returns the durations of writing and syncing each group of entries. */
  public LatencyHistogram getSyncLatency() {
    return pipeline.getSyncLatency();
  }

  /**
   * Returns whether a write has lacked disk space. Entries are still written to the prepared space
   * and to half of the reserve; beyond that, they wait in memory.
   */
  public boolean isDiskFull() {
    return preallocator.isDiskFull();
  }

  @Override
  public long getStartPosition() {
    return getStart().endPosition();
  }

  @Override
  public long getEndPosition() {
    return getLast().endPosition();
  }

  @Override
  public long getSegmentSize() {
    return durableManifest.segmentSize();
  }

  @Override
  public SegmentSource getSegmentSource() {
    return segmentSource;
  }

  @Override
  public long getSpareBytes() {
    // The first and the last segment are partly outside the log.
    return 2 * getSegmentSize()
        + Preallocator.PREPARED_SEGMENT_COUNT * nominalSegmentSize
        + DiskReserve.computeFullBytes(nominalSegmentSize);
  }

  @Override
  public long getUsableDiskBytes() {
    return preallocator.getUsableBytes();
  }

  @Override
  public long getAvailableDiskBytes() {
    return preallocator.getAvailableBytes();
  }

  /**
   * Waits for running writes and releases all resources. Entries that are not durable may be lost.
   */
  @Override
  public void close() {
    isClosed = true;
    cache.close();
    reader.invalidateReadsAfter(0);
    try (pool) {
      pipeline.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  int getWriteEpoch() {
    return writeEpoch;
  }

  private void inspectFailure(CorruptionException failure) {
    repair.inspectFailure(failure);
  }

  private boolean hasPendingEntries() {
    return durable.index() < getLast().index();
  }

  private boolean isEpochDurable() {
    return durableManifest.marker().writeEpoch() == writeEpoch;
  }

  private void startWriteEpoch(LogPoint point) {
    writeEpoch++;
    recoveredPosition = Math.min(recoveredPosition, point.endPosition());
    discardedEndPosition = Math.max(discardedEndPosition, submitted.endPosition());
    submitted = point;
    isManifestOutdated = true;
  }

  private void submitEntries() {
    // Recovery keeps the entries after damage only if the manifest reaches their term.
    isManifestOutdated |= getLast().term() != submitted.term();
    pipeline.submitEntries(
        cache.getAllEntries(submitted.endPosition()),
        new SyncMarker(writeEpoch, getLast()),
        // Recovery needs disk space to restore embedded entries.
        concurrentMarkers && !isDiskFull());
    submitted = getLast();
  }

  private void submitManifest() {
    isManifestOutdated = false;
    isWritingManifest = true;
    LogManifest manifest =
        new LogManifest(
            getSegmentSize(),
            new SyncMarker(writeEpoch, submitted),
            index.copyPoints(submitted.index()),
            lostPoint);
    pipeline.submitManifest(manifest, () -> completeManifest(manifest));
  }

  private void completeManifest(LogManifest manifest) {
    isWritingManifest = false;
    durableManifest = manifest;
    advanceDurable(manifest.marker());
    while (isEpochDurable() && !isClosed && !resetCallbacks.isEmpty()) {
      resetCallbacks.removeFirst().run();
    }
  }

  private void advanceDurable(SyncMarker marker) {
    if (marker.writeEpoch() != writeEpoch) {
      return;
    }
    if (marker.point().index() > durable.index()) {
      preallocator.recordWrite(marker.point().endPosition() - durable.endPosition());
      durable = marker.point();
      lastProgressNanos = clock.getMonotonicNanos();
    }
    if (lostPoint != null && !lostPoint.isNewerThan(durable)) {
      lostPoint = null;
    }
  }
}
