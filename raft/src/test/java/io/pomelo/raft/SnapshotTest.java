package io.pomelo.raft;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.raft.export.CheckpointDescription;
import io.pomelo.raft.export.CheckpointPage;
import io.pomelo.raft.export.ReplicaExport;
import io.pomelo.raft.message.SnapshotMessage;
import io.pomelo.raft.simulation.SimulatedGroup;
import io.pomelo.raft.simulation.SimulatedNode;
import io.pomelo.raft.snapshot.SnapshotSender;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;

class SnapshotTest extends ThreeNodeTestBase {
  @Test
  void brieflyAbsentFollowerCatchesUpFromRetainedLog() {
    long position = follower.getStatus().endPosition();
    follower.kill();
    long allowance = SimulatedGroup.SMALL_OPTIONS.catchUpRetentionBytes();
    group.runUntil(
        "the allowance is nearly used",
        10_000,
        () -> leader.getStatus().endPosition() > position + allowance * 3 / 4);
    fixture.setLoadEnabled(false);
    group.runFor(10_000);
    assertThat(leader.getStatus().startPosition()).isLessThanOrEqualTo(position);
    assertThat(otherFollower.getStatus().startPosition()).isLessThanOrEqualTo(position);
    List<SnapshotMessage> snapshotMessages = recordMessages(SnapshotMessage.class);
    follower.start();
    fixture.assertConvergence();
    assertThat(snapshotMessages).isEmpty();
    awaitDeletion(position);
  }

  @Test
  void idleReplicaDeletesLogUpToRetainedPosition() {
    fixture.awaitCommands(500);
    fixture.setLoadEnabled(false);
    group.runFor(10_000);
    long retainedPosition = leader.getMachine().getRetainedPosition();
    long segmentSize = SimulatedGroup.SMALL_OPTIONS.log().segmentSize();
    assertThat(leader.getStatus().startPosition())
        .isBetween(retainedPosition - 2 * segmentSize, retainedPosition);
  }

  @Test
  void followerBehindDeletedLogInstallsSnapshotAndCanLead() {
    List<SnapshotMessage.Manifest> manifests = recordMessages(SnapshotMessage.Manifest.class);
    startFollowerBehindDeletedLog();
    CheckedMachine oldMachine = follower.getMachine();
    assertThat(follower.getReplica().getLog().hasRecentLeaderContact()).isFalse();
    fixture.assertConvergence();
    assertThat(manifests).hasSize(1);
    assertThat(follower.getMachine()).isNotSameAs(oldMachine);
    assertThat(follower.getFileSystem().exists(SimulatedNode.DIRECTORY.resolve("state-0")))
        .isFalse();
    assertThat(transferLeadership(follower.getNodeId())).isTrue();
    fixture.assertConvergence();
  }

  @Test
  void checkpointAboveTheFrameLimitIsDescribedToATool() throws IOException {
    List<String> names = IntStream.range(0, 4400).mapToObj(i -> "x".repeat(4000) + i).toList();
    startFollowerBehindDeletedLog();
    follower.kill();
    leader.getMachine().setEmptyFileNames(names);
    fixture.setLoadEnabled(true);
    fixture.awaitCommands(20);
    fixture.setLoadEnabled(false);
    group.runFor(10_000);
    ReplicaExport export = leader.getReplica().getExport();

    CheckpointDescription description =
        CheckpointPage.fetchDescription(
            firstIndex -> {
              ByteBuf response = Unpooled.buffer();
              export.describeCheckpointPage(firstIndex).encode(response);
              assertThat(response.readableBytes()).as("size of the response").isLessThan(16 << 20);
              return CheckpointPage.decode(response);
            });

    assertThat(description.files().size()).isGreaterThan(names.size());
    assertThat(description.equals(export.describeCheckpoint()))
        .as("the pages have all files")
        .isTrue();
  }

