package io.pomelo.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.TopicSettings;
import io.pomelo.protocol.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import org.apache.rocketmq.client.consumer.DefaultLitePullConsumer;
import org.apache.rocketmq.client.consumer.DefaultMQPullConsumer;
import org.apache.rocketmq.client.consumer.DefaultMQPushConsumer;
import org.apache.rocketmq.client.consumer.PullResult;
import org.apache.rocketmq.common.MixAll;
import org.apache.rocketmq.common.consumer.ConsumeFromWhere;
import org.apache.rocketmq.common.message.MessageExt;
import org.apache.rocketmq.common.message.MessageQueue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Consumers that store their offsets themselves, while their topic is created again. */
@SuppressWarnings("deprecation")
class StoredOffsetTest extends Scenario {
  private PomeloClient client;
  private List<String> oldBodies;
  private MessageQueue queue;

  @BeforeEach
  void createFirstTopic() throws Exception {
    client = openNativeClient();
    oldBodies = createFilledTopic("old", 3);
    MessageExt first = readTopic(topic, 3).getFirst();
    queue = new MessageQueue(topic, first.getBrokerName(), first.getQueueId());
  }

  @Test
  void restartedBroadcastConsumerReceivesAllNewMessages() throws Exception {
    DefaultMQPushConsumer first = createRestartableConsumer();
    awaitBodies(consumeConcurrently(first), oldBodies);
    first.shutdown();
    List<String> bodies = recreateTopic("new", 5);

    List<MessageExt> received = consumeConcurrently(createRestartableConsumer());

    awaitBodies(received, List.of(bodies.getLast()));
    assertThat(getBodies(received)).as("messages of the new topic").isEqualTo(bodies);
  }

  @Test
  void pullConsumerReceivesAllMessagesOfEachNewTopic() throws Exception {
    DefaultMQPullConsumer consumer = startPullConsumer(group);
    long storedOffset = oldBodies.size();
    for (int count : List.of(5, 7)) {
      List<String> bodies = recreateTopic("new" + count, count);

      PullResult result = consumer.pull(queue, "*", storedOffset, 32);

      assertThat(getBodies(result.getMsgFoundList()))
          .as("messages of the new topic")
          .isEqualTo(bodies);
      storedOffset = result.getNextBeginOffset();
      assertThat(result.getMsgFoundList().getLast().getQueueOffset()).isEqualTo(storedOffset - 1);
      assertThat(consumer.maxOffset(queue)).isEqualTo(storedOffset);
      assertThat(consumer.searchOffset(queue, 0)).isEqualTo(storedOffset - count);
      assertThat(getBodies(consumer.pull(queue, "*", storedOffset - 1, 32).getMsgFoundList()))
          .containsExactly(bodies.getLast());
    }
  }

  @Test
  void litePullConsumerThatSeeksToItsStoredOffsetReceivesAllNewMessages() throws Exception {
    List<String> bodies = recreateTopic("new", 5);
    DefaultLitePullConsumer consumer = new DefaultLitePullConsumer(group);
    configureClient(consumer);
    consumer.setAutoCommit(false);
    consumer.assign(List.of(queue));
    consumer.pause(List.of(queue));
    consumer.start();
    addResource(consumer::shutdown);

    consumer.seek(queue, oldBodies.size());
    consumer.resume(List.of(queue));

    List<String> received = new ArrayList<>();
    awaitAssertion(
        () -> {
          received.addAll(getBodies(consumer.poll(100)));
          assertThat(received).contains(bodies.getLast());
        });
    assertThat(received).as("messages of the new topic").isEqualTo(bodies);
  }

  @Test
  void offsetRangeOfAToolIsTheMessageCount() throws Exception {
    assertOffsetRangeIsMessageCount(MixAll.TOOLS_CONSUMER_GROUP);
  }

  @Test
  @ExpectedFailure(
      bug = "remoting-offset-range-below-base-omits-messages",
      message = "maxOffset - minOffset")
  void offsetRangeOfAPullConsumerIsTheMessageCount() throws Exception {
    assertOffsetRangeIsMessageCount(group);
  }

  @Test
  void offsetRangeOfARunningPullConsumerIsTheMessageCount() throws Exception {
    List<String> bodies = recreateTopic("new", 5);
    DefaultMQPullConsumer consumer = startPullConsumer(group);

    // The node knows the consumer's class from its first pull after a heartbeat.
    awaitAssertion(
        () -> {
          consumer.pull(queue, "*", 0, 1);
          assertThat(consumer.maxOffset(queue) - consumer.minOffset(queue))
              .isEqualTo(bodies.size());
        });
  }

  private void assertOffsetRangeIsMessageCount(String consumerGroup) throws Exception {
    List<String> bodies = recreateTopic("new", 5);
    DefaultMQPullConsumer consumer = startPullConsumer(consumerGroup);

    assertThat(consumer.maxOffset(queue) - consumer.minOffset(queue))
        .as("maxOffset - minOffset")
        .isEqualTo(bodies.size());
  }

  private List<String> recreateTopic(String prefix, int count) throws Exception {
    client.newAdminClient().deleteTopic(topic);
    List<String> bodies = createFilledTopic(prefix, count);
    readTopic(topic, count);
    return bodies;
  }

  /** With one queue in each broker group, a key's queue has the same name in each topic. */
  private List<String> createFilledTopic(String prefix, int count) {
    client.newAdminClient().createTopic(topic, TestCluster.GROUP_COUNT, TopicSettings.NONE);
    List<String> bodies = createBodies(count).stream().map(body -> prefix + body).toList();
    try (Producer producer = client.newProducer()) {
      bodies.forEach(body -> producer.send(Message.builder(topic).key("key").body(body).build()));
    }
    return bodies;
  }

  private DefaultMQPushConsumer createRestartableConsumer() throws Exception {
    DefaultMQPushConsumer consumer = createBroadcastConsumer();
    // The instance name selects the offset file.
    consumer.setInstanceName(group);
    consumer.setConsumeFromWhere(ConsumeFromWhere.CONSUME_FROM_FIRST_OFFSET);
    consumer.setConsumeThreadMin(1);
    consumer.setConsumeThreadMax(1);
    return consumer;
  }
}
