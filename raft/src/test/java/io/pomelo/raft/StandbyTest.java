package io.pomelo.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.pomelo.raft.message.StreamMessage;
import io.pomelo.raft.simulation.SimulatedGroup;
import io.pomelo.raft.simulation.SimulatedNode;
import io.pomelo.storage.log.LogEntry;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link CheckedMachine} fails if two replicas of either region apply different commands. */
class StandbyTest {
  private final TwoRegionFixture regions = new TwoRegionFixture(1);
  private final GroupFixture fixture = regions.fixture;
  private final SimulatedGroup<CheckedMachine> group = regions.group;

  @Test
  void entriesCrossTheLinkOnce() {
    regions.assertConvergence();
    Map<Long, Integer> crossingsByIndex = new HashMap<>();
    group
        .getNetwork()
        .setFilter(
            (header, targetId, message) -> {
              if (header.nodeId() < 3 && message instanceof StreamMessage.Batch batch) {
                ByteBuf entries = batch.entries();
                for (int offset = 0;
                    offset < entries.writerIndex();
                    offset += LogEntry.getSize(entries, offset)) {
                  crossingsByIndex.merge(LogEntry.getIndex(entries, offset), 1, Integer::sum);
                }
              }
              return true;
            });

    fixture.awaitCommands(1000);
    regions.assertConvergence();

    assertThat(crossingsByIndex.values()).hasSizeGreaterThan(300).containsOnly(1);
    group.getNodes().forEach(SimulatedNode::stop);
  }

