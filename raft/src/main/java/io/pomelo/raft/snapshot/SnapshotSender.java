package io.pomelo.raft.snapshot;

import io.netty.buffer.Unpooled;
import io.pomelo.raft.apply.CheckpointPositions;
import io.pomelo.raft.apply.Checkpointer;
import io.pomelo.raft.message.SnapshotMessage.Chunk;
import io.pomelo.raft.message.SnapshotMessage.ChunkRequest;
import io.pomelo.raft.message.SnapshotMessage.Manifest;
import io.pomelo.raft.message.SnapshotMessage.ManifestRequest;
import io.pomelo.raft.state.PeerMessenger;
import io.pomelo.raft.state.ReplicaContext;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.StorageExecutors;
import io.pomelo.storage.checkpoint.CheckpointFile;
import io.pomelo.storage.repair.RepairableStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves this replica's checkpoints. It ignores what it cannot serve, and the receiver retries. */
public final class SnapshotSender {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotSender.class);

  private record Transfer(long snapshotId, long checkpointNumber, SnapshotFiles files) {}

  private final ReplicaContext context;
  private final PeerMessenger messenger;
  private final Checkpointer checkpointer;
  private final Path directory;
  private final List<RepairableStore> stores;
  private final Map<Integer, Transfer> transfersByNodeId = new HashMap<>();

  public SnapshotSender(
      ReplicaContext context,
      PeerMessenger messenger,
      Checkpointer checkpointer,
      Path directory,
      List<RepairableStore> stores) {
    this.stores = stores;
    this.context = context;
    this.messenger = messenger;
    this.checkpointer = checkpointer;
    this.directory = directory;
  }

  public void handleManifestRequest(int receiverId, ManifestRequest request) {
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
            context.environment().random().nextLong(),
            checkpointer.getNewestNumber(),
            new SnapshotFiles(context.environment().fileSystem(), directory, files));
    transfersByNodeId.put(receiverId, transfer);
    checkpointer.pinCheckpoint(transfer.checkpointNumber());
    messenger.sendMessage(
        receiverId, new Manifest(transfer.snapshotId(), positions.applied().endPosition(), files));
  }

  public void handleChunkRequest(int receiverId, ChunkRequest request) {
    Transfer transfer = transfersByNodeId.get(receiverId);
    if (transfer == null
        || transfer.snapshotId() != request.snapshotId()
        || request.offset() < 0
        || request.offset() >= transfer.files().getSize()) {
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
            LOGGER.warn(
                "{} cannot read its checkpoint for node {}: {}",
                context.name(),
                receiverId,
                e.toString());
            if (e instanceof CorruptionException damage) {
              executors
                  .replica()
                  .execute(() -> stores.forEach(store -> store.reportDamage(damage)));
            }
          }
        });
  }
}
