package io.pomelo.client.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ServerAddressTest {
  @ParameterizedTest
  @CsvSource({"' broker-1.example:7400 ',broker-1.example,7400", "[::1]:65535,[::1],65535"})
  void parsesHostAndPort(String text, String expectedHost, int expectedPort) {
    assertThat(ServerAddress.parse(text)).isEqualTo(new ServerAddress(expectedHost, expectedPort));
  }

  @ParameterizedTest
  @ValueSource(strings = {"host", ":7400", "host:0", "host:65536", "::1:7400", "tcp://host:7400"})
  void refusesMalformedAddress(String text) {
    assertThatThrownBy(() -> ServerAddress.parse(text))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll(text, "HOST:PORT");
  }
}