  /** After a failover, a rejoin reads the decisions from that part of the log. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unshippedLogStaysWithinTheAllowanceOfALaggingFollower(boolean isFenced) {
    regions.assertConvergence();
    long standbyPosition = regions.getStandbyNodes().getFirst().getStatus().endPosition();
    regions.getStandbyNodes().forEach(SimulatedNode::cutPower);
    fixture.setLoadEnabled(true);
    long endPosition =
        standbyPosition + SimulatedGroup.SMALL_OPTIONS.catchUpRetentionBytes() * 3 / 4;
    group.runUntil(
        "the log has grown",
        30_000,
        () ->
            group
                .findLeader()
                .filter(node -> node.getStatus().endPosition() > endPosition)
                .isPresent());
    fixture.setLoadEnabled(false);
    if (isFenced) {
      regions.getPrimaryNodes().forEach(node -> node.getReplica().getRegion().fenceReplica());
    }
    group.runFor(10_000);
    group.awaitLeader().getReplica().transferLeadership(-1, _ -> {});
    group.runFor(10_000);

    assertThat(regions.getPrimaryNodes())
        .allSatisfy(
            node ->
                assertThat(node.getStatus().startPosition()).isLessThanOrEqualTo(standbyPosition));
  }

  @Test
  void absentStandbyKeepsNoLogBeyondTheAllowanceAndCatchesUpBySnapshot() {
    regions.assertConvergence();
    long standbyPosition = regions.getStandbyNodes().getFirst().getStatus().endPosition();
    regions.getStandbyNodes().forEach(SimulatedNode::cutPower);

    group.runUntil(
        "the primary has deleted what the standby needs",
        30_000,
        () ->
            regions.getPrimaryNodes().stream()
                .allMatch(node -> node.getStatus().startPosition() > standbyPosition + (1 << 20)));
    group.clearFaults();

    regions.assertConvergence();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void standbyBehindTheRetainedLogRebuildsOneReplicaAtATime(long seed) {
    TwoRegionFixture seeded = new TwoRegionFixture(seed);
    seeded.assertConvergence();
    List<SimulatedNode<CheckedMachine>> standby = seeded.getStandbyNodes();
    seeded.blockLinkBetweenRegions();
    long endPosition = seeded.group.awaitLeader().getStatus().endPosition();
    seeded.group.runUntil(
        "the primary has deleted what the standby needs",
        30_000,
        () ->
            seeded.getPrimaryNodes().stream()
                .allMatch(node -> node.getStatus().startPosition() > endPosition + (1 << 20)));

    seeded.group.clearFaults();

    seeded.group.runUntil(
        "all replicas of the standby are rebuilt",
        30_000,
        () -> {
          assertThat(standby.stream().filter(node -> !node.getReplica().describeLog().isIntact()))
              .as("rebuilding replicas")
              .hasSizeLessThan(2);
          return standby.stream()
              .allMatch(node -> node.getStatus().appliedPosition() > endPosition);
        });
    seeded.assertConvergence();
  }

  @Test
  void anotherReplicaRelaysWhenTheRelayHasAStalledDisk() {
    regions.assertConvergence();
    regions.getStandbyNodes().getFirst().setDiskStalled(true);
    fixture.awaitCommands(500);
    long position = group.awaitLeader().getStatus().appliedPosition();

    group.runUntil(
        "a majority of the standby has the entries",
        10_000,
        () -> group.awaitLeader().getReplica().getLog().getStandbyPosition() >= position);
  }

  @Test
  void leaderLearnsOnlyWhatAMajorityOfTheStandbyHasStored() {
    regions.assertConvergence();
    regions.getStandbyNodes().subList(1, 3).forEach(SimulatedNode::cutPower);
    long position = group.awaitLeader().getStatus().appliedPosition();

    fixture.awaitCommands(500);

    assertThat(regions.getStandbyNodes().getFirst().getStatus().durablePosition())
        .isGreaterThan(position);
    assertThat(group.awaitLeader().getReplica().getLog().getStandbyPosition())
        .isPositive()
        .isLessThanOrEqualTo(position);
  }

  @Test
  void copiedStandbyDirectoryCountsAgainAlthoughTheLogNeverRests() throws IOException {
    regions.assertConvergence();
    SimulatedNode<CheckedMachine> node = regions.getStandbyNodes().getLast();
    node.restoreDisk(node.copyDisk(), /* isInPlace= */ false);
    group
        .getNetwork()
        .setFilter(
            (_, _, message) ->
                !(message instanceof StreamMessage.Batch batch) || batch.entries().isReadable());
    node.start();
    assertThat(node.getReplica().isRestored()).isTrue();
    node.setMaxDiskDelayMs(4);

    group.runUntil(
        "the replica is no longer restored", 10_000, () -> !node.getReplica().isRestored());
  }

  @Test
  void tenSwitchoversLoseNothingAndBeginNoRestoreGeneration() {
    regions.assertConvergence();
    for (int i = 0; i < 10; i++) {
      regions.startSwitchover();
      assertThat(regions.awaitPrimaryLeader()).isLessThan(1000);
      regions.assertConvergence();
    }
    assertThat(group.awaitLeader().getReplica().getLog().getRestoreGeneration()).isZero();
    group.getNodes().forEach(SimulatedNode::stop);
  }

  /** The I/O calls of a switchover end before the last of these counts. */
  @ParameterizedTest(name = "region {0}")
  @ValueSource(ints = {0, 1})
  void switchoverSurvivesPowerLossOfARegionAtEachIoCall(int regionIndex) {
    for (int operationCount = 0; operationCount < 60; operationCount++) {
      TwoRegionFixture run = new TwoRegionFixture(operationCount);
      run.assertConvergence();
      for (SimulatedNode<CheckedMachine> node :
          regionIndex == 0 ? run.getPrimaryNodes() : run.getStandbyNodes()) {
        node.cutPowerAfter(operationCount);
      }
      run.startSwitchover();
      run.group.runFor(1000);
      run.group.clearFaults();
      run.assertConvergence();
    }
  }

  @Test
  void failoverContinuesFromTheNewestStandbyLog() {
    regions.assertConvergence();
    List<SimulatedNode<CheckedMachine>> standby = regions.getStandbyNodes();
    standby.subList(0, 2).forEach(SimulatedNode::cutPower);
    group.runFor(2000);
    regions.getPrimaryNodes().forEach(SimulatedNode::cutPower);
    group.runFor(1000);
    int shippedCount = standby.getLast().getMachine().getAppliedCount();
    // The commands that were not shipped belong to another history from here on.
    fixture.history.subList(shippedCount, fixture.history.size()).clear();
    standby.forEach(SimulatedNode::start);

    regions.startFailover();
    regions.awaitPrimaryLeader();

    assertThat(group.awaitLeader()).isEqualTo(standby.getLast());
    assertThat(group.awaitLeader().getReplica().getLog().getRestoreGeneration()).isPositive();
    fixture.assertConvergence(standby);
  }

  @Test
  void oldPrimaryKeepsItsUnshippedEntriesAfterAFailover() {
    regions.assertConvergence();
    regions.blockLinkBetweenRegions();
    fixture.awaitCommands(50);
    fixture.setLoadEnabled(false);
    group.runFor(500);
    List<SimulatedNode<CheckedMachine>> oldPrimary = regions.getPrimaryNodes();
    SimulatedNode<CheckedMachine> oldLeader = group.awaitLeader();
    ReplicaStatus oldStatus = oldLeader.getStatus();

    regions.startFailover();
    regions.awaitPrimaryLeader();
    // Nodes that have yet to learn of the failover hear from the new primary.
    group.getNetwork().clearFaults();
    for (SimulatedNode<CheckedMachine> node : regions.getPrimaryNodes()) {
      node.kill();
      node.start();
    }
    oldPrimary.getLast().kill();
    oldPrimary.getLast().start();
    group.runFor(5000);

    for (SimulatedNode<CheckedMachine> node : oldPrimary) {
      assertThat(node.getReplica().getRegion().isActive()).isTrue();
      assertThat(node.getMachine().getAppliedCount()).isEqualTo(fixture.history.size());
      assertThat(node.getStatus().endPosition()).isGreaterThanOrEqualTo(oldStatus.endPosition());
    }
  }

  @Test
  void regionThatHasHandedOverLeadsAgainOnceItIsFenced() {
    regions.assertConvergence();
    List<SimulatedNode<CheckedMachine>> oldPrimary = regions.getPrimaryNodes();
    regions.blockLinkBetweenRegions();
    fixture.awaitCommands(50);
    regions.startSwitchover();
    group.runFor(1000);
    fixture.assertNoLeaderFor(3000);

    regions.getPrimaryNodes().forEach(SimulatedNode::kill);
    regions.stopSwitchover();
    oldPrimary.forEach(node -> node.getReplica().getRegion().fenceReplica());

    assertThat(group.awaitLeader().getMachine().getAppliedCount())
        .isEqualTo(fixture.history.size());
  }
}
