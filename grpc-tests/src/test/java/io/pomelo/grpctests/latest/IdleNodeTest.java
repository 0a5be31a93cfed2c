package io.pomelo.grpctests.latest;

import static org.assertj.core.api.Assertions.assertThat;

import apache.rocketmq.v2.Code;
import apache.rocketmq.v2.Message;
import io.pomelo.protocol.TopicNames;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 0 keeps every queue, because its only client holds a message of each and does not poll. */
class IdleNodeTest extends RawConsumerScenario {
  private final List<Message> heldMessages = new ArrayList<>();
  private RawConsumer holder;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void otherNodeDeliversAKeyInOrderAndKeepsItsMessageInvisible(boolean isPush) throws Exception {
    RawConsumer consumer = holdAllQueues(true, 16, isPush);
    sendMessage("a", "created");
    sendMessage("a", "paid");
    Message created = consumer.receiveMessage();
    assertThat(created.getBody().toStringUtf8()).isEqualTo("created");

    // This outlasts the lease of a loan.
    for (int index = 0; index < 5; index++) {
      assertThat(consumer.pollMessages()).isEmpty();
    }

    assertThat(consumer.acknowledgeMessage(created)).isEqualTo(Code.OK);
    assertThat(consumer.receiveBody()).isEqualTo("paid");
    assertThat(heldMessages).map(holder::acknowledgeMessage).containsOnly(Code.OK);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void failuresOnTheOtherNodeCountUntilTheDeadLetter(boolean isFifo, boolean isPush) {
    RawConsumer consumer = holdAllQueues(isFifo, 1, isPush);
    String deadLetterTopic = TopicNames.getDeadLetterTopic(clients.group);
    createTopic(deadLetterTopic, 2, null);
    sendMessage(buildMessage(clients.topic).key("a").body(new byte[2 << 20]));

    for (int attempt = 1; attempt <= 2; attempt++) {
      Message message = consumer.receiveMessage();
      assertThat(message.getSystemProperties().getDeliveryAttempt()).isEqualTo(attempt);
      consumer.failMessage(message);
    }

    RawConsumer reader = startConsumer(target.getEndpoint(2), deadLetterTopic);
    reader.request.getGroupBuilder().setName(clients.group + "-reader");
    assertThat(reader.receiveMessage().getBody().size()).isEqualTo(2 << 20);
  }

  /** Returns a consumer on node 1. */
  private RawConsumer holdAllQueues(boolean isFifo, int maxRetryCount, boolean isPush) {
    createGroup(clients.group, isFifo, maxRetryCount);
    int queueCount = nativeClient.newAdminClient().describeTopic(clients.topic).getQueueCount();
    holder = startConsumer(0);
    Set<Integer> queueIds = new HashSet<>();
    while (queueIds.size() < queueCount) {
      sendMessage("held-" + heldMessages.size(), "held");
      heldMessages.add(holder.receiveMessage());
      queueIds.add(heldMessages.getLast().getSystemProperties().getQueueId());
    }
    RawConsumer consumer = startConsumer(1);
    consumer.request.setAutoRenew(isPush);
    return consumer;
  }
}
