package io.pomelo.raft;

import io.pomelo.raft.apply.Applier;
import io.pomelo.raft.apply.Checkpointer;
import io.pomelo.raft.export.ReplicaExport;
import io.pomelo.raft.machine.StateMachine;
import io.pomelo.raft.snapshot.SnapshotSender;
import java.nio.file.Path;

/** The objects that belong to one state directory; a snapshot replaces them together. */
record Generation<M extends StateMachine>(
    Path directory,
    M machine,
    Applier applier,
    Checkpointer checkpointer,
    SnapshotSender snapshotSender,
    ReplicaExport export) {
  void close() {
    applier.close();
    checkpointer.close();
    machine.close();
  }
}
