package io.pomelo.grpctests.latest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import apache.rocketmq.v2.Code;
import apache.rocketmq.v2.Message;
import io.pomelo.client.ConsumerGroupAdmin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gRPC consumer of a paused subscription gets no message, and skips none. */
class PauseTest extends RawConsumerScenario {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bufferedAndLaterMessagesWaitAndAReceivedOneIsAcknowledged(boolean isFifo) {
    ConsumerGroupAdmin groups = nativeClient.newAdminClient().getConsumerGroups();
    createGroup(clients.group, isFifo, 16);
    sendMessage("key", "received");
    RawConsumer consumer = startConsumer(0);
    Message received = consumer.receiveMessage();
    sendMessage("key", "buffered");

    groups.setPaused(clients.group, null, true);
    sendMessage("key", "later");

    assertThat(consumer.acknowledgeMessage(received)).isEqualTo(Code.OK);
    await()
        .during(Duration.ofSeconds(3))
        .atMost(Duration.ofSeconds(30))
        .failFast(() -> !consumer.pollMessages().isEmpty())
        .until(() -> true);
    groups.setPaused(clients.group, null, false);
    List<String> bodies = new ArrayList<>();
    while (bodies.size() < 2) {
      for (Message message : consumer.receiveMessages()) {
        bodies.add(message.getBody().toStringUtf8());
        consumer.acknowledgeMessage(message);
      }
    }
    assertThat(bodies).containsExactlyInAnyOrder("buffered", "later");
  }
}
