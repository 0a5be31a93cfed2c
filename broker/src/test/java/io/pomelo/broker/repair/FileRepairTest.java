package io.pomelo.broker.repair;

import static io.pomelo.broker.repair.RepairFixture.DAMAGED_OFFSET;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.Broker;
import io.pomelo.broker.queue.MetadataConfirmation;
import io.pomelo.raft.Role;
import io.pomelo.raft.simulation.SimulatedGroup;
import io.pomelo.raft.simulation.SimulatedNode;
import io.pomelo.storage.file.Blocks;
import io.pomelo.storage.file.FileDamage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Damages each kind of file in each way, and expects the scrub or recovery to repair it. */
class FileRepairTest {
  private final RepairFixture fixture = new RepairFixture(RepairFixture.FAST_SCRUB);
  private final SimulatedGroup<Broker> group = fixture.group;

  static Stream<Arguments> listFilesAndDamage() {
    return Stream.of(StoredFile.values())
        .flatMap(kind -> Stream.of(FileDamage.values()).map(damage -> Arguments.of(kind, damage)));
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("pomelo.seedCount", 20));
  }

  @ParameterizedTest
  @MethodSource("listFilesAndDamage")
  void runningLeaderAndRestartedFollowerRepairInPlace(StoredFile kind, FileDamage damage)
      throws IOException {
    SimulatedNode<Broker> leader = group.awaitLeader();
    SimulatedNode<Broker> follower = fixture.brokers.findFollower();
    follower.kill();
    for (SimulatedNode<Broker> node : List.of(leader, follower)) {
      Path file = fixture.listFiles(node, kind).getLast();
      damage.damageFile(node.getFileSystem(), file, DAMAGED_OFFSET);
      // Nothing on disk shows that a deleted checkpoint existed.
      if (kind != StoredFile.CHECKPOINT || damage != FileDamage.DELETED) {
        assertThat(RepairFixture.listProblems(node))
            .anyMatch(problem -> problem.contains(file.toString()));
      }
    }

    fixture.assertNothingLost();

    assertThat(group.getNodes()).noneMatch(RepairFixture::hasInstalledSnapshot);
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "OLD_SEGMENT",
        "NEW_SEGMENT",
        "COMPACTED_FILE",
        "INDEX_FILE",
        "INDEX_JOURNAL",
        "SCHEDULE_FILE",
        "SCHEDULE_JOURNAL"
      })
  void stoppedGroupRepairsDamageInDifferentPositionsOfEveryReplica(StoredFile kind)
      throws IOException {
    for (SimulatedNode<Broker> node : group.getNodes()) {
      node.kill();
      node.getFileSystem()
          .flipBit(
              fixture.listFiles(node, kind).getFirst(),
              (long) node.getNodeId() * Blocks.SIZE + DAMAGED_OFFSET);
      assertThat(RepairFixture.listProblems(node)).isNotEmpty();
    }

    fixture.assertNothingLost();
  }

  @ParameterizedTest
  @EnumSource(names = {"MARKER", "VOTE"})
  void groupRestartsAfterEveryReplicaHasLostBothCopies(StoredFile kind) throws IOException {
    for (SimulatedNode<Broker> node : group.getNodes()) {
      node.kill();
      for (Path file : fixture.listFiles(node, kind)) {
        FileDamage.DELETED.damageFile(node.getFileSystem(), file, 0);
      }
      node.start();
      assertThat(node.getStatus().role()).isEqualTo(Role.LEARNER);
    }
    fixture.awaitRepair();

    // Such a group may have lost entries, and this fixture has no controller that could confirm it.
    MetadataConfirmation confirmation = fixture.brokers.getBroker().getQueues().getConfirmation();
    assertThat(confirmation.isPending()).isTrue();
    confirmation.proposeConfirmation();
    group.runUntil("the metadata is confirmed", 1000, () -> !confirmation.isPending());

    fixture.assertNothingLost();
  }

  @Test
  void entryThatIsDamagedInDifferentBytesOfEveryReplicaIsMerged() throws IOException {
    for (SimulatedNode<Broker> node : group.getNodes()) {
      node.getFileSystem()
          .flipBit(
              fixture.listFiles(node, StoredFile.OLD_SEGMENT).getFirst(), 100 + node.getNodeId());
      assertThat(RepairFixture.listProblems(node)).isNotEmpty();
    }

    fixture.assertNothingLost();
  }

  @ParameterizedTest
  @EnumSource
  void scrubRepairsTheStatePointer(FileDamage damage) throws IOException {
    SimulatedNode<Broker> follower = fixture.brokers.findFollower();
    follower.eraseDisk();
    fixture.awaitRepair();
    damage.damageFile(
        follower.getFileSystem(), SimulatedNode.DIRECTORY.resolve("current-state"), DAMAGED_OFFSET);
    assertThat(RepairFixture.listProblems(follower)).isNotEmpty();

    fixture.assertNothingLost();
  }

  /** Each kind of file stays intact on one replica, but no replica stays intact. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void randomDamageIsRepairedDespitePowerLossesDuringTheRepair(long seed) throws IOException {
    RandomGenerator random = new SplittableRandom(seed);
    group.getNodes().forEach(SimulatedNode::kill);
    List<Map.Entry<SimulatedNode<Broker>, Path>> targets = new ArrayList<>();
    for (StoredFile kind : EnumSet.range(StoredFile.OLD_SEGMENT, StoredFile.CHECKPOINT)) {
      for (SimulatedNode<Broker> node :
          group.getOtherNodes(chooseElement(group.getNodes(), random))) {
        targets.add(Map.entry(node, chooseElement(fixture.listFiles(node, kind), random)));
      }
    }
    for (Map.Entry<SimulatedNode<Broker>, Path> target : targets) {
      if (random.nextBoolean()) {
        chooseElement(List.of(FileDamage.values()), random)
            .damageFile(target.getKey().getFileSystem(), target.getValue(), DAMAGED_OFFSET);
      }
    }
    for (int round = 0; round < 5; round++) {
      group.clearFaults();
      group.getNetwork().setFaultProbability(0.1);
      chooseElement(group.getNodes(), random).cutPowerAfter(random.nextInt(300));
      group.runFor(random.nextInt(500));
    }

    fixture.assertNothingLost();
  }

  private static <T> T chooseElement(List<T> elements, RandomGenerator random) {
    return elements.get(random.nextInt(elements.size()));
  }
}
