package io.pomelo.controller.placement;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.QueueRange;
import java.util.ArrayList;
import java.util.List;

/** A range of routing hashes, and the group that owns it. Lists of shares are in hash order. */
public record HashShare(int groupId, HashRange hashRange) implements Encodable {
  static HashShare decode(ByteBuf source) {
    return new HashShare(Wire.readVarInt(source), HashRange.decode(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target, groupId);
    hashRange.encode(target);
  }

  /** Returns the shares that co-located topics have once all moves are complete. */
  public static List<HashShare> listTargets(List<GroupMetadata> groups) {
    List<HashShare> targets = new ArrayList<>();
    for (GroupMetadata group : groups) {
      if (group.hashRange() != null) {
        targets.add(new HashShare(group.groupId(), group.hashRange()));
      }
    }
    return targets;
  }

  /** Returns the fewest shares that cover {@code ranges}. */
  public static List<HashShare> coverRanges(List<QueueRange> ranges) {
    return mergeAdjacent(
        ranges.stream().map(range -> new HashShare(range.groupId(), range.hashRange())).toList());
  }

  static List<HashShare> mergeAdjacent(List<HashShare> shares) {
    List<HashShare> merged = new ArrayList<>();
    for (HashShare share : shares) {
      long start = share.hashRange.start();
      if (!merged.isEmpty()
          && merged.getLast().groupId == share.groupId
          && merged.getLast().hashRange.end() == start) {
        start = merged.removeLast().hashRange.start();
      }
      merged.add(new HashShare(share.groupId, new HashRange(start, share.hashRange.end())));
    }
    return merged;
  }

  /**
   * Gives each share one queue, and divides the rest of {@code queueCount} in proportion to their
   * widths.
   */
  static int[] divideQueues(List<HashShare> shares, int queueCount) {
    long totalWidth = shares.stream().mapToLong(share -> share.hashRange.getWidth()).sum();
    long extraCount = Math.max(0, queueCount - shares.size());
    int[] counts = new int[shares.size()];
    long coveredWidth = 0;
    long assignedCount = 0;
    for (int index = 0; index < counts.length; index++) {
      coveredWidth += shares.get(index).hashRange.getWidth();
      long coveredCount = (extraCount * coveredWidth + totalWidth / 2) / totalWidth;
      counts[index] = (int) (1 + coveredCount - assignedCount);
      assignedCount = coveredCount;
    }
    return counts;
  }
}
