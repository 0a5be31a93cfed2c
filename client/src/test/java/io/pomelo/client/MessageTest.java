package io.pomelo.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class MessageTest {
  private final Message.Builder builder = Message.builder("orders");

  @Test
  void acceptsFieldsAtTheirLimits() {
    Message message =
        builder.key("k".repeat(1024)).body(new byte[4 << 20]).delay(Duration.ofDays(366)).build();

    assertThat(message.getContent().getRecordSize()).isEqualTo(48 + 1024 + (4 << 20));
  }

  @Test
  void refusesOversizedBodyWithLimitAndValue() {
    assertThatThrownBy(builder.body(new byte[(4 << 20) + 1])::build)
        .isInstanceOf(SendRefusedException.class)
        .hasMessage("body size is 4194305 bytes, above the limit of 4194304 bytes");
  }

  @Test
  void measuresKeyInUtf8Bytes() {
    assertThatThrownBy(builder.key("é".repeat(513))::build)
        .isInstanceOf(SendRefusedException.class)
        .hasMessageContaining("key size is 1026 bytes");
  }

  @Test
  void refusesDelayOutsideItsRange() {
    assertThatThrownBy(builder.delay(Duration.ofSeconds(Long.MAX_VALUE, 1))::build)
        .isInstanceOf(SendRefusedException.class)
        .hasMessageContaining("limit of 31622400000 ms");
    assertThatThrownBy(() -> builder.delay(Duration.ofMillis(-5)))
        .isInstanceOf(SendRefusedException.class)
        .hasMessageContaining("delay is -5 ms");
  }

  @Test
  void roundsDueTimeUp() {
    assertThat(builder.delay(Duration.ofNanos(1_000_001)).build().getDeliverAtMs(100))
        .isEqualTo(102);
    assertThat(
            builder.deliverAt(Instant.ofEpochSecond(1_800_000_005, 1)).build().getDeliverAtMs(100))
        .isEqualTo(1_800_000_005_001L);
  }

  @Test
  void refusesDueTimeInEpochSecondsOrAsADelay() {
    for (long value : new long[] {1_800_001_800, Duration.ofMinutes(30).toMillis()}) {
      assertThatThrownBy(() -> builder.deliverAt(Instant.ofEpochMilli(value)))
          .isInstanceOf(SendRefusedException.class)
          .hasMessageContaining("due time is " + value + " ms after the epoch");
    }
  }

  @Test
  void treatsZeroDelayAsNotDelayed() {
    assertThat(builder.delay(Duration.ZERO).build().getDeliverAtMs(100)).isZero();
  }
}
