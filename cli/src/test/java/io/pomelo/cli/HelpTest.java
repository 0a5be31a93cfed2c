package io.pomelo.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine.ParseResult;

class HelpTest {
  @ParameterizedTest
  @MethodSource("io.pomelo.cli.HelpExamples#readExamples")
  void exampleParsesAndAppearsInTheHelpOfItsCommand(String example) {
    ParseResult result =
        PomeloCommand.createCommandLine()
            .parseArgs(example.replaceAll("^pomelo | > .*", "").split(" ", -1));

    assertThat(result.asCommandLineList().getLast().getUsageMessage())
        .contains("Examples:", example);
  }

  @Test
  void completionScriptHasSubcommandsAndOptions() {
    assertThat(CommandResult.runCommand("completion").output())
        .contains("complete -F", "dead-letter", "--to-earliest");
  }
}
