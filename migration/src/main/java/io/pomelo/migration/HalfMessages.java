package io.pomelo.migration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import java.util.Arrays;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.rocketmq.common.MixAll;
import org.apache.rocketmq.common.message.MessageConst;
import org.apache.rocketmq.common.message.MessageExt;
import org.apache.rocketmq.common.message.MessageQueue;
import org.apache.rocketmq.common.topic.TopicValidator;

/** Reads a broker's transactions as its own check service does. */
final class HalfMessages {
  private HalfMessages() {}

  /** Throws if the broker stores its half messages where {@link #countUndecided} misses them. */
  static void checkBroker(String brokerName, Properties settings) {
    if (Boolean.parseBoolean(settings.getProperty("transRocksDBEnable"))
        && !Boolean.parseBoolean(settings.getProperty("transWriteOriginTransHalfEnable"))) {
      throw new MigrationException(
          "broker '"
              + brokerName
              + "' has transRocksDBEnable=true, so its undecided transactions cannot be read; set"
              + " transWriteOriginTransHalfEnable=true, and wait until the earlier ones are decided");
    }
  }

  /**
   * Returns an upper bound of the transactions that can still commit a message to {@code topics}.
   * The broker appends a half message again at each check, so the decisions are read first.
   */
  static long countUndecided(RemoteCluster source, String brokerName, Set<String> topics) {
    MessageQueue decisions =
        new MessageQueue(TopicValidator.RMQ_SYS_TRANS_OP_HALF_TOPIC, brokerName, 0);
    MessageQueue halves = new MessageQueue(TopicValidator.RMQ_SYS_TRANS_HALF_TOPIC, brokerName, 0);
    Set<String> decidedOffsets =
        streamUnchecked(source, decisions)
            .flatMap(
                decision -> Arrays.stream(new String(decision.getBody(), UTF_8).split(",", -1)))
            .collect(toSet());
    return streamUnchecked(source, halves)
        .filter(half -> topics.contains(half.getProperty(MessageConst.PROPERTY_REAL_TOPIC)))
        .filter(half -> !decidedOffsets.contains(Long.toString(half.getQueueOffset())))
        .count();
  }

  /** Returns the records that the check service has not passed. */
  private static Stream<MessageExt> streamUnchecked(RemoteCluster source, MessageQueue queue) {
    long offset = source.findCommittedOffset(MixAll.CID_SYS_RMQ_TRANS, queue).orElse(0);
    Map<MessageQueue, Long> endOffsets =
        source.fetchEndOffsets(queue.getTopic(), queue.getBrokerName());
    return source.streamMessages(queue, offset, endOffsets.getOrDefault(queue, 0L));
  }
}
