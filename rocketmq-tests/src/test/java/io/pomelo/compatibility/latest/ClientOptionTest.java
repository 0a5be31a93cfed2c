package io.pomelo.compatibility.latest;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.compatibility.Scenario;
import io.pomelo.protocol.ExpectedFailure;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.apache.rocketmq.client.consumer.DefaultMQPullConsumer;
import org.apache.rocketmq.client.consumer.DefaultMQPushConsumer;
import org.apache.rocketmq.client.consumer.MessageSelector;
import org.apache.rocketmq.client.producer.DefaultMQProducer;
import org.apache.rocketmq.client.producer.LocalTransactionState;
import org.apache.rocketmq.client.producer.TransactionListener;
import org.apache.rocketmq.client.producer.TransactionMQProducer;
import org.apache.rocketmq.common.message.Message;
import org.apache.rocketmq.common.message.MessageExt;
import org.apache.rocketmq.common.message.MessageQueue;
import org.junit.jupiter.api.Test;

class ClientOptionTest extends Scenario {
  @Test
  @SuppressWarnings("deprecation")
  void pullConsumerWithARegisteredSubscriptionCommitsItsOwnOffset() throws Exception {
    MessageQueue queue =
        createTopic(1)
            .send(createBodies(5).stream().map(this::createMessage).toList())
            .getMessageQueue();
    DefaultMQPullConsumer consumer = startPullConsumer(group);
    consumer.addRegisterSubscriptions(topic, MessageSelector.byTag("*"));
    awaitAssertion(() -> assertThat(consumer.pull(queue, "*", 3, 32).getMsgFoundList()).hasSize(2));
    var instance = consumer.getDefaultMQPullConsumerImpl().getRebalanceImpl().getmQClientFactory();
    awaitAssertion(() -> assertThat(instance.findConsumerIdList(topic, group)).isNotEmpty());
    awaitAssertion(() -> assertThat(instance.sendHeartbeatToAllBrokerWithLock()).isTrue());

    consumer.getOffsetStore().updateConsumeOffsetToBroker(queue, 5, false);

    assertThat(consumer.fetchConsumeOffset(queue, true)).as("committed offset").isEqualTo(5);
  }

  @Test
  void producerWithTheVipChannelSends() throws Exception {
    createTopic(1);
    DefaultMQProducer producer = new DefaultMQProducer(createName("producers"));
    producer.setVipChannelEnabled(true);
    startProducer(producer).send(createMessage("vip"));

    assertThat(getBodies(readTopic(topic, 1))).containsExactly("vip");
  }

  @Test
  @ExpectedFailure(
      bug = "outside-remoting-vip-channel-fails",
      message = "(?s).*members for the rebalance.*")
  @SuppressWarnings("deprecation")
  void consumerWithTheVipChannelCanRebalance() throws Exception {
    createTopic(1);
    DefaultMQPushConsumer consumer = createPushConsumer(group);
    consumer.setVipChannelEnabled(true);

    consumeConcurrently(consumer);

    assertThat(
            consumer
                .getDefaultMQPushConsumerImpl()
                .getmQClientFactory()
                .findConsumerIdList(topic, group))
        .as("members for the rebalance")
        .hasSize(1);
  }

  @Test
  @ExpectedFailure(
      bug = "outside-remoting-restarted-producer-gets-no-checks",
      message = "(?s).*check of the restarted producer.*")
  void restartedProducerWithoutTopicsGetsChecks() throws Exception {
    createTopic(1);
    TransactionMQProducer stopped = startTransactionProducer(new CountDownLatch(1));
    stopped.sendMessageInTransaction(
        createMessage("half", "CHECK_IMMUNITY_TIME_IN_SECONDS", 1), null);
    stopped.shutdown();
    CountDownLatch checks = new CountDownLatch(1);
    startTransactionProducer(checks);

    assertThat(checks.await(12, TimeUnit.SECONDS)).as("check of the restarted producer").isTrue();
  }

  private TransactionMQProducer startTransactionProducer(CountDownLatch checks) throws Exception {
    TransactionMQProducer producer = new TransactionMQProducer(group);
    producer.setTransactionListener(
        new TransactionListener() {
          @Override
          public LocalTransactionState executeLocalTransaction(Message message, Object argument) {
            return LocalTransactionState.UNKNOW;
          }

          @Override
          public LocalTransactionState checkLocalTransaction(MessageExt message) {
            checks.countDown();
            return LocalTransactionState.UNKNOW;
          }
        });
    return startProducer(producer);
  }
}
