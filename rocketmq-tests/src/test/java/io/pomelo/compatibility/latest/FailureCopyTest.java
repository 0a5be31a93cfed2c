package io.pomelo.compatibility.latest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.client.AdminClient;
import io.pomelo.client.MessageQuery;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.client.consumer.origin.MessageOrigin;
import io.pomelo.client.consumer.origin.OriginTopic;
import io.pomelo.compatibility.Scenario;
import io.pomelo.compatibility.TestCluster;
import io.pomelo.connector.producer.SendOutcome;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.rocketmq.client.consumer.DefaultMQPullConsumer;
import org.apache.rocketmq.client.producer.DefaultMQProducer;
import org.apache.rocketmq.common.message.Message;
import org.apache.rocketmq.common.message.MessageClientIDSetter;
import org.apache.rocketmq.common.message.MessageDecoder;
import org.apache.rocketmq.common.message.MessageExt;
import org.apache.rocketmq.common.message.MessageQueue;
import org.apache.rocketmq.remoting.protocol.RemotingCommand;
import org.apache.rocketmq.remoting.protocol.RequestCode;
import org.apache.rocketmq.remoting.protocol.ResponseCode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What the copies in retry and dead-letter topics record about their originals. */
@SuppressWarnings("deprecation")
class FailureCopyTest extends Scenario {
  private static final int DEAD_LETTER_LEVEL = -1;

  private PomeloClient client;
  private AdminClient admin;
  private DefaultMQProducer producer;

  @BeforeEach
  void openClients() throws Exception {
    client = openNativeClient();
    admin = client.newAdminClient();
    producer = createTopic(1);
    admin.createTopic("%RETRY%" + group, 1);
    admin.createTopic("%DLQ%" + group, 1);
  }

  @Test
  void deadLetterOfAForwardedRetryNamesItsOwnTopic() throws Exception {
    Message forwarded = createMessage("payment", "RETRY_TOPIC", "orders");
    createOriginProperties().forEach(forwarded::putUserProperty);
    producer.send(forwarded);

    sendBack(readTopic(topic, 1).getFirst(), DEAD_LETTER_LEVEL);

    assertThat(readTopic("%DLQ%" + group, 1).getFirst().getProperties())
        .containsEntry("RETRY_TOPIC", topic)
        .doesNotContainKey(MessageOrigin.TOPIC);
  }

  @Test
  void retryOfADeadLetterKeepsItsOriginProperties() throws Exception {
    Message deadLetter = createMessage("letter");
    createOriginProperties().forEach(deadLetter::putUserProperty);
    producer.send(deadLetter);

    List<ReceivedMessage> attempts = failUntilDeadLettered();

    assertThat(attempts.getLast().getProperties()).isEqualTo(attempts.getFirst().getProperties());
  }

  @Test
  void messageWithTheLargestPropertiesIsDeadLettered() throws Exception {
    // The client's message id is a property too, and is longer on a host with an IPv6 address.
    int length = 32_694 - MessageClientIDSetter.createUniqID().length();
    assertThatThrownBy(
            () -> producer.send(createMessage("large", "context", "x".repeat(length + 1))))
        .hasMessageContaining("properties size is 32769 bytes");
    producer.send(createMessage("large", "context", "x".repeat(length)));
    MessageExt original = readTopic(topic, 1).getFirst();

    sendBack(original, DEAD_LETTER_LEVEL);
    failUntilDeadLettered();

    readTopic("%DLQ%" + group, 2);
    assertThatThrownBy(() -> sendBack(original, 1)).hasMessageContaining("properties");
  }