  /** The long names stand for the 600,000 index files that reach the same size. */
  @ParameterizedTest
  @ValueSource(ints = {1, Integer.MAX_VALUE})
  @Timeout(120)
  void manifestAboveTheFrameLimitIsTransferred(int bufferedPartCount) throws IOException {
    List<String> names = IntStream.range(0, 4400).mapToObj(i -> "x".repeat(4000) + i).toList();
    startFollowerBehindDeletedLog();
    follower.kill();
    leader.getMachine().setEmptyFileNames(names);
    fixture.setLoadEnabled(true);
    fixture.awaitCommands(20);
    fixture.setLoadEnabled(false);
    group.runFor(10_000);
    AtomicInteger partCount = new AtomicInteger();
    group
        .getNetwork()
        .setFilter(
            (_, _, message) -> {
              // A connection drops the parts of one response that exceed its buffer.
              if (message instanceof SnapshotMessage.ManifestRequest) {
                partCount.set(0);
              } else if (message instanceof SnapshotMessage.ManifestPart
                  && partCount.incrementAndGet() > bufferedPartCount) {
                return false;
              }
              ByteBuf encoding = Unpooled.buffer();
              message.encode(encoding);
              return encoding.readableBytes() < 16 << 20;
            });

    follower.start();

    group.runUntil(
        "the snapshot is installed", 60_000, () -> follower.getStatus().role() == Role.FOLLOWER);
    assertThat(follower.getFileSystem().listFilesRecursively(SimulatedNode.DIRECTORY))
        .hasSizeGreaterThan(names.size());
  }

  @Test
  void powerLossAtEveryIoCallOfRebuildIsRecovered() {
    boolean hasCrashed = true;
    int operationCount = 0;
    for (; hasCrashed; operationCount++) {
      startGroup(3);
      startFollowerBehindDeletedLog();
      follower.cutPowerAfter(operationCount);
      group.runUntil(
          "the rebuild has ended",
          10_000,
          () -> !follower.isStarted() || fixture.isVoting(follower));
      hasCrashed = !follower.isStarted();
      follower.clearFaults();
      fixture.assertConvergence();
    }
    assertThat(operationCount).isGreaterThan(30);
  }

  @Test
  void transferRestartsWhenSenderDies() {
    group
        .getNetwork()
        .setFilter(
            (header, targetId, message) ->
                !(message instanceof SnapshotMessage.Chunk chunk && chunk.offset() > 0));
    startFollowerBehindDeletedLog();
    group.runFor(1000);
    leader.kill();
    group.getNetwork().clearFaults();
    group.runUntil(
        "the new leader has committed with the follower",
        2500,
        () -> otherFollower.getReplica().isLeader());
    fixture.assertConvergence(List.of(follower, otherFollower));
  }

  @Test
  void slowTransferKeepsItsCheckpoint() {
    AtomicInteger manifestCount = new AtomicInteger();
    AtomicInteger chunkCount = new AtomicInteger();
    group
        .getNetwork()
        .setFilter(
            (header, targetId, message) -> {
              if (message instanceof SnapshotMessage.Manifest) {
                manifestCount.incrementAndGet();
              }
              return !(message instanceof SnapshotMessage.Chunk)
                  || chunkCount.incrementAndGet() > 2;
            });
    startFollowerBehindDeletedLog();
    fixture.assertConvergence();
    assertThat(manifestCount).hasValue(1);
  }

