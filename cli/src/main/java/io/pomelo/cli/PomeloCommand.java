package io.pomelo.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.cli.admin.CredentialCommand;
import io.pomelo.cli.admin.TopicCommand;
import io.pomelo.cli.admin.TransactionCommand;
import io.pomelo.cli.bench.BenchCommand;
import io.pomelo.cli.bench.DemoCommand;
import io.pomelo.cli.cluster.ClusterCommand;
import io.pomelo.cli.cluster.ServerCommand;
import io.pomelo.cli.common.Converters;
import io.pomelo.cli.consume.ConsumeCommand;
import io.pomelo.cli.inspect.ConsumerGroupCommand;
import io.pomelo.cli.inspect.DeadLetterCommand;
import io.pomelo.cli.inspect.MessageCommand;
import io.pomelo.cli.inspect.TimerCommand;
import io.pomelo.cli.produce.ProduceCommand;
import io.pomelo.cli.storage.StorageCommand;
import io.pomelo.protocol.Release;
import io.pomelo.protocol.Units;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The entry point. Exit codes are 0 for success, 1 for a failure and 2 for incorrect usage. */
@Command(
    name = "pomelo",
    description = "Pomelo Broker: a replicated message broker for order traffic.",
    versionProvider = PomeloCommand.VersionProvider.class)
public final class PomeloCommand {
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          ServerCommand.class,
          ClusterCommand.class,
          CredentialCommand.class,
          TopicCommand.class,
          ProduceCommand.class,
          ConsumeCommand.class,
          MessageCommand.class,
          ConsumerGroupCommand.class,
          DeadLetterCommand.class,
          TransactionCommand.class,
          TimerCommand.class,
          StorageCommand.class,
          BenchCommand.class,
          DemoCommand.class,
          CompletionCommand.class);

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean helpRequested;

  @Option(names = "--version", versionHelp = true, description = "Show the version.")
  boolean versionRequested;

  private PomeloCommand() {}

  public static void main(String[] arguments) {
    System.exit(executeCommand(arguments));
  }

  static int executeCommand(String[] arguments) {
    return createCommandLine(new PomeloCommand(), selectSubcommands(arguments))
        .setOut(new PrintWriter(System.out, true, UTF_8))
        .setErr(new PrintWriter(System.err, true, UTF_8))
        .execute(arguments);
  }

  /**
   * Omits the commands that {@code arguments} cannot reach, since picocli inspects each by
   * reflection.
   */
  private static List<Class<?>> selectSubcommands(String[] arguments) {
    for (Class<?> subcommand : SUBCOMMANDS) {
      if (arguments.length > 0
          && subcommand != CompletionCommand.class
          && subcommand.getAnnotation(Command.class).name().equals(arguments[0])) {
        return List.of(subcommand);
      }
    }
    return List.of(arguments).equals(List.of("--version")) ? List.of() : SUBCOMMANDS;
  }

  /** Returns the configured parser. Tests replace its output writers before they execute it. */
  public static CommandLine createCommandLine() {
    return createCommandLine(new PomeloCommand(), SUBCOMMANDS);
  }

  /** Returns a parser for {@code rootCommand} with this program's units and error output. */
  public static CommandLine createCommandLine(Object rootCommand) {
    return createCommandLine(rootCommand, List.of());
  }

  private static CommandLine createCommandLine(Object rootCommand, List<Class<?>> subcommands) {
    CommandLine root = new CommandLine(rootCommand);
    // Only the public constructor applies a command's model transformer.
    subcommands.forEach(subcommand -> root.addSubcommand(new CommandLine(subcommand)));
    return HelpExamples.addHelpSection(root)
        .registerConverter(Duration.class, Converters.createConverter(Units::parseDuration))
        .setCaseInsensitiveEnumValuesAllowed(true)
        // A message body or key may start with '@'.
        .setExpandAtFiles(false)
        .setUsageHelpWidth(100)
        .setExecutionStrategy(ErrorReporter::executeAndCheckOutput)
        .setParameterExceptionHandler(ErrorReporter::reportUsageError)
        .setExecutionExceptionHandler(
            (failure, command, _) -> ErrorReporter.reportFailure(failure, command));
  }

  static final class VersionProvider implements IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"pomelo " + Release.getName()};
    }
  }
}
