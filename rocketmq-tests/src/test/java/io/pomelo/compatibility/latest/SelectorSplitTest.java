package io.pomelo.compatibility.latest;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.AdminClient;
import io.pomelo.compatibility.Scenario;
import io.pomelo.protocol.ExpectedFailure;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.rocketmq.client.consumer.DefaultMQPushConsumer;
import org.apache.rocketmq.client.consumer.listener.ConsumeOrderlyStatus;
import org.apache.rocketmq.client.consumer.listener.MessageListenerOrderly;
import org.apache.rocketmq.client.producer.DefaultMQProducer;
import org.apache.rocketmq.client.producer.selector.SelectMessageQueueByHash;
import org.apache.rocketmq.common.message.Message;
import org.apache.rocketmq.common.message.MessageExt;
import org.junit.jupiter.api.Test;

/** A producer sends one message of an order before a split, and the next one with its new route. */
class SelectorSplitTest extends Scenario {
  /** The first message fails this often, once a second, unless the second one overtakes it. */
  private static final int FAILURE_COUNT = 5;

  @Test
  @ExpectedFailure(
      bug = "remoting-growth-reorders-selectors-and-broadcasts",
      message = "the order's handled messages")
  void selectorKeepsItsOrderAcrossASplit() throws Exception {
    checkOrder(/* hasShardingKey= */ false);
  }

  @Test
  void selectorWithAShardingKeyKeepsItsOrderAcrossASplit() throws Exception {
    checkOrder(/* hasShardingKey= */ true);
  }

  private void checkOrder(boolean hasShardingKey) throws Exception {
    AdminClient admin = openNativeClient().newAdminClient();
    admin.createTopic(topic, 2);
    DefaultMQProducer producer = startProducer(new DefaultMQProducer(createName("producers")));
    // With 2 queues, the order has the last one. With 4, it has the second of the first broker.
    sendMessage(producer, "created", hasShardingKey);
    admin.getGrowth().raiseQueueCount(topic, 4);
    awaitAssertion(
        () ->
            assertThat(
                    producer
                        .getDefaultMQProducerImpl()
                        .getTopicPublishInfoTable()
                        .get(topic)
                        .getMessageQueueList())
                .hasSize(4));
    sendMessage(producer, "paid", hasShardingKey);

    List<String> handled = new CopyOnWriteArrayList<>();
    DefaultMQPushConsumer consumer = createPushConsumer(group);
    consumer.registerMessageListener(
        (MessageListenerOrderly)
            (messages, _) -> {
              MessageExt message = messages.getFirst();
              if (getBody(message).equals("created")
                  && handled.isEmpty()
                  && message.getReconsumeTimes() < FAILURE_COUNT) {
                return ConsumeOrderlyStatus.SUSPEND_CURRENT_QUEUE_A_MOMENT;
              }
              handled.add(getBody(message));
              return ConsumeOrderlyStatus.SUCCESS;
            });
    consumer.start();

    awaitAssertion(() -> assertThat(handled).contains("created", "paid"));
    assertThat(handled).as("the order's handled messages").startsWith("created");
  }

  private void sendMessage(DefaultMQProducer producer, String body, boolean hasShardingKey)
      throws Exception {
    Message message =
        hasShardingKey ? createMessage(body, SHARDING_KEY, "order-1") : createMessage(body);
    producer.send(message, new SelectMessageQueueByHash(), 1);
  }
}
