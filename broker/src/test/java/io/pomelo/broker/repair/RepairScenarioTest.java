package io.pomelo.broker.repair;

import static io.pomelo.broker.repair.RepairFixture.DAMAGED_OFFSET;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.broker.Broker;
import io.pomelo.broker.retention.BrokerGroup;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.metadata.GetMetadataRequest;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.raft.Role;
import io.pomelo.raft.config.ScrubOptions;
import io.pomelo.raft.message.RepairMessage;
import io.pomelo.raft.simulation.SimulatedGroup;
import io.pomelo.raft.simulation.SimulatedNode;
import io.pomelo.storage.file.FileDamage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The scrub has the default interval here, so a running node finds damage only by reading it. */
class RepairScenarioTest {
  private final RepairFixture fixture = new RepairFixture(ScrubOptions.DEFAULT);
  private final BrokerGroup brokers = fixture.brokers;
  private final SimulatedGroup<Broker> group = fixture.group;
  private final SimulatedNode<Broker> leader = group.awaitLeader();
  private final SimulatedNode<Broker> follower = brokers.findFollower();

  /**
   * A follower loses a queue's newest index file, then becomes leader. Expected: it restores the
   * file; no consumer sees a gap.
   */
  @Test
  void f10FollowerWithoutItsNewestIndexFileRebuildsItAndLeads() throws IOException {
    follower.stop();
    Path file = damageFile(follower, StoredFile.INDEX_FILE, FileDamage.DELETED);
    follower.start();

    fixture.transferLeadership(follower);

    assertThat(follower.getFileSystem().exists(file)).isTrue();
    assertThat(brokers.fetchBodies(follower, fixture.orders)).isEqualTo(fixture.sentBodies);
    fixture.assertNothingLost();
  }

  /**
   * A bit flips inside one replica's log, and elections follow. Expected: the entry is repaired
   * from a peer; no replica truncates.
   */
  @Test
  void f11FlippedLogBitSurvivesElectionsAndIsRepairedWithoutTruncation() throws IOException {
    damageFile(follower, StoredFile.OLD_SEGMENT, FileDamage.FLIPPED_BIT);
    long endPosition = leader.getStatus().endPosition();
    group.setStepListener(
        () ->
            assertThat(group.getNodes())
                .allMatch(node -> node.getStatus().endPosition() >= endPosition));

    for (SimulatedNode<Broker> node : group.getNodes()) {
      fixture.transferLeadership(node);
      fixture.sendMessages(1);
      node.kill();
      node.start();
    }

    fixture.assertNothingLost();
  }

  /**
   * The start of a replica's newest segment is zeroed, and it starts first. Expected: it does not
   * lead until it is repaired.
   */
  @Test
  void f13ReplicaWithAZeroedSegmentStartLeadsOnlyAfterItsRepair() throws IOException {
    group.getNodes().forEach(SimulatedNode::stop);
    damageFile(leader, StoredFile.NEW_SEGMENT, FileDamage.ZEROED_BLOCK);
    blockRepairs();
    leader.start();
    group.runFor(30_000);
    group.getNodes().forEach(SimulatedNode::start);

    group.runUntil("another node leads", 3000, () -> group.findLeader().isPresent());
    fixture.sendMessages(1);
    group.runWhileChecking(
        "the damaged node does not lead", 10_000, () -> !leader.getReplica().isLeader());

    fixture.awaitRepair();
    fixture.transferLeadership(leader);
    fixture.assertNothingLost();
  }

  @ParameterizedTest
  @EnumSource(names = {"OLD_SEGMENT", "COMPACTED_FILE", "LINKED_SEGMENT", "INDEX_FILE"})
  void readFailsInsteadOfServingDamageAndStartsItsRepair(StoredFile kind) throws IOException {
    FileDamage.ZEROED_BLOCK.damageFile(
        follower.getFileSystem(), fixture.listFiles(follower, kind).getFirst(), 30_000);

    assertThatThrownBy(() -> brokers.fetchBodies(follower, fixture.orders))
        .isInstanceOfSatisfying(
            PomeloException.class,
            failure -> assertThat(failure.getErrorCode()).isEqualTo(ErrorCode.STORAGE_FAILURE));

    brokers.assertBodies(fixture.orders, fixture.sentBodies);
  }

