package io.pomelo.client.consumer.source;

import io.pomelo.client.cluster.MetadataCache;
import io.pomelo.client.consumer.context.ConsumerContext;
import io.pomelo.client.consumer.dispatch.ConsumerKeys;
import io.pomelo.client.consumer.options.ConsumerOptions;
import io.pomelo.client.consumer.options.MessageSelector;
import io.pomelo.client.consumer.options.Ordering;
import io.pomelo.client.consumer.options.SubscribedTopic;
import io.pomelo.client.consumer.queue.KeyFifo;
import io.pomelo.client.consumer.queue.KeyLeaseHolder;
import io.pomelo.client.consumer.queue.OwnedQueue;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.consumer.AssignmentId;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.ShardMove;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The {@link MessageSource}s of one consumer: one for each broker group that has queues of its
 * topics. It follows the topics' layouts as queues are split, moved and removed.
 */
public final class SourceSet implements ConsumerKeys {
  /** Creates the source for one broker group. */
  public interface SourceFactory {
    MessageSource createSource(ConsumerContext context, SourceSet sourceSet, int groupId);
  }

  private final SourceFactory sourceFactory;
  private final ConsumerContext context;
  private final MetadataCache metadataCache;
  private final List<SubscribedTopic> topics;

  /** Concurrent, because any thread may count the queues. */
  private final Map<Integer, MessageSource> sourcesByGroupId = new ConcurrentSkipListMap<>();

  /** The sources that have left their groups, and may still have running calls. */
  private final List<MessageSource> formerSources = new ArrayList<>();

  /** The groups whose source has lost its last queue, and is leaving. */
  private final Set<Integer> leavingGroupIds = new HashSet<>();

  private final Map<String, TopicMetadata> layoutsByName = new HashMap<>();

  /** Those of {@link #layoutsByName} that have sealed queues. */
  private final Map<String, TopicMetadata> sealedLayoutsByName = new HashMap<>();

  private @Nullable TopicMetadata retryLayout;

  private long followedVersion;
  private List<Long> followedMoveIds = List.of();
  private long requiredVersion;
  private boolean refreshing;
  private boolean isClosing;
  private @Nullable MovedAssignments movedAssignments;

  public SourceSet(
      ConsumerContext context, List<SubscribedTopic> topics, SourceFactory sourceFactory) {
    this.sourceFactory = sourceFactory;
    this.context = context;
    this.topics = new ArrayList<>(topics);

    metadataCache = context.cluster().getMetadataCache();
  }

  /** Creates the first sources. */
  public void openSources() {
    findNewRetryTopic(metadataCache.getMetadata()).ifPresent(this::setRetryTopic);
    topics.forEach(this::distributeTopic);
    dividePrefetchBudget();
  }

  /** Any thread may call this. */
  public Collection<MessageSource> listSources() {
    return sourcesByGroupId.values();
  }

  /** Returns the application's topics that have no queue in {@code groupId}. */
  public List<SubscribedTopic> listTopicsOutside(int groupId) {
    return topics.stream()
        .filter(topic -> !topic.isRetryTopic() && !topic.listGroupIds().contains(groupId))
        .toList();
  }

  /** Returns whether the sources reflect every metadata version that a broker has reported. */
  public boolean isCurrent() {
    return followedVersion >= requiredVersion
        && followedMoveIds.equals(metadataCache.getMetadata().getAppliedMoveIds());
  }

  /**
   * Returns whether the sources reflect {@code version} and {@code decidedMoveIds}. If not, loads
   * them from {@code nodeId}, which has them.
   */
  public boolean requireLayout(long version, List<Long> decidedMoveIds, int nodeId) {
    requiredVersion = Math.max(requiredVersion, version);
    decidedMoveIds.forEach(metadataCache::applyMove);
    if (metadataCache.getMetadata().getVersion() < version && !refreshing) {
      refreshing = true;
      metadataCache.refreshFrom(nodeId, () -> refreshing = false);
    }
    return followedVersion >= version
        && (decidedMoveIds.isEmpty() || isFollowed(metadataCache.getMetadata()));
  }

  private boolean isFollowed(ClusterMetadata metadata) {
    return followedVersion >= metadata.getVersion()
        && followedMoveIds.equals(metadata.getAppliedMoveIds());
  }

  /** A sealed queue still gains timers, and the retry topic has copies of any topic's messages. */
  @Override
  public @Nullable KeyFifo findRunningFifoOfKey(KeyFifo fifo) {
    if ((sealedLayoutsByName.isEmpty() && retryLayout == null)
        || context.options().ordering() != Ordering.BY_KEY
        || fifo.getKey() == KeyHash.NO_KEY) {
      return null;
    }
    OwnedQueue queue = fifo.getQueue();
    KeyFifo running = findRunningFifo(sealedLayoutsByName.get(queue.getTopicName()), fifo);
    if (running != null) {
      return running;
    }
    if (queue.isRetryQueue()) {
      return findRunningFifo(layoutsByName.get(fifo.getFirstMessage().getTopic()), fifo);
    }
    KeyFifo copies = findRunningFifo(retryLayout, fifo);
    // A task of a retry queue has one call.
    return copies != null
            && copies.getMessageCount() > 0
            && copies.getFirstMessage().getTopic().equals(queue.getTopicName())
        ? copies
        : null;
  }

