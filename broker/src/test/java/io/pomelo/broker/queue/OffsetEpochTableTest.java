package io.pomelo.broker.queue;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.consumer.OffsetEpoch;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.storage.checkpoint.Checkpoint;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OffsetEpochTableTest {
  private final OffsetEpochTable table = new OffsetEpochTable(Checkpoint.EMPTY);

  @Test
  void baseExceedsTheEndOfALongQueueEvenIfTheClockIsBehind() {
    table.recordEndOffset(25_000_000);
    table.raiseBase("orders", 0);
    table.recordRestore(0, 100, new long[] {42_000_000}, 0);

    assertThat(table.listEpochs("orders", 0, 50))
        .containsExactly(new OffsetEpoch(30_000_000, 0), new OffsetEpoch(80_000_000, 42_000_000));
  }

  @Test
  void queueThatFollowsARestoreHasNoEarlierMessages() {
    table.recordRestore(0, 100, new long[] {7}, 0);

    assertThat(table.listEpochs("orders", 3, 150))
        .containsExactly(new OffsetEpoch(0, 0), new OffsetEpoch(10_000_000, 0));
  }

  @Test
  void offsetsBeforeAForgottenRestoreLieBelowTheFirstEpoch() {
    IntStream.rangeClosed(1, 5)
        .forEach(count -> table.recordRestore(0, count, new long[] {count}, 0));

    assertThat(table.listEpochs("orders", 0, 0))
        .hasSize(5)
        .startsWith(new OffsetEpoch(10_000_000, 0), new OffsetEpoch(20_000_000, 2));
  }

  @Test
  void oldestDeletedNameIsForgottenBeyondTheLimit() {
    IntStream.rangeClosed(0, 1024).forEach(index -> table.raiseBase("topic-" + index, 0));

    table.evictDeletedNames(ClusterMetadata.EMPTY);

    assertThat(table.listEpochs("topic-0", 0, 0).getFirst().base()).isZero();
    assertThat(table.listEpochs("topic-1", 0, 0).getFirst().base()).isPositive();
  }

  @Test
  void importedQueueKeepsItsBaseUntilTheNextRestore() {
    List<OffsetEpoch> imported = List.of(new OffsetEpoch(50_000_000, 0));
    table.recordRestore(100L * 90_000_000, 100, new long[0], 0);
    assertThat(table.continueEpochs(imported, 150, 0)).isEqualTo(imported);

    table.recordRestore(0, 200, new long[] {7}, 500_000_000);

    assertThat(table.continueEpochs(imported, 150, 0))
        .containsExactly(imported.getFirst(), new OffsetEpoch(510_000_000, 7));
  }
}
