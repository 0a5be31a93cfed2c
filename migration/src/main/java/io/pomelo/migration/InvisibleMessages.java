package io.pomelo.migration;

import com.alibaba.fastjson2.JSON;
import com.alibaba.fastjson2.JSONObject;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.stream.LongStream;
import org.apache.rocketmq.common.MixAll;
import org.apache.rocketmq.common.PopAckConstants;
import org.apache.rocketmq.common.message.MessageConst;
import org.apache.rocketmq.common.message.MessageExt;
import org.apache.rocketmq.common.message.MessageQueue;
import org.jspecify.annotations.Nullable;

/**
 * The messages that POP consumers, which include gRPC consumers, have received and not
 * acknowledged.
 *
 * <p>They lie below their group's offset. A broker records each receipt as a checkpoint, and each
 * acknowledgement, in its revive topic, mostly through a timer that fires when the message becomes
 * visible. Its revive service then copies a message without an acknowledgement to a retry topic.
 * RocketMQ's PopCheckPoint, AckMsg and BatchAckMsg define the JSON fields.
 */
final class InvisibleMessages {
  /** One receipt of a message. A change of the invisible time replaces it with another. */
  record Receipt(String group, MessageQueue queue, long offset, long popTimeMs) {}

  record Unacknowledged(Receipt receipt, boolean countsAsAttempt, long visibleTimeMs) {}

  /**
   * @param reviveQueue null while the checkpoint is in the wheel
   */
  private record Checkpoint(
      long invisibleTimeMs,
      boolean countsAsAttempt,
      @Nullable ReviveQueue reviveQueue,
      long reviveOffset) {
    boolean isRevived() {
      return reviveQueue != null && reviveOffset < reviveQueue.firstPendingOffset;
    }
  }

  /** All records of the broker's wheel with a slot after {@code horizonMs} are observed. */
  private record Broker(String reviveTopic, long horizonMs) {}

  private static final class ReviveQueue {
    long firstPendingOffset;
    long nextOffset;
    long endOffset;

    ReviveQueue(long nextOffset) {
      this.nextOffset = nextOffset;
    }
  }

  private final RemoteCluster source;
  private final Set<String> topics;
  private final Map<String, Broker> brokersByName = new HashMap<>();
  private final Map<MessageQueue, ReviveQueue> reviveQueues = new HashMap<>();
  private final Map<Receipt, Checkpoint> checkpoints = new HashMap<>();

  /** An acknowledgement can be stored or read before its checkpoint. */
  private final Set<Receipt> earlyAcknowledgements = new HashSet<>();

  InvisibleMessages(RemoteCluster source, Set<String> topics) {
    this.source = source;
    this.topics = topics;
  }

  /** The broker has fired all timers that were due by {@code horizonMs}. */
  void addBroker(String name, Properties settings, long horizonMs) {
    if (Boolean.parseBoolean(settings.getProperty("popConsumerKVServiceEnable"))) {
      throw new MigrationException(
          "broker '"
              + name
              + "' has popConsumerKVServiceEnable=true, so the unacknowledged messages of POP and"
              + " gRPC consumers cannot be read; set it to false and run 'mqadmin exportPopRecord'");
    }
    String reviveTopic =
        PopAckConstants.buildClusterReviveTopic(settings.getProperty("brokerClusterName"));
    brokersByName.put(name, new Broker(reviveTopic, horizonMs));
  }

  /** Sets how far {@link #readReviveQueues} reads. Call it before the wheel is read. */
  void fetchReviveOffsets() {
    brokersByName.forEach(
        (name, broker) ->
            source
                .fetchEndOffsets(broker.reviveTopic(), name)
                .forEach((queue, endOffset) -> fetchReviveOffset(broker, queue, endOffset)));
  }

  private void fetchReviveOffset(Broker broker, MessageQueue queue, long endOffset) {
    // The revive service commits the offset of the last checkpoint that it has handled.
    long firstPendingOffset =
        source.findCommittedOffset(PopAckConstants.REVIVE_GROUP, queue).orElse(-1) + 1;
    ReviveQueue state =
        reviveQueues.computeIfAbsent(
            queue,
            _ ->
                new ReviveQueue(
                    Math.min(firstPendingOffset, source.searchOffset(queue, broker.horizonMs()))));
    state.firstPendingOffset = firstPendingOffset;
    state.endOffset = endOffset;
  }

