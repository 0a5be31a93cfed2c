package io.pomelo.raft.rollback;

import io.netty.buffer.ByteBuf;
import io.pomelo.raft.message.HistoryUpdate.TermBoundary;
import io.pomelo.raft.state.LogPositions;
import io.pomelo.raft.state.PersistentState;
import io.pomelo.storage.log.CommitLog;
import io.pomelo.storage.log.LogEntry;
import io.pomelo.storage.log.LogPoint;
import io.pomelo.storage.log.ReadCallback;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Remembers where committed terms begin, which the log forgets with its prefix. */
final class TermBoundaryRecorder {
  /** The boundaries must fit in the space that is allocated for the vote. */
  private static final int MAX_TERM_BOUNDARIES = 256;

  private final CommitLog log;
  private final PersistentState persistentState;
  private final LogPositions positions;

  /** The boundaries whose unknown checksums have been read, or are being read. */
  private List<TermBoundary> visitedBoundaries = List.of();

  TermBoundaryRecorder(CommitLog log, PersistentState persistentState, LogPositions positions) {
    this.log = log;
    this.persistentState = persistentState;
    this.positions = positions;
  }

  void poll() {
    recordTermBoundaries();
    List<TermBoundary> boundaries = persistentState.getTermBoundaries();
    if (!boundaries.equals(visitedBoundaries)) {
      boundaries.stream()
          .filter(boundary -> boundary.firstChecksum() == 0 && isStored(boundary))
          .filter(boundary -> !visitedBoundaries.contains(boundary))
          .forEach(this::readChecksum);
      visitedBoundaries = boundaries;
    }
  }

  private void recordTermBoundaries() {
    List<TermBoundary> oldBoundaries = persistentState.getTermBoundaries();
    long knownPosition = oldBoundaries.isEmpty() ? -1 : oldBoundaries.getLast().position();
    if (knownPosition >= log.getEndPosition()) {
      // The log was shortened, and a unanimous election may continue it differently.
      persistentState.setTermBoundaries(
          oldBoundaries.stream().filter(known -> known.position() < log.getEndPosition()).toList());
      return;
    }
    List<TermBoundary> boundaries = new ArrayList<>();
    long nextTerm = log.getLast().term();
    for (LogPoint end = log.findTermEnd(nextTerm - 1);
        end != null && end.endPosition() > knownPosition;
        end = log.findTermEnd(nextTerm - 1)) {
      // A boundary that is not durable could be replaced after a crash and a promotion.
      if (end.endPosition() < positions.getDurableCommitPosition()) {
        // A term's first entry has normally just been committed, and so is still cached.
        LogPoint first = log.findPoint(end.index() + 1);
        boundaries.addFirst(
            new TermBoundary(
                end.endPosition(),
                end.term(),
                nextTerm,
                first.index() > end.index() ? first.checksum() : 0));
      }
      nextTerm = end.term();
    }
    if (!boundaries.isEmpty()) {
      boundaries.addAll(0, oldBoundaries);
      persistentState.setTermBoundaries(
          List.copyOf(
              boundaries.subList(
                  Math.max(0, boundaries.size() - MAX_TERM_BOUNDARIES), boundaries.size())));
    }
  }

  private boolean isStored(TermBoundary boundary) {
    return boundary.position() >= log.getStartPosition()
        && boundary.position() < log.getDurable().endPosition();
  }

  /** An unknown checksum matches every other, so it would hide a divergence. */
  private void readChecksum(TermBoundary boundary) {
    log.readEntries(
        boundary.position(),
        LogEntry.HEADER_SIZE,
        new ReadCallback() {
          @Override
          public void onRead(ByteBuf entries) {
            LogPoint first = LogEntry.getPoint(entries, entries.readerIndex());
            entries.release();
            List<TermBoundary> boundaries = new ArrayList<>(persistentState.getTermBoundaries());
            int index = boundaries.indexOf(boundary);
            if (index >= 0 && first.term() == boundary.nextTerm()) {
              boundaries.set(
                  index,
                  new TermBoundary(
                      boundary.position(),
                      boundary.previousTerm(),
                      first.term(),
                      first.checksum()));
              persistentState.setTermBoundaries(List.copyOf(boundaries));
            }
          }

          @Override
          public void onFailure(IOException failure) {
            // The log is repaired, or deleted, by other means. The next start reads it again.
          }
        });
  }
}
