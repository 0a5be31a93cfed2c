package io.pomelo.raft;

import io.pomelo.raft.apply.Applier;
import io.pomelo.raft.apply.Checkpointer;
import io.pomelo.raft.apply.StateLoader;
import io.pomelo.raft.apply.StoredState;
import io.pomelo.raft.export.ReplicaExport;
import io.pomelo.raft.machine.ReplicatedLog;
import io.pomelo.raft.machine.StateMachine;
import io.pomelo.raft.repair.Repairer;
import io.pomelo.raft.repair.Scrubber;
import io.pomelo.raft.snapshot.SnapshotSender;
import io.pomelo.raft.standby.RegionRole;
import io.pomelo.raft.state.GroupView;
import io.pomelo.raft.state.LogPositions;
import io.pomelo.raft.state.PeerMessenger;
import io.pomelo.raft.state.PersistentState;
import io.pomelo.raft.state.ReplicaContext;
import io.pomelo.storage.log.CommitLog;
import io.pomelo.storage.repair.RepairableStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Builds the state machine of a state directory, and connects it to the replica. */
final class GenerationLoader<M extends StateMachine> {
  private final ReplicaContext context;
  private final CommitLog log;
  private final PersistentState persistentState;
  private final GroupView group;
  private final LogPositions positions;
  private final PeerMessenger messenger;
  private final RegionRole region;
  private final StateLoader<M> stateLoader;
  private final Repairer repairer;
  private final Scrubber scrubber;
  private final ReplicatedLog replicatedLog;

  GenerationLoader(
      ReplicaContext context,
      CommitLog log,
      PersistentState persistentState,
      GroupView group,
      LogPositions positions,
      PeerMessenger messenger,
      RegionRole region,
      StateLoader<M> stateLoader,
      Repairer repairer,
      Scrubber scrubber,
      ReplicatedLog replicatedLog) {
    this.context = context;
    this.log = log;
    this.persistentState = persistentState;
    this.group = group;
    this.positions = positions;
    this.messenger = messenger;
    this.region = region;
    this.stateLoader = stateLoader;
    this.repairer = repairer;
    this.scrubber = scrubber;
    this.replicatedLog = replicatedLog;
  }

  Generation<M> loadGeneration(StoredState storedState) throws IOException {
    StateLoader.LoadedMachine<M> loaded =
        stateLoader.createMachine(storedState, replicatedLog, log, group);
    Path directory = loaded.state().directory();
    Checkpointer checkpointer =
        new Checkpointer(context, log, group, positions, loaded.machine(), loaded.state());
    Applier applier =
        new Applier(
            context, log, group, positions, loaded.machine(), checkpointer, region::applyHandover);
    // Replicas compact independently, so the log of one may lack what the checkpoint of another
    // needs.
    if (checkpointer.getNewestPositions().retainedPosition() < log.getStartPosition()) {
      persistentState.beginRebuild(log);
    } else {
      persistentState.endRebuild();
    }
    positions.raiseCommitPosition(Math.min(applier.getAppliedPosition(), log.getEndPosition()));
    watchStores(loaded, checkpointer);
    return new Generation<>(
        directory,
        loaded.machine(),
        applier,
        checkpointer,
        new SnapshotSender(
            context, group, messenger, checkpointer, directory, loaded.machine().listStores()),
        new ReplicaExport(context, log, checkpointer, directory));
  }

  private void watchStores(StateLoader.LoadedMachine<M> loaded, Checkpointer checkpointer) {
    List<RepairableStore> stores = new ArrayList<>(loaded.machine().listStores());
    stores.add(log.getRepairableStore());
    repairer.setStores(
        stores,
        position -> {
          if (position > checkpointer.getNewestPositions().previousRetainedPosition()) {
            checkpointer.requestCheckpoint(position);
          }
        });
    scrubber.setTargets(stores, loaded.state().store());
  }
}
