package io.pomelo.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.pomelo.cli.PomeloCommand;
import io.pomelo.client.CancelResult;
import io.pomelo.client.Consumer;
import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.ReadPosition;
import io.pomelo.client.TransactionProducer;
import io.pomelo.client.TransactionState;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.cluster.LocalClusterBuilder;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import io.pomelo.server.config.StoreLocation;
import io.pomelo.server.objectstore.NodeStore;
import io.pomelo.storage.file.LocalFileSystem;
import io.pomelo.storage.object.ObjectStore;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes with a real S3 server. */
class ObjectStorageTest {
  private static final long DISK_BUDGET_BYTES = 256L << 20;
  private static final int BODY_BYTES = 32 << 10;
  private static final int DISK_MESSAGES = (int) (DISK_BUDGET_BYTES / BODY_BYTES);
  private static final int MAX_PENDING_SENDS = 64;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  // Patterns of requests. Only the last object of a segment has less than 2 MiB.
  private static final String FIRST_PUT = "^PUT \\S+/group-0/\\S+\\.0 ";
  private static final String LAST_PUT = "(?is)^PUT \\S+/group-0/.*content-length: (?!2097152)";
  private static final String DELETION = "^POST \\S+delete";
  private static final String LISTING = "^GET \\S+list-type";

  @TempDir Path directory;
  private S3Server server;
  private final List<String> messageIds = new ArrayList<>();

  @BeforeEach
  void startServer() throws IOException {
    server = new S3Server(directory.resolve("s3"));
  }

  @AfterEach
  void stopServer() {
    S3Server.createProperties().keySet().forEach(System::clearProperty);
    if (server != null) {
      server.close();
    }
  }

  @Test
  void backlogOfThreeDisksSurvivesAnOutageCrashesARebuildAndARestore() throws Exception {
    Path backups = directory.resolve("backups");
    try (LocalCluster cluster = createBuilder("cluster", S3Server.createProperties()).start();
        PomeloClient client = PomeloClient.builder().servers(cluster.getServers()).build()) {
      client.newAdminClient().createTopic("orders", 4);
      client.newConsumer("stock").topics("orders").start(_ -> {}).close();
      sendMessages(client, DISK_MESSAGES);
      Instant middle = awaitNextSecond();
      int middleNumber = messageIds.size();
      sendMessages(client, DISK_MESSAGES / 2);
      // Only a node whose uploads have caught up has space for the sends during an outage.
      await()
          .atMost(TIMEOUT)
          .ignoreException(UncheckedIOException.class)
          .until(() -> computeSize(directory.resolve("s3")) > DISK_BUDGET_BYTES);

      server.close();
      sendMessages(client, DISK_MESSAGES / 16);
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(runCommand(1, "cluster", "health", "--server", cluster.getServers()))
                      .contains("object_store_failing"));
      server.restartProcess();
      for (int round = 0; round < 3; round++) {
        // Uploads are running.
        sendMessages(client, DISK_MESSAGES / 2);
        int leaderId = cluster.awaitLeader(0);
        cluster.killNode(leaderId);
        if (round == 2) {
          new LocalFileSystem().deleteRecursively(cluster.getDataDirectory(leaderId));
        }
        cluster.startNodes();
      }

      assertReadable(client.newReader(), 0);
      assertReadable(client.newReader().startAt(ReadPosition.ofTime(middle)), middleNumber);
      assertThat(client.newAdminClient().getMessages().getMessage(messageIds.get(7)).messageId())
          .isEqualTo(messageIds.get(7));
      runCommand(
          0, "cluster", "backup", "--server", cluster.getServers(), "--to", backups.toString());
      cluster.stopNode(0);
      runCommand(0, "storage", "verify", cluster.getDataDirectory(0).toString());
    }

