package io.pomelo.grpctests.latest;

import static io.pomelo.grpctests.StockClients.awaitAssertion;
import static org.assertj.core.api.Assertions.assertThat;

import apache.rocketmq.v2.Code;
import apache.rocketmq.v2.Message;
import io.pomelo.client.AdminClient;
import io.pomelo.client.consumer.origin.MessageOrigin;
import io.pomelo.client.consumer.origin.RocketMqCopies;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.record.MessageRecord;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class RetryRoutingTest extends RawConsumerScenario {
  private Message heldRetry;

  @Test
  void retryReachesTheNodeOfItsTopic() {
    startRetryQueueOwner();
    RawConsumer consumer = startConsumer(1);
    sendMessage("a", "paid");
    consumer.failMessage(consumer.receiveMessage());

    assertThat(consumer.receiveMessage().getSystemProperties().getDeliveryAttempt()).isEqualTo(2);
  }

  /** That is the form of a redelivered dead letter that an operator has added. */
  @Test
  void retryWithANativeOriginReachesItsTopic() {
    startRetryQueueOwner();

    sendRetry(
        new MessageOrigin(clients.topic, "id", 1, MessageRecord.NOT_DELAYED, 3, "")
            .addToProperties(Map.of()));

    assertThat(startConsumer(0).receiveMessage().getSystemProperties().getDeliveryAttempt())
        .isEqualTo(4);
  }

  @Test
  void retryStaysInvisibleAfterTheClientsOfTheReadingMemberHaveLeft() throws Exception {
    RawConsumer other = startRetryQueueOwner();
    RawConsumer consumer = startConsumer(0);
    consumer.pollMessages();
    sendRetry(Map.of(RocketMqCopies.TOPIC, clients.topic));
    Message retry = consumer.receiveMessage();

    other.acknowledgeMessage(heldRetry);
    other.client.close();
    // A member that leaves ends its own topic's receipts after 3 s.
    Thread.sleep(4000);

    assertThat(consumer.acknowledgeMessage(retry)).isEqualTo(Code.OK);
  }

  @Test
  void nativeMemberHandlesOnlyTheRetriesOfItsTopic() {
    sendRetry(Map.of(RocketMqCopies.TOPIC, getOtherTopic()));
    sendRetry(Map.of(RocketMqCopies.TOPIC, clients.topic));
    List<String> topics = new CopyOnWriteArrayList<>();

    nativeClient
        .newConsumer(clients.group)
        .topics(clients.topic)
        .start(message -> topics.add(message.getTopic()));

    awaitAssertion(() -> assertThat(topics).isNotEmpty());
    assertThat(topics).containsOnly(clients.topic);
  }

  @Test
  void retryKeepsTheDeliveryTimestamp() {
    sendMessage(buildMessage(clients.topic).delay(Duration.ofMillis(100)));
    RawConsumer consumer = startConsumer(0);
    Message first = consumer.receiveMessage();

    consumer.failMessage(first);

    assertThat(consumer.receiveMessage().getSystemProperties().getDeliveryTimestamp())
        .isEqualTo(first.getSystemProperties().getDeliveryTimestamp());
  }

  private String getOtherTopic() {
    return clients.topic + "-other";
  }

  private void sendRetry(Map<String, String> properties) {
    sendMessage(
        buildMessage(TopicNames.getRetryTopic(clients.group))
            .key("a")
            .properties(properties)
            .body("retry"));
  }

  /**
   * Starts a consumer of another topic on node 0, whose {@link #heldRetry} pins the only retry
   * queue.
   */
  private RawConsumer startRetryQueueOwner() {
    AdminClient admin = nativeClient.newAdminClient();
    admin.deleteTopic(TopicNames.getRetryTopic(clients.group));
    admin.createTopic(TopicNames.getRetryTopic(clients.group), 1);
    admin.createTopic(getOtherTopic(), 2);
    sendRetry(Map.of(RocketMqCopies.TOPIC, getOtherTopic()));
    RawConsumer consumer = startConsumer(target.getEndpoint(0), getOtherTopic());
    heldRetry = consumer.receiveMessage();
    return consumer;
  }
}
