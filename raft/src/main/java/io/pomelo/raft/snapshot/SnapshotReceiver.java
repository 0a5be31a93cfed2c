package io.pomelo.raft.snapshot;

import io.netty.buffer.ByteBufUtil;
import io.pomelo.protocol.RecoveryEvent;
import io.pomelo.protocol.TokenBucket;
import io.pomelo.raft.apply.StateDirectories;
import io.pomelo.raft.message.SnapshotMessage;
import io.pomelo.raft.message.SnapshotMessage.Chunk;
import io.pomelo.raft.message.SnapshotMessage.ChunkRequest;
import io.pomelo.raft.message.SnapshotMessage.Manifest;
import io.pomelo.raft.message.SnapshotMessage.ManifestPart;
import io.pomelo.raft.message.SnapshotMessage.ManifestRequest;
import io.pomelo.raft.state.GroupView;
import io.pomelo.raft.state.LogPositions;
import io.pomelo.raft.state.PeerMessenger;
import io.pomelo.raft.state.PersistentState;
import io.pomelo.raft.state.ReplicaContext;
import io.pomelo.storage.StorageExecutors;
import io.pomelo.storage.WriteQueue;
import io.pomelo.storage.checkpoint.CheckpointFile;
import io.pomelo.storage.log.CommitLog;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches a checkpoint for a replica whose log starts after its own. The retained log, which is far
 * larger, arrives first through ordinary replication, so the sender pins its checkpoint only
 * briefly.
 */