    assertThat(
            runCommand(
                1,
                "cluster",
                "restore",
                "--from",
                backups.toString(),
                "--directory",
                directory.resolve("unset").toString()))
        .contains("pass the --object-store");
    LocalClusterBuilder restored = createBuilder("restored", S3Server.createProperties());
    restored.build().close();
    runCommand(
        0,
        "cluster",
        "restore",
        "--from",
        backups.toString(),
        "--directory",
        directory.resolve("restored").toString());
    try (LocalCluster cluster = restored.start();
        PomeloClient client = PomeloClient.builder().servers(cluster.getServers()).build()) {
      sendMessages(client, DISK_MESSAGES / 4);
      assertReadable(client.newConsumer("stock"), 0);
    }
    // The restored group has written under another owner, so it deletes nothing of the first.
    assertThat(directory.resolve("s3/data/pomelo/shop/group-0").toFile().list()).hasSize(2);
  }

  @Test
  void clusterIsRestoredFromTheStoreAloneWithTimersTransactionsAndOffsets() throws Exception {
    S3Server.createProperties().forEach(System::setProperty);
    String url = "s3://" + S3Server.BUCKET + "/shop";
    String endpoint = "--object-store-endpoint=" + server.getEndpoint();
    LocalClusterBuilder builder =
        createBuilder("cluster", S3Server.createProperties()).groupCount(2);
    String timerHandle;
    String transactionId;
    int consumedCount;
    try (LocalCluster cluster = builder.start();
        PomeloClient client = PomeloClient.builder().servers(cluster.getServers()).build()) {
      client.newAdminClient().createTopic("orders", 4);
      client.newAdminClient().createTopic("timeouts", 4);
      sendMessages(client, DISK_MESSAGES / 8);
      assertReadable(client.newConsumer("stock"), 0);
      consumedCount = messageIds.size();
      sendMessages(client, DISK_MESSAGES);
      String[] backup = {
        "cluster",
        "backup",
        "--server",
        cluster.getServers(),
        endpoint,
        "--keep=1",
        "--rate=1GiB",
        "--to",
        url
      };
      runCommand(0, backup);
      TransactionProducer producer =
          client.newTransactionProducer("checkout", _ -> TransactionState.UNKNOWN);
      timerHandle =
          producer
              .send(Message.builder("timeouts").body("timer").delay(Duration.ofDays(1)).build())
              .getTimerHandle()
              .orElseThrow();
      transactionId = producer.prepare(Message.builder("timeouts").body("half").build()).getId();
      runCommand(0, backup);

      backup[backup.length - 1] = url + "-other";
      assertThat(runCommand(1, backup)).contains("is not the object-store of this cluster");
      for (int nodeId : cluster.listNodeIds()) {
        cluster.killNode(nodeId);
        new LocalFileSystem().deleteRecursively(cluster.getDataDirectory(nodeId));
      }
    }

    assertThat(runCommand(0, "cluster", "verify-backup", "--from", url, endpoint, "--output=json"))
        .contains("\"backup\":2");
    runCommand(
        0,
        "cluster",
        "restore",
        "--from",
        url,
        endpoint,
        "--directory",
        directory.resolve("cluster").toString());
    try (LocalCluster cluster = builder.start();
        PomeloClient client = PomeloClient.builder().servers(cluster.getServers()).build()) {
      assertReadable(client.newConsumer("stock"), consumedCount);
      assertThat(client.newAdminClient().listTransactions()).hasSize(1);
      client.newAdminClient().commitTransaction(transactionId);
      assertThat(client.newProducer().cancelTimer(timerHandle)).isEqualTo(CancelResult.CANCELLED);
      // This cluster could be a trial.
      runCommand(
          0,
          "cluster",
          "backup",
          "--server",
          cluster.getServers(),
          endpoint,
          "--keep=1",
          "--rate=1GiB",
          "--to",
          url);
    }
    runCommand(0, "cluster", "verify-backup", "--from", url, endpoint, "--backup=2");
    assertThat(
            runCommand(
                1,
                "cluster",
                "restore",
                "--from",
                url,
                endpoint,
                "--directory",
                directory.resolve("other").toString()))
        .contains("pass --backup", "3 of 127.0.0.1", "2 of 127.0.0.1");

    try (ObjectStore store = openStore()) {
      List<String> keys = store.listKeys("group-", "");
      store.deleteObjects(keys);
      assertThat(runCommand(1, "cluster", "verify-backup", "--from", url, endpoint))
          .containsPattern("s3://pomelo/shop/group-\\S+ is missing");
    }
  }

  /** Each intercepted request takes effect only after another node has become the leader. */
  @Test
  void leaderThatFailsAtEachStepOfAnUploadOrDeletionLosesNothingAndLeavesNoOrphan()
      throws Exception {
    try (StoreProxy proxy = new StoreProxy(server);
        LocalCluster cluster =
            createBuilder("cluster", S3Server.createProperties(), proxy.getEndpoint()).start();
        PomeloClient client = PomeloClient.builder().servers(cluster.getServers()).build();
        ObjectStore store = openStore()) {
      client.newAdminClient().createTopic("orders", 4);
      Runnable send = () -> sendMessages(client, MAX_PENDING_SENDS);
      failLeaderAt(FIRST_PUT, "KILL", send, proxy, cluster);
      failLeaderAt(LAST_PUT, "KILL", send, proxy, cluster);
      failLeaderAt(LAST_PUT, "STOP", send, proxy, cluster);
      // The next leader deletes the objects of those uploads.
      failLeaderAt(DELETION, "STOP", () -> {}, proxy, cluster);
      failLeaderAt(LISTING, "STOP", send, proxy, cluster);
      assertThat(store.listKeys("group-", "")).isNotEmpty();
      assertReadable(client.newReader(), 0);

      client.newAdminClient().deleteTopic("orders");
      failLeaderAt(DELETION, "KILL", () -> {}, proxy, cluster);
      await()
          .atMost(TIMEOUT)
          .untilAsserted(() -> assertThat(store.listKeys("group-", "")).isEmpty());
    }
  }

  @Test
  void consumeFailsWithTheNameOfAMissingObject() throws Exception {
    Path store = directory.resolve("objects");
    try (LocalCluster cluster =
            LocalCluster.builder(directory.resolve("cluster"))
                .memoryBudget(512L << 20)
                .diskBudget(DISK_BUDGET_BYTES)
                .budgets(new Settings().set(Setting.OBJECT_STORE, "file:" + store))
                .start();
        PomeloClient client = PomeloClient.builder().servers(cluster.getServers()).build()) {
      client.newAdminClient().createTopic("orders", 1);
      sendMessages(client, DISK_MESSAGES);
      Path firstObject;
      try (Stream<Path> files = Files.walk(store.resolve("group-0"))) {
        firstObject =
            files.filter(file -> file.toString().endsWith(".0")).min(Path::compareTo).orElseThrow();
      }
      Files.delete(firstObject);

      for (String option : List.of("--from-offset=0", "--group=stock")) {
        assertThat(
                runCommand(
                    1,
                    "consume",
                    "orders",
                    option,
                    "--idle-timeout=5s",
                    "--server",
                    cluster.getServers()))
            .contains(firstObject + " is missing");
      }
    }
  }

  @Test
  void wrongCredentialsAndAnotherClustersPrefixAreRefused() throws Exception {
    Map<String, String> wrong = S3Server.createProperties();
    wrong.put("aws.secretAccessKey", "wrong-secret-key");
    assertThatThrownBy(() -> startAndStop(createBuilder("wrong", wrong)))
        .hasMessageContaining("SignatureDoesNotMatch");

    try (LocalCluster _ = createBuilder("first", S3Server.createProperties()).start()) {
      await()
          .atMost(TIMEOUT)
          .until(() -> Files.exists(directory.resolve("s3/data/pomelo/shop/pomelo-store")));
    }
    assertThatThrownBy(() -> startAndStop(createBuilder("second", S3Server.createProperties())))
        .hasMessageContaining("belongs to another cluster");
  }

  /** Repeats {@code step} until the leader sends such a request, and then sends it the signal. */
  private static void failLeaderAt(
      String request, String signal, Runnable step, StoreProxy proxy, LocalCluster cluster)
      throws Exception {
    AtomicInteger leaderId = new AtomicInteger(cluster.awaitLeader(0));
    StoreProxy.Interception interception =
        proxy.interceptRequest(
            request,
            () -> {
              leaderId.set(findLeader(cluster, leaderId.get()));
              sendSignal(signal, cluster, leaderId.get());
            });
    await()
        .atMost(TIMEOUT)
        .pollInSameThread()
        .until(
            () -> {
              step.run();
              return interception.arrival().isDone();
            });
    await().atMost(TIMEOUT).until(() -> findLeader(cluster, leaderId.get()) != leaderId.get());
    interception.release().complete(null);
    if (signal.equals("STOP")) {
      sendSignal("CONT", cluster, leaderId.get());
    }
    cluster.startNodes();
  }

  private static int findLeader(LocalCluster cluster, int defaultId) {
    try {
      return cluster.awaitLeader(0);
    } catch (IOException | InterruptedException _) {
      return defaultId;
    }
  }

  private static void sendSignal(String signal, LocalCluster cluster, int nodeId) {
    String pid = cluster.findPid(nodeId).orElseThrow().toString();
    try {
      assertThat(new ProcessBuilder("kill", "-" + signal, pid).start().onExit().join().exitValue())
          .isZero();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private ObjectStore openStore() {
    S3Server.createProperties().forEach(System::setProperty);
    return NodeStore.openStore(
        new StoreLocation.Bucket(S3Server.BUCKET, "shop/", URI.create(server.getEndpoint())));
  }

  private static void startAndStop(LocalClusterBuilder builder) throws Exception {
    try (LocalCluster cluster = builder.build()) {
      cluster.startNodes();
    }
  }

  private LocalClusterBuilder createBuilder(String name, Map<String, String> properties) {
    return createBuilder(name, properties, server.getEndpoint());
  }

  private LocalClusterBuilder createBuilder(
      String name, Map<String, String> properties, String endpoint) {
    return LocalCluster.builder(directory.resolve(name))
        .memoryBudget(512L << 20)
        .diskBudget(DISK_BUDGET_BYTES)
        .budgets(
            new Settings()
                .set(Setting.OBJECT_STORE, "s3://" + S3Server.BUCKET + "/shop")
                .set(Setting.OBJECT_STORE_ENDPOINT, endpoint))
        .jvmOptions(properties.entrySet().stream().map(entry -> "-D" + entry).toList());
  }

  /** Returns a time that the log's timestamps of earlier and later sends do not reach. */
  private static Instant awaitNextSecond() {
    Instant time = Instant.now().plusSeconds(1);
    await().until(() -> Instant.now().isAfter(time.plusMillis(1500)));
    return time;
  }

  private void sendMessages(PomeloClient client, int count) {
    try (Producer producer = client.newProducer()) {
      for (int sentCount = 0; sentCount < count; sentCount += MAX_PENDING_SENDS) {
        IntStream.range(messageIds.size(), messageIds.size() + MAX_PENDING_SENDS)
            .mapToObj(
                number ->
                    producer.sendAsync(
                        Message.builder("orders")
                            .key("key-" + number % 50)
                            .body(ByteBuffer.allocate(BODY_BYTES).putInt(number).array())
                            .build()))
            .toList()
            .forEach(result -> messageIds.add(result.join().getMessageId()));
      }
    }
  }

  private void assertReadable(ConsumerBuilder builder, int firstNumber) {
    Map<Integer, String> idsByNumber = new ConcurrentSkipListMap<>();
    try (Consumer _ =
        builder
            .topics("orders")
            .start(
                message ->
                    idsByNumber.put(message.getBodyBuffer().getInt(), message.getMessageId()))) {
      await()
          .atMost(TIMEOUT)
          .until(idsByNumber::size, count -> count >= messageIds.size() - firstNumber);
    }
    assertThat(List.copyOf(idsByNumber.values()))
        .isEqualTo(messageIds.subList(firstNumber, messageIds.size()));
  }

  private static long computeSize(Path root) throws IOException {
    try (Stream<Path> files = Files.walk(root)) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    }
  }

  static String runCommand(int expectedExitCode, String... arguments) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, /* autoFlush= */ true);
    int exitCode =
        PomeloCommand.createCommandLine().setOut(writer).setErr(writer).execute(arguments);
    assertThat(exitCode).as("exit code after: %s", output).isEqualTo(expectedExitCode);
    return output.toString();
  }
}
