package io.pomelo.cli.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimeConverterTest {
  private static final long NOW_MS = Instant.parse("2027-01-08T07:00:00Z").toEpochMilli();

  @ParameterizedTest
  @CsvSource({
    "NOW, 0",
    "-10m, -600000",
    "+1.5S, 1500",
    "2027-01-08T07:00:01.5Z, 1500",
    "2027-01-08 15:00+08:00, 0",
    "1799391600007, 7"
  })
  void parsesEachForm(String text, long expectedDifferenceMs) {
    assertThat(TimeConverter.parseTimeMs(text, NOW_MS)).isEqualTo(NOW_MS + expectedDifferenceMs);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "10m", "-10", "1799391600", "2027-01-08", "2027-01-08T07:00:00", "01/08/2027"})
  void refusesAnAmbiguousTime(String text) {
    assertThatThrownBy(() -> TimeConverter.parseTimeMs(text, NOW_MS))
        .hasMessageContaining("time '" + text + "'");
  }
}
