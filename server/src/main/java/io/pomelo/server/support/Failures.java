package io.pomelo.server.support;

import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.Objects;

/** Turns an exception into one line for an operator. */
public final class Failures {
  private Failures() {}

  public static String describeFailure(Throwable failure) {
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
