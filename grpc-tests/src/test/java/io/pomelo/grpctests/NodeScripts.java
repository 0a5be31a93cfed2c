package io.pomelo.grpctests;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;

/** Runs scripts in the directory {@code node}, whose packages it installs on first use. */
final class NodeScripts {
  private static final Path DIRECTORY = Path.of("node");

  private NodeScripts() {}

  /** Returns the output of a successful run of {@code node} with {@code arguments}. */
  static String runScript(Map<String, String> environment, String... arguments) throws Exception {
    installPackages();
    return runCommand(environment, Stream.concat(Stream.of("node"), Stream.of(arguments)).toList());
  }

  private static synchronized void installPackages() throws Exception {
    Assumptions.assumeTrue(
        Boolean.getBoolean("requirePrograms")
            || new ProcessBuilder("sh", "-c", "command -v node && command -v npm").start().waitFor()
                == 0,
        "node or npm is not on the PATH");
    // Several test JVMs share the directory. Closing the channel releases the lock.
    try (FileChannel lockFile = FileChannel.open(Path.of("target", "npm.lock"), CREATE, WRITE)) {
      lockFile.lock();
      if (!Files.exists(DIRECTORY.resolve("node_modules/.package-lock.json"))) {
        runCommand(Map.of(), List.of("npm", "ci", "--ignore-scripts", "--no-audit", "--no-fund"));
      }
    }
  }

  private static String runCommand(Map<String, String> environment, List<String> command)
      throws Exception {
    Path outputFile = Files.createTempFile(Path.of("target"), "node", ".log");
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(DIRECTORY.toFile())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile());
    builder.environment().putAll(environment);
    if (command.getFirst().equals("node")) {
      // The client writes its log there.
      builder.environment().put("HOME", Path.of("target").toAbsolutePath().toString());
    }
    Process process = builder.start();
    try {
      boolean hasSucceeded = process.waitFor(Duration.ofMinutes(2)) && process.exitValue() == 0;
      String output = Files.readString(outputFile);
      assertThat(hasSucceeded).as("%s, with the output%n%s", command, output).isTrue();
      return output;
    } finally {
      process.destroyForcibly();
    }
  }
}
