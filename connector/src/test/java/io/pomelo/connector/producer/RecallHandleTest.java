package io.pomelo.connector.producer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.protocol.producer.AcknowledgedAttempt;
import io.pomelo.protocol.producer.AttemptIdentity;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecallHandleTest {
  private static final AcknowledgedAttempt ATTEMPT =
      new AcknowledgedAttempt(new AttemptIdentity(new UUID(1, -2), -3, -4), 5, 6, -7);

  @ParameterizedTest
  @ValueSource(strings = {"", "7F000001", "key with spaces\n"})
  void textFormKeepsEveryField(String uniqueKey) {
    for (RecallHandle handle :
        List.of(
            new RecallHandle("timeouts", "group-0", "timer", uniqueKey, ATTEMPT, false),
            new RecallHandle("timeouts", "group-0", "timer", uniqueKey, null, true),
            new RecallHandle("timeouts", "group-0", "timer", uniqueKey, null, false))) {
      assertThat(RecallHandle.parse(handle.formatText())).isEqualTo(handle);
    }
  }

  @Test
  void handleOfRelease030WithCopiesStaysUncertain() {
    String text = "v1 timeouts group-0 timer key 1000:1:10:" + new UUID(2, 2) + ":6f:50:60:10";

    assertThat(RecallHandle.parse(Base64.getUrlEncoder().encodeToString(text.getBytes(UTF_8))))
        .isEqualTo(new RecallHandle("timeouts", "group-0", "timer", "key", null, true));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "not base64", "djEgdG9waWM="})
  void inventedHandleIsRefused(String text) {
    assertThatThrownBy(() -> RecallHandle.parse(text))
        .hasMessageContaining("was not returned by a send");
  }
}
