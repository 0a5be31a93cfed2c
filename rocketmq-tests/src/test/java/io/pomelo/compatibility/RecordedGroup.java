package io.pomelo.compatibility;

import io.pomelo.client.PomeloClient;
import io.pomelo.client.ResetPlan;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.rocketmq.client.ClientConfig;
import org.apache.rocketmq.client.consumer.DefaultLitePullConsumer;
import org.apache.rocketmq.client.consumer.DefaultMQPullConsumer;
import org.apache.rocketmq.client.consumer.DefaultMQPushConsumer;
import org.apache.rocketmq.client.consumer.PullResult;
import org.apache.rocketmq.client.consumer.listener.ConsumeConcurrentlyStatus;
import org.apache.rocketmq.client.consumer.listener.ConsumeOrderlyStatus;
import org.apache.rocketmq.client.consumer.listener.MessageListenerConcurrently;
import org.apache.rocketmq.client.consumer.listener.MessageListenerOrderly;
import org.apache.rocketmq.client.exception.MQBrokerException;
import org.apache.rocketmq.client.exception.MQClientException;
import org.apache.rocketmq.client.impl.MQClientManager;
import org.apache.rocketmq.client.impl.factory.MQClientInstance;
import org.apache.rocketmq.common.consumer.ConsumeFromWhere;
import org.apache.rocketmq.common.message.MessageExt;
import org.apache.rocketmq.common.message.MessageQueue;
import org.apache.rocketmq.remoting.exception.RemotingException;
import org.awaitility.Awaitility;

/** A consumer group whose slow members record their handler calls. */
@SuppressWarnings("deprecation") // The pull consumer is deprecated, but in use.
final class RecordedGroup implements AutoCloseable {
  enum Kind {
    NATIVE,
    ORDERLY,
    CONCURRENT,
    LITE_PULL,
    PULL
  }

  private interface Start {
    void run() throws MQClientException;
  }

  private static final long CALL_NANOS = 1_000_000;

  final String name;
  final DeliveryHistory history = new DeliveryHistory();

  private final List<Kind> kinds;
  private final String topic;
  private final String nameServers;
  private final PomeloClient client;
  private final Set<Integer> failingNumbers = ConcurrentHashMap.newKeySet();
  private volatile int startCount;
  private volatile MQClientInstance instance;
  private volatile DefaultLitePullConsumer litePullConsumer;
  private final Lock pollLock = new ReentrantLock(/* fair= */ true);
  private AutoCloseable member = () -> {};

  /** Each restart continues with the next of {@code kinds}. */
  RecordedGroup(List<Kind> kinds, String topic, String nameServers, PomeloClient client) {
    this.kinds = kinds;
    this.topic = topic;
    this.nameServers = nameServers;
    this.client = client;
    name = String.join("-", kinds.stream().map(Kind::name).toList());
  }

  /** Other kinds handle their buffer beside a split's new queues, or beside another member. */
  boolean isOrdered() {
    return Set.of(Kind.NATIVE, Kind.ORDERLY).containsAll(kinds);
  }

  synchronized void restartMember() throws Exception {
    close();
    startCount++;
    member = startMember();
  }

  /** Runs a second member of the present kind for {@code duration}. */
  synchronized void runSecondMember(Duration duration) throws Exception {
    MQClientInstance firstInstance = instance;
    DefaultLitePullConsumer firstConsumer = litePullConsumer;
    try (var _ = startMember()) {
      requestRebalance();
      Thread.sleep(duration);
    }
    instance = firstInstance;
    litePullConsumer = firstConsumer;
  }

  /** A push consumer's next call for {@code number} fails, which dead-letters the message. */
  void failOnce(int number) {
    failingNumbers.add(number);
  }

  /**
   * A stock start fails if its name server is down, and a native one until the locks have ended.
   */
  private AutoCloseable startMember() {
    return Awaitility.await()
        .atMost(Scenario.TIMEOUT)
        .pollInSameThread()
        .dontCatchUncaughtExceptions()
        .ignoreExceptions()
        .until(this::tryStartMember, _ -> true);
  }

