package io.pomelo.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.pomelo.protocol.Limits;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs the commands that send, inspect and administer, on real nodes. */
class ClientCommandsTest extends ClusterTestBase {
  private static final InputStream STANDARD_INPUT = System.in;

  private final String topic = "topic-" + UUID.randomUUID();

  @BeforeEach
  void createTopic() {
    assertThat(runJson("topic", "create", topic, "--queues", "3").get("queue_count").asInt())
        .isEqualTo(3);
  }

  @AfterEach
  void restoreStandardInput() {
    System.setIn(STANDARD_INPUT);
  }

  @Test
  void altersDescribesListsAndDeletesTopic() {
    runJson("topic", "alter", topic, "--retention", "90m");
    runJson("topic", "alter", topic, "--transaction-order", "commit");
    runJson("topic", "alter", topic, "--retention-size", "1GiB", "--backlog-quota", "2mib");
    runJson("topic", "alter", topic, "--backlog-policy", "drop", "--transaction-timeout", "1m");
    runJson("topic", "alter", topic, "--min-retention", "1h");
    runJson("topic", "alter", topic, "--retention-size", "0");

    JsonNode description = runJson("topic", "describe", topic);
    assertThat(description.get("retention_ms").asLong()).isEqualTo(5_400_000);
    assertThat(description.get("min_retention_ms").asLong()).isEqualTo(3_600_000);
    assertThat(description.get("transaction_order").asString()).isEqualTo("commit");
    assertThat(description.get("retention_bytes").asLong()).isZero();
    assertThat(description.get("backlog_quota_bytes").asLong()).isEqualTo(2 << 20);
    assertThat(description.get("backlog_policy").asString()).isEqualTo("drop");
    assertThat(description.get("transaction_timeout_ms").asLong()).isEqualTo(60_000);
    assertThat(description.get("queues")).hasSize(3);
    assertThat(runCommand("", "topic", "list").output()).contains("NAME", topic);

    runCommand("n\n", "topic", "delete", topic).assertError(1, "not confirmed");
    runJson("topic", "delete", topic, "--force");
    runCommand("", "topic", "describe", topic).assertError(1, topic, "does not exist");
  }

  @Test
  void findsMessagesAndTimersWithTheirStates() {
    List<JsonNode> results =
        parseLines(
            runCommand(
                """
    {"key":"k","body":"line\\nbreak"}
    {"key":"k","body":"created","transaction":"open"}
    {"key":"k","body":"paid"}
    {"key":"k","body":"timeout","delay_ms":600000}
    """,
                "produce",
                topic,
                "--producer-group",
                topic));
    String transactionId = results.get(1).get("transaction_id").asString();

    assertThat(
            runJson("message", "find", "--topic", topic, "--key", "k", "--from", "-1h")
                .findValuesAsString("state"))
        .containsExactly("visible", "half", "waiting", "scheduled");
    CommandResult table = runCommand("", "message", "find", "--topic", topic, "--limit", "3");
    assertThat(table.output())
        .hasLineCount(4)
        .contains("waiting behind transaction " + transactionId);
    assertThat(table.errorOutput()).contains("first 3 rows");
    assertThat(runJson("message", "get", transactionId).get("body").asString())
        .isEqualTo("created");
    assertThat(
            runJson("transaction", "list", "--producer-group", topic, "--blocking")
                .findValuesAsString("waiting_count"))
        .containsExactly("1");
    assertThat(runJson("timer", "list", "--topic", topic).findValues("timer_handle"))
        .containsExactly(results.get(3).get("timer_handle"));
    assertThat(
            runJson("timer", "count", "--from", "+8m", "--to", "+11m").findValuesAsString("count"))
        .containsExactly("1");

    runJson("transaction", "rollback", transactionId, "--force");
    runCommand("", "message", "get", transactionId).assertError(1, "rolled back");
    runCommand("", "message", "get", "17").assertError(1, "message id '17'");
    runCommand("", "message", "find", "--from", "yesterday").assertError(2, "time 'yesterday'");
    runCommand("", "message", "find", "--limit", "0").assertError(2, "--limit is 0");
  }

