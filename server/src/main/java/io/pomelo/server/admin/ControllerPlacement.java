package io.pomelo.server.admin;

import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.server.config.HostPort;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Selects the nodes that host the controller. */
public final class ControllerPlacement {
  public static final int MEMBER_COUNT = 3;

  private ControllerPlacement() {}

  /**
   * Completes {@code members} with {@code candidates}, spread over zones, groups and then hosts.
   */
  public static List<Integer> selectNodeIds(
      List<NodeMetadata> members,
      List<NodeMetadata> candidates,
      Map<Integer, String> zonesByNodeId) {
    List<NodeMetadata> selected = new ArrayList<>(members);
    Comparator<NodeMetadata> preference =
        compareByOverlap(selected, node -> zonesByNodeId.getOrDefault(node.nodeId(), ""))
            .thenComparing(compareByOverlap(selected, NodeMetadata::groupId))
            .thenComparing(
                compareByOverlap(selected, node -> HostPort.parse(node.peerAddress()).host()))
            .thenComparingInt(NodeMetadata::nodeId);
    while (selected.size() < Math.min(MEMBER_COUNT, candidates.size())) {
      selected.add(
          candidates.stream()
              .filter(node -> !selected.contains(node))
              .min(preference)
              .orElseThrow());
    }
    return selected.stream().map(NodeMetadata::nodeId).sorted().toList();
  }

  private static Comparator<NodeMetadata> compareByOverlap(
      List<NodeMetadata> selected, Function<NodeMetadata, Object> attribute) {
    return Comparator.comparingLong(
        node -> selected.stream().map(attribute).filter(attribute.apply(node)::equals).count());
  }
}
