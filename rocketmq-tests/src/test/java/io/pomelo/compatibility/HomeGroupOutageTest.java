package io.pomelo.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.PomeloClient;
import io.pomelo.client.TopicSettings;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.rocketmq.client.ClientConfig;
import org.apache.rocketmq.client.consumer.DefaultLitePullConsumer;
import org.apache.rocketmq.client.consumer.DefaultMQPushConsumer;
import org.apache.rocketmq.client.consumer.store.OffsetStore;
import org.apache.rocketmq.client.producer.DefaultMQProducer;
import org.apache.rocketmq.common.consumer.ConsumeFromWhere;
import org.apache.rocketmq.common.message.MessageExt;
import org.apache.rocketmq.common.message.MessageQueue;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Stock clients use a moved queue while the group whose broker name it has is unavailable. */
@Isolated
@Timeout(300)
class HomeGroupOutageTest extends Scenario {
  private static final int HOME_QUEUE_ID = 0;
  private static final int MOVED_QUEUE_ID = 1;

  private final List<List<MessageExt>> pushedLists = new ArrayList<>();
  private final List<MessageExt> polled = new ArrayList<>();
  private String nameServer;
  private DefaultMQProducer producer;
  private DefaultLitePullConsumer litePullConsumer;

  @Test
  void movedQueueWorksWithoutTheMajorityAndWithoutAnyNodeOfItsHomeGroup(@TempDir Path directory)
      throws Exception {
    Assumptions.assumeTrue(TestCluster.isPomelo(), "RocketMQ cannot move queues");
    LocalCluster cluster =
        addResource(
            LocalCluster.builder(directory.resolve("cluster"))
                .groupCount(1)
                .memoryBudget(256L << 20)
                .diskBudget(512L << 20)
                .budgets(new Settings().set(Setting.ROCKETMQ_DRAIN_TIME, "0s"))
                .start());
    var admin =
        addResource(PomeloClient.builder().servers(cluster.getServers()).build()).newAdminClient();
    admin.createTopic(topic, 2, TopicSettings.NONE);
    cluster.addGroups(1);
    admin.getGrowth().startRebalance();
    awaitAssertion(() -> assertThat(admin.describeTopic(topic).listGroupIds()).contains(1));
    nameServer = cluster.getConfigs().get(3).rocketMqAddress().toString();
    producer = new DefaultMQProducer(createName("producers"));
    configureClient(producer);
    connectClient(producer).start();
    addResource(producer::shutdown);
    DefaultMQPushConsumer orderlyConsumer = startOrderlyConsumer();
    pushedLists.add(consumeConcurrently(createConsumer(createName("concurrent"))));
    startLitePullConsumer();
    sendAndAwaitReceipt("before");

    cluster.killNodes(List.of(1, 2));
    awaitAssertion(this::commitInBothQueues);
    orderlyConsumer.shutdown();
    pushedLists.removeFirst();
    // The remaining node cannot load the filters of a new consumer group from its own leader.
    pushedLists.add(consumeConcurrently(createConsumer(createName("late"))));
    sendAndAwaitReceipt("without majority");
    startOrderlyConsumer();
    sendAndAwaitReceipt("after restart");

    cluster.killNodes(List.of(0));
    sendAndAwaitReceipt("without nodes");
  }

  private <T extends ClientConfig> T connectClient(T client) {
    client.setNamesrvAddr(nameServer);
    return client;
  }

  private DefaultMQPushConsumer createConsumer(String consumerGroup) throws Exception {
    DefaultMQPushConsumer consumer = connectClient(createPushConsumer(consumerGroup));
    consumer.setConsumeFromWhere(ConsumeFromWhere.CONSUME_FROM_FIRST_OFFSET);
    return consumer;
  }

  private DefaultMQPushConsumer startOrderlyConsumer() throws Exception {
    DefaultMQPushConsumer consumer = createConsumer(group);
    pushedLists.add(consumeOrderly(consumer, new CopyOnWriteArrayList<>()));
    return consumer;
  }

  private void startLitePullConsumer() throws Exception {
    litePullConsumer = new DefaultLitePullConsumer(createName("lite-pull"));
    configureClient(litePullConsumer);
    litePullConsumer.setConsumeFromWhere(ConsumeFromWhere.CONSUME_FROM_FIRST_OFFSET);
    litePullConsumer.subscribe(topic, "*");
    connectClient(litePullConsumer).start();
    addResource(litePullConsumer::shutdown);
  }

  /** The node collects both commits in one batch. */
  private void commitInBothQueues() throws Exception {
    OffsetStore offsets = litePullConsumer.getOffsetStore();
    offsets.updateConsumeOffsetToBroker(getQueue(HOME_QUEUE_ID), 0, /* isOneway= */ true);
    offsets.updateConsumeOffsetToBroker(getQueue(MOVED_QUEUE_ID), 1, /* isOneway= */ false);
  }

  private MessageQueue getQueue(int queueId) {
    return new MessageQueue(topic, "group-0", queueId);
  }

  private void sendAndAwaitReceipt(String body) {
    awaitAssertion(() -> producer.send(createMessage(body), getQueue(MOVED_QUEUE_ID)));
    pushedLists.forEach(received -> awaitBodies(received, List.of(body)));
    awaitAssertion(
        () -> {
          polled.addAll(litePullConsumer.poll(100));
          assertThat(getBodies(polled)).contains(body);
        });
  }
}
