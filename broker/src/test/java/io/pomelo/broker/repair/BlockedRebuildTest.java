package io.pomelo.broker.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.Broker;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.retention.BrokerGroup;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.metadata.BacklogPolicy;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.raft.config.ScrubOptions;
import io.pomelo.raft.message.SnapshotMessage;
import io.pomelo.raft.simulation.SimulatedGroup;
import io.pomelo.raft.simulation.SimulatedNode;
import io.pomelo.storage.file.FileDamage;
import io.pomelo.storage.file.MemoryFileSystem.Operation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Conditions of the disks that must not keep a replica from being rebuilt. */
@Timeout(120)
class BlockedRebuildTest {
  @Test
  void snapshotThatDoesNotFitBesideTheOldStateReplacesIt() {
    assertSnapshotReplacesOldState(BrokerGroup.DISK_BUDGET_BYTES);
  }

  /** {@link BrokerGroup} checks the budget after every step. */
  @Test
  void rebuildStaysWithinTheBudgetOnALargerDisk() {
    assertSnapshotReplacesOldState(4 * BrokerGroup.DISK_BUDGET_BYTES);
  }

  private static void assertSnapshotReplacesOldState(long capacityBytes) {
    BrokerGroup brokers = new BrokerGroup();
    TopicMetadata orders =
        brokers.createTopic(
            "orders", TopicConfig.DEFAULT.withBacklogQuota(Long.MAX_VALUE, BacklogPolicy.REFUSE));
    List<String> bodies = Collections.nCopies(80, "x".repeat(60_000));
    for (String body : bodies) {
      brokers.producer.send(TestMessage.of(orders, "a", body));
      brokers.sendTraffic(0.01);
    }
    brokers.sendTraffic(0.3);
    SimulatedNode<Broker> follower = brokers.findFollower();
    follower.kill();
    follower.getFileSystem().setCapacityBytes(capacityBytes);
    brokers.sendTraffic(0.5);

    follower.start();

    brokers.awaitRecovery(follower);
    assertThat(RepairFixture.hasInstalledSnapshot(follower)).isTrue();
    follower.cutPower();
    follower.start();
    brokers.awaitRecovery(follower);
    brokers.assertBodies(orders, bodies);
  }

  @Test
  void unreadableCompactedFileOfTheSenderIsRepairedWithoutTheScrub() throws IOException {
    RepairFixture fixture = new RepairFixture(new ScrubOptions(1, 3_600_000));
    SimulatedNode<Broker> leader = fixture.group.awaitLeader();
    failReads(leader, fixture.listFiles(leader, StoredFile.COMPACTED_FILE).getFirst());

    fixture.brokers.awaitRecovery(replaceFollower(fixture.brokers));

    fixture.brokers.assertBodies(fixture.orders, fixture.sentBodies);
  }

  private static void failReads(SimulatedNode<Broker> node, Path file) {
    node.getFileSystem()
        .setFaultInjector(
            (operation, path) -> {
              if (operation == Operation.READ && path.equals(file)) {
                throw new IOException("Input/output error");
              }
            });
  }

  @Test
  void oldStateRepairsTheSnapshotThatReplacesIt() throws IOException {
    assertLastCopySurvivesRebuild(2 * BrokerGroup.DISK_BUDGET_BYTES);
  }

  @Test
  void oldStateOnANearlyFullDiskRepairsTheSnapshotThatReplacesIt() throws IOException {
    assertLastCopySurvivesRebuild(BrokerGroup.DISK_BUDGET_BYTES * 85 / 100);
  }

  private static void assertLastCopySurvivesRebuild(long capacityBytes) throws IOException {
    RepairFixture fixture = new RepairFixture(new ScrubOptions(1, 3_600_000));
    fixture.brokers.sendTraffic(1);
    SimulatedNode<Broker> follower = fixture.brokers.findFollower();
    follower.kill();
    fixture.brokers.sendTraffic(1);
    for (SimulatedNode<Broker> node : fixture.group.getNodes()) {
      if (node.getNodeId() != follower.getNodeId()) {
        failReads(node, fixture.listFiles(node, StoredFile.COMPACTED_FILE).getFirst());
      }
    }

    follower.getFileSystem().setCapacityBytes(capacityBytes);
    follower.start();

    fixture.brokers.awaitRecovery(follower);
    fixture.brokers.assertBodies(fixture.orders, fixture.sentBodies);
    // The old state's directory is deleted in the background.
    assertThat(RepairFixture.hasInstalledSnapshot(follower)).isTrue();
  }

  @Test
  void missingIndexFileOfTheSenderIsRepairedWithoutTheScrub() throws IOException {
    RepairFixture fixture = new RepairFixture(new ScrubOptions(1, 3_600_000));
    SimulatedNode<Broker> leader = fixture.group.awaitLeader();
    FileDamage.DELETED.damageFile(
        leader.getFileSystem(), fixture.listFiles(leader, StoredFile.INDEX_FILE).getLast(), 0);

    fixture.brokers.awaitRecovery(replaceFollower(fixture.brokers));

    fixture.brokers.assertBodies(fixture.orders, fixture.sentBodies);
  }

  @Test
  void entryThatIsDamagedEverywhereCausesFewElectionsAndEndsWithItsTopic() throws IOException {
    assertDamageEndsWithItsTopic(0.1);
  }

  @Test
  void entryInTheLastSegmentThatIsDamagedEverywhereEndsWithItsTopic() throws IOException {
    assertDamageEndsWithItsTopic(0);
  }

