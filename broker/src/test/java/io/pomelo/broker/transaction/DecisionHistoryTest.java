package io.pomelo.broker.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;

class DecisionHistoryTest {
  @Test
  void restoredHistoryKeepsItsWindowAndForgetsOlderDecisions() {
    DecisionHistory original = new DecisionHistory();
    long excessCount = 10_000;
    // Descending positions exercise negative deltas in the unsorted chunk.
    for (long position = DecisionHistory.WINDOW_SIZE + excessCount; position > 0; position--) {
      original.addDecision(position, position % 3 == 0);
    }
    ByteBuf encoded = Unpooled.buffer();
    original.captureState().encode(encoded);
    DecisionHistory restored = new DecisionHistory();
    restored.restore(encoded);

    for (long position = DecisionHistory.WINDOW_SIZE; position > 0; position -= 997) {
      assertThat(restored.containsDecision(position, position % 3 == 0)).isTrue();
      assertThat(restored.containsDecision(position, position % 3 != 0)).isFalse();
    }
    long oldest = DecisionHistory.WINDOW_SIZE + excessCount;
    assertThat(restored.containsDecision(oldest, oldest % 3 == 0)).isFalse();
  }
}
