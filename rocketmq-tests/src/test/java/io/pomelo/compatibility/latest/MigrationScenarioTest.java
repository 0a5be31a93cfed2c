package io.pomelo.compatibility.latest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.pomelo.client.AdminClient;
import io.pomelo.client.Credentials;
import io.pomelo.client.MessageDetails;
import io.pomelo.client.MessageQuery;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.TopicSettings;
import io.pomelo.compatibility.Scenario;
import io.pomelo.compatibility.TestCluster;
import io.pomelo.migration.MigrateCommand;
import io.pomelo.protocol.security.Permission;
import io.pomelo.protocol.security.Quotas;
import io.pomelo.protocol.security.Secret;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.rocketmq.client.ClientConfig;
import org.apache.rocketmq.client.consumer.AckCallback;
import org.apache.rocketmq.client.consumer.AckResult;
import org.apache.rocketmq.client.consumer.AckStatus;
import org.apache.rocketmq.client.consumer.DefaultMQPullConsumer;
import org.apache.rocketmq.client.consumer.DefaultMQPushConsumer;
import org.apache.rocketmq.client.consumer.PopCallback;
import org.apache.rocketmq.client.consumer.PopResult;
import org.apache.rocketmq.client.consumer.PopStatus;
import org.apache.rocketmq.client.impl.MQClientAPIImpl;
import org.apache.rocketmq.client.producer.DefaultMQProducer;
import org.apache.rocketmq.client.producer.LocalTransactionState;
import org.apache.rocketmq.client.producer.SendResult;
import org.apache.rocketmq.client.producer.TransactionListener;
import org.apache.rocketmq.client.producer.TransactionMQProducer;
import org.apache.rocketmq.client.producer.selector.SelectMessageQueueByHash;
import org.apache.rocketmq.common.TopicConfig;
import org.apache.rocketmq.common.constant.ConsumeInitMode;
import org.apache.rocketmq.common.consumer.ConsumeFromWhere;
import org.apache.rocketmq.common.message.Message;
import org.apache.rocketmq.common.message.MessageAccessor;
import org.apache.rocketmq.common.message.MessageConst;
import org.apache.rocketmq.common.message.MessageExt;
import org.apache.rocketmq.common.message.MessageQueue;
import org.apache.rocketmq.remoting.protocol.header.AckMessageRequestHeader;
import org.apache.rocketmq.remoting.protocol.header.ChangeInvisibleTimeRequestHeader;
import org.apache.rocketmq.remoting.protocol.header.ExtraInfoUtil;
import org.apache.rocketmq.remoting.protocol.header.PopMessageRequestHeader;
import org.apache.rocketmq.remoting.protocol.header.UpdateConsumerOffsetRequestHeader;
import org.apache.rocketmq.remoting.protocol.subscription.CustomizedRetryPolicy;
import org.apache.rocketmq.remoting.protocol.subscription.SubscriptionGroupConfig;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Follows docs/operators/migration.md from two masters of a real RocketMQ to two broker groups. */
@SuppressWarnings("deprecation") // The pull consumer and the producer's internals
class MigrationScenarioTest extends Scenario {
  private static final long TIMEOUT_MS = TIMEOUT.toMillis();
  private static final long HOUR_MS = 3_600_000;
  private static final int DEAD_LETTER_LEVEL = -1;
  private static final int HOUR_LEVEL = 17;

  private static MigrationSource source;
  private static LocalCluster target;

  private final String retryTopic = "%RETRY%" + group;
  private DefaultMQProducer producer;
  private MQClientAPIImpl sourceApi;
  private AdminClient targetAdmin;

  @BeforeAll
  static void startClusters(@TempDir Path directory) throws Exception {
    assumeTrue(TestCluster.isPomelo(), "the scenarios start their own RocketMQ");
    source = new MigrationSource(directory);
    source.startServers();
    target =
        LocalCluster.builder(directory.resolve("target"))
            .groupCount(2)
            .memoryBudget(256L << 20)
            .diskBudget(512L << 20)
            .budgets(new Settings().set(Setting.ROCKETMQ_DRAIN_TIME, "0s"))
            .start();
  }

  @AfterAll
  static void stopClusters() throws Exception {
    try (MigrationSource _ = source;
        LocalCluster _ = target) {}
  }

