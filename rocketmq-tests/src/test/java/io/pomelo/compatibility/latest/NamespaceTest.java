package io.pomelo.compatibility.latest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.client.AdminClient;
import io.pomelo.compatibility.Scenario;
import io.pomelo.compatibility.TestCluster;
import io.pomelo.protocol.ExpectedFailure;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.rocketmq.client.consumer.DefaultMQPullConsumer;
import org.apache.rocketmq.client.consumer.DefaultMQPushConsumer;
import org.apache.rocketmq.client.exception.MQBrokerException;
import org.apache.rocketmq.client.producer.DefaultMQProducer;
import org.apache.rocketmq.client.producer.LocalTransactionState;
import org.apache.rocketmq.client.producer.TransactionListener;
import org.apache.rocketmq.client.producer.TransactionMQProducer;
import org.apache.rocketmq.common.consumer.ConsumeFromWhere;
import org.apache.rocketmq.common.message.Message;
import org.apache.rocketmq.common.message.MessageExt;
import org.apache.rocketmq.common.sysflag.PullSysFlag;
import org.apache.rocketmq.remoting.protocol.RequestCode;
import org.apache.rocketmq.remoting.protocol.body.ConsumerRunningInfo;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class NamespaceTest extends Scenario {
  private AdminClient admin;

  /** A cluster stores attributes only once each broker group has reported to the controller. */
  @BeforeEach
  void createTopicWithAttribute() throws Exception {
    admin = openNativeClient().newAdminClient();
    createTopic(2);
    awaitAssertion(() -> admin.changeTopicAttributes(topic, Map.of("message.type", "MIXED")));
  }

  @Test
  void secondNamespaceIsRefusedUntilTheTopicIsShared() throws Exception {
    DefaultMQProducer production = startProducer("production", new DefaultMQProducer(group));
    awaitAssertion(() -> production.fetchPublishMessageQueues(topic));
    production.send(createMessage("production"));
    DefaultMQProducer staging = startProducer("staging", new DefaultMQProducer(group));

    assertThatThrownBy(() -> staging.send(createMessage("refused")))
        .isInstanceOf(MQBrokerException.class)
        .hasMessageContaining("belongs to namespace 'production'");

    admin.changeTopicAttributes(topic, Map.of("namespace", "*"));
    awaitAssertion(() -> staging.send(createMessage("staging")));
    assertThat(getBodies(readTopic(topic, 2))).containsExactlyInAnyOrder("production", "staging");
  }

  @Test
  void consumerOfASecondNamespaceTakesNoMessageAndNoQueue() throws Exception {
    DefaultMQProducer producer = startProducer("production", new DefaultMQProducer(group));
    awaitAssertion(() -> producer.fetchPublishMessageQueues(topic));
    List<MessageExt> production = consumeConcurrently(createConsumer("production"));
    producer.send(createMessage("first"));
    awaitBodies(production, List.of("first"));
    List<MessageExt> staging = consumeConcurrently(createConsumer("staging"));
    // A heartbeat interval, and the rebalance that a new member would cause.
    Thread.sleep(5000);

    List<String> bodies = createBodies(32);
    for (String body : bodies) {
      producer.send(createMessage(body));
    }

    awaitBodies(production, bodies);
    assertThat(staging).isEmpty();
  }

  @Test
  void producerOfAnotherNamespaceGetsNoCheck() throws Exception {
    String stagingTopic = createName("topic");
    admin.createTopic(stagingTopic, TestCluster.getBrokerCount());
    List<String> stagingChecks = new CopyOnWriteArrayList<>();
    TransactionMQProducer staging = startTransactionProducer("staging", stagingChecks);
    awaitAssertion(() -> staging.fetchPublishMessageQueues(stagingTopic));
    staging.send(new Message(stagingTopic, new byte[1]));
    staging.getDefaultMQProducerImpl().getMqClientFactory().sendHeartbeatToAllBrokerWithLock();
    List<String> checks = new CopyOnWriteArrayList<>();
    TransactionMQProducer production = startTransactionProducer("production", checks);
    awaitAssertion(() -> production.fetchPublishMessageQueues(topic));

    List<String> bodies = createBodies(16);
    for (String body : bodies) {
      production.sendMessageInTransaction(createMessage(body), null);
    }

    awaitAssertion(
        () -> assertThat(checks.containsAll(bodies) || !stagingChecks.isEmpty()).isTrue());
    assertThat(stagingChecks).isEmpty();
  }

  /** Broadcast consumers of one process share a connection, which states the first's namespace. */
  @Test
  void broadcastConsumersOfOneProcessKeepTheirOwnNamespaces() throws Exception {
    String stagingTopic = createName("topic");
    admin.createTopic(stagingTopic, TestCluster.getBrokerCount());
    consumeBroadcast("staging", stagingTopic);
    List<MessageExt> received = consumeBroadcast("production", topic);
    assertThat(admin.describeCluster().getAttributes().getValues(topic))
        .as("attributes of the second consumer's topic")
        .doesNotContainEntry("namespace", "staging");

    DefaultMQProducer producer = startProducer("production", new DefaultMQProducer(group));
    for (String body : createBodies(8)) {
      producer.send(createMessage(body, SHARDING_KEY, "key"));
      awaitBodies(received, List.of(body));
    }

    List<MessageExt> staging = consumeBroadcast("staging", topic);
    awaitBodies(consumeBroadcast("production", topic), createBodies(8));
    assertThat(staging).isEmpty();
  }

  /** Its heartbeats name no topic. */
  @Test
  @SuppressWarnings("deprecation")
  void pullConsumerClaimsItsTopicBeforeAnotherNamespaceSends() throws Exception {
    DefaultMQPullConsumer consumer = new DefaultMQPullConsumer(group);
    configureClient(consumer);
    consumer.setNamespaceV2("staging");
    consumer.start();
    addResource(consumer::shutdown);

    // A pull does not wait for a slow controller.
    awaitAssertion(
        () -> {
          consumer.pull(consumer.fetchSubscribeMessageQueues(topic).iterator().next(), "*", 0, 1);
          assertThat(admin.describeCluster().getAttributes().getValues(topic))
              .containsEntry("namespace", "staging");
        });

    DefaultMQProducer producer = startProducer("production", new DefaultMQProducer(group));
    assertThatThrownBy(() -> producer.send(createMessage("refused")))
        .hasMessageContaining("belongs to namespace 'staging'");
  }

  /** A report would make it store and commit its group's offsets. */
  @Test
  void clusteringLitePullConsumerClaimsItsTopicBeforeItsHeartbeat() throws Exception {
    RawClient consumer = addResource(new RawClient(0));
    invokeAsStaging(consumer, RequestCode.QUERY_CONSUMER_OFFSET);

    awaitClaim(consumer, "staging");
  }

  @Test
  void broadcastLitePullConsumerClaimsForItsOwnNamespaceBeforeItsHeartbeat() throws Exception {
    RawClient consumer = addResource(new RawClient(0));
    ConsumerRunningInfo report = new ConsumerRunningInfo();
    report.getProperties().put("namespaceV2", "production");
    consumer.setResponseBody(RequestCode.GET_CONSUMER_RUNNING_INFO, report.encode());

    awaitClaim(consumer, "production");
  }

  @Test
  @ExpectedFailure(bug = "remoting-broadcast-claims-other-namespace", message = "the topic's owner")
  void litePullConsumerThatStartsWithASeekClaimsItsTopicBeforeItsHeartbeat() throws Exception {
    RawClient consumer = addResource(new RawClient(0));
    invokeAsStaging(consumer, RequestCode.GET_MIN_OFFSET);

    invokeAsStaging(consumer, RequestCode.PULL_MESSAGE);

    assertOwner("staging");
  }

  /** A pull does not wait for a slow controller. */
  private void awaitClaim(RawClient consumer, String expectedNamespace) {
    awaitAssertion(
        () -> {
          invokeAsStaging(consumer, RequestCode.PULL_MESSAGE);
          assertOwner(expectedNamespace);
        });
  }

  private void assertOwner(String expectedNamespace) {
    assertThat(admin.describeCluster().getAttributes().getValues(topic))
        .as("the topic's owner")
        .containsEntry("namespace", expectedNamespace);
  }

  /** Sends a request of a lite-pull consumer, whose connection states the namespace staging. */
  private void invokeAsStaging(RawClient consumer, int requestCode) throws Exception {
    int liteFlags = PullSysFlag.buildSysFlag(false, false, true, false, true);
    Map<String, Object> fields =
        new HashMap<>(
            Map.of("queueOffset", 0, "maxMsgNums", 1, "subscription", "*", "sysFlag", liteFlags));
    fields.putAll(Map.of("ns", "staging", "consumerGroup", group, "topic", topic, "queueId", 0));
    consumer.invokeRequest(requestCode, fields, "");
  }

  private List<MessageExt> consumeBroadcast(String namespace, String topicName) throws Exception {
    DefaultMQPushConsumer consumer = createBroadcastConsumer();
    consumer.setConsumerGroup(createName("group"));
    consumer.setInstanceName(group);
    consumer.setNamespaceV2(namespace);
    consumer.setConsumeFromWhere(ConsumeFromWhere.CONSUME_FROM_FIRST_OFFSET);
    consumer.unsubscribe(topic);
    consumer.subscribe(topicName, "*");
    return consumeConcurrently(consumer);
  }

  private <T extends DefaultMQProducer> T startProducer(String namespace, T producer)
      throws Exception {
    producer.setNamespaceV2(namespace);
    return startProducer(producer);
  }

  private DefaultMQPushConsumer createConsumer(String namespace) throws Exception {
    DefaultMQPushConsumer consumer = createPushConsumer(group);
    consumer.setNamespaceV2(namespace);
    consumer.setConsumeFromWhere(ConsumeFromWhere.CONSUME_FROM_FIRST_OFFSET);
    return consumer;
  }

  private TransactionMQProducer startTransactionProducer(String namespace, List<String> checks)
      throws Exception {
    TransactionMQProducer producer = new TransactionMQProducer(group);
    producer.setTransactionListener(
        new TransactionListener() {
          @Override
          public LocalTransactionState executeLocalTransaction(Message message, Object argument) {
            return LocalTransactionState.UNKNOW;
          }

          @Override
          public LocalTransactionState checkLocalTransaction(MessageExt message) {
            checks.add(getBody(message));
            return LocalTransactionState.COMMIT_MESSAGE;
          }
        });
    return startProducer(namespace, producer);
  }
}
