package io.pomelo.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.AdminClient;
import io.pomelo.client.Consumer;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.SendResult;
import io.pomelo.client.TopicSettings;
import io.pomelo.protocol.growth.GrowthWait;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.server.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Removes a broker group whose backlog does not fit into the other group's disk. */
@Timeout(400)
class MoveDiskSpaceTest {
  private static final String TOPIC = "orders";
  private static final long DISK_BUDGET_BYTES = 256L << 20;
  private static final int BODY_BYTES = 30_000;
  private static final int KEY_COUNT = 200;

  /** Fills about 55% of each group's disk. */
  private static final int ROUND_COUNT = 46;

  @Test
  void removalFinishesOnceTheBacklogIsConsumed(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster =
            LocalCluster.builder(directory.resolve("cluster"))
                .groupCount(2)
                .memoryBudget(256L << 20)
                .diskBudget(DISK_BUDGET_BYTES)
                .start();
        PomeloClient client = PomeloClient.builder().servers(cluster.getServers()).build();
        Producer producer = client.newProducer()) {
      AdminClient admin = client.newAdminClient();
      admin.createTopic(TOPIC, 2, TopicSettings.NONE.withBacklogQuotaBytes(2 * DISK_BUDGET_BYTES));
      client.newConsumer("stock").topics(TOPIC).start(_ -> {}).close();
      Set<String> missingIds = ConcurrentHashMap.newKeySet();
      for (int round = 0; round < ROUND_COUNT; round++) {
        sendToEachKey(producer).forEach(result -> missingIds.add(result.join().getMessageId()));
      }

      admin.getGrowth().setGroupStatus(1, GroupStatus.DRAINING);
      // A first shortage can end when the target has checkpointed or compacted its log.
      createWait("the target's lasting shortage", 120)
          .during(Duration.ofSeconds(15))
          .until(() -> listWaits(admin).toString().contains("disk"));
      try (Consumer _ =
          client
              .newConsumer("stock")
              .topics(TOPIC)
              .start(message -> missingIds.remove(message.getMessageId()))) {
        createWait("the backlog", 120).until(missingIds::isEmpty);
      }

      createWait("the removal", 35)
          .untilAsserted(
              () ->
                  assertThat(admin.describeCluster().getGroups().size())
                      .as("group count, while the removal waits for %s", listWaits(admin))
                      .isEqualTo(1));
    }
  }

  private static List<CompletableFuture<SendResult>> sendToEachKey(Producer producer) {
    return IntStream.range(0, KEY_COUNT)
        .mapToObj(index -> Message.builder(TOPIC).key("key-" + index).body(new byte[BODY_BYTES]))
        .map(message -> producer.sendAsync(message.build()))
        .toList();
  }

  private static List<String> listWaits(AdminClient admin) {
    return admin.getGrowth().describeGrowth().waits().stream()
        .map(GrowthWait::description)
        .toList();
  }

  private static ConditionFactory createWait(String description, int timeoutSeconds) {
    return Awaitility.await(description)
        .atMost(Duration.ofSeconds(timeoutSeconds))
        .pollInSameThread()
        .dontCatchUncaughtExceptions();
  }
}