  @BeforeEach
  void startClients() throws Exception {
    producer =
        startProducer(new DefaultMQProducer(createName("producers")), source.getNameServer());
    sourceApi = producer.getDefaultMQProducerImpl().getMqClientFactory().getMQClientAPIImpl();
    targetAdmin =
        addResource(PomeloClient.builder().servers(target.getServers()).build()).newAdminClient();
    SubscriptionGroupConfig config = new SubscriptionGroupConfig();
    config.setGroupName(group);
    for (String brokerName : MigrationSource.BROKER_NAMES) {
      sourceApi.createSubscriptionGroup(source.getBrokerAddress(brokerName), config, TIMEOUT_MS);
    }
  }

  @Test
  void movesSelectedQueuesDelayLevelsAndRetriesButNoRecalledTimer() throws Exception {
    createTopics(2, "a", "b");
    sendToSelectedQueue(producer, createMessage("consumed"));
    failMessage(sendToSelectedQueue(producer, createMessage("retried")), 3);
    MigrationOperator operator = startMigration();
    Message level = createMessage("level");
    level.setDelayTimeLevel(3);
    String levelId = sendToSelectedQueue(producer, level).getMsgId();
    long dueTimeMs = System.currentTimeMillis() + 20_000;
    producer.recallMessage(
        topic,
        sendToSelectedQueue(
                producer, createMessage("recalled", "TIMER_DELIVER_MS", dueTimeMs - 1000))
            .getRecallHandle());
    sendToSelectedQueue(producer, createMessage("timer", "TIMER_DELIVER_MS", dueTimeMs));
    SendResult backlog = sendToSelectedQueue(producer, createMessage("backlog"));
    awaitEndOffset(backlog.getMessageQueue(), backlog.getQueueOffset() + 1);

    operator.confirmStep("Start the applications");

    sendToSelectedQueue(
        startProducer(new DefaultMQProducer(createName("producers")), getTargetAddress()),
        createMessage("new"));
    List<MessageExt> received = consumeTarget();
    awaitBodies(received, List.of("timer"));
    assertThat(System.currentTimeMillis()).isGreaterThanOrEqualTo(dueTimeMs);
    awaitBodies(received, List.of("retried", "level", "backlog", "new"));
    operator.confirmStep("complete");
    assertThat(getBodies(received))
        .containsExactlyInAnyOrder("backlog", "new", "level", "timer", "retried");
    assertThat(received).extracting(MessageExt::getMsgId).contains(levelId);
    assertThat(
            received.stream()
                .filter(message -> message.getReconsumeTimes() == 0)
                .map(message -> message.getBrokerName() + message.getQueueId())
                .distinct())
        .hasSize(1);
  }

  /** No delay ends during the test, so none of these messages can move as backlog. */
  @Test
  void movesEachKindOfPendingDelay() throws Exception {
    createTopics(2, "a", "b");
    failMessage(sendToSelectedQueue(producer, createMessage("retried")), HOUR_LEVEL);
    MigrationOperator operator = startMigration();
    Message level = createMessage("level");
    level.setDelayTimeLevel(HOUR_LEVEL);
    sendToSelectedQueue(producer, level);
    long dueTimeMs = System.currentTimeMillis() + HOUR_MS;
    producer.recallMessage(
        topic,
        sendToSelectedQueue(producer, createMessage("recalled", "TIMER_DELIVER_MS", dueTimeMs))
            .getRecallHandle());
    sendToSelectedQueue(producer, createMessage("timer", "TIMER_DELIVER_MS", dueTimeMs));
    SendResult backlog = sendToSelectedQueue(producer, createMessage("backlog"));
    awaitEndOffset(backlog.getMessageQueue(), backlog.getQueueOffset() + 1);

    operator.confirmStep("Start the applications");
    operator.confirmStep("complete");

    assertThat(operator.getOutput()).anyMatch(line -> line.startsWith("Moved 3 pending"));
    awaitDeliveries("backlog 0");
    assertPendingRetries("retried 1");
    assertThat(targetAdmin.getMessages().findTimers(MessageQuery.ALL.withTopic(topic)).readPage(10))
        .hasSize(2);
  }

