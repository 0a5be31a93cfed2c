package io.pomelo.cli.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code --force} option of destructive commands, as a mixin. */
public final class ForceOption {
  @Spec(Spec.Target.MIXEE)
  private @Nullable CommandSpec command;

  @Option(names = "--force", description = "Do not ask for confirmation.")
  private boolean force;

  /**
   * Asks {@code question} on standard error, unless {@code --force} was given.
   *
   * @throws CommandFailedException unless the answer on standard input is yes
   */
  public void requireConfirmation(String question) throws IOException {
    if (force) {
      return;
    }
    PrintWriter writer = Objects.requireNonNull(command).commandLine().getErr();
    writer.print(question + " [y/N] ");
    writer.flush();
    String answer = new BufferedReader(new InputStreamReader(System.in, UTF_8)).readLine();
    if (answer == null) {
      writer.println();
    }
    if (answer == null || !answer.strip().matches("(?i)y|yes")) {
      throw new CommandFailedException("not confirmed; answer 'y' or pass --force");
    }
  }
}
