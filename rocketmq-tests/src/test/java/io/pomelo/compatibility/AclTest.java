package io.pomelo.compatibility;

import static io.pomelo.compatibility.Scenario.awaitAssertion;
import static io.pomelo.compatibility.Scenario.createName;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.AdminClient;
import io.pomelo.client.Credentials;
import io.pomelo.client.OpenTransaction;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.TopicSettings;
import io.pomelo.client.TransactionState;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.protocol.security.Permission;
import io.pomelo.protocol.security.Privilege;
import io.pomelo.protocol.security.Quotas;
import io.pomelo.protocol.security.Secret;
import io.pomelo.rocketmq.remoting.RemotingHeader;
import io.pomelo.rocketmq.remoting.RequestCode;
import io.pomelo.server.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.rocketmq.acl.common.AclClientRPCHook;
import org.apache.rocketmq.acl.common.SessionCredentials;
import org.apache.rocketmq.client.ClientConfig;
import org.apache.rocketmq.client.consumer.DefaultMQPushConsumer;
import org.apache.rocketmq.client.consumer.rebalance.AllocateMessageQueueAveragely;
import org.apache.rocketmq.client.producer.LocalTransactionState;
import org.apache.rocketmq.client.producer.TransactionListener;
import org.apache.rocketmq.client.producer.TransactionMQProducer;
import org.apache.rocketmq.common.message.Message;
import org.apache.rocketmq.common.message.MessageDecoder;
import org.apache.rocketmq.common.message.MessageExt;
import org.apache.rocketmq.remoting.RPCHook;
import org.apache.rocketmq.remoting.netty.NettyClientConfig;
import org.apache.rocketmq.remoting.netty.NettyRemotingClient;
import org.apache.rocketmq.remoting.netty.TlsSystemConfig;
import org.apache.rocketmq.remoting.protocol.RemotingCommand;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Stock clients, with TLS and ACL signatures, on a secured cluster. */
class AclTest {
  private static final int SUCCESS = 0;
  private static final int NO_PERMISSION = 16;

  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static PomeloClient nativeClient;
  private static AdminClient admin;
  private static String address;