  private static void assertDamageEndsWithItsTopic(double laterTraffic) throws IOException {
    BrokerGroup brokers = new BrokerGroup();
    SimulatedGroup<Broker> group = brokers.group;
    TopicMetadata orders = brokers.createTopic("orders", TopicConfig.DEFAULT);
    TopicMetadata audit = brokers.createTopic("audit", TopicConfig.DEFAULT);
    brokers.producer.send(TestMessage.of(orders, "a", "intact"));
    long segmentSize = BrokerGroup.DISK_BUDGET_BYTES / 128;
    while (laterTraffic == 0 && group.awaitLeader().getStatus().endPosition() < segmentSize) {
      brokers.producer.send(TestMessage.of(audit, "a", "earlier"));
    }
    long recordId = brokers.producer.send(TestMessage.of(audit, "a", "damaged"));
    long position = brokers.getBroker().getRecordIds().toPosition(recordId);
    brokers.sendTraffic(laterTraffic);
    if (laterTraffic == 0) {
      // Only restarted nodes read their last segment from the disk.
      brokers.producer.send(TestMessage.of(brokers.traffic, "a", "later"));
      group.runFor(10_000);
      group.getNodes().forEach(SimulatedNode::kill);
      group.getNodes().forEach(SimulatedNode::start);
      group.awaitLeader();
    }
    for (SimulatedNode<Broker> node : group.getNodes()) {
      node.getFileSystem()
          .flipBit(
              SimulatedNode.DIRECTORY.resolve(
                  "log/%020d.log".formatted(position - position % segmentSize)),
              position % segmentSize + MessageRecord.HEADER_SIZE);
    }
    long firstTerm = group.awaitLeader().getStatus().term();

    SimulatedNode<Broker> follower = replaceFollower(brokers);
    group.runFor(20_000);
    assertThat(group.awaitLeader().getStatus().term() - firstTerm).as("new terms").isLessThan(4);

    ClusterMetadata metadata = brokers.getBroker().getMetadata();
    brokers
        .getBroker()
        .proposeMetadataUpdate(
            metadata.deleteTopic(audit.name()).getUpdateSince(metadata.getVersion()));
    brokers.awaitRecovery(follower);
    brokers.assertBodies(orders, List.of("intact"));
    group.getNodes().forEach(node -> assertThat(RepairFixture.listProblems(node)).isEmpty());
  }

  @Test
  void chunksThatTakeLongerThanTheRetryIntervalAreNotRequestedEverMoreOften() {
    RepairFixture fixture = new RepairFixture(new ScrubOptions(1, 3_600_000));
    delayChunks(fixture.group, 1200);

    fixture.brokers.awaitRecovery(replaceFollower(fixture.brokers));
  }

  /** The leader is short of space, so it keeps neither a checkpoint nor its log for long. */
  @Test
  void slowSnapshotOfAStateThatFillsMostOfTheBudgetIsInstalledUnderLoad() {
    BrokerGroup brokers = new BrokerGroup();
    SimulatedGroup<Broker> group = brokers.group;
    TopicMetadata orders =
        brokers.createTopic(
            "orders", TopicConfig.DEFAULT.withBacklogQuota(Long.MAX_VALUE, BacklogPolicy.REFUSE));
    List<String> bodies = Collections.nCopies(85, "x".repeat(60_000));
    for (String body : bodies) {
      brokers.producer.send(TestMessage.of(orders, "a", body));
      brokers.sendTraffic(0.01);
    }
    brokers.sendTraffic(0.3);
    delayChunks(group, 25);

    SimulatedNode<Broker> follower = replaceFollower(brokers);
    long deadlineMs = group.getTimeMs() + 30_000;
    while (!group.awaitLeader().getStatus().membership().voters().contains(follower.getVoter())) {
      assertThat(group.getTimeMs()).as("time of the rebuild").isLessThan(deadlineMs);
      brokers.sendTraffic(0.01);
    }

    brokers.assertBodies(orders, bodies);
  }

  /** Lets each chunk occupy the leader's disk for {@code delayMs}. */
  private static void delayChunks(SimulatedGroup<Broker> group, long delayMs) {
    SimulatedNode<Broker> leader = group.awaitLeader();
    AtomicLong busyUntilMs = new AtomicLong();
    group
        .getNetwork()
        .setFilter(
            (_, _, message) -> {
              if (message instanceof SnapshotMessage.Chunk) {
                busyUntilMs.set(Math.max(busyUntilMs.get(), group.getTimeMs()) + delayMs);
              }
              return true;
            });
    group.setStepListener(
        () -> leader.getExecutors().coldRead.setPaused(group.getTimeMs() < busyUntilMs.get()));
  }

  @Test
  void followerThatCommitsDependOnStaysWithinTheBudgetWhileItCannotCompact() {
    BrokerGroup brokers = new BrokerGroup();
    brokers.producer.send(
        TestMessage.of(brokers.createTopic("orders", TopicConfig.DEFAULT), "a", "unconsumed"));
    List<SimulatedNode<Broker>> followers =
        brokers.group.getOtherNodes(brokers.group.awaitLeader());
    followers.getFirst().kill();
    followers.getLast().getExecutors().background.setPaused(true);

    try {
      brokers.sendTraffic(1.5);
    } catch (PomeloException e) {
      assertThat(e.getErrorCode()).isEqualTo(ErrorCode.DISK_FULL);
    }
  }

  private static SimulatedNode<Broker> replaceFollower(BrokerGroup brokers) {
    SimulatedNode<Broker> follower = brokers.findFollower();
    follower.eraseDisk();
    follower.start();
    return follower;
  }
}
