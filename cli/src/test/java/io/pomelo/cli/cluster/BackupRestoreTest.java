package io.pomelo.cli.cluster;

import static io.pomelo.cli.CommandResult.runClusterCommand;
import static io.pomelo.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.pomelo.bench.driver.BrokerDriver;
import io.pomelo.bench.driver.PomeloDriver;
import io.pomelo.bench.generator.BenchRun;
import io.pomelo.bench.generator.RunOptions;
import io.pomelo.bench.workload.WorkloadFiles;
import io.pomelo.client.Consumer;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.TransactionProducer;
import io.pomelo.client.TransactionState;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.layout.ClusterLayout;
import io.pomelo.server.layout.FreePorts;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class BackupRestoreTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int KEY_COUNT = 16;

  @TempDir Path directory;

  private final List<String> acknowledgedBodies = new ArrayList<>();
  private final Set<String> issuedIds = new HashSet<>();

  @Test
  void backupUnderLoadRestoresOnOtherPortsBesideTheOriginal() throws Exception {
    Path source = directory.resolve("source");
    Path target = directory.resolve("target");
    Path backups = directory.resolve("backups");
    try (LocalCluster original =
            LocalCluster.builder(source)
                .groupCount(2)
                .memoryBudget(256L << 20)
                .diskBudget(512L << 20)
                .start();
        PomeloClient client = openClient(original)) {
      client.newAdminClient().createTopic("orders");
      TransactionProducer producer =
          client.newTransactionProducer("checkout", _ -> TransactionState.UNKNOWN);
      sendEvents(producer, "consumed");
      consumeBodies(client, "stock", acknowledgedBodies);
      int consumedCount = acknowledgedBodies.size();
      try (BrokerDriver driver = new PomeloDriver(original.getServers());
          BenchRun load =
              BenchRun.start(
                  driver,
                  new RunOptions(WorkloadFiles.loadWorkload("flash-sale"))
                      .rate(1000)
                      .queueCount(2)
                      .clientCount(2)
                      .consumerGroupCount(1)
                      .memberCount(1)
                      .warmUp(Duration.ZERO)
                      .ledgerDirectory(directory))) {
        load.awaitAcknowledgements(1000);
        runClusterCommand(source, "backup", "--to", backups).parseJson();
        sendEvents(producer, "pending");
        producer.send(
            Message.builder("orders")
                .key("timer")
                .body("timer")
                .delay(Duration.ofSeconds(10))
                .build());
        producer.prepare(Message.builder("orders").key("open").body("open").build());

        JsonNode second =
            runClusterCommand(source, "backup", "--to", backups, "--keep", 1).parseJson();

        assertThat(second.get("backup").asInt()).isEqualTo(2);
        assertThat(second.get("copied_bytes").asLong())
            .isLessThan(second.get("total_bytes").asLong() - 500_000);
        assertThat(backups.resolve("backup-1.manifest")).doesNotExist();
        assertThat(load.getFailedSendCount()).isZero();
      }
      List<String> expected =
          new ArrayList<>(acknowledgedBodies.subList(consumedCount, acknowledgedBodies.size()));
      sendEvents(producer, "lost");
      checkDamageIsRefused(backups, target);

      runClusterCommand(
              target,
              "restore",
              "--from",
              backups,
              "--base-port",
              FreePorts.findBasePort(6 * ClusterLayout.PORTS_PER_NODE),
              "--memory-budget=256MiB",
              "--disk-budget=512MiB")
          .parseJson();

      runClusterCommand(target, "restore", "--from", backups).assertError(1, "is not empty");
      assertThat(runCommand("storage", "verify", target.resolve("node-0/data")).exitCode())
          .isZero();
      try (LocalCluster restored = LocalCluster.builder(target).start();
          PomeloClient newClient = openClient(restored)) {
        expected.addAll(
            sendEvents(
                newClient.newTransactionProducer("checkout", _ -> TransactionState.COMMITTED),
                "new"));
        expected.addAll(List.of("timer", "open"));
        assertThat(groupByKey(consumeBodies(newClient, "stock", expected)))
            .isEqualTo(groupByKey(expected));
        newClient.newAdminClient().createTopic("restored");
        assertThat(client.newAdminClient().listTopics())
            .extracting("name")
            .doesNotContain("restored");
        runClusterCommand(target, "health", "--wait=1m").parseJson();
        // Its log continues the backup's with other entries than the original's.
        runClusterCommand(target, "backup", "--to", backups).parseJson();
        runClusterCommand(source, "backup", "--to", backups).parseJson();
        runClusterCommand(
                directory.resolve("third"),
                "restore",
                "--from",
                backups,
                "--node=0",
                "--disk-budget=512MiB")
            .parseJson();
        assertThat(
                runCommand("storage", "verify", directory.resolve("third/node-0/data")).exitCode())
            .isZero();
      }
    }
  }

  @Test
  void damagedFileOfTheSourceIsCopiedFromAnotherNode() throws Exception {
    Path source = directory.resolve("source");
    Path target = directory.resolve("target");
    Path backups = directory.resolve("backups");
    try (LocalCluster cluster =
            LocalCluster.builder(source).memoryBudget(256L << 20).diskBudget(512L << 20).start();
        PomeloClient client = openClient(cluster)) {
      client.newAdminClient().createTopic("orders");
      int leaderId = cluster.awaitLeader(0);
      for (int followerId : List.of((leaderId + 1) % 3, (leaderId + 2) % 3)) {
        Path state = cluster.getDataDirectory(followerId).resolve("broker/state-0");
        await().atMost(TIMEOUT).ignoreExceptions().until(() -> tryDamageCheckpoints(state));
      }

      runClusterCommand(source, "backup", "--to", backups).parseJson();
    }

    runClusterCommand(target, "restore", "--from", backups, "--node=0", "--disk-budget=512MiB")
        .parseJson();
    assertThat(runCommand("storage", "verify", target.resolve("node-0/data")).exitCode()).isZero();
  }

  /** Changes the topic's name in each checkpoint that has it, and returns whether there was one. */
  private static boolean tryDamageCheckpoints(Path stateDirectory) throws IOException {
    boolean hasDamaged = false;
    try (DirectoryStream<Path> files = Files.newDirectoryStream(stateDirectory, "checkpoint-*")) {
      for (Path file : files) {
        String content = Files.readString(file, StandardCharsets.ISO_8859_1);
        hasDamaged |= content.contains("orders");
        Files.writeString(
            file,
            content.replace("orders", "Orders"),
            StandardCharsets.ISO_8859_1,
            StandardOpenOption.WRITE);
      }
    }
    return hasDamaged;
  }

  private static void checkDamageIsRefused(Path backups, Path target) throws IOException {
    Path chunk;
    try (Stream<Path> chunks = Files.list(backups.resolve("chunks"))) {
      chunk = chunks.findFirst().orElseThrow();
    }
    for (Path file : List.of(chunk, backups.resolve("backup-2.manifest"))) {
      byte[] content = Files.readAllBytes(file);
      byte[] flipped = content.clone();
      flipped[content.length / 2] ^= 1;
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(content, content.length / 2))) {
        Files.write(file, damaged);
        runClusterCommand(target, "restore", "--from", backups).assertError(1, file.toString());
      }
      Files.delete(file);
      runCommand("cluster", "verify-backup", "--from", backups, "--backup=2")
          .assertError(1, file + " is missing");
      Files.write(file, content);
    }
    runCommand("cluster", "verify-backup", "--from", backups.resolve("misspelled"))
        .assertError(1, "misspelled holds no backup");
    assertThat(target).doesNotExist();
  }

  private List<String> sendEvents(Producer producer, String name) {
    List<String> bodies =
        IntStream.range(0, 4 * KEY_COUNT)
            .mapToObj(index -> index % KEY_COUNT + " " + name + index)
            .toList();
    bodies.stream()
        .map(
            body ->
                producer.sendAsync(Message.builder("orders").key(getKey(body)).body(body).build()))
        .toList()
        .forEach(send -> assertThat(issuedIds.add(send.join().getMessageId())).isTrue());
    acknowledgedBodies.addAll(bodies);
    return bodies;
  }

  private static List<String> consumeBodies(
      PomeloClient client, String group, List<String> expected) {
    List<String> bodies = new CopyOnWriteArrayList<>();
    try (Consumer _ =
        client
            .newConsumer(group)
            .topics("orders")
            .ordered()
            .start(message -> bodies.add(message.getBodyAsString()))) {
      await().atMost(TIMEOUT).untilAsserted(() -> assertThat(bodies).containsAll(expected));
    }
    return bodies;
  }

  private static Map<String, List<String>> groupByKey(List<String> bodies) {
    return bodies.stream().collect(Collectors.groupingBy(BackupRestoreTest::getKey));
  }

  private static String getKey(String body) {
    return body.replaceFirst(" .*", "");
  }

  private static PomeloClient openClient(LocalCluster cluster) {
    return PomeloClient.builder().servers(cluster.getServers()).build();
  }
}
