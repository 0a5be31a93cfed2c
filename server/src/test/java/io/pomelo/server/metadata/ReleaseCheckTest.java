package io.pomelo.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.ManualClock;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.node.NodeDescriptor;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReleaseCheckTest {
  private static final int CLUSTER_SIZE = 999;

  private final ManualClock clock = new ManualClock();
  private final List<Integer> queriedNodeIds = new ArrayList<>();
  private final BootstrapPlan plan =
      new BootstrapPlan(
          new UUID(1, 2),
          IntStream.range(0, CLUSTER_SIZE)
              .mapToObj(
                  id ->
                      new NodeDescriptor(
                          id,
                          id / 3,
                          new UUID(3, id + 1),
                          "host" + id + ":7400",
                          "host" + id + ":7401"))
              .toList(),
          List.of(0, 1, 2));
  private final ReleaseCheck check =
      new ReleaseCheck(
          FormatVersion.V3,
          /* groupId= */ 100,
          () -> plan,
          (nodeId, _, _, _) -> queriedNodeIds.add(nodeId),
          clock);

  @Test
  void newGroupOfALargeClusterAsksFewNodesAtOnceAndAllInTurn() {
    Set<Integer> allNodeIds = new HashSet<>();
    for (int second = 0; second < CLUSTER_SIZE / 6; second++) {
      queriedNodeIds.clear();

      check.poll(FormatVersion.V1);

      assertThat(queriedNodeIds).contains(300, 301, 302).hasSizeLessThan(10);
      allNodeIds.addAll(queriedNodeIds);
      clock.advanceMs(1000);
    }
    assertThat(allNodeIds).hasSize(CLUSTER_SIZE);
  }
}
