package io.pomelo.compatibility.latest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.compatibility.Scenario;
import io.pomelo.compatibility.TestCluster;
import io.pomelo.connector.message.DeliveryOrigin;
import java.beans.Introspector;
import java.beans.PropertyDescriptor;
import java.io.InputStream;
import java.net.SocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.rocketmq.client.consumer.DefaultMQPullConsumer;
import org.apache.rocketmq.client.consumer.DefaultMQPushConsumer;
import org.apache.rocketmq.client.consumer.listener.ConsumeConcurrentlyStatus;
import org.apache.rocketmq.client.consumer.listener.MessageListenerConcurrently;
import org.apache.rocketmq.client.producer.DefaultMQProducer;
import org.apache.rocketmq.client.producer.LocalTransactionState;
import org.apache.rocketmq.client.producer.SendResult;
import org.apache.rocketmq.client.producer.TransactionListener;
import org.apache.rocketmq.client.producer.TransactionMQProducer;
import org.apache.rocketmq.common.message.Message;
import org.apache.rocketmq.common.message.MessageExt;
import org.apache.rocketmq.common.message.MessageQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares every getter and property that the client shows an application with {@code fields.txt}.
 * A line there that begins with {@code -} holds only for RocketMQ, and one with {@code +} only for
 * Pomelo. Each run writes its own lines to {@code target/fields}.
 */
@SuppressWarnings("deprecation")
class FieldParityTest extends Scenario {
  private final Set<String> fields = new ConcurrentSkipListSet<>();

  @ParameterizedTest
  @ValueSource(strings = {"plain", "compressed", "batch", "level", "timer"})
  void sendAndDelivery(String kind) throws Exception {
    DefaultMQProducer producer = createTopic(1);
    Message message = createFullMessage();
    switch (kind) {
      case "compressed" -> message.setBody(new byte[10_000]);
      case "level" -> message.setDelayTimeLevel(1);
      case "timer" -> message.setDelayTimeMs(1000);
      default -> {}
    }
    recordFields(
        "send", kind.equals("batch") ? producer.send(List.of(message)) : producer.send(message));
    recordFields("delivery", readTopic(topic, 1).getFirst());

    compareFields(kind);
  }

  @Test
  void pulls() throws Exception {
    MessageQueue queue = createTopic(1).send(createFullMessage()).getMessageQueue();
    readTopic(topic, 1);
    DefaultMQPullConsumer consumer = startPullConsumer(group);
    recordFields("found", consumer.pull(queue, "*", 0, 32));
    recordFields("filtered", consumer.pull(queue, "other", 0, 32));
    recordFields("end", consumer.pull(queue, "*", 1, 32));
    recordFields("beyond", consumer.pull(queue, "*", 9, 32));

    compareFields("pull");
  }

  @Test
  void transactionWithTwoChecks() throws Exception {
    createTopic(1);
    TransactionMQProducer producer = new TransactionMQProducer(group);
    AtomicInteger checkCount = new AtomicInteger();
    producer.setTransactionListener(
        new TransactionListener() {
          @Override
          public LocalTransactionState executeLocalTransaction(Message message, Object argument) {
            recordFields("local", message);
            return LocalTransactionState.UNKNOW;
          }

          @Override
          public LocalTransactionState checkLocalTransaction(MessageExt message) {
            // Once any shard has moved, several nodes relay checks, and each counts only its own.
            int count = Integer.parseInt(message.getProperty("TRANSACTION_CHECK_TIMES"));
            if (count > checkCount.incrementAndGet()) {
              fields.add("check count " + count + " is too high");
            }
            if (count <= 2) {
              recordFields("check" + count, message);
            }
            return count < 2 ? LocalTransactionState.UNKNOW : LocalTransactionState.COMMIT_MESSAGE;
          }
        });
    SendResult result = startProducer(producer).sendMessageInTransaction(createFullMessage(), null);
    awaitAssertion(() -> assertThat(checkCount).hasPositiveValue());
    MessageExt delivery = readTopic(topic, 1).getFirst();
    if (TestCluster.isPomelo()) {
      // The offset names the half message's broker group, since its decision can go to another.
      assertThat("group-" + (-2 - result.getQueueOffset())).isEqualTo(delivery.getBrokerName());
      result.setQueueOffset(-1);
    }
    recordFields("send", result);
    recordFields("delivery", delivery);

    compareFields("transaction");
  }

