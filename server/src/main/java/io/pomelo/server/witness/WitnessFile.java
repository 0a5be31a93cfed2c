package io.pomelo.server.witness;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.node.CommitPoint;
import io.pomelo.storage.StorageExecutors;
import io.pomelo.storage.file.ChecksummedFile;
import io.pomelo.storage.file.FileFormat;
import io.pomelo.storage.file.FileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest commit of some groups, saved in the background. A witness only adds protection, so an
 * I/O failure is logged and stops nothing.
 */
final class WitnessFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(WitnessFile.class);
  private static final FileFormat FORMAT = new FileFormat("PWIT", 1);
  private static final long WRITE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ChecksummedFile file;
  private final StorageExecutors executors;
  private final Clock clock;
  private final Map<Integer, ObservedCommit> commitsByGroupId = new TreeMap<>();
  private boolean isOutdated;
  private boolean isWriting;
  private boolean hasFailed;
  private long nextWriteNanos;

  /** Loads the file. Blocks. */
  WitnessFile(Path path, FileSystem fileSystem, StorageExecutors executors, Clock clock) {
    this.file = new ChecksummedFile(fileSystem, path, FORMAT);
    this.executors = executors;
    this.clock = clock;
    nextWriteNanos = clock.getMonotonicNanos();
    try {
      ByteBuf payload = file.read();
      if (payload != null) {
        decodeCommits(payload);
      }
    } catch (IOException e) {
      LOGGER.warn("Ignoring the witness file {}: {}", path, e.toString());
    }
  }

  /** The record ids follow the list, and may be absent. */
  private void decodeCommits(ByteBuf payload) {
    for (Map.Entry<Integer, CommitPoint> entry :
        Wire.readList(payload, source -> Map.entry(source.readInt(), CommitPoint.decode(source)))) {
      commitsByGroupId.put(
          entry.getKey(),
          new ObservedCommit(entry.getValue(), payload.isReadable() ? payload.readLong() : 0));
    }
  }

  Path getPath() {
    return file.path();
  }

  ObservedCommit getCommit(int groupId) {
    return commitsByGroupId.getOrDefault(groupId, ObservedCommit.NONE);
  }

  void recordCommit(int groupId, ObservedCommit commit) {
    if (commit.isNewerThan(getCommit(groupId))) {
      commitsByGroupId.put(groupId, commit);
      isOutdated = true;
    }
  }

  /** Returns whether the previous write has ended, and began at least an interval ago. */
  boolean isWriteAllowed() {
    return !isWriting && clock.getMonotonicNanos() - nextWriteNanos >= 0;
  }

  /** Starts a write if a commit has changed. */
  void saveChanges() {
    if (!isOutdated) {
      return;
    }
    isOutdated = false;
    isWriting = true;
    nextWriteNanos = clock.getMonotonicNanos() + WRITE_INTERVAL_NANOS;
    Map<Integer, ObservedCommit> commits = new TreeMap<>(commitsByGroupId);
    executors.supplyIo(executors.background(), () -> writeCommits(commits), this::completeWrite);
  }

  /** Returns the cause of a failure, or an empty string. */
  private String writeCommits(Map<Integer, ObservedCommit> commits) {
    try {
      file.fileSystem().createDirectories(Objects.requireNonNull(file.path().getParent()));
      file.write(
          target -> {
            Wire.writeList(
                target,
                commits.entrySet(),
                (buffer, entry) ->
                    entry.getValue().point().encode(buffer.writeInt(entry.getKey())));
            commits.values().forEach(commit -> target.writeLong(commit.recordId()));
          });
      return "";
    } catch (IOException e) {
      return e.toString();
    }
  }

  private void completeWrite(String failure) {
    if (!failure.isEmpty() && !hasFailed) {
      LOGGER.warn(
          "Cannot write the witness file {}, so a rollback may go unnoticed: {}",
          getPath(),
          failure);
    }
    hasFailed = !failure.isEmpty();
    isOutdated |= hasFailed;
    isWriting = false;
  }
}
