package io.pomelo.rocketmq.consumer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PullCursorTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "congested node, 19, 1, 0, 1000",
    "slow handler at a congested node, 20, 50, 0, 0",
    "small batches at an idle node, 2, 0, 0, 0",
    "replay at a congested node, 19, 1, 60000, 0"
  })
  void growingLagCountsOnlyIfTheNodeCausesIt(
      String description,
      int serviceTimeMs,
      int clientTimeMs,
      int initialLagMs,
      int expectedDelayMs) {
    PullCursor cursor = new PullCursor(0);
    for (long nowMs = 0; nowMs <= 2000; nowMs += serviceTimeMs + clientTimeMs) {
      cursor.recordResponse(nowMs, serviceTimeMs, initialLagMs + nowMs / 2);
    }
    assertThat(cursor.getDelayMs()).as(description).isEqualTo(expectedDelayMs);
  }
}
