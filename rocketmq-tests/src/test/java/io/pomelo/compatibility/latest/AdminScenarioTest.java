package io.pomelo.compatibility.latest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.compatibility.Scenario;
import io.pomelo.compatibility.TestCluster;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.Map;
import org.apache.rocketmq.client.consumer.DefaultMQPushConsumer;
import org.apache.rocketmq.client.producer.DefaultMQProducer;
import org.apache.rocketmq.client.producer.SendResult;
import org.apache.rocketmq.common.message.Message;
import org.apache.rocketmq.common.message.MessageExt;
import org.apache.rocketmq.common.message.MessageQueue;
import org.apache.rocketmq.remoting.protocol.RequestCode;
import org.apache.rocketmq.remoting.protocol.body.ConsumerConnection;
import org.apache.rocketmq.remoting.protocol.body.KVTable;
import org.apache.rocketmq.tools.admin.DefaultMQAdminExt;
import org.apache.rocketmq.tools.command.MQAdminStartup;
import org.junit.jupiter.api.Test;

@SuppressWarnings("deprecation")
class AdminScenarioTest extends Scenario {
  private final String clusterOption = " -c " + TestCluster.getClusterName();

  /** ClusterListSubCommand of 4.9.8 parses the first word of both without a null check. */
  @Test
  void runtimeInfoHasTheRatesThatMqadmin4Requires() throws Exception {
    try (RawClient client = new RawClient(0)) {
      byte[] body =
          client.invokeRequest(RequestCode.GET_BROKER_RUNTIME_INFO, Map.of(), "").getBody();
      Map<String, String> table = KVTable.decode(body, KVTable.class).getTable();

      assertThat(table).containsKeys("putTps", "getTransferedTps");
      assertThat(Double.parseDouble(table.get("putTps").split(" ", -1)[0])).isNaN();
      assertThat(Double.parseDouble(table.get("getTransferedTps").split(" ", -1)[0])).isNaN();
    }
  }

  @Test
  void mqadminManagesATopicAndAGroup() throws Exception {
    assertThat(runMqadmin("clusterList")).contains(TestCluster.getClusterName(), "group-0");
    assertThat(runMqadmin("updateTopic -r 2 -w 2 -o true -t " + topic + clusterOption))
        .contains("success");
    assertThat(runMqadmin("updateSubGroup -o true -r 3 -g " + group + clusterOption))
        .contains("success");
    awaitAssertion(() -> assertThat(runMqadmin("topicList")).contains(topic));
    assertThat(runMqadmin("topicRoute -t " + topic)).contains("\"writeQueueNums\":2");
    assertThat(runMqadmin("getConsumerConfig -g " + group))
        .contains(group)
        .containsPattern("consumeMessageOrderly *= *true")
        .containsPattern("retryMaxTimes *= *3");

    DefaultMQProducer producer = startProducer(new DefaultMQProducer(createName("producers")));
    MessageQueue queue = new MessageQueue(topic, "group-0", 1);
    SendResult sent = producer.send(createMessage("consumed", "KEYS", "order-1 订单"), queue);
    DefaultMQPushConsumer consumer = createPushConsumer(group);
    awaitBodies(consumeConcurrently(consumer), List.of("consumed"));
    awaitAssertion(
        () ->
            assertThat(runMqadmin("consumerConnection -g " + group))
                .contains(consumer.getInstanceName(), topic, "CONSUME_PASSIVELY"));
    consumer.shutdown();
    producer.send(List.of(createMessage("lagging-1"), createMessage("lagging-2")), queue);

    awaitAssertion(
        () ->
            assertThat(runMqadmin("topicStatus -t " + topic))
                .containsPattern("group-0 +1 +0 +3 +\\d{4}-"));
    assertThat(runMqadmin("consumerProgress -g " + group)).contains("Diff Total: 2");
    assertThat(runMqadmin("queryMsgByKey -k 订单 -t " + topic)).contains(sent.getMsgId());
    assertThat(runMqadmin("printMsg -t " + topic)).contains("BODY: lagging-2");
    runMqadmin("resetOffsetByTime -s 1 -g " + group + " -t " + topic);
    assertThat(runMqadmin("consumerProgress -g " + group)).contains("Diff Total: 3");

    assertThat(runMqadmin("deleteSubGroup -r true -g " + group + clusterOption))
        .contains("success");
    assertThat(startAdmin().queryTopicConsumeByWho(topic).getGroupList()).doesNotContain(group);
    assertThat(runMqadmin("deleteTopic -t " + topic + clusterOption)).contains("success");
    assertThat(runMqadmin("topicList")).doesNotContain(topic, group);
  }

