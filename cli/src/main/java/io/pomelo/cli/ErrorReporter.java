package io.pomelo.cli;

import java.io.PrintWriter;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.Objects;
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
    command.getErr().println("error: " + describeFailure(failure));
    return ExitCode.SOFTWARE;
  }

  private static String describeFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    // A wrapper without a message of its own, such as CompletionException, adds nothing.
    if (cause != null && cause.toString().equals(failure.getMessage())) {
      return describeFailure(cause);
    }
    return switch (failure) {
      case NoSuchFileException e -> e.getFile() + ": no such file or directory";
      case AccessDeniedException e -> e.getFile() + ": permission denied";
      case NotDirectoryException e -> e.getFile() + ": not a directory";
      case FileAlreadyExistsException e -> e.getFile() + ": file exists";
      default -> Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    };
  }
}
