package io.pomelo.broker.consumer.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.consumer.state.Member;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.retention.TestSubscription;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.growth.GetSubscribersRequest;
import io.pomelo.protocol.inspection.SubscriptionChanges;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A topic moves from {@link #source} to {@link #target} while its subscription is deleted. */
@Timeout(60)
class SubscriptionHandoverTest {
  private static final SubscriptionId STOCK = new SubscriptionId("stock", 0);
  private static final int SUCCESSOR_ID = 0;

  @AutoClose private final BrokerFixture source = new BrokerFixture();
  @AutoClose private final BrokerFixture target = new BrokerFixture();
  private final TopicMetadata orders = source.createTopic("orders", 1);

  @BeforeEach
  void moveTopic() {
    subscribeAndLeave();
    // The source must have the metadata version of the move.
    source.createTopic("other", 1);
    ClusterMetadata created =
        target
            .getBroker()
            .getMetadata()
            .createTopic(
                0, "orders", TopicConfig.DEFAULT, List.of(new QueueRange(1, 0, 1, HashRange.ALL)));
    TopicMetadata moved = created.getTopic("orders");
    QueueRange successor = new QueueRange(BrokerFixture.GROUP_ID, SUCCESSOR_ID, 1, HashRange.ALL);
    target.updateMetadata(
        created.changeLayouts(
            List.of(
                moved.createLayoutChange(
                    created.getVersion() + 1, moved.queueRanges(), List.of(successor)))));
    advanceClocks();
  }

  @Test
  void responseOfALaggingReplicaDoesNotUndoADeletion() {
    ByteBuf subscribers = readSubscribers();
    deleteSubscription(target);

    applyCommand(CommandType.INHERIT_SUBSCRIPTIONS, subscribers);

    assertThat(hasSubscription()).isFalse();
  }

  @Test
  void inheritedSubscriptionFollowsALaterDeletionInTheSource() {
    applyCommand(CommandType.INHERIT_SUBSCRIPTIONS, readSubscribers());
    assertThat(hasSubscription()).isTrue();
    deleteSubscription(source);

    ByteBuf merge = Unpooled.buffer();
    readChanges(source).histories().getFirst().encode(merge);
    Wire.writeList(merge.writeLong(readChanges(target).sequence()).writeLong(0), List.of());
    applyCommand(CommandType.MERGE_SUBSCRIPTION, merge);

    assertThat(hasSubscription()).isFalse();
  }

  @Test
  void subscriptionThatWasUsedAfterItsDeletionIsInherited() {
    deleteSubscription(source);
    deleteSubscription(target);
    advanceClocks();
    subscribeAndLeave();

    applyCommand(CommandType.INHERIT_SUBSCRIPTIONS, readSubscribers());

    assertThat(hasSubscription()).isTrue();
  }

  private void subscribeAndLeave() {
    new TestSubscription(source, orders, STOCK.consumerGroup()).acknowledgeUpTo(0);
    advanceClocks();
  }

  /** Outlasts a member's lease. */
  private void advanceClocks() {
    source.advanceMs(2L * Member.LEASE_MS);
    target.advanceMs(2L * Member.LEASE_MS);
  }

  private ByteBuf readSubscribers() {
    return source
        .executeRequest(
            new RecordingConnection(),
            FrameType.GET_SUBSCRIBERS,
            new GetSubscribersRequest(0, target.getBroker().getMetadata().getVersion()))
        .decodeBody(Unpooled::copiedBuffer);
  }

  private void applyCommand(int commandType, ByteBuf body) {
    target.log.propose(commandType, body);
    target.runUntilIdle();
    assertThat(target.getBroker().getQueues().getSeals().hasInheritances()).isFalse();
  }

  private boolean hasSubscription() {
    return target
            .getBroker()
            .getConsumers()
            .getState()
            .findProgress(STOCK.consumerGroup(), SUCCESSOR_ID)
        != null;
  }

  private static void deleteSubscription(BrokerFixture broker) {
    broker
        .executeRequest(new RecordingConnection(), FrameType.DELETE_SUBSCRIPTION, STOCK)
        .decodeBody(body -> body);
  }

  private static SubscriptionChanges readChanges(BrokerFixture broker) {
    return broker
        .executeRequest(
            new RecordingConnection(),
            FrameType.GET_SUBSCRIPTION_CHANGES,
            body -> body.writeLong(0))
        .decodeBody(SubscriptionChanges::decode);
  }
}
