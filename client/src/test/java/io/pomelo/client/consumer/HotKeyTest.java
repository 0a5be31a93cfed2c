package io.pomelo.client.consumer;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Key "a" has a backlog of 50 s, of which 10 s fit into the prefetch budget. */
class HotKeyTest {
  private static final int CALL_MS = 50;
  private static final List<String> BACKLOG =
      IntStream.range(0, 1000).mapToObj(i -> "a" + i + " ".repeat(250)).toList();

  private final ConsumerFixture fixture = new ConsumerFixture();
  private final Clock clock = fixture.runtime.getClock();
  private final List<Long> otherKeyDelaysMs = new ArrayList<>();

  @Test
  void otherKeysDoNotWaitForTheBacklog() {
    handleBacklog(true);

    assertThat(otherKeyDelaysMs).hasSize(100).allMatch(delayMs -> delayMs < 1000);
  }

  @Test
  void backlogIsReadOnlyOnceIfThereIsNoOtherKey() {
    handleBacklog(false);

    assertThat(fixture.brokers.getSentRecordCount()).isEqualTo(BACKLOG.size());
  }

  private void handleBacklog(boolean hasOtherKeys) {
    fixture.startConsumer(
        fixture.newBuilder().prefetchBytes(64 << 10),
        message -> {
          if (message.getKey().equals("b")) {
            otherKeyDelaysMs.add(
                clock.getWallTimeMs() - Long.parseLong(message.getBodyAsString().substring(1)));
          } else if (message.getKey().equals("a")) {
            if (hasOtherKeys && BACKLOG.indexOf(message.getBodyAsString()) % 10 == 0) {
              fixture.appendMessages("b" + clock.getWallTimeMs());
            }
            fixture.advanceMs(CALL_MS);
          }
        });
    if (hasOtherKeys) {
      fixture.appendMessages("c");
    }
    BACKLOG.forEach(fixture::appendMessages);
    fixture.advanceMs(10_000);

    assertThat(fixture.listHandledBodies())
        .filteredOn(body -> body.startsWith("a"))
        .isEqualTo(BACKLOG);
    assertThat(fixture.brokers.getProgress(0).watermark())
        .isEqualTo(fixture.brokers.getEndOffset(0));
  }
}
