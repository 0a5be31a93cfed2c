package io.pomelo.raft.snapshot;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.raft.apply.CheckpointPositions;
import io.pomelo.raft.apply.Checkpointer;
import io.pomelo.raft.message.SnapshotMessage.Chunk;
import io.pomelo.raft.message.SnapshotMessage.ChunkRequest;
import io.pomelo.raft.message.SnapshotMessage.Expired;
import io.pomelo.raft.message.SnapshotMessage.Manifest;
import io.pomelo.raft.message.SnapshotMessage.ManifestPart;
import io.pomelo.raft.message.SnapshotMessage.ManifestRequest;
import io.pomelo.raft.state.GroupView;
import io.pomelo.raft.state.PeerMessenger;
import io.pomelo.raft.state.ReplicaContext;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.StorageExecutors;
import io.pomelo.storage.checkpoint.CheckpointFile;
import io.pomelo.storage.repair.RepairableStore;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves this replica's checkpoints. It ignores what it cannot serve yet, and the receiver retries.
 */
public final class SnapshotSender {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotSender.class);

  /** Leaves room in a peer frame of 16 MiB. Earlier releases accept only whole manifests. */
  private static final int MAX_MANIFEST_BYTES = (16 << 20) - (64 << 10);

  private record Transfer(Manifest manifest, long checkpointNumber, SnapshotFiles files) {
    long snapshotId() {
      return manifest.snapshotId();
    }
  }

  private final ReplicaContext context;
  private final GroupView group;
  private final PeerMessenger messenger;
  private final Checkpointer checkpointer;
  private final Path directory;
  private final List<RepairableStore> stores;
  private final Map<Integer, Transfer> transfersByNodeId = new HashMap<>();

  public SnapshotSender(
      ReplicaContext context,
      GroupView group,
      PeerMessenger messenger,
      Checkpointer checkpointer,
      Path directory,
      List<RepairableStore> stores) {
    this.stores = stores;
    this.context = context;
    this.group = group;
    this.messenger = messenger;
    this.checkpointer = checkpointer;
    this.directory = directory;
  }

  public void handleManifestRequest(int receiverId, ManifestRequest request) {
    Transfer previous = transfersByNodeId.get(receiverId);
    if (request.firstIndex() > 0
        && previous != null
        && previous.snapshotId() == request.snapshotId()
        && request.firstIndex() < previous.manifest().files().size()) {
      sendManifest(receiverId, previous, request.firstIndex());
      return;
    }
    CheckpointPositions positions = checkpointer.getNewestPositions();
    if (positions.retainedPosition() < request.logStartPosition()) {
      // The receiver copied its log from another leader, which had a newer checkpoint or had
      // compacted further.
      checkpointer.requestCheckpoint(request.logStartPosition());
      return;
    }
    List<CheckpointFile> files = checkpointer.listFilesForTransfer();
    Transfer transfer =
        new Transfer(
            new Manifest(
                context.environment().random().nextLong(),
                positions.applied().endPosition(),
                files),
            checkpointer.getNewestNumber(),
            new SnapshotFiles(context.environment().fileSystem(), directory, files));
    transfersByNodeId.put(receiverId, transfer);
    sendManifest(receiverId, transfer, 0);
  }

  /** The connection drops the parts that exceed its buffer, and the receiver asks for them. */
  private void sendManifest(int receiverId, Transfer transfer, int startIndex) {
    checkpointer.pinCheckpoint(transfer.checkpointNumber());
    List<CheckpointFile> files = transfer.manifest().files();
    long appliedPosition = transfer.manifest().appliedPosition();
    int firstIndex = startIndex;
    do {
      int endIndex = findPartEnd(files, firstIndex);
      Manifest part =
          new Manifest(transfer.snapshotId(), appliedPosition, files.subList(firstIndex, endIndex));
      messenger.sendMessage(
          receiverId,
          part.files().size() == files.size()
              ? part
              : new ManifestPart(firstIndex, files.size(), part));
      firstIndex = endIndex;
    } while (firstIndex < files.size());
  }

  /** Returns the end index of the files from {@code firstIndex} that fit in one frame. */
  public static int findPartEnd(List<CheckpointFile> files, int firstIndex) {
    ByteBuf encoding = Unpooled.buffer();
    int endIndex = firstIndex;
    for (long byteCount = 0;
        endIndex < files.size() && byteCount < MAX_MANIFEST_BYTES;
        endIndex++) {
      files.get(endIndex).encode(encoding.clear());
      byteCount += encoding.readableBytes();
    }
    return endIndex;
  }

  public void handleChunkRequest(int receiverId, ChunkRequest request) {
    Transfer transfer = transfersByNodeId.get(receiverId);
    if (transfer == null || transfer.snapshotId() != request.snapshotId()) {
      sendExpiry(receiverId, request.snapshotId());
      return;
    }
    if (request.offset() < 0 || request.offset() >= transfer.files().getSize()) {
      return;
    }
    checkpointer.pinCheckpoint(transfer.checkpointNumber());
    StorageExecutors executors = context.environment().executors();
    executors.executeIo(
        executors.coldRead(),
        () -> {
          try {
            byte[] content =
                transfer.files().readChunk(request.offset(), context.options().batchBytes());
            Chunk chunk =
                new Chunk(request.snapshotId(), request.offset(), Unpooled.wrappedBuffer(content));
            executors.replica().execute(() -> messenger.sendMessage(receiverId, chunk));
          } catch (IOException e) {
            executors.replica().execute(() -> handleReadFailure(receiverId, transfer, e));
          }
        });
  }

  private void handleReadFailure(int receiverId, Transfer transfer, IOException failure) {
    if (failure instanceof CorruptionException damage) {
      stores.forEach(store -> store.reportDamage(damage));
      // A missing file of one of the two retained checkpoints may still be repaired.
      if (damage.getCause() instanceof NoSuchFileException
          && checkpointer.getNewestNumber() > transfer.checkpointNumber() + 1) {
        LOGGER.info(
            "{} has replaced the checkpoint that node {} was copying, so the transfer restarts",
            context.name(),
            receiverId);
        sendExpiry(receiverId, transfer.snapshotId());
        return;
      }
    }
    LOGGER.warn(
        "{} cannot read its checkpoint for node {}: {}",
        context.name(),
        receiverId,
        failure.toString());
  }

  private void sendExpiry(int receiverId, long snapshotId) {
    if (group.getFormatVersion() >= FormatVersion.V5) {
      messenger.sendMessage(receiverId, new Expired(snapshotId));
    }
  }
}
