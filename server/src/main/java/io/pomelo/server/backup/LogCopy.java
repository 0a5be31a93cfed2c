package io.pomelo.server.backup;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.raft.export.LogDescription;
import io.pomelo.server.admin.RemoteReplica;
import io.pomelo.server.backup.BackupManifest.LogChunk;
import io.pomelo.storage.log.LogEntry;
import io.pomelo.storage.log.LogPoint;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * A contiguous range of one group's committed entries. Those are the same on all replicas, so the
 * copy can continue from any of them.
 */
final class LogCopy {
  private final BackupDirectory directory;
  private final CopyPacer pacer;
  private final List<LogChunk> chunks;

  /** The entries after {@link #stored}, up to {@link #last}. */
  private final ByteBuf buffer = Unpooled.buffer();

  private LogPoint stored;
  private LogPoint last;
  private long knownCommitPosition = Long.MAX_VALUE;

  /** Continues an earlier backup's {@code chunks}, as far back as their files exist. */
  LogCopy(BackupDirectory directory, CopyPacer pacer, List<LogChunk> earlierChunks) {
    this.directory = directory;
    this.pacer = pacer;
    chunks =
        new ArrayList<>(
            earlierChunks.reversed().stream()
                .takeWhile(entries -> directory.hasChunk(entries.chunk()))
                .toList()
                .reversed());
    stored = chunks.isEmpty() ? LogPoint.ORIGIN : chunks.getLast().last();
    last = stored;
  }

  long getStartPosition() {
    return (chunks.isEmpty() ? stored : chunks.getFirst().previous()).endPosition();
  }

  long getEndPosition() {
    return last.endPosition();
  }

  /** The next read compares the checksums, if the log that ends at {@code end} is longer. */
  boolean mayBePrefixOf(LogPoint end) {
    return last.endPosition() < end.endPosition() || last.equals(end);
  }

  void restartAt(LogPoint start) {
    chunks.clear();
    buffer.clear();
    stored = start;
    last = start;
  }

  /**
   * Copies one batch of the entries up to {@code maxPosition}, and returns how many committed bytes
   * of them remain. If the source cannot continue the copy, it restarts at the source's first
   * entry.
   */
  long copyBatch(RemoteReplica source, long maxPosition) throws IOException {
    LogDescription log = source.describeLog();
    pacer.addGrowth(Math.max(0, log.commitPosition() - knownCommitPosition));
    knownCommitPosition = log.commitPosition();
    long endPosition = Math.min(maxPosition, log.commitPosition());
    if (last.endPosition() < endPosition) {
      ByteBuf entries = source.readLog(last);
      if (entries.isReadable() && LogEntry.isSuccessor(entries, 0, last)) {
        pacer.paceRead(appendEntries(entries, endPosition));
      } else {
        restartAt(log.start());
      }
    }
    return Math.max(0, endPosition - last.endPosition());
  }

  /** Returns the chunks from the entry that ends at {@code retainedPosition}. */
  List<LogChunk> finishCopy(long retainedPosition) throws IOException {
    storeBuffer();
    return chunks.stream()
        .filter(entries -> entries.last().endPosition() >= retainedPosition)
        .toList();
  }

  private int appendEntries(ByteBuf entries, long endPosition) throws IOException {
    int offset = 0;
    while (offset < entries.writerIndex() && last.endPosition() < endPosition) {
      if (!LogEntry.isIntact(entries, offset) || !LogEntry.isSuccessor(entries, offset, last)) {
        throw new IOException("the entry at position " + last.endPosition() + " arrived damaged");
      }
      last = LogEntry.getPoint(entries, offset);
      buffer.writeBytes(entries, offset, LogEntry.getSize(entries, offset));
      offset += LogEntry.getSize(entries, offset);
    }
    if (buffer.readableBytes() >= BackupDirectory.CHUNK_BYTES) {
      storeBuffer();
    }
    return offset;
  }

  private void storeBuffer() throws IOException {
    if (buffer.isReadable()) {
      chunks.add(new LogChunk(directory.writeChunk(buffer), stored, last));
      stored = last;
      buffer.clear();
    }
  }
}
