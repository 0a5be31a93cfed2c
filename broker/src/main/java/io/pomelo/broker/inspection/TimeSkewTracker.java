package io.pomelo.broker.inspection;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.pomelo.broker.core.BrokerComponent;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.shard.MoveParticipant;
import io.pomelo.broker.shard.MovingShard;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.inspection.FindMessagesRequest;
import io.pomelo.protocol.inspection.MessageFilter;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import io.pomelo.storage.index.PrefixScale;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Tracks each topic's {@link TimeSkew}, from format version 5. A search by time locates its range
 * by the group's clock, and widens it by the skew.
 */
public final class TimeSkewTracker implements BrokerComponent, MoveParticipant {
  private static final String SECTION = "time-skew";

  private final BrokerContext context;
  private final QueueTable queues;
  private final Map<Integer, TimeSkew> skewsByTopicId = new TreeMap<>();

  public TimeSkewTracker(BrokerContext context, Checkpoint checkpoint, QueueTable queues) {
    this.context = context;
    this.queues = queues;
    ByteBuf section = checkpoint.getSection(SECTION);
    if (section != null) {
      Wire.readList(section, TimeSkew::decode).forEach(this::addSkew);
    }
  }

  /** Returns whether the default margins of a search miss a record of {@code timestampMs}. */
  public static boolean isSkewed(long createdAtMs, long deliverAtMs, long timestampMs) {
    long timeMs = MessageFilter.computeTimeMs(createdAtMs, deliverAtMs);
    return timeMs - Math.max(timestampMs, deliverAtMs) > QueueSearch.MAX_TIMESTAMP_LAG_MS
        || timestampMs - timeMs > MessageFilter.MAX_SEND_MS;
  }

  /**
   * Notes the accepted records from index {@code start} up to {@code end}, the first of which is at
   * log {@code position}.
   */
  public void recordMessages(ByteBuf records, int start, int end, long position, long timestampMs) {
    for (int index = start; index < end; index += MessageRecord.getSize(records, index)) {
      long deliverAtMs = MessageRecord.getDeliverAtMs(records, index);
      if (isSkewed(MessageRecord.getCreatedAtMs(records, index), deliverAtMs, timestampMs)
          && isTracking()) {
        long timeMs = MessageFilter.getTimeMs(records, index);
        addSkew(
            new TimeSkew(
                Objects.requireNonNull(queues.findTopic(MessageRecord.getQueueId(records, index)))
                    .topicId(),
                Math.max(0, timeMs - Math.max(timestampMs, deliverAtMs)),
                Math.max(0, timestampMs - timeMs),
                timeMs,
                position + (index - start)));
      }
    }
  }

  /** Returns {@link TimeSkew#NONE} if no skewed record can match the search of a queue. */
  TimeSkew getSkew(FindMessagesRequest find) {
    TimeSkew skew = findQueueSkew(find.queueId());
    // A search for a consumer's start goes by the time at which messages became visible.
    return skew != null
            && !find.includesLateMessages()
            && find.filter().fromMs() <= skew.latestTimeMs()
            && mayRetainRecord(find.queueId(), skew.lastPosition())
        ? skew
        : TimeSkew.NONE;
  }

  /** Returns whether the queue may have a record up to {@code position}, or a moved one. */
  private boolean mayRetainRecord(int queueId, long position) {
    PrefixScale prefix = queues.getIndexStore().getLayout(queueId).prefix();
    return (prefix != null && queues.getIndexStore().getStartOffset(queueId) < prefix.endOffset())
        || (queues.getLowestRecordPosition() <= position
            && queues.getTimeline().findPositionByRecord(position + 1)
                > queues.getExpiredPosition(queueId));
  }

  @Override
  public void captureCheckpoint(CheckpointBuilder builder) {
    skewsByTopicId.keySet().removeIf(topicId -> queues.findTopicById(topicId) == null);
    if (!skewsByTopicId.isEmpty()) {
      context.addSection(
          builder, SECTION, target -> Wire.writeList(target, List.copyOf(skewsByTopicId.values())));
    }
  }

  @Override
  public List<byte[]> exportState(MovingShard shard) {
    List<TimeSkew> skews =
        shard.queues().stream()
            .map(queue -> findQueueSkew(queue.sourceQueueId()))
            .filter(Objects::nonNull)
            .distinct()
            .toList();
    if (skews.isEmpty()) {
      return List.of();
    }
    ByteBuf part = Unpooled.buffer();
    Wire.writeList(part, skews);
    return List.of(ByteBufUtil.getBytes(part));
  }

  @Override
  public void importState(MovingShard shard, List<byte[]> parts) {
    if (isTracking() && !parts.isEmpty()) {
      long position = context.dispatcher().getCommandPosition();
      Wire.readList(Unpooled.wrappedBuffer(parts.toArray(byte[][]::new)), TimeSkew::decode)
          .forEach(skew -> addSkew(skew.withLastPosition(position)));
    }
  }

  /** The topic may have other queues here. */
  @Override
  public void discardState(MovingShard shard) {}

  private @Nullable TimeSkew findQueueSkew(int queueId) {
    TopicMetadata topic = queues.findTopic(queueId);
    return topic == null ? null : skewsByTopicId.get(topic.topicId());
  }

  private void addSkew(TimeSkew skew) {
    skewsByTopicId.merge(skew.topicId(), skew, TimeSkew::mergeWith);
  }

  private boolean isTracking() {
    return context.log().getFormatVersion() >= FormatVersion.V5;
  }
}
