package io.pomelo.controller.operation;

import io.pomelo.controller.placement.GroupBudgets;
import io.pomelo.protocol.memory.LayoutUsage;
import io.pomelo.protocol.memory.MemoryUse;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.QueueMapping;
import io.pomelo.protocol.metadata.ShardMove;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;

/**
 * Decides whether every broker group can hold the metadata and the layouts that one split or move
 * leads to. A group cannot refuse committed metadata, and a split cannot be undone.
 */
final class LayoutAdmission {
  private record GroupTopic(int groupId, int topicId) {}

  private final ClusterMetadata base;
  private final ClusterMetadata next;
  private final Map<GroupTopic, Integer> childCounts = new HashMap<>();
  private final Map<GroupTopic, LayoutUsage.Topic> topicUsages = new HashMap<>();
  private final Map<Integer, Long> usedBytesByGroupId = new HashMap<>();

  LayoutAdmission(ClusterMetadata base, ClusterMetadata next) {
    this.base = base;
    this.next = next;
  }

  void addChildren(int groupId, int topicId, int childCount) {
    childCounts.merge(new GroupTopic(groupId, topicId), childCount, Integer::sum);
  }

  /** Records the answer of a group, which has applied the base version, about {@code topicIds}. */
  void addUsage(int groupId, Collection<Integer> topicIds, LayoutUsage usage) {
    usedBytesByGroupId.put(groupId, usage.usedBytes());
    Iterator<Integer> ids = topicIds.iterator();
    usage.topics().forEach(topic -> topicUsages.put(new GroupTopic(groupId, ids.next()), topic));
  }

  /** Throws LIMIT_EXCEEDED if a group that the change gives anything would exceed its limit. */
  void checkGroups(GroupBudgets budgets) {
    Map<Integer, Long> addedBytesByGroupId = computeAddedBytes();
    long metadataBytes = MemoryUse.computeMetadataBytes(next);
    boolean addsRanges = metadataBytes > MemoryUse.computeMetadataBytes(base);
    for (GroupMetadata group : next.getGroups()) {
      int groupId = group.groupId();
      if (usedBytesByGroupId.containsKey(groupId)) {
        budgets.checkLayoutChange(
            groupId,
            metadataBytes
                + usedBytesByGroupId.get(groupId)
                + addedBytesByGroupId.getOrDefault(groupId, 0L));
      } else if (addsRanges) {
        budgets.checkLayoutChange(groupId, metadataBytes + budgets.getLayoutBytes(groupId));
      }
    }
  }

  /** Includes the earlier moves, which take most of their memory at the handover. */
  private Map<Integer, Long> computeAddedBytes() {
    Map<Integer, Long> bytesByGroupId = new HashMap<>();
    childCounts.forEach(
        (key, childCount) ->
            bytesByGroupId.merge(
                key.groupId(), getUsage(key).computeSplitBytes(childCount), Long::sum));
    for (ShardMove move : next.getShards().moves().stream().filter(ShardMove::isPending).toList()) {
      Map<Integer, Integer> queueCountsByTopicId = new HashMap<>();
      for (QueueMapping mapping : move.mappings()) {
        queueCountsByTopicId.merge(
            mapping.topicId(), mapping.sourceRange().queueCount(), Integer::sum);
      }
      queueCountsByTopicId.forEach(
          (topicId, queueCount) -> {
            LayoutUsage.Topic source = getUsage(new GroupTopic(move.sourceGroupId(), topicId));
            LayoutUsage.Topic target = getUsage(new GroupTopic(move.targetGroupId(), topicId));
            bytesByGroupId.merge(
                move.sourceGroupId(), source.computeExportBytes(queueCount), Long::sum);
            bytesByGroupId.merge(
                move.targetGroupId(), target.computeImportBytes(queueCount, source), Long::sum);
          });
    }
    return bytesByGroupId;
  }

  private LayoutUsage.Topic getUsage(GroupTopic key) {
    return topicUsages.getOrDefault(key, LayoutUsage.Topic.EMPTY);
  }
}
