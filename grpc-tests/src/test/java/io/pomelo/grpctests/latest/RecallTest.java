package io.pomelo.grpctests.latest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.grpctests.GrpcScenario;
import io.pomelo.grpctests.StockClients;
import org.apache.rocketmq.client.apis.ClientException;
import org.apache.rocketmq.client.apis.producer.Producer;
import org.junit.jupiter.api.Test;

class RecallTest extends GrpcScenario {
  @Test
  void recalledMessageIsNotDeliveredAndADueOneCannotBeRecalled() throws Exception {
    Producer producer = clients.startProducer();
    long dueAtMs = System.currentTimeMillis() + 6000;
    var recalled =
        producer.send(clients.buildMessage("recalled").setDeliveryTimestamp(dueAtMs).build());
    assertThat(producer.recallMessage(clients.topic, recalled.getRecallHandle()).getMessageId())
        .isEqualTo(recalled.getMessageId());
    var kept =
        producer.send(clients.buildMessage("kept").setDeliveryTimestamp(dueAtMs + 1000).build());

    assertThat(StockClients.receiveMessages(clients.startSimpleConsumer(), 1, StockClients.TIMEOUT))
        .map(StockClients::getBody)
        .containsExactly("kept");
    StockClients.awaitAssertion(
        () ->
            assertThatThrownBy(() -> producer.recallMessage(clients.topic, kept.getRecallHandle()))
                .isInstanceOf(ClientException.class));
  }
}