  @Test
  void retryOfADeletedTopicDoesNotReachALaterTopic() throws Exception {
    producer.send(createMessage("old", SHARDING_KEY, "order-1"));
    failUntilDeadLettered();
    MessageExt old = readTopic(topic, 1).getFirst();
    awaitAssertion(() -> sendBack(old, 1));
    admin.deleteTopic(topic);
    admin.createTopic(topic, TestCluster.GROUP_COUNT);
    openNativeClient()
        .newProducer()
        .send(io.pomelo.client.Message.builder(topic).key("order-1").body("new").build());
    awaitAssertion(
        () -> {
          MessageExt current = readTopic(topic, 1).getFirst();
          assertThat(getBody(current)).isEqualTo("new");
          sendBack(current, 1);
        });

    DefaultMQPullConsumer consumer = startPullConsumer(group);
    awaitAssertion(
        () -> {
          MessageQueue queue =
              consumer.fetchSubscribeMessageQueues("%RETRY%" + group).iterator().next();
          assertThat(getBodies(consumer.pull(queue, "*", 0, 32).getMsgFoundList()))
              .containsOnly("new");
        });
    List<String> retries = new CopyOnWriteArrayList<>();
    addResource(
        openNativeClient()
            .newConsumer(group)
            .topics(topic)
            .start(
                message -> {
                  if (message.getAttempt() > 1) {
                    retries.add(message.getBodyAsString());
                  }
                }));
    awaitAssertion(() -> assertThat(retries).contains("new"));
    assertThat(retries).doesNotContain("old");
  }

  @Test
  void pullOfATopicWhoseNameClientsCannotDecodeIsRefused() throws Exception {
    String longTopic = "%DLQ%" + group + "x".repeat(123 - group.length());
    admin.createTopic(longTopic, 1);
    DefaultMQPullConsumer consumer = startPullConsumer(group);
    MessageQueue queue = consumer.fetchSubscribeMessageQueues(longTopic).iterator().next();

    assertThatThrownBy(() -> consumer.pull(queue, "*", 0, 1))
        .hasMessageContaining("topic name length");
  }

  @Test
  void copyWhoseSenderGaveUpDuringTheTopicsCreationIsNotStored() throws Exception {
    String newGroup = createName("group");
    RawClient abandoning = addResource(new RawClient(0));
    ByteBuffer frame = createLastResend(newGroup, "abandoned").encode();
    // The invalid frame behind the request closes the connection at once, as a client's timeout
    // does.
    abandoning.writeBytes(
        ByteBuffer.allocate(frame.remaining() + Long.BYTES).put(frame).putLong(-1).array());
    awaitAssertion(() -> admin.describeTopic("%DLQ%" + newGroup));

    RawClient repeating = addResource(new RawClient(0));
    awaitAssertion(
        () ->
            assertThat(repeating.invokeRequest(createLastResend(newGroup, "repeated")).getCode())
                .isZero());

    DefaultMQPullConsumer consumer = startPullConsumer(group);
    for (MessageQueue queue : consumer.fetchSubscribeMessageQueues("%DLQ%" + newGroup)) {
      awaitAssertion(
          () ->
              assertThat(
                      getBodies(
                          Objects.requireNonNullElse(
                              consumer.pull(queue, "*", 0, 32).getMsgFoundList(), List.of())))
                  .doesNotContain("abandoned"));
    }
  }

  @Test
  @Timeout(300)
  void repeatedCopyOfAnOrderlyConsumerIsDeadLettered() throws Exception {
    resendCopy("failing", "");

    assertThat(readTopic("%DLQ%" + group, 1).getFirst().getReconsumeTimes()).isEqualTo(1);
  }

  @Test
  @Timeout(300)
  void repeatedCopyOfAConcurrentConsumerKeepsItsCount() throws Exception {
    resendCopy("failing", "\2CONSUME_START_TIME\0011");

    MessageExt retry = readTopic("%RETRY%" + group, 1).getFirst();
    assertThat(retry.getReconsumeTimes()).isEqualTo(1);
    assertThat(retry.getProperties()).doesNotContainKey("CONSUME_START_TIME");
  }

  @Test
  @Timeout(300)
  void consumersOwnCopyRecordsTheIdOfItsTopic() {
    // A node omits the id while the controller is slow.
    awaitAssertion(
        () -> {
          resendCopy("old", "\2CONSUME_START_TIME\0011");
          assertThat(
                  admin
                      .getMessages()
                      .findTimers(MessageQuery.ALL.withTopic("%RETRY%" + group))
                      .readPage(1000))
              .anyMatch(retry -> retry.properties().containsKey(OriginTopic.PROPERTY));
        });
  }

