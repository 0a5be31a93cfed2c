package io.pomelo.compatibility;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.rocketmq.client.consumer.DefaultMQPushConsumer;
import org.apache.rocketmq.client.consumer.listener.ConsumeConcurrentlyStatus;
import org.apache.rocketmq.client.consumer.listener.MessageListenerConcurrently;
import org.apache.rocketmq.client.exception.MQBrokerException;
import org.apache.rocketmq.client.producer.DefaultMQProducer;
import org.apache.rocketmq.client.producer.SendCallback;
import org.apache.rocketmq.client.producer.SendResult;
import org.apache.rocketmq.client.producer.SendStatus;
import org.apache.rocketmq.common.UtilAll;
import org.apache.rocketmq.common.message.Message;
import org.apache.rocketmq.common.message.MessageDecoder;
import org.apache.rocketmq.common.message.MessageExt;
import org.apache.rocketmq.common.message.MessageQueue;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;

@SuppressWarnings("deprecation")
class ProducerScenarioTest extends Scenario {
  private static final int MAX_BODY_BYTES = 4 << 20;
  private static final int MESSAGE_ILLEGAL = 13;

  @Test
  void lookupFindsAMessageByItsOrderKeyAlone() throws Exception {
    Assumptions.assumeTrue(TestCluster.isPomelo(), "RocketMQ indexes only KEYS");
    DefaultMQProducer producer = createTopic(1);
    producer.send(createMessage("keyed", SHARDING_KEY, "order-1"));

    awaitAssertion(
        () ->
            assertThat(
                    getBodies(
                        producer
                            .queryMessage(topic, "order-1", 8, 0, Long.MAX_VALUE)
                            .getMessageList()))
                .containsExactly("keyed"));
  }

  @Test
  void everySendModeDeliversOnce() throws Exception {
    DefaultMQProducer producer = createTopic(2);
    SendResult result = producer.send(createMessage("synchronous"));
    CompletableFuture<SendResult> callbackResult = new CompletableFuture<>();
    producer.send(
        createMessage("asynchronous"),
        new SendCallback() {
          @Override
          public void onSuccess(SendResult success) {
            callbackResult.complete(success);
          }

          @Override
          public void onException(Throwable failure) {
            callbackResult.completeExceptionally(failure);
          }
        });
    producer.sendOneway(createMessage("one-way"));
    SendResult batchResult =
        producer.send(
            List.of(createMessage("batch-1"), createMessage("batch-2"), createMessage("batch-3")));

    assertThat(List.of(result, callbackResult.get(), batchResult))
        .extracting(SendResult::getSendStatus)
        .containsOnly(SendStatus.SEND_OK);
    assertThat(result.getQueueOffset()).isEqualTo(TestCluster.isPomelo() ? -1 : 0);
    assertThat(batchResult.getOffsetMsgId().split(",", -1)).hasSize(3).doesNotHaveDuplicates();
    assertThat(getBodies(readTopic(topic, 6)))
        .contains("synchronous", "asynchronous", "one-way")
        .containsSequence("batch-1", "batch-2", "batch-3");
  }

  @Test
  void consumerReceivesEveryField() throws Exception {
    DefaultMQProducer producer = createTopic(2);
    Message message = new Message(topic, "已支付", "订单-1 clé-2", 42, "正文 🍊".getBytes(UTF_8), false);
    message.putUserProperty("名前", "柚子 \"🍊\"\n");
    long startMs = System.currentTimeMillis();
    SendResult result = producer.send(message);

    MessageExt received = readTopic(topic, 1).getFirst();
    assertThat(received.getTopic()).isEqualTo(topic);
    assertThat(received.getTags()).isEqualTo("已支付");
    assertThat(received.getKeys()).isEqualTo("订单-1 clé-2");
    assertThat(received.getUserProperty("名前")).isEqualTo("柚子 \"🍊\"\n");
    assertThat(received.getFlag()).isEqualTo(42);
    assertThat(getBody(received)).isEqualTo("正文 🍊");
    assertThat(received.getBodyCRC()).isEqualTo(UtilAll.crc32(message.getBody()));
    assertThat(received.getMsgId()).isEqualTo(result.getMsgId());
    assertThat(received.getCommitLogOffset())
        .isEqualTo(MessageDecoder.decodeMessageId(result.getOffsetMsgId()).getOffset());
    assertThat(received.getQueueId()).isEqualTo(result.getMessageQueue().getQueueId());
    assertThat(received.getBornHostString()).isEqualTo("127.0.0.1");
    assertThat(received.getBornTimestamp()).isBetween(startMs, received.getStoreTimestamp());
    assertThat(received.getReconsumeTimes()).isZero();
  }

