package io.pomelo.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.PomeloClient;
import io.pomelo.client.TopicSettings;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.rocketmq.client.ClientConfig;
import org.apache.rocketmq.client.consumer.DefaultMQPushConsumer;
import org.apache.rocketmq.client.producer.DefaultMQProducer;
import org.apache.rocketmq.client.producer.LocalTransactionState;
import org.apache.rocketmq.client.producer.TransactionListener;
import org.apache.rocketmq.client.producer.TransactionMQProducer;
import org.apache.rocketmq.client.producer.selector.SelectMessageQueueByHash;
import org.apache.rocketmq.common.consumer.ConsumeFromWhere;
import org.apache.rocketmq.common.message.MessageExt;
import org.apache.rocketmq.common.message.MessageQueue;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Stock clients keep running while all queues of a broker group move to another. */
@Isolated
@Timeout(300)
@SuppressWarnings("deprecation")
class ShardMoveTest extends Scenario {
  private static final String ORDER_PROPERTY = "order";
  private static final int ORDER_COUNT = 8;

  private final List<String> bodies = new ArrayList<>();
  private final AtomicBoolean isTransactionCommitted = new AtomicBoolean();
  private String nameServer;

  @Test
  void selectorsConsumersAndTransactionsSurviveTheRemovalOfAGroup(@TempDir Path directory)
      throws Exception {
    Assumptions.assumeTrue(TestCluster.isPomelo(), "RocketMQ cannot move queues");
    LocalCluster cluster =
        addResource(
            LocalCluster.builder(directory.resolve("cluster"))
                .groupCount(2)
                .memoryBudget(256L << 20)
                .diskBudget(512L << 20)
                .budgets(new Settings().set(Setting.ROCKETMQ_DRAIN_TIME, "0s"))
                .start());
    nameServer = cluster.getConfigs().getFirst().rocketMqAddress().toString();
    var admin =
        addResource(PomeloClient.builder().servers(cluster.getServers()).build()).newAdminClient();
    // The second topic has offset bases, which must move too.
    admin.createTopic(topic, 4, TopicSettings.NONE);
    admin.deleteTopic(topic);
    admin.createTopic(topic, 4, TopicSettings.NONE);
    TransactionMQProducer producer = startTransactionProducer();
    List<MessageQueue> route = producer.fetchPublishMessageQueues(topic);
    List<MessageExt> ordered =
        consumeOrderly(
            connectClient(createPushConsumer(createName("orderly"))), new CopyOnWriteArrayList<>());
    DefaultMQPushConsumer broadcastConsumer = connectClient(createBroadcastConsumer());
    broadcastConsumer.setConsumeFromWhere(ConsumeFromWhere.CONSUME_FROM_FIRST_OFFSET);
    List<MessageExt> broadcast = consumeOrderly(broadcastConsumer, new CopyOnWriteArrayList<>());
    sendRound(producer);
    awaitBodies(ordered, bodies);
    awaitBodies(broadcast, bodies);
    List<String> halfBodies = createBodies(ORDER_COUNT);
    for (String body : halfBodies) {
      producer.sendMessageInTransaction(createMessage(body, ORDER_PROPERTY, body), null);
    }

    admin.getGrowth().setGroupStatus(1, GroupStatus.DRAINING_BY_RETENTION);
    while (admin.describeTopic(topic).listGroupIds().contains(1)) {
      sendRound(producer);
    }
    sendRound(producer);

    for (MessageQueue queue : route) {
      assertThat(
              producer
                  .getDefaultMQProducerImpl()
                  .getmQClientFactory()
                  .getMQClientAPIImpl()
                  .getMaxOffset(nameServer, queue, 10_000))
          .isGreaterThan(10_000_000);
    }
    awaitAssertion(() -> assertThat(admin.describeCluster().getGroups()).hasSize(1));
    awaitAssertion(
        () ->
            assertThat(
                    producer
                        .getDefaultMQProducerImpl()
                        .getmQClientFactory()
                        .findBrokerAddressInPublish("group-1"))
                .isIn(
                    cluster.getConfigs().subList(0, 3).stream()
                        .map(config -> config.rocketMqAddress().toString())
                        .toList()));
    cluster.killNodes(List.of(3, 4, 5));
    sendRound(producer);
    isTransactionCommitted.set(true);
    bodies.addAll(halfBodies);
    assertThat(producer.fetchPublishMessageQueues(topic)).isEqualTo(route);
    for (List<MessageExt> received : List.of(ordered, broadcast)) {
      awaitBodies(received, bodies);
      assertThat(getBodies(received)).doesNotHaveDuplicates();
      assertOrderPerKey(received, ORDER_PROPERTY, bodies);
    }
  }

  private <T extends ClientConfig> T connectClient(T client) {
    client.setNamesrvAddr(nameServer);
    return client;
  }

  private TransactionMQProducer startTransactionProducer() throws Exception {
    TransactionMQProducer producer = new TransactionMQProducer(createName("producers"));
    producer.setTransactionListener(
        new TransactionListener() {
          @Override
          public LocalTransactionState executeLocalTransaction(
              org.apache.rocketmq.common.message.Message message, Object argument) {
            return LocalTransactionState.UNKNOW;
          }

          @Override
          public LocalTransactionState checkLocalTransaction(MessageExt message) {
            return isTransactionCommitted.get()
                ? LocalTransactionState.COMMIT_MESSAGE
                : LocalTransactionState.UNKNOW;
          }
        });
    configureClient(producer);
    producer.setSendMsgTimeout(20_000);
    connectClient(producer).start();
    addResource(producer::shutdown);
    return producer;
  }

  private void sendRound(DefaultMQProducer producer) throws Exception {
    for (int order = 0; order < ORDER_COUNT; order++) {
      bodies.add("event-" + bodies.size());
      producer.send(
          createMessage(bodies.getLast(), ORDER_PROPERTY, order),
          new SelectMessageQueueByHash(),
          order);
    }
  }
}
