package io.pomelo.broker.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.BrokerComponent;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.KeyUsage;
import io.pomelo.protocol.inspection.MessageFilter;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.record.LookupKeys;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.agrona.collections.IntHashSet;

/**
 * Tracks the topics that have received {@link LookupKeys} besides their order keys, and serves
 * GET_KEY_USAGE. A search by key must scan those topics, and may use the index in all others.
 */
public final class KeyUsageTracker implements BrokerComponent {
  private static final String SECTION = "key-usage";

  private final BrokerContext context;
  private final QueueTable queues;
  private final IntHashSet usingTopicIds = new IntHashSet();
  private final IntHashSet untrackedTopicIds = new IntHashSet();

  public KeyUsageTracker(BrokerContext context, Checkpoint checkpoint, QueueTable queues) {
    this.context = context;
    this.queues = queues;
    ByteBuf section = checkpoint.getSection(SECTION);
    if (section != null) {
      KeyUsage usage = KeyUsage.decode(section);
      usingTopicIds.addAll(usage.usingTopicIds());
      untrackedTopicIds.addAll(usage.untrackedTopicIds());
    }
    context
        .dispatcher()
        .registerLeaderHandler(
            FrameType.GET_KEY_USAGE,
            ByteBuf::readInt,
            (request, topicId) -> request.sendResponse(describeUsage(topicId)));
  }

  /** Notes the accepted records from index {@code start} up to {@code end}. */
  public void recordMessages(ByteBuf records, int start, int end) {
    for (int index = start; index < end; index += MessageRecord.getSize(records, index)) {
      if (LookupKeys.hasUnindexedKey(records, index) && isTracking()) {
        usingTopicIds.add(
            Objects.requireNonNull(queues.findTopic(MessageRecord.getQueueId(records, index)))
                .topicId());
      }
    }
  }

  @Override
  public void onFormatVersionRaised(int formatVersion) {
    if (formatVersion == FormatVersion.V2) {
      queues.getMetadata().listTopics().forEach(topic -> untrackedTopicIds.add(topic.topicId()));
    }
  }

  @Override
  public void captureCheckpoint(CheckpointBuilder builder) {
    if (isTracking()) {
      usingTopicIds.removeIfInt(this::isDeleted);
      untrackedTopicIds.removeIfInt(this::isDeleted);
      context.addSection(builder, SECTION, describeUsage(MessageFilter.ANY));
    }
  }

  private boolean isDeleted(int topicId) {
    return queues.findTopicById(topicId) == null;
  }

  private boolean isTracking() {
    return context.log().getFormatVersion() >= FormatVersion.V2;
  }

  private KeyUsage describeUsage(int topicId) {
    return new KeyUsage(
        selectIds(usingTopicIds.stream(), topicId),
        selectIds(
            isTracking()
                ? untrackedTopicIds.stream()
                : queues.getMetadata().listTopics().stream().map(TopicMetadata::topicId),
            topicId));
  }

  private static List<Integer> selectIds(Stream<Integer> topicIds, int selectedId) {
    return topicIds
        .filter(id -> selectedId == MessageFilter.ANY || id == selectedId)
        .sorted()
        .toList();
  }
}
