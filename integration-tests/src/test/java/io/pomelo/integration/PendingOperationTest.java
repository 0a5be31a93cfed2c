package io.pomelo.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.pomelo.client.AdminClient;
import io.pomelo.client.ConsumerGroupAdmin;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.ResetPlan;
import io.pomelo.client.ResetTarget;
import io.pomelo.client.SubscriptionTotals;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.server.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A reset to the latest waits for broker group 1, while an operator makes other changes. */
@Timeout(300)
class PendingOperationTest {
  private static final String TOPIC = "orders";
  private static final String LOCAL_TOPIC = "audit";
  private static final String GROUP = "stock";
  private static final int MESSAGE_COUNT = 64;
  private static final int QUEUED_RESET_COUNT = 10;
  private static final List<Integer> STOPPED_NODE_IDS = List.of(3, 4, 5);

  @TempDir Path directory;

  private LocalCluster cluster;
  private PomeloClient client;
  private AdminClient admin;
  private ConsumerGroupAdmin groups;

  @BeforeEach
  void startReset() throws IOException, InterruptedException {
    cluster = TestClusters.startCluster(directory, 2);
    client = PomeloClient.builder().servers(cluster.getServers()).build();
    admin = client.newAdminClient();
    groups = admin.getConsumerGroups();
    assertThat(admin.createTopic(LOCAL_TOPIC, 1).listGroupIds()).containsExactly(0);
    admin.createTopic(TOPIC, 4);
    client.newConsumer(GROUP).topics(TOPIC, LOCAL_TOPIC).start(_ -> {}).close();
    sendMessages(TOPIC);
    ResetPlan plan = groups.planReset(GROUP, TOPIC, ResetTarget.toLatest());
    // A reset needs all groups at its start, so the crash must find some in the controller's queue.
    try (PomeloClient caller = PomeloClient.builder().servers(cluster.getServers()).build()) {
      ConsumerGroupAdmin callerGroups = caller.newAdminClient().getConsumerGroups();
      CountDownLatch successes = new CountDownLatch(QUEUED_RESET_COUNT);
      IntStream.range(0, QUEUED_RESET_COUNT)
          .forEach(_ -> repeatReset(callerGroups, plan, successes));
      successes.await();
      cluster.killNodes(STOPPED_NODE_IDS);
    }
    awaitAssertion(
        () ->
            assertThat(admin.listOperations())
                .anyMatch(operation -> !operation.waitCause().isEmpty()));
  }

  @AfterEach
  void stopCluster() throws IOException {
    client.close();
    cluster.close();
  }

  @Test
  void queuedResetDoesNotRestoreADeletedSubscription() throws Exception {
    ResetPlan plan = groups.planReset(GROUP, LOCAL_TOPIC, ResetTarget.toLatest());
    // Only this reset has a single queue.
    assertThat(catchThrowable(() -> groups.applyReset(plan))).hasMessageContaining("continues");
    assertThat(admin.listOperations()).anyMatch(operation -> operation.totalCount() == 1);
    groups.deleteSubscription(GROUP, LOCAL_TOPIC);

    finishReset();

    assertThat(groups.listSubscriptions(GROUP))
        .as("subscriptions after the deletion")
        .map(SubscriptionTotals::topic)
        .containsExactly(TOPIC);
  }

  @Test
  void resetSkipsNothingOfARecreatedTopic() throws Exception {
    // Only a topic without a queue in the stopped group can be recreated while its reset waits.
    sendMessages(LOCAL_TOPIC);
    ResetPlan plan = groups.planReset(GROUP, LOCAL_TOPIC, ResetTarget.toLatest());
    assertThat(catchThrowable(() -> groups.applyReset(plan))).hasMessageContaining("continues");
    admin.deleteTopic(LOCAL_TOPIC);
    admin.createTopic(LOCAL_TOPIC, 1);
    assertThat(admin.listOperations()).anyMatch(operation -> operation.totalCount() == 1);

    finishReset();

    sendMessages(LOCAL_TOPIC);
    Set<String> keys = ConcurrentHashMap.newKeySet();
    try (var _ = client.newConsumer(GROUP).topics(LOCAL_TOPIC).start(m -> keys.add(m.getKey()))) {
      awaitAssertion(() -> assertThat(keys).hasSize(MESSAGE_COUNT));
    }
  }

  @Test
  void resetFollowsARemovalAndACrashOfAllNodes() throws Exception {
    admin.getGrowth().setGroupStatus(1, GroupStatus.DRAINING);
    cluster.killNodes(cluster.listNodeIds());

    finishReset();

    awaitAssertion(() -> assertThat(admin.describeTopic(TOPIC).listGroupIds()).containsExactly(0));
    sendMessages(TOPIC);
    assertThat(groups.listSubscriptions(GROUP))
        .filteredOn(totals -> totals.topic().equals(TOPIC))
        .map(SubscriptionTotals::lag)
        .containsExactly((long) MESSAGE_COUNT);
  }

  /** Stops at the first failure. */
  private static void repeatReset(
      ConsumerGroupAdmin caller, ResetPlan plan, CountDownLatch successes) {
    var _ =
        caller
            .applyResetAsync(plan)
            .thenRun(
                () -> {
                  successes.countDown();
                  repeatReset(caller, plan, successes);
                });
  }

  private void finishReset() throws IOException, InterruptedException {
    cluster.startNodes();
    awaitAssertion(() -> assertThat(admin.listOperations()).isEmpty());
  }

  private void sendMessages(String topic) {
    try (Producer producer = client.newProducer()) {
      IntStream.range(0, MESSAGE_COUNT)
          .forEach(index -> producer.send(Message.builder(topic).key("key-" + index).build()));
    }
  }

  private static void awaitAssertion(ThrowingRunnable assertion) {
    Awaitility.await()
        .atMost(Duration.ofSeconds(70))
        .pollInSameThread()
        .dontCatchUncaughtExceptions()
        .ignoreExceptions()
        .untilAsserted(assertion);
  }
}
