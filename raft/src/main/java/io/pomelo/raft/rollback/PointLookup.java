package io.pomelo.raft.rollback;

import io.netty.buffer.ByteBuf;
import io.pomelo.storage.log.CommitLog;
import io.pomelo.storage.log.LogEntry;
import io.pomelo.storage.log.LogPoint;
import io.pomelo.storage.log.ReadCallback;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Finds the local point that has the term and index of a peer's point. */
final class PointLookup {
  private static final int SCAN_READ_BYTES = 1 << 20;

  private final CommitLog log;
  private final LogPoint peerPoint;
  private @Nullable LogPoint result;
  private Runnable completion = () -> {};

  /** The log must have an entry, or its start, with the term and index of {@code peerPoint}. */
  PointLookup(CommitLog log, LogPoint peerPoint) {
    this.log = log;
    this.peerPoint = peerPoint;
    LogPoint floor = log.findPoint(peerPoint.index());
    if (floor.index() == peerPoint.index()) {
      result = floor;
    } else {
      checkSuccessor(floor);
    }
  }

  LogPoint getPeerPoint() {
    return peerPoint;
  }

  /**
   * Returns the local point, or null while it is being read. If the log is unreadable, this is the
   * peer's point, since repair needs replication to continue.
   */
  @Nullable LogPoint getResult() {
    return result;
  }

  /** Replaces the action that runs when a pending result is known. */
  void setCompletion(Runnable completion) {
    this.completion = completion;
  }

  /** In equal logs, the next entry repeats the point's checksum, which saves the scan. */
  private void checkSuccessor(LogPoint floor) {
    log.readEntries(
        peerPoint.endPosition(),
        LogEntry.HEADER_SIZE,
        new ReadCallback() {
          @Override
          public void onRead(ByteBuf entries) {
            boolean isEqual = LogEntry.isSuccessor(entries, entries.readerIndex(), peerPoint);
            entries.release();
            if (isEqual) {
              complete(peerPoint);
            } else {
              scanFrom(floor);
            }
          }

          @Override
          public void onFailure(IOException failure) {
            scanFrom(floor);
          }
        });
  }

  private void scanFrom(LogPoint start) {
    log.readEntries(
        start.endPosition(),
        SCAN_READ_BYTES,
        new ReadCallback() {
          @Override
          public void onRead(ByteBuf entries) {
            LogPoint point = start;
            for (int offset = entries.readerIndex();
                offset < entries.writerIndex() && point.index() < peerPoint.index();
                offset += LogEntry.getSize(entries, offset)) {
              point = LogEntry.getPoint(entries, offset);
            }
            entries.release();
            if (point.index() < peerPoint.index()) {
              scanFrom(point);
            } else {
              // Another term means that the log was truncated meanwhile.
              complete(
                  point.term() == peerPoint.term() && point.index() == peerPoint.index()
                      ? point
                      : peerPoint);
            }
          }

          @Override
          public void onFailure(IOException failure) {
            complete(peerPoint);
          }
        });
  }

  private void complete(LogPoint point) {
    result = point;
    completion.run();
  }
}
