package io.pomelo.bench.driver;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.metadata.NodeMetadata;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NodeProbeTest {
  private static final List<NodeMetadata> TWO_GROUPS =
      IntStream.range(0, 6).mapToObj(id -> new NodeMetadata(id, id / 3, "", "")).toList();

  @Test
  void ignoresOneFastClockInAGroup() {
    assertThat(
            NodeProbe.computeFiringLeadMs(
                TWO_GROUPS, Map.of(0, 3_600_000L, 1, 12L, 2, -5L, 3, 1L, 4, 2L, 5, 40L)))
        .isEqualTo(12);
  }

  @Test
  void assumesThatAnUnmeasuredClockIsAhead() {
    assertThat(NodeProbe.computeFiringLeadMs(TWO_GROUPS, Map.of(3, 1L, 5, 40L))).isEqualTo(40);
  }

  @Test
  void findsNoLeadInClocksThatAreBehind() {
    assertThat(NodeProbe.computeFiringLeadMs(TWO_GROUPS, Map.of(0, -30L, 1, -20L, 2, 50L)))
        .isZero();
  }
}
