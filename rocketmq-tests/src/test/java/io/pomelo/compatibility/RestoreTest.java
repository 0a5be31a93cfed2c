package io.pomelo.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.TopicSettings;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.rocketmq.client.consumer.DefaultMQPullConsumer;
import org.apache.rocketmq.client.consumer.DefaultMQPushConsumer;
import org.apache.rocketmq.client.consumer.PullResult;
import org.apache.rocketmq.common.UtilAll;
import org.apache.rocketmq.common.message.MessageExt;
import org.apache.rocketmq.common.message.MessageQueue;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Consumers that keep running while the cluster returns to an earlier copy of its data. */
@Isolated
class RestoreTest extends Scenario {
  private LocalCluster cluster;

  @TempDir private Path directory;

  @BeforeEach
  void startCluster() throws Exception {
    Assumptions.assumeTrue(TestCluster.isPomelo(), "the scenario needs Pomelo");
    cluster =
        addResource(
            LocalCluster.builder(directory.resolve("cluster"))
                .memoryBudget(256L << 20)
                .diskBudget(256L << 20)
                .budgets(new Settings().set(Setting.ROCKETMQ_DRAIN_TIME, "0s"))
                .start());
    try (PomeloClient client = openClient()) {
      client.newAdminClient().createTopic(topic, 1, TopicSettings.NONE);
    }
  }

  @Test
  @SuppressWarnings("deprecation")
  void consumerWithItsOwnOffsetsSkipsAndRepeatsNothing() throws Exception {
    List<String> saved = sendBodies("saved", 3);
    copyCluster();
    sendBodies("lost", 2);
    MessageQueue queue = new MessageQueue(topic, "group-0", 0);
    DefaultMQPullConsumer consumer = new DefaultMQPullConsumer(group);
    configureClient(consumer);
    consumer.setNamesrvAddr(cluster.getConfigs().getFirst().rocketMqAddress().toString());
    consumer.start();
    addResource(consumer::shutdown);
    long lostOffset = 5;

    for (int count : List.of(4, 6)) {
      restoreStoppedCluster();
      cluster.startNodes();
      List<String> bodies = sendBodies("new" + count, count);
      awaitAssertion(
          () -> assertThat(consumer.pull(queue, "*", 0, 32).getMsgFoundList()).hasSize(3 + count));

      PullResult result = consumer.pull(queue, "*", lostOffset, 32);
      // An offset of the first restore does not show whether that used an older backup.
      List<String> repeated = count == 4 ? List.of() : saved;
      assertThat(getBodies(result.getMsgFoundList()))
          .as("after a lost offset")
          .isEqualTo(Stream.concat(repeated.stream(), bodies.stream()).toList());
      assertThat(getBodies(consumer.pull(queue, "*", 2, 32).getMsgFoundList()))
          .as("after a saved offset")
          .isEqualTo(Stream.concat(Stream.of(saved.getLast()), bodies.stream()).toList());
      lostOffset = result.getNextBeginOffset();
    }
  }

  @Test
  @SuppressWarnings("deprecation")
  void readOfTheLastMessagesReturnsAllOfAShorterQueue() throws Exception {
    List<String> saved = sendBodies("saved", 3);
    copyCluster();
    restoreStoppedCluster();
    cluster.startNodes();
    List<String> added = sendBodies("new", 1);
    MessageQueue queue = new MessageQueue(topic, "group-0", 0);
    DefaultMQPullConsumer consumer = new DefaultMQPullConsumer(group);
    configureClient(consumer);
    consumer.setNamesrvAddr(cluster.getConfigs().getFirst().rocketMqAddress().toString());
    consumer.start();
    addResource(consumer::shutdown);
    awaitAssertion(() -> assertThat(consumer.pull(queue, "*", 0, 32).getMsgFoundList()).hasSize(4));

    long offset = Math.max(consumer.minOffset(queue), consumer.maxOffset(queue) - 1000);

    assertThat(getBodies(consumer.pull(queue, "*", offset, 32).getMsgFoundList()))
        .as("last 1,000 messages")
        .isEqualTo(Stream.concat(saved.stream(), added.stream()).toList());
  }

  @Test
  void survivingConsumersSkipNothing() throws Exception {
    DefaultMQPushConsumer member = createPushConsumer(createName("members"));
    DefaultMQPushConsumer broadcast = createBroadcastConsumer();
    DefaultMQPushConsumer lateBroadcast = createBroadcastConsumer();
    List<MessageExt> lateBroadcastMessages = startConsumer(lateBroadcast);
    List<MessageExt> memberMessages = startConsumer(member);
    List<MessageExt> broadcastMessages = startConsumer(broadcast);
    awaitAssertion(
        () -> {
          sendBodies("saved", 1);
          assertThat(memberMessages).isNotEmpty();
          assertThat(broadcastMessages).isNotEmpty();
          assertThat(lateBroadcastMessages).isNotEmpty();
          try (PomeloClient client = openClient()) {
            assertThat(client.newAdminClient().getConsumerGroups().listSubscriptions())
                .isNotEmpty();
          }
        });
    copyCluster();
    List<String> lost = sendBodies("lost", 10);
    awaitBodies(memberMessages, lost);
    awaitBodies(broadcastMessages, lost);
    awaitBodies(lateBroadcastMessages, lost);
    lateBroadcast.suspend();
    member.suspend();
    broadcast.suspend();

    restoreStoppedCluster();
    // A node's reset request also resumes the member, which can then receive messages at any time.
    memberMessages.clear();
    cluster.startNodes();

    // The broadcast consumer returns before the queue has reached its offset, and the others after.
    List<String> early = sendBodies("early", 5);
    broadcast.resume();
    awaitBodies(broadcastMessages, early);
    List<String> late = sendBodies("late", 10);
    member.resume();
    lateBroadcast.resume();
    awaitBodies(memberMessages, late);
    awaitBodies(lateBroadcastMessages, Stream.concat(early.stream(), late.stream()).toList());
    assertThat(getBodies(memberMessages).stream().filter(body -> !body.startsWith("saved")))
        .isEqualTo(Stream.concat(early.stream(), late.stream()).toList());
  }

  private void copyCluster() throws Exception {
    cluster.close();
    for (int nodeId : cluster.listNodeIds()) {
      copyDirectory(cluster.getDataDirectory(nodeId), directory.resolve("copy-" + nodeId));
    }
    cluster.startNodes();
  }

  private void restoreStoppedCluster() throws Exception {
    cluster.close();
    for (int nodeId : cluster.listNodeIds()) {
      UtilAll.deleteFile(cluster.getDataDirectory(nodeId).toFile());
      copyDirectory(directory.resolve("copy-" + nodeId), cluster.getDataDirectory(nodeId));
    }
    // A restore is dated in whole seconds, and must clearly follow the last consumption.
    Thread.sleep(2000);
  }

  private List<MessageExt> startConsumer(DefaultMQPushConsumer consumer) throws Exception {
    consumer.setNamesrvAddr(cluster.getConfigs().getFirst().rocketMqAddress().toString());
    consumer.setConsumeThreadMin(1);
    consumer.setConsumeThreadMax(1);
    return consumeConcurrently(consumer);
  }

  private PomeloClient openClient() {
    return PomeloClient.builder().servers(cluster.getServers()).build();
  }

  private List<String> sendBodies(String prefix, int count) {
    List<String> bodies = createBodies(count).stream().map(body -> prefix + body).toList();
    try (PomeloClient client = openClient();
        Producer producer = client.newProducer()) {
      bodies.forEach(body -> producer.send(Message.builder(topic).key("key").body(body).build()));
    }
    return bodies;
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }
}
