package io.pomelo.raft.standby;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.RecoveryEvent;
import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.raft.message.LogMark;
import io.pomelo.raft.message.StreamMessage;
import io.pomelo.raft.state.EntryPayload;
import io.pomelo.raft.state.GroupView;
import io.pomelo.raft.state.LogPositions;
import io.pomelo.raft.state.PersistentState;
import io.pomelo.raft.state.ReplicaContext;
import io.pomelo.storage.log.CommitLog;
import io.pomelo.storage.log.LogEntry;
import io.pomelo.storage.log.LogPoint;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends a stream to the log of a replica that takes no part in Raft. Entries beyond the commit
 * position count as unverified until a source confirms or replaces them.
 */
final class StreamReceiver {
  private static final Logger LOGGER = LoggerFactory.getLogger(StreamReceiver.class);
  private static final long DIVERGENCE_RETRY_MS = 3000;
  private static final long REBUILD_RETRY_MS = 500;
  private static final int MAX_PENDING_MARKS = 256;

  /** A peer that cannot finish its rebuild must not keep a majority of the standby behind. */
  private static final long MAX_REBUILD_WAIT_MS = TimeUnit.MINUTES.toMillis(30);

  private final ReplicaContext context;
  private final CommitLog log;
  private final PersistentState persistentState;
  private final GroupView group;
  private final LogPositions positions;

  /** Marks whose position is not stored yet, oldest first. */
  private final Deque<LogMark> pendingMarks = new ArrayDeque<>();

  private LogMark newestMark = LogMark.NONE;
  private long storedTimeMs;
  private long streamId;
  private LogPoint streamStart = LogPoint.ORIGIN;
  private boolean isDiverged;
  private long retryTimeMs;

  /** The end of the wait for a peer's rebuild, or 0 if the stream has continued since. */
  private long rebuildDeadlineMs;

  StreamReceiver(
      ReplicaContext context,
      CommitLog log,
      PersistentState persistentState,
      GroupView group,
      LogPositions positions) {
    this.context = context;
    this.log = log;
    this.persistentState = persistentState;
    this.group = group;
    this.positions = positions;
  }

  /** Makes the next status subscribe again, after the local log's last entry. */
  void restartStream() {
    restartStream(log.getLast());
  }

  private void restartStream(LogPoint start) {
    streamId = context.environment().random().nextLong(1, Long.MAX_VALUE);
    streamStart = start;
  }

  /** Returns 0 while no stream is expected. */
  long getStreamId() {
    return context.getTimeMs() < retryTimeMs ? 0 : streamId;
  }

  LogPoint getStreamStart() {
    return streamStart;
  }

  long getWindowStartPosition() {
    return Math.min(log.getDurable().endPosition(), positions.getMaxReportedPosition());
  }

  /** Returns whether the source's log lacks entries that this replica must not give up. */
  boolean isDiverged() {
    return isDiverged;
  }

  LogMark getNewestMark() {
    return newestMark;
  }

  LogMark computeStoredMark() {
    if (persistentState.isRebuilding() || isDiverged) {
      return LogMark.NONE;
    }
    long position = positions.getDurableCommitPosition();
    while (!pendingMarks.isEmpty() && pendingMarks.getFirst().position() <= position) {
      storedTimeMs = pendingMarks.removeFirst().timeMs();
      // Any forgotten vote was of an earlier epoch, and the log is as the primary has just had it.
      persistentState.setRestored(false);
    }
    return new LogMark(position, storedTimeMs);
  }

  /** {@code hasPrecedingRebuild} tells whether to keep a state that the source cannot continue. */
  void handleBatch(StreamMessage.Batch batch, BooleanSupplier hasPrecedingRebuild) {
    if (batch.streamId() != getStreamId()) {
      return;
    }
    LogPoint previous = batch.previous();
    if (!containsEntry(previous)
        && !tryRestartLog(previous, batch.startPosition(), hasPrecedingRebuild)) {
      return;
    }
    rebuildDeadlineMs = 0;
    LogPoint last = appendEntries(previous, batch.entries());
    if (last == null) {
      return;
    }
    // A source that lags says nothing about the end of this log.
    isDiverged &= last.endPosition() < log.getEndPosition();
    streamStart = last;
    positions.raiseCommitPosition(last.endPosition());
    positions.recordSourcePositions(batch.servedPosition(), batch.startPosition());

    recordMark(batch.mark());
  }