  @Test
  void enterBeforeThePromptDoesNotConfirmTheSwitch() throws Exception {
    createTopics(1, "a");
    MigrationOperator operator =
        new MigrationOperator(source.getNameServer(), getTargetAddress(), List.of(topic), TIMEOUT);
    try (operator) {
      operator.pressEnter();
      operator.awaitPrompt("Stop the producers");
    }

    assertThat(operator.awaitExitCode()).isOne();
    assertThat(operator.getOutput()).noneMatch(line -> line.startsWith("Moved"));
  }

  /** Like a failover to a lagging replica, creating the topic again reuses the queue's offsets. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void failsIfTheSourceReplacesCopiedMessages(int newEndOffset) throws Exception {
    createTopics(1, "a");
    sendToBroker(createMessage("truncated"), "a");
    sendToBroker(createMessage("truncated"), "a");
    awaitEndOffset(getQueue("a"), 2);
    CompletableFuture<Void> pause = new CompletableFuture<>();
    CompletableFuture<Void> resumption = new CompletableFuture<>();
    MigrationOperator operator =
        addResource(
            new MigrationOperator(
                source.getNameServer(),
                getTargetAddress(),
                List.of(topic),
                TIMEOUT,
                line -> {
                  if (line.startsWith("Stop the producers")) {
                    pause.complete(null);
                    resumption.join();
                  }
                }));
    pause.get();

    sourceApi.deleteTopicInBroker(source.getBrokerAddress("a"), topic, TIMEOUT_MS);
    createSourceTopic(topic, "a", 1);
    for (int offset = 0; offset < newEndOffset; offset++) {
      assertThat(sendToBroker(createMessage("new"), "a").getQueueOffset()).isEqualTo(offset);
    }
    awaitEndOffset(getQueue("a"), newEndOffset);
    operator.pressEnter();
    operator.close();
    resumption.complete(null);

    assertThat(operator.awaitExitCode()).isOne();
    assertThat(operator.getOutput()).noneMatch(line -> line.startsWith("Moved"));
    assertThat(operator.getOutput().getLast()).contains("no longer has the message at offset 1");
  }

  /** RocketMQ's client reads its TLS settings once per JVM, so the command has its own. */
  @Test
  void verifiesTheCertificatesOfASecuredTarget(@TempDir Path directory) throws Exception {
    createSourceTopic(topic, "a", 1);
    awaitRoute(1);
    sendToBroker(createMessage("backlog"), "a");
    awaitEndOffset(getQueue("a"), 1);
    Path secured = directory.resolve("secured");
    Path other = directory.resolve("other");
    LocalCluster.builder(other).secure().build();
    try (LocalCluster cluster =
        LocalCluster.builder(secured)
            .secure()
            .memoryBudget(256L << 20)
            .diskBudget(256L << 20)
            .budgets(new Settings().set(Setting.ROCKETMQ_DRAIN_TIME, "0s"))
            .start()) {
      Secret secret = Secret.generateRandom();
      Credentials admin = Credentials.readFile(secured.resolve("admin.credentials"));
      try (PomeloClient client =
          PomeloClient.builder().servers(cluster.getServers()).credentials(admin).build()) {
        client.newAdminClient().createTopic(topic, 1);
        client
            .newAdminClient()
            .getCredentials()
            .createCredential("migration", secret, List.of(Permission.ADMIN), Quotas.NONE);
      }

      assertThat(runSecuredMigration(cluster, secret, other)).contains("error: found no route");
      assertThat(runSecuredMigration(cluster, secret, secured))
          .contains("Copied 1 messages", "The migration is complete");
    }
  }

