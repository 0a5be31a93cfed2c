package io.pomelo.rocketmq.cluster;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.inspection.MessageFilter;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.rocketmq.message.HostAddress;
import io.pomelo.rocketmq.message.StoreLocation;

/** A queue in this node's broker group. */
public record LocalQueue(TopicMetadata topic, QueueMetadata metadata) {
  /**
   * Returns what RocketMQ calls the queue id, which counts from 0 in each topic and broker group.
   */
  public int getNumber() {
    return metadata.ordinal();
  }

  public int getQueueId() {
    return metadata.queueId();
  }

  public MessageQueue toMessageQueue() {
    return new MessageQueue(
        topic.name(), BrokerDirectory.formatBrokerName(metadata.groupId()), getNumber());
  }

  /** Returns the location of the native record at {@code index}. */
  public StoreLocation locateRecord(
      ByteBuf buffer, int index, long offset, long position, HostAddress storeHost) {
    return new StoreLocation(
        topic.name(),
        getNumber(),
        offset,
        position,
        storeHost,
        MessageFilter.getTimeMs(buffer, index));
  }
}
