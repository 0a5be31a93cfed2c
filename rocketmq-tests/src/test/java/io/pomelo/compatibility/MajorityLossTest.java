package io.pomelo.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.client.ConsumerGroupAdmin;
import io.pomelo.rocketmq.remoting.ResponseCode;
import io.pomelo.server.cluster.LocalCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.rocketmq.client.consumer.DefaultMQPullConsumer;
import org.apache.rocketmq.client.consumer.DefaultMQPushConsumer;
import org.apache.rocketmq.client.consumer.store.ReadOffsetType;
import org.apache.rocketmq.client.exception.MQBrokerException;
import org.apache.rocketmq.client.producer.DefaultMQProducer;
import org.apache.rocketmq.client.producer.SendStatus;
import org.apache.rocketmq.common.message.Message;
import org.apache.rocketmq.common.message.MessageQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
@SuppressWarnings("deprecation")
class MajorityLossTest extends Scenario {
  /**
   * What the clients' offset store returns for a failed query. With -1 they would skip the backlog.
   */
  private static final long QUERY_FAILED = -2;

  @Test
  void groupWithoutMajorityStaysInTheRouteAndRefusesRequests() throws Exception {
    LocalCluster cluster = TestCluster.getCluster();
    DefaultMQProducer producer = createTopic(1);
    List<MessageQueue> queues = producer.fetchPublishMessageQueues(topic);
    MessageQueue failingQueue = queues.getLast();
    producer.send(createMessage("before"), failingQueue);
    DefaultMQPullConsumer consumer = startPullConsumer(group);
    consumer.pull(failingQueue, "*", 0, 1);
    int leaderId = cluster.awaitLeader(1);
    awaitMaster(producer, 1, leaderId);
    List<Integer> followerIds =
        IntStream.range(3, 6).filter(nodeId -> nodeId != leaderId).boxed().toList();

    cluster.killNodes(followerIds);
    try {
      assertThatThrownBy(() -> producer.send(createMessage("uncertain"), failingQueue))
          .isInstanceOfSatisfying(
              MQBrokerException.class,
              e ->
                  assertThat(e.getResponseCode())
                      .isIn(ResponseCode.OUTCOME_UNKNOWN, ResponseCode.SYSTEM_ERROR));
      CompletableFuture<Long> offset =
          CompletableFuture.supplyAsync(
              () ->
                  consumer
                      .getDefaultMQPullConsumerImpl()
                      .getOffsetStore()
                      .readOffset(failingQueue, ReadOffsetType.READ_FROM_STORE));
      Message refused = createMessage("refused");
      refused.setWaitStoreMsgOK(false);
      assertThatThrownBy(() -> producer.send(refused, failingQueue))
          .isInstanceOfSatisfying(
              MQBrokerException.class,
              e -> assertThat(e.getResponseCode()).isEqualTo(ResponseCode.SYSTEM_ERROR));
      assertThat(offset.get()).isEqualTo(QUERY_FAILED);
      awaitAssertion(() -> assertThat(producer.fetchPublishMessageQueues(topic)).isEqualTo(queues));
      assertThat(producer.send(createMessage("other group"), queues.getFirst()).getSendStatus())
          .isEqualTo(SendStatus.SEND_OK);
    } finally {
      cluster.startNodes();
    }

    cluster.awaitLeader(1);
    producer.send(createMessage("after"), failingQueue);
    awaitAssertion(
        () ->
            assertThat(getBodies(consumer.pull(failingQueue, "*", 0, 32).getMsgFoundList()))
                .startsWith("before")
                .endsWith("after")
                .doesNotContain("refused"));
  }

  @Test
  void consumerGroupThatStartedWithoutOneBrokerGroupGetsItsLaterMessages() throws Exception {
    LocalCluster cluster = TestCluster.getCluster();
    DefaultMQProducer producer = createTopic(1);
    List<MessageQueue> queues = producer.fetchPublishMessageQueues(topic);
    producer.send(createMessage("before"), queues.getFirst());
    cluster.killNodes(List.of(3, 4, 5));
    try {
      DefaultMQPushConsumer first = createPushConsumer(group);
      first.setNamesrvAddr(TestCluster.getAddress(0));
      awaitBodies(consumeConcurrently(first), List.of("before"));
      first.shutdown();
    } finally {
      cluster.startNodes();
    }
    cluster.awaitLeader(1);
    List<String> bodies = createBodies(50);
    for (String body : bodies) {
      awaitAssertion(() -> producer.send(createMessage(body), queues.getLast()));
    }

    // The lag shows that the subscription holds back retention there.
    ConsumerGroupAdmin groups = openNativeClient().newAdminClient().getConsumerGroups();
    awaitAssertion(
        () ->
            assertThat(groups.listSubscriptions(group))
                .anyMatch(
                    subscription ->
                        subscription.topic().equals(topic) && subscription.lag() >= bodies.size()));
    awaitBodies(consumeConcurrently(createPushConsumer(group)), bodies);
  }
}
