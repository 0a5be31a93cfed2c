package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The subscriptions to one topic, sorted by consumer group.
 *
 * @param version that of the last change
 * @param deletedVersion that of the last deletion, or 0. It replaces tombstones: an older copy
 *     receives all of the topic's subscriptions, and a newer one only the changed ones.
 */
public record TopicSubscriptions(
    long version, long deletedVersion, Map<String, SubscriptionMetadata> byConsumerGroup)
    implements Encodable {
  static final TopicSubscriptions EMPTY = new TopicSubscriptions(0, 0, Map.of());

  public TopicSubscriptions {
    byConsumerGroup = Collections.unmodifiableSortedMap(new TreeMap<>(byConsumerGroup));
  }

  public static TopicSubscriptions decode(ByteBuf source) {
    long version = Wire.readVarLong(source);
    long deletedVersion = Wire.readVarLong(source);
    SortedMap<String, SubscriptionMetadata> subscriptions = new TreeMap<>();
    for (int remaining = Wire.readCount(source); remaining > 0; remaining--) {
      subscriptions.put(Wire.readString(source), SubscriptionMetadata.decode(source));
    }
    return new TopicSubscriptions(version, deletedVersion, subscriptions);
  }

  TopicSubscriptions getChangesSince(long baseVersion) {
    if (baseVersion == 0 || deletedVersion > baseVersion) {
      return this;
    }
    SortedMap<String, SubscriptionMetadata> changed = new TreeMap<>(byConsumerGroup);
    changed.values().removeIf(subscription -> subscription.version() <= baseVersion);
    return new TopicSubscriptions(version, deletedVersion, changed);
  }

  /** Applies the result of {@link #getChangesSince} for {@code baseVersion}. */
  TopicSubscriptions applyChanges(TopicSubscriptions changes, long baseVersion) {
    if (changes.deletedVersion > baseVersion) {
      return changes;
    }
    SortedMap<String, SubscriptionMetadata> merged = new TreeMap<>(byConsumerGroup);
    merged.putAll(changes.byConsumerGroup);
    return new TopicSubscriptions(changes.version, changes.deletedVersion, merged);
  }

  long computeSizeBytes() {
    return byConsumerGroup.entrySet().stream()
        .mapToLong(entry -> entry.getValue().computeSizeBytes(entry.getKey()))
        .sum();
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarLong(target, version);
    Wire.writeVarLong(target, deletedVersion);
    Wire.writeList(
        target,
        byConsumerGroup.entrySet(),
        (buffer, entry) -> {
          Wire.writeString(buffer, entry.getKey());
          entry.getValue().encode(buffer);
        });
  }
}
