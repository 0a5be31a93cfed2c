package io.pomelo.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The outcome of a command that ran in the test's JVM. */
public record CommandResult(int exitCode, String output, String errorOutput) {
  /** Runs {@code pomelo} with the string forms of {@code arguments}. */
  public static CommandResult runCommand(Object... arguments) {
    StringWriter output = new StringWriter();
    StringWriter errorOutput = new StringWriter();
    int exitCode =
        PomeloCommand.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errorOutput))
            .execute(Arrays.stream(arguments).map(Object::toString).toArray(String[]::new));
    return new CommandResult(exitCode, output.toString(), errorOutput.toString());
  }

  /** Runs {@code pomelo cluster} on {@code directory}, with JSON output. */
  public static CommandResult runClusterCommand(
      Path directory, String subcommand, Object... options) {
    List<Object> arguments =
        new ArrayList<>(List.of("cluster", subcommand, "--directory", directory, "--output=json"));
    Collections.addAll(arguments, options);
    return runCommand(arguments.toArray());
  }

  /** Runs {@code arguments}, which spaces separate, against {@code servers} with JSON output. */
  public static CommandResult runOnServers(String servers, String arguments) {
    return runCommand((Object[]) (arguments + " --output json --server " + servers).split(" ", -1));
  }

  /** Asserts that the command succeeded, and parses its output. */
  public JsonNode parseJson() {
    assertThat(exitCode).as(errorOutput).isZero();
    return JsonMapper.shared().readTree(output);
  }

  /** Asserts the exit code, and an error without a stack trace that contains every fragment. */
  public void assertError(int expectedExitCode, String... expectedFragments) {
    assertThat(exitCode).as(errorOutput).isEqualTo(expectedExitCode);
    assertThat(errorOutput).contains(expectedFragments).doesNotContain("Exception");
    assertThat(output).isEmpty();
  }
}
