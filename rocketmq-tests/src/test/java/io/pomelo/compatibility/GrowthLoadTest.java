package io.pomelo.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.AdminClient;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.TopicSettings;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.apache.rocketmq.client.consumer.DefaultLitePullConsumer;
import org.apache.rocketmq.client.consumer.DefaultMQPushConsumer;
import org.apache.rocketmq.client.consumer.listener.ConsumeOrderlyStatus;
import org.apache.rocketmq.client.consumer.listener.MessageListenerOrderly;
import org.apache.rocketmq.client.impl.MQClientManager;
import org.apache.rocketmq.common.consumer.ConsumeFromWhere;
import org.apache.rocketmq.common.message.MessageExt;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/**
 * Every kind of Remoting consumer has a backlog while its queues are split and moved. The group
 * admits a burst only as fast as it delivers it, which on a busy machine exceeds the send timeout.
 */
@Isolated
@Tag("idle-machine")
@Timeout(600)
class GrowthLoadTest extends Scenario {
  private static final int KEY_COUNT = 64;

  /** A burst leaves each consumer with a backlog. */
  private static final int BURST_ROUND_COUNT = 300;

  private final List<History> histories = new ArrayList<>();
  private String nameServer;
  private Producer producer;
  private int sentCount;

  /** What one consumer group has handled. A message's body is its number. */
  private static final class History {
    private final String name;
    private final boolean isOrdered;
    private final BitSet numbers = new BitSet();
    private final List<String> violations = new ArrayList<>();

    History(String name, boolean isOrdered) {
      this.name = name;
      this.isOrdered = isOrdered;
    }

    synchronized void recordMessage(MessageExt message) {
      int number = Integer.parseInt(getBody(message));
      if (isOrdered && number >= KEY_COUNT && !numbers.get(number - KEY_COUNT)) {
        violations.add(
            "%d of queue %d at offset %d"
                .formatted(number, message.getQueueId(), message.getQueueOffset()));
      }
      numbers.set(number);
    }

    synchronized void checkReceipt(int expectedCount) {
      assertThat(numbers.nextClearBit(0))
          .as("first message that %s lacks, of %d received", name, numbers.cardinality())
          .isEqualTo(expectedCount);
    }

    synchronized void checkOrder() {
      assertThat(violations)
          .as("messages that %s got before their key's previous one", name)
          .isEmpty();
    }
  }

  @Test
  void consumersSkipAndReorderNothing(@TempDir Path directory) throws Exception {
    Assumptions.assumeTrue(TestCluster.isPomelo(), "RocketMQ cannot move queues");
    LocalCluster cluster =
        addResource(
            LocalCluster.builder(directory.resolve("cluster"))
                .memoryBudget(256L << 20)
                .diskBudget(512L << 20)
                .budgets(new Settings().set(Setting.ROCKETMQ_DRAIN_TIME, "0s"))
                .start());
    TestCluster.setSplitDelay(cluster, "0s");
    nameServer = cluster.getConfigs().getFirst().rocketMqAddress().toString();
    PomeloClient client = addResource(PomeloClient.builder().servers(cluster.getServers()).build());
    AdminClient admin = client.newAdminClient();
    admin.createTopic(topic, 2, TopicSettings.NONE);
    producer = addResource(client.newProducer());
    History orderly = addHistory("the orderly group", true);
    startOrderlyConsumer(createPushConsumer(group + "-orderly"), orderly);
    startOrderlyConsumer(createPushConsumer(group + "-orderly"), orderly);
    startOrderlyConsumer(createBroadcastConsumer(), addHistory("the broadcast consumer", true));
    startLitePullConsumer("CLUSTERING");
    startLitePullConsumer("BROADCASTING");
    sendRounds(1);
    awaitReceipt();

    for (int queueCount : List.of(3, 6)) {
      sendRounds(BURST_ROUND_COUNT);
      admin.getGrowth().raiseQueueCount(topic, queueCount);
    }
    cluster.addGroups(1);
    sendRounds(BURST_ROUND_COUNT);
    admin.getGrowth().startRebalance();
    while (!admin.describeTopic(topic).listGroupIds().contains(1)) {
      sendRounds(5);
    }
    sendRounds(BURST_ROUND_COUNT);
    awaitReceipt();
    sendRounds(BURST_ROUND_COUNT);
    admin.getGrowth().raiseQueueCount(topic, 12);
    admin.getGrowth().setGroupStatus(1, GroupStatus.DRAINING);
    while (admin.describeTopic(topic).listGroupIds().contains(1)) {
      sendRounds(5);
    }
    sendRounds(5);

    awaitReceipt();
    histories.forEach(History::checkOrder);
  }

  private void sendRounds(int roundCount) {
    int firstNumber = sentCount;
    sentCount += roundCount * KEY_COUNT;
    IntStream.range(firstNumber, sentCount)
        .mapToObj(
            number ->
                producer.sendAsync(
                    Message.builder(topic)
                        .key("key-" + number % KEY_COUNT)
                        .body("" + number)
                        .build()))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private void awaitReceipt() {
    histories.forEach(history -> awaitAssertion(() -> history.checkReceipt(sentCount)));
  }

  private History addHistory(String name, boolean isOrdered) {
    histories.add(new History(name, isOrdered));
    return histories.getLast();
  }

  private void startOrderlyConsumer(DefaultMQPushConsumer consumer, History history)
      throws Exception {
    consumer.setNamesrvAddr(nameServer);
    consumer.setConsumeFromWhere(ConsumeFromWhere.CONSUME_FROM_FIRST_OFFSET);
    consumer.registerMessageListener(
        (MessageListenerOrderly)
            (messages, _) -> {
              messages.forEach(history::recordMessage);
              return ConsumeOrderlyStatus.SUCCESS;
            });
    consumer.start();
  }

  private void startLitePullConsumer(String messageModel) throws Exception {
    History history = addHistory("the lite-pull consumer in " + messageModel, false);
    DefaultLitePullConsumer consumer = new DefaultLitePullConsumer(group + "-" + messageModel);
    configureClient(consumer);
    consumer.setNamesrvAddr(nameServer);
    // MessageModel is in another package in each client version.
    consumer.setMessageModel(
        Enum.valueOf(consumer.getMessageModel().getDeclaringClass(), messageModel));
    consumer.setConsumeFromWhere(ConsumeFromWhere.CONSUME_FROM_FIRST_OFFSET);
    consumer.setPullBatchSize(256);
    consumer.subscribe(topic, "*");
    consumer.start();
    MQClientManager.getInstance().getOrCreateMQClientInstance(consumer).rebalanceImmediately();
    AtomicBoolean isStopped = new AtomicBoolean();
    CompletableFuture<Void> polling =
        CompletableFuture.runAsync(
            () -> {
              while (!isStopped.get()) {
                consumer.poll(100).forEach(history::recordMessage);
              }
              consumer.shutdown();
            },
            Thread::startVirtualThread);
    addResource(
        () -> {
          isStopped.set(true);
          polling.join();
        });
  }
}
