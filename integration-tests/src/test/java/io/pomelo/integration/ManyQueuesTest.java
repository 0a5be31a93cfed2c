package io.pomelo.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.pomelo.client.Consumer;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.ProducerOptions;
import io.pomelo.client.TopicSettings;
import io.pomelo.server.admin.NodeState;
import io.pomelo.server.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(value = OS.LINUX, disabledReason = "reads /proc")
class ManyQueuesTest {
  private static final int QUEUE_COUNT = 30_000;

  /** Exceeds the index memory, so that thousands of queues get files. */
  private static final int MESSAGE_COUNT = 20 * QUEUE_COUNT;

  /** The usual soft limit of open files. */
  private static final int MAX_DESCRIPTOR_COUNT = 1024;

  private static final Pattern REPLAY_LINE =
      Pattern.compile("broker of node \\d+ has applied its log up to position (\\d+) of (\\d+)");

  @TempDir Path directory;

  /**
   * Nodes with 30,000 written queues are killed, and start with their recovery files uncached.
   * Expected: at most 1,024 descriptors and under 3,000 mappings; replay starts at the checkpoint;
   * all messages are delivered.
   */
  @Test
  void f14ThirtyThousandQueuesStayWithinProcessLimitsAndReplayOnlyFromTheCheckpoint()
      throws Exception {
    try (LocalCluster cluster = TestClusters.startCluster(directory, 1);
        PomeloClient client = PomeloClient.builder().servers(cluster.getServers()).build()) {
      // The index files reduce the automatic quota to 61 MiB, and the messages have 68 MiB.
      client
          .newAdminClient()
          .createTopic("orders", QUEUE_COUNT, TopicSettings.NONE.withBacklogQuotaBytes(96L << 20));
      sendMessages(client);
      assertProcessLimits(cluster);

      for (int nodeId = 0; nodeId < cluster.getNodeCount(); nodeId++) {
        cluster.killNode(nodeId);
        assertThat(countQueueFiles(cluster.getDataDirectory(nodeId)))
            .isGreaterThan(2L * MAX_DESCRIPTOR_COUNT);
        evictRecoveryFiles(cluster.getDataDirectory(nodeId));
      }
      cluster.startNodes();

      for (int nodeId = 0; nodeId < cluster.getNodeCount(); nodeId++) {
        MatchResult replay =
            REPLAY_LINE
                .matcher(Files.readString(cluster.getLogFile(nodeId)))
                .results()
                .toList()
                .getLast();
        assertThat(Long.parseLong(replay.group(1)))
            .as("start of the replay")
            .isGreaterThan(Long.parseLong(replay.group(2)) / 4);
      }
      receiveMessages(client);
      assertProcessLimits(cluster);
    }
  }

  private static void sendMessages(PomeloClient client) {
    try (Producer producer =
        client.newProducer(ProducerOptions.DEFAULT.withSendTimeout(Duration.ofMinutes(2)))) {
      for (int start = 0; start < MESSAGE_COUNT; start += QUEUE_COUNT) {
        IntStream.range(start, start + QUEUE_COUNT)
            .mapToObj(
                number ->
                    producer.sendAsync(
                        Message.builder("orders")
                            .key(Integer.toString(number))
                            .body(new byte[64])
                            .build()))
            .toList()
            .forEach(CompletableFuture::join);
      }
    }
  }

  private static void receiveMessages(PomeloClient client) {
    Set<String> keys = ConcurrentHashMap.newKeySet();
    try (Consumer _ =
        client.newConsumer("audit").topics("orders").start(message -> keys.add(message.getKey()))) {
      await().atMost(Duration.ofMinutes(2)).until(() -> keys.size() == MESSAGE_COUNT);
    }
  }

  private static void assertProcessLimits(LocalCluster cluster) throws IOException {
    for (NodeState node : cluster.getNodeStates()) {
      Path process = Path.of("/proc", String.valueOf(node.pid()));
      // The descriptor table never shrinks, so its size bounds the peak count.
      Matcher tableSize =
          Pattern.compile("FDSize:\\s+(\\d+)").matcher(Files.readString(process.resolve("status")));
      assertThat(tableSize.find()).isTrue();
      assertThat(Integer.parseInt(tableSize.group(1))).isLessThanOrEqualTo(MAX_DESCRIPTOR_COUNT);
      assertThat(Files.readAllLines(process.resolve("maps")).size())
          .as("memory mappings")
          .isLessThan(QUEUE_COUNT / 10);
    }
  }

  private static long countQueueFiles(Path dataDirectory) throws IOException {
    try (Stream<Path> files = Files.walk(dataDirectory)) {
      return files.filter(file -> file.toString().endsWith(".queue")).count();
    }
  }

  /**
   * Drops files from the page cache, except the queues' own files, which recovery does not open.
   */
  private static void evictRecoveryFiles(Path dataDirectory)
      throws IOException, InterruptedException {
    Process eviction =
        new ProcessBuilder(
                "sh",
                "-c",
                "find . -type f ! -name '*.queue' | xargs -I FILE dd if=FILE iflag=nocache count=0 status=none")
            .directory(dataDirectory.toFile())
            .start();
    assertThat(eviction.waitFor()).isZero();
  }
}
