package io.pomelo.cli;

import io.pomelo.cli.common.CommandFailedException;
import io.pomelo.server.support.Failures;
import java.io.PrintWriter;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Prints errors as one line on standard error. POMELO_LOG_LEVEL=debug adds the stack trace. */
final class ErrorReporter {
  private ErrorReporter() {}

  static int reportUsageError(ParameterException error, String[] arguments) {
    CommandLine command = error.getCommandLine();
    PrintWriter writer = command.getErr();
    writer.println("error: " + error.getMessage());
    if (!UnmatchedArgumentException.printSuggestions(error, writer)
        && !command.getSubcommands().isEmpty()) {
      command.usage(writer);
    } else {
      writer.println("Run '" + command.getCommandSpec().qualifiedName() + " --help' for usage.");
    }
    return ExitCode.USAGE;
  }

  /** A {@link PrintWriter} throws nothing, so a truncated result would otherwise be a success. */
  static int executeAndCheckOutput(CommandLine.ParseResult arguments) {
    CommandLine command = arguments.commandSpec().commandLine();
    int exitCode = new CommandLine.RunLast().execute(arguments);
    return exitCode == ExitCode.OK && command.getOut().checkError()
        ? reportFailure(
            new CommandFailedException("the command has run, but cannot write to standard output"),
            command)
        : exitCode;
  }

  static int reportFailure(Exception failure, CommandLine command) {
    LoggerFactory.getLogger(ErrorReporter.class).debug("Command failed", failure);
    command.getErr().println("error: " + Failures.describeFailure(failure));
    return ExitCode.SOFTWARE;
  }
}