  @Test
  void leaderThatCannotReadItsTimersIsReplacedAndRebuiltOncePeersHaveDeletedThem()
      throws IOException {
    damageOldestFile(leader, StoredFile.SCHEDULE_FILE);
    blockRepairs();

    fixture.releaseHeldMessages();

    group.runUntil(
        "the others fire the timers",
        2000,
        () -> follower.getMachine().getTimers().getPendingCount() == 0);
    fixture.awaitRepair();
    assertThat(RepairFixture.hasInstalledSnapshot(leader)).isTrue();
    brokers.assertBodies(fixture.orders, fixture.sentBodies);
  }

  @Test
  void segmentThatThePeersHaveCompactedIsCompactedFromTheirRecords() throws IOException {
    damageFile(follower, StoredFile.OLD_SEGMENT, FileDamage.DELETED);
    long position = follower.getStatus().startPosition() + (320 << 10);
    group
        .getOtherNodes(follower)
        .forEach(node -> node.getMachine().requestRetainedPosition(position));
    group.runFor(5000);
    assertThat(leader.getStatus().startPosition())
        .isGreaterThan(follower.getStatus().startPosition());
    follower.kill();

    fixture.assertNothingLost();

    assertThat(RepairFixture.hasInstalledSnapshot(follower)).isFalse();
  }

  @Test
  void messageThatIsDamagedEverywhereFailsItsReadsButNotTheGroup() throws IOException {
    for (SimulatedNode<Broker> node : group.getNodes()) {
      damageFile(node, StoredFile.OLD_SEGMENT, FileDamage.ZEROED_BLOCK);
    }
    for (SimulatedNode<Broker> node : group.getNodes()) {
      assertThatThrownBy(() -> brokers.fetchBodies(node, fixture.orders))
          .hasMessageContaining("is corrupt");
    }

    group.runWhileChecking("the leader stays", 30_000, () -> leader.getReplica().isLeader());

    fixture.sendMessages(1);
    assertThatThrownBy(() -> brokers.fetchBodies(leader, fixture.orders))
        .hasMessageContaining("is corrupt");
  }

  @Test
  void nodeStopsIfApplyNeedsDataThatIsDamagedEverywhere() throws IOException {
    for (SimulatedNode<Broker> node : group.getNodes()) {
      damageOldestFile(node, StoredFile.SCHEDULE_FILE);
    }

    fixture.releaseHeldMessages();

    assertThatThrownBy(() -> group.runFor(30_000))
        .hasMessageContainingAll("schedule/0-0.queue", "offset 0", "from a backup");
  }

  @Test
  void nodeWithoutAnyManifestNamesTheFileAndTheNextStep() throws IOException {
    follower.kill();
    for (Path file : fixture.listFiles(follower, StoredFile.MANIFEST)) {
      follower.getFileSystem().flipBit(file, DAMAGED_OFFSET);
    }

    assertThatThrownBy(follower::start)
        .hasMessageContainingAll("manifest.1", "offset 0", "move its data directory away");
  }

  @ParameterizedTest
  @EnumSource
  void damagedStatePointerKeepsTheInstalledSnapshot(FileDamage damage) throws IOException {
    follower.eraseDisk();
    fixture.awaitRepair();
    awaitFollowerRole();
    follower.kill();
    damage.damageFile(
        follower.getFileSystem(), SimulatedNode.DIRECTORY.resolve("current-state"), DAMAGED_OFFSET);

    follower.start();

    assertThat(follower.getStatus().role()).isEqualTo(Role.FOLLOWER);
    assertThat(RepairFixture.listProblems(follower)).isEmpty();
  }

