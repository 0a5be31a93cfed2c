package io.pomelo.compatibility.latest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.compatibility.Scenario;
import org.apache.rocketmq.client.producer.DefaultMQProducer;
import org.apache.rocketmq.client.producer.SendResult;
import org.junit.jupiter.api.Test;

class RecallScenarioTest extends Scenario {
  @Test
  void recalledMessageIsNeverDelivered() throws Exception {
    DefaultMQProducer producer = createTopic(1);
    SendResult recalled = producer.send(createMessage("recalled", "TIMER_DELAY_SEC", 8));
    assertThat(producer.recallMessage(topic, recalled.getRecallHandle()))
        .isEqualTo(recalled.getMsgId());
    SendResult delivered =
        producer.send(createMessage("delivered", "TIMER_DELAY_SEC", 8), recalled.getMessageQueue());

    assertThat(getBodies(readTopic(topic, 1))).containsExactly("delivered");
    assertThatThrownBy(() -> producer.recallMessage(topic, delivered.getRecallHandle()))
        .hasMessageContaining("CODE: 604");
  }
}
