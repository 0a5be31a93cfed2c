package io.pomelo.storage.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.DiskFullException;
import io.pomelo.storage.StorageExecutors;
import io.pomelo.storage.file.Blocks;
import io.pomelo.storage.log.EntryVerifier.DamagedEntry;
import io.pomelo.storage.repair.DamageQueue;
import io.pomelo.storage.repair.DataCopy;
import io.pomelo.storage.repair.DataCopy.Status;
import io.pomelo.storage.repair.RepairableStore;
import io.pomelo.storage.repair.ScrubResult;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Finds damaged entries of the durable log, and overwrites them in place. The log keeps its extent,
 * so the entries after the damage stay available to replicas that are damaged elsewhere.
 *
 * <p>A request is the position and term of an entry, and a copy is the bytes on disk from there on.
 */
final class LogRepair implements RepairableStore {
  private final CommitLog log;
  private final PointIndex index;
  private final SegmentFiles files;
  private final EntryVerifier verifier;
  private final WritePipeline pipeline;
  private final StorageExecutors executors;
  private final DamageQueue damageQueue = new DamageQueue();
  private long pinnedPosition = Long.MAX_VALUE;
  private boolean isInspecting;

  // The scrub's cursor is known to be an entry boundary while the entry before it has this term.
  private long scrubPosition;
  private long scrubTerm;

  LogRepair(
      CommitLog log,
      PointIndex index,
      EntryVerifier verifier,
      WritePipeline pipeline,
      StorageExecutors executors) {
    this.log = log;
    this.index = index;
    this.files = verifier.files();
    this.verifier = verifier;
    this.pipeline = pipeline;
    this.executors = executors;
  }

  @Override
  public String getName() {
    return "log";
  }

  @Override
  public DamageQueue getDamageQueue() {
    return damageQueue;
  }

  /** Returns the position that is being overwritten, or {@link Long#MAX_VALUE}. */
  long getPinnedPosition() {
    return pinnedPosition;
  }

  /**
   * Starts the repair of the first damaged entry that recovery has found, and searches for more.
   */
  void repairRecoveredLog(DamagedEntry first) {
    addDamage(first);
    continueInspection(first.position(), log.getEndPosition());
  }

  private void addDamage(DamagedEntry entry) {
    damageQueue.addDamage(
        entry.position(), new EntryDamage(this, entry, getTermAt(entry.position())));
  }

  /** Returns the term of the durable entry that holds {@code position}, or -1 if there is none. */
  long getTermAt(long position) {
    return position < log.getStartPosition() || position >= log.getDurable().endPosition()
        ? -1
        : index.findNextPoint(position).term();
  }

  /** Returns the next point after {@code position} that is known without I/O. */
  LogPoint findLimit(long position) {
    LogPoint next = index.findNextPoint(position);
    return next.index() < log.getDurable().index() ? next : log.getDurable();
  }

  /**
   * Finds the damaged entry behind a failed read. It has no effect during an earlier inspection,
   * since reads are repeated.
   */
  void inspectFailure(CorruptionException failure) {
    long position = SegmentFiles.getPosition(failure);
    if (!isInspecting) {
      continueInspection(findBoundary(position), position);
    }
  }

  private void continueInspection(long position, long lastPosition) {
    isInspecting = true;
    verifyFrom(
        position,
        result -> {
          isInspecting = false;
          if (!result.isPassComplete() && result.nextCursor() <= lastPosition) {
            continueInspection(result.nextCursor(), lastPosition);
          }
        });
  }

  @Override
  public void scrubFrom(long cursor, Consumer<ScrubResult> callback) {
    boolean isBoundary = cursor == scrubPosition && getTermAt(cursor - 1) == scrubTerm;
    verifyFrom(
        isBoundary ? cursor : findBoundary(cursor),
        result -> {
          scrubPosition = result.nextCursor();
          scrubTerm = getTermAt(scrubPosition - 1);
          callback.accept(result);
        });
  }

  private long findBoundary(long position) {
    return Objects.requireNonNullElse(
            index.findFloor(LogPoint::endPosition, position), index.getStart())
        .endPosition();
  }

