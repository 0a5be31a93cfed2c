package io.pomelo.client.inspection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.QueueMetadata;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterViewTest {
  /** The queues of a topic whose sealed queues 0, 3 and 4 have been removed. */
  private final List<QueueMetadata> queues =
      IntStream.of(1, 2, 5, 6)
          .mapToObj(
              index -> new QueueMetadata(index, 0, index, HashRange.ALL, index, 1, false, 0, 0))
          .toList();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5, 6})
  void findsAQueueByItsIndexAfterOthersWereRemoved(int index) {
    assertThat(MetadataLookup.getQueueByIndex(queues, index).index()).isEqualTo(index);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 3, 7})
  void refusesTheIndexOfARemovedOrUnknownQueue(int index) {
    assertThatThrownBy(() -> MetadataLookup.getQueueByIndex(queues, index))
        .hasMessageContaining("queue " + index + " does not exist");
  }
}
