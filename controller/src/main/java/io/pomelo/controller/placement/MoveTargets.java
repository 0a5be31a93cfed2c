package io.pomelo.controller.placement;

import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.HashRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The hash range that each group owns once all moves are complete. */
final class MoveTargets {
  private final List<HashShare> shares;
  private final Map<Integer, HashRange> rangesByGroup = new HashMap<>();

  MoveTargets(List<GroupMetadata> groups) {
    shares = HashShare.listTargets(groups);
    shares.forEach(share -> rangesByGroup.put(share.groupId(), share.hashRange()));
  }

  boolean hasGroup(int groupId) {
    return rangesByGroup.containsKey(groupId);
  }

  /** Returns whether all hashes of a co-located topic's {@code share} stay in their group. */
  boolean containsShare(HashShare share) {
    HashRange target = rangesByGroup.get(share.groupId());
    return target != null && share.hashRange().equals(target.findOverlap(share.hashRange()));
  }

  /**
   * Returns the parts of a co-located topic's {@code share}, each with the group that will own it.
   */
  List<HashShare> divideShare(HashShare share) {
    List<HashShare> parts = new ArrayList<>();
    for (HashShare target : shares) {
      HashRange overlap = share.hashRange().findOverlap(target.hashRange());
      if (overlap != null) {
        parts.add(new HashShare(target.groupId(), overlap));
      }
    }
    return parts;
  }

  /** Returns the new owner of a small topic's {@code share}, which moves whole. */
  HashShare reassignShare(HashShare share, int topicId) {
    return new HashShare(
        shares.get(Math.floorMod(topicId + share.groupId(), shares.size())).groupId(),
        share.hashRange());
  }
}
