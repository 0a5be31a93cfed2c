package io.pomelo.broker.consumer.group;

import static io.pomelo.broker.consumer.TestMember.joinGroup;
import static io.pomelo.broker.consumer.TestMember.newJoinRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.broker.consumer.ConsumerService;
import io.pomelo.broker.consumer.TestMember;
import io.pomelo.broker.consumer.TestStream;
import io.pomelo.broker.consumer.state.ProgressTable;
import io.pomelo.protocol.consumer.AssignmentUpdate;
import io.pomelo.protocol.consumer.JoinGroupRequest;
import io.pomelo.protocol.consumer.OffsetRange;
import io.pomelo.protocol.consumer.QueueAssignment;
import io.pomelo.protocol.consumer.QueueCommit;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.consumer.StartPosition;
import io.pomelo.protocol.inspection.Cursor;
import io.pomelo.protocol.inspection.SubscriptionStatus;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.storage.checkpoint.MemoryCheckpointBuilder;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ProgressTest {
  @AutoClose private final BrokerFixture fixture = new BrokerFixture();
  private final TopicMetadata orders = fixture.createTopic("orders", 2);
  private final TestProducer producer = fixture.newProducer("");

  @BeforeEach
  void sendTenMessages() {
    for (int i = 0; i < 10; i++) {
      producer.send(
          TestMessage.of(orders, "a", "" + i).withQueueId(0).withTag(i == 9 ? "paid" : ""));
    }
  }

  @Test
  void successorGetsTheUnionOfReorderedCommits() {
    TestMember first = joinGroup(fixture, "stock", 1, orders);
    first.commitProgress(0, 3, new OffsetRange(5, 6), new OffsetRange(8, 10));
    first.commitProgress(0, 1, new OffsetRange(2, 4));
    first.commitProgress(0, 2);
    first.leaveGroup();

    assertThat(joinGroup(fixture, "stock", 2, orders).getAssignment(0).progress())
        .isEqualTo(new QueueProgress(4, List.of(new OffsetRange(5, 6), new OffsetRange(8, 10))));
  }

  @Test
  void commitIsRejectedPastTheQueueEndOrWithoutTheAssignment() {
    TestMember owner = joinGroup(fixture, "stock", 1, orders);
    TestMember other = joinGroup(fixture, "stock", 2, orders);
    int epoch = owner.getAssignment(0).epoch();
    QueueProgress progress = new QueueProgress(5, List.of());

    assertThat(owner.commitProgress(0, 11)).containsExactly(0);
    assertThat(owner.commitProgress(0, 1, new OffsetRange(9, 11))).containsExactly(0);
    assertThat(
            owner.sendCommits(
                List.of(
                    new QueueCommit(0, epoch + 1, progress, false),
                    new QueueCommit(Integer.MAX_VALUE, epoch, progress, true))))
        .containsExactly(0, Integer.MAX_VALUE);
    assertThat(other.sendCommits(List.of(new QueueCommit(0, epoch, progress, false))))
        .containsExactly(0);
    assertThat(getConsumers().getLowestUnacknowledgedOffset(0)).isZero();
  }

  @Test
  void startPositionIsRecordedOnce() {
    JoinGroupRequest latest = newJoinRequest("audit", 1, StartPosition.LATEST, List.of(), orders);
    joinGroup(fixture, latest).leaveGroup();
    sendTenMessages();

    assertThat(joinGroup(fixture, latest).getAssignment(0).progress().watermark()).isEqualTo(10);
    assertThat(getConsumers().getSubscriptionVersion()).isEqualTo(1);
  }

  @Test
  void slowestSubscriptionDeterminesTheLowestUnacknowledgedOffset() {
    assertThat(getConsumers().getLowestUnacknowledgedOffset(0)).isEqualTo(-1);
    TestMember offline = joinGroup(fixture, "audit", 1, orders);
    offline.commitProgress(0, 4);
    offline.leaveGroup();
    joinGroup(fixture, "stock", 1, orders).commitProgress(0, 9);

    assertThat(getConsumers().getLowestUnacknowledgedOffset(0)).isEqualTo(4);
  }

  @Test
  void checkpointRestoresMembersRevocationsFiltersAndProgress() {
    joinGroup(fixture, "stock", 1, fixture.createTopic("deleted", 1));
    TestMember first =
        joinGroup(
            fixture, newJoinRequest("stock", 1, StartPosition.EARLIEST, List.of("paid"), orders));
    TestMember second =
        joinGroup(
            fixture, newJoinRequest("stock", 2, StartPosition.EARLIEST, List.of("paid"), orders));
    TestMember departed = joinGroup(fixture, "audit", 1, orders);
    departed.leaveGroup();
    fixture.deleteTopic("deleted");
    first.commitProgress(0, 3, new OffsetRange(5, 6));
    AssignmentUpdate expected = first.sendJoin();

    fixture.publishCheckpoint();
    fixture.restart();

    assertThat(first.sendJoin()).isEqualTo(expected);
    assertThat(first.openStream(TestStream.UNLIMITED_CREDIT).takeBodies()).containsExactly("9");
    assertThat(getConsumers().getSubscriptionVersion()).isEqualTo(3);
    assertThat(joinGroup(fixture, "audit", 1, orders).getMembershipId())
        .isGreaterThan(departed.getMembershipId());
    first.releaseRevokedQueues();
    assertThat(second.sendHeartbeat().assignedQueues())
        .extracting(QueueAssignment::queueId)
        .containsExactly(1);
  }

  @Test
  void checkpointExcludesChangesBetweenCaptureAndPublication() {
    TestMember member = joinGroup(fixture, "stock", 1, orders);
    member.commitProgress(0, 3, new OffsetRange(5, 6));
    ByteBuf expected = fixture.publishCheckpoint().getSection("consumer-groups");
    MemoryCheckpointBuilder builder = new MemoryCheckpointBuilder();
    getConsumers().captureCheckpoint(builder);

    member.commitProgress(0, 10);
    joinGroup(fixture, "stock", 2, orders);
    member.leaveGroup();

    assertThat(builder.publish().getSection("consumer-groups")).isNotNull().isEqualTo(expected);
  }

  @Test
  void crashWhileProgressIsBeingCheckpointedKeepsAcknowledgedCommits() {
    TestMember member = joinGroup(fixture, "stock", 1, orders);
    member.commitProgress(0, 2);
    fixture.publishCheckpoint();
    member.commitProgress(0, 4);
    fixture.getBroker().captureCheckpoint(new MemoryCheckpointBuilder());
    member.commitProgress(0, 6, new OffsetRange(8, 9));

    fixture.restart();

    assertThat(member.sendJoin().assignedQueues().getFirst().progress())
        .isEqualTo(new QueueProgress(6, List.of(new OffsetRange(8, 9))));
  }

  @Test
  void rangeBudgetDropsTheHighestRanges() {
    ProgressTable table = new ProgressTable(new long[1]);

    table.mergeProgress(0, 1, List.of(new OffsetRange(2, 3), new OffsetRange(4, 5)), 1);
    assertThat(table.getProgress(0))
        .isEqualTo(new QueueProgress(1, List.of(new OffsetRange(2, 3))));

    table.mergeProgress(0, 2, List.of(), 0);
    assertThat(table.getWatermark(0)).isEqualTo(3);
    assertThat(table.getRangeCount()).isZero();
  }

  @Test
  void joinCreatesNoSubscriptionToATopicWithoutLocalQueues() {
    QueueRange range = new QueueRange(BrokerFixture.GROUP_ID + 1, 0, 1, HashRange.ALL);
    ClusterMetadata metadata =
        fixture
            .getBroker()
            .getMetadata()
            .createTopic(99, "moved", TopicConfig.DEFAULT, List.of(range));
    fixture.updateMetadata(metadata);

    joinGroup(fixture, "stock", 1, orders, metadata.getTopic("moved"));

    assertThat(getConsumers().listSubscriptions(Cursor.START).resultNow().items())
        .map(SubscriptionStatus::topicId)
        .containsExactly(orders.topicId());
  }

  private ConsumerService getConsumers() {
    return fixture.getBroker().getConsumers();
  }
}