  @Test
  void messagesAreFoundByIdAndKey() throws Exception {
    DefaultMQProducer producer = createTopic(1);
    DefaultMQAdminExt admin = startAdmin();
    // With two brokers, one of these is forwarded to the group that owns its sharding key.
    for (MessageQueue queue : producer.fetchPublishMessageQueues(topic)) {
      Message message = createMessage(queue.getBrokerName(), SHARDING_KEY, "order-1");
      message.setKeys("order-1");
      SendResult sent = producer.send(message, queue);
      awaitAssertion(
          () ->
              assertThat(
                      getBodies(
                          admin
                              .queryMessageByUniqKey(
                                  null, topic, sent.getMsgId(), 32, 0, Long.MAX_VALUE)
                              .getMessageList()))
                  .containsExactly(queue.getBrokerName()));
      assertThat(
              getBody(
                  producer.getDefaultMQProducerImpl().viewMessage(topic, sent.getOffsetMsgId())))
          .isEqualTo(queue.getBrokerName());
    }
    assertThat(admin.queryMessage(topic, "order-1", 32, 0, Long.MAX_VALUE).getMessageList())
        .hasSize(TestCluster.getBrokerCount());
    assertThatThrownBy(() -> admin.queryMessage(topic, "order", 32, 0, Long.MAX_VALUE))
        .hasMessageContaining("no message");
  }

  @Test
  void resetMovesARunningConsumer() throws Exception {
    List<String> bodies = createBodies(3);
    createTopic(1).send(bodies.stream().map(this::createMessage).toList());
    List<MessageExt> received = consumeOrderly();
    awaitBodies(received, bodies);
    DefaultMQAdminExt admin = startAdmin();
    awaitAssertion(
        () ->
            assertThat(admin.examineConsumeStats(group, topic).getOffsetTable().values())
                .anyMatch(offsets -> offsets.getConsumerOffset() == 3));
    ConsumerConnection connection = admin.examineConsumerConnectionInfo(group);
    assertThat(
            admin
                .getConsumerRunningInfo(
                    group, connection.getConnectionSet().iterator().next().getClientId(), false)
                .getMqTable()
                .keySet())
        .anyMatch(queue -> queue.getTopic().equals(topic));

    assertThat(admin.resetOffsetByTimestamp(topic, group, 1, true).values()).containsOnly(0L);
    awaitAssertion(() -> assertThat(received).hasSize(6));
    assertThat(getBodies(received).subList(3, 6)).isEqualTo(bodies);
  }

  private DefaultMQAdminExt startAdmin() throws Exception {
    DefaultMQAdminExt admin = new DefaultMQAdminExt();
    configureClient(admin);
    admin.start();
    addResource(admin::shutdown);
    return admin;
  }

  /** Returns the command's output. The tool reports a failure only by printing a stack trace. */
  private static String runMqadmin(String arguments) {
    PrintStream standardOutput = System.out;
    PrintStream standardError = System.err;
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (PrintStream capture = new PrintStream(output, true, UTF_8)) {
      System.setOut(capture);
      System.setErr(capture);
      MQAdminStartup.main0(
          (arguments + " -n " + TestCluster.getNameServers()).split(" ", -1), null);
    } finally {
      System.setOut(standardOutput);
      System.setErr(standardError);
    }
    assertThat(output.toString(UTF_8)).doesNotContain("MQAdminStartup");
    return output.toString(UTF_8);
  }
}
