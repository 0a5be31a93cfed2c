package io.pomelo.raft;

import io.netty.buffer.Unpooled;
import io.pomelo.raft.ScrubTest.RetainingMachine;
import io.pomelo.raft.config.ReplicaOptions;
import io.pomelo.raft.simulation.SimulatedGroup;
import io.pomelo.raft.simulation.SimulatedNode;
import io.pomelo.storage.log.LogOptions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RebuildRateTest {
  private static final int BYTES_PER_SECOND = 64 << 10;
  private static final int LOG_BYTES = 10 * BYTES_PER_SECOND;

  @ParameterizedTest
  @ValueSource(ints = {16 << 10, 4 << 20})
  void rebuildKeepsItsRateAndGainsOnAFasterLeader(int tailCacheBytes) {
    ReplicaOptions options =
        new ReplicaOptions(
            new LogOptions(1 << 20, tailCacheBytes, 2, true),
            /* batchBytes= */ 8 << 10,
            /* maxInflightBytes= */ 64 << 10,
            /* checkpointIntervalBytes= */ 1 << 30,
            /* catchUpRetentionBytes= */ 1 << 30,
            BYTES_PER_SECOND,
            /* minFreeDiskBytes= */ 1 << 20);
    SimulatedGroup<RetainingMachine> group =
        new SimulatedGroup<>(1, 3, options, _ -> (_, _, _, _, _) -> new RetainingMachine());
    SimulatedNode<RetainingMachine> leader = group.awaitLeader();
    SimulatedNode<RetainingMachine> follower = group.getOtherNodes(leader).getFirst();
    // A step takes 2 ms, so this load exceeds the rate.
    Runnable proposeEntry =
        () -> leader.getReplica().getLog().propose(1, Unpooled.buffer().writeZero(200));
    group.setStepListener(proposeEntry);
    group.runUntil(
        "the log is written", 30_000, () -> leader.getStatus().endPosition() > LOG_BYTES);
    group.setStepListener(() -> {});

    follower.eraseDisk();
    follower.start();
    group.runFor(1000);
    group.runWhileChecking(
        "less than half of the log is copied",
        3000,
        () -> follower.getStatus().endPosition() < LOG_BYTES / 2);

    group.setStepListener(proposeEntry);
    group.runUntil("the replica votes", 15_000, () -> follower.getStatus().role() == Role.FOLLOWER);
  }
}
