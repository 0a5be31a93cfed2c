package io.pomelo.server.admin;

import io.pomelo.protocol.PomeloException;
import java.util.Map;
import java.util.stream.Collectors;

/** Tells the operator of a group without a leader what the other region has of it. */
final class FailoverAdvice {
  private FailoverAdvice() {}

  static boolean isNeeded(ClusterView view) {
    return !view.listRaftGroupIds().stream().allMatch(view::isLeaderKnown);
  }

  /** Returns the advice by group id. It omits the groups that no other region can take over. */
  static Map<Integer, String> createAdvice(ClusterView view, RegionView regions) {
    if (!isNeeded(view)) {
      return Map.of();
    }
    try {
      RegionFailover failover = RegionFailover.prepareFailover(regions);
      return view.listRaftGroupIds().stream()
          .flatMap(
              groupId ->
                  failover.findDataTime(groupId).stream().map(time -> Map.entry(groupId, time)))
          .collect(
              Collectors.toMap(
                  Map.Entry::getKey,
                  entry ->
                      "the region of %s has its data until %s, and takes over after 'pomelo cluster standby failover'"
                          .formatted(failover.listAddresses().getFirst(), entry.getValue())));
    } catch (PomeloException e) {
      // The failover would be refused.
      return Map.of();
    }
  }
}
