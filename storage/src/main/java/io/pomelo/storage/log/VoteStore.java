package io.pomelo.storage.log;

import io.netty.buffer.ByteBuf;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.StorageExecutors;
import io.pomelo.storage.WriteQueue;
import io.pomelo.storage.file.FileFormat;
import io.pomelo.storage.file.FileSystem;
import io.pomelo.storage.file.MirroredFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Keeps the {@link VoteState} durable. Used on the replica thread. */
public final class VoteStore {
  private static final FileFormat FORMAT = new FileFormat("PVOT", 1);
  private static final Comparator<VoteState> VOTE_ORDER =
      Comparator.comparingLong(VoteState::term).thenComparing(state -> state.votedFor() >= 0);

  private record PendingSave(VoteState state, Runnable onDurable) {}

  private final MirroredFile file;
  private final WriteQueue writes;
  private final Executor replicaExecutor;
  private VoteState state;

  /** The newest save until it is durable. Exactly one write is queued or running meanwhile. */
  private final AtomicReference<@Nullable PendingSave> pendingSave = new AtomicReference<>();

  private VoteStore(MirroredFile file, StorageExecutors executors, VoteState state) {
    this.file = file;
    this.writes = new WriteQueue(executors, executors.markerWriter());
    this.replicaExecutor = executors.replica();
    this.state = state;
  }

  /** Loads the state from {@code directory}, which is created if necessary. Blocks. */
  public static VoteStore open(Path directory, FileSystem fileSystem, StorageExecutors executors)
      throws IOException {
    fileSystem.createDirectories(directory);
    MirroredFile file = newFile(directory, fileSystem);
    ByteBuf payload = file.recover(VoteState::decode, VOTE_ORDER);
    if (payload == null) {
      // Allocates the files now, so that a later vote needs no free disk space.
      file.write(VoteState.INITIAL);
    }
    return new VoteStore(
        file,
        executors,
        payload == null ? VoteState.INITIAL : file.decodePayload(payload, VoteState::decode));
  }

  /** Returns one failure for each of the two copies that is damaged or missing. Blocks. */
  public static List<CorruptionException> findDamagedCopies(Path directory, FileSystem fileSystem)
      throws IOException {
    return newFile(directory, fileSystem).findDamagedCopies();
  }

  /** Writes {@code replacement} if no copy is intact, and returns whether it did. Blocks. */
  public static boolean replaceLostState(
      Path directory, FileSystem fileSystem, VoteState replacement) throws IOException {
    boolean isLost = findDamagedCopies(directory, fileSystem).size() == 2;
    if (isLost) {
      newFile(directory, fileSystem).write(replacement);
    }
    return isLost;
  }

  private static MirroredFile newFile(Path directory, FileSystem fileSystem) {
    return new MirroredFile(fileSystem, directory, "vote", FORMAT);
  }

  /**
   * Returns the state that was loaded or last passed to {@link #save}; it may not be durable yet.
   */
  public VoteState getState() {
    return state;
  }

  /**
   * Writes {@code newState}, then runs {@code onDurable} on the replica thread. It replaces an
   * earlier save that still waits, and that one's callback, so a stalled disk accumulates nothing.
   */
  public void save(VoteState newState, Runnable onDurable) {
    state = newState;
    if (pendingSave.getAndSet(new PendingSave(newState, onDurable)) == null) {
      writes.submitTask(this::writeNewestState);
    }
  }

  private void writeNewestState() throws IOException {
    PendingSave save = Objects.requireNonNull(pendingSave.get());
    file.write(save.state());
    replicaExecutor.execute(save.onDurable());
    if (!pendingSave.compareAndSet(save, null)) {
      writes.submitTask(this::writeNewestState);
    }
  }

  /** As {@link #save}, for recovery, while no other write is running. */
  public void saveBlocking(VoteState newState) throws IOException {
    state = newState;
    file.write(newState);
  }
}
