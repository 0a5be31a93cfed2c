package io.pomelo.cli;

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

  static int reportFailure(Exception failure, CommandLine command) {
    LoggerFactory.getLogger(ErrorReporter.class).debug("Command failed", failure);
    command.getErr().println("error: " + Failures.describeFailure(failure));
    return ExitCode.SOFTWARE;
  }
}