  @Test
  void retryAndDeadLetter() throws Exception {
    createTopic(1).send(createFullMessage());
    List<MessageExt> attempts = new CopyOnWriteArrayList<>();
    DefaultMQPushConsumer consumer = createPushConsumer(group);
    consumer.setMaxReconsumeTimes(1);
    consumer.registerMessageListener(
        (MessageListenerConcurrently)
            (messages, context) -> {
              recordFields("attempt" + (attempts.size() + 1), messages.getFirst());
              attempts.addAll(messages);
              context.setDelayLevelWhenNextConsume(1);
              return ConsumeConcurrentlyStatus.RECONSUME_LATER;
            });
    consumer.start();
    awaitAssertion(
        () -> {
          consumer.getDefaultMQPushConsumerImpl().getmQClientFactory().rebalanceImmediately();
          assertThat(attempts).hasSize(2);
        });
    recordFields("letter", readTopic("%DLQ%" + group, 1).getFirst());

    compareFields("retry");
  }

  private Message createFullMessage() {
    Message message = new Message(topic, "tag", "key", 7, "body".getBytes(UTF_8), true);
    message.putUserProperty("custom", "value");
    return message;
  }

  private void recordFields(String path, Object value) {
    if (value instanceof Map<?, ?> map) {
      map.forEach((name, element) -> recordFields(path + "." + name, element));
    } else if (value != null
        && !(value instanceof Enum<?>)
        && value.getClass().getName().startsWith("org.apache.rocketmq")) {
      try {
        for (PropertyDescriptor field :
            Introspector.getBeanInfo(value.getClass(), Object.class).getPropertyDescriptors()) {
          if (field.getReadMethod() != null) {
            recordFields(path + "." + field.getName(), field.getReadMethod().invoke(value));
          }
        }
      } catch (Exception e) {
        throw new AssertionError(path, e);
      }
    } else {
      fields.add(path + " = " + normalizeValue(path, value));
    }
  }

  /** Replaces what differs between two runs on the same broker. */
  private String normalizeValue(String path, Object value) {
    return switch (value) {
      case null -> "null";
      case byte[] bytes -> bytes.length + " bytes";
      case Collection<?> elements -> elements.size() + " elements";
      case SocketAddress _ -> "ADDRESS";
      case String origin
          when path.endsWith(DeliveryOrigin.PROPERTY) || path.contains("pomelo.origin.") ->
          origin
              .replace(topic, "TOPIC")
              .replace(group, "GROUP")
              .replaceAll("\\p{XDigit}{8}-\\d+-\\d+", "ID")
              .replaceAll("\\d+", "N");
      default ->
          path.matches(
                  ".*(CLUSTER|brokerName|storeSize|commitLogOffset|TransactionOffset|recallHandle|HostString|HostNameString)")
              ? "ANY"
              : value
                  .toString()
                  .replace(topic, "TOPIC")
                  .replace(group, "GROUP")
                  .replaceAll("\\p{XDigit}{20,}", "ID")
                  .replaceAll("\\d{13}", "TIME");
    };
  }

  private void compareFields(String scenario) throws Exception {
    List<String> actual = fields.stream().map(field -> scenario + "." + field).toList();
    Files.write(Files.createDirectories(Path.of("target/fields")).resolve(scenario), actual);
    try (InputStream file = FieldParityTest.class.getResourceAsStream("/fields.txt")) {
      assertThat(actual)
          .containsExactlyInAnyOrderElementsOf(
              new String(file.readAllBytes(), UTF_8)
                  .lines()
                  .filter(line -> !line.startsWith(TestCluster.isPomelo() ? "-" : "+"))
                  .map(line -> line.substring(1))
                  .filter(line -> line.startsWith(scenario + "."))
                  .toList());
    }
  }
}
