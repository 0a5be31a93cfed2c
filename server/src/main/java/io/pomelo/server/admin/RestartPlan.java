package io.pomelo.server.admin;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Divides the nodes into the batches of a {@link RollingRestart}. */
public final class RestartPlan {
  /** Nodes of one zone, which is empty if they have none. */
  public record Batch(String zone, List<Integer> nodeIds) {}

  private RestartPlan() {}

  /**
   * Returns batches that each have at most one member of each of {@code groups}. The first has a
   * single node, so that a missing supervisor or a bad release stops no more.
   */
  static List<Batch> planBatches(Map<Integer, String> zonesByNodeId, List<List<Integer>> groups) {
    List<Batch> batches = new ArrayList<>();
    // The controller's members are in two groups, and so fit the fewest batches.
    Comparator<Integer> order =
        Comparator.<Integer, String>comparing(id -> Objects.requireNonNull(zonesByNodeId.get(id)))
            .thenComparingLong(id -> -groups.stream().filter(group -> group.contains(id)).count())
            .thenComparing(Comparator.naturalOrder());
    for (int nodeId : zonesByNodeId.keySet().stream().sorted(order).toList()) {
      String zone = Objects.requireNonNull(zonesByNodeId.get(nodeId));
      List<Integer> peerIds =
          groups.stream().filter(group -> group.contains(nodeId)).flatMap(List::stream).toList();
      Batch batch =
          batches.stream()
              .skip(1)
              .filter(other -> other.zone().equals(zone))
              .filter(other -> other.nodeIds().stream().noneMatch(peerIds::contains))
              .findFirst()
              .orElse(null);
      if (batch == null) {
        batch = new Batch(zone, new ArrayList<>());
        batches.add(batch);
      }
      batch.nodeIds().add(nodeId);
    }
    return batches.stream()
        .map(batch -> new Batch(batch.zone(), batch.nodeIds().stream().sorted().toList()))
        .toList();
  }
}