  /** Returns the output of a command that trusts the authority of {@code clusterDirectory}. */
  private String runSecuredMigration(LocalCluster cluster, Secret secret, Path clusterDirectory)
      throws Exception {
    Path log = clusterDirectory.resolve("migration.log");
    ProcessBuilder command =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-Drocketmq.log.root=" + clusterDirectory,
                "-Dtls.test.mode.enable=false",
                "-Dtls.client.authServer=true",
                "-Dtls.client.trustCertPath=" + clusterDirectory.resolve("authority/ca.crt"),
                "--class-path",
                System.getProperty("java.class.path"),
                MigrateCommand.class.getName(),
                "--source=" + source.getNameServer(),
                "--target=" + cluster.getConfigs().getFirst().rocketMqAddress(),
                "--target-tls",
                topic)
            .redirectInput(Files.writeString(clusterDirectory.resolve("input"), "\n\n").toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile());
    command.environment().put("TARGET_ACCESS_KEY", "migration");
    command.environment().put("TARGET_SECRET_KEY", secret.value());
    Process process = command.start();
    addResource(process::destroyForcibly);
    process.waitFor();
    return Files.readString(log);
  }

  @Test
  void movesWhatPopConsumersHaveNotAcknowledged() throws Exception {
    createTopics(1, "a", "b");
    for (String body : List.of("revived", "invisible again", "acknowledged later")) {
      sendToBroker(createMessage(body), "a");
    }
    awaitEndOffset(getQueue("a"), 3);
    popMessages("a", 3, 1000);
    MessageQueue popRetries = new MessageQueue(retryTopic + "_" + topic, "a", 0);
    awaitEndOffset(popRetries, 3);
    Map<String, MessageExt> retries = popMessages("a", 3, HOUR_MS);
    acknowledgeMessage(retries.get("acknowledged later"));
    changeInvisibleTime(retries.get("revived"), 1000);
    awaitEndOffset(popRetries, 4);
    MigrationOperator operator = startMigration();
    for (String body : List.of("acknowledged", "invisible", "extended")) {
      sendToBroker(createMessage(body), "b");
    }
    Map<String, MessageExt> popped = popMessages("b", 3, HOUR_MS);
    acknowledgeMessage(popped.get("acknowledged"));
    changeInvisibleTime(popped.get("extended"), 2 * HOUR_MS);
    sendToBroker(createMessage("backlog"), "b");
    DefaultMQPullConsumer reader = startReader(source.getNameServer());
    awaitAssertion(() -> assertThat(reader.fetchConsumeOffset(getQueue("b"), true)).isEqualTo(3));
    awaitEndOffset(getQueue("b"), 4);

    operator.confirmStep("Start the applications");
    operator.confirmStep("complete");

    awaitDeliveries("backlog 0", "revived 2");
    assertPendingRetries("invisible 1", "extended 1", "invisible again 2");
    assertThat(operator.getOutput()).anyMatch(line -> line.startsWith("Moved 4 pending"));
  }

  @ParameterizedTest
  @CsvSource({"a, 2", "b, 1"})
  void failsIfTheSourceGetsAnotherQueue(String brokerName, int queueCount) throws Exception {
    createTopics(1, "a");
    MigrationOperator operator = startMigration();

    createSourceTopic(topic, brokerName, queueCount);
    awaitRoute(2);
    producer.send(createMessage("added"), new MessageQueue(topic, brokerName, queueCount - 1));

    operator.confirmStep("error: ");
    assertThat(operator.getOutput().getLast()).contains("the queues of topic '" + topic + "'");
    assertThat(operator.awaitExitCode()).isOne();
  }

  @Test
  void movesOffsetsToATopicThatWasCreatedAgain() throws Exception {
    targetAdmin.createTopic(topic, 2);
    targetAdmin.deleteTopic(topic);
    createTopics(1, "a", "b");
    sendToBroker(createMessage("consumed"), "a");
    sendToBroker(createMessage("backlog"), "a");
    awaitEndOffset(getQueue("a"), 2);
    commitOffset(getQueue("a"), 0);
    MigrationOperator operator = startMigration();
    commitOffset(getQueue("a"), 1);

    operator.confirmStep("Start the applications");
    operator.confirmStep("complete");

    awaitDeliveries("backlog 0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void movesTheSettingsOfAConsumerGroup(boolean isEnabledOnSource) throws Exception {
    createTopics(1, "a", "b");
    commitOffset(getQueue("a"), 0);
    SubscriptionGroupConfig config = new SubscriptionGroupConfig();
    config.setGroupName(group);
    config.setConsumeMessageOrderly(true);
    config.setConsumeEnable(isEnabledOnSource);
    config.setRetryMaxTimes(3);
    config
        .getGroupRetryPolicy()
        .setCustomizedRetryPolicy(new CustomizedRetryPolicy(new long[] {1000, 7000}));
    sourceApi.createSubscriptionGroup(source.getBrokerAddress("b"), config, TIMEOUT_MS);

    (isEnabledOnSource ? startMigration() : startMigration("--enable-disabled-groups"))
        .confirmStep("Start the applications");

    SubscriptionGroupConfig moved =
        sourceApi
            .getAllSubscriptionGroup(getTargetAddress(), TIMEOUT_MS)
            .getSubscriptionGroupTable()
            .getOrDefault(group, new SubscriptionGroupConfig());
    assertThat(moved.isConsumeMessageOrderly()).as("the group is FIFO").isTrue();
    assertThat(moved.getRetryMaxTimes()).isEqualTo(3);
    assertThat(moved.getGroupRetryPolicy().getCustomizedRetryPolicy().getNext())
        .containsExactly(1000, 7000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesToEnableADisabledConsumerGroup(boolean isDisabledDuringCopy) throws Exception {
    createTopics(1, "a", "b");
    commitOffset(getQueue("a"), 0);
    SubscriptionGroupConfig config = new SubscriptionGroupConfig();
    config.setGroupName(group);
    config.setConsumeEnable(isDisabledDuringCopy);
    sourceApi.createSubscriptionGroup(source.getBrokerAddress("b"), config, TIMEOUT_MS);
    MigrationOperator operator = startCommand();
    if (isDisabledDuringCopy) {
      operator.awaitPrompt("Stop the producers");
      config.setConsumeEnable(false);
      sourceApi.createSubscriptionGroup(source.getBrokerAddress("b"), config, TIMEOUT_MS);
      operator.pressEnter();
    }

    operator.awaitPrompt("error: ");

    assertThat(operator.getOutput().getLast()).contains("consumeEnable=false", group);
    assertThat(operator.awaitExitCode()).isOne();
  }

  @Test
  void movesDeadLetters() throws Exception {
    createTopics(1, "a", "b");
    failMessage(sendToBroker(createMessage("first"), "a"), DEAD_LETTER_LEVEL);
    MigrationOperator operator = startMigration();
    failMessage(sendToBroker(createMessage("second"), "b"), DEAD_LETTER_LEVEL);
    awaitEndOffset(new MessageQueue("%DLQ%" + group, "b", 0), 1);

    operator.confirmStep("Start the applications");
    operator.confirmStep("complete");

    DefaultMQPushConsumer consumer = createPushConsumer(createName("readers"));
    consumer.setNamesrvAddr(getTargetAddress());
    consumer.setConsumeFromWhere(ConsumeFromWhere.CONSUME_FROM_FIRST_OFFSET);
    consumer.unsubscribe(topic);
    consumer.subscribe("%DLQ%" + group, "*");
    List<MessageExt> deadLetters = consumeConcurrently(consumer);
    awaitBodies(deadLetters, List.of("first", "second"));
    assertThat(deadLetters)
        .extracting(deadLetter -> deadLetter.getProperty(MessageConst.PROPERTY_RETRY_TOPIC))
        .containsExactly(topic, topic);
  }

  /** A consumer stores a retry like this one itself if its broker does not answer. */
  @Test
  void movesRetriesFromEveryQueueAndBroker() throws Exception {
    createTopics(1, "a");
    commitOffset(getQueue("a"), 0);
    createSourceTopic(retryTopic, "a", 2);
    createSourceTopic(retryTopic, "b", 1);
    producer.send(createRetry("second queue"), new MessageQueue(retryTopic, "a", 1));
    awaitAssertion(() -> assertThat(producer.fetchPublishMessageQueues(retryTopic)).hasSize(3));
    producer.send(createRetry("due"), new MessageQueue(retryTopic, "b", 0));
    Message delayed = createRetry("delayed");
    delayed.setDelayTimeLevel(HOUR_LEVEL);
    producer.send(delayed, new MessageQueue(retryTopic, "b", 0));
    MigrationOperator operator = startMigration();

    operator.confirmStep("Start the applications");
    operator.confirmStep("complete");

    awaitDeliveries("second queue 1", "due 1");
    assertPendingRetries("delayed 1");
  }

  @Test
  void retryKeepsItsAttemptCountIfTheTargetFirstRefusesIt() throws Exception {
    createTopics(1, "a");
    failMessage(sendToBroker(createMessage("retried"), "a"), HOUR_LEVEL);
    targetAdmin.createTopic(retryTopic, 1, TopicSettings.NONE.withBacklogQuotaBytes(1024));
    PomeloClient client = addResource(PomeloClient.builder().servers(target.getServers()).build());
    Producer filler = addResource(client.newProducer());
    awaitAssertion(
        () ->
            assertThatThrownBy(
                    () ->
                        filler.send(
                            io.pomelo.client.Message.builder(retryTopic)
                                .body(new byte[2048])
                                .build()))
                .hasMessageContaining("backlog-quota"));
    MigrationOperator operator = startMigration();

    operator.pressEnter();
    // The command repeats the refused send each second.
    Thread.sleep(3000);
    targetAdmin.alterTopic(retryTopic, TopicSettings.NONE.withBacklogQuotaBytes(1 << 20));
    operator.awaitPrompt("Start the applications");

    assertPendingRetries("retried 1");
  }

  @Test
  void consumedCopiesDoNotCountTowardTheBacklogQuota() throws Exception {
    createSourceTopic(topic, "a", 1);
    awaitRoute(1);
    targetAdmin.createTopic(topic, 1, TopicSettings.NONE.withBacklogQuotaBytes(100_000));
    commitOffset(getQueue("a"), 0);
    MigrationOperator operator = startMigration();
    sendToBroker(createMessage("x".repeat(200_000)), "a");
    commitOffset(getQueue("a"), 1);
    // The target compares the backlog with the quota once a second.
    Thread.sleep(4000);
    sendToBroker(createMessage("backlog"), "a");
    awaitEndOffset(getQueue("a"), 2);

    operator.confirmStep("Start the applications");
    operator.confirmStep("complete");

    awaitDeliveries("backlog 0");
  }

  @Test
  void movesATimerThatTheSourceStoresAfterTheSwitch() throws Exception {
    createTopics(1, "a");
    commitOffset(getQueue("a"), 0);
    MigrationOperator operator = startMigration();
    operator.confirmStep("Start the applications");

    sendToBroker(createMessage("timer", "TIMER_DELAY_SEC", 10), "a");
    sendToBroker(createMessage("plain"), "a");
    awaitEndOffset(getQueue("a"), 1);
    operator.confirmStep("complete");

    awaitDeliveries("plain 0", "timer 0");
  }

  @Test
  void waitsForUndecidedTransactions() throws Exception {
    createTopics(1, "a");
    commitOffset(getQueue("a"), 0);
    AtomicReference<LocalTransactionState> decision =
        new AtomicReference<>(LocalTransactionState.UNKNOW);
    TransactionMQProducer transactions = new TransactionMQProducer(createName("producers"));
    transactions.setTransactionListener(
        new TransactionListener() {
          @Override
          public LocalTransactionState executeLocalTransaction(Message message, Object argument) {
            return decision.get();
          }

          @Override
          public LocalTransactionState checkLocalTransaction(MessageExt message) {
            return decision.get();
          }
        });
    startProducer(transactions, source.getNameServer())
        .sendMessageInTransaction(createMessage("late commit"), null);
    MigrationOperator operator = startMigration();
    operator.confirmStep("Start the applications");

    operator.confirmStep("undecided transactions");
    decision.set(LocalTransactionState.COMMIT_MESSAGE);
    operator.awaitPrompt("complete");

    awaitDeliveries("late commit 0");
  }

  private static String getTargetAddress() {
    return target.getConfigs().getFirst().rocketMqAddress().toString();
  }

  private static void configureClient(ClientConfig client, String nameServer) {
    configureClient(client);
    client.setNamesrvAddr(nameServer);
    client.setMqClientApiTimeout((int) TIMEOUT_MS);
  }

  private <T extends DefaultMQProducer> T startProducer(T client, String nameServer)
      throws Exception {
    configureClient(client, nameServer);
    client.setSendMsgTimeout((int) TIMEOUT_MS);
    client.start();
    addResource(client::shutdown);
    return client;
  }

  private DefaultMQPullConsumer startReader(String nameServer) throws Exception {
    DefaultMQPullConsumer reader = new DefaultMQPullConsumer(group);
    configureClient(reader, nameServer);
    reader.start();
    addResource(reader::shutdown);
    return reader;
  }

  private MigrationOperator startMigration(String... options) throws Exception {
    MigrationOperator operator = startCommand(options);
    operator.awaitPrompt("Stop the producers");
    return operator;
  }

  private MigrationOperator startCommand(String... options) throws Exception {
    List<String> arguments = Stream.concat(Stream.of(options), Stream.of(topic)).toList();
    return addResource(
        new MigrationOperator(source.getNameServer(), getTargetAddress(), arguments, TIMEOUT));
  }

  private void createTopics(int queuesPerBroker, String... brokerNames) throws Exception {
    for (String brokerName : brokerNames) {
      createSourceTopic(topic, brokerName, queuesPerBroker);
    }
    awaitRoute(queuesPerBroker * brokerNames.length);
    targetAdmin.createTopic(topic, queuesPerBroker * brokerNames.length);
  }

  private void createSourceTopic(String name, String brokerName, int queueCount) throws Exception {
    sourceApi.createTopic(
        source.getBrokerAddress(brokerName),
        "TBW102",
        new TopicConfig(name, queueCount, queueCount),
        TIMEOUT_MS);
  }

  private void awaitRoute(int queueCount) {
    awaitAssertion(() -> assertThat(producer.fetchPublishMessageQueues(topic)).hasSize(queueCount));
    producer
        .getDefaultMQProducerImpl()
        .getMqClientFactory()
        .updateTopicRouteInfoFromNameServer(topic);
  }

  private MessageQueue getQueue(String brokerName) {
    return new MessageQueue(topic, brokerName, 0);
  }

  private SendResult sendToBroker(Message message, String brokerName) throws Exception {
    return producer.send(message, getQueue(brokerName));
  }

  private static SendResult sendToSelectedQueue(DefaultMQProducer client, Message message)
      throws Exception {
    return client.send(message, new SelectMessageQueueByHash(), 3);
  }

  private Message createRetry(String body) {
    Message retry = createMessage(body, MessageConst.PROPERTY_RETRY_TOPIC, topic);
    retry.setTopic(retryTopic);
    MessageAccessor.setReconsumeTime(retry, "1");
    return retry;
  }

  private void commitOffset(MessageQueue queue, long offset) throws Exception {
    UpdateConsumerOffsetRequestHeader request = new UpdateConsumerOffsetRequestHeader();
    request.setConsumerGroup(group);
    request.setTopic(topic);
    request.setQueueId(queue.getQueueId());
    request.setCommitOffset(offset);
    sourceApi.updateConsumerOffset(
        source.getBrokerAddress(queue.getBrokerName()), request, TIMEOUT_MS);
  }

  /** Reports a message as failed and commits the offset behind it, as a push consumer does. */
  private void failMessage(SendResult sent, int delayLevel) throws Exception {
    MessageQueue queue = sent.getMessageQueue();
    awaitEndOffset(queue, sent.getQueueOffset() + 1);
    MessageExt message =
        startReader(source.getNameServer())
            .pull(queue, "*", sent.getQueueOffset(), 1, TIMEOUT_MS)
            .getMsgFoundList()
            .getFirst();
    String brokerName = queue.getBrokerName();
    sourceApi.consumerSendMessageBack(
        source.getBrokerAddress(brokerName),
        brokerName,
        message,
        group,
        delayLevel,
        TIMEOUT_MS,
        16);
    commitOffset(queue, sent.getQueueOffset() + 1);
  }

  /** RocketMQ indexes a broker's messages in order, and only after it has acknowledged them. */
  private void awaitEndOffset(MessageQueue queue, long endOffset) {
    awaitAssertion(() -> assertThat(producer.maxOffset(queue)).isGreaterThanOrEqualTo(endOffset));
  }

  private List<MessageExt> consumeTarget() throws Exception {
    DefaultMQPushConsumer consumer = createPushConsumer(group);
    consumer.setNamesrvAddr(getTargetAddress());
    return consumeConcurrently(consumer);
  }

  /** Each expected delivery is a body and a reconsume count. */
  private void awaitDeliveries(String... expected) throws Exception {
    List<MessageExt> received = consumeTarget();
    awaitAssertion(
        () ->
            assertThat(received)
                .extracting(message -> getBody(message) + " " + message.getReconsumeTimes())
                .containsOnly(expected));
    assertThat(received).extracting(MessageExt::getTopic).containsOnly(topic);
  }

  /** Each expected retry is a body and a reconsume count, and had a delay of at least an hour. */
  private void assertPendingRetries(String... expected) {
    List<MessageDetails> retries =
        targetAdmin.getMessages().findTimers(MessageQuery.ALL.withTopic(retryTopic)).readPage(100);
    assertThat(retries)
        .as("pending retries")
        .allMatch(retry -> retry.deliverAtMs() > System.currentTimeMillis() + HOUR_MS * 3 / 4)
        .allMatch(retry -> topic.equals(retry.properties().get(MessageConst.PROPERTY_RETRY_TOPIC)))
        .extracting(
            retry ->
                new String(retry.body(), UTF_8)
                    + " "
                    + retry.properties().get("rocketmq.envelope").split(" ", -1)[3])
        .containsExactlyInAnyOrder(expected);
  }

  /** Receives {@code count} messages as RocketMQ's gRPC proxy does, and returns them by body. */
  private Map<String, MessageExt> popMessages(String brokerName, int count, long invisibleTimeMs) {
    Map<String, MessageExt> messages = new HashMap<>();
    awaitAssertion(
        () -> {
          PopMessageRequestHeader request = new PopMessageRequestHeader();
          request.setConsumerGroup(group);
          request.setTopic(topic);
          request.setQueueId(-1);
          request.setMaxMsgNums(count - messages.size());
          request.setInvisibleTime(invisibleTimeMs);
          request.setInitMode(ConsumeInitMode.MIN);
          request.setBornTime(System.currentTimeMillis());
          CompletableFuture<PopResult> result = new CompletableFuture<>();
          sourceApi.popMessageAsync(
              brokerName,
              source.getBrokerAddress(brokerName),
              request,
              TIMEOUT_MS,
              new PopCallback() {
                @Override
                public void onSuccess(PopResult response) {
                  result.complete(response);
                }

                @Override
                public void onException(Throwable failure) {
                  result.completeExceptionally(failure);
                }
              });
          assertThat(result.join().getPopStatus()).isEqualTo(PopStatus.FOUND);
          result
              .join()
              .getMsgFoundList()
              .forEach(message -> messages.put(getBody(message), message));
          assertThat(messages).hasSize(count);
        });
    return messages;
  }

  private void acknowledgeMessage(MessageExt message) throws Exception {
    AckMessageRequestHeader request = new AckMessageRequestHeader();
    request.setConsumerGroup(group);
    request.setTopic(getPoppedTopic(message));
    request.setQueueId(message.getQueueId());
    request.setOffset(message.getQueueOffset());
    request.setExtraInfo(message.getProperty(MessageConst.PROPERTY_POP_CK));
    AckFuture result = new AckFuture();
    sourceApi.ackMessageAsync(
        source.getBrokerAddress(message.getBrokerName()), TIMEOUT_MS, result, request);
    assertThat(result.join().getStatus()).isEqualTo(AckStatus.OK);
  }

  private void changeInvisibleTime(MessageExt message, long invisibleTimeMs) throws Exception {
    ChangeInvisibleTimeRequestHeader request = new ChangeInvisibleTimeRequestHeader();
    request.setConsumerGroup(group);
    request.setTopic(getPoppedTopic(message));
    request.setQueueId(message.getQueueId());
    request.setOffset(message.getQueueOffset());
    request.setExtraInfo(message.getProperty(MessageConst.PROPERTY_POP_CK));
    request.setInvisibleTime(invisibleTimeMs);
    AckFuture result = new AckFuture();
    sourceApi.changeInvisibleTimeAsync(
        message.getBrokerName(),
        source.getBrokerAddress(message.getBrokerName()),
        request,
        TIMEOUT_MS,
        result);
    assertThat(result.join().getStatus()).isEqualTo(AckStatus.OK);
  }

  private String getPoppedTopic(MessageExt message) {
    return ExtraInfoUtil.getRealTopic(
        ExtraInfoUtil.split(message.getProperty(MessageConst.PROPERTY_POP_CK)), topic, group);
  }

  private static final class AckFuture extends CompletableFuture<AckResult> implements AckCallback {
    @Override
    public void onSuccess(AckResult result) {
      complete(result);
    }

    @Override
    public void onException(Throwable failure) {
      completeExceptionally(failure);
    }
  }
}
