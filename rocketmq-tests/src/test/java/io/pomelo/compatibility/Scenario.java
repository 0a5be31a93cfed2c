package io.pomelo.compatibility;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.PomeloClient;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.rocketmq.client.ClientConfig;
import org.apache.rocketmq.client.consumer.DefaultMQPullConsumer;
import org.apache.rocketmq.client.consumer.DefaultMQPushConsumer;
import org.apache.rocketmq.client.consumer.PullResult;
import org.apache.rocketmq.client.consumer.PullStatus;
import org.apache.rocketmq.client.consumer.listener.ConsumeConcurrentlyStatus;
import org.apache.rocketmq.client.consumer.listener.ConsumeOrderlyStatus;
import org.apache.rocketmq.client.consumer.listener.MessageListenerConcurrently;
import org.apache.rocketmq.client.consumer.listener.MessageListenerOrderly;
import org.apache.rocketmq.client.impl.MQClientManager;
import org.apache.rocketmq.client.producer.DefaultMQProducer;
import org.apache.rocketmq.common.message.Message;
import org.apache.rocketmq.common.message.MessageAccessor;
import org.apache.rocketmq.common.message.MessageExt;
import org.apache.rocketmq.common.message.MessageQueue;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.extension.ExtendWith;

/** Starts stock clients on names that no other test uses, and stops them afterward. */
@ExtendWith(TestCluster.class)
@SuppressWarnings("deprecation") // The pull consumer and createTopic are deprecated, but in use.
public abstract class Scenario {
  /** Exceeds the clients' intervals for heartbeats, routes and rebalancing. */
  protected static final Duration TIMEOUT = Duration.ofSeconds(70);

  protected static final String SHARDING_KEY = "__SHARDINGKEY";

  protected final String topic = createName("topic");
  protected final String group = createName("group");

  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  @AfterEach
  void closeResources() throws Exception {
    while (!resources.isEmpty()) {
      resources.pop().close();
    }
  }

