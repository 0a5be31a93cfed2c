package io.pomelo.raft.state;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.RecoveryEvent;
import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.Wire;
import io.pomelo.raft.config.ReplicaEnvironment;
import io.pomelo.raft.message.HistoryUpdate.StoredPrefix;
import io.pomelo.raft.message.HistoryUpdate.TermBoundary;
import io.pomelo.raft.message.MessageHeader;
import io.pomelo.storage.StorageExecutors;
import io.pomelo.storage.file.FileHandle;
import io.pomelo.storage.file.FileIdentity;
import io.pomelo.storage.file.FileSystem;
import io.pomelo.storage.file.OpenMode;
import io.pomelo.storage.log.CommitLog;
import io.pomelo.storage.log.LogMetadata;
import io.pomelo.storage.log.LogPoint;
import io.pomelo.storage.log.VoteState;
import io.pomelo.storage.log.VoteStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The consensus state outside the log: term, vote, whether the directory is a restored copy, and
 * the prefixes that the voters have stored. A change is visible at once and becomes durable later.
 */
public final class PersistentState {
  private static final Logger LOGGER = LoggerFactory.getLogger(PersistentState.class);

  /** An empty file that is never rewritten, so only copying the directory changes its identity. */
  private static final String COPY_DETECTION_FILE = "copy-detection";

  private final VoteStore store;
  private final RandomGenerator random;
  private final FileIdentity fileIdentity;
  private long term;
  private int votedFor;
  private long restoreId = MessageHeader.NOT_RESTORED;
  private List<StoredPrefix> storedPrefixes = List.of();
  private List<TermBoundary> termBoundaries = List.of();

  /** While the log has no checkpoint, the last point that a leader may have counted. */
  private @Nullable LogPoint pointBeforeRebuild;

  /** The membership entry that a restore from a backup has appended, and no leader has written. */
  private @Nullable LogPoint importedPoint;

  private long voteCount;
  private long durableVoteCount;

  private PersistentState(VoteStore store, RandomGenerator random, FileIdentity fileIdentity) {
    this.store = store;
    this.random = random;
    this.fileIdentity = fileIdentity;
    term = store.getState().term();
    votedFor = store.getState().votedFor();
    ByteBuf attachment = Unpooled.wrappedBuffer(store.getState().attachment());
    if (attachment.isReadable()) {
      boolean wasRestored = attachment.readBoolean();
      FileIdentity savedIdentity = new FileIdentity(attachment.readLong(), attachment.readLong());
      storedPrefixes = Wire.readList(attachment, StoredPrefix::decode);
      pointBeforeRebuild = attachment.readBoolean() ? LogPoint.decode(attachment) : null;
      termBoundaries = TermBoundary.decodeOptionalList(attachment);
      importedPoint = attachment.isReadable() ? LogPoint.decode(attachment) : null;
      if (wasRestored || !savedIdentity.equals(fileIdentity)) {
        restoreId = drawRestoreId();
      }
    }
  }

  /**
   * A replica that has lost its vote or its sync markers may have forgotten promises, so it becomes
   * a restored one.
   */
  public static PersistentState open(Path directory, ReplicaEnvironment environment)
      throws IOException {
    FileSystem fileSystem = environment.fileSystem();
    Path file = directory.resolve(COPY_DETECTION_FILE);
    Path logDirectory = StoredLog.resolveDirectory(directory);
    // The log is created after the vote, so a missing vote is otherwise that of a new replica.
    if (fileSystem.exists(logDirectory) && replaceLostVote(directory, fileSystem)) {
      LOGGER.warn(
          RecoveryEvent.VOTE_OR_MARKER_LOST.getMarker(),
          "Neither vote file in {} is intact; the replica catches up before it votes",
          directory);
    }
    LogMetadata.replaceLostMarkers(
        logDirectory, fileSystem, () -> markRestored(directory, environment));
    if (!fileSystem.exists(file)) {
      try (FileHandle handle = fileSystem.open(file, OpenMode.WRITE)) {
        handle.sync();
      }
    }
    fileSystem.syncDirectory(directory);
    return new PersistentState(
        VoteStore.open(directory, fileSystem, environment.executors()),
        environment.random(),
        fileSystem.getFileIdentity(file));
  }

  /** Writes the vote of a restored replica unless a vote is intact, and returns whether it did. */
  public static boolean replaceLostVote(Path directory, FileSystem fileSystem) throws IOException {
    return VoteStore.replaceLostState(directory, fileSystem, encodeRestoredState(null));
  }

  /** Writes the vote of a replica whose log a restore has ended with {@code importedPoint}. */
  public static void recordImport(
      Path directory, FileSystem fileSystem, StorageExecutors executors, LogPoint importedPoint)
      throws IOException {
    VoteStore.open(directory, fileSystem, executors)
        .saveBlocking(encodeRestoredState(importedPoint));
  }

  private static VoteState encodeRestoredState(@Nullable LogPoint importedPoint) {
    return encodeState(
        0,
        GroupView.NO_NODE,
        /* isRestored= */ true,
        new FileIdentity(0, 0),
        List.of(),
        /* pointBeforeRebuild= */ null,
        List.of(),
        importedPoint);
  }

