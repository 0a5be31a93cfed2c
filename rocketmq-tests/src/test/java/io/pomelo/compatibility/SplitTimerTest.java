package io.pomelo.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.AdminClient;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.protocol.ExpectedFailure;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.rocketmq.client.ClientConfig;
import org.apache.rocketmq.client.consumer.DefaultLitePullConsumer;
import org.apache.rocketmq.client.consumer.DefaultMQPullConsumer;
import org.apache.rocketmq.client.consumer.DefaultMQPushConsumer;
import org.apache.rocketmq.client.consumer.PullStatus;
import org.apache.rocketmq.client.consumer.listener.ConsumeConcurrentlyStatus;
import org.apache.rocketmq.client.consumer.listener.MessageListenerConcurrently;
import org.apache.rocketmq.client.impl.MQClientManager;
import org.apache.rocketmq.client.impl.factory.MQClientInstance;
import org.apache.rocketmq.common.consumer.ConsumeFromWhere;
import org.apache.rocketmq.common.message.MessageExt;
import org.apache.rocketmq.common.message.MessageQueue;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/**
 * A split moves the keys of some timers to new queues. A consumer queries its route only when the
 * test tells it to.
 */
@Isolated
@SuppressWarnings("deprecation")
@Tag("latency")
class SplitTimerTest extends Scenario {
  private static final Duration MAX_TIMER_DELAY = Duration.ofSeconds(5);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  private final List<MQClientInstance> instances = new ArrayList<>();
  private final Map<String, List<MessageExt>> receivedByGroup = new LinkedHashMap<>();
  private String nameServer;
  private AdminClient admin;
  private Producer producer;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    Assumptions.assumeTrue(TestCluster.isPomelo(), "RocketMQ cannot split queues");
    LocalCluster cluster =
        addResource(
            LocalCluster.builder(directory.resolve("cluster"))
                .memoryBudget(256L << 20)
                .diskBudget(512L << 20)
                .budgets(new Settings().set(Setting.ROCKETMQ_DRAIN_TIME, "0s"))
                .start());
    TestCluster.setSplitDelay(cluster, "8s");
    nameServer = cluster.getConfigs().getFirst().rocketMqAddress().toString();
    PomeloClient client =
        addResource(
            PomeloClient.builder()
                .servers(cluster.getServers())
                .requestTimeout(REQUEST_TIMEOUT)
                .build());
    admin = client.newAdminClient();
    producer = addResource(client.newProducer());
    admin.createTopic(topic, 2);
  }

  @Test
  void timersAreOnTimeDuringAndAfterASplit() throws Exception {
    startMember("member-b");
    startMember("member-a");
    receivedByGroup.put(
        "orderly",
        consumeOrderly(
            connectClient(createPushConsumer(group + "-orderly")), new CopyOnWriteArrayList<>()));
    for (ConsumeFromWhere start :
        List.of(
            ConsumeFromWhere.CONSUME_FROM_LAST_OFFSET,
            ConsumeFromWhere.CONSUME_FROM_FIRST_OFFSET)) {
      DefaultMQPushConsumer consumer = connectClient(createBroadcastConsumer());
      consumer.setConsumeFromWhere(start);
      consumer.setConsumerGroup(group + "-" + start);
      receivedByGroup.put("broadcast " + start, consumeConcurrently(consumer));
    }
    startLitePullConsumer("CLUSTERING");
    startLitePullConsumer("BROADCASTING");
    List<String> first = sendTimers("first", Instant.now());
    receivedByGroup.values().forEach(received -> awaitBodies(received, first));
    // By then, the members' first rebalances have ended.
    checkTimers("before", Instant.now().plusSeconds(6));
    for (String name : List.of(group, group + "-orderly", group + "-CLUSTERING")) {
      awaitAssertion(
          () ->
              assertThat(admin.getConsumerGroups().listSubscriptions(name))
                  .isNotEmpty()
                  .allMatch(subscription -> subscription.lag() == 0));
    }
    receivedByGroup.values().forEach(List::clear);
    DefaultMQPullConsumer tool = startTool();

    CompletableFuture<?> split = admin.getGrowth().raiseQueueCountAsync(topic, 4);
    awaitAssertion(() -> assertThat(tool.fetchSubscribeMessageQueues(topic)).hasSize(4));
    // With its new route, member-b would give queue 1 to member-a, whose route says otherwise.
    updateRoute(instances.getFirst());
    List<String> expected = new ArrayList<>(checkTimers("during", Instant.now().plusSeconds(1)));
    instances.forEach(this::updateRoute);
    assertThat(tool.pull(new MessageQueue(topic, "group-0", 3), "*", 0, 1).getPullStatus())
        .isEqualTo(PullStatus.NO_NEW_MSG);
    assertThat(split).as("the split after the route queries").isNotDone();
    split.join();
    expected.addAll(checkTimers("after", Instant.now()));

    receivedByGroup.forEach(
        (name, received) -> {
          assertThat(received).extracting(MessageExt::getQueueId).containsOnly(0, 1, 2, 3);
          assertThat(getBodies(received)).as("messages of %s", name).isSubsetOf(expected);
        });
  }

  @Test
  @ExpectedFailure(bug = "remoting-timers-late-after-rebalance", message = "during the split")
  void timersAreOnTimeIfAMemberJoinsDuringTheDelay() throws Exception {
    startMember("member-a");
    checkTimers("before", Instant.now());
    // A node reports its consumers to its replica shortly after their heartbeat.
    awaitAssertion(
        () ->
            assertThat(admin.getConsumerGroups().listSubscriptions(group))
                .anyMatch(subscription -> subscription.memberCount() == 1));
    var _ = admin.getGrowth().raiseQueueCountAsync(topic, 4);
    DefaultMQPullConsumer tool = startTool();
    awaitAssertion(() -> assertThat(tool.fetchSubscribeMessageQueues(topic)).hasSize(4));

    // Member-a then keeps queue 0 of its two, and member-b takes queues 2 and 3 of its four.
    startMember("member-b");
    awaitAssertion(
        () -> assertThat(instances.getFirst().findConsumerIdList(topic, group)).hasSize(2));
    instances.getFirst().doRebalance();

    checkTimers("during", Instant.now());
  }

  @Test
  @ExpectedFailure(bug = "remoting-timers-late-after-rebalance", message = "after the split")
  void timersAreOnTimeIfAMemberMissesTheDelay() throws Exception {
    startMember("member-a");
    awaitBodies(receivedByGroup.get("concurrent"), sendTimers("before", Instant.now()));

    admin.getGrowth().raiseQueueCount(topic, 4);

    checkTimers("after", Instant.now());
  }

  @Test
  void memberThatMissesTheDelayGetsAChildsTimersAfterItsNextRouteQuery() throws Exception {
    startMember("member-a");
    List<MessageExt> received = receivedByGroup.get("concurrent");
    awaitBodies(received, sendTimers("before", Instant.now()));
    admin.getGrowth().raiseQueueCount(topic, 4);

    List<String> bodies = sendTimers("after", Instant.now());

    awaitAssertion(
        () -> {
          updateRoute(instances.getFirst());
          assertThat(getBodies(received)).containsAll(bodies);
        });
    assertThat(received).extracting(MessageExt::getQueueId).containsOnly(0, 1, 2, 3);
  }

  private DefaultMQPullConsumer startTool() throws Exception {
    DefaultMQPullConsumer tool = new DefaultMQPullConsumer(group + "-tool");
    configureClient(tool);
    tool.setNamesrvAddr(nameServer);
    tool.start();
    addResource(tool::shutdown);
    return tool;
  }

  private void updateRoute(MQClientInstance instance) {
    instance.updateTopicRouteInfoFromNameServer(topic);
    instance.doRebalance();
  }

  private List<String> checkTimers(String prefix, Instant dueTime) {
    List<String> bodies = sendTimers(prefix, dueTime);
    Awaitility.await()
        .atMost(Duration.between(Instant.now(), dueTime.plus(MAX_TIMER_DELAY)))
        .dontCatchUncaughtExceptions()
        .untilAsserted(
            () ->
                receivedByGroup.forEach(
                    (name, received) ->
                        assertThat(getBodies(received))
                            .as("timers of %s, %s the split", name, prefix)
                            .containsAll(bodies)));
    return bodies;
  }

  private List<String> sendTimers(String prefix, Instant dueTime) {
    List<String> bodies = new ArrayList<>();
    for (String key : createBodies(32)) {
      bodies.add(prefix + "-" + key);
      producer.send(
          Message.builder(topic).key(key).body(bodies.getLast()).deliverAt(dueTime).build());
    }
    return bodies;
  }

  private void startMember(String instanceName) throws Exception {
    DefaultMQPushConsumer consumer = createPushConsumer(group);
    consumer.setInstanceName(instanceName);
    List<MessageExt> received =
        receivedByGroup.computeIfAbsent("concurrent", _ -> new CopyOnWriteArrayList<>());
    consumer.registerMessageListener(
        (MessageListenerConcurrently)
            (messages, _) -> {
              received.addAll(messages);
              return ConsumeConcurrentlyStatus.CONSUME_SUCCESS;
            });
    connectClient(consumer).start();
  }

  private void startLitePullConsumer(String messageModel) throws Exception {
    DefaultLitePullConsumer consumer = new DefaultLitePullConsumer(group + "-" + messageModel);
    configureClient(consumer);
    consumer.setMessageModel(
        Enum.valueOf(consumer.getMessageModel().getDeclaringClass(), messageModel));
    consumer.subscribe(topic, "*");
    consumer.setNamesrvAddr(nameServer);
    consumer.setPollNameServerInterval(600_000);
    consumer.start();
    instances.add(MQClientManager.getInstance().getOrCreateMQClientInstance(consumer));
    instances.getLast().rebalanceImmediately();
    List<MessageExt> received = new CopyOnWriteArrayList<>();
    receivedByGroup.put("lite-pull " + messageModel, received);
    AtomicBoolean isStopped = new AtomicBoolean();
    Thread polling =
        Thread.startVirtualThread(
            () -> {
              while (!isStopped.get()) {
                received.addAll(consumer.poll(100));
              }
            });
    addResource(
        () -> {
          isStopped.set(true);
          polling.join();
          consumer.shutdown();
        });
  }

  private <T extends ClientConfig> T connectClient(T client) {
    client.setNamesrvAddr(nameServer);
    client.setPollNameServerInterval(600_000);
    instances.add(MQClientManager.getInstance().getOrCreateMQClientInstance(client));
    return client;
  }
}