  @Test
  void emptyAndLargestFieldsSurvive() throws Exception {
    DefaultMQProducer producer = createTopic(1);
    producer.setCompressMsgBodyOverHowmuch(Integer.MAX_VALUE);
    MessageQueue queue = producer.fetchPublishMessageQueues(topic).getFirst();
    byte[] largestBody = new byte[MAX_BODY_BYTES];
    new Random(1).nextBytes(largestBody);
    String largestValue = "值".repeat(32_500 / 3);
    List<String> names = List.of("TAGS", "KEYS", "note");
    producer.send(new Message(topic, "", "", new byte[1]), queue);
    producer.send(new Message(topic, largestBody), queue);
    for (String name : names) {
      producer.send(createMessage(name, name, largestValue), queue);
    }

    List<MessageExt> received = readTopic(topic, 5);
    assertThat(received.get(0).getTags()).isNull();
    assertThat(received.get(0).getKeys()).isNull();
    assertThat(received.get(1).getBody()).isEqualTo(largestBody);
    assertThat(received.subList(2, 5))
        .allMatch(message -> largestValue.equals(message.getProperty(getBody(message))));
  }

  @Test
  void oversizedFieldsAreRefused() throws Exception {
    DefaultMQProducer producer = createTopic(1);
    producer.setMaxMessageSize(2 * MAX_BODY_BYTES);
    producer.setCompressMsgBodyOverHowmuch(Integer.MAX_VALUE);
    for (Message message :
        List.of(
            new Message(topic, new byte[MAX_BODY_BYTES + 1]),
            createMessage("body", "note", "x".repeat(33_000)),
            createMessage("body", "TIMER_DELAY_SEC", Duration.ofDays(400).toSeconds()),
            createMessage("body", "TIMER_DELAY_MS", "soon"))) {
      assertThatThrownBy(() -> producer.send(message))
          .isInstanceOfSatisfying(
              MQBrokerException.class,
              e -> assertThat(e.getResponseCode()).isEqualTo(MESSAGE_ILLEGAL));
    }
    producer.send(createMessage("valid"));
    assertThat(getBodies(readTopic(topic, 1))).containsExactly("valid");
  }

  @Test
  void compressedBodyIsRestored() throws Exception {
    String body = "compressible ".repeat(10_000);
    createTopic(1).send(createMessage(body));
    assertThat(getBodies(readTopic(topic, 1))).containsExactly(body);
  }

  @Test
  void sendCreatesNoTopic() throws Exception {
    DefaultMQProducer producer = startProducer(new DefaultMQProducer(group));
    assertThatThrownBy(() -> producer.send(createMessage("body")))
        .hasMessageContaining("No route info of this topic");
  }

  @Test
  void reusedMessageObjectIsStoredEachTime() throws Exception {
    DefaultMQProducer producer = createTopic(1);
    Message message = createMessage("first");
    String uniqueKey = producer.send(message).getMsgId();
    message.setBody("second".getBytes(UTF_8));
    producer.send(message);
    assertThat(producer.send(message).getMsgId()).isEqualTo(uniqueKey);
    assertThat(getBodies(readTopic(topic, 3)))
        .containsExactlyInAnyOrder("first", "second", "second");
  }

  @Test
  void delayedMessagesAreNotEarly() throws Exception {
    DefaultMQProducer producer = createTopic(1);
    Map<String, Long> receivedAtMs = new ConcurrentHashMap<>();
    DefaultMQPushConsumer consumer = createPushConsumer(group);
    consumer.registerMessageListener(
        (MessageListenerConcurrently)
            (messages, _) -> {
              receivedAtMs.putIfAbsent(getBody(messages.getFirst()), System.currentTimeMillis());
              return ConsumeConcurrentlyStatus.CONSUME_SUCCESS;
            });
    consumer.start();
    producer.send(createMessage("past", "TIMER_DELIVER_MS", 1));
    awaitAssertion(() -> assertThat(receivedAtMs).containsKey("past"));

    long startMs = System.currentTimeMillis();
    producer.send(createMessage("level", "DELAY", 2));
    producer.send(createMessage("seconds", "TIMER_DELAY_SEC", 2));
    producer.send(createMessage("milliseconds", "TIMER_DELAY_MS", 1999));
    producer.send(createMessage("time", "TIMER_DELIVER_MS", startMs + 2999));
    awaitAssertion(() -> assertThat(receivedAtMs).hasSize(5));

    // RocketMQ rounds a timer down to its precision, which is at most 1 s.
    long roundingMs = TestCluster.isPomelo() ? 0 : 1000;
    Map.of("level", 5000, "seconds", 2000, "milliseconds", 1999, "time", 2999)
        .forEach(
            (body, delayMs) ->
                assertThat(receivedAtMs.get(body) - startMs)
                    .as(body)
                    .isGreaterThanOrEqualTo(delayMs - roundingMs));
  }
}