  /** Entries up to the log's start are committed, so they equal those of every source. */
  private boolean containsEntry(LogPoint point) {
    return point.index() < log.getStart().index() || log.getTerm(point.index()) == point.term();
  }

  /**
   * Returns false, and asks for an earlier point, if the source has the missing entries. It also
   * returns false while another replica's rebuild precedes this one.
   */
  private boolean tryRestartLog(
      LogPoint previous, long sourceStartPosition, BooleanSupplier hasPrecedingRebuild) {
    if (previous.index() <= log.getLast().index()
        && previous.endPosition() <= positions.getCommitPosition()) {
      recordDivergence(previous);
      return false;
    }
    if (previous.endPosition() > sourceStartPosition) {
      restartStream(Objects.requireNonNullElse(log.findTermEnd(previous.term()), log.getStart()));
      return false;
    }
    if (tryPostponeRebuild(hasPrecedingRebuild)) {
      return false;
    }
    LOGGER.info(
        RecoveryEvent.LOG_RESTARTED.getMarker(),
        "{} needs a snapshot: its log ends at position {}, and its source's starts at {}",
        context.name(),
        log.getEndPosition(),
        previous.endPosition());
    persistentState.beginRebuild(log);
    log.reset(previous, () -> {});
    return true;
  }

  /**
   * Keeps a complete state while a peer's rebuild precedes this one. The first attempt always
   * waits, because several replicas may have become relays at once, and only one of them remains
   * so.
   */
  private boolean tryPostponeRebuild(BooleanSupplier hasPrecedingRebuild) {
    if (persistentState.isRebuilding() || log.getLast().index() == 0) {
      return false;
    }
    long nowMs = context.getTimeMs();
    if (rebuildDeadlineMs == 0) {
      rebuildDeadlineMs = nowMs + MAX_REBUILD_WAIT_MS;
    } else if (nowMs >= rebuildDeadlineMs || !hasPrecedingRebuild.getAsBoolean()) {
      return false;
    }
    retryTimeMs = nowMs + REBUILD_RETRY_MS;
    restartStream();
    return true;
  }

  /** Returns the last point that both logs have, or null if the stream cannot continue. */
  private @Nullable LogPoint appendEntries(LogPoint previous, ByteBuf entries) {
    LogPoint last = previous;
    for (int offset = entries.readerIndex(); ; offset += LogEntry.getSize(entries, offset)) {
      // Checksums are chained, so the last shared entry vouches for all earlier ones.
      if (last.index() == log.getLast().index() && !last.equals(log.getLast())) {
        recordDivergence(last);
        return null;
      }
      if (offset == entries.writerIndex()) {
        return last;
      }
      if (!LogEntry.isIntact(entries, offset)) {
        LOGGER.warn("{} received a damaged entry after {}", context.name(), last);
        restartStream();
        return null;
      }
      LogPoint point = LogEntry.getPoint(entries, offset);
      if (!LogEntry.isSuccessor(entries, offset, last)
          || (!containsEntry(point) && !tryTruncate(last, point))) {
        recordDivergence(last);
        return null;
      }
      if (point.index() > log.getLast().index()) {
        log.append(entries, offset);
        group.setMembership(EntryPayload.getMembership(entries, offset));
        group.getLogClock().recordTimestamp(LogEntry.getTimestampMs(entries, offset));
        group.getLogClock().confirmTimestamp();
      }
      last = point;
    }
  }

  /** A source that was restored from a backup may lack entries that only look unverified. */
  private boolean tryTruncate(LogPoint shared, LogPoint replacement) {
    if (log.getLast().index() == shared.index()) {
      return true;
    }
    if (shared.endPosition() < positions.getCommitPosition()
        || RestoreGeneration.getGeneration(replacement.term())
            > RestoreGeneration.getGeneration(log.getLast().term())) {
      return false;
    }
    log.truncateAfter(shared);
    return true;
  }

  private void recordDivergence(LogPoint point) {
    if (!isDiverged) {
      LOGGER.error(
          "{} has a log that diverges from its source's near position {}",
          context.name(),
          point.endPosition());
    }
    isDiverged = true;
    retryTimeMs = context.getTimeMs() + DIVERGENCE_RETRY_MS;
    restartStream();
  }

  private void recordMark(LogMark mark) {
    if (mark.timeMs() == 0 || mark.equals(newestMark)) {
      return;
    }
    newestMark = mark;
    group.recordLeaderContact();
    if (pendingMarks.size() == MAX_PENDING_MARKS) {
      pendingMarks.removeLast();
    }
    pendingMarks.addLast(mark);
  }
}
