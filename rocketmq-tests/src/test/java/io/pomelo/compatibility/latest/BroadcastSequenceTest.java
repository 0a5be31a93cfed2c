package io.pomelo.compatibility.latest;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.TopicSettings;
import io.pomelo.compatibility.Scenario;
import io.pomelo.compatibility.TestCluster;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.rocketmq.common.message.MessageDecoder;
import org.apache.rocketmq.remoting.protocol.RemotingCommand;
import org.apache.rocketmq.remoting.protocol.RequestCode;
import org.apache.rocketmq.remoting.protocol.ResponseCode;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** The requests of a restarted broadcast consumer, after its topic has gained a broker group. */
@Isolated
class BroadcastSequenceTest extends Scenario {
  /**
   * Without them, a pull is that of a broadcast push consumer, which gets no message of a parent
   * until it has started the children.
   */
  private static final Map<String, ?> PULL_CONSUMER_FIELDS =
      Map.of("sysFlag", 4, "subscription", "*");

  private final List<String> sentBodies = new ArrayList<>();
  private LocalCluster cluster;
  private PomeloClient client;

  @Test
  void consumerWithOffsetsInTheOldestQueuesGetsTheMessagesOfAllOthers(@TempDir Path directory)
      throws Exception {
    Assumptions.assumeTrue(TestCluster.isPomelo(), "RocketMQ skips these messages");
    cluster =
        addResource(
            LocalCluster.builder(directory.resolve("cluster"))
                .memoryBudget(256L << 20)
                .diskBudget(512L << 20)
                .budgets(new Settings().set(Setting.ROCKETMQ_DRAIN_TIME, "0s"))
                .start());
    client = addResource(PomeloClient.builder().servers(cluster.getServers()).build());
    client.newAdminClient().createTopic(topic, 1, TopicSettings.NONE);
    fillQueue(0);
    client.newAdminClient().getGrowth().raiseQueueCount(topic, 2);
    fillQueue(1);
    cluster.addGroups(1);
    client.newAdminClient().getGrowth().startRebalance();
    awaitAssertion(
        () -> assertThat(client.newAdminClient().describeTopic(topic).listGroupIds()).contains(1));
    awaitAssertion(() -> client.newAdminClient().getGrowth().raiseQueueCount(topic, 4));
    // The split may have given all messages of queue 1 to its child.
    fillQueue(1);
    fillQueue(2);
    fillQueue(3);
    awaitAssertion(
        () ->
            assertThat(readAllBodies())
                .as("messages of all queues")
                .containsExactlyInAnyOrderElementsOf(sentBodies));

    // This consumer has an offset in queue 0 only.
    RawClient consumer = connectConsumer(0);
    pullQueue(consumer, 0, 0, Map.of());
    for (int number = 1; number < 4; number++) {
      RemotingCommand response = pullQueue(consumer, number, queryEnd(consumer, number), Map.of());
      assertThat(response.getExtFields())
          .as("start of queue %d", number)
          .containsEntry("nextBeginOffset", "0");
    }
    for (int number = 1; number < 4; number++) {
      assertThat(hasMessage(consumer, number, Map.of()))
          .as("messages of queue %d", number)
          .isTrue();
    }
  }

  /** Sends until the queue has a message. The store time of a timer is its due time. */
  private void fillQueue(int number) throws Exception {
    try (Producer producer = client.newProducer();
        RawClient observer = connectToGroup(0)) {
      awaitAssertion(
          () -> {
            String body = createName("missed");
            producer.send(
                Message.builder(topic)
                    .key(createName("key"))
                    .body(body)
                    .deliverAt(Instant.now().minusSeconds(3000))
                    .build());
            sentBodies.add(body);
            assertThat(hasMessage(observer, number, PULL_CONSUMER_FIELDS)).isTrue();
          });
    }
  }

  private List<String> readAllBodies() throws Exception {
    List<String> bodies = new ArrayList<>();
    try (RawClient observer = connectToGroup(0)) {
      for (int number = 0; number < 4; number++) {
        for (long offset = 0; offset < queryEnd(observer, number); ) {
          RemotingCommand response = pullQueue(observer, number, offset, PULL_CONSUMER_FIELDS);
          if (response.getCode() == ResponseCode.SUCCESS) {
            bodies.addAll(getBodies(MessageDecoder.decodes(ByteBuffer.wrap(response.getBody()))));
          }
          offset = Long.parseLong(response.getExtFields().get("nextBeginOffset"));
        }
      }
    }
    return bodies;
  }

  private RawClient connectToGroup(int groupId) throws Exception {
    return new RawClient(cluster.getConfigs().get(3 * groupId).rocketMqAddress());
  }

  private RawClient connectConsumer(int groupId) throws Exception {
    RawClient consumer = addResource(connectToGroup(groupId));
    String heartbeat =
        """
        {"clientID":"restarted","consumerDataSet":[{"groupName":"%s",\
        "consumeType":"CONSUME_PASSIVELY","messageModel":"BROADCASTING",\
        "subscriptionDataSet":[{"topic":"%s","subString":"*","subVersion":%d}]}]}\
        """
            .formatted(group, topic, System.currentTimeMillis());
    assertThat(consumer.invokeRequest(RequestCode.HEART_BEAT, Map.of(), heartbeat).getCode())
        .isEqualTo(ResponseCode.SUCCESS);
    return consumer;
  }

  private long queryEnd(RawClient consumer, int number) throws Exception {
    RemotingCommand response =
        consumer.invokeRequest(
            RequestCode.GET_MAX_OFFSET, Map.of("topic", topic, "queueId", number), "");
    assertThat(response.getCode()).as(response.getRemark()).isEqualTo(ResponseCode.SUCCESS);
    return Long.parseLong(response.getExtFields().get("offset"));
  }

  private RemotingCommand pullQueue(
      RawClient consumer, int number, long offset, Map<String, ?> extraFields) throws Exception {
    Map<String, Object> fields = new HashMap<>(extraFields);
    fields.putAll(
        Map.of(
            "consumerGroup",
            group,
            "topic",
            topic,
            "queueId",
            number,
            "queueOffset",
            offset,
            "maxMsgNums",
            1024));
    return consumer.invokeRequest(RequestCode.PULL_MESSAGE, fields, "");
  }

  /** A response can cover only offsets of other queues' messages. */
  private boolean hasMessage(RawClient consumer, int number, Map<String, ?> extraFields)
      throws Exception {
    RemotingCommand response = pullQueue(consumer, number, 0, extraFields);
    while (response.getCode() == ResponseCode.PULL_RETRY_IMMEDIATELY) {
      response =
          pullQueue(
              consumer,
              number,
              Long.parseLong(response.getExtFields().get("nextBeginOffset")),
              extraFields);
    }
    return response.getCode() == ResponseCode.SUCCESS;
  }
}
