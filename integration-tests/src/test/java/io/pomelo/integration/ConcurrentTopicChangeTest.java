package io.pomelo.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.AdminClient;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.TopicSettings;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.server.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Several clients, each with its own copy of the metadata, change topics at the same time. */
class ConcurrentTopicChangeTest {
  private static final int CLIENT_COUNT = 8;
  private static final int ROUND_COUNT = 20;

  @TempDir static Path directory;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestClusters.startCluster(directory, 1);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void changesOfDifferentTopicsAllSucceed() throws Exception {
    runClients(
        (admin, clientIndex) -> {
          String name = "private-" + clientIndex;
          Duration retention = Duration.ofHours(clientIndex + 1);
          admin.createTopic(name, 1);
          TopicMetadata topic = admin.alterTopic(name, TopicSettings.NONE.withRetention(retention));
          assertThat(topic.config().retentionMs()).isEqualTo(retention.toMillis());
          admin.deleteTopic(name);
        });
  }

  @Test
  void changesOfOneTopicsMinRetentionAllSucceed() throws Exception {
    try (PomeloClient client = createClient()) {
      client.newAdminClient().createTopic("altered", 1);
    }
    runClients(
        (admin, clientIndex) ->
            admin.alterTopic(
                "altered", TopicSettings.NONE.withMinRetention(Duration.ofHours(clientIndex % 2))));
  }

  @Test
  void eachDeletionThatSucceedsHasOneCreationThatSucceeded() throws Exception {
    AtomicInteger topicCount = new AtomicInteger();
    runClients(
        (admin, clientIndex) -> {
          boolean isCreation = clientIndex % 2 == 0;
          try {
            if (isCreation) {
              admin.createTopic("contended", 1);
            } else {
              admin.deleteTopic("contended");
            }
            topicCount.addAndGet(isCreation ? 1 : -1);
          } catch (PomeloException e) {
            // A deletion gets TOPIC_EXISTS if the name was created again after the call began.
            assertThat(e.getErrorCode()).isIn(ErrorCode.TOPIC_EXISTS, ErrorCode.TOPIC_NOT_FOUND);
            if (isCreation && e.getErrorCode() == ErrorCode.TOPIC_NOT_FOUND) {
              assertThat(e).hasMessageContaining("the change was applied");
              topicCount.incrementAndGet();
            }
          }
        });

    try (PomeloClient client = createClient()) {
      assertThat(client.newAdminClient().listTopics())
          .filteredOn(topic -> topic.name().equals("contended"))
          .hasSize(topicCount.get());
    }
  }

  /** Calls {@code round} repeatedly in each client, with the client's index. */
  private static void runClients(ObjIntConsumer<AdminClient> round) throws Exception {
    List<Callable<Integer>> tasks =
        IntStream.range(0, CLIENT_COUNT)
            .<Callable<Integer>>mapToObj(clientIndex -> () -> runRounds(round, clientIndex))
            .toList();
    try (ExecutorService executor = Executors.newFixedThreadPool(CLIENT_COUNT)) {
      for (Future<Integer> result : executor.invokeAll(tasks)) {
        assertThat(result.get()).isEqualTo(ROUND_COUNT);
      }
    }
  }

  private static int runRounds(ObjIntConsumer<AdminClient> round, int clientIndex) {
    int roundCount = 0;
    try (PomeloClient client = createClient()) {
      for (; roundCount < ROUND_COUNT; roundCount++) {
        round.accept(client.newAdminClient(), clientIndex);
      }
    }
    return roundCount;
  }

  private static PomeloClient createClient() {
    return PomeloClient.builder().servers(cluster.getServers()).build();
  }
}
