package io.pomelo.compatibility.latest;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.compatibility.Scenario;
import io.pomelo.compatibility.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.rocketmq.client.consumer.DefaultMQPushConsumer;
import org.apache.rocketmq.spring.annotation.ConsumeMode;
import org.apache.rocketmq.spring.annotation.RocketMQMessageListener;
import org.apache.rocketmq.spring.annotation.RocketMQTransactionListener;
import org.apache.rocketmq.spring.annotation.SelectorType;
import org.apache.rocketmq.spring.autoconfigure.RocketMQAutoConfiguration;
import org.apache.rocketmq.spring.core.RocketMQListener;
import org.apache.rocketmq.spring.core.RocketMQLocalTransactionListener;
import org.apache.rocketmq.spring.core.RocketMQLocalTransactionState;
import org.apache.rocketmq.spring.core.RocketMQPushConsumerLifecycleListener;
import org.apache.rocketmq.spring.core.RocketMQTemplate;
import org.junit.jupiter.api.Test;
import org.springframework.boot.autoconfigure.ImportAutoConfiguration;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.messaging.Message;
import org.springframework.messaging.support.MessageBuilder;

class SpringStarterScenarioTest extends Scenario {
  @ImportAutoConfiguration(RocketMQAutoConfiguration.class)
  static class Application {}

  static class RecordingListener
      implements RocketMQListener<String>, RocketMQPushConsumerLifecycleListener {
    final List<String> bodies = new CopyOnWriteArrayList<>();

    @Override
    public void prepareStart(DefaultMQPushConsumer consumer) {
      configureClient(consumer);
    }

    @Override
    public void onMessage(String body) {
      bodies.add(body);
    }
  }

  @RocketMQMessageListener(
      topic = "${topic}",
      consumerGroup = "${group}-orderly",
      consumeMode = ConsumeMode.ORDERLY,
      selectorExpression = "订单")
  static class OrderlyListener extends RecordingListener {}

  @RocketMQMessageListener(
      topic = "${topic}",
      consumerGroup = "${group}-sql",
      selectorType = SelectorType.SQL92,
      selectorExpression = "amount > 100")
  static class FilteringListener extends RecordingListener {}

  @RocketMQTransactionListener
  static class Ledger implements RocketMQLocalTransactionListener {
    @Override
    public RocketMQLocalTransactionState executeLocalTransaction(Message message, Object outcome) {
      return (RocketMQLocalTransactionState) outcome;
    }

    @Override
    public RocketMQLocalTransactionState checkLocalTransaction(Message message) {
      return RocketMQLocalTransactionState.COMMIT;
    }
  }

  @Test
  void templateAndAnnotatedListenersExchangeMessages() throws Exception {
    createTopic(2);
    ConfigurableApplicationContext context =
        addResource(
            new SpringApplicationBuilder(
                    Application.class, OrderlyListener.class, FilteringListener.class, Ledger.class)
                .properties(
                    Map.of(
                        "rocketmq.name-server",
                        TestCluster.getNameServers(),
                        "rocketmq.producer.group",
                        group,
                        "rocketmq.producer.send-message-timeout",
                        20_000,
                        "topic",
                        topic,
                        "group",
                        group,
                        "spring.main.banner-mode",
                        "off"))
                .run());
    RocketMQTemplate template = context.getBean(RocketMQTemplate.class);
    String destination = topic + ":订单";
    List<String> orderedBodies = createBodies(10);
    orderedBodies.forEach(body -> template.syncSendOrderly(destination, body, "order-1"));
    template.sendOneWay(destination, "one-way");
    template.syncSend(destination, List.of(createPayload("small", 5), createPayload("large", 500)));
    template.syncSend(destination, createPayload("level", 0), 20_000, 1);
    template.syncSendDelayTimeMills(destination, "timer", 1500);
    template.sendMessageInTransaction(
        destination, createPayload("rolled back", 500), RocketMQLocalTransactionState.ROLLBACK);
    template.sendMessageInTransaction(
        destination, createPayload("committed", 0), RocketMQLocalTransactionState.COMMIT);
    template.sendMessageInTransaction(
        destination, createPayload("checked", 500), RocketMQLocalTransactionState.UNKNOWN);
    template.syncSend(topic + ":other", "other tag");

    awaitAssertion(
        () ->
            assertThat(context.getBean(OrderlyListener.class).bodies)
                .containsSubsequence(orderedBodies)
                .contains("one-way", "small", "large", "level", "timer", "committed", "checked")
                .doesNotContain("rolled back", "other tag"));
    awaitAssertion(
        () ->
            assertThat(context.getBean(FilteringListener.class).bodies)
                .containsOnly("large", "checked"));
  }

  private static Message<String> createPayload(String body, int amount) {
    return MessageBuilder.withPayload(body).setHeader("amount", amount).build();
  }
}
