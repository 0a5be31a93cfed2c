package io.pomelo.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.pomelo.controller.metadata.CatalogStep;
import io.pomelo.controller.placement.HashShare;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.growth.GroupLoad;
import io.pomelo.protocol.growth.GroupLoad.KeyLoad;
import io.pomelo.protocol.growth.GrowthWait;
import io.pomelo.protocol.growth.RebalancePlan;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.CreateTopicRequest;
import io.pomelo.protocol.metadata.DeleteTopicRequest;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.MetadataUpdate;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.Shard;
import io.pomelo.protocol.metadata.ShardMove;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.move.MoveReport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Splits, rebalances and removals, with groups that do at once what the controller asks. */
class ReassignmentTest {
  private ControllerFixture fixture = ControllerFixture.createWithShards(1);

  @ParameterizedTest
  @CsvSource({"1,1,2", "3,7,8", "3,100,257", "2,16,20", "7,1000,1003"})
  void splitKeepsEachQueueAsItsFirstChild(int groupCount, int queueCount, int newCount) {
    fixture = ControllerFixture.createWithShards(groupCount);
    fixture.createTopic("orders", queueCount);
    TopicMetadata before = getTopic("orders");

    fixture.raiseQueueCount("orders", newCount);

    List<QueueMetadata> queues = getTopic("orders").listQueues();
    assertThat(queues)
        .extracting(QueueMetadata::index)
        .isEqualTo(IntStream.range(0, newCount).boxed().toList());
    assertThat(getTopic("orders").sealedRanges()).isEmpty();
    for (QueueMetadata queue : queues) {
      QueueMetadata parent = findOwner(before, queue.hashRange().start());
      assertThat(findOwner(before, queue.hashRange().end() - 1)).isEqualTo(parent);
      assertThat(queue.groupId()).isEqualTo(parent.groupId());
      boolean isFirstChild = queue.hashRange().start() == parent.hashRange().start();
      assertThat(List.of(queue.queueId() == parent.queueId(), queue.index() == parent.index()))
          .containsOnly(isFirstChild);
    }
  }

  @Test
  void splitSpreadsNewQueuesOverTheGroups() {
    fixture = ControllerFixture.createWithShards(2);
    fixture.createTopic("orders", 16);

    fixture.raiseQueueCount("orders", 20);

    assertThat(getTopic("orders").listQueues(0)).hasSize(10);
  }

  @Test
  void splitAndMoveWaitForFormatVersion4() {
    fixture = new ControllerFixture(1);
    fixture.groupFormatVersion = FormatVersion.V3;
    fixture.createTopic("orders", 8);
    fixture.addGroup(1);
    fixture.rebalanceGroups();
    fixture.runRound();

    assertThatThrownBy(() -> fixture.raiseQueueCount("orders", 9))
        .hasMessageContaining("needs format version 4, which groups [0, 1]");
    assertThat(listWaitCauses()).containsExactly(GrowthWait.Cause.FORMAT_VERSION);
    fixture.groupFormatVersion = FormatVersion.V4;
    fixture.finishMoves();
    assertThat(getTopic("orders").listQueues(1)).hasSize(4);
  }

  @Test
  void refusedMoveIsReportedWhileItIsRetried() {
    fixture.groupBudgetBytes = 256L << 20;
    fixture.createTopic("orders", 8);
    fixture.addGroup(1);
    fixture.reservationHandler =
        callback ->
            callback.onFailure(ErrorCode.LIMIT_EXCEEDED, new ErrorResponse(-1, "no memory"));
    fixture.rebalanceGroups();
    fixture.runUntil(() -> listWaitCauses().contains(GrowthWait.Cause.LIMIT_EXCEEDED));

    List<NodeRequestSender.Callback> retries = new ArrayList<>();
    fixture.reservationHandler = retries::add;
    fixture.createTopic("stock", 2);
    fixture.runUntil(() -> !retries.isEmpty());
    assertThat(listWaitCauses()).contains(GrowthWait.Cause.LIMIT_EXCEEDED);

    fixture.reservationHandler =
        callback -> callback.onResponse(Unpooled.buffer().writeByte(2).writeZero(3));
    fixture.runUntil(() -> !fixture.getMetadata().getShards().moves().isEmpty());
    fixture.runRound();
    assertThat(listWaitCauses()).doesNotContain(GrowthWait.Cause.LIMIT_EXCEEDED);
  }

