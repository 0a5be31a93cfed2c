package io.pomelo.grpctests;

import static io.pomelo.grpctests.StockClients.TIMEOUT;
import static io.pomelo.grpctests.StockClients.getBody;
import static io.pomelo.grpctests.StockClients.receiveMessages;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.client.AdminClient;
import io.pomelo.client.PomeloClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.rocketmq.client.apis.consumer.ConsumeResult;
import org.apache.rocketmq.client.apis.consumer.FilterExpression;
import org.apache.rocketmq.client.apis.consumer.FilterExpressionType;
import org.apache.rocketmq.client.apis.consumer.SimpleConsumer;
import org.apache.rocketmq.client.apis.message.MessageView;
import org.apache.rocketmq.client.apis.producer.Producer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReceiptScenarioTest extends GrpcScenario {
  private static final Duration SHORT_INVISIBILITY = Duration.ofSeconds(2);

  @Test
  void messageKeepsItsFields() throws Exception {
    var id =
        clients
            .startProducer()
            .send(
                clients
                    .buildMessage("body")
                    .setTag("paid")
                    .setKeys("a", "b")
                    .setMessageGroup("order-1")
                    .addProperty("région", "东")
                    .build())
            .getMessageId();

    MessageView message = receiveMessages(clients.startSimpleConsumer(), 1, TIMEOUT).getFirst();

    assertThat(message.getMessageId()).isEqualTo(id);
    assertThat(getBody(message)).isEqualTo("body");
    assertThat(message.getTag()).contains("paid");
    assertThat(message.getKeys()).containsExactly("a", "b");
    assertThat(message.getMessageGroup()).contains("order-1");
    assertThat(message.getProperties()).containsEntry("région", "东");
    assertThat(message.getDeliveryAttempt()).isEqualTo(1);
  }

  @Test
  void messageReturnsWhenItsChangedInvisibilityEnds() throws Exception {
    var id = clients.startProducer().send(clients.buildMessage("job").build()).getMessageId();
    SimpleConsumer consumer = clients.startSimpleConsumer();
    MessageView first = receiveMessages(consumer, 1, Duration.ofHours(1)).getFirst();

    long startNanos = System.nanoTime();
    consumer.changeInvisibleDuration(first, SHORT_INVISIBILITY);
    MessageView second = receiveMessages(consumer, 1, TIMEOUT).getFirst();

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(SHORT_INVISIBILITY);
    assertThat(second.getMessageId()).isEqualTo(id);
    assertThat(second.getTopic()).isEqualTo(clients.topic);
    assertThat(second.getDeliveryAttempt()).isEqualTo(2);
    if (GrpcTarget.isPomelo()) {
      assertThatThrownBy(() -> consumer.ack(first)).hasMessageContaining("40013");
    }
    consumer.ack(second);
  }

  @Test
  void fifoGroupGetsAKeysNextMessageOnlyAfterTheAcknowledgement() throws Exception {
    createGroup(clients.group, true, 16);
    Producer producer = clients.startProducer();
    SimpleConsumer consumer = clients.startSimpleConsumer();
    producer.send(clients.buildMessage("1").setMessageGroup("order").build());
    receiveMessages(consumer, 1, SHORT_INVISIBILITY);
    producer.send(clients.buildMessage("2").setMessageGroup("order").build());

    List<MessageView> repeated = receiveMessages(consumer, 1, TIMEOUT);

    assertThat(getBody(repeated.getFirst())).isEqualTo("1");
    assertThat(repeated.getFirst().getDeliveryAttempt()).isEqualTo(2);
    // RocketMQ returns both messages in one response.
    if (GrpcTarget.isPomelo()) {
      assertThat(repeated).hasSize(1);
      consumer.ack(repeated.getFirst());
      assertThat(receiveMessages(consumer, 1, TIMEOUT))
          .map(StockClients::getBody)
          .containsExactly("2");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"paid || shipped", "amount > 1 AND TAGS IS NOT NULL"})
  void filterSelectsMessages(String expression) throws Exception {
    createGroup(clients.group, true, 16);
    Producer producer = clients.startProducer();
    List<String> tags = List.of("created", "viewed", "paid", "shipped");
    for (String tag : tags) {
      producer.send(
          clients
              .buildMessage(tag)
              .setTag(tag)
              .setMessageGroup("order")
              .addProperty("amount", Integer.toString(tags.indexOf(tag)))
              .build());
    }
    SimpleConsumer consumer =
        clients.startSimpleConsumer(
            clients.group,
            clients.topic,
            new FilterExpression(
                expression,
                expression.contains("||") ? FilterExpressionType.TAG : FilterExpressionType.SQL92));

    List<String> bodies = new ArrayList<>();
    while (!bodies.contains("shipped")) {
      for (MessageView message : receiveMessages(consumer, 1, TIMEOUT)) {
        bodies.add(getBody(message));
        consumer.ack(message);
      }
    }

    assertThat(bodies).containsExactly("paid", "shipped");
  }

  @Test
  void invalidAndConflictingFiltersAreErrors() throws Exception {
    SimpleConsumer invalid =
        clients.startSimpleConsumer(
            clients.group,
            clients.topic,
            new FilterExpression("amount >", FilterExpressionType.SQL92));
    assertThatThrownBy(() -> invalid.receive(1, TIMEOUT))
        .isInstanceOf(org.apache.rocketmq.client.apis.ClientException.class);

    if (GrpcTarget.isPomelo()) {
      clients.startProducer().send(clients.buildMessage("held").build());
      receiveMessages(clients.startSimpleConsumer(), 1, TIMEOUT);
      SimpleConsumer narrower =
          clients.startSimpleConsumer(clients.group, clients.topic, new FilterExpression("paid"));
      assertThatThrownBy(() -> narrower.receive(1, TIMEOUT))
          .hasMessageContaining("reads topic '" + clients.topic + "' with");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failingMessageIsRetriedAndThenDeadLettered(boolean isFifo) throws Exception {
    String deadLetterTopic = "%DLQ%" + clients.group;
    createGroup(clients.group, isFifo, 1);
    createGroup(clients.group + "-audit", false, 16);
    createTopic(deadLetterTopic, 2, null);
    // The members of both topics share the group's retry topic.
    createTopic(clients.topic + "-idle", 2, null);
    List<Integer> attempts = new CopyOnWriteArrayList<>();
    clients.startPushConsumer(
        List.of(clients.topic, clients.topic + "-idle"),
        message -> {
          attempts.add(message.getDeliveryAttempt());
          return ConsumeResult.FAILURE;
        });
    var id =
        clients
            .startProducer()
            .send(clients.buildMessage("poison").setMessageGroup("order").build())
            .getMessageId();

    MessageView deadLetter =
        receiveMessages(
                clients.startSimpleConsumer(
                    clients.group + "-audit", deadLetterTopic, FilterExpression.SUB_ALL),
                1,
                TIMEOUT)
            .getFirst();

    assertThat(deadLetter.getMessageId()).isEqualTo(id);
    assertThat(attempts).containsExactly(1, 2);
  }

  @Test
  void topicAcceptsOnlyItsMessageTypeAndAnUnknownTopicIsAnError() throws Exception {
    String fifoTopic = clients.topic + "-fifo";
    createTopic(fifoTopic, 2, "FIFO");
    Producer producer = clients.startProducer();

    producer.send(
        clients.buildMessage("keyed").setTopic(fifoTopic).setMessageGroup("order").build());
    assertThatThrownBy(
            () -> producer.send(clients.buildMessage("plain").setTopic(fifoTopic).build()))
        .hasStackTraceContaining("acceptMessageTypes=[FIFO]");
    assertThatThrownBy(
            () -> producer.send(clients.buildMessage("lost").setTopic("missing").build()))
        .hasStackTraceContaining("40402");
  }

  @Test
  void receiptsAndKeyOrderSurviveASplitAndAMove() throws Exception {
    try (PomeloClient client =
        PomeloClient.builder().servers(target.getCluster().getServers()).build()) {
      AdminClient admin = client.newAdminClient();
      admin.deleteTopic(clients.topic);
      admin.createTopic(clients.topic, 1);
      createGroup(clients.group, true, 16);
      Producer producer = clients.startProducer();
      SimpleConsumer consumer = clients.startSimpleConsumer();
      int keyCount = 16;
      for (int index = 0; index < 2 * keyCount; index++) {
        String body = index < keyCount ? "created" : "paid";
        var message =
            clients.buildMessage(body).setMessageGroup("order-" + index % keyCount).build();
        retryUntilSuccess(() -> producer.send(message));
      }
      List<MessageView> first = receiveMessages(consumer, keyCount, Duration.ofHours(1));

      // With a queue for each broker group, half of the topic moves.
      admin.getGrowth().raiseQueueCount(clients.topic, GrpcTarget.GROUP_COUNT);
      StockClients.awaitAssertion(
          () -> assertThat(admin.describeTopic(clients.topic).listGroupIds()).hasSize(2));

      for (MessageView message : first) {
        consumer.ack(message);
      }
      assertThat(first).map(StockClients::getBody).containsOnly("created");
      assertThat(receiveMessages(consumer, keyCount, TIMEOUT))
          .map(StockClients::getBody)
          .containsOnly("paid");
    }
  }
}