  private AutoCloseable tryStartMember() throws Exception {
    Kind kind = kinds.get((startCount - 1) % kinds.size());
    return switch (kind) {
      case NATIVE -> startNativeConsumer();
      case ORDERLY, CONCURRENT -> startPushConsumer(kind);
      case LITE_PULL -> startLitePullConsumer();
      case PULL -> startPullConsumer();
    };
  }

  /** Shortens the client's 20 s wait for its next rebalance. */
  void requestRebalance() {
    MQClientInstance current = instance;
    if (current != null) {
      current.rebalanceImmediately();
    }
  }

  /** Returns whether a lite-pull member has sought to all offsets of {@code plan}. */
  boolean trySeek(ResetPlan plan) {
    DefaultLitePullConsumer consumer = litePullConsumer;
    if (consumer == null) {
      return false;
    }
    pollLock.lock();
    try {
      for (ResetPlan.QueueReset reset : plan.queues()) {
        consumer.seek(new MessageQueue(topic, "group-0", reset.queue()), reset.newOffset());
      }
      return true;
    } catch (MQClientException _) {
      return false;
    } finally {
      pollLock.unlock();
    }
  }

  /** Closes a stock member's connections, as a proxy's restart would. */
  void closeConnections() throws ReflectiveOperationException {
    MQClientInstance current = instance;
    if (current == null) {
      return;
    }
    Object connections = current.getMQClientAPIImpl().getRemotingClient();
    Field channelTables = connections.getClass().getDeclaredField("channelTables");
    channelTables.setAccessible(true);
    for (Object wrapper : ((Map<?, ?>) channelTables.get(connections)).values()) {
      Method getChannel = wrapper.getClass().getDeclaredMethod("getChannel");
      getChannel.setAccessible(true);
      var _ = ((io.netty.channel.Channel) getChannel.invoke(wrapper)).close();
    }
  }

  @Override
  public synchronized void close() throws Exception {
    instance = null;
    litePullConsumer = null;
    member.close();
    member = () -> {};
  }

  private AutoCloseable startNativeConsumer() {
    return client
        .newConsumer(name)
        .topics(topic)
        .start(
            message -> {
              int number = Integer.parseInt(message.getBodyAsString());
              history.recordDelivery(
                  number,
                  "native %d queue %d offset %d"
                      .formatted(startCount, message.getQueueIndex(), message.getOffset()));
              // Keys of unequal speed leave acknowledged ranges above the watermark.
              LockSupport.parkNanos(CALL_NANOS * (number % 4 == 0 ? 50 : 5));
            });
  }

  private AutoCloseable startPushConsumer(Kind kind) throws MQClientException {
    DefaultMQPushConsumer consumer = new DefaultMQPushConsumer(name);
    configureClient(consumer);
    consumer.setConsumeFromWhere(ConsumeFromWhere.CONSUME_FROM_FIRST_OFFSET);
    consumer.setConsumeThreadMin(kind == Kind.ORDERLY ? 2 : 1);
    consumer.setConsumeThreadMax(kind == Kind.ORDERLY ? 2 : 1);
    consumer.setMaxReconsumeTimes(0);
    consumer.setPullThresholdForQueue(64);
    consumer.setPullTimeDelayMillsWhenException(200);
    consumer.setAwaitTerminationMillisWhenShutdown(Scenario.TIMEOUT.toMillis());
    consumer.subscribe(topic, "*");
    if (kind == Kind.ORDERLY) {
      consumer.registerMessageListener(
          (MessageListenerOrderly)
              (messages, _) ->
                  tryHandleMessage(messages.getFirst())
                      ? ConsumeOrderlyStatus.SUCCESS
                      : ConsumeOrderlyStatus.SUSPEND_CURRENT_QUEUE_A_MOMENT);
    } else {
      consumer.registerMessageListener(
          (MessageListenerConcurrently)
              (messages, _) ->
                  tryHandleMessage(messages.getFirst())
                      ? ConsumeConcurrentlyStatus.CONSUME_SUCCESS
                      : ConsumeConcurrentlyStatus.RECONSUME_LATER);
    }
    startClient(consumer::start, consumer::shutdown);
    instance = MQClientManager.getInstance().getOrCreateMQClientInstance(consumer);
    return consumer::shutdown;
  }

