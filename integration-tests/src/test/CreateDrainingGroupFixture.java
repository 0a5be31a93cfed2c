import io.pomelo.client.Consumer;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.SendResult;
import io.pomelo.client.Transaction;
import io.pomelo.client.TransactionProducer;
import io.pomelo.client.TransactionState;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Usage: java -cp 'LIB/*' CreateDrainingGroupFixture.java POMELO ARCHIVE CONTENTS
 *
 * <p>Stores the data of two broker groups, of which release 0.3.0 is removing group 1. LIB and
 * POMELO are that release's jars and command. CONTENTS has the columns that
 * create-sealed-queues-fixture describes, and the topic.
 */
final class CreateDrainingGroupFixture {
  private static final String SERVER = "127.0.0.1:7480";
  private static final int KEY_COUNT = 8;
  private static final String FAILING_KEY = "order-1";

  /** {@code key} is empty for a keyless message, and {@code dueTime} is null except for a timer. */
  private record Send(String topic, String key, String body, Instant dueTime) {
    Send(String topic, String key, String body) {
      this(topic, key, body, null);
    }

    Message toMessage() {
      Message.Builder builder = Message.builder(topic).body(body);
      if (!key.isEmpty()) {
        builder.key(key);
      }
      return (dueTime == null ? builder : builder.deliverAt(dueTime)).build();
    }
  }

  private record Row(String kind, Send send, SendResult result, String handle) {}

  private final List<Row> rows = new ArrayList<>();

  /** With transaction-order=commit, these follow every other message of their keys. */
  private final List<Row> lastRows = new ArrayList<>();

  private final Set<String> billedIds = ConcurrentHashMap.newKeySet();
  private String pomelo;
  private TransactionProducer producer;

  void main(String[] arguments) throws Exception {
    pomelo = arguments[0];
    Path directory = Files.createTempDirectory("fixture");
    runPomelo(
        "cluster start --groups 2 --base-port 7480 --memory-budget 256MiB --disk-budget 256MiB"
            + " --directory "
            + directory);
    try (PomeloClient client = PomeloClient.builder().servers(SERVER).build()) {
      producer = client.newTransactionProducer("checkout", _ -> TransactionState.UNKNOWN);
      storeMessages(client);
      producer.close();
      runPomelo("cluster progress");
    } finally {
      runPomelo("cluster stop --directory " + directory);
    }
    runShell(
        "(cd %s && tar --create --sort=name --owner=0 --group=0 --numeric-owner node-*/data) | gzip -9 >'%s' && rm -r %1$s"
            .formatted(directory, arguments[1]));
    rows.addAll(lastRows);
    Files.write(Path.of(arguments[2]), rows.stream().map(this::formatRow).toList());
  }

  private void storeMessages(PomeloClient client) throws Exception {
    runPomelo("topic create orders --queues 2 --retention 36500d");
    runPomelo("topic create payments --queues 2 --retention 36500d --transaction-order commit");
    runPomelo("consume orders --group audit --idle-timeout 1s");
    runPomelo("consume payments --group audit --idle-timeout 1s");

    sendMessages("a");
    sendPending("a");
    compactGroup1();
    Instant dueTime = Instant.now().plusSeconds(10);
    for (int index = 0; index < KEY_COUNT; index++) {
      sendMessage("fired", new Send("orders", "order-" + index, "fired-" + index, dueTime));
    }
    runPomelo("topic alter orders --queues 6");
    if (Instant.now().isAfter(dueTime)) {
      throw new IllegalStateException("the timers were due before the seal; run this again");
    }
    Thread.sleep(Duration.between(Instant.now(), dueTime).plusSeconds(1));

    sendMessages("b");
    consumeWithFailingKey(client);
    sendPending("b");
    runPomelo("cluster remove-group 1 --force --no-wait");
    while (client.newAdminClient().describeTopic("orders").queueRanges().stream()
        .anyMatch(range -> range.groupId() == 1)) {
      Thread.sleep(100);
    }
    sendMessages("c");
  }