  private @Nullable KeyFifo findRunningFifo(@Nullable TopicMetadata topic, KeyFifo fifo) {
    if (topic == null) {
      return null;
    }
    for (QueueRange range : topic.sealedRanges()) {
      KeyFifo running =
          range.hashRange().contains(KeyHash.getRoutingHash(fifo.getKey()))
              ? findRunningFifoInRange(range, fifo)
              : null;
      if (running != null) {
        return running;
      }
    }
    KeyFifo running = findRunningFifoInRange(topic.routeKey(fifo.getKey()), fifo);
    return running != null
        ? running
        : context
            .stoppingAssignments()
            .findRunningFifo(topic.topicId(), HashRange.ALL, fifo.getKey());
  }

  private @Nullable KeyFifo findRunningFifoInRange(QueueRange range, KeyFifo fifo) {
    MessageSource source = sourcesByGroupId.get(range.groupId());
    OwnedQueue queue =
        source == null ? null : source.getQueues().findQueue(range.getQueueId(fifo.getKey()));
    KeyFifo other =
        queue == null || queue.equals(fifo.getQueue()) ? null : queue.findFifo(fifo.getKey());
    return other != null && other.getState() == KeyFifo.State.RUNNING ? other : null;
  }

  /** Stops the assignment {@code id} or an earlier one of its queue, and returns whether it ran. */
  public boolean stopAssignment(AssignmentId id) {
    MessageSource source = sourcesByGroupId.get(id.groupId());
    OwnedQueue queue = source == null ? null : source.getQueues().findQueue(id.queueId());
    if (source == null
        || queue == null
        || queue.getAssignmentId().membershipId() != id.membershipId()
        || queue.getEpoch() > id.epoch()) {
      return false;
    }
    queue.setKeyLeaseHolder(KeyLeaseHolder.PENDING);
    source.getDispatcher().dropQueues(List.of(queue));
    return true;
  }

  public void pollSources() {
    listSources().forEach(MessageSource::poll);
    formerSources.forEach(source -> source.getDispatcher().poll());
    formerSources.removeIf(source -> !source.getQueues().hasRunningCalls());
    context.stoppingAssignments().removeExpiredAssignments();
  }

  /** Once all sources have closed, the first call starts the last step of the close. */
  public boolean finishClose() {
    if (movedAssignments == null && areSourcesClosed()) {
      movedAssignments = new MovedAssignments(context);
      movedAssignments.startRelease();
    }
    return movedAssignments != null && movedAssignments.isComplete();
  }

  private boolean areSourcesClosed() {
    return listSources().stream().allMatch(MessageSource::isClosed)
        && (formerSources.isEmpty() || context.handlerPool().isAbandoned());
  }

  public void beginClose() {
    isClosing = true;
    listSources().forEach(MessageSource::beginClose);
  }

  /**
   * Applies new layouts. A closing consumer does so only to keep the leases of its running calls.
   */
  public void followLayouts() {
    if (movedAssignments != null || (isClosing && context.stoppingAssignments().isEmpty())) {
      return;
    }
    leavingGroupIds.removeIf(this::removeClosedSource);
    ClusterMetadata metadata = metadataCache.getMetadata();
    if (!isFollowed(metadata) && updateTopics(metadata)) {
      followedMoveIds = metadata.getAppliedMoveIds();
      followedVersion = metadata.getVersion();
    }
  }

  /**
   * Returns false while a group that is needed again is still being left, since the pending request
   * to leave would end the new membership too.
   */
  private boolean updateTopics(ClusterMetadata metadata) {
    if (!context.options().isReader()) {
      removeLostTopics(metadata);
    }
    Map<Integer, SubscribedTopic> changesByIndex = new TreeMap<>();
    for (int index = 0; index < topics.size(); index++) {
      SubscribedTopic known = topics.get(index);
      TopicMetadata current = known.findCurrent(metadata);
      SubscribedTopic updated =
          current == null
              ? known
              : new SubscribedTopic(
                  current,
                  known.selector(),
                  known.isRetryTopic(),
                  findTargetGroupIds(metadata, current));
      if (!updated.hasSameLayout(known)) {
        if (!Collections.disjoint(leavingGroupIds, updated.listGroupIds())) {
          return false;
        }
        changesByIndex.put(index, updated);
      }
    }
    Optional<SubscribedTopic> retryTopic = findNewRetryTopic(metadata);
    if (retryTopic.isPresent()
        && !Collections.disjoint(leavingGroupIds, retryTopic.get().metadata().listGroupIds())) {
      return false;
    }
    if (!changesByIndex.isEmpty() || retryTopic.isPresent()) {
      changesByIndex.forEach(topics::set);
      changesByIndex.values().forEach(this::distributeTopic);
      retryTopic.ifPresent(this::setRetryTopic);
      retryTopic.ifPresent(this::distributeTopic);
      sourcesByGroupId.forEach(
          (groupId, source) -> {
            if (source.getTopics().listTopics().isEmpty()) {
              leaveGroup(groupId);
            }
          });
      dividePrefetchBudget();
    }
    return true;
  }

