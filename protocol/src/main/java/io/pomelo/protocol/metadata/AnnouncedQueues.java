package io.pomelo.protocol.metadata;

import io.pomelo.protocol.Units;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The queue numbers that a topic will have after a split. RocketMQ routes list them in advance,
 * because a Remoting consumer queries its route only periodically. They are stored as one of the
 * topic's {@link TopicAttributes}.
 *
 * @param countsByHomeId the count of queue numbers for each {@link QueueRange#homeGroupId}
 */
public record AnnouncedQueues(Map<Integer, Integer> countsByHomeId) {
  public static final String ATTRIBUTE = "announced-queues";

  private static final Pattern ENTRY = Pattern.compile("(\\d{1,9}):(\\d{1,9})");

  /** Returns the announcement of {@code topic}, which is empty if there is none. */
  public static AnnouncedQueues readAnnouncement(ClusterMetadata metadata, String topic) {
    return parseValue(metadata.getAttributes().getValues(topic).getOrDefault(ATTRIBUTE, ""));
  }

  /** Returns the numbers that {@code topic} has now. */
  public static AnnouncedQueues countNumbers(TopicMetadata topic) {
    return new AnnouncedQueues(
        topic.listAllRanges().stream()
            .collect(
                Collectors.toMap(
                    QueueRange::homeGroupId,
                    range -> range.firstOrdinal() + range.queueCount(),
                    Math::max)));
  }

  /** Returns whether {@code topic} exists, and lacks a number that is announced for it. */
  public static boolean isSplitPending(ClusterMetadata metadata, String topic) {
    AnnouncedQueues announced = readAnnouncement(metadata, topic);
    return !announced.countsByHomeId.isEmpty()
        && metadata.findTopic(topic) != null
        && !countNumbers(metadata.getTopic(topic)).containsAll(announced);
  }

  /** Returns the time between an announcement and its split. */
  public static Duration getSplitDelay(ClusterMetadata metadata) {
    return Units.parseDuration(metadata.getSettings().getValue(ClusterSetting.SPLIT_DELAY));
  }

  public int getCount(int homeGroupId) {
    return countsByHomeId.getOrDefault(homeGroupId, 0);
  }

  public boolean containsAll(AnnouncedQueues other) {
    return other.countsByHomeId.entrySet().stream()
        .allMatch(entry -> getCount(entry.getKey()) >= entry.getValue());
  }

  /** Returns the union of both announcements. */
  public AnnouncedQueues mergeWith(AnnouncedQueues other) {
    Map<Integer, Integer> counts = new TreeMap<>(countsByHomeId);
    other.countsByHomeId.forEach((homeId, count) -> counts.merge(homeId, count, Math::max));
    return new AnnouncedQueues(counts);
  }

  /** Returns the attribute's value, such as {@code 0:4,1:2}. */
  public String formatValue() {
    return new TreeMap<>(countsByHomeId)
        .entrySet().stream()
            .map(entry -> entry.getKey() + ":" + entry.getValue())
            .collect(Collectors.joining(","));
  }

  private static AnnouncedQueues parseValue(String value) {
    return new AnnouncedQueues(
        ENTRY
            .matcher(value)
            .results()
            .collect(
                Collectors.toMap(
                    entry -> Integer.valueOf(entry.group(1)),
                    entry -> Integer.valueOf(entry.group(2)),
                    Math::max)));
  }
}
