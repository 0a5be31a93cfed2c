package io.pomelo.storage.compaction;

import io.netty.buffer.ByteBuf;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.StorageExecutors;
import io.pomelo.storage.file.FileSystem;
import io.pomelo.storage.log.LinkedSegment;
import io.pomelo.storage.log.LogEntry;
import io.pomelo.storage.repair.DamageQueue;
import io.pomelo.storage.repair.DataCopy;
import io.pomelo.storage.repair.RepairableStore;
import io.pomelo.storage.repair.ScrubResult;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Repairs compacted files by compacting them again. The references come from the state machine, and
 * unreadable records from a peer's log or compacted files, so nothing of a damaged file is needed.
 *
 * <p>A request is a {@link PositionMap}, and a copy is its records.
 */
final class CompactedRepair implements RepairableStore {
  private final CompactedStore store;
  private final FileSystem fileSystem;
  private final StorageExecutors executors;
  private final DamageQueue damageQueue = new DamageQueue();

  CompactedRepair(CompactedStore store, FileSystem fileSystem, StorageExecutors executors) {
    this.store = store;
    this.fileSystem = fileSystem;
    this.executors = executors;
  }

  @Override
  public String getName() {
    return "compacted";
  }

  @Override
  public DamageQueue getDamageQueue() {
    return damageQueue;
  }

  @Override
  public boolean needsCheckpoint() {
    return store.needsCheckpoint();
  }

  /** A damaged file has no item in the damage queue until a compaction pass reads it. */
  @Override
  public boolean hasDamage() {
    return store.hasDamagedFiles() || RepairableStore.super.hasDamage();
  }

  @Override
  public void reportDamage(CorruptionException failure) {
    store.reportDamage(failure);
  }

  @Override
  public void readCopy(ByteBuf request, long appliedPosition, Consumer<DataCopy> callback) {
    PositionMap records = PositionMap.decode(request);
    Objects.checkIndex(records.getTotalBytes(), LogEntry.MAX_SIZE);
    // A record's checksum does not cover its position, so an uncommitted one would pass as another.
    if (records.getPosition(records.getCount() - 1) >= appliedPosition) {
      callback.accept(new DataCopy(DataCopy.Status.ABSENT));
    } else {
      RecordSalvage.readRecords(store.getRecordReader(), records, callback);
    }
  }

  /** A cursor is the log position from which pages are unverified. */
  @Override
  public void scrubFrom(long cursor, Consumer<ScrubResult> callback) {
    CompactedFile floor = store.findFile(cursor);
    CompactedFile file = floor != null ? floor : store.findNextFile(cursor);
    if (file == null) {
      callback.accept(ScrubResult.PASS_COMPLETE);
      return;
    }
    Runnable unpinFile = store.pinFiles(List.of(file));
    executors.supplyIo(
        executors.coldRead(),
        () -> {
          LinkedSegment segment = store.openSegment(file);
          return segment == null
              ? CompactedFileReader.verifyPages(fileSystem, store.resolveFile(file), file, cursor)
              : segment.verifyFrom(cursor);
        },
        result -> {
          unpinFile.run();
          result.failures().forEach(store::reportDamage);
          CompactedFile next =
              result.isPassComplete() ? store.findNextFile(file.firstPosition()) : null;
          callback.accept(
              next == null
                  ? result
                  : new ScrubResult(next.firstPosition(), result.byteCount(), result.failures()));
        });
  }
}