  protected <T extends AutoCloseable> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }

  protected static String createName(String prefix) {
    return prefix + "-" + UUID.randomUUID();
  }

  protected static void configureClient(ClientConfig client) {
    client.setNamesrvAddr(TestCluster.getNameServers());
    client.setInstanceName(createName("instance"));
    client.setPollNameServerInterval(1000);
    client.setHeartbeatBrokerInterval(3000);
  }

  protected <T extends DefaultMQProducer> T startProducer(T producer) throws Exception {
    configureClient(producer);
    producer.setSendMsgTimeout(20_000);
    producer.start();
    addResource(producer::shutdown);
    return producer;
  }

  /**
   * Starts a producer, and creates {@link #topic} with {@code queuesPerBroker} queues on each
   * broker.
   */
  protected DefaultMQProducer createTopic(int queuesPerBroker) throws Exception {
    DefaultMQProducer producer = startProducer(new DefaultMQProducer(createName("producers")));
    awaitAssertion(
        () -> {
          producer
              .getDefaultMQProducerImpl()
              .createTopic(TestCluster.getClusterName(), topic, queuesPerBroker);
          assertThat(producer.fetchPublishMessageQueues(topic))
              .hasSize(queuesPerBroker * TestCluster.getBrokerCount());
        });
    return producer;
  }

  protected DefaultMQPushConsumer createPushConsumer(String consumerGroup) throws Exception {
    DefaultMQPushConsumer consumer = new DefaultMQPushConsumer(consumerGroup);
    configureClient(consumer);
    consumer.setConsumeThreadMin(4);
    consumer.setAwaitTerminationMillisWhenShutdown(TIMEOUT.toMillis());
    consumer.subscribe(topic, "*");
    addResource(consumer::shutdown);
    return consumer;
  }

  protected DefaultMQPushConsumer createBroadcastConsumer() throws Exception {
    DefaultMQPushConsumer consumer = createPushConsumer(group);
    // MessageModel is in another package in each client version.
    consumer.setMessageModel(
        Enum.valueOf(consumer.getMessageModel().getDeclaringClass(), "BROADCASTING"));
    return consumer;
  }

  /** Makes the consumer's next request to each node open a new connection. */
  protected static void abandonConnections(ClientConfig consumer) throws Exception {
    Object connections =
        MQClientManager.getInstance()
            .getOrCreateMQClientInstance(consumer)
            .getMQClientAPIImpl()
            .getRemotingClient();
    Field channelTables = connections.getClass().getDeclaredField("channelTables");
    channelTables.setAccessible(true);
    ((Map<?, ?>) channelTables.get(connections)).clear();
  }

  /** Starts a concurrent consumer, and returns the growing list of what it has received. */
  protected static List<MessageExt> consumeConcurrently(DefaultMQPushConsumer consumer)
      throws Exception {
    List<MessageExt> received = new CopyOnWriteArrayList<>();
    consumer.registerMessageListener(
        (MessageListenerConcurrently)
            (messages, _) -> {
              received.addAll(messages);
              return ConsumeConcurrentlyStatus.CONSUME_SUCCESS;
            });
    consumer.start();
    return received;
  }

  /**
   * Starts an orderly consumer that adds its messages to {@code received}, and returns that list.
   */
  protected static List<MessageExt> consumeOrderly(
      DefaultMQPushConsumer consumer, List<MessageExt> received) throws Exception {
    consumer.registerMessageListener(
        (MessageListenerOrderly)
            (messages, _) -> {
              received.addAll(messages);
              return ConsumeOrderlyStatus.SUCCESS;
            });
    consumer.start();
    return received;
  }

  protected List<MessageExt> consumeOrderly() throws Exception {
    return consumeOrderly(createPushConsumer(group), new CopyOnWriteArrayList<>());
  }

  protected DefaultMQPullConsumer startPullConsumer(String consumerGroup) throws Exception {
    DefaultMQPullConsumer consumer = new DefaultMQPullConsumer(consumerGroup);
    configureClient(consumer);
    consumer.start();
    addResource(consumer::shutdown);
    return consumer;
  }

  /**
   * Waits until {@code topicName} has exactly {@code count} messages, and returns them queue by
   * queue.
   */
  protected List<MessageExt> readTopic(String topicName, int count) throws Exception {
    DefaultMQPullConsumer consumer = startPullConsumer("readers");
    List<MessageExt> messages = new ArrayList<>();
    awaitAssertion(
        () -> {
          messages.clear();
          for (MessageQueue queue :
              new TreeSet<>(consumer.fetchSubscribeMessageQueues(topicName))) {
            for (PullResult result = consumer.pull(queue, "*", 0, 32);
                result.getPullStatus() == PullStatus.FOUND
                    || result.getPullStatus() == PullStatus.NO_MATCHED_MSG;
                result = consumer.pull(queue, "*", result.getNextBeginOffset(), 32)) {
              // A split leaves ranges of offsets without messages.
              messages.addAll(Objects.requireNonNullElse(result.getMsgFoundList(), List.of()));
            }
          }
          assertThat(messages.size()).isEqualTo(count);
        });
    return messages;
  }

  protected PomeloClient openNativeClient() {
    return addResource(
        PomeloClient.builder().servers(TestCluster.getCluster().getServers()).build());
  }

  protected Message createMessage(String body) {
    return new Message(topic, body.getBytes(UTF_8));
  }

  protected Message createMessage(String body, String propertyName, Object propertyValue) {
    Message message = createMessage(body);
    MessageAccessor.putProperty(message, propertyName, propertyValue.toString());
    return message;
  }

  protected static List<String> createBodies(int count) {
    return IntStream.range(0, count).mapToObj(index -> "body-" + index).toList();
  }

  protected static String getBody(Message message) {
    return new String(message.getBody(), UTF_8);
  }

  protected static List<String> getBodies(List<MessageExt> messages) {
    return messages.stream().map(Scenario::getBody).toList();
  }

  protected static void awaitAssertion(ThrowingRunnable assertion) {
    Awaitility.await()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .pollInSameThread()
        .dontCatchUncaughtExceptions()
        .ignoreExceptions()
        .untilAsserted(assertion);
  }

  /** Asserts that each key's first deliveries have the order of {@code sentBodies}. */
  protected static void assertOrderPerKey(
      List<MessageExt> received, String keyProperty, List<String> sentBodies) {
    received.stream()
        .collect(Collectors.groupingBy(message -> message.getProperty(keyProperty)))
        .values()
        .forEach(
            messages ->
                assertThat(
                        getBodies(messages).stream().distinct().map(sentBodies::indexOf).toList())
                    .isSorted());
  }

  /** A route can name a follower, which answers no send once a test has stopped it. */
  protected static void awaitMaster(DefaultMQProducer producer, int groupId, int nodeId) {
    var client = MQClientManager.getInstance().getOrCreateMQClientInstance(producer);
    awaitAssertion(
        () -> {
          // A host returns to the leader only once the leader has received data from it.
          client.getMQClientAPIImpl().getBrokerRuntimeInfo(TestCluster.getAddress(nodeId), 3000);
          client.updateTopicRouteInfoFromNameServer(TestCluster.getClusterName());
          assertThat(client.findBrokerAddressInPublish("group-" + groupId))
              .isEqualTo(TestCluster.getAddress(nodeId));
        });
  }

  protected static void awaitBodies(List<MessageExt> received, List<String> expected) {
    awaitAssertion(() -> assertThat(getBodies(received)).containsAll(expected));
  }

  protected static void sendSignal(String signal, List<Long> pids) throws Exception {
    for (long pid : pids) {
      assertThat(new ProcessBuilder("kill", signal, Long.toString(pid)).start().waitFor()).isZero();
    }
  }
}
