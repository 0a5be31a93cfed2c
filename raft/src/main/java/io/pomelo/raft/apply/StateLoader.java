package io.pomelo.raft.apply;

import io.pomelo.protocol.RecoveryEvent;
import io.pomelo.raft.config.ReplicaEnvironment;
import io.pomelo.raft.machine.ReplicatedLog;
import io.pomelo.raft.machine.StateMachine;
import io.pomelo.raft.machine.StateMachineFactory;
import io.pomelo.raft.state.GroupView;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.StorageExecutors;
import io.pomelo.storage.log.CommitLog;
import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads checkpoints and builds state machines from them; all methods block. Corrupt state is
 * replaced by an empty one, from which the replica replays its log or, if that is incomplete, asks
 * its leader.
 */
public final class StateLoader<M extends StateMachine> {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateLoader.class);

  public record LoadedMachine<M extends StateMachine>(StoredState state, M machine) {}

  private final StateDirectories directories;
  private final ReplicaEnvironment environment;
  private final StateMachineFactory<M> factory;
  private final boolean hasPeers;

  public StateLoader(
      Path replicaDirectory,
      ReplicaEnvironment environment,
      StateMachineFactory<M> factory,
      boolean hasPeers) {
    directories = new StateDirectories(environment.fileSystem(), replicaDirectory);
    this.environment = environment;
    this.factory = factory;
    this.hasPeers = hasPeers;
  }

  public StateDirectories getDirectories() {
    return directories;
  }

  public StoredState recoverState() throws IOException {
    return StoredState.open(
        directories.recoverCurrent(
            failure -> LOGGER.warn("Rewriting the state pointer: {}", failure.getMessage())),
        environment);
  }

  public LoadedMachine<M> createMachine(
      StoredState state, ReplicatedLog replica, CommitLog log, GroupView group) throws IOException {
    if (!hasPeers && state.getPositions().applied().endPosition() < log.getStartPosition()) {
      throw new IOException(
          "directory "
              + state.directory()
              + " has no intact checkpoint, and the group has no other replica to fetch one from");
    }
    try {
      return callFactory(state, replica, log, group);
    } catch (CorruptionException e) {
      return callFactory(replaceCorruptState(state.directory(), e), replica, log, group);
    }
  }

  private LoadedMachine<M> callFactory(
      StoredState state, ReplicatedLog replica, CommitLog log, GroupView group) throws IOException {
    group.setFormatVersion(state.checkpoint().getFormatVersion());
    return new LoadedMachine<>(
        state,
        factory.createStateMachine(
            replica, state.checkpoint(), log.getRecordReader(), log, state.directory()));
  }

  private StoredState replaceCorruptState(Path directory, CorruptionException cause)
      throws IOException {
    if (!hasPeers) {
      throw cause;
    }
    LOGGER.warn(
        RecoveryEvent.DAMAGED_STATE_DISCARDED.getMarker(),
        "Rebuilding the state in {}: {}",
        directory,
        cause.getMessage());
    Path emptyDirectory = directories.allocatePath();
    directories.makeCurrent(emptyDirectory);
    // This follows any background task of the machine whose construction has failed.
    StorageExecutors executors = environment.executors();
    executors.executeIo(
        executors.background(), () -> environment.fileSystem().deleteRecursively(directory));
    return StoredState.open(emptyDirectory, environment);
  }
}
