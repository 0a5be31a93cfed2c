package io.pomelo.rocketmq.producer;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.connector.producer.SendAge;
import io.pomelo.protocol.node.TimerSendQuery;
import io.pomelo.protocol.node.TimerSendQuery.Attempt;
import io.pomelo.protocol.node.TimerSendQuery.Kind;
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
    List<Attempt> attempts =
        LongStream.rangeClosed(0, AcknowledgedTimers.MAX_KEYS)
            .mapToObj(keyHash -> new Attempt(keyHash, 0, 0))
            .toList();
    timers.handleQuery(new TimerSendQuery(Kind.REPORT, attempts), 10_000);

    assertThat(queryKey(0, 1100, 11_000)).isTrue();
    assertThat(queryKey(1, 900, 11_000)).isTrue();
    // This attempt can have been in transit for 0.6 s.
    assertThat(queryKey(0, 500, 11_000)).isTrue();
    assertThat(queryKey(-1, 900, 11_000 + SendAge.ATTEMPT_TIMEOUT_MS)).isFalse();
  }

  @Test
  void fenceForbidsOnlyTheReportsOfEarlierAttempts() {
    assertThat(hasConflict(Kind.FENCE, 20)).isFalse();

    assertThat(hasConflict(Kind.REPORT, 10)).isTrue();
    assertThat(hasConflict(Kind.REPORT, 20)).isFalse();
    assertThat(hasConflict(Kind.REPORT, 30)).isFalse();
  }

  @Test
  void fenceOfAnOldKeyForbidsOnlyTheAttemptsOfItsCall() {
    assertThat(hasConflict(Kind.FENCE, 890_000, 20_000)).isFalse();

    assertThat(hasConflict(Kind.REPORT, 885_000, 20_000)).isTrue();
    assertThat(hasConflict(Kind.REPORT, 10_000, 40_000)).isFalse();
  }

  @Test
  void fenceHistoryBeginsAtTheStartOrTheLastEvictedFence() {
    assertThat(new AcknowledgedTimers(11_000).getFenceHistoryMs(12_000)).isEqualTo(1000);
    assertThat(hasConflict(Kind.FENCE, 20, 10_000)).isFalse();
    assertThat(timers.getFenceHistoryMs(11_000)).isEqualTo(11_000);

    List<Attempt> attempts =
        LongStream.range(0, AcknowledgedTimers.MAX_KEYS)
            .mapToObj(index -> new Attempt(index + 2, 20, 0))
            .toList();
    timers.handleQuery(new TimerSendQuery(Kind.FENCE, attempts), 11_000);

    assertThat(timers.getFenceHistoryMs(12_000)).isEqualTo(2000);
  }

  @Test
  void fenceEndsBeforeTheAgesOfItsKeyRepeat() {
    assertThat(hasConflict(Kind.FENCE, 20)).isFalse();

    assertThat(
            timers.handleQuery(
                new TimerSendQuery(Kind.REPORT, List.of(new Attempt(1, 10, 0))), 910_000))
        .isFalse();
  }

  @Test
  void reportBetweenAQueryAndItsFencePrevails() {
    assertThat(hasConflict(Kind.QUERY, 20)).isFalse();
    assertThat(hasConflict(Kind.REPORT, 10)).isFalse();

    assertThat(hasConflict(Kind.FENCE, 20)).isTrue();
  }

  private boolean hasConflict(Kind kind, long ageMs) {
    return hasConflict(kind, ageMs, 10_000);
  }

  private boolean hasConflict(Kind kind, long ageMs, long nowMs) {
    return timers.handleQuery(new TimerSendQuery(kind, List.of(new Attempt(1, ageMs, 0))), nowMs);
  }

  private boolean queryKey(long keyHash, long ageMs, long nowMs) {
    return timers.handleQuery(
        new TimerSendQuery(Kind.QUERY, List.of(new Attempt(keyHash, ageMs, 0))), nowMs);
  }
}
