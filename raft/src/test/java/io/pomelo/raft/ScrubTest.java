package io.pomelo.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.raft.config.ReplicaOptions;
import io.pomelo.raft.config.ScrubOptions;
import io.pomelo.raft.machine.StateMachine;
import io.pomelo.raft.simulation.SimulatedGroup;
import io.pomelo.raft.simulation.SimulatedNode;
import io.pomelo.storage.ManualExecutors.TaskQueue;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import io.pomelo.storage.file.MemoryFileSystem;
import io.pomelo.storage.log.LogOptions;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScrubTest {
  private static final long BYTES_PER_SECOND = 128 << 10;
  private static final long INTERVAL_MS = 100_000;

  private static final ReplicaOptions OPTIONS =
      new ReplicaOptions(
              new LogOptions(BYTES_PER_SECOND, 16 << 10, 2, true), 1 << 30, 1 << 30, 1 << 20)
          .withScrub(new ScrubOptions(BYTES_PER_SECOND, INTERVAL_MS));

  private static final int SEGMENT_COUNT = 40;

  private final SimulatedGroup<RetainingMachine> group =
      new SimulatedGroup<>(1, 1, OPTIONS, _ -> (_, _, _, _, _) -> new RetainingMachine());
  private final SimulatedNode<RetainingMachine> node = group.awaitLeader();
  private final Set<Path> readSegments = new TreeSet<>();

  @BeforeEach
  void writeLog() {
    while (node.getStatus().endPosition() <= (SEGMENT_COUNT - 1) * BYTES_PER_SECOND) {
      node.getReplica().getLog().propose(1, Unpooled.buffer().writeZero(1000));
      group.runFor(10);
    }
    // The first pass ends, and that is saved.
    group.runFor(60_000);
  }

  @Test
  void readsAtItsRateAndThenWaitsForItsInterval() {
    restartNode();
    group.runFor(20_000);
    assertThat(readSegments).hasSizeBetween(17, 21);

    group.runFor(30_000);
    readSegments.clear();
    group.runWhileChecking("the scrub is idle", INTERVAL_MS - 15_000, readSegments::isEmpty);
    group.runUntil(
        "the next pass has read everything", 60_000, () -> readSegments.size() >= SEGMENT_COUNT);
  }

  @Test
  void coversTheLogAlthoughNoProcessRunsForAWholePass() {
    for (int restart = 0; restart < 7; restart++) {
      restartNode();
      group.runFor(12_000);
    }

    assertThat(readSegments).hasSizeGreaterThanOrEqualTo(SEGMENT_COUNT);
  }

  @ParameterizedTest
  @CsvSource({"false, 34, 41", "true, 6, 12"})
  void slowReadsLowerTheRateOnlyWhileTheLogGrows(boolean isLogGrowing, int minCount, int maxCount) {
    restartNode();

    TaskQueue reads = node.getExecutors().coldRead;
    int waitMs = 0;
    for (int timeMs = 0; timeMs < 40_000; timeMs += 10) {
      waitMs = reads.getTaskCount() == 0 ? 0 : waitMs + 10;
      reads.setPaused(waitMs < 500);
      if (isLogGrowing) {
        node.getReplica().getLog().propose(1, Unpooled.buffer().writeZero(10));
      }
      group.runFor(10);
    }

    assertThat(readSegments).hasSizeBetween(minCount, maxCount);
  }

  /** Records the segments that are read after recovery and replay. */
  private void restartNode() {
    node.cutPower();
    node.start();
    group.awaitLeader();
    node.getFileSystem()
        .setFaultInjector(
            (operation, path) -> {
              if (operation == MemoryFileSystem.Operation.READ
                  && path.toString().endsWith(".log")) {
                readSegments.add(path);
              }
            });
  }

  /** Retains the whole log. */
  static class RetainingMachine implements StateMachine {
    @Override
    public boolean apply(int commandType, ByteBuf body, long position, long timestampMs) {
      return true;
    }

    @Override
    public void poll() {}

    @Override
    public void onLeadershipGained() {}

    @Override
    public void onLeadershipLost() {}

    @Override
    public void captureCheckpoint(CheckpointBuilder builder) {}

    @Override
    public long getRetainedPosition() {
      return 0;
    }

    @Override
    public void close() {}
  }
}
