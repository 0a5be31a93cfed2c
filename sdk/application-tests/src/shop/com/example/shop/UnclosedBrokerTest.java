package com.example.shop;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.server.embedded.EmbeddedBroker;
import java.nio.file.Path;
import java.time.Duration;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnclosedBrokerTest {
  public static void main(String[] arguments) {
    EmbeddedBroker.start();
    System.exit(0);
  }

  @Test
  void brokerThatEndsWithItsJvmLeavesNoFiles(@TempDir Path directory) throws Exception {
    ProcessBuilder application =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--class-path",
                System.getProperty("java.class.path"),
                UnclosedBrokerTest.class.getName())
            .redirectErrorStream(true);
    application.environment().put("JAVA_TOOL_OPTIONS", "-Djava.io.tmpdir=" + directory);

    Process process = application.start();
    String output = new String(process.getInputStream().readAllBytes());

    assertThat(process.waitFor()).as(output).isZero();
    Awaitility.await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() -> assertThat(directory).isEmptyDirectory());
  }
}