  private void sendMessages(String batch) {
    for (int index = 0; index < 2 * KEY_COUNT; index++) {
      String key = "order-" + index % KEY_COUNT;
      sendMessage("visible", new Send("orders", key, "event-" + batch + "-" + index));
      sendMessage("visible", new Send("payments", key, "payment-" + batch + "-" + index));
      sendMessage("keyless", new Send("orders", "", "keyless-" + batch + "-" + index));
    }
  }

  /** Sends timers, and opens transactions of two topics and of two keys with a message behind. */
  private void sendPending(String batch) {
    Instant dueTime = Instant.now().plus(Duration.ofDays(365));
    for (int index = 0; index < KEY_COUNT; index++) {
      String suffix = "-" + batch + "-" + index;
      sendMessage(
          "timer", new Send("orders", "order-" + index, "timer" + suffix, dueTime));
      String key = "undecided" + suffix;
      int groupId = sendMessage("visible", new Send("payments", key, "before" + suffix));
      String otherKey = findKey("other" + suffix + "-", groupId);
      List<Send> messages =
          List.of(
              new Send("orders", key, "half" + suffix),
              new Send("orders", otherKey, "other-half" + suffix),
              new Send("payments", key, "last-half" + suffix));
      Transaction transaction =
          producer.prepare(messages.stream().map(Send::toMessage).toList());
      for (int part = 0; part < messages.size(); part++) {
        SendResult result = transaction.getSendResults().get(part);
        (part == 2 ? lastRows : rows)
            .add(new Row("half", messages.get(part), result, transaction.getId()));
      }
      sendMessage("held", new Send("orders", otherKey, "held" + suffix));
      sendMessage("visible", new Send("payments", key, "after" + suffix));
    }
  }

  /** Expiring traffic of twice the disk budget moves the records into a compacted file. */
  private void compactGroup1() throws Exception {
    runPomelo("topic create bulk --queues 2 --retention 1s");
    Message bulk = new Send("bulk", findKey("bulk-", 1), "x".repeat(1_000_000)).toMessage();
    for (int count = 0; count < 500; count++) {
      producer.send(bulk);
      Thread.sleep(50);
    }
    runPomelo("topic delete bulk --force");
  }

  /** Billing acknowledges all that it receives of orders, except the messages of one key. */
  private void consumeWithFailingKey(PomeloClient client) throws InterruptedException {
    try (Consumer _ =
        client
            .newConsumer("billing")
            .topics("orders")
            .ordered()
            .start(
                message -> {
                  if (FAILING_KEY.equals(message.getKey())) {
                    throw new IllegalStateException("injected failure of key " + FAILING_KEY);
                  }
                  billedIds.add(message.getMessageId());
                })) {
      Thread.sleep(5000);
    }
  }

  /** Returns a key that a probe, which is part of the contents, shows to be in the group. */
  private String findKey(String prefix, int groupId) {
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> prefix + number)
        .filter(key -> sendMessage("visible", new Send("payments", key, "probe-" + key)) == groupId)
        .findFirst()
        .orElseThrow();
  }

  /** Returns the group that has stored the message. */
  private int sendMessage(String kind, Send send) {
    SendResult result = producer.send(send.toMessage());
    rows.add(new Row(kind, send, result, result.getTimerHandle().orElse("-")));
    return Integer.parseInt(result.getMessageId().split("-")[1]);
  }

  private String formatRow(Row row) {
    String messageId = row.result().getMessageId();
    return String.join(
        "\t",
        row.kind(),
        row.send().key(),
        row.send().body(),
        messageId,
        row.handle(),
        billedIds.contains(messageId) ? "billing" : "-",
        row.send().topic());
  }

  private void runPomelo(String arguments) throws Exception {
    runShell("POMELO_SERVER=%s '%s' %s".formatted(SERVER, pomelo, arguments));
  }

  private static void runShell(String command) throws Exception {
    int exitCode = new ProcessBuilder("bash", "-c", command).inheritIO().start().waitFor();
    if (exitCode != 0) {
      throw new IllegalStateException("exit code " + exitCode + " of: " + command);
    }
  }
}
