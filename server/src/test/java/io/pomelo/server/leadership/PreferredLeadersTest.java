package io.pomelo.server.leadership;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.metadata.NodeMetadata;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PreferredLeadersTest {
  @ParameterizedTest
  @CsvSource({"3, 3", "3, 24", "4, 7", "6, 12", "7, 24", "37, 333"})
  void leaderCountsOfHostsDifferByAtMostOne(int hostCount, int groupCount) {
    Map<Integer, Integer> leaderIds =
        PreferredLeaders.selectLeaders(createNodes(hostCount, groupCount));

    int[] leaderCounts = new int[hostCount];
    leaderIds.values().forEach(nodeId -> leaderCounts[nodeId % hostCount]++);
    assertThat(leaderIds)
        .hasSize(groupCount)
        .allSatisfy((groupId, nodeId) -> assertThat(nodeId / 3).isEqualTo(groupId));
    assertThat(IntStream.of(leaderCounts))
        .isSubsetOf(groupCount / hostCount, Math.ceilDiv(groupCount, hostCount));
    assertThat(PreferredLeaders.selectLeaders(createNodes(hostCount, groupCount + 1)))
        .containsAllEntriesOf(leaderIds);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 12})
  void hasNoPreferenceWhereItWouldMoveNoLoad(int hostCount) {
    assertThat(PreferredLeaders.selectLeaders(createNodes(hostCount, 4))).isEmpty();
  }

  static List<NodeMetadata> createNodes(int hostCount, int groupCount) {
    return IntStream.range(0, 3 * groupCount)
        .mapToObj(
            nodeId -> {
              String host = "host-" + nodeId % hostCount + ":";
              return new NodeMetadata(
                  nodeId, nodeId / 3, host + (7400 + 2 * nodeId), host + (7401 + 2 * nodeId));
            })
        .toList();
  }
}