  /** Pins no segment. Instead, the result is dropped if its entries were removed meanwhile. */
  private void verifyFrom(long boundary, Consumer<ScrubResult> callback) {
    long position = Math.max(boundary, log.getStartPosition());
    if (position >= log.getDurable().endPosition()) {
      callback.accept(ScrubResult.PASS_COMPLETE);
      return;
    }
    LogPoint limit = findLimit(position);
    long durablePosition = log.getDurable().endPosition();
    executors.supplyIo(
        executors.coldRead(),
        () -> verifier.verifyEntries(position, limit),
        step -> {
          DamagedEntry damage = step.damage();
          List<CorruptionException> failures = List.of();
          if (damage != null && getTermAt(damage.position()) == limit.term()) {
            addDamage(damage);
            failures = List.of(damage.cause());
          }
          long endPosition = step.endPosition();
          long nextPosition =
              getTermAt(endPosition - 1) == limit.term() ? endPosition : findBoundary(endPosition);
          // A pass that followed the growing end would never return to the old entries.
          callback.accept(
              new ScrubResult(
                  endPosition < durablePosition ? nextPosition : 0,
                  endPosition - position,
                  failures));
        });
  }

  /** Serves uncommitted entries too, since the receiver accepts only those of its own log. */
  @Override
  public void readCopy(ByteBuf request, long appliedPosition, Consumer<DataCopy> callback) {
    long position = request.readLong();
    long term = request.readLong();
    if (position < log.getStartPosition()) {
      callback.accept(new DataCopy(Status.DISCARDED));
    } else if (term < 0 || getTermAt(position) != term) {
      callback.accept(new DataCopy(Status.ABSENT));
    } else {
      long maxBytes = findLimit(position).endPosition() - position;
      executors.supplyIo(executors.coldRead(), () -> readBytes(position, maxBytes), callback);
    }
  }

  private DataCopy readBytes(long position, long maxBytes) {
    ByteBuf content = Unpooled.buffer();
    try (SegmentCursor cursor = new SegmentCursor(files)) {
      cursor.readBytes(
          position, LogEntry.HEADER_SIZE, Math.clamp(maxBytes, Blocks.SIZE, COPY_BYTES), content);
      int missingBytes = LogEntry.getSize(content, 0) - content.writerIndex();
      if (LogEntry.hasValidHeader(content, 0) && missingBytes > 0) {
        cursor.readBytes(position + content.writerIndex(), 0, missingBytes, content);
      }
    } catch (IOException e) {
      return new DataCopy(Status.DAMAGED);
    }
    return new DataCopy(LogEntry.isIntact(content, 0) ? Status.INTACT : Status.DAMAGED, content);
  }

  /**
   * Overwrites consecutive {@code entries} of one term up to the first that is intact on disk. If
   * all are written, it also examines their successor.
   */
  void overwriteEntries(List<ByteBuf> entries, Consumer<Boolean> callback) {
    int writeEpoch = log.getWriteEpoch();
    long nextPosition = LogEntry.getPoint(entries.getLast(), 0).endPosition();
    long nextTerm = getTermAt(nextPosition);
    pinnedPosition = LogEntry.getPosition(entries.getFirst(), 0);
    // On the log writer, this precedes the entries that follow any later truncation.
    executors.executeIo(
        executors.logWriter(),
        () -> {
          ByteBuf[] damagedEntries =
              entries.stream()
                  .takeWhile(
                      entry ->
                          verifier.findDamage(
                                  LogEntry.getPosition(entry, 0), LogEntry.getTerm(entry, 0))
                              != null)
                  .toArray(ByteBuf[]::new);
          boolean isWritten =
              damagedEntries.length == 0
                  || pipeline.tryOverwriteEntries(
                      Unpooled.copiedBuffer(damagedEntries), writeEpoch);
          boolean isSynced = trySyncDirectory();
          DamagedEntry next = nextTerm < 0 ? null : verifier.findDamage(nextPosition, nextTerm);
          executors
              .replica()
              .execute(
                  () -> {
                    pinnedPosition = Long.MAX_VALUE;
                    if (next != null && getTermAt(nextPosition) == nextTerm) {
                      addDamage(next);
                    }
                    callback.accept(isWritten && isSynced);
                  });
        });
  }

  /** Returns false if disk space is lacking. Blocks. */
  private boolean trySyncDirectory() throws IOException {
    try {
      files.fileSystem().syncDirectory(files.directory());
      return true;
    } catch (DiskFullException e) {
      return false;
    }
  }
}
