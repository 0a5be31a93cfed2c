package io.pomelo.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.protocol.memory.MemoryUse;
import org.junit.jupiter.api.Test;

/** The layouts that a broker group reports count against its share for metadata. */
class LayoutBudgetTest {
  private static final long BUDGET_BYTES = 256L << 20;

  private final ControllerFixture fixture = ControllerFixture.createWithShards(2);

  @Test
  void topicIsRefusedUntilTheLayoutsHaveShrunk() {
    reportLayoutBytes(MemoryUse.METADATA.getLimitBytes(BUDGET_BYTES));
    fixture.restartFromCheckpoint();

    assertThatThrownBy(() -> fixture.createTopic("orders", 2))
        .hasMessageContaining("splits and moves");

    reportLayoutBytes(MemoryUse.METADATA.getLimitBytes(BUDGET_BYTES) / 2);
    fixture.createTopic("orders", 2);
  }

  @Test
  void lostGroupCanBeAbandonedAboveTheLimit() {
    fixture.createTopic("orders", 2);
    reportLayoutBytes(2 * MemoryUse.METADATA.getLimitBytes(BUDGET_BYTES));
    fixture.restartFromCheckpoint();
    fixture.log.setRestoreGeneration(1);
    fixture.recoverMetadata(fixture.getMetadata().getTopology());
    fixture.synchronizeGroup(0, 1);

    fixture.abandonGroup(1);

    assertThat(fixture.getMetadata().getTopic("orders").listGroupIds()).containsExactly(0);
  }

  private void reportLayoutBytes(long byteCount) {
    fixture.groupBudgetBytes = BUDGET_BYTES;
    fixture.groupLayoutBytes = byteCount;
    fixture.runRound();
  }
}
