package io.pomelo.compatibility.latest;

import static io.pomelo.compatibility.latest.ExtremeOperationsTest.selectValue;

import io.pomelo.compatibility.latest.ExtremeOperationsTest.Operation;
import io.pomelo.protocol.Limits;
import io.pomelo.server.cluster.LocalCluster;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.rocketmq.client.ClientConfig;
import org.apache.rocketmq.client.consumer.DefaultMQPullConsumer;
import org.apache.rocketmq.client.exception.MQClientException;
import org.apache.rocketmq.client.producer.DefaultMQProducer;
import org.apache.rocketmq.client.producer.LocalTransactionState;
import org.apache.rocketmq.client.producer.TransactionListener;
import org.apache.rocketmq.client.producer.TransactionMQProducer;
import org.apache.rocketmq.common.message.Message;
import org.apache.rocketmq.common.message.MessageExt;
import org.apache.rocketmq.common.message.MessageQueue;

/** One worker's operations of stock RocketMQ clients, at the limits that those allow. */
@SuppressWarnings("deprecation") // The pull consumer is deprecated, but in use.
final class RocketMqOperations implements AutoCloseable {
  private static final int TIMEOUT_MS = 3000;
  private static final int MAX_BODY_BYTES = 4_000_000;

  private final String nameServers;
  private final String name;
  private final Random random;
  private final DefaultMQProducer producer;
  private final TransactionMQProducer transactionProducer;
  private int groupCount;

  RocketMqOperations(LocalCluster cluster, String name, Random random) throws MQClientException {
    nameServers =
        cluster.getConfigs().stream()
            .map(config -> config.rocketMqAddress().toString())
            .collect(Collectors.joining(";"));
    this.name = name;
    this.random = random;
    producer = new DefaultMQProducer(name);
    transactionProducer = new TransactionMQProducer(name + "-transactions");
    transactionProducer.setTransactionListener(new UndecidingListener());
    for (DefaultMQProducer client : List.of(producer, transactionProducer)) {
      configureClient(client);
      client.setSendMsgTimeout(TIMEOUT_MS);
      client.start();
    }
  }

  List<Operation> listOperations() {
    return List.of(
        this::sendCompressedBodies,
        this::sendLargestBatches,
        this::sendDelayed,
        this::abandonTransactions,
        this::commitOffsetsOfManyGroups,
        this::pullLargestResponses);
  }

  @Override
  public void close() {
    producer.shutdown();
    transactionProducer.shutdown();
  }

  /** The client compresses the zeros to a few KiB. */
  private void sendCompressedBodies(String topic) throws Exception {
    runConcurrently(12, () -> producer.send(new Message(topic, new byte[MAX_BODY_BYTES])));
  }

  private void sendLargestBatches(String topic) throws Exception {
    runConcurrently(
        8,
        () ->
            producer.send(
                Stream.generate(() -> new Message(topic, new byte[1])).limit(20_000).toList()));
  }

  private void sendDelayed(String topic) throws Exception {
    for (int count = 0; count < 100; count++) {
      Message message = new Message(topic, new byte[1]);
      message.setDelayTimeMs(random.nextLong(1, Limits.MAX_DELAY_MS));
      message.putUserProperty("p", "v".repeat(30_000));
      producer.send(message);
    }
  }

  private void abandonTransactions(String topic) throws Exception {
    for (int count = 0; count < 100; count++) {
      transactionProducer.sendMessageInTransaction(new Message(topic, new byte[1]), null);
    }
  }

  private void commitOffsetsOfManyGroups(String topic) throws Exception {
    for (int count = 0; count < 5; count++) {
      runPullConsumer(
          topic,
          (consumer, queues) -> {
            for (MessageQueue queue : queues) {
              consumer.getOffsetStore().updateConsumeOffsetToBroker(queue, 0, false);
            }
          });
    }
  }

  private void pullLargestResponses(String topic) throws Exception {
    int maxCount = selectValue(random, 1024, Integer.MAX_VALUE);
    runPullConsumer(
        topic,
        (consumer, queues) -> {
          for (MessageQueue queue : queues) {
            consumer.pull(queue, "*", 0, maxCount, TIMEOUT_MS);
          }
        });
  }

  private void runPullConsumer(String topic, ConsumerAction action) throws Exception {
    DefaultMQPullConsumer consumer = new DefaultMQPullConsumer(name + "-pull-" + groupCount++);
    configureClient(consumer);
    consumer.start();
    try {
      action.runAction(
          consumer,
          consumer.fetchSubscribeMessageQueues(topic).stream().sorted().limit(16).toList());
    } finally {
      consumer.shutdown();
    }
  }

  private void configureClient(ClientConfig client) {
    client.setNamesrvAddr(nameServers);
    client.setInstanceName(name + "-" + UUID.randomUUID());
    client.setPollNameServerInterval(1000);
  }

  private static void runConcurrently(int count, Callable<?> call) throws Exception {
    try (ExecutorService executor = Executors.newFixedThreadPool(count)) {
      for (Future<?> result : Stream.generate(() -> executor.submit(call)).limit(count).toList()) {
        result.get();
      }
    } catch (ExecutionException e) {
      throw (Exception) e.getCause();
    }
  }

  private interface ConsumerAction {
    void runAction(DefaultMQPullConsumer consumer, List<MessageQueue> queues) throws Exception;
  }

  private static final class UndecidingListener implements TransactionListener {
    @Override
    public LocalTransactionState executeLocalTransaction(Message message, Object argument) {
      return LocalTransactionState.UNKNOW;
    }

    @Override
    public LocalTransactionState checkLocalTransaction(MessageExt message) {
      return LocalTransactionState.UNKNOW;
    }
  }
}