  private AutoCloseable startLitePullConsumer() throws MQClientException {
    DefaultLitePullConsumer consumer = new DefaultLitePullConsumer(name);
    configureClient(consumer);
    consumer.setConsumeFromWhere(ConsumeFromWhere.CONSUME_FROM_FIRST_OFFSET);
    consumer.setAutoCommit(false);
    consumer.setPullThresholdForQueue(64);
    consumer.setPullTimeDelayMillsWhenException(200);
    consumer.subscribe(topic, "*");
    startClient(consumer::start, consumer::shutdown);
    instance = MQClientManager.getInstance().getOrCreateMQClientInstance(consumer);
    litePullConsumer = consumer;
    return startLoop(
        () -> {
          pollLock.lock();
          try {
            consumer.poll(100).forEach(this::handleMessage);
            consumer.commitSync();
          } finally {
            pollLock.unlock();
          }
        },
        consumer::shutdown);
  }

  private AutoCloseable startPullConsumer() throws MQClientException {
    DefaultMQPullConsumer consumer = new DefaultMQPullConsumer(name);
    configureClient(consumer);
    consumer.setConsumerPullTimeoutMillis(2000);
    consumer.setRegisterTopics(new HashSet<>(List.of(topic)));
    startClient(consumer::start, consumer::shutdown);
    instance = MQClientManager.getInstance().getOrCreateMQClientInstance(consumer);
    Map<MessageQueue, Long> offsets = new HashMap<>();
    return startLoop(() -> pullQueues(consumer, offsets), consumer::shutdown);
  }

  private void pullQueues(DefaultMQPullConsumer consumer, Map<MessageQueue, Long> offsets) {
    try {
      LockSupport.parkNanos(50 * CALL_NANOS);
      Set<MessageQueue> queues = consumer.fetchMessageQueuesInBalance(topic);
      offsets.keySet().retainAll(queues);
      for (MessageQueue queue : queues) {
        long offset =
            offsets.containsKey(queue)
                ? offsets.get(queue)
                : consumer.fetchConsumeOffset(queue, /* fromStore= */ true);
        // -2 is a failed query, and -1 a queue without an offset.
        if (offset >= -1) {
          PullResult result = consumer.pull(queue, "*", Math.max(0, offset), 32);
          Objects.requireNonNullElse(result.getMsgFoundList(), List.<MessageExt>of())
              .forEach(this::handleMessage);
          offsets.put(queue, result.getNextBeginOffset());
          consumer.updateConsumeOffset(queue, result.getNextBeginOffset());
        }
      }
    } catch (MQClientException | MQBrokerException | RemotingException _) {
      // The next pass repeats the request.
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Client 4.9.8 keeps running after a failed start. */
  private static void startClient(Start start, Runnable shutdown) throws MQClientException {
    try {
      start.run();
    } catch (IllegalStateException e) {
      shutdown.run();
      throw e;
    }
  }

  private static AutoCloseable startLoop(Runnable step, Runnable shutdown) {
    AtomicBoolean isStopped = new AtomicBoolean();
    CompletableFuture<Void> loop =
        CompletableFuture.runAsync(
            () -> {
              while (!isStopped.get()) {
                step.run();
              }
              shutdown.run();
            },
            Thread.ofPlatform().daemon()::start);
    return () -> {
      isStopped.set(true);
      loop.join();
    };
  }

  private boolean tryHandleMessage(MessageExt message) {
    if (failingNumbers.remove(Integer.parseInt(Scenario.getBody(message)))) {
      return false;
    }
    handleMessage(message);
    return true;
  }

  private void handleMessage(MessageExt message) {
    history.recordDelivery(
        Integer.parseInt(Scenario.getBody(message)),
        "stock %d queue %s/%d offset %d"
            .formatted(
                startCount,
                message.getBrokerName(),
                message.getQueueId(),
                message.getQueueOffset()));
    LockSupport.parkNanos(CALL_NANOS);
  }

  private void configureClient(ClientConfig config) {
    config.setNamesrvAddr(nameServers);
    config.setInstanceName("instance-" + UUID.randomUUID());
    config.setPollNameServerInterval(1000);
    config.setHeartbeatBrokerInterval(1000);
    config.setPersistConsumerOffsetInterval(1000);
  }
}
