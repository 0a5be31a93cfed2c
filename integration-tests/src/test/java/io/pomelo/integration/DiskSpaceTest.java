package io.pomelo.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.pomelo.client.AdminClient;
import io.pomelo.client.Consumer;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.ProducerOptions;
import io.pomelo.client.SendResult;
import io.pomelo.client.TopicSettings;
import io.pomelo.client.Transaction;
import io.pomelo.client.TransactionState;
import io.pomelo.server.cluster.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskSpaceTest {
  private static final int DISK_BUDGET_MIB = 256;
  private static final int SMALL_MESSAGE_COUNT = 5000;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir Path directory;

  @Test
  void smallAndProtectedHistoriesSurviveABusyTopicAndALeaderChange() throws Exception {
    try (LocalCluster cluster =
            LocalCluster.builder(directory.resolve("cluster"))
                .memoryBudget(256L << 20)
                .diskBudget((long) DISK_BUDGET_MIB << 20)
                .start();
        PomeloClient client = PomeloClient.builder().servers(cluster.getServers()).build();
        Producer producer = client.newProducer(ProducerOptions.DEFAULT.withSendTimeout(TIMEOUT))) {
      AdminClient admin = client.newAdminClient();
      admin.createTopic("small");
      admin.createTopic("busy");
      admin.createTopic("audit", 8, TopicSettings.NONE.withMinRetention(Duration.ofDays(1)));
      Set<String> auditIds = ConcurrentHashMap.newKeySet();
      try (Consumer _ =
          client.newConsumer("live").topics("small", "busy", "audit").start(_ -> {})) {
        List<String> smallIds = sendMessages(producer, "small", SMALL_MESSAGE_COUNT, 200);
        Transaction transaction =
            client
                .newTransactionProducer("checkout", _ -> TransactionState.UNKNOWN)
                .prepare(Message.builder("small").key("held").body("half").build());
        assertThatThrownBy(
                () -> {
                  for (int i = 0; i < DISK_BUDGET_MIB; i++) {
                    auditIds.addAll(sendMessages(producer, "audit", 1, 1 << 20));
                  }
                })
            .hasMessageContaining("min-retention");

        sendBusyTraffic(producer);
        int leaderId = cluster.awaitLeader(0);
        assertThat(Files.readString(cluster.getLogFile(leaderId))).contains("early");
        cluster.killNode(leaderId);
        cluster.startNode(leaderId);
        sendBusyTraffic(producer);
        transaction.commit();

        Set<String> replayedIds = ConcurrentHashMap.newKeySet();
        try (Consumer _ =
            client
                .newReader()
                .topics("small", "audit")
                .start(message -> replayedIds.add(message.getMessageId()))) {
          await()
              .atMost(TIMEOUT)
              .until(() -> replayedIds.size() > smallIds.size() + auditIds.size());
        }
        assertThat(replayedIds.containsAll(smallIds) && replayedIds.containsAll(auditIds)).isTrue();

        admin.alterTopic("audit", TopicSettings.NONE.withMinRetention(Duration.ZERO));
        await()
            .atMost(TIMEOUT)
            .ignoreExceptions()
            .until(() -> sendMessages(producer, "audit", 1, 1 << 20).size() == 1);
      }
    }
  }

  /** Sends as many bytes as the disk budget. */
  private static void sendBusyTraffic(Producer producer) {
    for (int sentMib = 0; sentMib < DISK_BUDGET_MIB; sentMib++) {
      sendMessages(producer, "busy", 8, 128 << 10);
    }
  }

  private static List<String> sendMessages(
      Producer producer, String topic, int messageCount, int bodyBytes) {
    Message message = Message.builder(topic).body(new byte[bodyBytes]).build();
    return IntStream.range(0, messageCount)
        .mapToObj(_ -> producer.sendAsync(message))
        .toList()
        .stream()
        .map(CompletableFuture::join)
        .map(SendResult::getMessageId)
        .toList();
  }
}
