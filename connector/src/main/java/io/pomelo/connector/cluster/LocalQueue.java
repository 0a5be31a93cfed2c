package io.pomelo.connector.cluster;

import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;

/** A queue in one version of the metadata. Any broker group may own it. */
public record LocalQueue(TopicMetadata topic, QueueMetadata metadata) {
  /** Returns what RocketMQ calls the queue id, which counts from 0 in each topic and broker. */
  public int getNumber() {
    return metadata.ordinal();
  }

  public int getHomeGroupId() {
    return metadata.homeGroupId();
  }

  /** Returns the owner, in which {@link #getQueueId} is valid. */
  public int getGroupId() {
    return metadata.groupId();
  }

  public int getQueueId() {
    return metadata.queueId();
  }

  /** Returns a number that is unique in the cluster, and that splits and moves keep. */
  public long getStableId() {
    return (long) topic.topicId() << Integer.SIZE | metadata.index();
  }

  public MessageQueue toMessageQueue() {
    return new MessageQueue(topic.name(), BrokerNames.formatName(getHomeGroupId()), getNumber());
  }
}
