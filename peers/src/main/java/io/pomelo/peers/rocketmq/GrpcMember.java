package io.pomelo.peers.rocketmq;

import io.pomelo.bench.checker.Delivery;
import io.pomelo.bench.driver.BrokerDriver;
import io.pomelo.bench.driver.BrokerDriver.DeliveryHandler;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.rocketmq.client.apis.ClientConfiguration;
import org.apache.rocketmq.client.apis.ClientException;
import org.apache.rocketmq.client.apis.ClientServiceProvider;
import org.apache.rocketmq.client.apis.consumer.ConsumeResult;
import org.apache.rocketmq.client.apis.consumer.FilterExpression;
import org.apache.rocketmq.client.apis.consumer.PushConsumer;
import org.apache.rocketmq.client.java.message.MessageViewImpl;

/** A push consumer of a FIFO group. */
final class GrpcMember implements BrokerDriver.GroupMember {
  private static final int QUEUE_FIELD_INDEX = 6;

  private final PushConsumer consumer;
  private final List<GrpcMember> groupMembers;
  private final int queueCount;

  /** Handler calls hold a permit, and closing takes all. */
  private final Semaphore handlerPermits = new Semaphore(Integer.MAX_VALUE);

  private volatile boolean isClosed;

  GrpcMember(
      ClientConfiguration configuration,
      String group,
      List<String> topics,
      DeliveryHandler handler,
      List<GrpcMember> groupMembers,
      int queueCount) {
    this.groupMembers = groupMembers;
    this.queueCount = queueCount;
    try {
      consumer =
          ClientServiceProvider.loadService()
              .newPushConsumerBuilder()
              .setClientConfiguration(configuration)
              .setConsumerGroup(group)
              .setSubscriptionExpressions(
                  topics.stream()
                      .collect(
                          Collectors.toMap(Function.identity(), _ -> FilterExpression.SUB_ALL)))
              .setEnableFifoConsumeAccelerator(true)
              .setMessageListener(message -> consumeMessage((MessageViewImpl) message, handler))
              .build();
    } catch (ClientException e) {
      throw new IllegalStateException("cannot start a member of group " + group, e);
    }
    groupMembers.add(this);
  }

  /** Members share all queues, so each reports an equal part. */
  @Override
  public int getAssignedQueueCount() {
    int index = groupMembers.indexOf(this);
    return index < 0 ? 0 : (queueCount + index) / groupMembers.size();
  }

  @Override
  public void throwIfFailed() {
    // The client repeats every failed call.
  }

  @Override
  public void close() {
    groupMembers.remove(this);
    if (!isClosed) {
      isClosed = true;
      handlerPermits.acquireUninterruptibly(Integer.MAX_VALUE);
      // The client waits for its long polls, which last 20 s on RocketMQ.
      Thread.ofPlatform()
          .daemon()
          .start(() -> RocketMqClients.runUnchecked("close a consumer", consumer::close));
    }
  }

  private ConsumeResult consumeMessage(MessageViewImpl message, DeliveryHandler handler) {
    byte[] body = new byte[message.getBody().remaining()];
    message.getBody().get(body);
    if (isClosed || !handlerPermits.tryAcquire()) {
      return ConsumeResult.FAILURE;
    }
    try {
      handler.handleDelivery(
          new Delivery(
              message.getTopic(),
              message.getMessageGroup().orElse(""),
              parseQueueId(message.getReceiptHandle()),
              message.getOffset(),
              body));
      return ConsumeResult.SUCCESS;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return ConsumeResult.FAILURE;
    } finally {
      handlerPermits.release();
    }
  }

  /** The queue is the seventh field of RocketMQ's receipt handles, and the last of Pomelo's. */
  private static int parseQueueId(String receiptHandle) {
    String[] fields = receiptHandle.split(" ", -1);
    return Integer.parseInt(fields[Math.min(QUEUE_FIELD_INDEX, fields.length - 1)]);
  }
}
