package io.pomelo.connector.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DueTimesTest {
  private static final long NOW_MS = 1_000_000;

  @ParameterizedTest
  @CsvSource({
    "DELAY=1, 1001000",
    "DELAY=16, 2800000",
    "DELAY=99, 8200000",
    "DELAY=0, 0",
    "DELAY=1;TIMER_DELAY_SEC=7, 1001000",
    "DELAY=-1;TIMER_DELAY_SEC=7;TIMER_DELAY_MS=1, 1007000",
    "TIMER_DELAY_MS=1;TIMER_DELIVER_MS=5000000, 1000001",
    "TIMER_DELIVER_MS=1800000000999, 1800000000999",
    "TIMER_DELIVER_MS=1000000, 0",
    "TIMER_DELIVER_MS=0, 0",
    "TIMER_DELAY_SEC=9223372036854775807, 9223372036854775807"
  })
  void followsRocketMqPrecedenceWithoutRoundingOrOverflow(String properties, long expectedMs) {
    assertThat(
            DueTimes.computeDueTimeMs(
                MessageProperties.parseProperties(properties.replace('=', '\1').replace(';', '\2')),
                NOW_MS))
        .isEqualTo(expectedMs);
  }

  @Test
  void nodeClockThatIsAheadKeepsAnAbsoluteDueTime() {
    assertThat(
            DueTimes.computeDueTimeMs(
                Map.of("TIMER_DELIVER_MS", "1800000000000"), 1_900_000_000_000L))
        .isEqualTo(1_800_000_000_000L);
  }
}
