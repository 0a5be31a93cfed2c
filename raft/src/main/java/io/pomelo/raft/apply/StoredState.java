package io.pomelo.raft.apply;

import io.pomelo.raft.config.ReplicaEnvironment;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointStore;
import java.io.IOException;
import java.nio.file.Path;

/** A state directory, with the checkpoint that was loaded from it. */
public record StoredState(Path directory, CheckpointStore store, Checkpoint checkpoint) {
  /** Loads the newest intact checkpoint in {@code directory}, which is created if necessary. */
  public static StoredState open(Path directory, ReplicaEnvironment environment)
      throws IOException {
    CheckpointStore store =
        CheckpointStore.open(directory, environment.fileSystem(), environment.executors());
    return new StoredState(directory, store, store.takeRecovered());
  }

  public CheckpointPositions getPositions() {
    return CheckpointPositions.readFrom(checkpoint);
  }
}
