package io.pomelo.connector.cluster;

import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * How the age of a topic's queues in one broker group compares with that in the others.
 *
 * @param newestVersion the metadata version that opened the topic's newest queues
 * @param hasOlderGroup whether another group had the topic before this one
 * @param youngerGroupIds the groups that got the topic later, if this group is among its first
 * @param hasMovedWhole whether the route's oldest queues, if they may be successors, certainly are
 */
public record TopicAges(
    long newestVersion,
    boolean hasOlderGroup,
    List<Integer> youngerGroupIds,
    boolean hasMovedWhole) {
  /** Stands for the version of queues that have been removed. */
  private static final long REMOVED = -1;

  static TopicAges of(TopicMetadata topic, int groupId) {
    Map<Integer, Long> versionsByGroupId = new TreeMap<>();
    long newestVersion = 0;
    // A group's first range in this order is its oldest.
    for (QueueRange range : topic.listAllRanges()) {
      versionsByGroupId.putIfAbsent(
          range.groupId(), range.firstOrdinal() > 0 ? REMOVED : range.openedVersion());
      newestVersion = Math.max(newestVersion, range.openedVersion());
    }
    long oldestVersion = Collections.min(versionsByGroupId.values());
    boolean hasOlderGroup = versionsByGroupId.getOrDefault(groupId, Long.MAX_VALUE) > oldestVersion;
    versionsByGroupId.values().removeIf(version -> hasOlderGroup || version == oldestVersion);
    return new TopicAges(
        newestVersion,
        hasOlderGroup,
        List.copyOf(versionsByGroupId.keySet()),
        oldestVersion == newestVersion || oldestVersion > topic.version());
  }
}
