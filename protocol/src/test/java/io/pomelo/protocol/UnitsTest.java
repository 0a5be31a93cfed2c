package io.pomelo.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UnitsTest {
  @ParameterizedTest
  @CsvSource({
    "500ms,500",
    "30m,1800000",
    "1.5S,1500",
    "' 2 h ',7200000",
    "366D,31622400000",
    "30min,1800000",
    "1h30m,5400000",
    "1 hour 30 Min 5s,5405000",
    "1m500ms,60500",
    "PT30M,1800000",
    "' p1dt0.5s ',86400500",
    "0,0"
  })
  void parsesDurations(String text, long expectedMs) {
    assertThat(Units.parseDuration(text)).isEqualTo(Duration.ofMillis(expectedMs));
    assertThat(Units.parseDuration(Units.formatDuration(Duration.ofMillis(expectedMs))))
        .hasMillis(expectedMs);
  }

  @ParameterizedTest
  @CsvSource({
    "2GiB,2147483648",
    "2gib,2147483648",
    "2GB,2000000000",
    "0.5 KiB,512",
    "17B,17",
    "4Gi,4294967296",
    "512mi,536870912"
  })
  void parsesSizes(String text, long expectedBytes) {
    assertThat(Units.parseSize(text)).isEqualTo(expectedBytes);
    assertThat(Units.parseSize(Units.formatSize(expectedBytes))).isEqualTo(expectedBytes);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "30",
        "-1s",
        "1,5s",
        "5 weeks",
        "99999999999d",
        "1h30",
        "30m1h",
        "1m1m",
        "1h-5m",
        "P1M",
        "PT-5M",
        "P",
        "P999999D"
      })
  void errorQuotesTheInvalidDuration(String text) {
    assertThatThrownBy(() -> Units.parseDuration(text))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("'" + text + "'");
  }
}
