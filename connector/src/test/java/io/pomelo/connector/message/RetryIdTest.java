package io.pomelo.connector.message;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.consumer.origin.MessageOrigin;
import io.pomelo.protocol.ExpectedFailure;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A retry that another kind of consumer receives. */
class RetryIdTest {
  @Test
  @ExpectedFailure(bug = "retry-changes-id-between-client-kinds", message = "but was: \"copy\"")
  void nativeRetryKeepsItsIdForAStockConsumer() {
    Map<String, String> properties =
        Map.of(MessageOrigin.TOPIC, "orders", "pomelo.origin.message_id", "original");

    RocketMqMessage retry =
        RocketMqMessage.fromNative(() -> "copy", "", "", properties, 0, new byte[0]);

    assertThat(retry.getProperty(MessageProperties.UNIQUE_KEY)).isEqualTo("original");
  }
}
