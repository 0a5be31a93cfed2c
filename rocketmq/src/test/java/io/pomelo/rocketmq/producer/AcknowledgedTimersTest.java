package io.pomelo.rocketmq.producer;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.node.TimerSendQuery;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AcknowledgedTimersTest {
  private final AcknowledgedTimers timers = new AcknowledgedTimers(0);

  @Test
  void keyFromBeforeTheStartMayBeAcknowledged() {
    assertThat(queryKey(1, 11_000, 10_000)).isTrue();
    assertThat(queryKey(1, 1000, 10_000)).isFalse();
  }

  @Test
  void evictedKeyMayBeAcknowledged() {
    List<Long> keyHashes = LongStream.rangeClosed(0, AcknowledgedTimers.MAX_KEYS).boxed().toList();
    timers.handleQuery(TimerSendQuery.createReport(keyHashes), 10_000);

    assertThat(queryKey(0, 1100, 11_000)).isTrue();
    assertThat(queryKey(1, 900, 11_000)).isTrue();
    assertThat(queryKey(-1, 900, 11_000)).isFalse();
  }

  private boolean queryKey(long keyHash, long ageMs, long nowMs) {
    return timers.handleQuery(new TimerSendQuery(keyHash, ageMs, 0, List.of()), nowMs);
  }
}