  @Test
  void moveOfTheLastReleaseIsPublishedAndItsSealsDelaySplitsAndMoves() {
    fixture = new ControllerFixture(1);
    fixture.createTopic("orders", 8);
    fixture.addGroup(1);
    long version = fixture.rebalanceGroups();
    fixture.applyOldStep(CatalogStep.Action.MOVE_QUEUES, 0);
    fixture.restartFromCheckpoint();

    assertThat(fixture.synchronizeGroup(0, version).version()).isEqualTo(version + 1);
    assertThat(fixture.synchronizeGroup(1, version).version()).isEqualTo(version);
    assertThatThrownBy(() -> fixture.createTopic("stock", 2))
        .hasMessageContaining("waits for group 0 to seal");
    fixture.synchronizeGroup(0, version + 1);
    fixture.runUntil(() -> fixture.getMetadata().getShards().isEnabled());

    assertThatThrownBy(() -> fixture.raiseQueueCount("orders", 9))
        .hasMessageContaining("sealed queues");
    fixture.rebalanceGroups();
    assertThat(listWaitCauses()).containsExactly(GrowthWait.Cause.SEALED_QUEUES);
  }

  @Test
  void unconfirmedSealOfTheLastReleaseIsConfirmed() {
    fixture = new ControllerFixture(1);
    fixture.createTopic("orders", 8);
    fixture.addGroup(1);
    fixture.rebalanceGroups();
    fixture.applyOldStep(CatalogStep.Action.MOVE_QUEUES, 0);
    fixture.applyOldStep(CatalogStep.Action.PUBLISH_UNCONFIRMED_MOVE);
    assertThat(fixture.getMetadata().getUnconfirmedSeal()).isNotNull();

    fixture.runUntil(() -> fixture.getMetadata().getUnconfirmedSeal() == null);
  }

  @Test
  void publishedHandoverEqualsTheAppliedMoveAndKeepsQueueNumbersAcrossRestarts() {
    ShardMove move = beginMove();
    ClusterMetadata pending = fixture.getMetadata();
    fixture.restartFromCheckpoint();
    fixture.sourceStage = MoveReport.Stage.HANDED_OVER;

    fixture.finishMoves();

    assertThat(getTopic("orders").queueRanges())
        .isEqualTo(pending.applyMove(move.moveId()).getTopic("orders").queueRanges());
    assertThat(getTopic("orders").listQueues())
        .extracting(QueueMetadata::index, QueueMetadata::hashRange)
        .containsExactlyElementsOf(
            IntStream.range(0, 8)
                .mapToObj(index -> Tuple.tuple(index, HashRange.ALL.getPart(index, 8)))
                .toList());
    assertThat(fixture.getMetadata().getShards().getShard(move.shardId()).epoch()).isEqualTo(2);
    assertThat(fixture.getMetadata().getShards().listLaterOwners(0)).containsExactly(1);
  }

  @Test
  void topicsThatAreCreatedAndDeletedDuringAMoveChangeItsMappings() {
    long moveId = beginMove().moveId();

    fixture.createTopic("stock", 4);
    fixture.changeMetadata(
        FrameType.DELETE_TOPIC, new DeleteTopicRequest(fixture.newOperationId(), "orders", null));

    assertThat(fixture.getMetadata().getShards().moves())
        .singleElement()
        .satisfies(move -> assertThat(move.listTopicNames()).containsExactly("stock"));
    assertThat(fixture.getMetadata().applyMove(moveId).getTopic("stock").listQueues(1)).hasSize(2);
  }

