package io.pomelo.broker.archive;

import io.pomelo.storage.archive.FileId;
import io.pomelo.storage.object.StoreMarker;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * One upload, or one step of a sweep. It names the files that it writes, and ends with an update or
 * a failure. After its end, which a loss of leadership brings about, its callbacks do nothing.
 */
final class Operation {
  private final StoreMarker marker;
  private final long ownerId;
  private final long epoch;
  private final long number;

  /** The files that may be garbage after the end. The store's threads add to it too. */
  private final List<FileId> touchedIds = new CopyOnWriteArrayList<>();

  private boolean hasEnded;
  private @Nullable ArchiveUpdate update;
  private @Nullable IOException failure;

  Operation(StoreMarker marker, long ownerId, long epoch, long number) {
    this.marker = marker;
    this.ownerId = ownerId;
    this.epoch = epoch;
    this.number = number;
  }

  /** Returns the marker of the store that has the archive. */
  StoreMarker getMarker() {
    return marker;
  }

  /** Any thread may call this. */
  boolean hasCreated(FileId id) {
    return id.ownerId() == ownerId && id.epoch() == epoch && id.number() == number;
  }

  /** Any thread may call this. */
  FileId createId(long position, int level) {
    FileId id = new FileId(ownerId, position, level, epoch, number);
    touchedIds.add(id);
    return id;
  }

  /** Any thread may call this. */
  void addRemovedFile(FileId id) {
    touchedIds.add(id);
  }

  List<FileId> listTouchedFiles() {
    return List.copyOf(touchedIds);
  }

  boolean hasEnded() {
    return hasEnded;
  }

  @Nullable ArchiveUpdate getUpdate() {
    return update;
  }

  @Nullable IOException getFailure() {
    return failure;
  }

  /** {@code result} is null if nothing changes. */
  void finishWith(@Nullable ArchiveUpdate result) {
    if (!hasEnded) {
      hasEnded = true;
      update = result;
    }
  }

  void failWith(IOException cause) {
    if (!hasEnded) {
      hasEnded = true;
      failure = cause;
    }
  }
}
