package io.pomelo.peers.rocketmq;

import io.pomelo.bench.checker.Delivery;
import io.pomelo.bench.driver.BrokerDriver.DeliveryHandler;
import io.pomelo.bench.driver.BrokerDriver.GroupMember;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.apache.rocketmq.client.consumer.DefaultMQPushConsumer;
import org.apache.rocketmq.client.consumer.listener.ConsumeOrderlyStatus;
import org.apache.rocketmq.client.consumer.listener.MessageListenerOrderly;
import org.apache.rocketmq.client.consumer.rebalance.AllocateMessageQueueAveragelyByCircle;
import org.apache.rocketmq.common.MixAll;
import org.apache.rocketmq.common.consumer.ConsumeFromWhere;
import org.apache.rocketmq.common.message.MessageConst;
import org.apache.rocketmq.common.message.MessageExt;
import org.apache.rocketmq.common.message.MessageQueue;

/** An orderly push consumer with its own connections. */
final class RocketMqMember implements GroupMember {
  private static final int PULL_BATCH_SIZE = 256;
  private static final long RETRY_DELAY_MS = 10;
  private static final long CLOSE_TIMEOUT_MS = 10_000;

  /**
   * Each pull commits its queue's offset anyway, and the periodic commit is a request per queue.
   */
  private static final int OFFSET_COMMIT_INTERVAL_MS = 60_000;

  private final DefaultMQPushConsumer consumer;
  private final List<String> brokerNames;
  private final DeliveryHandler handler;

  /** {@code brokerNames} has the same order for all members, because it numbers the queues. */
  RocketMqMember(
      String nameServers,
      RocketMqOptions options,
      List<String> brokerNames,
      String consumerGroup,
      List<String> topics,
      DeliveryHandler handler) {
    this.brokerNames = brokerNames;
    this.handler = handler;
    consumer = new DefaultMQPushConsumer(consumerGroup);
    RocketMqClients.configureClient(consumer, nameServers);
    consumer.setPollNameServerInterval(Math.toIntExact(options.routeRefreshInterval.toMillis()));
    consumer.setAllocateMessageQueueStrategy(new RotatedAllocation());
    consumer.setConsumeFromWhere(ConsumeFromWhere.CONSUME_FROM_FIRST_OFFSET);
    consumer.setPersistConsumerOffsetInterval(OFFSET_COMMIT_INTERVAL_MS);
    consumer.setPullBatchSize(PULL_BATCH_SIZE);
    consumer.setPullInterval(options.pullInterval.toMillis());
    consumer.setConsumeThreadMin(options.consumerThreadCount);
    consumer.setConsumeThreadMax(options.consumerThreadCount);
    consumer.setSuspendCurrentQueueTimeMillis(RETRY_DELAY_MS);
    consumer.setAwaitTerminationMillisWhenShutdown(CLOSE_TIMEOUT_MS);
    // The listener gets one message at a time, the client's default.
    consumer.registerMessageListener(
        (MessageListenerOrderly) (messages, _) -> consumeMessage(messages.getFirst()));
    RocketMqClients.runUnchecked(
        "start a member of group " + consumerGroup,
        () -> {
          for (String topic : topics) {
            consumer.subscribe(topic, "*");
          }
          consumer.start();
        });
  }

  @Override
  @SuppressWarnings(
      "deprecation") // The client's queue listener also reports queues whose lock it lacks.
  public int getAssignedQueueCount() {
    return (int)
        consumer
            .getDefaultMQPushConsumerImpl()
            .getRebalanceImpl()
            .getProcessQueueTable()
            .keySet()
            .stream()
            .filter(queue -> !queue.getTopic().startsWith(MixAll.RETRY_GROUP_TOPIC_PREFIX))
            .count();
  }

  @Override
  public void throwIfFailed() {
    // The client retries every error, and never stops by itself.
  }

  @Override
  public void close() {
    consumer.shutdown();
  }

  private ConsumeOrderlyStatus consumeMessage(MessageExt message) {
    int queueIndex =
        message.getQueueId() * brokerNames.size() + brokerNames.indexOf(message.getBrokerName());
    try {
      handler.handleDelivery(
          new Delivery(
              message.getTopic(),
              Objects.requireNonNullElse(
                  message.getProperty(MessageConst.PROPERTY_SHARDING_KEY), ""),
              queueIndex,
              message.getQueueOffset(),
              message.getBody()));
      return ConsumeOrderlyStatus.SUCCESS;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return ConsumeOrderlyStatus.SUSPEND_CURRENT_QUEUE_A_MOMENT;
    }
  }

  /** The stock strategies give the first queue of every topic to the same member. */
  private static final class RotatedAllocation extends AllocateMessageQueueAveragelyByCircle {
    @Override
    public List<MessageQueue> allocate(
        String group, String clientId, List<MessageQueue> queues, List<String> clientIds) {
      List<String> rotatedIds = new ArrayList<>(clientIds);
      Collections.rotate(rotatedIds, queues.getFirst().getTopic().hashCode());
      return super.allocate(group, clientId, queues, rotatedIds);
    }
  }
}
