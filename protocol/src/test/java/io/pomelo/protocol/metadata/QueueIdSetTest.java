package io.pomelo.protocol.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QueueIdSetTest {
  @Test
  void containsExactlyTheIdsOfItsRanges() {
    int late = QueueIds.of(1000, 2);
    QueueIdSet set =
        new QueueIdSet(
            Stream.of(
                createRange(late, 1), createRange(3, 2), createRange(1, 2), createRange(7, 1)));

    assertThat(
            IntStream.concat(IntStream.range(-2, 10), IntStream.range(late - 2, late + 3))
                .filter(set::containsQueue))
        .containsExactly(1, 2, 3, 4, 7, late);
    assertThat(QueueIdSet.EMPTY.containsQueue(0)).isFalse();
  }

  private static QueueRange createRange(int firstQueueId, int queueCount) {
    return new QueueRange(0, firstQueueId, queueCount, HashRange.ALL);
  }
}
