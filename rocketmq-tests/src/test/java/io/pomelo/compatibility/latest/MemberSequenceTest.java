package io.pomelo.compatibility.latest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.compatibility.Scenario;
import java.util.List;
import java.util.Map;
import org.apache.rocketmq.client.consumer.DefaultMQPushConsumer;
import org.apache.rocketmq.client.producer.DefaultMQProducer;
import org.apache.rocketmq.common.message.MessageQueue;
import org.apache.rocketmq.remoting.protocol.RemotingCommand;
import org.apache.rocketmq.remoting.protocol.RequestCode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Members that only some nodes of group 0 know, or that have stopped answering. */
class MemberSequenceTest extends Scenario {
  private DefaultMQProducer producer;

  @BeforeEach
  void createQueues() throws Exception {
    producer = createTopic(1);
  }

  @Test
  void nodeReservesMessagesForAMemberThatHasSentItNoHeartbeat() throws Exception {
    RawClient shipped = joinGroup(0, "shipped");
    joinGroup(0, "paid");
    producer.send(
        List.of(createMessage("first", "TAGS", "paid"), createMessage("second", "TAGS", "shipped")),
        new MessageQueue(topic, "group-0", 0));
    RawClient paid = joinGroup(1, "paid");
    RawClient withoutHeartbeat = addResource(new RawClient(2));

    awaitAssertion(() -> assertThat(pullNextOffset(paid)).isEqualTo("1"));
    assertThat(pullNextOffset(withoutHeartbeat)).isNotEqualTo("2");

    shipped.invokeRequest(RequestCode.UNREGISTER_CLIENT, Map.of("consumerGroup", group), "");
    awaitAssertion(() -> assertThat(pullNextOffset(paid)).isEqualTo("2"));
  }

  @Test
  void memberIsOmittedWhileItAnswersNoNode() throws Exception {
    DefaultMQPushConsumer running = createPushConsumer(group);
    running.subscribe(topic, "paid");
    consumeConcurrently(running);
    List<RawClient> paused = List.of(joinGroup(0, "*"), joinGroup(1, "*"), joinGroup(2, "*"));
    for (RawClient connection : paused) {
      connection.answerProbe();
    }
    RawClient observer = joinGroup(0, "paid");

    awaitAssertion(
        () ->
            assertThat(listMembers(observer))
                .contains(running.getInstanceName())
                .doesNotContain("member-*"));

    awaitAssertion(
        () -> {
          assertThat(listMembers(paused.getFirst())).contains("member-*");
          assertThat(listMembers(observer)).contains("member-*");
        });
  }

  @Test
  void invalidGroupLeavesTheOtherGroupsOfItsHeartbeatRegistered() throws Exception {
    RawClient client = addResource(new RawClient(0));

    RemotingCommand response =
        sendHeartbeat(
            client,
            "member",
            formatConsumer("x".repeat(121), "*") + "," + formatConsumer(group, "*"));

    assertThat(response.getRemark()).contains("consumer group name length");
    assertThat(listMembers(client)).contains("\"member\"");
  }

  private RawClient joinGroup(int nodeId, String tags) throws Exception {
    RawClient client = addResource(new RawClient(nodeId));
    assertThat(sendHeartbeat(client, "member-" + tags, formatConsumer(group, tags)).getCode())
        .isZero();
    return client;
  }

  private String formatConsumer(String groupName, String tags) {
    return """
        {"groupName": "%s", "consumeType": "CONSUME_PASSIVELY", "messageModel": "CLUSTERING",
         "subscriptionDataSet": [{"topic": "%s", "expressionType": "TAG", "subString": "%s"},
           {"topic": "%%RETRY%%%s", "expressionType": "TAG", "subString": "*"}]}
        """
        .formatted(groupName, topic, tags, groupName);
  }

  private static RemotingCommand sendHeartbeat(RawClient client, String clientId, String consumers)
      throws Exception {
    return client.invokeRequest(
        RequestCode.HEART_BEAT,
        Map.of(),
        "{\"clientID\": \"%s\", \"consumerDataSet\": [%s]}".formatted(clientId, consumers));
  }

  private String listMembers(RawClient client) throws Exception {
    RemotingCommand response =
        client.invokeRequest(
            RequestCode.GET_CONSUMER_LIST_BY_GROUP, Map.of("consumerGroup", group), "");
    assertThat(response.getCode()).as(response.getRemark()).isZero();
    return new String(response.getBody(), UTF_8);
  }

  private String pullNextOffset(RawClient client) throws Exception {
    return client
        .invokeRequest(
            RequestCode.PULL_MESSAGE,
            Map.of(
                "consumerGroup",
                group,
                "topic",
                topic,
                "queueId",
                0,
                "queueOffset",
                0,
                "maxMsgNums",
                32),
            "")
        .getExtFields()
        .getOrDefault("nextBeginOffset", "");
  }
}
