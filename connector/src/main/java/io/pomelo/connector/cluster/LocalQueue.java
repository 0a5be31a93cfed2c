package io.pomelo.connector.cluster;

import io.netty.buffer.ByteBuf;
import io.pomelo.connector.message.HostAddress;
import io.pomelo.connector.message.StoreLocation;
import io.pomelo.protocol.inspection.MessageFilter;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.record.MessageRecord;
import java.util.stream.Stream;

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

  /**
   * Returns whether a split or a move may have opened this queue, and not the topic's creation. The
   * topic's first range proves the opposite, but is removed once it is sealed and empty.
   */
  public boolean isSuccessor() {
    return countOlderNumbers() > 0
        || metadata.openedVersion() > topic.version()
        || topic.sealedRanges().stream()
            .anyMatch(range -> range.openedVersion() < metadata.openedVersion())
        || (!metadata.isSealed()
            && streamRangesOpenedTogether().noneMatch(range -> range.firstIndex() == 0));
  }

  /** Returns how many of the topic's queue numbers in this broker group predate this queue. */
  public int countOlderNumbers() {
    return streamRangesOpenedTogether()
        .filter(range -> range.groupId() == metadata.groupId())
        .mapToInt(QueueRange::firstOrdinal)
        .min()
        .orElseThrow();
  }

  private Stream<QueueRange> streamRangesOpenedTogether() {
    return topic.listAllRanges().stream()
        .filter(range -> range.openedVersion() == metadata.openedVersion());
  }

  public MessageQueue toMessageQueue() {
    return new MessageQueue(
        topic.name(), BrokerDirectory.formatBrokerName(metadata.groupId()), getNumber());
  }

  /** Returns the location of the native record at {@code index}. */
  public StoreLocation locateRecord(
      ByteBuf buffer, int index, long offset, long position, HostAddress storeHost) {
    long dueAtMs = MessageRecord.getDeliverAtMs(buffer, index);
    return new StoreLocation(
        topic.name(),
        topic.topicId(),
        getNumber(),
        offset,
        position,
        storeHost,
        dueAtMs > 0 ? dueAtMs : MessageFilter.getTimeMs(buffer, index));
  }
}