  @Test
  void followerWithoutCheckpointDoesNotCountTowardCommits() {
    group
        .getNetwork()
        .setFilter((header, targetId, message) -> !(message instanceof SnapshotMessage));
    startFollowerBehindDeletedLog();
    otherFollower.cutPower();
    long position = proposeText("uncommitted");
    group.runFor(2000);
    assertThat(follower.getStatus().endPosition()).isGreaterThan(position);
    assertThat(leader.getStatus().commitPosition()).isLessThan(position);
    group.getNetwork().clearFaults();
    fixture.assertConvergence(List.of(leader, follower));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void uncountedEntriesOfRebuildingFollowerDoNotBlockElection(boolean isRestarted) {
    group
        .getNetwork()
        .setFilter((header, targetId, message) -> !(message instanceof SnapshotMessage));
    startFollowerBehindDeletedLog();
    otherFollower.cutPower();
    group.runFor(500);
    leader.kill();
    if (isRestarted) {
      follower.cutPower();
      follower.start();
    }
    otherFollower.start();
    assertThat(follower.getStatus().endPosition())
        .isGreaterThan(otherFollower.getStatus().endPosition());
    group.getNetwork().clearFaults();
    fixture.assertConvergence(List.of(follower, otherFollower));
  }

  @Test
  void leaderWhoseCheckpointPrecedesTheRebuildingLogCanCommit() {
    group
        .getNetwork()
        .setFilter((header, targetId, message) -> !(message instanceof SnapshotMessage));
    otherFollower.getExecutors().background.setPaused(true);
    startFollowerBehindDeletedLog();
    group.runFor(500);
    leader.kill();
    otherFollower.kill();
    otherFollower.start();
    assertThat(otherFollower.getStatus().commitPosition())
        .isLessThan(follower.getStatus().startPosition());

    group.getNetwork().clearFaults();

    fixture.assertConvergence(List.of(follower, otherFollower));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void transferOfADeletedCheckpointRestartsAfterOneRetryInterval(long seed) {
    startGroup(seed);
    List<SnapshotMessage.Manifest> manifests = new ArrayList<>();
    group
        .getNetwork()
        .setFilter(
            (_, _, message) -> {
              if (message instanceof SnapshotMessage.Manifest manifest) {
                manifests.add(manifest);
              }
              return !(message instanceof SnapshotMessage.Manifest
                  || message instanceof SnapshotMessage.ChunkRequest);
            });
    startFollowerBehindDeletedLog();
    group.runUntil("10 manifests are delayed", 30_000, () -> manifests.size() >= 10);
    // The late responses raise the retry interval to 8 s.
    for (SnapshotMessage.Manifest manifest : manifests) {
      ByteBuf message =
          encodeMessage(SimulatedGroup.CLUSTER_ID, leader, leader.getStatus().term(), manifest);
      follower.getReplica().handlePeerMessage(leader.getNodeId(), message);
    }
    // The first chunk request is lost, and the checkpoint's pin ends before the second.
    group.runFor(1000);
    group.getNetwork().clearFaults();

    group.runUntil(
        "the snapshot is installed", 20_000, () -> follower.getStatus().role() == Role.FOLLOWER);
    fixture.assertConvergence();
  }

  @Test
  void requestForADeletedCheckpointLogsNoWarning() {
    List<SnapshotMessage.ChunkRequest> requests = new ArrayList<>();
    group
        .getNetwork()
        .setFilter(
            (_, _, message) -> {
              if (message instanceof SnapshotMessage.ChunkRequest request) {
                requests.add(request);
              }
              return requests.isEmpty() || !(message instanceof SnapshotMessage);
            });
    startFollowerBehindDeletedLog();
    group.runUntil("a chunk is requested", 30_000, () -> !requests.isEmpty());
    follower.kill();
    group.runFor(15_000);
    List<SnapshotMessage.Expired> expiries = recordMessages(SnapshotMessage.Expired.class);
    Logger logger = (Logger) LoggerFactory.getLogger(SnapshotSender.class);
    ListAppender<ILoggingEvent> appender = new ListAppender<>();
    appender.start();
    logger.setLevel(Level.INFO);
    logger.addAppender(appender);
    try {
      ByteBuf message =
          encodeMessage(
              SimulatedGroup.CLUSTER_ID, follower, leader.getStatus().term(), requests.getFirst());
      leader.getReplica().handlePeerMessage(follower.getNodeId(), message);
      group.runUntil("the snapshot has expired", 1000, () -> !expiries.isEmpty());
    } finally {
      logger.detachAppender(appender);
      logger.setLevel(null);
    }

    assertThat(appender.list).extracting(ILoggingEvent::getLevel).containsExactly(Level.INFO);
  }

  private void startFollowerBehindDeletedLog() {
    follower.kill();
    awaitDeletion(leader.getStatus().endPosition());
    follower.start();
    group.runUntil(
        "the follower rebuilds", 2000, () -> follower.getStatus().role() == Role.LEARNER);
  }
}