  @Test
  void snapshotOfADamagedLeaderYieldsAnIntactReplica() throws IOException {
    List<Path> files = new ArrayList<>();
    for (StoredFile kind : EnumSet.range(StoredFile.COMPACTED_FILE, StoredFile.CHECKPOINT)) {
      List<Path> candidates = fixture.listFiles(leader, kind);
      // The last linked segment is also the first of the log, whose damage replaces the leader.
      files.add(kind == StoredFile.LINKED_SEGMENT ? candidates.getFirst() : candidates.getLast());
    }
    FileDamage.DELETED.damageFile(leader.getFileSystem(), files.removeFirst(), 0);
    for (Path file : files) {
      leader.getFileSystem().flipBit(file, DAMAGED_OFFSET);
    }
    follower.eraseDisk();

    fixture.assertNothingLost();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebuiltReplicaIsALearnerUntilItsSnapshotIsIntact(boolean isRestarted) throws IOException {
    for (Path file : fixture.listFiles(leader, StoredFile.COMPACTED_FILE)) {
      leader.getFileSystem().flipBit(file, DAMAGED_OFFSET);
    }
    blockRepairs();
    follower.eraseDisk();
    follower.start();
    group.runUntil(
        "the snapshot is installed", 20_000, () -> RepairFixture.hasInstalledSnapshot(follower));
    group.runFor(2000);
    if (isRestarted) {
      follower.kill();
      follower.start();
    }
    group.runWhileChecking(
        "the replica is a learner", 3000, () -> follower.getStatus().role() == Role.LEARNER);

    group.clearFaults();
    awaitFollowerRole();

    follower.kill();
    assertThat(RepairFixture.listProblems(follower)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void erasedOrRestoredReplicaRefusesMetadataUntilItIsCurrent(boolean isErased) throws IOException {
    SimulatedNode.DiskImage backup = follower.copyDisk();
    fixture.sendMessages(40);
    brokers.createTopic("payments", TopicConfig.DEFAULT);
    if (isErased) {
      follower.eraseDisk();
    } else {
      follower.restoreDisk(backup, /* isInPlace= */ false);
    }
    follower.start();
    assertThat(requestMetadata(follower)).isEqualTo(ErrorCode.REPLICA_UNAVAILABLE);

    group.runUntil(
        "the replica answers", 10_000, () -> requestMetadata(follower) == ErrorCode.NONE);

    assertThat(follower.getMachine().getMetadata().findTopic("payments")).isNotNull();
  }

  @Test
  void restartedReplicaAnswersRecentMetadataWithoutALeader() {
    brokers.createTopic("payments", TopicConfig.DEFAULT);
    group.runFor(1000);
    group.getNodes().forEach(SimulatedNode::kill);
    follower.start();
    assertThat(requestMetadata(follower)).isEqualTo(ErrorCode.REPLICA_UNAVAILABLE);

    group.runFor(2100);

    assertThat(requestMetadata(follower)).isEqualTo(ErrorCode.NONE);
    assertThat(follower.getMachine().getMetadata().findTopic("payments")).isNotNull();
  }

  private static ErrorCode requestMetadata(SimulatedNode<Broker> node) {
    RecordingConnection connection = new RecordingConnection();
    Request request = connection.newRequest(FrameType.GET_METADATA);
    ByteBuf body = Unpooled.buffer();
    new GetMetadataRequest(0).encode(body);
    node.getMachine().dispatchRequest(request, body);
    return connection.takeResponse(request).orElseThrow().errorCode();
  }

  private Path damageFile(SimulatedNode<Broker> node, StoredFile kind, FileDamage damage)
      throws IOException {
    Path file = fixture.listFiles(node, kind).getLast();
    damage.damageFile(node.getFileSystem(), file, DAMAGED_OFFSET);
    return file;
  }

  /** Unlike those of the newest file, its entries are not in memory. */
  private void damageOldestFile(SimulatedNode<Broker> node, StoredFile kind) throws IOException {
    node.getFileSystem().flipBit(fixture.listFiles(node, kind).getFirst(), DAMAGED_OFFSET);
  }

  private void awaitFollowerRole() {
    group.runUntil(
        "the replica is a follower", 20_000, () -> follower.getStatus().role() == Role.FOLLOWER);
  }

  private void blockRepairs() {
    group.getNetwork().setFilter((_, _, message) -> !(message instanceof RepairMessage));
  }
}
