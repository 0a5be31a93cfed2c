package io.pomelo.grpctests.latest;

import static io.pomelo.grpctests.StockClients.awaitAssertion;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class FilterChangeTest extends RawConsumerScenario {
  @Test
  void messageSentBetweenPollsIsMatchedWithTheNextFilter() throws Exception {
    RawConsumer consumer = startRunningConsumer();
    sendMessage("a", "refunded");
    // Ten commit intervals.
    Thread.sleep(1000);

    consumer.setTags("refunded");

    assertThat(consumer.receiveBody()).isEqualTo("refunded");
  }

  /** A redelivered dead letter also relies on this. */
  @Test
  void retryOfAnAcceptedMessageOutlivesItsFilter() {
    RawConsumer consumer = startConsumer(0);
    consumer.setTags("paid");
    sendMessage("a", "paid");
    consumer.failMessage(consumer.receiveMessage());

    consumer.setTags("refunded");

    assertThat(consumer.receiveBody()).isEqualTo("paid");
  }

  @Test
  void refusedFilterDoesNotExcludeTheRunningOneFromItsNode() {
    startRunningConsumer();
    RawConsumer refused = startConsumer(1);
    assertFilterIsRefused(refused);

    RawConsumer successor = startConsumer(1);
    successor.setTags("paid");
    assertThatCode(successor::pollMessages).doesNotThrowAnyException();
  }

  @Test
  void clientCannotChangeTheFilterOfAnotherOnItsConnection() {
    RawConsumer consumer = startRunningConsumer();
    consumer.client.useNewClientId("HTTP");

    assertFilterIsRefused(consumer);
  }

  @Test
  void pollThatIsShorterThanTheJoinGetsTheRefusal() {
    startRunningConsumer();
    RawConsumer refused = startConsumer(1);
    refused.setTags("refunded");
    refused.request.getLongPollingTimeoutBuilder().setSeconds(0);

    for (int index = 0; index < 20; index++) {
      assertThatThrownBy(refused::pollMessages).hasMessageContaining("reads topic");
    }
  }

  /** The consumer holds a message, so that it keeps its filter however long the test takes. */
  private RawConsumer startRunningConsumer() {
    RawConsumer consumer = startConsumer(0);
    consumer.setTags("paid");
    sendMessage("held", "paid");
    consumer.receiveMessage();
    return consumer;
  }

  private static void assertFilterIsRefused(RawConsumer consumer) {
    consumer.setTags("refunded");
    consumer.request.getLongPollingTimeoutBuilder().setSeconds(10);
    awaitAssertion(
        () -> assertThatThrownBy(consumer::pollMessages).hasMessageContaining("reads topic"));
  }
}