  private final String topic = createTopic();
  private final String group = createName("group");
  private final Deque<Runnable> cleanups = new ArrayDeque<>();

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        LocalCluster.builder(directory)
            .secure()
            .memoryBudget(256L << 20)
            .diskBudget(256L << 20)
            .start();
    nativeClient =
        PomeloClient.builder()
            .servers(cluster.getServers())
            .credentials(Credentials.readFile(directory.resolve("admin.credentials")))
            .build();
    admin = nativeClient.newAdminClient();
    address = cluster.getConfigs().get(cluster.awaitLeader(0)).rocketMqAddress().toString();
    TlsSystemConfig.tlsTestModeEnable = false;
    TlsSystemConfig.tlsClientAuthServer = true;
    TlsSystemConfig.tlsClientTrustCertPath = directory.resolve("authority/ca.crt").toString();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    nativeClient.close();
    cluster.close();
  }

  @AfterEach
  void stopClients() {
    cleanups.forEach(Runnable::run);
  }

  @Test
  void producesAndConsumesWithTheMinimalPermissions() throws Exception {
    TransactionMQProducer producer =
        new TransactionMQProducer(
            group,
            createCredential(
                new Permission(Privilege.PRODUCE, topic),
                new Permission(Privilege.PRODUCER_GROUP, group)));
    producer.setTransactionListener(
        new RecordingListener(LocalTransactionState.COMMIT_MESSAGE, new ArrayList<>()));
    producer.setSendMsgTimeout(20_000);
    configureClient(producer);
    producer.start();
    cleanups.push(producer::shutdown);
    DefaultMQPushConsumer consumer =
        new DefaultMQPushConsumer(
            group,
            createCredential(
                new Permission(Privilege.CONSUME, topic),
                new Permission(Privilege.CONSUMER_GROUP, group)),
            new AllocateMessageQueueAveragely());
    configureClient(consumer);
    consumer.subscribe(topic, "*");
    cleanups.push(consumer::shutdown);
    awaitAssertion(() -> producer.fetchPublishMessageQueues(topic));

    producer.send(new Message(topic, "plain".getBytes(UTF_8)));
    producer.sendMessageInTransaction(new Message(topic, "transactional".getBytes(UTF_8)), null);

    Scenario.awaitBodies(
        Scenario.consumeOrderly(consumer, new CopyOnWriteArrayList<>()),
        List.of("plain", "transactional"));
  }

  @Test
  void refusesMissingAndWrongSignaturesAndPlainText() throws Exception {
    AclClientRPCHook valid = createCredential();
    String name = valid.getSessionCredentials().getAccessKey();
    String secret = valid.getSessionCredentials().getSecretKey();
    Map<String, String> fields = Map.of("topic", topic);

    assertThat(
            invokeRequest(openConnection(valid, true), RequestCode.GET_ROUTEINFO_BY_TOPIC, fields))
        .isEqualTo(SUCCESS);
    for (NettyRemotingClient connection :
        List.of(
            openConnection(null, true),
            openConnection(null, false),
            openConnection(valid, false),
            openConnection(createHook(name, "wrong"), true),
            openConnection(createHook("unknown", secret), true))) {
      assertThat(invokeRequest(connection, RequestCode.GET_ROUTEINFO_BY_TOPIC, fields))
          .isEqualTo(NO_PERMISSION);
    }
  }

  @Test
  void acceptsTheUnsignedFlagOfAKeyQueryOnlyFromVersion493() throws Exception {
    AclClientRPCHook hook = createCredential(new Permission(Privilege.CONSUME, topic));
    for (int version : List.of(RemotingHeader.VERSION_4_9_3, RemotingHeader.VERSION_5_5_1)) {
      RemotingCommand request =
          RemotingCommand.createRequestCommand(RequestCode.QUERY_MESSAGE.getCode(), null);
      request.setVersion(version);
      Map.of("topic", topic, "key", "k", "maxNum", "1", "beginTimestamp", "0", "endTimestamp", "1")
          .forEach(request::addExtField);
      hook.doBeforeRequest(address, request);
      request.addExtField("_UNIQUE_KEY_QUERY", "false");

      int code = openConnection(null, true).invokeSync(address, request, 20_000).getCode();

      assertThat(code == NO_PERMISSION).isEqualTo(version > RemotingHeader.VERSION_4_9_3);
    }
  }

  @Test
  void refusesEveryRequestOnResourcesOfOthers() throws Exception {
    NettyRemotingClient connection =
        openConnection(createCredential(new Permission(Privilege.PRODUCE, "own")), true);
    Map<String, String> fields = new HashMap<>();
    List.of("topic", "b", "key").forEach(name -> fields.put(name, topic));
    List.of("producerGroup", "consumerGroup", "group", "groupName", "a")
        .forEach(name -> fields.put(name, group));
    EnumSet<RequestCode> unrestrictedCodes =
        EnumSet.of(
            RequestCode.GET_ROUTEINFO_BY_TOPIC,
            RequestCode.GET_BROKER_CLUSTER_INFO,
            RequestCode.GET_ALL_TOPIC_LIST_FROM_NAMESERVER,
            RequestCode.GET_TOPICS_BY_CLUSTER,
            RequestCode.GET_ALL_TOPIC_CONFIG,
            RequestCode.GET_TOPIC_CONFIG,
            RequestCode.HEART_BEAT,
            RequestCode.UNREGISTER_CLIENT,
            RequestCode.CHECK_CLIENT_CONFIG);

    for (RequestCode code : EnumSet.complementOf(unrestrictedCodes)) {
      assertThat(invokeRequest(connection, code, fields)).as("%s", code).isEqualTo(NO_PERMISSION);
    }
  }

  @Test
  void checksTheOwnerOfAnIdInsteadOfTheNamesThatTheRequestGives() throws Exception {
    String ownTopic = createTopic();
    NettyRemotingClient connection =
        openConnection(
            createCredential(
                new Permission(Privilege.ADMIN_TOPIC, ownTopic),
                new Permission(Privilege.PRODUCER_GROUP, "own"),
                new Permission(Privilege.CONSUMER_GROUP, "own")),
            true);
    var message = io.pomelo.client.Message.builder(topic).body(new byte[1]);
    String position =
        Long.toString(
            MessageId.tryParse(nativeClient.newProducer().send(message.build()).getMessageId())
                .position());
    String transactionId =
        nativeClient
            .newTransactionProducer(group, _ -> TransactionState.UNKNOWN)
            .prepare(message.build())
            .getId();
    String timerHandle =
        nativeClient
            .newProducer()
            .send(message.delay(Duration.ofHours(1)).build())
            .getTimerHandle()
            .orElseThrow();
    String recallHandle =
        java.util.Base64.getUrlEncoder()
            .encodeToString(
                String.join(" ", "v1", ownTopic, "broker", timerHandle, "key").getBytes(UTF_8));

    assertThat(
            List.of(
                invokeRequest(
                    connection,
                    RequestCode.VIEW_MESSAGE_BY_ID,
                    Map.of("topic", ownTopic, "offset", position)),
                invokeRequest(
                    connection,
                    RequestCode.CONSUMER_SEND_MSG_BACK,
                    Map.of("group", "own", "offset", position)),
                invokeRequest(
                    connection,
                    RequestCode.RECALL_MESSAGE,
                    Map.of("topic", ownTopic, "recallHandle", recallHandle)),
                invokeRequest(
                    connection,
                    RequestCode.END_TRANSACTION,
                    Map.of(
                        "producerGroup",
                        "own",
                        "transactionId",
                        transactionId,
                        "commitOrRollback",
                        "12"))))
        .containsOnly(NO_PERMISSION);
    assertThat(admin.listTransactions())
        .extracting(OpenTransaction::transactionId)
        .contains(transactionId);
  }

  @Test
  void memberThatMayNotReadItsTopicIsNotListed() throws Exception {
    Permission membership = new Permission(Privilege.CONSUMER_GROUP, group);
    NettyRemotingClient reader =
        openConnection(
            createCredential(membership, new Permission(Privilege.CONSUME, topic)), true);
    NettyRemotingClient other = openConnection(createCredential(membership), true);
    String heartbeat =
        "{\"clientID\":\"%s\",\"consumerDataSet\":[{\"groupName\":\"%s\",\"messageModel\":\"CLUSTERING\",\"subscriptionDataSet\":[{\"topic\":\"%s\"}]}]}";
    invokeRequest(
        reader, RequestCode.HEART_BEAT, Map.of(), heartbeat.formatted("reader", group, topic));
    invokeRequest(
        other, RequestCode.HEART_BEAT, Map.of(), heartbeat.formatted("other", group, topic));
    Map<String, String> fields = Map.of("consumerGroup", group);

    assertThat(
            invokeRequest(reader, RequestCode.GET_CONSUMER_LIST_BY_GROUP, fields, "{}").getBody())
        .asString(UTF_8)
        .isEqualTo("{\"consumerIdList\":[\"reader\"]}");
    assertThat(
            invokeRequest(other, RequestCode.GET_CONSUMER_LIST_BY_GROUP, fields, "{}").getRemark())
        .contains("lacks the permission", topic);
  }

  @Test
  void checkGoesOnlyToAMemberThatMaySendToItsTopic() throws Exception {
    String ownTopic = createTopic();
    List<String> checkedTopics = new CopyOnWriteArrayList<>();
    TransactionMQProducer sender = startCheckedProducer(topic, new ArrayList<>());
    sender.sendMessageInTransaction(new Message(topic, new byte[1]), null);
    sender.shutdown();

    // This later transaction is also checked later.
    TransactionMQProducer member = startCheckedProducer(ownTopic, checkedTopics);
    Message own = new Message(ownTopic, new byte[1]);
    own.putUserProperty("CHECK_IMMUNITY_TIME_IN_SECONDS", "8");
    member.sendMessageInTransaction(own, null);

    awaitAssertion(() -> assertThat(checkedTopics).contains(ownTopic));
    assertThat(checkedTopics).containsOnly(ownTopic);
  }

  /**
   * Starts a member of {@link #group} that decides nothing, and may send only to {@code
   * permittedTopic}.
   */
  private TransactionMQProducer startCheckedProducer(
      String permittedTopic, List<String> checkedTopics) throws Exception {
    TransactionMQProducer producer =
        new TransactionMQProducer(
            group,
            createCredential(
                new Permission(Privilege.PRODUCE, permittedTopic),
                new Permission(Privilege.PRODUCER_GROUP, group)));
    producer.setTransactionListener(
        new RecordingListener(LocalTransactionState.UNKNOW, checkedTopics));
    producer.setSendMsgTimeout(20_000);
    configureClient(producer);
    producer.start();
    cleanups.push(producer::shutdown);
    awaitAssertion(() -> producer.fetchPublishMessageQueues(permittedTopic));
    return producer;
  }

  @Test
  void deletionAffectsAnOpenConnection() throws Exception {
    AclClientRPCHook hook = createCredential();
    NettyRemotingClient connection = openConnection(hook, true);
    assertThat(invokeRequest(connection, RequestCode.GET_BROKER_CLUSTER_INFO, Map.of()))
        .isEqualTo(SUCCESS);

    admin.getCredentials().deleteCredential(hook.getSessionCredentials().getAccessKey());

    awaitAssertion(
        () ->
            assertThat(invokeRequest(connection, RequestCode.GET_BROKER_CLUSTER_INFO, Map.of()))
                .isEqualTo(NO_PERMISSION));
  }

  @Test
  void sendBacksCountTowardTheMessageRate() throws Exception {
    AclClientRPCHook hook = createCredential(Permission.ADMIN);
    NettyRemotingClient connection = openConnection(hook, true);
    List<String> ids = new ArrayList<>();
    awaitAssertion(
        () -> {
          RemotingCommand response =
              invokeRequest(
                  connection, RequestCode.SEND_MESSAGE_V2, Map.of("a", group, "b", topic), "body");
          assertThat(response.getCode()).isEqualTo(SUCCESS);
          ids.add(response.getExtFields().get("msgId"));
        });
    String position = Long.toString(MessageDecoder.decodeMessageId(ids.getFirst()).getOffset());

    admin
        .getCredentials()
        .setQuotas(hook.getSessionCredentials().getAccessKey(), new Quotas(1, 0, 0, 0));

    awaitAssertion(
        () ->
            assertThat(
                    invokeRequest(
                            connection,
                            RequestCode.CONSUMER_SEND_MSG_BACK,
                            Map.of("group", group, "offset", position),
                            "")
                        .getRemark())
                .contains("quota"));
  }

  @Test
  void loweredConnectionQuotaClosesTheNewestConnections() throws Exception {
    AclClientRPCHook hook = createCredential();
    List<NettyRemotingClient> connections =
        List.of(openConnection(hook, true), openConnection(hook, true));
    for (NettyRemotingClient connection : connections) {
      awaitAssertion(
          () ->
              assertThat(invokeRequest(connection, RequestCode.GET_BROKER_CLUSTER_INFO, Map.of()))
                  .isEqualTo(SUCCESS));
    }

    admin
        .getCredentials()
        .setQuotas(hook.getSessionCredentials().getAccessKey(), new Quotas(0, 0, 0, 1));

    awaitAssertion(
        () ->
            assertThat(
                    invokeRequest(
                            connections.getLast(),
                            RequestCode.GET_BROKER_CLUSTER_INFO,
                            Map.of(),
                            "")
                        .getRemark())
                .contains("limit of 1 connections"));
    assertThat(invokeRequest(connections.getFirst(), RequestCode.GET_BROKER_CLUSTER_INFO, Map.of()))
        .isEqualTo(SUCCESS);
  }

  private static String createTopic() {
    return admin.createTopic(createName("topic"), 1, TopicSettings.NONE).name();
  }

  private static AclClientRPCHook createCredential(Permission... permissions) {
    String name = createName("client");
    Secret secret = Secret.generateRandom();
    admin.getCredentials().createCredential(name, secret, List.of(permissions), Quotas.NONE);
    return createHook(name, secret.value());
  }

  private static AclClientRPCHook createHook(String name, String secret) {
    return new AclClientRPCHook(new SessionCredentials(name, secret));
  }

  private static void configureClient(ClientConfig client) {
    client.setNamesrvAddr(address);
    client.setInstanceName(createName("instance"));
    client.setUseTLS(true);
  }

  private NettyRemotingClient openConnection(RPCHook hook, boolean useTls) {
    NettyClientConfig config = new NettyClientConfig();
    config.setUseTLS(useTls);
    NettyRemotingClient connection = new NettyRemotingClient(config);
    connection.registerRPCHook(hook);
    connection.start();
    cleanups.push(connection::shutdown);
    return connection;
  }

  private static int invokeRequest(
      NettyRemotingClient connection, RequestCode code, Map<String, String> fields)
      throws Exception {
    return invokeRequest(connection, code, fields, "{}").getCode();
  }

  private static RemotingCommand invokeRequest(
      NettyRemotingClient connection, RequestCode code, Map<String, String> fields, String body)
      throws Exception {
    RemotingCommand request = RemotingCommand.createRequestCommand(code.getCode(), null);
    request.setVersion(RemotingHeader.VERSION_5_5_1);
    fields.forEach(request::addExtField);
    request.setBody(body.getBytes(UTF_8));
    return connection.invokeSync(address, request, 20_000);
  }

  private record RecordingListener(LocalTransactionState outcome, List<String> checkedTopics)
      implements TransactionListener {
    @Override
    public LocalTransactionState executeLocalTransaction(Message message, Object argument) {
      return outcome;
    }

    @Override
    public LocalTransactionState checkLocalTransaction(MessageExt message) {
      checkedTopics.add(message.getTopic());
      return LocalTransactionState.UNKNOW;
    }
  }
}
