package io.pomelo.broker.consumer.group;

import static io.pomelo.broker.consumer.TestMember.assertRefused;
import static io.pomelo.broker.consumer.TestMember.joinGroup;
import static io.pomelo.broker.consumer.TestMember.newJoinRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.consumer.TestMember;
import io.pomelo.broker.consumer.state.ConsumerGroup;
import io.pomelo.broker.consumer.state.JoinValidator;
import io.pomelo.broker.consumer.state.Member;
import io.pomelo.broker.consumer.state.OwnershipTable;
import io.pomelo.broker.consumer.state.ProgressTable;
import io.pomelo.broker.consumer.state.QueueAssigner;
import io.pomelo.broker.consumer.state.Subscription;
import io.pomelo.broker.consumer.state.TopicQueues;
import io.pomelo.broker.core.MemoryAccounting;
import io.pomelo.broker.core.ShardFreeze;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.consumer.AssignmentUpdate;
import io.pomelo.protocol.consumer.JoinGroupRequest;
import io.pomelo.protocol.consumer.QueueAssignment;
import io.pomelo.protocol.consumer.QueueCommit;
import io.pomelo.protocol.consumer.StartPosition;
import io.pomelo.protocol.consumer.TopicSubscription;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AssignmentTest {
  @AutoClose private final BrokerFixture fixture = new BrokerFixture();
  private final TopicMetadata orders = fixture.createTopic("orders", 6);

  @Test
  void firstMemberGetsAllQueuesInItsJoinResponse() {
    assertThat(joinOrders(1).getQueueIds()).containsExactly(0, 1, 2, 3, 4, 5);
  }

  @Test
  void queueIsAssignedOnlyAfterItsRelease() {
    TestMember first = joinOrders(1);
    TestMember second = joinOrders(2);

    assertThat(first.connection.takePushes(FrameType.ASSIGNMENT_CHANGED)).hasSize(1);
    TestMember.advanceWithHeartbeats(fixture, 3 * Member.LEASE_MS, first, second);
    assertThat(first.getRevokedQueueIds()).containsExactly(3, 4, 5);
    assertThat(second.getQueueIds()).isEmpty();

    first.releaseRevokedQueues();
    assertThat(second.connection.takePushes(FrameType.ASSIGNMENT_CHANGED)).hasSize(1);
    assertThat(second.sendHeartbeat().assignedQueues())
        .extracting(QueueAssignment::queueId)
        .containsExactly(3, 4, 5);
    assertThat(first.sendHeartbeat().assignedQueues()).isEmpty();
  }

  @Test
  void leavingMemberKeepsOnlyItsRetainedQueuesAlsoAfterARestart() {
    TestMember leaving = joinOrders(1);
    leaving.beginLeave(1, 4);
    fixture.publishCheckpoint();
    fixture.restart();

    TestMember staying = joinOrders(2);
    assertThat(staying.getQueueIds()).containsExactly(0, 2, 3, 5);
    assertThat(leaving.commitProgress(1, 0)).isEmpty();

    leaving.beginLeave(4);
    leaving.beginLeave(1, 4);
    staying.sendHeartbeat();
    assertThat(staying.getQueueIds()).containsExactly(0, 1, 2, 3, 5);

    staying.leaveGroup();
    assertThat(leaving.sendHeartbeat().assignedQueues()).isEmpty();
    leaving.leaveGroup();
    leaving.beginLeave();
    assertThat(joinOrders(3).getQueueIds()).hasSize(6);
  }

  @Test
  void leaveMovesOnlyTheLeavingMembersQueuesAndWaitsForNoLease() {
    List<TestMember> members = List.of(joinOrders(1), joinOrders(2), joinOrders(3));
    completeRebalance(members);

    members.get(1).leaveGroup();
    members.get(1).leaveGroup();

    for (TestMember member : List.of(members.get(0), members.get(2))) {
      AssignmentUpdate update = member.sendHeartbeat();
      assertThat(update.revokedQueueIds()).isEmpty();
      assertThat(update.assignedQueues())
          .extracting(QueueAssignment::queueId)
          .hasSize(1)
          .isSubsetOf(members.get(1).getQueueIds());
    }
  }

  @Test
  void repeatedJoinKeepsTheMembershipAndAddsTopics() {
    TestMember member = joinOrders(1);
    TestMember repeated = joinGroup(fixture, "stock", 1, orders, fixture.createTopic("retries", 1));

    assertThat(repeated.getMembershipId()).isEqualTo(member.getMembershipId());
    assertThat(repeated.getAssignment(0)).isEqualTo(member.getAssignment(0));
    assertThat(member.sendHeartbeat().assignedQueues())
        .extracting(QueueAssignment::queueId)
        .containsExactly(6);
  }

  @Test
  void delayedReleaseDoesNotEndALaterAssignmentToTheSameMember() {
    TestMember first = joinOrders(1);
    QueueAssignment oldAssignment = first.getAssignment(5);
    joinOrders(2).leaveGroup();
    first.releaseRevokedQueues();
    TestMember third = joinOrders(3);

    assertThat(
            first.sendCommits(
                List.of(new QueueCommit(5, oldAssignment.epoch(), oldAssignment.progress(), true))))
        .containsExactly(5);
    assertThat(third.sendHeartbeat().assignedQueues()).isEmpty();
  }

  @Test
  void conflictingFilterIsRefusedUntilTheTopicHasNoMembers() {
    TopicMetadata payments = fixture.createTopic("payments", 1);
    TestMember first =
        joinGroup(
            fixture, newJoinRequest("stock", 1, StartPosition.EARLIEST, List.of("paid"), orders));
    JoinGroupRequest conflicting =
        newJoinRequest("stock", 2, StartPosition.EARLIEST, List.of(), payments, orders);

    assertRefused(ErrorCode.SUBSCRIPTION_CONFLICT, () -> joinGroup(fixture, conflicting));
    assertThatThrownBy(() -> joinGroup(fixture, conflicting))
        .hasMessageContainingAll("'stock'", "'orders'", "[paid]", "all tags");
    assertThat(fixture.getBroker().getConsumers().getLowestUnacknowledgedOffset(6)).isEqualTo(-1);

    first.leaveGroup();
    assertThat(joinGroup(fixture, conflicting).getQueueIds()).hasSize(7);
  }

  @Test
  void unknownTopicIsDistinguishedFromStaleMetadata() {
    long version = fixture.getBroker().getMetadata().getVersion();
    List<TopicSubscription> topics = List.of(new TopicSubscription(99, List.of()));

    assertRefused(
        ErrorCode.TOPIC_NOT_FOUND,
        () ->
            joinGroup(
                fixture,
                new JoinGroupRequest("stock", 1, version, StartPosition.EARLIEST, topics)));
    assertRefused(
        ErrorCode.METADATA_STALE,
        () ->
            joinGroup(
                fixture,
                new JoinGroupRequest("stock", 1, version + 1, StartPosition.EARLIEST, topics)));
  }

  @Test
  void joinPastTheMemberLimitIsRefused() {
    IntStream.range(0, JoinValidator.MAX_GROUP_MEMBERS).forEach(this::joinOrders);

    assertRefused(ErrorCode.LIMIT_EXCEEDED, () -> joinOrders(-1));
    assertThat(joinOrders(0).getQueueIds()).hasSize(6);
  }

  @Test
  void deletedTopicIsRemovedFromTheAssignment() {
    TestMember member = joinGroup(fixture, "stock", 1, orders, fixture.createTopic("payments", 1));

    fixture.deleteTopic("orders");

    assertThat(member.commitProgress(0, 0)).containsExactly(0);
    assertThat(member.sendHeartbeat().deletedTopicIds()).containsExactly(orders.topicId());
    assertThat(member.commitProgress(6, 0)).isEmpty();
    assertThat(fixture.getBroker().getConsumers().getLowestUnacknowledgedOffset(0)).isEqualTo(-1);
  }

  @Test
  void singleQueueTopicsAreSpreadOverMembers() {
    TopicMetadata[] topics =
        IntStream.range(0, 8)
            .mapToObj(i -> fixture.createTopic("topic-" + i, 1))
            .toArray(TopicMetadata[]::new);
    List<TestMember> members =
        IntStream.range(0, 4).mapToObj(id -> joinGroup(fixture, "stock", id, topics)).toList();

    completeRebalance(members);

    assertThat(members).allSatisfy(member -> assertThat(member.getQueueIds()).hasSize(2));
  }

  @ParameterizedTest
  @CsvSource({"24, 1, 4", "24, 1, 24", "3, 8, 5", "5, 2, 16"})
  void brokerGroupsBalanceATopicWhateverTheirJoinOrder(
      int groupCount, int queuesPerGroup, int memberCount) {
    TopicMetadata topic =
        new TopicMetadata(
            3,
            "orders",
            TopicConfig.DEFAULT,
            1,
            1,
            IntStream.range(0, groupCount)
                .mapToObj(
                    id ->
                        new QueueRange(
                            id, 0, queuesPerGroup, HashRange.ALL.getPart(id, groupCount)))
                .toList());
    int[] queueCounts = new int[memberCount];

    for (int groupId = 0; groupId < groupCount; groupId++) {
      ConsumerGroup group = new ConsumerGroup("stock", new MemoryAccounting(0));
      Subscription subscription =
          new Subscription(
              group,
              new TopicQueues(topic, groupId),
              new ProgressTable(new long[queuesPerGroup]),
              new OwnershipTable(queuesPerGroup));
      for (int i = 0; i < memberCount; i++) {
        subscription.addMember(
            new Member(i + 1, Math.floorMod(i - groupId, memberCount), group, 0));
      }
      new QueueAssigner(_ -> false, new ShardFreeze(), () -> FormatVersion.CURRENT, (_, _) -> false)
          .rebalanceQueues(subscription);
      for (Member member : subscription.getMembers()) {
        queueCounts[(int) member.getMemberId()] +=
            member.getAssignmentSince(0, 0).assignedQueues().size();
      }
    }

    int minimum = groupCount * queuesPerGroup / memberCount;
    assertThat(IntStream.of(queueCounts)).isSubsetOf(minimum, minimum + 1);
    assertThat(IntStream.of(queueCounts).sum()).isEqualTo(groupCount * queuesPerGroup);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void randomChurnNeverSharesAQueueAndEndsBalanced(long seed) {
    Random random = new Random(seed);
    TopicMetadata payments = fixture.createTopic("payments", 37);
    List<TestMember> members = new ArrayList<>();
    for (int step = 0; step < 300; step++) {
      switch (members.size() < 2 ? 0 : random.nextInt(10)) {
        case 0, 1 -> members.add(joinGroup(fixture, "stock", random.nextLong(), orders, payments));
        case 2, 3 -> members.remove(random.nextInt(members.size())).leaveGroup();
        case 4 -> fixture.publishCheckpoint();
        case 5 -> fixture.restart();
        default -> members.get(random.nextInt(members.size())).releaseRevokedQueues();
      }
      members.forEach(TestMember::sendHeartbeat);
      assertThat(members).flatMap(TestMember::getQueueIds).hasSize(43).doesNotHaveDuplicates();
    }

    completeRebalance(members);

    long minimum = 37 / members.size();
    assertThat(members)
        .map(member -> member.getQueueIds().stream().filter(queueId -> queueId >= 6).count())
        .isSubsetOf(minimum, minimum + 1);
  }

  private TestMember joinOrders(long memberId) {
    return joinGroup(fixture, "stock", memberId, orders);
  }

  private static void completeRebalance(List<TestMember> members) {
    members.forEach(TestMember::releaseRevokedQueues);
    members.forEach(member -> assertThat(member.sendHeartbeat().revokedQueueIds()).isEmpty());
  }
}
