package io.pomelo.connector.cluster;

import io.pomelo.client.cluster.MetadataCache;
import io.pomelo.connector.request.RefusalException;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the names that RocketMQ clients have for queues, in the cached metadata. A lookup by
 * topic name throws TOPIC_NOT_FOUND if that lacks the topic.
 */
public final class QueueNames {
  /** Four times the default interval of route queries. */
  private static final long MAX_ROUTE_AGE_NANOS = TimeUnit.MINUTES.toNanos(2);

  /**
   * @param routedHomeIds the brokers that a route of any age can lead to this node; at least one
   */
  private record TopicEntry(
      TopicMetadata topic,
      List<Integer> servedHomeIds,
      List<Integer> routedHomeIds,
      Map<Integer, LocalTopic> topicsByHomeId) {}

  private final MetadataCache metadataCache;
  private final int groupId;
  private final Clock clock;

  /** When the cached metadata last gave each broker this node's group. */
  private final Map<Integer, Long> servedNanosByHomeId = new HashMap<>();

  private final Map<String, TopicEntry> entriesByName = new HashMap<>();
  private ClusterMetadata metadata = ClusterMetadata.EMPTY;
  private @Nullable List<Integer> ownerGroupIds;
  private @Nullable BrokerSubstitutions substitutions;

  QueueNames(MetadataCache metadataCache, int groupId, Clock clock) {
    this.clock = clock;
    this.metadataCache = metadataCache;
    this.groupId = groupId;
  }

  /**
   * Returns the topic's queues on the broker that a request names. Without a name, as from a Java
   * client before 4.9.5, that is the only one whose route leads, or has led, to this node.
   */
  public LocalTopic getTopic(String name, String brokerName) {
    int homeGroupId = BrokerNames.parseName(brokerName);
    if (homeGroupId != BrokerNames.NO_GROUP) {
      return getTopic(name, homeGroupId);
    }
    List<Integer> homeIds = getEntry(name).routedHomeIds();
    if (homeIds.size() > 1) {
      throw new RefusalException(
          RefusalException.Reason.INVALID_PARAMETER,
          "the request names no broker, but this node serves or has served topic '%s' as %s since a broker group's removal; use client 4.9.5 or later"
              .formatted(name, homeIds.stream().map(BrokerNames::formatName).toList()));
    }
    return getTopic(name, homeIds.getFirst());
  }

  public LocalTopic getTopic(String name, int homeGroupId) {
    TopicEntry entry = getEntry(name);
    LocalTopic topic = entry.topicsByHomeId().get(homeGroupId);
    if (topic == null) {
      topic = new LocalTopic(entry.topic(), homeGroupId);
      // A client can name any number of brokers that do not exist.
      if (topic.getNumberCount() > 0 || homeGroupId == groupId) {
        entry.topicsByHomeId().put(homeGroupId, topic);
      }
    }
    return topic;
  }

  /** Returns the topic and broker of {@code queue}. */
  public LocalTopic getTopicOf(LocalQueue queue) {
    return getTopic(queue.topic().name(), queue.getHomeGroupId());
  }

  /** Returns the topic on each broker whose route leads to this node; at least one. */
  public List<LocalTopic> listServedTopics(String name) {
    return listServedHomeIds(name).stream().map(homeId -> getTopic(name, homeId)).toList();
  }

  /** Returns the home groups of {@link #listServedTopics}. */
  public List<Integer> listServedHomeIds(String name) {
    return getEntry(name).servedHomeIds();
  }

  /**
   * Like {@link #listServedHomeIds}, with the brokers that a client's older route can have here.
   */
  public List<Integer> listRecentlyServedHomeIds(String name) {
    TopicEntry entry = getEntry(name);
    long nowNanos = clock.getMonotonicNanos();
    servedNanosByHomeId.values().removeIf(timeNanos -> nowNanos - timeNanos > MAX_ROUTE_AGE_NANOS);
    return listHomeIds(
        entry.topic(),
        homeId ->
            entry.servedHomeIds().contains(homeId) || servedNanosByHomeId.containsKey(homeId));
  }

  /**
   * Returns {@code queue} after all known splits and moves, or unchanged if it no longer exists.
   */
  public LocalQueue updateQueue(LocalQueue queue) {
    TopicMetadata current = metadataCache.getMetadata().findTopic(queue.topic().name());
    if (current == null
        || isSameInstance(current, queue.topic())
        || current.topicId() != queue.topic().topicId()) {
      return queue;
    }
    LocalTopic topic = getTopicOf(queue);
    LocalQueue updated =
        topic.hasNumber(queue.getNumber()) ? topic.findQueue(queue.getNumber()) : null;
    return updated == null ? queue : updated;
  }

  /** Returns whether the name of {@code topic} is unused, or belongs to another topic. */
  public boolean isDeleted(TopicMetadata topic) {
    TopicMetadata current = metadataCache.getMetadata().findTopic(topic.name());
    return current == null || current.topicId() != topic.topicId();
  }

  /** See {@link BrokerNames#listOwnerGroupIds}. */
  public List<Integer> getOwnerGroupIds() {
    discardOutdatedEntries();
    if (ownerGroupIds == null) {
      ownerGroupIds = BrokerNames.listOwnerGroupIds(metadata, groupId);
    }
    return ownerGroupIds;
  }

  BrokerSubstitutions getSubstitutions() {
    discardOutdatedEntries();
    if (substitutions == null) {
      substitutions = new BrokerSubstitutions(metadata);
    }
    return substitutions;
  }

  /** An applied move changes the metadata without changing its version. */
  void discardOutdatedEntries() {
    if (!isSameInstance(metadata, metadataCache.getMetadata())) {
      recordServedBrokers();
      metadata = metadataCache.getMetadata();
      discardEntries();
    }
  }

  private void recordServedBrokers() {
    metadata.getShards().shards().stream()
        .flatMap(
            shard -> Stream.concat(Stream.of(shard.groupId()), shard.formerGroupIds().stream()))
        .distinct()
        .filter(homeId -> BrokerNames.selectServingGroup(metadata, homeId) == groupId)
        .forEach(homeId -> servedNanosByHomeId.put(homeId, clock.getMonotonicNanos()));
  }

  void discardEntries() {
    entriesByName.clear();
    ownerGroupIds = null;
    substitutions = null;
  }

  private TopicEntry getEntry(String name) {
    discardOutdatedEntries();
    TopicEntry entry = entriesByName.get(name);
    if (entry == null) {
      TopicMetadata topic = metadata.getTopic(name);
      IntPredicate isServed = homeId -> BrokerNames.selectServingGroup(metadata, homeId) == groupId;
      IntPredicate wasServed =
          homeId -> homeId == groupId || getSubstitutions().containsPair(homeId, groupId);
      entry =
          new TopicEntry(
              topic,
              listHomeIds(topic, isServed),
              listHomeIds(topic, isServed.or(wasServed)),
              new HashMap<>());
      entriesByName.put(name, entry);
    }
    return entry;
  }

  /** Returns the topic's home groups that match {@code filter}, or else this node's group. */
  private List<Integer> listHomeIds(TopicMetadata topic, IntPredicate filter) {
    List<Integer> homeIds =
        topic.listAllRanges().stream()
            .map(QueueRange::homeGroupId)
            .distinct()
            .filter(filter::test)
            .sorted()
            .toList();
    return homeIds.isEmpty() ? List.of(groupId) : homeIds;
  }

  @SuppressWarnings("ReferenceEquality") // Comparing the contents would visit every range.
  private static boolean isSameInstance(Object first, Object second) {
    return first == second;
  }
}