  private Set<Integer> findTargetGroupIds(ClusterMetadata metadata, TopicMetadata topic) {
    return metadata.getShards().moves().stream()
        .filter(move -> !context.options().isReader() && move.isPending())
        .filter(
            move ->
                topic.queueRanges().stream().anyMatch(range -> range.shardId() == move.shardId()))
        .map(ShardMove::targetGroupId)
        .collect(Collectors.toSet());
  }

  /**
   * Forgets the missing topics of earlier restore generations, whose ids may be in use again. A
   * leader refuses those ids only in a join that has no layout of the current generation.
   */
  private void removeLostTopics(ClusterMetadata metadata) {
    for (SubscribedTopic topic : List.copyOf(topics)) {
      TopicMetadata known = topic.metadata();
      if (RestoreGeneration.getGeneration(known.layoutVersion())
              < RestoreGeneration.getGeneration(metadata.getVersion())
          && topic.findCurrent(metadata) == null) {
        topics.remove(topic);
        listSources().forEach(source -> source.getTopics().removeTopic(known.topicId()));
      }
    }
  }

  /**
   * Returns the group's retry topic if it exists and is not read as such yet. Ordered members read
   * it too, because the unordered members that wrote to it may be gone.
   */
  private Optional<SubscribedTopic> findNewRetryTopic(ClusterMetadata metadata) {
    ConsumerOptions options = context.options();
    TopicMetadata current =
        options.isReader()
            ? null
            : metadata.findTopic(TopicNames.getRetryTopic(options.consumerGroup()));
    return current == null || !isNewRetryTopic(current)
        ? Optional.empty()
        : Optional.of(new SubscribedTopic(current, MessageSelector.ALL, true));
  }

  /** An ordered consumer that names the retry topic reads it as an ordinary topic. */
  private boolean isNewRetryTopic(TopicMetadata current) {
    boolean isOrdered = context.options().ordering() != Ordering.NONE;
    return topics.stream()
        .noneMatch(
            topic ->
                topic.metadata().topicId() == current.topicId()
                    && (topic.isRetryTopic() || isOrdered));
  }

  private void setRetryTopic(SubscribedTopic retryTopic) {
    topics.removeIf(topic -> topic.metadata().name().equals(retryTopic.metadata().name()));
    topics.add(retryTopic);
  }

  private boolean removeClosedSource(int groupId) {
    MessageSource source = Objects.requireNonNull(sourcesByGroupId.get(groupId));
    if (source.isClosed()) {
      sourcesByGroupId.remove(groupId);
      formerSources.add(source);
    }
    return source.isClosed();
  }

  private void leaveGroup(int groupId) {
    if (leavingGroupIds.add(groupId)) {
      Objects.requireNonNull(sourcesByGroupId.get(groupId)).beginClose();
    }
  }

  private void distributeTopic(SubscribedTopic topic) {
    layoutsByName.put(topic.metadata().name(), topic.metadata());
    sealedLayoutsByName.compute(
        topic.metadata().name(),
        (name, previous) -> topic.metadata().sealedRanges().isEmpty() ? null : topic.metadata());
    if (topic.isRetryTopic()) {
      retryLayout = topic.metadata();
    }

    for (int groupId : topic.listGroupIds()) {
      sourcesByGroupId.computeIfAbsent(groupId, this::createSource);
    }
    List<OwnedQueue> previousQueues =
        context.options().isReader()
            ? listSources().stream()
                .flatMap(
                    source -> source.getTopics().listQueues(topic.metadata().topicId()).stream())
                .toList()
            : List.of();
    listSources().forEach(source -> source.updateTopic(topic));
    listSources().forEach(source -> source.continueQueues(topic, previousQueues));
  }

  private MessageSource createSource(int groupId) {
    MessageSource source = sourceFactory.createSource(context, this, groupId);
    if (isClosing) {
      source.beginClose();
    }
    return source;
  }

  private void dividePrefetchBudget() {
    int byteCount =
        Math.max(
            1,
            context.options().prefetchBytes() / (sourcesByGroupId.size() - leavingGroupIds.size()));
    context.handlerPool().setReportThresholdBytes(byteCount / 4);
    listSources().forEach(source -> source.getDispatcher().getBudget().setLimitBytes(byteCount));
  }
}