  @Test
  void deadLettersResetsAndDeletesASubscription() {
    String secondId =
        produceLines(formatLine("small", "").repeat(3)).get(1).get("message_id").asString();
    String group = "group-" + topic;
    runJson("consume", topic, "--group", group, "--count", "1");
    assertThat(getLag(group)).isEqualTo(2);

    runCommand("n\n", "dead-letter", "add", group, secondId).assertError(1, "not confirmed");
    runJson("dead-letter", "add", group, secondId, "--force");
    assertThat(getLag(group)).isEqualTo(1);
    assertThat(runJson("dead-letter", "list", group).findValuesAsString("original_message_id"))
        .containsExactly(secondId);
    runCommand("", "dead-letter", "redeliver", group).assertError(2, "--all");
    runCommand("y\n", "dead-letter", "discard", group, secondId)
        .assertError(1, "not a dead letter");
    runJson("dead-letter", "redeliver", group, "--all", "--force");
    assertThat(getLag(group)).isEqualTo(2);

    runJson("consumer-group", "reset", group, "--topic", topic, "--to-latest", "--dry-run");
    runCommand("n\n", "consumer-group", "reset", group, "--topic", topic, "--to-latest")
        .assertError(1, "skipping 2");
    runCommand(
            "", "consumer-group", "reset", group, "--topic", topic, "--to-latest", "--queue", "9")
        .assertError(1, "no queues [9]");
    assertThat(getLag(group)).isEqualTo(2);
    runJson("consumer-group", "reset", group, "--topic", topic, "--to-time", "-1h", "--force");
    assertThat(getLag(group)).isEqualTo(3);

    assertThat(runCommand("", "consumer-group", "list").output()).contains(group);
    runJson("consumer-group", "delete", group, "--force");
    runCommand("", "consumer-group", "describe", group).assertError(1, "does not exist");
  }

  @Test
  void produceAcceptsTheOutputOfConsume() {
    produceLines(formatLine("timer", ",\"delay_ms\":1"));
    readMessages(1);
    produceLines(
        formatLine(
                "ignored",
                ",\"body_base64\":\"AP/+gA==\",\"tag\":\"t\",\"properties\":{\"a\":\"1\"}")
            + formatLine("café", ""));
    List<JsonNode> originals = readMessages(3);

    produceLines(originals.stream().map(line -> line + "\n").collect(Collectors.joining()));

    List<JsonNode> copies = readMessages(6).subList(3, 6);
    assertThat(listField(copies, "body_base64")).containsExactly("", "AP/+gA==", "");
    for (String field : List.of("key", "body", "tag", "properties")) {
      assertThat(copies.stream().map(line -> line.get(field)))
          .isEqualTo(originals.stream().map(line -> line.get(field)).toList());
    }
  }

  private long getLag(String group) {
    return runJson("consumer-group", "describe", group).at("/subscriptions/0/lag").asLong();
  }

  @Test
  void reportsInvalidArguments() {
    runCommand("", "topic", "create", topic).assertError(1, topic, "exists");
    runCommand("", "topic", "create", "a b").assertError(1, "'a b'");
    runCommand("", "topic", "create", "empty", "--queues", "0").assertError(2, "--queues is 0");
    runCommand("", "topic", "alter", topic).assertError(2, "--retention");
    runCommand("", "produce", topic, "--key", "k").assertError(2, "--body");
    runCommand("", "produce", topic, "--timeout", "0s").assertError(2, "timeout is 0 ms");
    runCommand("", "timer", "cancel", "soon").assertError(1, "timer handle 'soon'");
    CommandResult.runCommand("topic", "list", "--server", "localhost").assertError(2, "HOST:PORT");
  }

