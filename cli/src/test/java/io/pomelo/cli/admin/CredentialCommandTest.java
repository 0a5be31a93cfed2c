package io.pomelo.cli.admin;

import static io.pomelo.cli.CommandResult.runClusterCommand;
import static io.pomelo.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.pomelo.cli.CommandResult;
import io.pomelo.client.Consumer;
import io.pomelo.client.Credentials;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.server.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class CredentialCommandTest {
  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static Path adminFile;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        LocalCluster.builder(directory)
            .secure()
            .memoryBudget(256L << 20)
            .diskBudget(256L << 20)
            .start();
    adminFile = directory.resolve("admin.credentials");
    runAs(adminFile, "topic", "create", "orders").parseJson();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void administratorOfAGroupDeletesIt() {
    Path file = directory.resolve("reports.credentials");
    runAs(adminFile, "topic", "create", "reports").parseJson();
    runAs(adminFile, "produce", "reports", "--body=daily").parseJson();
    runAs(adminFile, "consume", "reports", "--group=reports", "--count=1").parseJson();
    runAs(adminFile, "credential", "create", "team", "--admin-group=reports", "--file", file)
        .parseJson();

    JsonNode deletion = runAs(file, "consumer-group", "delete", "reports", "--force").parseJson();
    runAs(adminFile, "credential", "delete", "team", "--force").parseJson();

    assertThat(deletion.at("/subscriptions/0/status").asString()).isEqualTo("deleted");
    runAs(adminFile, "consumer-group", "describe", "reports").assertError(1, "does not exist");
  }

  @Test
  void managesACredentialWithoutPrintingOrLoggingItsSecret() throws IOException {
    Path first = directory.resolve("first.credentials");
    Path second = directory.resolve("second.credentials");
    CommandResult creation =
        runAs(
            adminFile,
            "credential",
            "create",
            "shop",
            "--produce=order*,mail",
            "--byte-rate=1MiB",
            "--file",
            first);
    creation.parseJson();
    runAs(first, "produce", "orders", "--body=paid").parseJson();
    runAs(first, "credential", "list")
        .assertError(1, "credential 'shop' lacks the permission admin");
    runAs(first, "cluster", "status").assertError(1, "lacks the permission monitor");

    runAs(adminFile, "credential", "grant", "shop", "--monitor").parseJson();
    runAs(adminFile, "credential", "revoke", "shop", "--produce=mail").parseJson();
    runAs(adminFile, "credential", "revoke", "shop", "--produce=orders")
        .assertError(1, "has no permission produce=orders", "produce=order*");
    runAs(adminFile, "credential", "quota", "shop", "--message-rate=500").parseJson();
    runAs(adminFile, "credential", "rotate", "shop", "--file", first)
        .assertError(1, "already exists");
    runAs(adminFile, "credential", "rotate", "shop", "--file", second).parseJson();
    JsonNode listed = runAs(adminFile, "credential", "list").parseJson().at("/credentials/0");
    assertThat(listed.get("permissions").toString()).isEqualTo("[\"produce=order*\",\"monitor\"]");
    assertThat(listed.get("message_rate").asLong()).isEqualTo(500);
    assertThat(listed.get("byte_rate").asLong()).isEqualTo(1 << 20);

    runAs(adminFile, "credential", "retire", "shop", "--force").parseJson();
    runAs(first, "topic", "list").assertError(1, "name or secret is wrong");
    assertThat(runAs(second, "cluster", "status").parseJson().get("nodes")).hasSize(3);
    runAs(adminFile, "credential", "delete", "shop", "--force").parseJson();
    runAs(second, "topic", "list").assertError(1, "name or secret is wrong");

    for (Path file : List.of(adminFile, first, second)) {
      String secret = Credentials.readFile(file).getSecret().value();
      assertThat(getMode(file)).isEqualTo("rw-------");
      assertThat(creation + " " + listed).doesNotContain(secret);
      for (int nodeId = 0; nodeId < cluster.getNodeCount(); nodeId++) {
        assertThat(cluster.getLogFile(nodeId)).content().doesNotContain(secret);
      }
    }
  }

  @Test
  void runningClientSurvivesTheRetirementOfTheSecretThatItsFileHad() throws IOException {
    Path file = directory.resolve("running.credentials");
    Path rotated = directory.resolve("rotated.credentials");
    runAs(adminFile, "topic", "create", "rotations").parseJson();
    runAs(adminFile, "credential", "create", "running", "--admin", "--file", file).parseJson();
    List<String> bodies = new CopyOnWriteArrayList<>();
    try (PomeloClient client =
            PomeloClient.builder()
                .servers(cluster.getServers())
                .credentials(Credentials.readFile(file))
                .build();
        Consumer _ =
            client
                .newConsumer("rotations")
                .topics("rotations")
                .start(message -> bodies.add(message.getBodyAsString()))) {
      Producer producer = client.newProducer();
      producer.send(Message.builder("rotations").body("before").build());
      runAs(adminFile, "credential", "rotate", "running", "--file", rotated).parseJson();
      Files.move(rotated, file, StandardCopyOption.REPLACE_EXISTING);

      CommandResult retirement = runAs(adminFile, "credential", "retire", "running", "--force");

      producer.send(Message.builder("rotations").body("after").build());
      await().atMost(Duration.ofMinutes(1)).until(() -> bodies.contains("after"));
      assertThat(retirement.errorOutput())
          .containsPattern(
              "Node \\d has \\d+ connections with the previous secret: 127.0.0.1:\\d+");
    } finally {
      runAs(adminFile, "credential", "delete", "running", "--force").parseJson();
    }
  }

  @Test
  void refusedChangeLeavesNoFile() {
    Path file = directory.resolve("refused.credentials");

    runAs(adminFile, "credential", "create", "admin", "--file", file)
        .assertError(1, "--rotate-admin");
    runAs(adminFile, "credential", "create", "bad", "--produce=*orders", "--file", file)
        .assertError(1, "pattern '*orders'");
    runAs(adminFile, "credential", "rotate", "unknown", "--file", file)
        .assertError(1, "does not exist");

    assertThat(file).doesNotExist();
  }

  @Test
  void explainsMissingCredentials() {
    runCommand("topic", "list", "--server", cluster.getServers())
        .assertError(1, "requires TLS and a credential");
    runCommand("cluster", "bootstrap", "--server", cluster.getServers())
        .assertError(1, "requires TLS and a credential");
    runAs(directory.resolve("missing"), "topic", "list").assertError(1, "no such file");
  }

  @Test
  void keysAreOnlyReadableByTheirOwnerAndSecuringAgainChangesNothing() throws IOException {
    assertThat(getMode(directory.resolve("authority/ca.key"))).isEqualTo("rw-------");
    assertThat(getMode(directory.resolve("node-0/security/node.pem"))).isEqualTo("rw-------");
    assertThat(getMode(cluster.getDataDirectory(0))).isEqualTo("rwx------");

    assertThat(runClusterCommand(directory, "secure").parseJson().get("changed_nodes")).isEmpty();
  }

  private static String getMode(Path path) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
  }

  private static CommandResult runAs(Path credentialsFile, Object... command) {
    List<Object> arguments = new ArrayList<>(List.of(command));
    Collections.addAll(
        arguments,
        "--server",
        cluster.getServers(),
        "--credentials",
        credentialsFile,
        "--output=json");
    return runCommand(arguments.toArray());
  }
}
