package io.pomelo.raft.state;

import io.netty.buffer.ByteBuf;
import io.pomelo.raft.config.Membership;
import io.pomelo.raft.config.ReplicaEnvironment;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.log.CommitLog;
import io.pomelo.storage.log.LogOptions;
import io.pomelo.storage.log.LogPoint;
import java.io.IOException;
import java.nio.file.Path;

/** An open log, with the membership of its last entry. */
public record StoredLog(CommitLog log, Membership membership) {
  public static Path resolveDirectory(Path replicaDirectory) {
    return replicaDirectory.resolve("log");
  }

  /**
   * Recovers the log, verifying its last entry and all entries after {@code verifiedPoint}. An
   * empty log has {@code initialMembership}. Blocks.
   */
  public static StoredLog open(
      Path directory,
      LogOptions options,
      LogPoint verifiedPoint,
      Membership initialMembership,
      ReplicaEnvironment environment)
      throws IOException {
    CommitLog log;
    try {
      log =
          CommitLog.open(
              directory,
              options,
              verifiedPoint,
              environment.fileSystem(),
              environment.executors(),
              environment.allocator(),
              environment.clock());
    } catch (CorruptionException e) {
      throw e.toStartupFailure();
    }
    try {
      return new StoredLog(log, readMembership(log, initialMembership));
    } catch (IOException | RuntimeException e) {
      LogPoint earlierPoint = log.findPoint(log.getLast().index() - 1);
      log.close();
      if (e instanceof CorruptionException && earlierPoint.index() < verifiedPoint.index()) {
        // Recovery skipped the damaged entry. When it sees the damage, it shortens the log.
        return open(directory, options, earlierPoint, initialMembership, environment);
      }
      throw e;
    }
  }

  private static Membership readMembership(CommitLog log, Membership initialMembership)
      throws IOException {
    ByteBuf lastEntry = log.readLastEntry();
    if (lastEntry == null) {
      return initialMembership;
    }
    try {
      return EntryPayload.getMembership(lastEntry, lastEntry.readerIndex());
    } finally {
      lastEntry.release();
    }
  }
}
