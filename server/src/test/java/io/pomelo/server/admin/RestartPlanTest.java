package io.pomelo.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.server.admin.RestartPlan.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestartPlanTest {
  @ParameterizedTest
  @CsvSource({"1, 1, 3", "24, 1, 4", "24, 3, 4", "24, 2, 6"})
  void batchKeepsEveryMajorityAndStaysInOneZone(int groupCount, int zoneCount, int maxBatchCount) {
    Map<Integer, String> zonesByNodeId =
        IntStream.range(0, 3 * groupCount)
            .boxed()
            .collect(Collectors.toMap(id -> id, id -> "zone-" + id % zoneCount));
    List<List<Integer>> groups = new ArrayList<>();
    for (int first = 0; first < 3 * groupCount; first += 3) {
      groups.add(List.of(first, first + 1, first + 2));
    }
    groups.add(groupCount == 1 ? List.of(0, 1, 2) : List.of(0, 4, 8));

    List<Batch> batches = RestartPlan.planBatches(zonesByNodeId, groups);

    assertThat(batches).hasSizeLessThanOrEqualTo(maxBatchCount);
    assertThat(batches.getFirst().nodeIds()).hasSize(1);
    assertThat(batches).extracting(Batch::zone).isSorted();
    assertThat(batches)
        .flatMap(Batch::nodeIds)
        .containsExactlyInAnyOrderElementsOf(zonesByNodeId.keySet());
    for (Batch batch : batches) {
      assertThat(batch.nodeIds()).map(zonesByNodeId::get).containsOnly(batch.zone());
      for (List<Integer> group : groups) {
        assertThat(batch.nodeIds()).filteredOn(group::contains).hasSizeLessThanOrEqualTo(1);
      }
    }
  }
}
