package io.pomelo.broker.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.TestMessage;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.MethodCalls;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.LayoutEditor;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.storage.index.KeyFilter;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The measurements on which expiry and quotas wait read an index once, however many share it. */
class SplitExpiryTest {
  private static final int MESSAGE_COUNT = 8000;
  private static final int QUEUE_COUNT = 256;

  private final BrokerGroup brokers = new BrokerGroup();
  private final TopicMetadata orders = brokers.createTopic("orders", TopicConfig.DEFAULT);

  @Test
  void earlyExpiryDoesNotReadTheParentsIndexForEachChild() {
    sendMessages("x".repeat(300));
    splitTopic();

    long callCount = MethodCalls.countCalls(KeyFilter.class, () -> brokers.sendTraffic(0.8));

    QueueTable queues = brokers.getBroker().getQueues();
    assertThat(queues.getExpiredPosition(brokers.traffic.topicId()))
        .isGreaterThan(BrokerGroup.DISK_BUDGET_BYTES / 2);
    assertThat(callCount).as("filtered entries").isLessThan(MESSAGE_COUNT * QUEUE_COUNT / 2);
  }

  @Test
  void backlogQuotaDoesNotReadTheParentsIndexForEachChild() {
    var _ = new TestSubscription(brokers, orders, "billing");
    sendMessages("");

    long callCount =
        MethodCalls.countCalls(
            KeyFilter.class,
            () -> {
              splitTopic();
              brokers.group.runFor(10_000);
            });

    assertThat(callCount)
        .as("filtered entries")
        .isBetween((long) MESSAGE_COUNT, MESSAGE_COUNT * QUEUE_COUNT / 8L);
  }

  private void sendMessages(String body) {
    for (int start = 0; start < MESSAGE_COUNT; start += 100) {
      brokers.producer.send(
          IntStream.range(start, start + 100)
              .mapToObj(number -> TestMessage.of(orders, "key-" + number, body))
              .toArray(TestMessage[]::new));
      brokers.group.runFor(50);
    }
  }

  private void splitTopic() {
    TreeSet<Long> starts = new TreeSet<>();
    for (int index = 1; index < QUEUE_COUNT; index++) {
      starts.add(HashRange.ALL.getPartStart(index, QUEUE_COUNT));
    }
    changeLayout(LayoutEditor::enableShards);
    changeLayout(editor -> editor.splitQueues("orders", starts, (_, _) -> orders.topicId() + 1));
  }

  private void changeLayout(UnaryOperator<LayoutEditor> change) {
    ClusterMetadata metadata = brokers.getBroker().getMetadata();
    ClusterMetadata next = change.apply(new LayoutEditor(metadata)).build();
    brokers.getBroker().proposeMetadataUpdate(next.getUpdateSince(metadata.getVersion()));
    brokers.group.runUntil(
        "the layout has changed",
        1000,
        () -> brokers.getBroker().getMetadata().getVersion() == next.getVersion());
  }
}
