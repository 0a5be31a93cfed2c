package io.pomelo.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WireTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 127, 128, Integer.MAX_VALUE, Long.MAX_VALUE, -1, Long.MIN_VALUE})
  void varLongRoundTrips(long value) {
    ByteBuf buffer = Unpooled.buffer();
    Wire.writeVarLong(buffer, value);

    assertThat(Wire.readVarLong(buffer)).isEqualTo(value);
    assertThat(buffer.readableBytes()).isZero();
  }

  @Test
  void lengthBeyondTheInputIsRefusedBeforeAllocation() {
    ByteBuf buffer = Unpooled.buffer();
    Wire.writeVarInt(buffer, Integer.MAX_VALUE);

    assertThatThrownBy(() -> Wire.readBytes(buffer))
        .isInstanceOf(PomeloException.class)
        .hasMessageContaining("2147483647");
  }
}