  @Test
  void consumersOwnCopyOfADeletedTopicDoesNotReachALaterTopic() throws Exception {
    producer.send(createMessage("old", SHARDING_KEY, "order-1"));
    MessageExt old = readTopic(topic, 1).getFirst();
    admin.deleteTopic(topic);
    admin.createTopic(topic, TestCluster.GROUP_COUNT);

    // A client's copy has all properties of the delivered message.
    resendCopy(
        "old",
        "\2CONSUME_START_TIME\0011\2"
            + MessageDecoder.messageProperties2String(old.getProperties()));
    resendCopy("new", "\2CONSUME_START_TIME\0011");

    List<String> retries = new CopyOnWriteArrayList<>();
    addResource(
        openNativeClient()
            .newConsumer(group)
            .topics(topic)
            .start(message -> retries.add(message.getBodyAsString())));
    awaitAssertion(() -> assertThat(retries).contains("new"));
    assertThat(retries).doesNotContain("old");
  }

  /** Sends what a client repeats after the first attempt to send its own copy has failed. */
  private void resendCopy(String body, String extraProperties) throws Exception {
    RawClient connection = addResource(new RawClient(0));
    String properties = "DELAY\0013\2RETRY_TOPIC\1" + topic + extraProperties;
    Map<String, ?> fields =
        Map.of("a", "CLIENT_INNER_PRODUCER", "b", "%RETRY%" + group, "j", 0, "i", properties);
    RemotingCommand response;
    // A busy node refuses a send, and has then not stored it.
    do {
      response = connection.invokeRequest(RequestCode.SEND_MESSAGE_V2, fields, body);
    } while (response.getCode() == ResponseCode.SYSTEM_ERROR
        && response.getRemark().startsWith(SendOutcome.EARLIER_ATTEMPT_WARNING));
    assertThat(response.getCode()).as("%s", response.getRemark()).isZero();
  }

  /** Returns what an orderly consumer sends after its last attempt. */
  private static RemotingCommand createLastResend(String consumerGroup, String body) {
    return RawClient.createRequest(
        RequestCode.SEND_MESSAGE_V2,
        Map.of("a", "CLIENT_INNER_PRODUCER", "b", "%RETRY%" + consumerGroup, "j", 3, "l", 2),
        body);
  }

  private static Map<String, String> createOriginProperties() {
    return new MessageOrigin("orders", "id", 1, 0, 3, "failure").addToProperties(Map.of());
  }

  /** The consumer's own method would hide a refusal by sending a copy itself. */
  private void sendBack(MessageExt message, int delayLevel) throws Exception {
    try (RawClient connection = new RawClient(message.getBrokerName().equals("group-0") ? 0 : 3)) {
      RemotingCommand response =
          connection.invokeRequest(
              RequestCode.CONSUMER_SEND_MSG_BACK,
              Map.of(
                  "group",
                  group,
                  "offset",
                  message.getCommitLogOffset(),
                  "delayLevel",
                  delayLevel,
                  "originMsgId",
                  message.getMsgId()),
              "");
      assertThat(response.getCode()).as("%s", response.getRemark()).isZero();
    }
  }

  /** Fails the topic's only message three times in a native consumer, and returns the attempts. */
  private List<ReceivedMessage> failUntilDeadLettered() {
    List<ReceivedMessage> attempts = new CopyOnWriteArrayList<>();
    try (var _ =
        client
            .newConsumer(group)
            .topics(topic)
            .unordered()
            .retryBackoff(Duration.ofMillis(10), Duration.ofMillis(10))
            .deadLetterAfter(3)
            .start(
                message -> {
                  attempts.add(message);
                  throw new IllegalStateException("expected failure");
                })) {
      awaitAssertion(() -> assertThat(attempts).hasSizeGreaterThanOrEqualTo(3));
    }
    return attempts;
  }
}
