package io.pomelo.server.http;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The sums over a consumer group's subscriptions.
 *
 * @param memberCount the highest count among them, because a member can read many topics
 */
record ConsumerGroupTotals(String name, int memberCount, long lag, long blockedKeyCount) {
  /** The name of the groups beyond a limit. No real group has it, because of the parentheses. */
  static final String REMAINDER_NAME = "(other)";

  /**
   * Merges {@code parts} by name, and sorts them by blocked keys and then lag, highest first. The
   * groups after the first {@code maxCount} are merged into one more element.
   */
  static List<ConsumerGroupTotals> mergeByName(List<ConsumerGroupTotals> parts, int maxCount) {
    Map<String, ConsumerGroupTotals> totalsByName = new TreeMap<>();
    parts.forEach(part -> totalsByName.merge(part.name, part, ConsumerGroupTotals::addTotals));
    List<ConsumerGroupTotals> groups = new ArrayList<>(totalsByName.values());
    groups.sort(
        Comparator.comparingLong(ConsumerGroupTotals::blockedKeyCount)
            .thenComparingLong(ConsumerGroupTotals::lag)
            .reversed());
    if (groups.size() > maxCount) {
      ConsumerGroupTotals remainder = new ConsumerGroupTotals(REMAINDER_NAME, 0, 0, 0);
      while (groups.size() > maxCount) {
        remainder = remainder.addTotals(groups.removeLast());
      }
      groups.add(remainder);
    }
    return groups;
  }

  private ConsumerGroupTotals addTotals(ConsumerGroupTotals other) {
    return new ConsumerGroupTotals(
        name,
        Math.max(memberCount, other.memberCount),
        lag + other.lag,
        blockedKeyCount + other.blockedKeyCount);
  }
}
