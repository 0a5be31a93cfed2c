package io.pomelo.rocketmq.consumer;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.consumer.ApplyTimeline;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PullCursorTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "congested node, 19, 1, 32, 0, 1, true",
    "busy queue at a fast node, 2, 0, 32, 0, 1, true",
    "small pulls at a congested node, 19, 1, 1, 0, 1, true",
    "small pulls at a fast node, 2, 0, 1, 0, 1, false",
    "slow handler at a congested node, 20, 50, 32, 0, 1, false",
    "repeated offset at a congested node, 19, 1, 32, 0, 0, false",
    "replay at a congested node, 19, 1, 32, 60000, 1, false"
  })
  void growingLagCountsOnlyIfTheNodeCausesIt(
      String description,
      int serviceMs,
      int clientMs,
      int pullSize,
      int initialLagMs,
      int offsetsPerMs,
      boolean isCounted) {
    PullCursor events = new PullCursor(0);
    PullCursor timers = new PullCursor(0);
    // The log grows by one byte a millisecond, and the clients read it at half that rate.
    for (long elapsedMs = 0; elapsedMs <= 2000; elapsedMs += serviceMs + clientMs) {
      long nowMs = 1_000_000 + elapsedMs;
      long visibleAtMs = nowMs - initialLagMs - elapsedMs / 2;
      ApplyTimeline timeline =
          new ApplyTimeline(
              LongStream.range(0, 100)
                  .mapToObj(i -> nowMs - i * ApplyTimeline.INTERVAL_MS)
                  .toList());
      // The events have waited for admission since before the run.
      events.recordMessage(visibleAtMs, 0);
      timers.recordMessage(0, visibleAtMs);
      for (PullCursor cursor : List.of(events, timers)) {
        cursor.recordResponse(
            elapsedMs * 1_000_000, serviceMs * 1_000_000L, pullSize, 1 + offsetsPerMs * elapsedMs);
        cursor.measureLag(elapsedMs * 1_000_000, nowMs, timeline);
      }
    }
    assertThat(List.of(events.getDelayMs(), timers.getDelayMs()))
        .as(description)
        .containsOnly(isCounted ? 1000L : 0L);
  }
}
