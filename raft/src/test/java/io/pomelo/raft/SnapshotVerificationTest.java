package io.pomelo.raft;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.node.HealthCause;
import io.pomelo.protocol.node.HealthIssue;
import io.pomelo.raft.simulation.SimulatedGroup;
import io.pomelo.raft.simulation.SimulatedNode;
import io.pomelo.storage.repair.DamageQueue;
import io.pomelo.storage.repair.DataCopy;
import io.pomelo.storage.repair.RepairableStore;
import io.pomelo.storage.repair.ScrubResult;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A rebuilt replica must not look healthy before it has verified the files of its snapshot. */
class SnapshotVerificationTest {
  private boolean isScrubFinishing;
  private final SimulatedGroup<ScrubbedMachine> group =
      new SimulatedGroup<>(
          1, 3, SimulatedGroup.SMALL_OPTIONS, _ -> (_, _, _, _, _) -> new ScrubbedMachine());
  private final SimulatedNode<ScrubbedMachine> leader = group.awaitLeader();
  private final SimulatedNode<ScrubbedMachine> rebuiltNode = group.getOtherNodes(leader).getFirst();

  @BeforeEach
  void rebuildNode() {
    while (leader.getStatus().startPosition() == 0) {
      leader.getReplica().getLog().propose(1, Unpooled.buffer().writeZero(1000));
      group.runFor(10);
    }
    rebuiltNode.stop();
    rebuiltNode.eraseDisk();
    rebuiltNode.start();
    group.runUntil(
        "the rebuilt node votes",
        30_000,
        rebuiltNode.getReplica().getLog()::hasRecentLeaderContact);
  }

  @Test
  void leaderReportsItsUnverifiedFiles() {
    leader.getReplica().transferLeadership(rebuiltNode.getNodeId(), _ -> {});
    group.runUntil("the rebuilt node leads", 5000, rebuiltNode.getReplica()::isLeader);

    assertRecoveringUntilVerified();
  }

  @Test
  void verificationContinuesAfterTheLossOfTheScrubFile() throws IOException {
    rebuiltNode.stop();
    rebuiltNode.getFileSystem().delete(SimulatedNode.DIRECTORY.resolve("scrub"));
    rebuiltNode.start();

    assertRecoveringUntilVerified();

    group.runFor(1000);
    isScrubFinishing = false;
    rebuiltNode.stop();
    rebuiltNode.start();
    group.runUntil("the files still count as verified", 5000, () -> !isRecovering());
  }

  private void assertRecoveringUntilVerified() {
    group.runWhileChecking("the replica is recovering", 5000, this::isRecovering);
    isScrubFinishing = true;
    group.runUntil("the files are verified", 5000, () -> !isRecovering());
  }

  private boolean isRecovering() {
    List<HealthIssue> issues = new ArrayList<>();
    rebuiltNode.getReplica().collectHealthIssues(issues);
    return issues.stream().anyMatch(issue -> issue.cause() == HealthCause.REPLICA_RECOVERING);
  }

  private final class ScrubbedMachine extends ScrubTest.RetainingMachine
      implements RepairableStore {
    private final DamageQueue damageQueue = new DamageQueue();

    @Override
    public long getRetainedPosition() {
      return Long.MAX_VALUE;
    }

    @Override
    public List<RepairableStore> listStores() {
      return List.of(this);
    }

    @Override
    public boolean needsCheckpoint() {
      return false;
    }

    @Override
    public String getName() {
      return "files";
    }

    @Override
    public DamageQueue getDamageQueue() {
      return damageQueue;
    }

    @Override
    public void readCopy(ByteBuf request, long appliedPosition, Consumer<DataCopy> callback) {
      throw new AssertionError("no replica has damage");
    }

    @Override
    public void scrubFrom(long cursor, Consumer<ScrubResult> callback) {
      callback.accept(new ScrubResult(isScrubFinishing ? 0 : cursor + 1, 0, List.of()));
    }
  }
}
