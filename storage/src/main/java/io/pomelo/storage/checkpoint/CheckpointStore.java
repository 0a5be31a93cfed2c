package io.pomelo.storage.checkpoint;

import io.pomelo.protocol.RecoveryEvent;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.StorageExecutors;
import io.pomelo.storage.WriteQueue;
import io.pomelo.storage.file.FileSystem;
import io.pomelo.storage.repair.ScrubResult;
import io.pomelo.storage.repair.ScrubTarget;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Publishes checkpoints atomically and keeps the newest two. All methods are called on the replica
 * thread, and only {@link #open} blocks. A failed write is rethrown on the replica executor.
 */
public final class CheckpointStore implements ScrubTarget, AutoCloseable {
  public static final int RETAINED_COUNT = 2;
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointStore.class);

  private final CheckpointDirectory directory;
  private final StorageExecutors executors;
  private final WriteQueue writes;
  private long newestSequence;

  /**
   * The first checkpoint that this process has loaded or will publish, or its predecessor on disk.
   */
  private long firstSequence = 1;

  /** The checkpoint whose publication deletes the last damaged one. */
  private long requiredSequence;

  private List<CheckpointFile> newestFiles = List.of();
  private @Nullable Checkpoint recovered = Checkpoint.EMPTY;
  private @Nullable CheckpointCapture pendingCapture;
  private volatile boolean isClosed;

  private CheckpointStore(CheckpointDirectory directory, StorageExecutors executors) {
    this.directory = directory;
    this.executors = executors;
    writes = new WriteQueue(executors, executors.background());
  }

  /**
   * Loads the newest intact checkpoint in {@code stateDirectory}, and durably deletes damaged newer
   * ones. If none is intact, the state must be rebuilt from the log's origin or fetched from a
   * peer.
   */
  public static CheckpointStore open(
      Path stateDirectory, FileSystem fileSystem, StorageExecutors executors) throws IOException {
    fileSystem.createDirectories(stateDirectory);
    CheckpointStore store =
        new CheckpointStore(new CheckpointDirectory(fileSystem, stateDirectory), executors);
    store.recoverCheckpoint();
    return store;
  }

  /**
   * Returns the loaded checkpoint or {@link Checkpoint#EMPTY}, once, so that its memory can be
   * freed.
   */
  public Checkpoint takeRecovered() {
    Checkpoint checkpoint =
        Objects.requireNonNull(recovered, "the recovered checkpoint was already taken");
    recovered = null;
    return checkpoint;
  }

  /**
   * Returns the files that the newest checkpoint references, followed by its own; none if there is
   * no checkpoint. They remain valid until two further checkpoints are published.
   */
  public List<CheckpointFile> getNewestFiles() {
    return newestFiles;
  }

  /** Returns whether a retained checkpoint is damaged. */
  public boolean needsCheckpoint() {
    return newestSequence < requiredSequence;
  }

  /** Verifies one checkpoint; a cursor is a sequence number. */
  @Override
  public void scrubFrom(long cursor, Consumer<ScrubResult> callback) {
    if (newestSequence < firstSequence) {
      callback.accept(ScrubResult.PASS_COMPLETE);
      return;
    }
    long sequence = cursor == 0 ? Math.max(firstSequence, newestSequence - 1) : newestSequence;
    long nextCursor = sequence < newestSequence ? newestSequence : 0;
    executors.supplyIo(
        executors.background(),
        () -> directory.verifyCheckpoint(sequence, nextCursor),
        result -> {
          boolean isRetained = !isClosed && sequence + RETAINED_COUNT > newestSequence;
          if (isRetained && !result.failures().isEmpty()) {
            requiredSequence = Math.max(requiredSequence, sequence + RETAINED_COUNT);
          }
          callback.accept(
              isRetained ? result : new ScrubResult(nextCursor, result.byteCount(), List.of()));
        });
  }

  public boolean isPublishing() {
    return pendingCapture != null;
  }

  /** Calls {@code captureState} at once, and publishes its sections in the background. */
  public void publish(Consumer<CheckpointBuilder> captureState) {
    if (isPublishing()) {
      throw new IllegalStateException(
          "checkpoint " + (newestSequence + 1) + " is still being published");
    }
    CheckpointCapture capture = new CheckpointCapture(this::startWriting);
    pendingCapture = capture;
    Runnable finishCapture = capture.delayPublication();
    captureState.accept(capture);
    finishCapture.run();
  }

  /** Abandons a pending publication after the background task that is running, if there is one. */
  @Override
  public void close() {
    isClosed = true;
    if (pendingCapture != null && pendingCapture.isDelayed()) {
      pendingCapture.releaseSections();
    }
  }

  private void recoverCheckpoint() throws IOException {
    List<Long> sequences = directory.listSequences();
    if (sequences.isEmpty()) {
      return;
    }
    // An interrupted publication can leave a third checkpoint, or the newest one's name unsynced.
    directory.deleteOthers(sequences.getLast());
    directory.sync();
    for (long sequence : directory.listSequences().reversed()) {
      try {
        loadCheckpoint(sequence);
        firstSequence = directory.listSequences().getFirst();
        return;
      } catch (CorruptionException e) {
        LOGGER.warn(
            RecoveryEvent.DAMAGED_CHECKPOINT_DISCARDED.getMarker(),
            "Discarding checkpoint {}: {}",
            sequence,
            e.getMessage());
        directory.fileSystem().delete(directory.getFile(sequence));
        directory.sync();
      }
    }
  }

  private void loadCheckpoint(long sequence) throws IOException {
    CheckpointDirectory.Loaded loaded = directory.loadCheckpoint(sequence);
    newestSequence = sequence;
    newestFiles = loaded.files();
    recovered = loaded.checkpoint();
  }

  private void startWriting(CheckpointCapture capture) {
    long sequence = newestSequence + 1;
    // The section writers run once, even if a chunk is repeated for lack of disk space.
    executeStep(
        capture,
        () -> {
          CheckpointWriter writer = new CheckpointWriter(directory, capture);
          executeStep(capture, () -> writeChunk(capture, writer, sequence));
        });
  }

  /** Each chunk is a task of its own, so index writes on the same executor continue in between. */
  private void writeChunk(CheckpointCapture capture, CheckpointWriter writer, long sequence)
      throws IOException {
    if (!writer.writeChunk()) {
      executeStep(capture, () -> writeChunk(capture, writer, sequence));
      return;
    }
    capture.releaseSections();
    List<CheckpointFile> files = writer.publishFile(sequence);
    executors
        .replica()
        .execute(
            () -> {
              pendingCapture = null;
              newestSequence = sequence;
              newestFiles = files;
              if (!isClosed) {
                capture.runCallbacks();
              }
            });
  }

  private void executeStep(CheckpointCapture capture, StorageExecutors.IoTask step) {
    writes.submitTask(
        () -> {
          if (isClosed) {
            capture.releaseSections();
          } else {
            step.run();
          }
        });
  }
}
