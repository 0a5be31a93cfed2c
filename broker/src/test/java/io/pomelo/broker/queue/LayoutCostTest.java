package io.pomelo.broker.queue;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerCluster;
import io.pomelo.broker.TestMessage;
import io.pomelo.protocol.MethodCalls;
import io.pomelo.protocol.history.ListNeededHistoryRequest;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

/** The work of a layout change is linear in the queues, also if each has a range of its own. */
class LayoutCostTest {
  private static final String TOPIC = "orders";

  @Test
  void doublingVisitsEachRangeAConstantNumberOfTimes() {
    assertLinear(queueCount -> countDoublingCalls(QueueRange.class, queueCount));
  }

  @Test
  void doublingVisitsEachMemberOfALineageAConstantNumberOfTimes() {
    assertLinear(queueCount -> countDoublingCalls(QueueLineages.Member.class, queueCount));
  }

  @Test
  void moveAndReleaseVisitEachRangeAConstantNumberOfTimes() {
    assertLinear(
        queueCount -> {
          try (BrokerCluster cluster = createSplitCluster(queueCount)) {
            cluster.splitEvenly(TOPIC, 2 * queueCount);
            return MethodCalls.countCalls(
                QueueRange.class,
                () -> {
                  cluster.moveQueues(TOPIC, HashRange.ALL, 1);
                  GivenUpQueues givenUp =
                      cluster.getGroup(0).getBroker().getQueues().getMoves().getGivenUpQueues();
                  cluster.advanceUntil(() -> givenUp.getCount() == 0);
                });
          }
        });
  }

  @Test
  void sourceRarelyAsksAboutHistoryThatStaysNeeded() {
    int queueCount = 8000;
    try (BrokerCluster cluster = new BrokerCluster(2)) {
      cluster.createTopic(TOPIC, TopicConfig.DEFAULT);
      TopicMetadata topic = cluster.splitEvenly(TOPIC, queueCount);
      cluster
          .getGroup(0)
          .newProducer("")
          .send(
              topic.listQueues().stream()
                  .map(queue -> TestMessage.of(topic, "", "").withQueueId(queue.queueId()))
                  .toArray(TestMessage[]::new));
      cluster.getGroup(1).log.setFollowerBacklogDelayMs(101);
      cluster.moveQueues(TOPIC, HashRange.ALL, 1);
      cluster.advanceMs(2000);

      long callCount =
          MethodCalls.countCalls(ListNeededHistoryRequest.class, () -> cluster.advanceMs(16_000));

      // A round makes 5 to 10 calls, so one in each second would make at least 80.
      assertThat(callCount).isBetween(5L, 30L);
      cluster.getGroup(1).log.setFollowerBacklogDelayMs(0);
      cluster.advanceUntil(
          () -> cluster.getGroup(0).getBroker().createReport().givenUpQueueCount() == 0);
    }
  }

  private static void assertLinear(IntToLongFunction callCounter) {
    long callCount = callCounter.applyAsLong(128);

    assertThat(callCounter.applyAsLong(512))
        .as("calls for four times the queues")
        .isBetween(2 * callCount, 6 * callCount);
  }

  private static long countDoublingCalls(Class<?> type, int queueCount) {
    try (BrokerCluster cluster = createSplitCluster(queueCount)) {
      cluster.splitEvenly(TOPIC, 2 * queueCount);
      return MethodCalls.countCalls(type, () -> cluster.splitEvenly(TOPIC, 4 * queueCount));
    }
  }

  private static BrokerCluster createSplitCluster(int queueCount) {
    BrokerCluster cluster = new BrokerCluster(2);
    TopicMetadata topic = cluster.createTopic(TOPIC, TopicConfig.DEFAULT);
    QueueMetadata queue = topic.listQueues().getFirst();
    cluster.getGroup(0).newProducer("").send(TestMessage.of(topic, "key", "body"));
    new QueueReads(cluster).resetProgress(new SubscriptionId("billing", topic.topicId()), queue, 1);
    cluster.splitEvenly(TOPIC, queueCount);
    return cluster;
  }
}
