package io.pomelo.broker.retention;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.broker.TestMessage;
import io.pomelo.protocol.metadata.BacklogPolicy;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Three replicas whose messages are so small that indexes take much of the disk budget. */
@Timeout(120)
class ExpiredIndexSpaceTest {
  private static final Duration RETENTION = Duration.ofHours(1);

  private final BrokerGroup brokers = new BrokerGroup();
  private final TopicMetadata orders = brokers.createTopic("orders", TopicConfig.DEFAULT);
  private final TopicMetadata events =
      brokers.createTopic(
          "events",
          new TopicConfig(RETENTION.toMillis(), TopicConfig.DEFAULT.transactionOrder())
              .withBacklogQuota(Long.MAX_VALUE, BacklogPolicy.REFUSE));

  @Test
  void sendsResumeAfterAnExpiryThatReleasesIndexFilesAndNoLog() {
    // This message does not expire, so the expiry releases no segment.
    brokers.producer.send(TestMessage.of(orders, "a", "before"));
    TestMessage[] batch = new TestMessage[1500];
    Arrays.fill(batch, TestMessage.of(events, "a", "x"));
    assertThatThrownBy(
            () -> {
              while (true) {
                brokers.producer.send(batch);
                brokers.group.runFor(300);
              }
            })
        .hasMessageContaining("disk-budget allows");
    brokers.group.runFor(5000);

    brokers.advanceWallClocks(RETENTION.multipliedBy(2));
    brokers.group.runUntil(
        "the events have expired",
        30_000,
        () -> !brokers.getBroker().getQueues().hasRetainedMessages(events.topicId()));
    brokers.group.runFor(2000);

    brokers.producer.send(TestMessage.of(orders, "a", "after"));
    assertThat(brokers.group.getNodes())
        .allSatisfy(
            node -> assertThat(node.getMachine().getDiskStatus().isShortOfSpace()).isFalse());
    brokers.assertBodies(orders, List.of("before", "after"));
  }
}
