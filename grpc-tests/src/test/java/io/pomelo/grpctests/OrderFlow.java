package io.pomelo.grpctests;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.apache.rocketmq.client.apis.consumer.ConsumeResult;
import org.apache.rocketmq.client.apis.producer.Producer;
import org.apache.rocketmq.client.apis.producer.Transaction;
import org.apache.rocketmq.client.apis.producer.TransactionResolution;

/**
 * Orders that begin with a transaction, continue in order and end with a timer. The group must be
 * FIFO.
 */
final class OrderFlow {
  private static final int ORDER_COUNT = 8;
  private static final List<String> STEPS = List.of("paid", "packed", "shipped");

  private OrderFlow() {}

  /** RocketMQ's proxy relays checks only for a topic that has no other type of message. */
  static String getTransactionTopic(StockClients clients) {
    return GrpcTarget.isPomelo() ? clients.topic : clients.topic + "-transactions";
  }

  static void runWithJava(StockClients clients) throws Exception {
    String transactionTopic = getTransactionTopic(clients);
    List<String> events = new CopyOnWriteArrayList<>();
    Set<String> failedEvents = ConcurrentHashMap.newKeySet();
    clients.startPushConsumer(
        Stream.of(clients.topic, transactionTopic).distinct().toList(),
        message -> {
          String event = StockClients.getBody(message);
          if (event.equals("0 paid") && failedEvents.add(event)) {
            return ConsumeResult.FAILURE;
          }
          boolean isEarly =
              GrpcTarget.isPomelo()
                  && System.currentTimeMillis() < message.getDeliveryTimestamp().orElse(0L);
          events.add(isEarly ? event + " early" : event);
          return ConsumeResult.SUCCESS;
        });
    Producer producer =
        clients.startProducer(
            half ->
                StockClients.getBody(half).endsWith("created")
                    ? TransactionResolution.COMMIT
                    : TransactionResolution.ROLLBACK);

    Transaction rejected = producer.beginTransaction();
    producer.send(clients.buildMessage("rolled back").setTopic(transactionTopic).build(), rejected);
    rejected.rollback();
    producer.send(
        clients.buildMessage("rolled back by its check").setTopic(transactionTopic).build(),
        producer.beginTransaction());
    List<String> expected = new ArrayList<>();
    for (int order = 0; order < ORDER_COUNT; order++) {
      String key = "order-" + order;
      Transaction transaction = producer.beginTransaction();
      producer.send(
          clients
              .buildMessage(order + " created")
              .setTopic(transactionTopic)
              .addProperty("__SHARDINGKEY", key)
              .build(),
          transaction);
      if (order > 0) {
        transaction.commit();
      }
      for (String step : STEPS) {
        producer.send(clients.buildMessage(order + " " + step).setMessageGroup(key).build());
        expected.add(order + " " + step);
      }
      producer.send(
          clients
              .buildMessage(order + " timeout")
              .setDeliveryTimestamp(System.currentTimeMillis() + 2000)
              .build());
      Collections.addAll(expected, order + " created", order + " timeout");
    }

    StockClients.awaitAssertion(() -> assertThat(events).hasSameElementsAs(expected));
    List<String> firstDeliveries = events.stream().distinct().toList();
    for (int order = 0; order < ORDER_COUNT; order++) {
      assertThat(firstDeliveries)
          .containsSubsequence(order + " paid", order + " packed", order + " shipped");
      if (GrpcTarget.isPomelo()) {
        assertThat(firstDeliveries).containsSubsequence(order + " created", order + " paid");
      }
    }
  }

  static void runWithNode(StockClients names, String endpoints, Map<String, String> environment)
      throws Exception {
    assertThat(
            NodeScripts.runScript(
                environment,
                "order-flow.mjs",
                endpoints.split(",", -1)[0],
                names.topic,
                names.group,
                getTransactionTopic(names)))
        .contains("order flow passed");
  }
}
