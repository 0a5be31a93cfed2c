package io.pomelo.storage.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.pomelo.protocol.RecoveryEvent;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.DiskFullException;
import io.pomelo.storage.file.FileHandle;
import io.pomelo.storage.file.FileSystem;
import io.pomelo.storage.file.MirroredFile;
import io.pomelo.storage.file.OpenMode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the end of the log after a restart, and starts a new write epoch there. It verifies only
 * the entries after the checkpoint; older bytes are verified when they are read.
 *
 * <ul>
 *   <li>Entries that the marker {@linkplain MarkerPayload embeds} are written again first.
 *   <li>Damage below the sync marker is corruption. The log keeps everything up to its last intact
 *       entry, for {@link LogRepair}. If that is not the marker's entry, the marker becomes the
 *       {@linkplain CommitLog#getLostPoint lost point}.
 *   <li>Entries above the marker were never acknowledged, and are dropped. They cannot be trusted
 *       even if they validate: after a failed sync, they may exist only in the page cache.
 *   <li>If one marker slot is unreadable, it may have covered more entries. Those of the current
 *       write epoch that validate are kept, and written again.
 * </ul>
 */
final class LogRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogRecovery.class);
  private static final int MAX_READ_SIZE = 4 << 20;

  /**
   * Segments that are neither in the manifest nor scanned have no point, and are deleted only
   * together.
   */
  private static final int MAX_SKIPPED_SEGMENTS = 4;

  /**
   * An open log directory, whose {@code manifest} describes the whole log.
   *
   * @param durableManifest the same, or its predecessor if the disk had no space for it
   */
  record RecoveredLog(
      SegmentFiles files,
      SyncMarkerFile markerFile,
      MirroredFile manifestFile,
      LogManifest manifest,
      LogManifest durableManifest,
      EntryVerifier.@Nullable DamagedEntry firstDamage) {}

  private final SegmentFiles files;
  private final LogManifest oldManifest;
  private final SyncMarker marker;
  private final boolean isMarkerExact;
  private PointIndex index;
  private @Nullable LogPoint lostPoint;
  private EntryVerifier.@Nullable DamagedEntry firstDamage;

  private LogRecovery(
      SegmentFiles files, LogManifest manifest, SyncMarkerFile.Recovered recovered) {
    this.files = files;
    this.oldManifest = manifest;
    this.index = new PointIndex(manifest);
    this.marker = recovered.marker();
    this.isMarkerExact = recovered.isExact();
    this.lostPoint = manifest.lostPoint();
  }

  static RecoveredLog recoverLog(
      Path directory,
      LogOptions options,
      LogPoint checkpointPoint,
      FileSystem fileSystem,
      ByteBufAllocator allocator)
      throws IOException {
    RecoveredLog log = recoverFiles(directory, options, checkpointPoint, fileSystem, allocator);
    LogManifest manifest = log.manifest();
    if (!SegmentSplit.isSplitNeeded(manifest.segmentSize(), options.segmentSize())) {
      return log;
    }
    log.markerFile().close();
    List<LogPoint> points =
        new EntryVerifier(log.files(), allocator).rebuildPoints(manifest, options.segmentSize());
    SegmentSplit.beginSplit(fileSystem, directory);
    log.manifestFile()
        .write(
            new LogManifest(
                options.segmentSize(), manifest.marker(), points, manifest.lostPoint()));
    return recoverFiles(directory, options, checkpointPoint, fileSystem, allocator);
  }

  private static RecoveredLog recoverFiles(
      Path directory,
      LogOptions options,
      LogPoint checkpointPoint,
      FileSystem fileSystem,
      ByteBufAllocator allocator)
      throws IOException {
    fileSystem.createDirectories(directory);
    MirroredFile manifestFile = LogManifest.newFile(fileSystem, directory);
    ByteBuf payload = manifestFile.recover();
    if (payload == null && !SegmentFiles.listBasePositions(fileSystem, directory).isEmpty()) {
      throw new CorruptionException(directory, 0, "the directory has segments but no manifest");
    }
    LogManifest oldManifest =
        payload != null
            ? manifestFile.decodePayload(payload, LogManifest::decode)
            : new LogManifest(
                options.segmentSize(), SyncMarker.VOID, List.of(LogPoint.ORIGIN), null);
    if (!oldManifest.isConsistent()) {
      throw new CorruptionException(directory, 0, "the manifest is inconsistent: " + oldManifest);
    }
    SegmentFiles files =
        new SegmentFiles(
            fileSystem,
            directory,
            oldManifest.segmentSize(),
            options.directIo() ? OpenMode.DIRECT_WRITE : OpenMode.WRITE);
    SegmentSplit.finishSplit(files, oldManifest);
    SyncMarkerFile markerFile = new SyncMarkerFile(files);
    try {
      if (payload == null) {
        markerFile.initialize(oldManifest.marker());
      }
      LogRecovery recovery =
          new LogRecovery(files, oldManifest, markerFile.recover(oldManifest.marker()));
      LogManifest manifest;
      LogManifest durableManifest = oldManifest;
      try {
        markerFile.getLastPayload().restoreEntries(files);
        manifest = recovery.findEnd(checkpointPoint, allocator);
        manifestFile.write(manifest);
        durableManifest = manifest;
      } catch (DiskFullException e) {
        if (payload == null || !recovery.mayDeferWrites()) {
          throw e;
        }
        manifest = recovery.findEnd(checkpointPoint, allocator);
        if (recovery.lostPoint != null) {
          throw e;
        }
      }
      return new RecoveredLog(
          files, markerFile, manifestFile, manifest, durableManifest, recovery.firstDamage);
    } catch (IOException | RuntimeException e) {
      markerFile.close();
      throw e;
    }
  }

  /**
   * Without a reserve to release, an intact log opens and waits for space, as a running one does.
   */
  private boolean mayDeferWrites() throws IOException {
    return isMarkerExact
        && lostPoint == null
        && new DiskReserve(files, files.segmentSize()).isEmpty();
  }

  private LogManifest findEnd(LogPoint checkpointPoint, ByteBufAllocator allocator)
      throws IOException {
    index = new PointIndex(oldManifest);
    seekToCheckpoint(checkpointPoint);
    try (EntryScanner scanner = openScanner(allocator)) {
      scanToMarker(scanner);
    } catch (CorruptionException e) {
      skipDamage(e, new EntryVerifier(files, allocator));
      LOGGER.warn(
          RecoveryEvent.DAMAGED_LOG_REFETCHED.getMarker(),
          "{}; the log is kept up to position {} of {}, and what is damaged must be fetched from a peer",
          e.getMessage(),
          index.getLast().endPosition(),
          marker.point().endPosition());
      if (lostPoint == null || marker.point().isNewerThan(lostPoint)) {
        lostPoint = marker.point();
      }
    }
    if (!isMarkerExact && index.getLast().equals(marker.point())) {
      try (EntryScanner scanner = openScanner(allocator)) {
        scanAboveMarker(scanner);
      }
      rewriteAboveMarker();
    }
    LogPoint last = index.getLast();
    return new LogManifest(
        files.segmentSize(),
        new SyncMarker(marker.writeEpoch() + 1, last),
        index.copyPoints(last.index()),
        lostPoint != null && lostPoint.isNewerThan(last) ? lostPoint : null);
  }

  /**
   * Ends the index at the checkpoint if all terms up to it are known, or else at an earlier point.
   */
  private void seekToCheckpoint(LogPoint checkpointPoint) {
    LogPoint last = index.getLast();
    if (index.getTerm(checkpointPoint.index()) == checkpointPoint.term()) {
      index.truncateAfter(checkpointPoint);
    } else if (checkpointPoint.term() == last.term()
        && checkpointPoint.index() > last.index()
        && checkpointPoint.index() <= marker.point().index()
        && checkpointPoint.endPosition() - last.endPosition()
            <= MAX_SKIPPED_SEGMENTS * files.segmentSize()) {
      index.append(checkpointPoint);
    } else {
      index.truncateAfter(
          Objects.requireNonNullElse(
              index.findFloor(LogPoint::index, checkpointPoint.index()), index.getStart()));
    }
  }

  private EntryScanner openScanner(ByteBufAllocator allocator) {
    return new EntryScanner(
        files,
        allocator,
        index.getLast().endPosition(),
        files.getLengthInSegment(0, MAX_READ_SIZE));
  }

  private void scanToMarker(EntryScanner scanner) throws IOException {
    LogPoint scanStart = index.getLast();
    while (index.getLast().index() < marker.point().index()) {
      ByteBuf entry = scanner.readEntry();
      if (!LogEntry.isSuccessor(entry, 0, index.getLast())) {
        break;
      }
      index.append(LogEntry.getPoint(entry, 0));
    }
    if (!index.getLast().equals(marker.point())) {
      // A lost write has exposed intact but truncated entries, and where they begin is unknown.
      long position = index.getLast().endPosition();
      index.truncateAfter(scanStart);
      throw files.newCorruptionException(
          position, "the checksum chain does not reach the sync marker");
    }
  }

  /**
   * Extends the index to the last intact entry whose term is known, so that no intact copy is
   * discarded.
   */
  private void skipDamage(CorruptionException cause, EntryVerifier verifier) throws IOException {
    LogPoint beforeDamage = index.getLast();
    if (oldManifest.marker().point().index() > beforeDamage.index()) {
      index = new PointIndex(oldManifest);
    }
    if (marker.point().term() == index.getLast().term()
        && marker.point().index() > index.getLast().index()) {
      index.append(marker.point());
    }
    index.truncateAfter(verifier.findLastIntactEntry(beforeDamage, index));
    if (index.getLast().index() > beforeDamage.index()) {
      firstDamage = new EntryVerifier.DamagedEntry(beforeDamage.endPosition(), cause);
    }
  }

  private void scanAboveMarker(EntryScanner scanner) throws IOException {
    try {
      ByteBuf entry = scanner.readEntry();
      while (scanner.getWriteEpoch() == marker.writeEpoch()
          && LogEntry.isSuccessor(entry, 0, index.getLast())) {
        index.append(LogEntry.getPoint(entry, 0));
        entry = scanner.readEntry();
      }
    } catch (CorruptionException e) {
      LOGGER.debug(
          RecoveryEvent.LOG_END_RECOVERED.getMarker(),
          "The log ends at unwritten or torn space: {}",
          e.getMessage());
    }
  }

  /** A failed sync leaves its pages clean, so only writing them again makes them durable. */
  private void rewriteAboveMarker() throws IOException {
    long position = marker.point().endPosition();
    while (position < index.getLast().endPosition()) {
      int maxLength = (int) Math.min(MAX_READ_SIZE, index.getLast().endPosition() - position);
      ByteBuffer content = ByteBuffer.allocate(files.getLengthInSegment(position, maxLength));
      try (FileHandle handle =
          files.fileSystem().open(files.getFile(files.getSegment(position)), OpenMode.WRITE)) {
        // A torn write may have left the file without the last entry's padding.
        long offset = files.getFileOffset(position);
        handle.readFully(
            content.limit(Math.clamp(handle.getSize() - offset, 0, content.capacity())), offset);
        handle.writeFully(content.clear(), offset);
        handle.sync();
      }
      position += content.capacity();
    }
  }
}
