package io.pomelo.broker.consumer.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.consumer.state.Member;
import io.pomelo.broker.consumer.state.SubscriptionRegistry;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.retention.TestSubscription;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.inspection.SubscriptionChanges;
import io.pomelo.protocol.inspection.SubscriptionHistory;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SubscriptionRegistryTest {
  @AutoClose private final BrokerFixture fixture = new BrokerFixture();
  private final TopicMetadata orders = fixture.createTopic("orders", 1);

  @Test
  void upgradeAnnouncesTheExistingSubscriptions() {
    fixture.log.setFormatVersion(FormatVersion.V1);
    new TestSubscription(fixture, orders, "stock").acknowledgeUpTo(0);
    assertThat(fixture.publishCheckpoint().getSection("subscription-histories")).isNull();
    assertThat(listHistories()).isEmpty();

    fixture.log.raiseFormatVersion(fixture.getBroker());
    fixture.publishCheckpoint();
    fixture.restart();

    assertThat(listHistories())
        .singleElement()
        .matches(history -> history.isLive() && history.id().consumerGroup().equals("stock"));
  }

  @Test
  void onlyTheNewestDeletionsAreKeptUntilTheirTopicIsDeleted() {
    for (int index = 0; index <= SubscriptionRegistry.MAX_DELETIONS; index++) {
      fixture.clock.advanceMs(1);
      fixture.executeRequest(
          new RecordingConnection(),
          FrameType.DELETE_SUBSCRIPTION,
          new SubscriptionId("group-" + index, orders.topicId()));
    }

    assertThat(listHistories())
        .extracting(history -> history.id().consumerGroup())
        .hasSize(SubscriptionRegistry.MAX_DELETIONS)
        .startsWith("group-1");
    fixture.deleteTopic("orders");
    assertThat(listHistories()).isEmpty();
  }

  @Test
  void cursorFromALostHistoryMissesNoSubscriptionAfterARestore() {
    new TestSubscription(fixture, orders, "stock").acknowledgeUpTo(0);
    long lostSequence = readChanges(0).sequence() + 10;

    fixture.log.propose(
        CommandType.BEGIN_ID_EPOCH, Unpooled.buffer().writeLong(1L << 50).writeLong(1));
    fixture.log.propose(CommandType.CONFIRM_METADATA, Unpooled.buffer());
    fixture.runUntilIdle();
    fixture.advanceMs(2L * Member.LEASE_MS);
    new TestSubscription(fixture, orders, "audit").acknowledgeUpTo(0);

    assertThat(readChanges(lostSequence).histories())
        .map(history -> history.id().consumerGroup())
        .containsExactly("stock", "audit");
  }

  private List<SubscriptionHistory> listHistories() {
    List<SubscriptionHistory> histories = new ArrayList<>();
    SubscriptionChanges page = readChanges(0);
    while (!page.histories().isEmpty()) {
      histories.addAll(page.histories());
      page = readChanges(page.sequence());
    }
    return histories;
  }

  private SubscriptionChanges readChanges(long afterSequence) {
    return fixture
        .executeRequest(
            new RecordingConnection(),
            FrameType.GET_SUBSCRIPTION_CHANGES,
            body -> body.writeLong(afterSequence))
        .decodeBody(SubscriptionChanges::decode);
  }
}