public final class SnapshotReceiver {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotReceiver.class);
  private static final long RETRY_INTERVAL_MS = 500;
  private static final long MAX_RETRY_INTERVAL_MS = 8000;
  private static final int MAX_CHUNK_ATTEMPTS = 10;

  private enum Phase {
    AWAITING_CHUNK,
    WRITING,
    AWAITING_LOG,
    INSTALLING
  }

  private final ReplicaContext context;
  private final CommitLog log;
  private final PersistentState persistentState;
  private final GroupView group;
  private final LogPositions positions;
  private final PeerMessenger messenger;
  private final StateDirectories directories;
  private final Consumer<Path> onInstalled;
  private final StorageExecutors executors;
  private final WriteQueue writes;
  private final TokenBucket rate;
  private @Nullable Download download;

  /** The received parts of the manifest {@link #partialSnapshotId}, by their first index. */
  private final Map<Integer, List<CheckpointFile>> manifestParts = new TreeMap<>();

  private long partialSnapshotId;
  private long partialLogStartPosition;
  private long nextRequestTimeMs;
  private long retryIntervalMs = RETRY_INTERVAL_MS;

  /** When the awaited manifest or chunk was first requested. */
  private long firstRequestTimeMs = Long.MAX_VALUE;

  private long lastLatencyMs;

  /**
   * A pause can let the leader delete entries that this log needs, so no other follows until a
   * download without a pause has been installed.
   */
  private boolean wasLogPaused;

  private boolean isDiscardingState;

  /**
   * Whether chunks are fetched without being stored. The old state may hold the last copy of what
   * the sender cannot read, so it is discarded only after the sender has read the whole snapshot.
   */
  private boolean isProbingSender;

  /** {@code onInstalled} receives the new state directory once it is durably the current one. */
  public SnapshotReceiver(
      ReplicaContext context,
      CommitLog log,
      PersistentState persistentState,
      GroupView group,
      LogPositions positions,
      PeerMessenger messenger,
      StateDirectories directories,
      Consumer<Path> onInstalled) {
    this.context = context;
    this.log = log;
    this.persistentState = persistentState;
    this.group = group;
    this.positions = positions;
    this.messenger = messenger;
    this.directories = directories;
    this.onInstalled = onInstalled;
    executors = context.environment().executors();
    writes = new WriteQueue(executors, executors.background());
    rate = context.createTokenBucket(context.options().rebuildBytesPerSecond());
  }

  /**
   * Called only while the node is rebuilding. {@code headroomBytes} does not account for the
   * download. {@code hasOldState} is false if the current state has no checkpoint.
   */
  public void poll(long headroomBytes, boolean hasOldState) {
    isProbingSender = hasOldState && !isDiscardingState && needsSpaceOfOldState(headroomBytes);
    if (isProbingSender && download != null && download.readableBytes >= download.files.getSize()) {
      discardOldState();
    }
    if (isDiscardingState) {
      return;
    }
    if (download != null) {
      download.limitLogGrowth(headroomBytes);
      download.poll();
      return;
    }
    // Ends the pause of an abandoned download, or of the catch-up before this rebuild.
    positions.setMaxReportedPosition(Long.MAX_VALUE);
    // No checkpoint of the leader needs these entries, and the disk may not hold them all.
    log.deletePrefix(Math.min(positions.getLeaderStartPosition(), positions.getCommitPosition()));
    int leaderId = group.getLeaderId();
    long lagBytes = positions.getGroupCommitPosition() - positions.getCommitPosition();
    if (leaderId != GroupView.NO_NODE
        && (isProbingSender || lagBytes <= context.options().maxInflightBytes())
        && context.getTimeMs() >= nextRequestTimeMs) {
      sendRequest(leaderId, createManifestRequest());
    }
  }

  private ManifestRequest createManifestRequest() {
    int firstIndex = 0;
    // The log may have lost a prefix that the partly received checkpoint needs.
    if (log.getStartPosition() == partialLogStartPosition) {
      while (!manifestParts.getOrDefault(firstIndex, List.of()).isEmpty()) {
        firstIndex += manifestParts.getOrDefault(firstIndex, List.of()).size();
      }
    }
    return new ManifestRequest(log.getStartPosition(), partialSnapshotId, firstIndex);
  }

  /** With a log from position 0, an empty state would replay that instead of being rebuilt. */
  private boolean needsSpaceOfOldState(long headroomBytes) {
    if (log.getStartPosition() == 0 || (download != null && download.phase == Phase.INSTALLING)) {
      return false;
    }
    long missingBytes = download == null ? 0 : download.files.getSize() - download.offset;
    // A small snapshot frees the log sooner if it is fetched only once.
    boolean exceedsBudget =
        download != null
            && missingBytes > 0
            && download.files.getSize()
                > Math.max(headroomBytes, context.options().minFreeDiskBytes());
    return log.isDiskFull()
        || exceedsBudget
        || log.getAvailableDiskBytes() < missingBytes + context.options().minFreeDiskBytes();
  }

  /**
   * Installs an empty state, after which the rebuild continues as on an erased disk. The write has
   * its own queue, because a chunk may be waiting for the space that it frees.
   */
  private void discardOldState() {
    LOGGER.warn(
        "{} deletes its old state, because the disk or its budget cannot also hold the snapshot",
        context.name());
    isDiscardingState = true;
    if (download != null && download.offset == 0) {
      // The probe has outlasted the pin of the checkpoint's own file, which is fetched first.
      download = null;
      nextRequestTimeMs = 0;
    }
    Path directory = directories.allocatePath();
    new WriteQueue(executors, executors.background())
        .submitTask(
            () -> directories.makeCurrent(directory),
            () -> {
              isDiscardingState = false;
              onInstalled.accept(directory);
            });
  }

  public void handleManifest(int senderId, Manifest manifest) {
    recordResponse(/* isExpected= */ download == null);
    if (download != null
        && download.offset == 0
        && download.senderId == senderId
        && download.manifest.snapshotId() != manifest.snapshotId()) {
      // The sender serves only the manifest of the latest request.
      download = null;
      positions.setMaxReportedPosition(Long.MAX_VALUE);
    }
    if (download == null && persistentState.isRebuilding()) {
      download = new Download(senderId, manifest);
      nextRequestTimeMs = 0;
      LOGGER.info(
          RecoveryEvent.SNAPSHOT_REQUESTED.getMarker(),
          "{} fetches the checkpoint at position {} from node {}: {} files, {} bytes",
          context.name(),
          manifest.appliedPosition(),
          senderId,
          manifest.files().size(),
          download.files.getSize());
    }
  }

  public void handleManifestPart(int senderId, ManifestPart part) {
    Manifest content = part.content();
    if (content.snapshotId() != partialSnapshotId) {
      partialSnapshotId = content.snapshotId();
      partialLogStartPosition = log.getStartPosition();
      manifestParts.clear();
    }
    manifestParts.put(part.firstIndex(), content.files());
    if (manifestParts.values().stream().mapToInt(List::size).sum() == part.fileCount()) {
      List<CheckpointFile> files = manifestParts.values().stream().flatMap(List::stream).toList();
      manifestParts.clear();
      handleManifest(
          senderId, new Manifest(content.snapshotId(), content.appliedPosition(), files));
    }
  }

  public void handleChunk(Chunk chunk) {
    recordResponse(download != null && download.tryAcceptChunk(chunk));
  }

  /** The download ends at its next timeout, which limits the rate of restarts. */
  public void handleExpiry(long snapshotId) {
    if (download != null && download.manifest.snapshotId() == snapshotId) {
      download.attemptCount = MAX_CHUNK_ATTEMPTS;
    }
  }

  /**
   * An unexpected response shows that a request was repeated although its response was only slow.
   * The interval then follows the latency, or duplicates would fill the link.
   */
  private void recordResponse(boolean isExpected) {
    long latencyMs = Math.max(0, context.getTimeMs() - firstRequestTimeMs);
    if (isExpected) {
      lastLatencyMs = latencyMs;
      firstRequestTimeMs = Long.MAX_VALUE;
    } else {
      retryIntervalMs =
          Math.clamp(
              2 * Math.max(latencyMs, lastLatencyMs),
              retryIntervalMs,
              Math.min(2 * retryIntervalMs, MAX_RETRY_INTERVAL_MS));
    }
  }

  private void sendRequest(int senderId, SnapshotMessage request) {
    nextRequestTimeMs = context.getTimeMs() + retryIntervalMs;
    firstRequestTimeMs = Math.min(firstRequestTimeMs, context.getTimeMs());
    messenger.sendMessage(senderId, request);
  }

  private final class Download {
    private final int senderId;
    private final Manifest manifest;
    private final SnapshotFiles files;
    private final long logStartPosition = log.getStartPosition();

    private final boolean mayPauseLog = !wasLogPaused;

    private Phase phase = Phase.AWAITING_CHUNK;
    private long offset;
    private int attemptCount;

    /** The length of the prefix that the sender has read; at least {@code offset}. */
    private long readableBytes;

    Download(int senderId, Manifest manifest) {
      this.senderId = senderId;
      this.manifest = manifest;
      files =
          new SnapshotFiles(
              context.environment().fileSystem(), directories.allocatePath(), manifest.files());
    }

    /**
     * Pauses replication if the log, which cannot be shortened now, would leave no space for the
     * files.
     */
    void limitLogGrowth(long headroomBytes) {
      if (log.getStartPosition() != logStartPosition) {
        positions.setMaxReportedPosition(Long.MAX_VALUE);
      } else if (mayPauseLog && !wasLogPaused && headroomBytes < files.getSize() && isLogReady()) {
        wasLogPaused = true;
        positions.setMaxReportedPosition(positions.getDurableCommitPosition());
      }
    }

    void poll() {
      if ((isProbingSender || phase == Phase.AWAITING_CHUNK)
          && context.getTimeMs() >= nextRequestTimeMs
          && isWithinRate()) {
        // Without the sender, the new leader may be unable to commit until this node is rebuilt.
        int leaderId = group.getLeaderId();
        boolean isSenderReplaced = leaderId != GroupView.NO_NODE && leaderId != senderId;
        if (++attemptCount <= (isSenderReplaced ? 1 : MAX_CHUNK_ATTEMPTS)) {
          sendRequest(senderId, new ChunkRequest(manifest.snapshotId(), getRequestedOffset()));
        } else {
          abandonFiles();
        }
      } else if (phase == Phase.AWAITING_LOG && isLogReady()) {
        installFiles();
      }
    }

    private long getRequestedOffset() {
      return isProbingSender ? readableBytes : offset;
    }

    boolean tryAcceptChunk(Chunk chunk) {
      if ((!isProbingSender && phase != Phase.AWAITING_CHUNK)
          || chunk.snapshotId() != manifest.snapshotId()
          || chunk.offset() != getRequestedOffset()) {
        return false;
      }
      int length = chunk.content().readableBytes();
      rate.removeTokens(length);
      readableBytes = Math.max(readableBytes, chunk.offset() + length);
      if (isProbingSender) {
        attemptCount = 0;
        nextRequestTimeMs = 0;
        return true;
      }
      byte[] content = ByteBufUtil.getBytes(chunk.content());
      phase = Phase.WRITING;
      offset += content.length;
      writes.submitTask(() -> files.writeChunk(chunk.offset(), content), this::finishChunk);
      return true;
    }

    private void finishChunk() {
      if (download != this) {
        deleteFiles();
      } else if (offset < files.getSize()) {
        phase = Phase.AWAITING_CHUNK;
        attemptCount = 0;
        nextRequestTimeMs = 0;
      } else {
        syncFilesFrom(0);
      }
    }

    /**
     * Syncing thousands of small files is slow, so it starts when the sender is no longer needed.
     */
    private void syncFilesFrom(int fileIndex) {
      if (fileIndex < files.getFileCount()) {
        executors.executeIo(
            executors.background(),
            () -> files.syncFile(fileIndex),
            () -> syncFilesFrom(fileIndex + 1));
      } else {
        executors.executeIo(
            executors.background(), files::syncDirectories, () -> phase = Phase.AWAITING_LOG);
      }
    }

    /** The log must also hold an entry, since that supplies the membership. */
    private boolean isLogReady() {
      long position = positions.getDurableCommitPosition();
      return position >= manifest.appliedPosition() && position > log.getStartPosition();
    }

    private void installFiles() {
      phase = Phase.INSTALLING;
      wasLogPaused &= mayPauseLog;
      retryIntervalMs = RETRY_INTERVAL_MS;
      writes.submitTask(
          () -> directories.makeCurrent(files.getDirectory()),
          () -> {
            download = null;
            onInstalled.accept(files.getDirectory());
          });
    }

    private void abandonFiles() {
      LOGGER.warn(
          RecoveryEvent.SNAPSHOT_RESTARTED.getMarker(),
          "{} restarts its snapshot transfer: node {} does not send offset {}",
          context.name(),
          senderId,
          getRequestedOffset());
      download = null;
      // A chunk may be waiting for space, and finishChunk then deletes the files.
      if (phase != Phase.WRITING) {
        deleteFiles();
      }
    }

    private void deleteFiles() {
      executors.executeIo(
          executors.background(),
          () -> context.environment().fileSystem().deleteRecursively(files.getDirectory()));
    }
  }

  private boolean isWithinRate() {
    rate.setRate(context.rebuildRate().getBytesPerSecond());
    return rate.hasTokens(context.getTimeMs());
  }
}
