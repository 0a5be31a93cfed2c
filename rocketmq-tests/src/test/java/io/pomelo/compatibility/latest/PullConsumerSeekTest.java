package io.pomelo.compatibility.latest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.compatibility.Scenario;
import io.pomelo.protocol.KeyHash;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.rocketmq.common.message.MessageDecoder;
import org.apache.rocketmq.common.sysflag.PullSysFlag;
import org.apache.rocketmq.remoting.protocol.RemotingCommand;
import org.apache.rocketmq.remoting.protocol.RemotingSerializable;
import org.apache.rocketmq.remoting.protocol.RequestCode;
import org.apache.rocketmq.remoting.protocol.ResponseCode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A lite-pull consumer seeks to a failing message at offset 0 of a queue of group 0. */
@Timeout(300)
class PullConsumerSeekTest extends Scenario {
  private RawClient consumer;
  private PomeloClient client;
  private String failingMessageId;

  @BeforeEach
  void createMessages() throws Exception {
    consumer = addResource(new RawClient(0));
    createTopic(1);
    client = openNativeClient();
    Producer producer = addResource(client.newProducer());
    failingMessageId = producer.send(createMessageInFirstQueue("failing")).getMessageId();
    producer.send(createMessageInFirstQueue("paid"));
    readTopic(topic, 2);
  }

  @Test
  void seekReplaysWhatANativeConsumerHasAcknowledged() throws Exception {
    try (var _ =
        client
            .newConsumer(group)
            .topics(topic)
            .start(
                message -> {
                  if (message.getBodyAsString().equals("failing")) {
                    throw new IllegalStateException("scripted failure");
                  }
                })) {
      awaitAssertion(
          () ->
              assertThat(client.newAdminClient().getConsumerGroups().listSubscriptions(group))
                  .anyMatch(subscription -> subscription.lag() == 1));
    }
    startConsumer();

    assertThat(seekTo(0)).as("messages after the seek").containsExactly("failing", "paid");
  }

  @Test
  void seekDoesNotUndoADeadLetter() throws Exception {
    startConsumer();
    assertThat(pullBodies(0)).containsExactly("failing", "paid");
    commitOffset(0);
    client.newAdminClient().getDeadLetters().addDeadLetter(group, failingMessageId);
    // The leader refuses this commit, from which the node learns of the change.
    commitOffset(0);

    assertThat(seekTo(0)).as("messages after the seek").isEmpty();
    assertThat(pullBodies(1)).containsExactly("paid");
  }

  @Test
  void deadLetterBetweenAQueryAndItsPullMovesThePullConsumer() throws Exception {
    startConsumer();
    // The second query follows the subscription's creation.
    invokeOnQueue(RequestCode.QUERY_CONSUMER_OFFSET, Map.of());
    client.newAdminClient().getDeadLetters().addDeadLetter(group, failingMessageId);

    RemotingCommand response =
        invokeOnQueue(RequestCode.PULL_MESSAGE, Map.of("queueOffset", 0, "maxMsgNums", 32));

    assertThat(response.getCode()).isEqualTo(ResponseCode.PULL_OFFSET_MOVED);
    assertThat(response.getExtFields()).containsEntry("nextBeginOffset", "1");
  }

  /** Each message has a key of its own. */
  private Message createMessageInFirstQueue(String body) {
    String key =
        Stream.generate(() -> createName("key"))
            .filter(
                name ->
                    KeyHash.getRoutingHash(KeyHash.hashKey(name.getBytes(UTF_8)))
                        < KeyHash.ROUTING_HASH_COUNT / 16)
            .findFirst()
            .orElseThrow();
    return Message.builder(topic).key(key).body(body).build();
  }

  private void startConsumer() throws Exception {
    Map<String, ?> member =
        Map.of(
            "groupName", group,
            "consumeType", "CONSUME_ACTIVELY",
            "messageModel", "CLUSTERING",
            "consumeFromWhere", "CONSUME_FROM_LAST_OFFSET",
            "subscriptionDataSet", List.of(Map.of("topic", topic, "subString", "*")));
    consumer.invokeRequest(
        RequestCode.HEART_BEAT,
        Map.of(),
        RemotingSerializable.toJson(
            Map.of("clientID", "member", "consumerDataSet", List.of(member)), false));
    assertThat(invokeOnQueue(RequestCode.QUERY_CONSUMER_OFFSET, Map.of()).getExtFields())
        .containsEntry("offset", "0");
  }

  private void commitOffset(long offset) throws Exception {
    RemotingCommand response =
        invokeOnQueue(RequestCode.UPDATE_CONSUMER_OFFSET, Map.of("commitOffset", offset));
    assertThat(response.getCode()).as(response.getRemark()).isEqualTo(ResponseCode.SUCCESS);
  }

  private List<String> seekTo(long offset) throws Exception {
    invokeOnQueue(RequestCode.GET_MIN_OFFSET, Map.of());
    invokeOnQueue(RequestCode.GET_MAX_OFFSET, Map.of());
    return pullBodies(offset);
  }

  private List<String> pullBodies(long offset) throws Exception {
    int sysFlag = PullSysFlag.buildSysFlag(false, false, true, false, true);
    Map<String, ?> fields =
        Map.of("queueOffset", offset, "maxMsgNums", 32, "subscription", "*", "sysFlag", sysFlag);
    byte[] body = invokeOnQueue(RequestCode.PULL_MESSAGE, fields).getBody();
    return body == null ? List.of() : getBodies(MessageDecoder.decodes(ByteBuffer.wrap(body)));
  }

  private RemotingCommand invokeOnQueue(int code, Map<String, ?> extraFields) throws Exception {
    Map<String, Object> fields = new HashMap<>(extraFields);
    fields.putAll(Map.of("consumerGroup", group, "topic", topic, "queueId", 0));
    return consumer.invokeRequest(RawClient.createRequest(code, fields, ""));
  }
}