  @Test
  void splitCancelsAPendingMoveWhichThenBeginsAgain() {
    long moveId = beginMove().moveId();

    fixture.raiseQueueCount("orders", 16);

    assertThat(fixture.getMetadata().getShards().findMove(moveId)).isNull();
    fixture.sourceStage = MoveReport.Stage.HANDED_OVER;
    fixture.finishMoves();
    assertThat(getTopic("orders").listQueues(1)).hasSize(8);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removalOfTheTargetCancelsAMoveUnlessItIsDecided(boolean isDecided) {
    int shardId = beginMove().shardId();

    fixture.setGroupStatus(1, GroupStatus.DRAINING);
    fixture.sourceStage = isDecided ? MoveReport.Stage.HANDED_OVER : MoveReport.Stage.COPYING;
    fixture.runUntil(() -> fixture.getMetadata().getGroups().size() == 1);

    assertThat(fixture.getMetadata().getShards().getShard(shardId).epoch())
        .isEqualTo(isDecided ? 3 : 1);
  }

  @Test
  void removalListsOnlyItsGroupAsASource() {
    fixture = ControllerFixture.createWithShards(2);
    fixture.createTopic("orders", 8);
    fixture.setGroupStatus(1, GroupStatus.DRAINING);
    assertThat(fixture.describeGrowth().movingGroupIds()).containsExactly(1);

    fixture.runUntil(
        () -> {
          List<Integer> groupIds = fixture.describeGrowth().movingGroupIds();
          assertThat(groupIds).doesNotContain(0);
          return groupIds.isEmpty();
        });

    assertThat(getTopic("orders").listGroupIds()).containsExactly(0);
  }

  @Test
  void cancelledRemovalKeepsTheShards() {
    fixture = ControllerFixture.createWithShards(2);
    fixture.createTopic("orders", 8);
    fixture.sourceStage = MoveReport.Stage.COPYING;
    fixture.setGroupStatus(1, GroupStatus.DRAINING);
    fixture.runUntil(() -> !fixture.getMetadata().getShards().moves().isEmpty());

    fixture.setGroupStatus(1, GroupStatus.ACTIVE);
    fixture.finishMoves();

    assertThat(fixture.getMetadata().getShards().shards())
        .extracting(Shard::epoch)
        .containsExactly(1, 1);
  }

  @Test
  void groupIsRemovedOnceItsHistoryIsCopiedAndItsIdsAreNeverReused() {
    fixture = ControllerFixture.createWithShards(2);
    fixture.createTopic("orders", 8);
    assertThatThrownBy(() -> fixture.addGroup(1)).hasMessageContaining("group id 1");
    fixture.givenUpQueueCount = 4;
    fixture.setGroupStatus(1, GroupStatus.DRAINING_BY_RETENTION);
    fixture.finishMoves();
    IntStream.range(0, 30).forEach(_ -> fixture.runRound());
    assertThat(fixture.getMetadata().getGroups()).hasSize(2);
    assertThat(listWaitCauses()).containsOnly(GrowthWait.Cause.HISTORY);

    fixture.givenUpQueueCount = 0;
    fixture.runUntil(() -> fixture.getMetadata().getNodes().size() == 3);
    fixture.restartFromCheckpoint();

    assertThatThrownBy(() -> fixture.addGroup(1)).hasMessageContaining("that of a removed group");
    fixture.createTopic("single", 1);
    assertThat(getTopic("single").getQueueCount()).isEqualTo(1);
  }

  @Test
  void smallTopicsBecomeColocatedWhenAGroupIsRemoved() {
    fixture = ControllerFixture.createWithShards(3);
    fixture.createTopic("orders", 2);
    fixture.createTopic("stock", 2);

    fixture.setGroupStatus(2, GroupStatus.DRAINING);
    fixture.finishMoves();

    assertColocated();
    assertThat(fixture.getMetadata().getShards().shards()).allMatch(Shard::isColocated);
  }

  @Test
  void oneQueueTopicKeepsItsQueueWhenTheClusterShrinksToOneGroup() {
    fixture = ControllerFixture.createWithShards(2);
    List.of("first", "second").forEach(name -> fixture.createTopic(name, 1));

    fixture.setGroupStatus(1, GroupStatus.DRAINING);
    fixture.finishMoves();

    assertThat(fixture.getMetadata().listTopics())
        .extracting(TopicMetadata::getQueueCount)
        .containsExactly(1, 1);
  }

  @Test
  void smallTopicBecomesColocatedWhenItGetsAQueueForEachGroup() {
    fixture = ControllerFixture.createWithShards(3);
    fixture.createTopic("orders", 3);
    fixture.createTopic("small", 1);

    fixture.raiseQueueCount("small", 6);
    fixture.restartFromCheckpoint();
    fixture.finishMoves();

    assertColocated();
    assertThat(getTopic("small").listQueues())
        .extracting(QueueMetadata::groupId)
        .containsExactlyInAnyOrder(0, 0, 1, 1, 2, 2);
  }

  @Test
  void eachAddedGroupTakesItsShareAndTopicsStayColocatedInEveryVersion() {
    fixture.createTopic("orders", 240);
    fixture.createTopic("single", 1);
    for (int groupCount = 2; groupCount <= 25; groupCount++) {
      TopicMetadata before = getTopic("orders");
      fixture.addGroup(groupCount - 1);
      fixture.rebalanceGroups();
      fixture.runUntil(() -> !fixture.getMetadata().getShards().moves().isEmpty());
      fixture.createTopic("topic-" + groupCount, CreateTopicRequest.DEFAULT_QUEUE_COUNT);
      fixture.runUntil(
          () -> {
            assertColocated();
            return fixture.describeGrowth().movingGroupIds().isEmpty();
          });

      double movedShare =
          getTopic("orders").listQueues().stream()
              .filter(
                  queue ->
                      findOwner(before, queue.hashRange().start()).groupId() != queue.groupId())
              .mapToDouble(
                  queue -> (double) queue.hashRange().getWidth() / HashRange.ALL.getWidth())
              .sum();
      assertThat(movedShare * groupCount)
          .as("the keys that move to %d groups, in shares", groupCount)
          .isBetween(0.89, 1.25);
    }
    assertThat(fixture.getMetadata().getShards().shards()).hasSizeLessThan(25 * 6);
    assertThat(getTopic("orders").listQueues())
        .extracting(QueueMetadata::index)
        .doesNotHaveDuplicates();
  }

  @Test
  void queueThatOnePlanCutsIntoEqualThirdsStaysColocatedInEveryVersion() {
    fixture.createTopic("orders", 2);
    fixture.createTopic("single", 1);
    fixture.addGroup(1);
    fixture.addGroup(2);
    fixture.rebalanceGroups();

    fixture.runUntil(
        () -> {
          assertColocated();
          return fixture.describeGrowth().movingGroupIds().isEmpty();
        });

    assertThat(getTopic("single").listGroupIds()).containsExactly(0, 1, 2);
  }

  @Test
  void largeShardMovesInUnitsThatSplitOnlyTheQueuesOfUnusualTopics() {
    fixture = ControllerFixture.createWithShards(2);
    IntStream.range(0, 100).forEach(number -> fixture.createTopic("topic-" + number, 200));
    fixture.createTopic("narrow", 2);
    Map<Long, Integer> queueCountsByMoveId = new HashMap<>();

    fixture.setGroupStatus(1, GroupStatus.DRAINING);
    fixture.runUntil(
        () -> {
          assertColocated();
          for (ShardMove move : fixture.getMetadata().getShards().moves()) {
            queueCountsByMoveId.put(
                move.moveId(),
                move.mappings().stream().mapToInt(part -> part.sourceRange().queueCount()).sum());
          }
          return getTopic("narrow").listRanges(1).isEmpty();
        });

    assertThat(queueCountsByMoveId.values()).hasSize(5).containsOnly(2001);
    assertThat(getTopic("topic-0").getQueueCount()).isEqualTo(200);
    assertThat(getTopic("narrow").getQueueCount()).isEqualTo(6);
  }

  @Test
  void shardOfManyNarrowTopicsMovesWhole() {
    fixture = ControllerFixture.createWithShards(2);
    IntStream.range(0, 1100).forEach(number -> fixture.createTopic("topic-" + number, 8));

    fixture.setGroupStatus(1, GroupStatus.DRAINING);

    assertThat(planRebalance().moves()).hasSize(1);
  }

  @Test
  void rebalanceOfEqualGroupsMovesNothing() {
    fixture = ControllerFixture.createWithShards(5);
    fixture.createTopic("orders", 40);

    assertThat(planRebalance().moves()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0.8,100000", "1.0,100", "1.0,1000", "1.2,1000", "1.1,30", "1.5,1000"})
  void busiestOfFourGroupsCarriesAtMost120PercentOfZipfTraffic(double exponent, int keyCount) {
    for (int seed = 0; seed < 10; seed++) {
      fixture = ControllerFixture.createWithShards(4);
      fixture.createTopic("orders", 32);
      long[] keyHashes = new Random(seed).longs(keyCount).toArray();
      long[] counts =
          IntStream.rangeClosed(1, keyCount)
              .mapToLong(rank -> Math.round(1e9 / Math.pow(rank, exponent)))
              .toArray();
      // A sample misses most keys of the tail.
      Map<Integer, Long> sampledCounts = sampleKeys(counts, new Random(seed));
      fixture.loadSource =
          groupId ->
              new GroupLoad(
                  1000,
                  8192,
                  0,
                  1,
                  sampledCounts.entrySet().stream()
                      .filter(
                          entry ->
                              getTopic("orders").routeKey(keyHashes[entry.getKey()]).groupId()
                                  == groupId)
                      .map(
                          entry ->
                              new KeyLoad(
                                  0,
                                  0,
                                  KeyHash.getRoutingHash(keyHashes[entry.getKey()]),
                                  entry.getValue(),
                                  100 * entry.getValue(),
                                  ""))
                      .toList(),
                  List.of());

      fixture.rebalanceGroups();
      fixture.finishMoves();

      double[] loads = new double[4];
      TopicMetadata topic = getTopic("orders");
      IntStream.range(0, keyCount)
          .forEach(key -> loads[topic.routeKey(keyHashes[key]).groupId()] += counts[key]);
      double mean = Arrays.stream(loads).sum() / 4;
      double hottestKey = counts[0] / mean;
      assertThat(Arrays.stream(loads).max().orElseThrow() / mean)
          .as("seed %d", seed)
          .isLessThanOrEqualTo(hottestKey > 1.2 ? 1.05 * hottestKey : 1.2);
    }
  }

  @Test
  void oneQueueTopicMovesWhole() {
    fixture = ControllerFixture.createWithShards(2);
    List.of("first", "idle", "second").forEach(name -> fixture.createTopic(name, 1));
    fixture.loadSource =
        groupId ->
            new GroupLoad(
                1000,
                8192,
                0,
                1,
                Stream.of(getTopic("first"), getTopic("second"))
                    .filter(topic -> topic.listGroupIds().contains(groupId))
                    .map(topic -> new KeyLoad(topic.topicId(), 0, 0, 1000, 1000, ""))
                    .toList(),
                List.of());
    assertThat(planRebalance().moves())
        .singleElement()
        .extracting(RebalancePlan.PlannedMove::topic)
        .isIn("first", "second");

    fixture.rebalanceGroups();
    fixture.finishMoves();

    assertThat(Stream.of("first", "second").flatMap(name -> getTopic(name).listQueues().stream()))
        .extracting(QueueMetadata::groupId)
        .containsExactlyInAnyOrder(0, 1);
  }

  @Test
  void fullDiskGivesAnIdleTopicAwayInsteadOfBusyKeys() {
    fixture = ControllerFixture.createWithShards(2);
    fixture.createTopic("orders", 16);
    List.of("first", "empty", "second").forEach(name -> fixture.createTopic(name, 1));
    int fullGroupId = getTopic("first").listGroupIds().getFirst();
    assertThat(getTopic("second").listGroupIds()).containsExactly(fullGroupId);
    fixture.loadSource =
        groupId ->
            new GroupLoad(
                1000,
                8192,
                groupId == fullGroupId ? 900 : 0,
                1000,
                getTopic("orders").listQueues(groupId).stream()
                    .map(
                        queue ->
                            new KeyLoad(
                                getTopic("orders").topicId(),
                                queue.queueId(),
                                queue.hashRange().start(),
                                1000,
                                1000,
                                ""))
                    .toList(),
                groupId == fullGroupId
                    ? Stream.of("first", "second")
                        .map(name -> new GroupLoad.StoredShare(getTopic(name).topicId(), 0, 450))
                        .toList()
                    : List.of());

    assertThat(planRebalance().moves())
        .singleElement()
        .extracting(RebalancePlan.PlannedMove::topic)
        .isIn("first", "second");
  }

  @Test
  void fullDiskGivesKeysAway() {
    fixture = ControllerFixture.createWithShards(2);
    fixture.createTopic("orders", 16);
    fixture.loadSource =
        groupId -> new GroupLoad(1000, 0, groupId == 0 ? 900 : 100, 1000, List.of(), List.of());

    assertThat(planRebalance().moves())
        .extracting(RebalancePlan.PlannedMove::sourceGroupId)
        .containsExactly(0);
  }

  @Test
  void deltaOfOneMoveIsBelow1000BytesAt333Groups() {
    createClusterOf333Groups();
    fixture.rebalanceGroups();
    fixture.runUntil(() -> !fixture.getMetadata().getShards().moves().isEmpty());
    ClusterMetadata before = fixture.getMetadata();

    assertThat(measureNextDelta()).as("delta bytes").isLessThan(1000);
    assertThat(fixture.getMetadata().listTopics()).isNotEqualTo(before.listTopics());
  }

  @Test
  void noStepOfAMoveSendsTheUnchangedRanges() {
    createClusterOf333Groups();
    fixture.rebalanceGroups();

    while (!fixture.describeGrowth().movingGroupIds().isEmpty()) {
      assertThat(measureNextDelta()).as("delta bytes").isLessThan(8 << 10);
    }
    assertThat(fixture.getMetadata().getTopic("topic-0").listRanges(333)).isNotEmpty();
  }

  @Test
  void imageIsBelow128KiBAt333Groups() {
    createClusterOf333Groups();
    fixture.rebalanceGroups();
    fixture.runUntil(() -> !fixture.getMetadata().getShards().moves().isEmpty());
    fixture.runRound();

    assertThat(ControllerFixture.encodeValue(fixture.getMetadata()).readableBytes())
        .as("image bytes")
        .isLessThan(128 << 10);
  }

  private void createClusterOf333Groups() {
    fixture = ControllerFixture.createWithShards(333);
    IntStream.range(0, 10).forEach(number -> fixture.createTopic("topic-" + number, 333 * 3000));
    fixture.addGroup(333);
  }

  /** Runs a round, and returns the size of the update that a group then gets. */
  private int measureNextDelta() {
    ClusterMetadata before = fixture.getMetadata();
    fixture.runRound();
    ClusterMetadata after = fixture.getMetadata();
    MetadataUpdate delta = fixture.synchronizeGroup(0, before.getVersion());

    assertThat(ControllerFixture.encodeValue(before.applyUpdate(delta)))
        .isEqualTo(ControllerFixture.encodeValue(after));
    return ControllerFixture.encodeValue(delta).readableBytes();
  }

  private static Map<Integer, Long> sampleKeys(long[] counts, Random random) {
    long[] sums = counts.clone();
    Arrays.parallelPrefix(sums, Long::sum);
    return random
        .longs(8192, 0, sums[sums.length - 1])
        .mapToObj(value -> Math.abs(Arrays.binarySearch(sums, value) + 1))
        .collect(Collectors.groupingBy(key -> key, Collectors.counting()));
  }

  /** Returns a move from group 0 to group 1 that stays pending. */
  private ShardMove beginMove() {
    fixture.createTopic("orders", 8);
    fixture.sourceStage = MoveReport.Stage.COPYING;
    fixture.addGroup(1);
    fixture.rebalanceGroups();
    fixture.runUntil(() -> !fixture.getMetadata().getShards().moves().isEmpty());
    return fixture.getMetadata().getShards().moves().getFirst();
  }

  private void assertColocated() {
    assertThat(
            fixture.getMetadata().listTopics().stream()
                .map(topic -> HashShare.coverRanges(topic.queueRanges()))
                .distinct())
        .hasSize(1);
  }

  private RebalancePlan planRebalance() {
    return fixture.sendRequest(FrameType.PLAN_REBALANCE, Encodable.EMPTY, RebalancePlan::decode);
  }

  private List<GrowthWait.Cause> listWaitCauses() {
    return fixture.describeGrowth().waits().stream().map(GrowthWait::cause).toList();
  }

  private TopicMetadata getTopic(String name) {
    return fixture.getMetadata().getTopic(name);
  }

  private static QueueMetadata findOwner(TopicMetadata topic, long routingHash) {
    long keyHash = routingHash << Integer.SIZE;
    QueueRange range = topic.routeKey(keyHash);
    return Objects.requireNonNull(topic.findQueue(range.groupId(), range.getQueueId(keyHash)));
  }
}