  void recordWheelRecord(MessageExt record) {
    if (PopAckConstants.isStartWithRevivePrefix(
            record.getProperty(MessageConst.PROPERTY_REAL_TOPIC))
        && isObservedInWheel(record)) {
      applyRecord(record, null);
    }
  }

  void readReviveQueues() {
    reviveQueues.forEach(
        (queue, state) -> {
          source
              .streamMessages(queue, state.nextOffset, state.endOffset)
              .forEach(record -> applyRecord(record, state));
          state.nextOffset = state.endOffset;
        });
    checkpoints.values().removeIf(Checkpoint::isRevived);
  }

  /** Returns each receipt that has not reached a retry topic once, in the order of offsets. */
  List<Unacknowledged> takeUnacknowledged() {
    List<Unacknowledged> messages = new ArrayList<>();
    checkpoints.forEach(
        (receipt, checkpoint) ->
            messages.add(
                new Unacknowledged(
                    receipt,
                    checkpoint.countsAsAttempt(),
                    receipt.popTimeMs() + checkpoint.invisibleTimeMs())));
    checkpoints.clear();
    messages.sort(Comparator.comparingLong(message -> message.receipt().offset()));
    return messages;
  }

  private boolean isObservedInWheel(MessageExt record) {
    Broker broker = Objects.requireNonNull(brokersByName.get(record.getBrokerName()));
    return PendingTimers.getSlotTimeMs(record) > broker.horizonMs();
  }

  /** {@code reviveQueue} is null for a record of the wheel. */
  private void applyRecord(MessageExt record, @Nullable ReviveQueue reviveQueue) {
    boolean isCheckpoint = PopAckConstants.CK_TAG.equals(record.getTags());
    boolean isKnown = reviveQueue != null && isObservedInWheel(record);
    if (isKnown && !isCheckpoint) {
      return;
    }
    JSONObject fields = JSON.parseObject(record.getBody());
    String topic = fields.getString("t");
    if (topic == null
        || !(topics.contains(topic) || topic.startsWith(MixAll.RETRY_GROUP_TOPIC_PREFIX))) {
      return;
    }
    MessageQueue queue =
        new MessageQueue(
            topic,
            Objects.requireNonNullElse(fields.getString("bn"), record.getBrokerName()),
            fields.getIntValue("q"));
    Checkpoint checkpoint =
        new Checkpoint(
            fields.getLongValue("it"),
            !fields.getBooleanValue("sp"),
            reviveQueue,
            record.getQueueOffset());
    for (long offset : listOffsets(record.getTags(), fields)) {
      Receipt receipt =
          new Receipt(fields.getString("c"), queue, offset, fields.getLongValue("pt"));
      if (isKnown) {
        // If a copy fails, the revive service stores the receipt again with a longer invisible
        // time.
        checkpoints.computeIfPresent(
            receipt,
            (_, known) ->
                known.invisibleTimeMs() == checkpoint.invisibleTimeMs() ? checkpoint : known);
      } else if (isCheckpoint) {
        if (!earlyAcknowledgements.remove(receipt)) {
          checkpoints.put(receipt, checkpoint);
        }
      } else if (checkpoints.remove(receipt) == null) {
        earlyAcknowledgements.add(receipt);
      }
    }
  }

  private static List<Long> listOffsets(String tag, JSONObject fields) {
    return switch (tag) {
      case PopAckConstants.ACK_TAG -> List.of(fields.getLongValue("ao"));
      case PopAckConstants.BATCH_ACK_TAG -> fields.getList("aol", Long.class);
      case PopAckConstants.CK_TAG -> {
        List<Long> distances = fields.getList("d", Long.class);
        yield (distances == null || distances.isEmpty()
                ? LongStream.range(0, fields.getIntValue("n")).boxed()
                : distances.stream())
            .map(distance -> fields.getLongValue("so") + distance)
            .toList();
      }
      default ->
          throw new MigrationException("a revive topic has a record with the unknown tag " + tag);
    };
  }
}
