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
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.collections.IntHashSet;

/**
 * Tracks the topics that have received {@link LookupKeys} besides their order keys, and serves
 * GET_KEY_USAGE. In all other topics, the queues' indexes suffice for a search by key.
 */
public final class KeyUsageTracker implements BrokerComponent, MoveParticipant {
  private final BrokerContext context;
  private final QueueTable queues;
  private final Usage lookupKeys;
  private final List<Usage> usages;

  public KeyUsageTracker(BrokerContext context, Checkpoint checkpoint, QueueTable queues) {
    this.context = context;
    this.queues = queues;
    lookupKeys = new Usage(checkpoint, "key-usage", LookupKeys.HAS_UNINDEXED_KEY, FormatVersion.V2);
    usages =
        List.of(
            lookupKeys,
            new Usage(checkpoint, "unique-key-usage", LookupKeys.HAS_UNIQUE_KEY, FormatVersion.V5));
    context
        .dispatcher()
        .registerLeaderHandler(
            FrameType.GET_KEY_USAGE,
            ByteBuf::readInt,
            (request, topicId) ->
                request.sendResponse(
                    lookupKeys.describeTopics(
                        id -> topicId == MessageFilter.ANY || id == topicId)));
  }

  /** Notes the accepted records from index {@code start} up to {@code end}. */
  public void recordMessages(ByteBuf records, int start, int end) {
    for (int index = start; index < end; index += MessageRecord.getSize(records, index)) {
      int flags = LookupKeys.classifyKeys(records, index);
      for (int i = 0; flags != 0 && i < usages.size(); i++) {
        Usage usage = usages.get(i);
        if ((flags & usage.flag) != 0 && usage.isTracking()) {
          usage.usingTopicIds.add(
              Objects.requireNonNull(queues.findTopic(MessageRecord.getQueueId(records, index)))
                  .topicId());
        }
      }
    }
  }

  /** Returns whether any topic {@linkplain #hasKeys has keys}. */
  boolean hasTopicWithKeys() {
    return !usages.getFirst().usingTopicIds.isEmpty() || !usages.getLast().usingTopicIds.isEmpty();
  }

  /** Returns whether the topic is known to have a unique key, or a key besides an order key. */
  boolean hasKeys(int topicId) {
    return usages.getFirst().usingTopicIds.contains(topicId)
        || usages.getLast().usingTopicIds.contains(topicId);
  }

  /** Returns whether the topic may have messages from before its keys were tracked. */
  boolean isUntracked(int topicId) {
    return usages.stream()
        .anyMatch(usage -> !usage.isTracking() || usage.untrackedTopicIds.contains(topicId));
  }

  @Override
  public void onFormatVersionRaised(int formatVersion) {
    for (Usage usage : usages) {
      if (formatVersion == usage.firstVersion) {
        streamTopicIds().forEach(usage.untrackedTopicIds::add);
      }
    }
  }

  @Override
  public void captureCheckpoint(CheckpointBuilder builder) {
    for (Usage usage : usages) {
      if (usage.isTracking()) {
        usage.usingTopicIds.removeIfInt(this::isDeleted);
        usage.untrackedTopicIds.removeIfInt(this::isDeleted);
        context.addSection(builder, usage.section, usage.describeTopics(_ -> true));
      }
    }
  }

  @Override
  public List<byte[]> exportState(MovingShard shard) {
    if (context.log().getFormatVersion() < FormatVersion.V5) {
      return List.of();
    }
    Set<Integer> topicIds = collectTopicIds(shard, MovingShard.Queue::sourceQueueId);
    ByteBuf part = Unpooled.buffer();
    usages.forEach(usage -> usage.describeTopics(topicIds::contains).encode(part));
    return List.of(ByteBufUtil.getBytes(part));
  }

  @Override
  public void importState(MovingShard shard, List<byte[]> parts) {
    // The rise to version 5 makes every topic untracked, including those of earlier imports.
    if (context.log().getFormatVersion() < FormatVersion.V5) {
      return;
    }
    ByteBuf source = Unpooled.wrappedBuffer(parts.toArray(byte[][]::new));
    for (Usage usage : usages) {
      if (parts.isEmpty()) {
        usage.untrackedTopicIds.addAll(collectTopicIds(shard, MovingShard.Queue::targetQueueId));
      } else {
        usage.addTopics(KeyUsage.decode(source));
      }
    }
  }

  /** The topic may have other queues here. */
  @Override
  public void discardState(MovingShard shard) {}

  private Set<Integer> collectTopicIds(
      MovingShard shard, ToIntFunction<MovingShard.Queue> queueIds) {
    return shard.queues().stream()
        .flatMap(queue -> Stream.ofNullable(queues.findTopic(queueIds.applyAsInt(queue))))
        .map(TopicMetadata::topicId)
        .collect(Collectors.toSet());
  }

  private Stream<Integer> streamTopicIds() {
    return queues.getMetadata().listTopics().stream().map(TopicMetadata::topicId);
  }

  private boolean isDeleted(int topicId) {
    return queues.findTopicById(topicId) == null;
  }

  /** The topics with one kind of key, which is tracked from {@code firstVersion}. */
  private final class Usage {
    private final String section;
    private final int flag;
    private final int firstVersion;
    private final IntHashSet usingTopicIds = new IntHashSet();
    private final IntHashSet untrackedTopicIds = new IntHashSet();

    Usage(Checkpoint checkpoint, String section, int flag, int firstVersion) {
      this.section = section;
      this.flag = flag;
      this.firstVersion = firstVersion;
      ByteBuf content = checkpoint.getSection(section);
      if (content != null) {
        addTopics(KeyUsage.decode(content));
      }
    }

    void addTopics(KeyUsage usage) {
      usingTopicIds.addAll(usage.usingTopicIds());
      untrackedTopicIds.addAll(usage.untrackedTopicIds());
    }

    boolean isTracking() {
      return context.log().getFormatVersion() >= firstVersion;
    }

    KeyUsage describeTopics(IntPredicate isSelected) {
      Stream<Integer> untrackedIds = isTracking() ? untrackedTopicIds.stream() : streamTopicIds();
      return new KeyUsage(
          usingTopicIds.stream().filter(isSelected::test).sorted().toList(),
          untrackedIds.filter(isSelected::test).sorted().toList());
    }
  }
}