  @Test
  void producesLinesInOrderAndContinuesAfterMalformedOnes() {
    String input =
        "\uFEFF{\"key\":\"k\",\"body\":\"größe\"}\r\n\r\nnot json\r\n"
            + formatLine("x".repeat(Limits.MAX_BODY_BYTES + 1), "")
            + "{\"key\":\"k\",\"body\":\"last\"}";

    CommandResult result = runCommand(input, "produce", topic);

    List<JsonNode> lines = parseLines(result);
    assertThat(listField(lines, "line")).containsExactly("1", "3", "4", "5");
    assertThat(listField(lines, "status"))
        .containsExactly("acknowledged", "refused", "refused", "acknowledged");
    assertThat(lines.get(2).get("error").asString()).contains("4194305", "4194304");
    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errorOutput()).contains("2 of 4 lines", "line 3: invalid JSON");
    assertThat(listField(readMessages(2), "body")).containsExactly("größe", "last");
  }

  @Test
  void pipelinedLinesKeepTheirOrderAndIds() {
    int lineCount = 20_000;
    String input =
        formatLine("x".repeat(Limits.MAX_BODY_BYTES), "")
            + formatLine("small", "").repeat(lineCount - 1);

    List<JsonNode> results = produceLines(input);

    assertThat(listField(readMessages(lineCount), "message_id"))
        .isEqualTo(listField(results, "message_id"));
  }

  @Test
  void printsResultWhileInputIsStillOpen() throws Exception {
    StringWriter output = new StringWriter();
    CompletableFuture<Integer> exitCode;
    try (PipedOutputStream input = new PipedOutputStream()) {
      System.setIn(new PipedInputStream(input));
      exitCode =
          CompletableFuture.supplyAsync(
              () ->
                  PomeloCommand.createCommandLine()
                      .setOut(new PrintWriter(output))
                      .execute("produce", topic, "--server", cluster.getServers()),
              Thread.ofPlatform()::start);
      input.write(formatLine("first", "").getBytes(UTF_8));
      input.flush();

      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(
              () -> assertThat(output.toString()).contains("acknowledged").endsWith("\n"));
    }
    assertThat(exitCode.get()).isZero();
  }

  @Test
  void refusesUnknownTopicByName() {
    CommandResult result = runCommand("", "produce", "missing", "--body", "x", "--output", "table");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.output()).contains("refused", "topic 'missing' does not exist");
  }

  @Test
  void decidesTransactionsFromInputAndByOperator() {
    String input =
        Stream.of("rollback", "open", "open", "commit")
            .map(action -> formatLine(action, ",\"transaction\":\"" + action + "\""))
            .collect(Collectors.joining());
    assertThat(runCommand(input, "produce", topic).output()).contains("needs --producer-group");

    List<JsonNode> results = produceLines(input, "--producer-group", topic);

    List<String> ids = listField(results, "transaction_id");
    assertThat(listField(results, "decision_status"))
        .containsExactly("acknowledged", "", "", "acknowledged");
    assertThat(
            runJson("transaction", "list", "--producer-group", topic)
                .findValuesAsString("transaction_id"))
        .isEqualTo(ids.subList(1, 3));

    runCommand("", "transaction", "commit", ids.get(1)).assertError(1, "--force");
    runJson("transaction", "rollback", ids.get(1), "--force");
    runJson("transaction", "commit", ids.get(2), "--force");
    runCommand("yes\n", "transaction", "commit", ids.get(1)).assertError(1, "already rolled back");

    assertThat(listField(readMessages(2), "message_id")).isEqualTo(ids.subList(2, 4));
    assertThat(runJson("transaction", "list").get("transactions")).isEmpty();
  }

  @Test
  void cancelsPendingTimerButNotFiredOne() {
    String pendingHandle =
        runJson("produce", topic, "--body", "later", "--delay", "1h")
            .get("timer_handle")
            .asString();
    String firedHandle =
        produceLines(formatLine("soon", ",\"delay_ms\":1"))
            .getFirst()
            .get("timer_handle")
            .asString();
    assertThat(listField(readMessages(1), "body")).containsExactly("soon");

    assertThat(runJson("timer", "cancel", pendingHandle).get("status").asString())
        .isEqualTo("cancelled");
    CommandResult lateCancellation = runCommand("", "timer", "cancel", firedHandle);
    assertThat(lateCancellation.output()).contains("already_fired");
    assertThat(lateCancellation.exitCode()).isEqualTo(1);
  }

  private static String formatLine(String body, String extraFields) {
    return "{\"key\":\"k\",\"body\":\"" + body + "\"" + extraFields + "}\n";
  }

  private List<JsonNode> produceLines(String input, String... options) {
    CommandResult result =
        runCommand(input, appendArguments(new String[] {"produce", topic}, options));
    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
    return parseLines(result);
  }

  private List<JsonNode> readMessages(int messageCount) {
    return parseLines(
        runCommand(
            "", "consume", topic, "--count=" + messageCount, "--idle-timeout=1m", "--output=json"));
  }

  private static List<JsonNode> parseLines(CommandResult result) {
    return result.output().lines().map(JsonMapper.shared()::readTree).toList();
  }

  private static List<String> listField(List<JsonNode> lines, String field) {
    return lines.stream().map(line -> line.path(field).asString("")).toList();
  }

  private static JsonNode runJson(String... arguments) {
    return runCommand("", appendArguments(arguments, "--output=json")).parseJson();
  }

  private static CommandResult runCommand(String input, String... arguments) {
    System.setIn(new ByteArrayInputStream(input.getBytes(UTF_8)));
    return CommandResult.runCommand(
        (Object[]) appendArguments(arguments, "--server", cluster.getServers()));
  }

  private static String[] appendArguments(String[] arguments, String... extraArguments) {
    return Stream.concat(Stream.of(arguments), Stream.of(extraArguments)).toArray(String[]::new);
  }
}