  /**
   * Has no effect on a replica that has never saved a vote, since that has acknowledged nothing.
   */
  private static void markRestored(Path directory, ReplicaEnvironment environment)
      throws IOException {
    VoteStore store = VoteStore.open(directory, environment.fileSystem(), environment.executors());
    VoteState state = store.getState();
    if (state.term() > 0) {
      LOGGER.warn(
          RecoveryEvent.VOTE_OR_MARKER_LOST.getMarker(),
          "The log in {} has lost a sync marker; the replica catches up before it votes",
          directory);
      ByteBuf attachment = Unpooled.copiedBuffer(state.attachment()).setBoolean(0, true);
      store.saveBlocking(
          new VoteState(state.term(), state.votedFor(), ByteBufUtil.getBytes(attachment)));
    }
  }

  public long getTerm() {
    return term;
  }

  public int getVotedFor() {
    return votedFor;
  }

  public void setVote(long term, int votedFor) {
    this.term = term;
    this.votedFor = votedFor;
    saveVote();
  }

  /**
   * Responses wait for this change as for a vote, so no entry counts while an older point is on
   * disk.
   */
  public void setPointBeforeRebuild(@Nullable LogPoint point) {
    if (!Objects.equals(point, pointBeforeRebuild)) {
      pointBeforeRebuild = point;
      saveVote();
    }
  }

  private void saveVote() {
    voteCount++;
    saveState();
  }

  /** Returns whether the current term and vote would survive a power loss. */
  public boolean isVoteDurable() {
    return durableVoteCount == voteCount;
  }

  /** Returns whether the directory may have forgotten votes or acknowledged entries. */
  public boolean isRestored() {
    return restoreId != MessageHeader.NOT_RESTORED;
  }

  public long getRestoreId() {
    return restoreId;
  }

  public void setRestored(boolean isRestored) {
    if (isRestored != isRestored()) {
      restoreId = isRestored ? drawRestoreId() : MessageHeader.NOT_RESTORED;
      importedPoint = null;
      saveState();
    }
  }

  public List<StoredPrefix> getStoredPrefixes() {
    return storedPrefixes;
  }

  public void setStoredPrefixes(List<StoredPrefix> storedPrefixes) {
    this.storedPrefixes = storedPrefixes;
    saveState();
  }

  public List<TermBoundary> getTermBoundaries() {
    return termBoundaries;
  }

  public void setTermBoundaries(List<TermBoundary> termBoundaries) {
    this.termBoundaries = termBoundaries;
    saveState();
  }

  public void rewriteFiles() {
    saveState();
  }

  private long drawRestoreId() {
    return random.nextLong(1, Long.MAX_VALUE);
  }

  private void saveState() {
    long savedVoteCount = voteCount;
    store.save(
        encodeState(
            term,
            votedFor,
            isRestored(),
            fileIdentity,
            storedPrefixes,
            pointBeforeRebuild,
            termBoundaries,
            importedPoint),
        () -> durableVoteCount = savedVoteCount);
  }

  private static VoteState encodeState(
      long term,
      int votedFor,
      boolean isRestored,
      FileIdentity fileIdentity,
      List<StoredPrefix> storedPrefixes,
      @Nullable LogPoint pointBeforeRebuild,
      List<TermBoundary> termBoundaries,
      @Nullable LogPoint importedPoint) {
    ByteBuf attachment = Unpooled.buffer().writeBoolean(isRestored);
    attachment.writeLong(fileIdentity.inode()).writeLong(fileIdentity.creationTimeNanos());
    Wire.writeList(attachment, storedPrefixes);
    attachment.writeBoolean(pointBeforeRebuild != null);
    if (pointBeforeRebuild != null) {
      pointBeforeRebuild.encode(attachment);
    }
    Wire.writeList(attachment, termBoundaries);
    if (isRestored && importedPoint != null) {
      importedPoint.encode(attachment);
    }
    return new VoteState(term, votedFor, ByteBufUtil.getBytes(attachment));
  }

  /**
   * Returns the point that a candidate's log must reach to get this node's vote. It covers every
   * entry that the node has acknowledged, including entries that it has since lost to corruption.
   */
  public LogPoint getVotingPoint(CommitLog log) {
    LogPoint last = Objects.requireNonNullElse(pointBeforeRebuild, getLastReplicatedPoint(log));
    LogPoint lost = log.getLostPoint();
    return lost != null && lost.isNewerThan(last) ? lost : last;
  }

  /**
   * Returns the end of the log without a last entry that a restore has appended. A surviving
   * replica may have other entries of that entry's term, or more of the previous one.
   */
  public LogPoint getLastReplicatedPoint(CommitLog log) {
    LogPoint last = log.getLast();
    return last.equals(importedPoint) ? log.findPoint(last.index() - 1) : last;
  }

  /**
   * Records that the log starts after the newest checkpoint. The node then cannot lead, so the
   * entries that it receives count neither toward commits nor against candidates.
   */
  public void beginRebuild(CommitLog log) {
    setPointBeforeRebuild(getVotingPoint(log));
  }

  public void endRebuild() {
    setPointBeforeRebuild(null);
  }

  public boolean isRebuilding() {
    return pointBeforeRebuild != null;
  }

  /** Returns the first term of the next restore generation. */
  public long computeRestoreTerm(Clock clock) {
    return RestoreGeneration.computeNextValue(getTerm(), clock.getWallTimeMs());
  }
}
