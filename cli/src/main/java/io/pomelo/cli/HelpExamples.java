package io.pomelo.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;

/** Ends each command's help with the lines of {@code examples.txt} that start with that command. */
final class HelpExamples {
  private static final String SECTION_KEY = "examples";

  private HelpExamples() {}

  static CommandLine addHelpSection(CommandLine root) {
    List<String> keys = new ArrayList<>(root.getHelpSectionKeys());
    keys.add(SECTION_KEY);
    root.getHelpSectionMap().put(SECTION_KEY, help -> formatSection(help.commandSpec()));
    return root.setHelpSectionKeys(keys).setHelpSectionMap(root.getHelpSectionMap());
  }

  static List<String> readExamples() {
    try (InputStream input =
        Objects.requireNonNull(HelpExamples.class.getResourceAsStream("examples.txt"))) {
      return new String(input.readAllBytes(), UTF_8).lines().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A command with subcommands shows the first example of each. */
  private static String formatSection(CommandSpec command) {
    List<String> examples =
        command.subcommands().isEmpty()
            ? listExamples(command)
            : command.subcommands().values().stream()
                .flatMap(subcommand -> listExamples(subcommand.getCommandSpec()).stream().limit(1))
                .toList();
    return examples.isEmpty() ? "" : "\nExamples:\n" + String.join("\n", examples).indent(2);
  }

  private static List<String> listExamples(CommandSpec command) {
    return readExamples().stream()
        .filter(line -> (line + " ").startsWith(command.qualifiedName() + " "))
        .toList();
  }
}
