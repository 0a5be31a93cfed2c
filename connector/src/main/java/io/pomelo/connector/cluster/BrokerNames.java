package io.pomelo.connector.cluster;

import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.Shard;
import java.util.List;
import java.util.stream.Stream;

/**
 * RocketMQ's brokers. A queue belongs to the broker of its {@linkplain QueueMetadata#homeGroupId
 * home group} wherever it moves. The nodes of one <i>serving group</i> are that broker's master and
 * slaves, and forward to the queues' owners. See journal/remoting-growth.md.
 */
public final class BrokerNames {
  public static final int NO_GROUP = -1;

  private static final String PREFIX = "group-";

  /** In a route, each other group than the serving one has this many broker ids. */
  private static final int IDS_PER_GROUP = 100;

  private BrokerNames() {}

  public static String formatName(int homeGroupId) {
    return PREFIX + homeGroupId;
  }

  /** Returns the home group of {@code brokerName}, or {@link #NO_GROUP}. */
  public static int parseName(String brokerName) {
    int length = brokerName.length();
    if (!brokerName.startsWith(PREFIX)
        || length == PREFIX.length()
        || length > PREFIX.length() + 9) {
      return NO_GROUP;
    }
    for (int index = PREFIX.length(); index < length; index++) {
      if (brokerName.charAt(index) < '0' || brokerName.charAt(index) > '9') {
        return NO_GROUP;
      }
    }
    return Integer.parseInt(brokerName, PREFIX.length(), length, 10);
  }

  /** Returns the groups in which a new topic gets queues, in ascending order. */
  public static List<Integer> listPlacementGroupIds(ClusterMetadata metadata) {
    Stream<Integer> groupIds =
        metadata.getShards().isEnabled()
            ? metadata.getShards().listColocatedShards().stream().map(Shard::plannedGroupId)
            : metadata.getGroups().stream()
                .filter(group -> group.hashRange() != null)
                .map(GroupMetadata::groupId);
    return groupIds.distinct().sorted().toList();
  }

  /**
   * Returns the group whose nodes serve a broker. Another group takes over as soon as the home
   * group drains, so clients have the new addresses before its nodes stop.
   */
  public static int selectServingGroup(ClusterMetadata metadata, int homeGroupId) {
    GroupMetadata home = metadata.getTopology().findGroup(homeGroupId);
    if (home != null && (home.isActive() || !metadata.getShards().isEnabled())) {
      return homeGroupId;
    }
    List<Integer> groupIds = listPlacementGroupIds(metadata);
    return groupIds.get(homeGroupId % groupIds.size());
  }

  /**
   * Returns group {@code groupId}, unless it was removed, and then the others that may own queues
   * of a broker that it serves or has served.
   */
  public static List<Integer> listOwnerGroupIds(ClusterMetadata metadata, int groupId) {
    Stream<Integer> laterOwnerIds =
        metadata.getShards().shards().stream()
            .filter(
                shard ->
                    Stream.concat(Stream.of(shard.groupId()), shard.formerGroupIds().stream())
                        .anyMatch(
                            homeId ->
                                homeId == groupId
                                    || selectServingGroup(metadata, homeId) == groupId))
            .map(Shard::groupId);
    return Stream.concat(
            Stream.ofNullable(metadata.getTopology().findGroup(groupId))
                .map(GroupMetadata::groupId),
            laterOwnerIds)
        .distinct()
        .toList();
  }

  /** Returns the broker id of the leader of group {@code groupId} in the route of a broker. */
  public static int getFirstBrokerId(ClusterMetadata metadata, int homeGroupId, int groupId) {
    return groupId == selectServingGroup(metadata, homeGroupId) ? 0 : IDS_PER_GROUP * (groupId + 1);
  }
}
