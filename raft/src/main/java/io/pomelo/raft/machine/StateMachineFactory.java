package io.pomelo.raft.machine;

import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.log.LogRetention;
import io.pomelo.storage.log.RecordReader;
import java.io.IOException;
import java.nio.file.Path;

/** Builds a state machine when a replica opens, and again after it has installed a snapshot. */
@FunctionalInterface
public interface StateMachineFactory<M extends StateMachine> {
  /**
   * Restores the state in {@code checkpoint}. This call may block.
   *
   * @param directory holds the checkpoint; the machine keeps all of its files below it
   */
  M createStateMachine(
      ReplicatedLog log,
      Checkpoint checkpoint,
      RecordReader recordReader,
      LogRetention retention,
      Path directory)
      throws IOException;
}
