package io.pomelo.cli.consume;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.cli.ClusterTestBase;
import io.pomelo.cli.CommandResult;
import io.pomelo.cli.PomeloCommand;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.SendResult;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** {@code pomelo consume} against one broker group of real processes. */
class ConsumeCommandTest extends ClusterTestBase {

  private final PomeloClient client = PomeloClient.builder().servers(cluster.getServers()).build();
  private final Producer producer = client.newProducer();

  @AfterEach
  void closeClient() {
    client.close();
  }

  @Test
  void countAcknowledgesExactlyWhatIsPrinted() {
    createTopicWithMessages("counted", 7);

    assertThat(consumeOffsets("counted --group g --count 3")).containsExactly(0, 1, 2);
    assertThat(consumeOffsets("counted --group g --count 4")).containsExactly(3, 4, 5, 6);
    assertThat(runConsume("counted --group g --idle-timeout 500ms"))
        .isEqualTo(new CommandResult(0, "", ""));
    assertThat(consumeOffsets("counted --count 2")).containsExactly(0, 1);
  }

  @Test
  void readerStartsAtAnOffsetOrATime() {
    createTopicWithMessages("positioned", 7);

    assertThat(consumeOffsets("positioned --from-offset 5 --count 2")).containsExactly(5, 6);
    assertThat(consumeOffsets("positioned --from-time -1h --count 2")).containsExactly(0, 1);
    assertThat(runConsume("positioned --from-time +1h --idle-timeout 500ms"))
        .isEqualTo(new CommandResult(0, "", ""));
    for (String options : List.of("1 --group g", "1 --latest", "1 --from-time now", "-1")) {
      assertThat(runConsume("positioned --from-offset " + options).exitCode())
          .as(options)
          .isEqualTo(2);
    }
  }

  @Test
  void controlCharactersAndBinaryBodiesStayOnOneLine() {
    createTopicWithMessages("text", 0);
    SendResult sent =
        producer.send(
            Message.builder("text")
                .key("订单")
                .tag("paid")
                .property("a", "\"")
                .body("one\ntwo")
                .build());
    producer.send(Message.builder("text").body(new byte[] {-1, 0}).build());

    List<JsonNode> lines = consumeJson("text --count 2");

    assertThat(lines.get(0).propertyNames())
        .containsExactly(
            "message_id",
            "key",
            "body",
            "tag",
            "properties",
            "queue",
            "offset",
            "deliver_at_ms",
            "received_at_ms");
    assertThat(List.of("/message_id", "/key", "/body", "/properties/a"))
        .map(path -> lines.get(0).at(path).asString())
        .containsExactly(sent.getMessageId(), "订单", "one\ntwo", "\"");
    assertThat(lines.get(1).get("key").isNull()).isTrue();
    assertThat(lines.get(1).get("body_base64").asString()).isEqualTo("/wA=");
    assertThat(runConsume("text --count 1 --tag paid").output().lines())
        .hasSize(2)
        .last()
        .asString()
        .endsWith("\"one\\ntwo\"");
  }

  @Test
  void badInputNamesItsCause() {
    runConsume("missing").assertError(1, "topic 'missing' does not exist");
    runConsume("orders --group a/b").assertError(1, "consumer group name 'a/b'");
    runConsume("orders --count 0").assertError(2, "--count is 0");
  }

  @Test
  void closedPipeAcknowledgesOnlyFlushedLines() throws Exception {
    createTopicWithMessages("piped", 1);
    Process process = startConsume("piped");
    try {
      try (BufferedReader output = process.inputReader(UTF_8)) {
        assertThat(output.readLine()).contains("\"offset\":0");
      }
      producer.send(Message.builder("piped").body("not written").build());

      assertThat(process.waitFor()).isEqualTo(1);
      assertThat(consumeOffsets("piped --group g --count 1")).containsExactly(1);
    } finally {
      process.destroyForcibly();
    }
  }

  @Test
  void signalCommitsProgressAndLeavesTheGroup() throws Exception {
    createTopicWithMessages("signalled", 1);
    Process process = startConsume("signalled");
    try (BufferedReader output = process.inputReader(UTF_8)) {
      assertThat(output.readLine()).contains("\"offset\":0");
      process.toHandle().destroy();
      process.waitFor();
    } finally {
      process.destroyForcibly();
    }
    producer.send(Message.builder("signalled").tag("paid").body("second").build());

    // Another tag filter would conflict with a member that had not left.
    assertThat(consumeOffsets("signalled --group g --tag paid --count 1")).containsExactly(1);
  }

  private void createTopicWithMessages(String topic, int messageCount) {
    client.newAdminClient().createTopic(topic, 1);
    for (int i = 0; i < messageCount; i++) {
      producer.send(Message.builder(topic).key("key-" + i % 3).tag("paid").body("body").build());
    }
  }

  private static CommandResult runConsume(String arguments) {
    return CommandResult.runCommand(
        (Object[]) ("consume --server " + cluster.getServers() + " " + arguments).split(" "));
  }

  private static List<JsonNode> consumeJson(String arguments) {
    CommandResult result = runConsume(arguments + " --output json");
    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
    return result.output().lines().map(JsonMapper.shared()::readTree).toList();
  }

  private static List<Integer> consumeOffsets(String arguments) {
    return consumeJson(arguments).stream().map(line -> line.get("offset").asInt()).toList();
  }

  private static Process startConsume(String topic) throws IOException {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            PomeloCommand.class.getName(),
            "consume",
            topic,
            "--group=g",
            "--output=json",
            "--server=" + cluster.getServers())
        .redirectError(ProcessBuilder.Redirect.DISCARD)
        .start();
  }
}
