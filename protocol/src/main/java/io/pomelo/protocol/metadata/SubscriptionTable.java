package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The subscriptions of a cluster. In a {@link MetadataUpdate} it has only the changed ones. Its
 * size does not depend on the number of queues or broker groups.
 *
 * @param version that of the last change; 0 while each broker group creates subscriptions itself
 * @param importingGroupIds the groups that may have subscriptions from that time which the table
 *     lacks
 * @param sizeBytes an upper bound of the encoded size of all subscriptions, changed or not
 */
public record SubscriptionTable(
    long version,
    List<Integer> importingGroupIds,
    long sizeBytes,
    Map<Integer, TopicSubscriptions> byTopicId)
    implements Encodable {
  public static final SubscriptionTable EMPTY = new SubscriptionTable(0, List.of(), 0, Map.of());

  /** A full image of the metadata must fit in one command. */
  public static final long MAX_SIZE_BYTES = 6 << 20;

  private static final int HEAP_BYTES_PER_BYTE = 3;

  public SubscriptionTable {
    byTopicId = Collections.unmodifiableSortedMap(new TreeMap<>(byTopicId));
  }

  public static SubscriptionTable decode(ByteBuf source) {
    long version = Wire.readVarLong(source);
    List<Integer> importingGroupIds = Wire.readList(source, Wire::readVarInt);
    long sizeBytes = Wire.readVarLong(source);
    SortedMap<Integer, TopicSubscriptions> topics = new TreeMap<>();
    for (int remaining = Wire.readCount(source); remaining > 0; remaining--) {
      topics.put(Wire.readVarInt(source), TopicSubscriptions.decode(source));
    }
    return new SubscriptionTable(version, importingGroupIds, sizeBytes, topics);
  }

  public boolean isEnabled() {
    return version > 0;
  }

  /** Returns whether no broker group has a subscription to {@code topic} left to import. */
  public boolean isImported(TopicMetadata topic) {
    return isEnabled()
        && (importingGroupIds.isEmpty()
            || Collections.disjoint(importingGroupIds, topic.listGroupIds()));
  }

  /** Returns the accounted heap of one copy. */
  public long getMemoryBytes() {
    return HEAP_BYTES_PER_BYTE * sizeBytes;
  }

  /** Returns the same instance in successive versions, until one of its subscriptions changes. */
  public TopicSubscriptions getTopic(int topicId) {
    return byTopicId.getOrDefault(topicId, TopicSubscriptions.EMPTY);
  }

  public @Nullable SubscriptionMetadata findSubscription(String consumerGroup, int topicId) {
    return getTopic(topicId).byConsumerGroup().get(consumerGroup);
  }

  /**
   * Returns the table of {@code newVersion}.
   *
   * @param changes by topic id and consumer group; a null value deletes the subscription
   */
  public SubscriptionTable changeSubscriptions(
      long newVersion,
      List<Integer> newImportingGroupIds,
      Map<Integer, Map<String, @Nullable SubscriptionMetadata>> changes) {
    SortedMap<Integer, TopicSubscriptions> topics = new TreeMap<>(byTopicId);
    long newSizeBytes = sizeBytes;
    for (var topicChanges : changes.entrySet()) {
      TopicSubscriptions topic = getTopic(topicChanges.getKey());
      SortedMap<String, SubscriptionMetadata> subscriptions =
          new TreeMap<>(topic.byConsumerGroup());
      long deletedVersion = topic.deletedVersion();
      for (var change : topicChanges.getValue().entrySet()) {
        SubscriptionMetadata previous = subscriptions.remove(change.getKey());
        SubscriptionMetadata next = change.getValue();
        newSizeBytes -= previous == null ? 0 : previous.computeSizeBytes(change.getKey());
        if (next == null) {
          deletedVersion = newVersion;
        } else {
          subscriptions.put(change.getKey(), next);
          newSizeBytes += next.computeSizeBytes(change.getKey());
        }
      }
      topics.put(
          topicChanges.getKey(), new TopicSubscriptions(newVersion, deletedVersion, subscriptions));
    }
    return new SubscriptionTable(newVersion, newImportingGroupIds, newSizeBytes, topics);
  }

  SubscriptionTable getChangesSince(long baseVersion) {
    SortedMap<Integer, TopicSubscriptions> changed = new TreeMap<>();
    byTopicId.forEach(
        (topicId, topic) -> {
          if (topic.version() > baseVersion) {
            changed.put(topicId, topic.getChangesSince(baseVersion));
          }
        });
    return new SubscriptionTable(version, importingGroupIds, sizeBytes, changed);
  }

  /** Applies the result of {@link #getChangesSince} for {@code baseVersion}. */
  SubscriptionTable applyChanges(SubscriptionTable changes, long baseVersion) {
    SortedMap<Integer, TopicSubscriptions> topics = new TreeMap<>(byTopicId);
    changes.byTopicId.forEach(
        (topicId, topic) ->
            topics.put(topicId, getTopic(topicId).applyChanges(topic, baseVersion)));
    return new SubscriptionTable(
        changes.version, changes.importingGroupIds, changes.sizeBytes, topics);
  }

  /** Keeps the version, because every copy derives this change from the topic's tombstone. */
  SubscriptionTable removeTopic(int topicId) {
    if (!byTopicId.containsKey(topicId)) {
      return this;
    }
    SortedMap<Integer, TopicSubscriptions> topics = new TreeMap<>(byTopicId);
    topics.remove(topicId);
    return new SubscriptionTable(
        version, importingGroupIds, sizeBytes - getTopic(topicId).computeSizeBytes(), topics);
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarLong(target, version);
    Wire.writeList(target, importingGroupIds, Wire::writeVarInt);
    Wire.writeVarLong(target, sizeBytes);
    Wire.writeList(
        target,
        byTopicId.entrySet(),
        (buffer, entry) -> {
          Wire.writeVarInt(buffer, entry.getKey());
          entry.getValue().encode(buffer);
        });
  }
}
