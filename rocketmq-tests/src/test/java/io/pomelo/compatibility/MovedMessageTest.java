package io.pomelo.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.AdminClient;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.TopicSettings;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.rocketmq.client.consumer.DefaultMQPullConsumer;
import org.apache.rocketmq.client.impl.MQClientAPIImpl;
import org.apache.rocketmq.client.producer.LocalTransactionState;
import org.apache.rocketmq.client.producer.TransactionListener;
import org.apache.rocketmq.client.producer.TransactionMQProducer;
import org.apache.rocketmq.common.message.Message;
import org.apache.rocketmq.common.message.MessageClientExt;
import org.apache.rocketmq.common.message.MessageExt;
import org.apache.rocketmq.remoting.protocol.RemotingCommand;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** The ids that a Remoting client has received stay valid while their messages move. */
@Isolated
@Timeout(400)
@SuppressWarnings("deprecation")
class MovedMessageTest extends Scenario {
  private static final int MESSAGE_COUNT = 24;
  private static final int CONSUMER_SEND_MSG_BACK = 36;

  private final Map<String, String> bodiesByOffsetId = new LinkedHashMap<>();
  private final AtomicBoolean isCommitted = new AtomicBoolean();
  private String nameServer;
  private TransactionMQProducer producer;
  private AdminClient admin;

  @Test
  void offsetIdsSendBacksAndChecksFollowAMoveAndItsReturn(@TempDir Path directory)
      throws Exception {
    Assumptions.assumeTrue(TestCluster.isPomelo(), "RocketMQ cannot move queues");
    LocalCluster cluster =
        addResource(
            LocalCluster.builder(directory.resolve("cluster"))
                .memoryBudget(256L << 20)
                .diskBudget(512L << 20)
                .budgets(new Settings().set(Setting.ROCKETMQ_DRAIN_TIME, "0s"))
                .start());
    nameServer = cluster.getConfigs().getFirst().rocketMqAddress().toString();
    admin =
        addResource(PomeloClient.builder().servers(cluster.getServers()).build()).newAdminClient();
    admin.createTopic(topic, 8, TopicSettings.NONE);
    startTransactionProducer();
    for (String key : createBodies(MESSAGE_COUNT)) {
      sendMessage(createMessage(key, SHARDING_KEY, key));
      sendMessage(createMessage("timer-" + key, "TIMER_DELAY_SEC", 3600));
      producer.sendMessageInTransaction(
          createMessage("half-" + key, SHARDING_KEY, "half-" + key), null);
    }

    cluster.addGroups(1);
    admin.getGrowth().startRebalance();
    awaitOwners(0, 1);
    checkOffsetIds();
    admin.getGrowth().setGroupStatus(1, GroupStatus.DRAINING_BY_RETENTION);
    awaitOwners(0);
    checkOffsetIds();

    isCommitted.set(true);
    readTopic(topic, 2 * MESSAGE_COUNT);
  }

  private void sendMessage(Message message) throws Exception {
    bodiesByOffsetId.put(producer.send(message).getOffsetMsgId(), getBody(message));
  }

  private void awaitOwners(Integer... groupIds) {
    awaitAssertion(
        () -> {
          assertThat(admin.describeTopic(topic).listGroupIds()).containsExactly(groupIds);
          assertThat(admin.describeCluster().getShards().moves()).isEmpty();
        });
  }

  private void checkOffsetIds() throws Exception {
    MQClientAPIImpl api =
        producer.getDefaultMQProducerImpl().getmQClientFactory().getMQClientAPIImpl();
    for (Map.Entry<String, String> sent : bodiesByOffsetId.entrySet()) {
      assertThat(getBody(producer.viewMessage(topic, sent.getKey()))).isEqualTo(sent.getValue());
    }
    for (MessageExt delivered : readTopic(topic, MESSAGE_COUNT)) {
      assertThat(bodiesByOffsetId)
          .containsEntry(((MessageClientExt) delivered).getOffsetMsgId(), getBody(delivered));
      // The consumer's own method would hide a refusal by sending a copy itself.
      RemotingCommand sendBack = RemotingCommand.createRequestCommand(CONSUMER_SEND_MSG_BACK, null);
      sendBack.addExtField("group", group);
      sendBack.addExtField("offset", Long.toString(delivered.getCommitLogOffset()));
      sendBack.addExtField("originMsgId", delivered.getMsgId());
      awaitAssertion(
          () ->
              assertThat(api.getRemotingClient().invokeSync(nameServer, sendBack, 10_000).getCode())
                  .isZero());
    }
  }

  @Override
  protected DefaultMQPullConsumer startPullConsumer(String consumerGroup) throws Exception {
    DefaultMQPullConsumer consumer = new DefaultMQPullConsumer(consumerGroup);
    configureClient(consumer);
    consumer.setNamesrvAddr(nameServer);
    consumer.start();
    addResource(consumer::shutdown);
    return consumer;
  }

  private void startTransactionProducer() throws Exception {
    producer = new TransactionMQProducer(createName("producers"));
    producer.setTransactionListener(
        new TransactionListener() {
          @Override
          public LocalTransactionState executeLocalTransaction(Message message, Object argument) {
            return LocalTransactionState.UNKNOW;
          }

          @Override
          public LocalTransactionState checkLocalTransaction(MessageExt message) {
            return isCommitted.get()
                ? LocalTransactionState.COMMIT_MESSAGE
                : LocalTransactionState.UNKNOW;
          }
        });
    configureClient(producer);
    producer.setNamesrvAddr(nameServer);
    producer.setSendMsgTimeout(20_000);
    producer.start();
    addResource(producer::shutdown);
  }
}
