package io.pomelo.raft;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Clock;
import io.pomelo.raft.apply.StateDirectories;
import io.pomelo.raft.config.Membership;
import io.pomelo.raft.state.EntryPayload;
import io.pomelo.raft.state.PersistentState;
import io.pomelo.raft.state.StoredLog;
import io.pomelo.storage.CallerExecutors;
import io.pomelo.storage.file.FileSystem;
import io.pomelo.storage.log.CommitLog;
import io.pomelo.storage.log.LogEntry;
import io.pomelo.storage.log.LogOptions;
import io.pomelo.storage.log.LogPoint;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Creates a replica's directory from copied entries and checkpoint files. The replica counts as
 * restored, so its group begins a restore generation. Methods block.
 */
public final class ReplicaImport implements AutoCloseable {
  private final CallerExecutors executors = new CallerExecutors();
  private final Path directory;
  private final FileSystem fileSystem;
  private final Path stateDirectory;
  private final CommitLog log;
  private long lastTimestampMs;

  /** Creates a log whose first entry will follow {@code start}. */
  public ReplicaImport(
      Path directory, FileSystem fileSystem, LogOptions options, Clock clock, LogPoint start)
      throws IOException {
    this.directory = directory;
    this.fileSystem = fileSystem;
    Replica.createEmptyVoter(directory, fileSystem);
    stateDirectory = new StateDirectories(fileSystem, directory).recoverCurrent(_ -> {});
    log =
        CommitLog.open(
            StoredLog.resolveDirectory(directory),
            options,
            LogPoint.ORIGIN,
            fileSystem,
            executors.getExecutors(),
            ByteBufAllocator.DEFAULT,
            clock);
    log.reset(start, () -> {});
  }

  /** Returns where the caller writes the checkpoint's files. */
  public Path getStateDirectory() {
    return stateDirectory;
  }

  /** Appends whole entries, and returns when they are durable. */
  public void appendEntries(ByteBuf entries) throws IOException {
    for (int offset = 0;
        offset < entries.writerIndex();
        offset += LogEntry.getSize(entries, offset)) {
      log.append(entries, offset);
      lastTimestampMs = LogEntry.getTimestampMs(entries, offset);
      if (log.getEndPosition() - log.getDurable().endPosition() >= log.getSegmentSize() / 2) {
        syncLog();
      }
    }
    syncLog();
  }

  /** Ends the log with an entry that depends only on that log and {@code membership}. */
  public void appendMembership(Membership membership) throws IOException {
    ByteBuf entry = Unpooled.buffer();
    EntryPayload.beginEntry(entry, membership);
    LogEntry.seal(
        entry, log.getLast(), EntryPayload.ENTRY_TYPE, log.getLast().term() + 1, lastTimestampMs);
    appendEntries(entry);
    PersistentState.recordImport(directory, fileSystem, executors.getExecutors(), log.getLast());
  }

  private void syncLog() throws IOException {
    while (!log.getDurable().equals(log.getLast())) {
      log.poll();
      executors.runTasks();
      if (log.isDiskFull()) {
        throw new IOException("the device of " + directory + " is full");
      }
    }
  }

  @Override
  public void close() {
    log.close();
  }
}
